package cli

import (
	"context"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

func (a *application) newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait JOB...",
		Short: "Wait for jobs to end, and write their output",
		Long: "Wait for each job to end, and write its files to its output directory unless that was already\n" +
			"done. Exit with the highest exit code of the jobs. Interrupting it cancels no job.",
		Example:           "  gang wait $(gang run --detach -n 8 ./model)\n  gang wait --timeout 12h atlantic pacific",
		Args:              expectSomeArguments("JOB"),
		ValidArgsFunction: a.completeJob,
		RunE:              a.withClient(a.waitForJobs),
	}
	a.addTimeoutFlag(command)
	return command
}

func (a *application) waitForJobs(ctx context.Context, cluster *client.Client, idsOrNames []string) error {
	var jobs []*gangpb.Job
	var highest exitCode
	idsOrNames, err := expandArrays(ctx, cluster, idsOrNames)
	if err != nil {
		return err
	}
	for _, idOrName := range idsOrNames {
		switch job, err := cluster.GetJob(ctx, &gangpb.JobRequest{Job: idOrName}); {
		case err == nil:
			jobs = append(jobs, job)
		case len(idsOrNames) > 1 && status.Code(err) == codes.NotFound:
			a.printMessage("%s", formatError(err))
			highest = exitError
		default:
			return err
		}
	}
	a.outputs.addAwaitedJobs(jobs)
	defer a.startPublishing(ctx, cluster, jobs...)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	getResults := followResults(ctx, cluster, jobs)
	for index, job := range jobs {
		ended, err := cluster.FollowJob(ctx, job.GetId(), a.newStateReporter())
		switch {
		case err == nil:
			highest = max(highest, a.finishJob(ctx, cluster, ended))
		case status.Code(err) != codes.NotFound:
			return err
		default:
			result, _ := getResults[index]() // The job may have been removed before its result was read.
			highest = max(highest, a.reportRemovedJob(result, err))
		}
	}
	return highest
}

// followResults reads the result of each job but the first as soon as it exists, because a job can expire while an earlier one still runs.
func followResults(ctx context.Context, cluster *client.Client, jobs []*gangpb.Job) (getResults []func() (*gangpb.Job, error)) {
	for index, job := range jobs {
		getResult := sync.OnceValues(func() (*gangpb.Job, error) {
			if job.GetState().IsFinal() && job.GetSpec().GetSlurm().GetNextRunId() == "" {
				return cluster.FollowDelivery(ctx, job)
			}
			ended, err := cluster.FollowJob(ctx, job.GetId(), nil)
			if err != nil {
				return nil, err
			}
			return cluster.FollowDelivery(ctx, ended)
		})
		if getResults = append(getResults, getResult); index > 0 {
			go getResult() //nolint:errcheck // A later call returns the error.
		}
	}
	return getResults
}

// reportRemovedJob returns the exit code for a job that no longer exists. result is its last known state, or nil.
func (a *application) reportRemovedJob(result *gangpb.Job, notFound error) exitCode {
	if result == nil || result.GetHasUnfetchedOutput() {
		a.printMessage("%s", formatError(notFound))
		return exitError
	}
	a.printWarnings(result.GetOutputDelivery().GetWarnings())
	if code := a.reportResult(result); code != 0 || !a.outputs.hasConflict {
		return code
	}
	return exitError
}

func (a *application) newFetchCommand() *cobra.Command {
	var isFresh bool
	command := &cobra.Command{
		Use:               "fetch JOB DIRECTORY",
		Short:             "Download the files that a job changed",
		Long:              "Download the files that a job changed, as of its newest saved checkpoint. The job may still run.",
		Example:           "  gang fetch atlantic ./preview\n  gang fetch --checkpoint atlantic ./preview",
		Args:              expectArguments("JOB", "DIRECTORY"),
		ValidArgsFunction: completeInOrder(a.completeJob, cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			job, err := cluster.GetJob(ctx, &gangpb.JobRequest{Job: arguments[0]})
			if err != nil {
				return err
			}
			if isFresh {
				job, err = takeFreshCheckpoint(ctx, cluster, job)
			}
			isOutputDirectory := delivery.IsOutputDirectory(job, arguments[1])
			if err == nil && isOutputDirectory {
				job, err = cluster.WaitForDelivery(ctx, job)
			}
			if err != nil {
				return err
			}
			if job.GetCheckpoint().GetId() == 0 {
				return fmt.Errorf("job %s is %s and has no saved checkpoint, so it has no output", job.GetId(), formatState(job))
			}
			if isOutputDirectory && job.IsDelivered() && !a.outputs.IsWritten(job) {
				a.printWarnings(job.GetOutputDelivery().GetWarnings()) // `gang wait` will not after this command.
			}
			summary, err := a.runDownload(arguments[1], func(onProgress func(int64)) (client.OutputSummary, error) {
				if isOutputDirectory && job.GetHasUnfetchedOutput() && !job.IsDelivered() && !a.outputs.IsWritten(job) {
					return cluster.WriteOutputOnce(ctx, job, &a.outputs, onProgress)
				}
				return cluster.DownloadOutput(ctx, job.GetId(), arguments[1], onProgress)
			})
			if err != nil {
				return err
			}
			if isOutputDirectory && job.GetState().IsFinal() {
				a.outputs.RecordWritten(job)
			}
			a.printMessage("wrote %s (%s) to %s", countNoun(summary.WrittenFileCount, "file"), humanize.IBytes(summary.WrittenBytes), arguments[1])
			if a.outputs.hasConflict {
				return exitCode(exitError)
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&isFresh, "checkpoint", false, "first take a checkpoint, if the job runs")
	return command
}

// takeFreshCheckpoint returns the job with its newest state saved. That of a job that does not run already is.
func takeFreshCheckpoint(ctx context.Context, cluster *client.Client, job *gangpb.Job) (*gangpb.Job, error) {
	request := &gangpb.JobRequest{Job: job.GetId()}
	saved, err := cluster.CheckpointJob(ctx, request)
	if status.Code(err) != codes.FailedPrecondition {
		return saved, err
	}
	if current, getErr := cluster.GetJob(ctx, request); getErr == nil && current.GetState() != gangpb.JobState_JOB_STATE_RUNNING {
		return current, nil
	}
	return nil, err
}

func (a *application) runDownload(directory string, download func(onProgress func(int64)) (client.OutputSummary, error)) (client.OutputSummary, error) {
	progress := a.startProgress("writing " + directory)
	summary, err := download(progress.setByteCount)
	progress.stop()
	a.printWarnings(summary.Warnings)
	return summary, err
}

func (a *application) printWarnings(warnings []string) {
	for _, warning := range warnings {
		if transfer.IsConflict(warning) {
			a.outputs.hasConflict = true
			a.printMessage("error: %s", replaceControlCharacters(warning))
		} else {
			a.printMessage("warning: %s", replaceControlCharacters(warning))
		}
	}
}
