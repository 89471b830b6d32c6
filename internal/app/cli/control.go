package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

type jobCall func(gangpb.ClusterClient, context.Context, *gangpb.JobRequest, ...grpc.CallOption) (*gangpb.Job, error)

func (a *application) newJobControlCommands() []*cobra.Command {
	return []*cobra.Command{
		a.newJobCallCommand("checkpoint", "Take a checkpoint, and return when it is saved", gangpb.ClusterClient.CheckpointJob, describeCheckpoint),
		a.newMigrateCommand(),
		a.newJobCallCommand("restart", "Restart a job from its newest saved checkpoint", gangpb.ClusterClient.RestartJob, describeJob),
		a.newJobCallCommand("suspend", "Checkpoint a job and release its hosts", gangpb.ClusterClient.SuspendJob, describeJob),
		a.newResumeCommand(),
		a.newUpdateCommand(),
		a.newSignalCommand(),
		a.newCancelCommand(),
		a.newOperationCommand(operation{
			use: "remove JOB", summary: "Delete a finished job's record, stored output and checkpoint",
			perform: func(ctx context.Context, cluster *client.Client, idOrName string) (string, error) {
				_, err := cluster.RemoveJob(ctx, &gangpb.JobRequest{Job: idOrName})
				return "removed job " + idOrName, err
			},
		}),
	}
}

func (a *application) newHostControlCommands() []*cobra.Command {
	return []*cobra.Command{
		a.newDrainCommand(),
		a.newUndrainCommand(),
		a.newOperationCommand(operation{
			use: "remove-host HOST", summary: "Forget a host that is down",
			perform: func(ctx context.Context, cluster *client.Client, host string) (string, error) {
				_, err := cluster.RemoveHost(ctx, &gangpb.HostRequest{Host: host})
				return "removed host " + host, err
			},
		}),
	}
}

func (a *application) newJobCallCommand(name, summary string, call jobCall, describe func(*gangpb.Job) string) *cobra.Command {
	return a.newOperationCommand(operation{
		use: name + " JOB", summary: summary,
		perform: func(ctx context.Context, cluster *client.Client, idOrName string) (string, error) {
			job, err := call(cluster, ctx, &gangpb.JobRequest{Job: idOrName})
			return describe(job), err
		},
	})
}

func (a *application) newCancelCommand() *cobra.Command {
	var isForced bool
	cancel := func(cluster gangpb.ClusterClient, ctx context.Context, request *gangpb.JobRequest, options ...grpc.CallOption) (*gangpb.Job, error) {
		if isForced {
			return cluster.KillJob(ctx, request, options...)
		}
		return cluster.CancelJob(ctx, request, options...)
	}
	command := a.newJobCallCommand("cancel", "Checkpoint a job and end it, with SIGTERM and then SIGKILL", cancel, describeJob)
	command.Flags().BoolVarP(&isForced, "force", "f", false, "send SIGKILL at once, with no checkpoint first; the output is still saved")
	return command
}

func describeCheckpoint(job *gangpb.Job) string {
	checkpoint := job.GetCheckpoint()
	return fmt.Sprintf("job %s saved checkpoint %d: %s stored, paused for %s",
		job.GetId(), checkpoint.GetId(), humanize.IBytes(checkpoint.GetStoredBytes()), formatDuration(checkpoint.GetPause().AsDuration()))
}

func (a *application) newMigrateCommand() *cobra.Command {
	request := &gangpb.MigrateRankRequest{}
	command := &cobra.Command{
		Use:     "migrate JOB RANK",
		Short:   "Move a running rank to another host, and return when it runs there",
		Example: "  gang migrate atlantic 17\n  gang migrate atlantic 17 --to host-3",
		Args: cobra.MatchAll(expectArguments("JOB", "RANK"), func(_ *cobra.Command, arguments []string) error {
			rank, err := strconv.ParseUint(arguments[1], 10, 32)
			if err != nil {
				return fmt.Errorf("RANK is %q, expected a number from 0", arguments[1])
			}
			request.Job, request.Rank = arguments[0], uint32(rank)
			return nil
		}),
		ValidArgsFunction: completeInOrder(a.completeJob),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			progress := a.startProgress(fmt.Sprint("moving rank ", request.Rank))
			job, err := cluster.MigrateRank(ctx, request)
			progress.stop()
			if err != nil {
				return err
			}
			result := describeJob(job)
			if host := job.FindRankHost(request.Rank); host != "" {
				result = fmt.Sprintf("rank %d of job %s runs on %s", request.Rank, job.GetId(), host)
			}
			_, err = fmt.Fprintln(a.stdout, result)
			return err
		}),
	}
	command.Flags().StringVar(&request.Destination, "to", "", "destination `host` (default: a quiet host with room)")
	a.addTimeoutFlag(command)
	registerFlagCompletion(command, "to", a.completeHost)
	return command
}

func (a *application) newSignalCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "signal JOB SIGNAL",
		Short:             "Send a signal to all ranks of a job",
		Example:           "  gang signal atlantic USR1",
		Args:              expectArguments("JOB", "SIGNAL"),
		ValidArgsFunction: completeInOrder(a.completeJob, cobra.FixedCompletions([]string{"USR1", "USR2", "HUP", "INT", "TERM"}, cobra.ShellCompDirectiveNoFileComp)),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			signal, err := config.ParseSignal(arguments[1])
			if err != nil {
				return usageError{fmt.Errorf("SIGNAL is %q, expected a name such as USR1, or a number from 1 to %d", arguments[1], gangpb.MaxSignal)}
			}
			_, err = cluster.SignalJob(ctx, &gangpb.SignalJobRequest{Job: arguments[0], Signal: int32(signal), RequestId: rand.Text()})
			return err
		}),
	}
}
