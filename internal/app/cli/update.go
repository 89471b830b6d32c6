package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

// jobUpdate holds the flags of `gang update` and `gang resume`.
type jobUpdate struct {
	command                   *cobra.Command
	resume                    bool
	isBeforeStall             bool
	isNewest, isBeforeFailure bool
	timeLimit                 config.Duration
	memoryPerRank             config.Size
	priority                  int32
}

func (a *application) newResumeCommand() *cobra.Command {
	update := &jobUpdate{resume: true}
	command := a.newJobUpdateCommand("resume", "Continue a suspended, failed or canceled job from its newest checkpoint", update, describeJob)
	command.Example += "\n  gang resume atlantic --time-limit 14h\n  gang resume atlantic --memory-per-rank 12GiB"
	command.Flags().Var(&update.memoryPerRank, "memory-per-rank", "new memory limit of each rank")
	command.Flags().BoolVar(&update.isBeforeStall, "before-stall", false, "continue an ended job from the last checkpoint before its stall, and discard the later ones")
	command.Flags().BoolVar(&update.isBeforeFailure, "before-failure", false, "continue an ended job from the last checkpoint before a task failed (default for a job that then failed)")
	command.Flags().BoolVar(&update.isNewest, "newest", false, "continue from the newest checkpoint, although a task had failed before it")
	command.MarkFlagsMutuallyExclusive("before-stall", "before-failure", "newest")
	return command
}

func (a *application) newUpdateCommand() *cobra.Command {
	command := a.newJobUpdateCommand("update", "Change the time limit or priority of a job that has not ended", &jobUpdate{}, describeSettings)
	command.Example = "  gang update atlantic --time-limit 14h\n  gang update atlantic --priority 10"
	command.Args = cobra.MatchAll(command.Args, func(*cobra.Command, []string) error {
		if !command.Flags().Changed("time-limit") && !command.Flags().Changed("priority") {
			return errors.New("nothing to change: expected --time-limit or --priority")
		}
		return nil
	})
	return command
}

func (a *application) newJobUpdateCommand(name, summary string, update *jobUpdate, describe func(*gangpb.Job) string) *cobra.Command {
	update.command = a.newOperationCommand(operation{
		use: name + " JOB", summary: summary,
		perform: func(ctx context.Context, cluster *client.Client, idOrName string) (string, error) {
			job, err := cluster.UpdateJob(ctx, update.buildRequest(idOrName))
			if err == nil && update.resume {
				a.warnOfIncompleteStdin(ctx, cluster, job)
			}
			return describe(job), err
		},
	})
	update.command.Flags().VarP(&update.timeLimit, "time-limit", "t", "new limit on the total running time; 0 removes it")
	update.command.Flags().Var(config.NewDecimalValue(&update.priority), "priority", "new priority; jobs with higher values start first")
	return update.command
}

// warnOfIncompleteStdin ignores errors, because the job has been resumed and may still be queued.
func (a *application) warnOfIncompleteStdin(ctx context.Context, cluster *client.Client, job *gangpb.Job) {
	if job.GetState() != gangpb.JobState_JOB_STATE_RUNNING {
		return
	}
	if isComplete, err := cluster.IsStdinComplete(ctx, job); err == nil && !isComplete {
		a.printMessage("warning: the standard input of job %s has not ended; if its `gang run` has exited and rank 0 reads more, the job fails after a minute", job.GetId())
	}
}

func (u *jobUpdate) buildRequest(idOrName string) *gangpb.UpdateJobRequest {
	request, flags := &gangpb.UpdateJobRequest{Job: idOrName, Resume: u.resume, IsBeforeStall: u.isBeforeStall}, u.command.Flags()
	if u.isNewest || u.isBeforeFailure {
		request.IsBeforeFailure = &u.isBeforeFailure
	}
	if flags.Changed("time-limit") {
		request.TimeLimit = durationpb.New(time.Duration(u.timeLimit))
	}
	if flags.Changed("priority") {
		request.Priority = &u.priority
	}
	if flags.Changed("memory-per-rank") {
		request.MemoryBytesPerRank = new(uint64(u.memoryPerRank))
	}
	return request
}

func describeSettings(job *gangpb.Job) string {
	timeLimit := "no time limit"
	if limit := job.GetSpec().GetTimeLimit(); limit != nil {
		timeLimit = fmt.Sprint("a time limit of ", limit.AsDuration())
	}
	settings := fmt.Sprintf("job %s has %s and priority %d", job.GetId(), timeLimit, job.GetSpec().GetPriority())
	if limit := describePriorityLimit(job); limit != "" {
		return settings + "; " + limit
	}
	return settings
}
