package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

const completionTimeout = time.Second

func (a *application) completeJob(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	return a.completeFromCluster(command, func(ctx context.Context, cluster *client.Client) (candidates []string) {
		response, _ := cluster.ListJobs(ctx, &gangpb.ListJobsRequest{})
		for _, job := range response.GetJobs() {
			name := job.GetSpec().GetName()
			candidates = append(candidates, cobra.CompletionWithDesc(job.GetId(), name+", "+formatState(job)))
			if name != "" && !job.GetState().IsFinal() {
				candidates = append(candidates, cobra.CompletionWithDesc(name, formatState(job)))
			}
		}
		return candidates
	})
}

func (a *application) completeHost(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	return a.completeFromCluster(command, func(ctx context.Context, cluster *client.Client) (candidates []string) {
		response, _ := cluster.ListHosts(ctx, &emptypb.Empty{})
		for _, host := range response.GetHosts() {
			candidates = append(candidates, cobra.CompletionWithDesc(host.GetDescription().GetName(), host.GetState().FormatName()))
		}
		return candidates
	})
}

// completeFromCluster offers nothing if the cluster does not answer in time.
func (a *application) completeFromCluster(command *cobra.Command, list func(context.Context, *client.Client) []string) ([]string, cobra.ShellCompDirective) {
	cluster, err := a.openClient()
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	return list(ctx, cluster), cobra.ShellCompDirectiveNoFileComp
}

// completeInOrder completes each positional argument with the function at its index.
func completeInOrder(functions ...cobra.CompletionFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(functions) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return functions[len(arguments)](command, arguments, prefix)
	}
}

func registerFlagCompletion(command *cobra.Command, flagName string, complete cobra.CompletionFunc) {
	if err := command.RegisterFlagCompletionFunc(flagName, complete); err != nil {
		panic(err)
	}
}
