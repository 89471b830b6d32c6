package leader

import (
	"cmp"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// accountStateChange adds what the job lost in the state that it leaves, if it leaves one. The
// coordinator accounts for all other time, and saves its totals with each checkpoint.
func (c *Core) accountStateChange(j *job) {
	previous := j.saved.GetJob()
	if previous.GetState() == j.GetState() {
		return
	}
	checkpoint := j.GetCheckpoint()
	switch {
	case j.record.GetStateTime() == nil:
	case isStopped(previous):
		j.StoppedSeconds += c.getSecondsInState(j)
	case previous.GetState() == stateRecovering:
		j.TimeAccount = j.GetTimeAccount().Add(&gangpb.TimeAccount{RecoverySeconds: c.getSecondsInState(j)})
	case previous.GetState() == stateRunning && j.GetState() == stateRecovering && previous.GetCheckpoint().GetId() == checkpoint.GetId():
		sinceCut := c.now.Sub(checkpoint.GetCutTime().AsTime().Add(checkpoint.GetPause().AsDuration())).Seconds()
		j.TimeAccount = j.GetTimeAccount().Add(&gangpb.TimeAccount{RollbackSeconds: min(max(sinceCut, 0), c.getSecondsInState(j))})
	}
	j.record.StateTime = timestamppb.New(c.now)
}

// isStopped reports whether the job has started once, and is now suspended, ended or queued.
func isStopped(record *gangpb.Job) bool {
	state := record.GetState()
	return record.GetStartTime() != nil && (state == stateSuspended || state == stateQueued || state.IsFinal())
}

// getStoppedSeconds returns the value of Job.stopped_seconds in a reply.
func (c *Core) getStoppedSeconds(j *job) float64 {
	saved := j.saved.GetJob()
	if !isStopped(saved) || saved.GetState().IsFinal() || j.record.GetStateTime() == nil {
		return saved.GetStoppedSeconds()
	}
	return saved.GetStoppedSeconds() + c.getSecondsInState(j)
}

func (c *Core) getSecondsInState(j *job) float64 {
	return max(c.now.Sub(j.record.GetStateTime().AsTime()).Seconds(), 0)
}

// buildTimeAccount joins the leader's totals with the newest ones of a coordinator.
func (c *Core) buildTimeAccount(j *job) *gangpb.TimeAccount {
	saved := j.saved.GetJob()
	if j.isBatch() || saved.GetIncarnation() == 0 {
		return nil
	}
	account := saved.GetTimeAccount().Add(cmp.Or(j.progress.GetTimeAccount(), saved.GetCheckpoint().GetTimeAccount()))
	if saved.GetState() == stateRecovering && j.record.GetStateTime() != nil {
		account.RecoverySeconds += c.getSecondsInState(j)
	}
	return account
}

// describeRecovery returns the numbers of a job_recovered event, which divide the time since the restart.
func (c *Core) describeRecovery(j *job, times *gangpb.StartTimes) map[string]float64 {
	slowest := times.GetSlowestHost()
	return map[string]float64{
		"incarnation":      float64(j.GetIncarnation()),
		"recovery_seconds": c.getSecondsInState(j),
		"open_seconds":     times.GetOpen().AsDuration().Seconds(),
		"prepare_seconds":  times.GetPrepare().AsDuration().Seconds(),
		"connect_seconds":  times.GetConnect().AsDuration().Seconds(),
		"teardown_seconds": slowest.GetTeardown().AsDuration().Seconds(),
		"setup_seconds":    slowest.GetSetup().AsDuration().Seconds(),
		"image_bytes":      float64(times.GetImageBytes()),
		"kept_bytes":       float64(times.GetKeptBytes()),
		"load_seconds":     slowest.GetLoad().AsDuration().Seconds(),
	}
}
