package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/config"
	"github.com/gang-cluster/gang/internal/jobspec"
)

func (a *application) newSubmitCommand() *cobra.Command {
	var dryRun, wait bool
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit the jobs in a YAML file",
		Long: "Submit one job or many, and print their IDs. The keys are the long flags of `gang run`, and\n" +
			"command. No job is submitted unless all are valid. `gang wait` writes their output.\n" +
			"FILE may be - for standard input.",
		Example: `  gang submit night.yaml

  # night.yaml
  defaults:
    ranks: 256
    memory_per_rank: 8GiB
    command: ./ocean --steps 720000
  jobs:
    - {name: atlantic, input: runs/atlantic, output: results/atlantic}
    - {name: pacific, input: runs/pacific, output: results/pacific, priority: 1}`,
		Args:              expectArguments("FILE"),
		ValidArgsFunction: completeInOrder(cobra.FixedCompletions([]string{"yaml", "yml"}, cobra.ShellCompDirectiveFilterFileExt)),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			specs, err := a.validateJobFile(ctx, cluster, arguments[0])
			if err != nil {
				return err
			}
			if dryRun {
				return writeSpecs(a.stdout, specs...)
			}
			ids, err := a.submitJobs(ctx, cluster, specs)
			if err != nil || !wait {
				return err
			}
			return a.waitForJobs(ctx, cluster, ids)
		}),
	}
	command.Flags().BoolVar(&wait, "wait", false, "then wait for the jobs and write their output")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "check the jobs and print them without submitting them")
	return command
}

// validateJobFile returns the file's jobs once the cluster has accepted each in a dry run.
func (a *application) validateJobFile(ctx context.Context, cluster *client.Client, path string) ([]*gangpb.JobSpec, error) {
	if path == "-" {
		path = os.Stdin.Name()
	}
	jobs, err := config.ReadJobFile(path)
	if err != nil {
		return nil, err
	}
	submitter, err := jobspec.GetCurrentSubmitter()
	if err != nil {
		return nil, err
	}
	specs := make([]*gangpb.JobSpec, len(jobs))
	jobCounts := map[string]int{}
	for index, job := range jobs {
		spec, err := submitter.BuildMPISpec(job)
		if err == nil {
			_, err = cluster.SubmitJob(ctx, spec, client.SubmitOptions{DryRun: true})
		}
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, job.Line, err)
		}
		if jobCounts[spec.GetOutputDirectory()]++; jobCounts[spec.GetOutputDirectory()] == 2 {
			a.printMessage("warning: several jobs have the output directory %s, where a later job's file moves an earlier one of the same name to NAME.replaced", spec.GetOutputDirectory())
		}
		specs[index] = spec
	}
	return specs, nil
}

func (a *application) submitJobs(ctx context.Context, cluster *client.Client, specs []*gangpb.JobSpec) ([]string, error) {
	var ids []string
	for _, spec := range specs {
		job, err := a.submitJob(ctx, cluster, spec, launchOptions{})
		if err == nil {
			err = a.printJobID(job)
		}
		if err != nil {
			return nil, fmt.Errorf("submit %s, after %d of %d jobs: %w", spec.GetName(), len(ids), len(specs), err)
		}
		ids = append(ids, job.GetId())
	}
	return ids, nil
}
