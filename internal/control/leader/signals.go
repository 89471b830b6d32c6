package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
)

// A signal is stored before it is acknowledged, and reaches the coordinator in the job's record. Each
// rank's image says which signals it includes, so the history that survives has each exactly once.

const (
	maxPendingSignalCount = 1000
	// maxSignalRequestCount requests are remembered, so that a client's retry sends no second signal.
	maxSignalRequestCount    = 32
	maxSignalRequestIDLength = 64
	// maxProgressAge is the usual upper bound on the age of a coordinator's progress report.
	maxProgressAge = time.Second
)

// SignalJob records a signal for a job that runs, and reports whether request is recorded. It is not while the job starts or restarts.
func (c *Core) SignalJob(caller pki.Identity, request *gangpb.SignalJobRequest) (isRecorded bool, err error) {
	j, err := c.findOwnJob(caller, request.GetJob())
	switch id := request.GetRequestId(); {
	case err != nil:
		return false, err
	case request.GetSignal() < 1 || request.GetSignal() > gangpb.MaxSignal:
		return false, status.Errorf(codes.InvalidArgument, "signal is %d, expected 1 to %d", request.GetSignal(), gangpb.MaxSignal)
	case len(id) > maxSignalRequestIDLength:
		return false, status.Errorf(codes.InvalidArgument, "request_id has %d bytes, expected at most %d", len(id), maxSignalRequestIDLength)
	case slices.Contains(j.record.GetSignalRequestIds(), id):
		return true, nil
	case !j.isPlaced() && j.GetState() != stateRecovering:
		return false, newStateError("signal", j)
	case j.GetState() != stateRunning:
		return false, nil
	case len(j.GetSignals()) >= maxPendingSignalCount && j.GetSpec().RestartsAfterFault():
		return false, status.Errorf(codes.ResourceExhausted, "job %s has had %d signals since its last checkpoint, which is the limit", j.GetId(), len(j.GetSignals()))
	case id != "":
		ids := append(j.record.GetSignalRequestIds(), id)
		j.record.SignalRequestIds = ids[max(len(ids)-maxSignalRequestCount, 0):]
	}
	if signal := c.appendSignal(j, request.GetSignal(), request.GetTarget()); j.GetStopRequest() != nil {
		// It belongs to the grace period, which ResumeJob does not repeat.
		signal.MaxReplayDelay = durationpb.New(0)
	}
	c.saveJob(j)
	return true, nil
}

// appendSignal adds a signal to the record of a running job. The caller saves it.
func (c *Core) appendSignal(j *job, number int32, target gangpb.SignalTarget) *gangpb.JobSignal {
	j.record.SignalSequence++
	signal := &gangpb.JobSignal{
		Sequence: j.record.GetSignalSequence(), Number: number, Target: target, Incarnation: j.GetIncarnation(), RunTime: durationpb.New(c.estimateRankRunTime(j)),
	}
	if !j.GetSpec().RestartsAfterFault() {
		j.Signals = j.Signals[max(len(j.Signals)+1-maxPendingSignalCount, 0):] // No replay needs the oldest.
	}
	j.Signals = append(j.Signals, signal)
	return signal
}

// estimateRankRunTime returns how long the ranks of a running job have run, without rollbacks.
func (c *Core) estimateRankRunTime(j *job) time.Duration {
	checkpoint, reachedAt := j.GetCheckpoint(), c.hostsByName[j.GetCoordinator()].getReachedAt()
	// The ranks are known to have run only while some host reached theirs.
	endTime := c.now.Add(-max(c.uptime-reachedAt-maxProgressAge, 0))
	sinceCut := min(endTime.Sub(j.record.GetStateTime().AsTime()), j.GetSpec().GetCheckpointInterval().AsDuration())
	if checkpoint.GetCutTime() != nil {
		sinceCut = min(sinceCut, endTime.Sub(checkpoint.GetCutTime().AsTime())-checkpoint.GetPause().AsDuration())
	}
	runTime := checkpoint.GetTimeAccount().GetRunTime() + max(sinceCut, 0)
	if account := j.progress.GetTimeAccount(); account != nil {
		// The ranks may have been held or frozen since the cut.
		unreported := maxProgressAge
		if j.progress.GetOutage() == nil {
			unreported = max(unreported, reachedAt-j.progressAt)
		}
		runTime = min(runTime, account.GetRunTime()+unreported)
	}
	return runTime
}

