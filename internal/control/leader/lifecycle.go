package leader

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	// coalescingDelay lets simultaneous failures arrive before the next incarnation is placed.
	coalescingDelay = 40 * time.Millisecond
	// MaxFailureCount is the number of restarts in a row, with no commit between them, that a job gets.
	MaxFailureCount = 12
	maxRestartDelay = 5 * time.Second

	maxRecentCoordinators = 4
	maxReasonLength       = 2048
	// maxAdviceLength is the part of a reason that is kept for the command that resumes the job.
	maxAdviceLength = 128
)

// startJob places the job's next incarnation, with one entry of hosts for each rank.
func (c *Core) startJob(j *job, hosts []string) {
	event := &gangpb.Event{Type: gangpb.EventJobStarted, Message: fmt.Sprintf("job %s started", j.GetId())}
	switch checkpointID := j.GetCheckpoint().GetId(); {
	case j.GetState() == stateRecovering:
		event.Type = gangpb.EventJobRestarted
		event.Message = fmt.Sprintf("job %s restarted from checkpoint %d: %s", j.GetId(), checkpointID, j.GetReason())
	case j.isBatch() && len(j.GetCheckpoint().GetRanks()) == 0:
	case j.GetIncarnation() > 0:
		event.Type = gangpb.EventJobResumed
		event.Message = fmt.Sprintf("job %s resumed from checkpoint %d", j.GetId(), checkpointID)
	}
	c.changeJobState(j, triggerPlace)
	j.Incarnation++
	j.rewindRunTime()
	j.placedAt = c.uptime
	if j.isBatch() {
		j.Spec.CheckpointInterval = durationpb.New(MaxDuration) // It takes no periodic checkpoints, and is never held.
	}
	j.Coordinator = c.selectCoordinator(j, hosts)
	j.NetworkSecret = c.generateBytes(32)
	j.StartTime = cmp.Or(j.GetStartTime(), timestamppb.New(c.now))
	for _, name := range hosts {
		j.Ranks = append(j.Ranks, &gangpb.RankPlacement{Host: name})
	}
	j.record.CpuClass = c.hostsByName[hosts[0]].record.GetDescription().GetCpuClass()
	j.record.PreviousHosts = nil
	c.dropExplainedLinks(j)
	j.record.LastMigrationOperation, j.record.CommittedMigrationOperation = 0, 0
	recent := append(j.record.GetRecentCoordinators(), j.GetCoordinator())
	j.record.RecentCoordinators = recent[max(len(recent)-maxRecentCoordinators, 0):]
	j.waitReason, j.overtakeCount, j.PreemptedBy = "", 0, ""
	event.Host = j.GetCoordinator()
	event.Numbers = map[string]float64{"incarnation": float64(j.GetIncarnation()), "checkpoint": float64(j.GetCheckpoint().GetId())}
	c.saveJob(j, event)
}

// releaseJob ends the placed incarnation, if any, and applies trigger. The caller saves it.
func (c *Core) releaseJob(j *job, trigger jobTrigger, reason string) {
	if j.isPlaced() {
		if j.savedIncarnation != j.GetIncarnation() {
			j.record.RolledBackIncarnation = j.GetIncarnation()
		}
		c.releaseMigrationSource(j)
		if !j.isBatch() {
			j.record.PreviousHosts = listRankHosts(j.Job)
		}
		// A batch job that ends names its host, which may have its only log.
		if !j.isBatch() || trigger == triggerRestart || trigger == triggerSuspend {
			j.Ranks, j.Coordinator = nil, ""
		}
	}
	c.changeJobState(j, trigger)
	j.Reason = truncateText(reason, maxReasonLength)
	j.Migration, j.NetworkSecret = nil, nil
	j.progress, j.cut, j.waitReason, j.waitingSince = nil, nil, "", c.uptime
	c.setReplicas(j, nil)
	c.setDiskWaitReason(j, "")
	j.restartHosts = j.wait.standby.hosts
	c.endWait(j)
	c.cancelCall(&j.drainCall)
	j.evacuation, j.throttledAt = evacuation{}, nil
	c.cancelCall(&j.suspendCall)
	c.tasks.resetTask(&j.task)
	j.isSuspendRequested = false
}

