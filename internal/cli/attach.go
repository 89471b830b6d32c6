package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

// cancelTimeout limits the wait for a job's cancellation after its client has failed.
const cancelTimeout = 30 * time.Second

// attachToJob stands in for mpirun until the job ends. When commandCtx ends it cancels the job,
// but stays to print the last output and to write the output directory.
func (a *application) attachToJob(commandCtx context.Context, cluster *client.Client, job *gangpb.Job, label bool) error {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(commandCtx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop(nil)

	signals := make(chan os.Signal, 8)
	// With a handler for SIGPIPE, a closed standard output is an error, which cancels the job below.
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGPIPE)
	defer signal.Stop(signals)
	tasks.Go(func() { a.forwardSignals(ctx, commandCtx.Done(), signals, cluster, job.GetId()) })
	tasks.Go(func() { _, _ = cluster.FollowJob(ctx, job.GetId(), a.newStateReporter()) })
	if job.GetSpec().GetForwardStdin() {
		tasks.Go(func() {
			if err := cluster.ForwardStdin(ctx, job.GetId(), newForegroundReader(a.stdin)); err != nil {
				stop(err)
			}
		})
	}

	ended, streamErr := cluster.FollowLogs(ctx, job.GetId(), a.getLogOptions(label))
	if streamErr != nil {
		streamErr = cmp.Or(context.Cause(ctx), streamErr)
		a.printMessage("job %s: %s", job.GetId(), formatError(streamErr))
	}
	if ended == nil {
		cancelCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
		defer cancel()
		var err error
		if ended, err = cancelJob(cancelCtx, cluster, job.GetId()); err != nil {
			return fmt.Errorf("cancel job %s: %w", job.GetId(), err)
		}
	}
	result := a.finishJob(context.WithoutCancel(ctx), cluster, ended)
	var interrupted interruption
	switch {
	case ended.GetState() == gangpb.JobState_JOB_STATE_CANCELED && errors.As(context.Cause(commandCtx), &interrupted):
		return exitCode(exitSignalBase + interrupted.signal)
	case errors.Is(streamErr, syscall.EPIPE):
		return exitCode(exitSignalBase + syscall.SIGPIPE)
	case result == 0 && streamErr != nil:
		return exitCode(exitError)
	}
	return result
}

// cancelJob returns the job once it has ended, by this cancellation or just before it.
func cancelJob(ctx context.Context, cluster *client.Client, jobID string) (*gangpb.Job, error) {
	request := &gangpb.JobRequest{Job: jobID}
	job, err := cluster.CancelJob(ctx, request)
	if err != nil {
		if current, getErr := cluster.GetJob(ctx, request); getErr == nil && current.GetState().IsFinal() {
			return current, nil
		}
	}
	return job, err
}

func (a *application) forwardSignals(ctx context.Context, interrupted <-chan struct{}, signals <-chan os.Signal, cluster *client.Client, jobID string) {
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-interrupted:
			interrupted = nil
			a.printMessage("canceling job %s; interrupt again to stop waiting", jobID)
			_, err = cancelJob(ctx, cluster, jobID)
		case received := <-signals:
			if received != syscall.SIGPIPE {
				_, err = cluster.SignalJob(ctx, &gangpb.SignalJobRequest{Job: jobID, Signal: int32(received.(syscall.Signal)), RequestId: rand.Text()})
			}
		}
		if err != nil && ctx.Err() == nil {
			a.printMessage("signal job %s: %s", jobID, formatError(err))
		}
	}
}

func (a *application) getLogOptions(label bool) client.LogOptions {
	return client.LogOptions{Stdout: a.stdout, Stderr: a.stderr, Label: label, OnDivergence: func(rank int) {
		a.printMessage("the output that rank %d replayed after a restart differs from what was printed; `gang logs` has the saved version", rank)
	}}
}

// newStateReporter returns a callback for FollowJob that says why a job does not run, and when
// it runs again.
func (a *application) newStateReporter() func(*gangpb.Job) {
	lastMessage := ""
	return func(job *gangpb.Job) {
		switch job.GetState() {
		case gangpb.JobState_JOB_STATE_QUEUED:
			if job.GetReason() == "" {
				return
			}
		case gangpb.JobState_JOB_STATE_RUNNING:
			if lastMessage == "" {
				return
			}
		case gangpb.JobState_JOB_STATE_RECOVERING:
			if job.GetCause().GetKind() == gangpb.CauseConnectionLost && job.GetCoordinator() == "" {
				// The leader usually names the host that has failed before it places the job again.
				return
			}
		case gangpb.JobState_JOB_STATE_SUSPENDED:
		default:
			return
		}
		if message := describeJob(job); message != lastMessage {
			a.printMessage("%s", message)
			lastMessage = message
		}
	}
}

// describeJob returns a sentence with the job's state and its reason.
func describeJob(job *gangpb.Job) string {
	message := "job " + job.GetId()
	if name := job.GetSpec().GetName(); name != "" {
		message += " (" + name + ")"
	}
	switch job.GetState() {
	case gangpb.JobState_JOB_STATE_SUCCEEDED:
		message += " succeeded"
	case gangpb.JobState_JOB_STATE_FAILED:
		message += fmt.Sprintf(" failed with exit code %d", getExitCode(job))
	case gangpb.JobState_JOB_STATE_CANCELED:
		if job.GetCause().GetKind() == gangpb.CauseCanceled {
			return replaceControlCharacters(message + " was " + job.GetReason())
		}
		message += " was canceled"
	default:
		message += " is " + formatState(job)
	}
	if reason := job.GetReason(); reason != "" && reason != formatState(job) {
		message += ": " + reason
	}
	return replaceControlCharacters(message)
}

// getExitCode is 0 only for a job that succeeded.
func getExitCode(job *gangpb.Job) int {
	switch code := int(job.GetExitCode()); {
	case job.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED:
		return 0
	case code%256 != 0:
		return int(uint8(code))
	case job.GetState() == gangpb.JobState_JOB_STATE_CANCELED:
		return exitSignalBase + int(syscall.SIGTERM)
	}
	return exitError
}

// reportResult returns the exit code of a job that has ended, and explains any but 0.
func (a *application) reportResult(job *gangpb.Job) exitCode {
	code := getExitCode(job)
	if code != 0 {
		a.printMessage("%s", describeJob(job))
	}
	return exitCode(code)
}

// finishJob writes the output of a job that has ended, and returns its exit code.
func (a *application) finishJob(ctx context.Context, cluster *client.Client, job *gangpb.Job) exitCode {
	outputErr := a.writeOutputOnce(ctx, cluster, job)
	if outputErr != nil {
		a.printMessage("write the output of job %s: %s; retry with `gang fetch %[1]s DIRECTORY`", job.GetId(), formatError(outputErr))
	}
	if result := a.reportResult(job); result != 0 || outputErr == nil {
		return result
	}
	return exitCode(exitError)
}
