package worker

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/base/runclock"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// exitPollInterval is how often Stop checks whether the ranks have obeyed SIGTERM.
const exitPollInterval = 10 * time.Millisecond

// stopState is how far the end of a host's ranks has come.
type stopState struct {
	// hasBegun is set once the ranks get SIGTERM or SIGKILL. From then on, a broken stream does not show a fault.
	hasBegun atomic.Bool
	// isForced is set once the coordinator has cut the grace period short.
	isForced atomic.Bool
}

// TaskFailureCounter is a Rank or a Snapshot of slots, which knows how many of their tasks have failed.
type TaskFailureCounter interface {
	CountTaskFailures() uint64
}

func countTaskFailures(rankOrSnapshot any) uint64 {
	if counter, ok := rankOrSnapshot.(TaskFailureCounter); ok {
		return counter.CountTaskFailures()
	}
	return 0
}

// checkUnbroken fails if the ranks' exits may be the consequences of a fault.
func (j *job) checkUnbroken() error {
	if failure := j.getFailure(); failure.GetKind() == workerpb.Broken {
		return failure
	}
	return nil
}

func (j *job) terminateRanks() error {
	if j.stop.hasBegun.Load() {
		return nil
	}
	err := j.checkUnbroken()
	if err == nil {
		j.stop.hasBegun.Store(true)
		j.signalRanks(syscall.SIGTERM)
	}
	return err
}

// waitForExits gives each rank timeout on its own clock.
func (j *job) waitForExits(ctx context.Context, timeout time.Duration) {
	stopwatches := map[*member]*runclock.Stopwatch{}
	for _, m := range j.listMembers() {
		stopwatches[m] = m.getRunClock().StartStopwatch()
	}
	for m, stopwatch := range stopwatches {
		for (m.IsRunning() || m.hasUnsentBytes() && !j.stop.isForced.Load()) && ctx.Err() == nil && stopwatch.GetElapsed() < timeout {
			time.Sleep(exitPollInterval)
		}
	}
}

func (j *job) killRanks(current *operation, step *workerpb.Stop, result *workerpb.Result) error {
	// After SIGTERM the result does not depend on the streams, which ranks on other hosts may have reset by obeying it.
	if step.GracePeriod.AsDuration() <= 0 && !j.stop.hasBegun.Load() {
		err := j.checkUnbroken()
		if err == nil && j.group != nil {
			err = j.waitForStreamCheck(current.ctx)
		}
		if err != nil {
			return err
		}
	}
	j.stopped = true
	j.stop.hasBegun.Store(true)
	j.outsideWrites.close()
	err := forEachMember(current.ctx, j.listMembers(), func(ctx context.Context, m *member) error { return m.Stop(ctx) })
	for _, m := range j.listMembers() {
		result.TaskFailureCount += countTaskFailures(m.Rank)
		result.HasUnsentBytes = result.HasUnsentBytes || m.hasUnsentBytes()
	}
	result.HasDirectoryVolume = j.volume != nil && !j.volume.IsEmpty()
	result.ProgramFailure = j.findProgramFailure()
	return err
}

// findProgramFailure returns the value of workerpb.Result.ProgramFailure.
func (j *job) findProgramFailure() *workerpb.Failure {
	if j.shared != nil {
		if err := j.shared.files.CheckPipes(); err != nil {
			return stepfailure.New(workerpb.Fatal, err)
		}
	}
	return nil
}