// pruneSignals drops the signals that every rank's image includes. Of a job that has ended, it keeps the
// others for ResumeJob, unless one of them may have made a rank fail and would do so again.
func (j *job) pruneSignals() {
	var beforeOOMKill *gangpb.Checkpoint
	if j.GetCheckpoint().GetFollowsOomKill() || j.GetRetainedCheckpoint().GetFollowsOomKill() {
		beforeOOMKill = j.GetPreOomCheckpoint()
	}
	if images := cmp.Or(beforeOOMKill, j.GetPreStallCheckpoint(), j.GetCheckpoint()).GetRanks(); len(images) > 0 && len(j.GetSignals()) > 0 {
		oldest := slices.MinFunc(images, func(a, b *gangpb.SavedImage) int { return cmp.Compare(a.GetSignalSequence(), b.GetSignalSequence()) })
		j.Signals = slices.DeleteFunc(j.Signals, func(signal *gangpb.JobSignal) bool { return signal.GetSequence() <= oldest.GetSignalSequence() })
	}
	if !j.GetState().IsFinal() {
		return
	}
	dropsAll := j.GetState() == stateSucceeded || j.GetCause().GetKind() == gangpb.CauseRankFailed
	j.Signals = slices.DeleteFunc(j.Signals, func(signal *gangpb.JobSignal) bool {
		if signal.IsTransient() && signal.GetNumber() == j.GetSpec().GetWarningSignal().GetNumber() {
			j.record.IsWarned = false
		}
		return dropsAll || signal.IsTransient()
	})
}

// sendWarnings signals the jobs that are near their time limits. A limit that is raised earns another warning.
func (c *Core) sendWarnings() {
	for _, j := range c.jobs {
		warning := j.GetSpec().GetWarningSignal()
		if warning == nil || j.GetState() != stateRunning || j.GetStopRequest() != nil {
			continue
		}
		remaining, isLimited := c.getRemainingTime(j)
		leadTime := warning.GetLeadTime().AsDuration()
		isDue := isLimited && c.hasReached(c.uptime+remaining-leadTime)
		// The running time can fall, as in a rollback, whose replay repeats the signal.
		isWarned := j.record.GetIsWarned() && proto.Equal(j.record.GetWarnedTimeLimit(), j.GetSpec().GetTimeLimit())
		if isWarned || isDue == j.record.GetIsWarned() {
			continue
		}
		if j.record.IsWarned, j.record.WarnedTimeLimit = isDue, j.GetSpec().GetTimeLimit(); !isDue {
			c.saveJob(j)
			continue
		}
		c.appendSignal(j, warning.GetNumber(), warning.GetTarget()).WarningTime = durationpb.New(c.getRunTime(j))
		c.saveJob(j, &gangpb.Event{
			Type:    gangpb.EventTimeLimitWarning,
			Message: fmt.Sprintf("job %s gets signal %d, %v before its time limit", j.GetId(), warning.GetNumber(), remaining.Round(time.Second)),
			Numbers: map[string]float64{"signal": float64(warning.GetNumber()), "remaining_seconds": remaining.Seconds()},
		})
	}
}

// validateWarningSignal checks the spec's warning signal, if it has one.
func validateWarningSignal(spec *gangpb.JobSpec) error {
	warning := spec.GetWarningSignal()
	switch leadTime, timeLimit := warning.GetLeadTime().AsDuration(), spec.GetTimeLimit().AsDuration(); {
	case warning == nil:
	case spec.GetKind() == gangpb.JobKind_JOB_KIND_BATCH:
		return fmt.Errorf("warning_signal is %d, but a batch job can have none", warning.GetNumber())
	case warning.GetNumber() < 1 || warning.GetNumber() > gangpb.MaxSignal:
		return fmt.Errorf("warning_signal is %d, expected 1 to %d", warning.GetNumber(), gangpb.MaxSignal)
	case leadTime < 0 || leadTime > MaxDuration:
		return fmt.Errorf("warning_signal has lead time %v, expected 0s to %v", leadTime, MaxDuration)
	case timeLimit > 0 && leadTime >= timeLimit:
		return fmt.Errorf("warning_signal has lead time %v, expected less than the time limit of %v", leadTime, timeLimit)
	}
	return nil
}
