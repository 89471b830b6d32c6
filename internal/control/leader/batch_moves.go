package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const (
	// An MPI job renews only a throttle that helps it. One that has lasted for minThrottledTime thus shows that the batch job does harm.
	minThrottledTime = 2 * time.Second
	// batchMoveRetryDelay follows a failed move or cut, each of which freezes the job. Its state may be one that cannot be saved.
	batchMoveRetryDelay = 30 * time.Second
	// A batch job that has moved for its harm stays for batchSettleTime. Ranks that leave its source meanwhile have not seen the effect yet, and avoid it.
	batchSettleTime = 5 * time.Second
)

// recordThrottles takes the load of a report. It reports whether a batch job of the host is throttled.
func (c *Core) recordThrottles(h *host) (hasThrottledJob bool) {
	for id, j := range h.jobs {
		switch {
		case !j.isBatch() || j.FindRankHost(0) != h.name:
		case !slices.Contains(h.load.GetThrottledJobs(), id):
			j.throttledAt = nil
		default:
			if hasThrottledJob = true; j.throttledAt == nil {
				j.throttledAt = new(c.uptime)
			}
		}
	}
	return hasThrottledJob
}

// moveHarmfulBatchJob moves a batch job that stays throttled to a host without ranks, if there is one.
func (c *Core) moveHarmfulBatchJob(j *job) {
	if j.throttledAt == nil || c.uptime-*j.throttledAt < minThrottledTime || j.drainCall != 0 || j.GetMigration() != nil || j.GetStopRequest() != nil {
		return
	}
	source := j.FindRankHost(0)
	destination, err := c.selectBatchDestination(j, scheduler.BatchRequest{NeedsHostWithoutRanks: true})
	if err != nil {
		return
	}
	request := &gangpb.MigrateRequest{Job: j.buildFence(), Ranks: []uint32{0}, Destination: destination}
	j.drainCall = c.startCall(c.hostsByName[j.GetCoordinator()], request, drainCallTimeout, func(result CallResult) {
		if j.drainCall, j.throttledAt = 0, nil; result.Err != nil {
			j.drainAt = c.uptime + batchMoveRetryDelay
			return
		}
		j.drainAt = c.uptime + batchSettleTime
		c.saveJob(j, &gangpb.Event{
			Type: gangpb.EventNeighborMoved, Host: destination, Labels: map[string]string{"source": source, "destination": destination},
			Message: fmt.Sprintf("batch %s slowed ranks on %s, and has moved to %s", j.formatReference(), source, destination),
		})
	})
}

// listNeighborDestinations returns the hosts to which harmful batch jobs of source are moving or have just moved.
func (c *Core) listNeighborDestinations(source string) (destinations []string) {
	for _, h := range c.hostsByName {
		for _, j := range h.jobs {
			if j.isBatch() && j.migrationSource == source && h.name != source && (j.throttledAt != nil && j.drainCall != 0 || c.uptime < j.drainAt) {
				destinations = append(destinations, h.name)
			}
		}
	}
	return destinations
}

// selectBatchDestination completes request for the placed job j.
func (c *Core) selectBatchDestination(j *job, request scheduler.BatchRequest) (string, error) {
	if j.GetSpec().IsPinned() {
		return "", fmt.Errorf("it was submitted with --host %s", j.GetSpec().GetHost())
	}
	request.Usage, request.CPUClass, request.HostNeeds = getSavedBatchUsage(j.Job), new(j.record.GetCpuClass()), c.getHostNeeds(j)
	request.ExcludedHosts = append(slices.Clip(request.ExcludedHosts), j.FindRankHost(0))
	if request.Host == j.FindRankHost(0) {
		return "", fmt.Errorf("it runs on host %s already", request.Host)
	}
	target := c.buildCluster((*host).isSchedulable).SelectBatchHost(request)
	if target == nil {
		return "", errors.New(mentionConstraint("no other host that it may use is ready, has its CPU class and has room for it", request.Constraint))
	}
	return target.Name, nil
}

// checkBatchHandover returns an error unless the job could restart from a fresh cut on a host that is in service.
func (c *Core) checkBatchHandover(j *job) error {
	if c.hostsByName[j.FindRankHost(0)].isSchedulable() {
		return nil // Only its coordinator must leave.
	}
	_, err := c.selectBatchDestination(j, scheduler.BatchRequest{})
	return err
}

// failsAtFault reports whether the placed job does not restart after cause. One whose command has not run yet loses
// nothing by a restart, unless it would return to the same host.
func (j *job) failsAtFault(cause *gangpb.Cause) bool {
	switch spec := j.GetSpec(); {
	case j.GetCheckpoint().IsOutput():
		return true // Its files are published, and no checkpoint of its ranks goes with them.
	case cause.GetKind() == gangpb.CauseRootReplaced:
		return false // Its host is sound, and only a restart gives the right result.
	case spec.IsPinned():
		return !spec.RestartsAfterFault() || cause.GetMissingPath() != ""
	default:
		return !spec.RestartsAfterFault() && j.GetState() == stateRunning
	}
}

// startsOver reports whether the job is a batch job that has ended, and that a resume runs from its input.
func (j *job) startsOver() bool {
	return j.isBatch() && j.GetState().IsFinal() && len(j.getResumePoint().GetRanks()) == 0
}