// interruptJob ends the placed incarnation after a failure.
func (c *Core) interruptJob(j *job, cause *gangpb.Cause, reason string, suspectHosts []string) {
	switch {
	case j.canRepeatStop():
		// What the ranks wrote on SIGTERM is lost, so they restart from the cut before it to get SIGTERM again.
		j.StopRequest = proto.CloneOf(j.GetStopRequest())
		j.StopRequest.IsRepeated, j.stopRequestedAt = true, c.uptime
		c.restartFailedJob(j, cause, reason, suspectHosts)
	case j.GetStopRequest() != nil:
		c.endStoppedJob(j, reason)
	case j.failsAtFault(cause):
		c.endJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeFailure, Reason: reason, Cause: cause})
	case j.record.GetFailureCount() >= MaxFailureCount:
		c.failJob(j, gangpb.CauseRestartLimit, fmt.Sprintf("%d restarts in a row saved no checkpoint; the last ended because %s", MaxFailureCount, reason))
	default:
		c.restartFailedJob(j, cause, reason, suspectHosts)
	}
}

func (c *Core) restartFailedJob(j *job, cause *gangpb.Cause, reason string, suspectHosts []string) {
	j.startAt = c.uptime + computeRestartDelay(j.record.GetFailureCount())
	j.record.FailureCount++
	j.record.SuspectHosts = mergeNames(suspectHosts, j.record.GetSuspectHosts())
	c.restartJob(j, cause, reason)
}

// restartJob ends the placed incarnation, and lets the job wait for its next.
func (c *Core) restartJob(j *job, cause *gangpb.Cause, reason string, events ...*gangpb.Event) {
	c.releaseJob(j, triggerRestart, reason)
	j.Cause = cause
	c.saveJob(j, events...)
}

func computeRestartDelay(failureCount uint32) time.Duration {
	return retry.ComputeBackoff(coalescingDelay, int(failureCount), maxRestartDelay)
}

// ReportStarted implements gangpb.ControlServer.ReportStarted for the agent on host caller.
func (c *Core) ReportStarted(caller string, request *gangpb.ReportStartedRequest) error {
	j, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return err
	}
	if rankCount := j.GetSpec().CountRanks(); len(request.GetPids()) != rankCount {
		return status.Errorf(codes.Aborted, "job %s: %d process IDs, expected %d", j.GetId(), len(request.GetPids()), rankCount)
	}
	if j.GetState() == stateRunning {
		return nil
	}
	var events []*gangpb.Event
	if j.GetState() == stateRecovering {
		events = append(events, &gangpb.Event{
			Type:    gangpb.EventJobRecovered,
			Message: fmt.Sprintf("job %s runs again as incarnation %d", j.GetId(), j.GetIncarnation()),
			Numbers: c.describeRecovery(j, request.GetTimes()),
			Labels:  map[string]string{"slowest_host": request.GetTimes().GetSlowestHost().GetHost()},
		})
	}
	for index := range j.GetRanks() {
		j.SetPIDs([]uint32{uint32(index)}, request.GetPids()[index*j.GetSpec().GetVMSize():])
	}
	times := request.GetTimes()
	j.startDuration = times.GetOpen().AsDuration() + times.GetPrepare().AsDuration() + times.GetConnect().AsDuration()
	c.changeJobState(j, triggerConfirmStart)
	j.Reason = ""
	c.saveJob(j, events...)
	return nil
}

// RequestRestart implements gangpb.ControlServer.RequestRestart for the agent on host caller.
func (c *Core) RequestRestart(caller string, request *gangpb.RequestRestartRequest) error {
	j, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return err
	}
	suspectHosts := slices.DeleteFunc(slices.Clone(request.GetSuspectHosts()), func(name string) bool { return c.hostsByName[name] == nil })
	if reporter := request.GetReporter(); reporter != "" {
		recordBrokenLinks(j, reporter, slices.DeleteFunc(suspectHosts, func(name string) bool { return name == reporter }))
		suspectHosts = nil
	}
	if cause := request.GetCause(); cause.GetKind() == gangpb.CauseDiskFull {
		c.recordFullDisk(j, cause.GetHost())
	}
	c.interruptJob(j, request.GetCause(), request.GetReason(), suspectHosts)
	return nil
}

// truncateText returns at most maxLength bytes of text, as valid UTF-8.
func truncateText(text string, maxLength int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxLength)], "")
}

// joinClauses joins the clauses that are not empty.
func joinClauses(separator string, clauses ...string) string {
	return strings.Join(slices.DeleteFunc(clauses, func(clause string) bool { return clause == "" }), separator)
}
