package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// attachToJob stands in for mpirun until the job ends. When commandCtx ends it cancels the job,
// but stays to print the last output and to write the output directory. Nothing else cancels the job.
func (a *application) attachToJob(commandCtx context.Context, cluster *client.Client, job *gangpb.Job, options launchOptions) error {
	ctx, stop := context.WithCancel(context.WithoutCancel(commandCtx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	printer := a.newJobLogPrinter(options.label, options.heldStreams)

	defer a.startPublishing(ctx, cluster, job)()

	signals := make(chan os.Signal, 8)
	// With a handler for SIGPIPE, a closed standard output is an error, which is explained below.
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGPIPE)
	// Under nohup, the command stays.
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	defer signal.Stop(signals)
	stdinCtx, interruptStdin := context.WithCancel(commandCtx)
	defer interruptStdin()
	tasks.Go(func() { a.forwardSignals(ctx, commandCtx.Done(), signals, cluster, job, interruptStdin) })
	jobEnded := make(chan struct{})
	tasks.Go(func() {
		defer close(jobEnded)
		_, _ = cluster.FollowJob(ctx, job.GetId(), a.newStateReporter())
	})
	if job.GetSpec().GetForwardStdin() && options.completeInput == nil {
		tasks.Go(func() {
			// An end of file in place of the missing input could give a wrong result.
			if err := cluster.ForwardStdin(ctx, job.GetId(), interruptibleStdin{newForegroundReader(a.stdin), stdinCtx.Done()}); err != nil && ctx.Err() == nil && commandCtx.Err() == nil {
				a.printMessage("job %s: %s; the job runs on, and fails if it reads more", job.GetId(), formatError(err))
			}
		})
	}

	stdout := &jobOutputWriter{name: "standard output", writer: printer.options.Stdout, jobEnded: jobEnded, printMessage: a.printMessage}
	stderr := &jobOutputWriter{name: "standard error", writer: printer.options.Stderr, jobEnded: jobEnded, printMessage: a.printMessage}
	printer.options.Stdout, printer.options.Stderr = stdout, stderr
	ended, streamErr := printer.followLogs(ctx, cluster, job.GetId())
	if streamErr != nil {
		a.printMessage("job %s: %s", job.GetId(), formatError(streamErr))
	}
	isPipeClosed := errors.Is(streamErr, syscall.EPIPE)
	if ended == nil {
		var err error
		if isPipeClosed && commandCtx.Err() == nil {
			ended, err = cluster.GetJob(ctx, &gangpb.JobRequest{Job: job.GetId()})
		} else {
			ended, err = cluster.FollowJob(ctx, job.GetId(), nil)
		}
		if err != nil {
			return fmt.Errorf("follow job %s: %w", job.GetId(), err)
		}
	}
	if !ended.GetState().IsFinal() {
		// After an error, the output is left to `gang wait`.
		_ = cluster.RequestDelivery(ctx, job)
		a.printMessage("job %s runs on; `gang wait %[1]s` writes its output, and `gang cancel %[1]s` ends it", job.GetId())
		return exitCode(exitSignalBase + syscall.SIGPIPE)
	}
	result := a.finishJob(ctx, cluster, ended)
	var interrupted interruption
	switch {
	case ended.GetState() == gangpb.JobState_JOB_STATE_CANCELED && errors.As(context.Cause(commandCtx), &interrupted):
		return exitCode(exitSignalBase + interrupted.signal)
	case isPipeClosed:
		return exitCode(exitSignalBase + syscall.SIGPIPE)
	case result == 0 && cmp.Or(streamErr, stdout.err, stderr.err) != nil:
		return exitCode(exitError)
	}
	return result
}

// cancelJob returns once the job has ended, by this cancellation or just before it.
func cancelJob(ctx context.Context, cluster *client.Client, jobID string) error {
	request := &gangpb.JobRequest{Job: jobID}
	_, err := cluster.CancelJob(ctx, request)
	if err != nil {
		if current, getErr := cluster.GetJob(ctx, request); getErr == nil && current.GetState().IsFinal() {
			return nil
		}
	}
	return err
}

func (a *application) forwardSignals(ctx context.Context, interrupted <-chan struct{}, signals <-chan os.Signal, cluster *client.Client, job *gangpb.Job, onHangup func()) {
	jobID := job.GetId()
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-interrupted:
			interrupted = nil
			a.printMessage("canceling job %s; interrupt again to stop waiting", jobID)
			err = repeatUntilAvailable(ctx, func() error { return cancelJob(ctx, cluster, jobID) })
		case received := <-signals:
			switch received {
			case syscall.SIGPIPE:
			case syscall.SIGHUP:
				onHangup()
				exitAfterHangup(ctx, cluster, job)
			default:
				request := &gangpb.SignalJobRequest{Job: jobID, Signal: int32(received.(syscall.Signal)), RequestId: rand.Text()}
				err = repeatUntilAvailable(ctx, func() error {
					_, err := cluster.SignalJob(ctx, request)
					return err
				})
			}
		}
		if err != nil && ctx.Err() == nil {
			a.printMessage("signal job %s: %s", jobID, formatError(err))
		}
	}
}

// repeatUntilAvailable waits for a leader without limit, as following the job does.
func repeatUntilAvailable(ctx context.Context, call func() error) error {
	return retry.Until(ctx, time.Second, func() (bool, error) {
		err := call()
		return status.Code(err) != codes.Unavailable, err
	})
}

// exitAfterHangup leaves the job's output to the hosts, and ends the process with SIGHUP. If that fails,
// as for a job that is already ending, it returns, so that this process writes the output.
func exitAfterHangup(ctx context.Context, cluster *client.Client, job *gangpb.Job) {
	if cluster.RequestDelivery(ctx, job) == nil {
		signal.Reset(syscall.SIGHUP)
		_ = syscall.Kill(os.Getpid(), syscall.SIGHUP)
	}
}

func (a *application) getLogOptions(label bool) client.LogOptions {
	return client.LogOptions{Stdout: a.stdout, Stderr: a.stderr, Label: label, OnDivergence: func(rank int) {
		a.printMessage("the output that rank %d replayed after a restart differs from what was printed, and follows from the first difference; `gang logs` has only the saved version", rank)
	}, OnRevision: func(rank int, lines []byte) {
		for line := range strings.Lines(string(lines)) {
			a.printMessage("after a restart, a line of rank %d differs and now reads: %s", rank, replaceControlCharacters(strings.TrimSuffix(line, "\n")))
		}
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
	if result := a.reportResult(job); result != 0 || outputErr == nil && !a.outputs.hasConflict {
		return result
	}
	return exitCode(exitError)
}
