package coordinator

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/internal/liveness"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	// minSaveTimeout leaves a job with a short interval time for a full image.
	minSaveTimeout = 5 * time.Minute
	// maxSaveTimeoutCount saves that time out with no commit between them lead to a restart.
	maxSaveTimeoutCount = 2
)

// computeReplicaTimeout returns how long a replica host may be silent before the cut starts over with
// another. Waiting is worth as much as starting over costs, so a quick cut gives up before the failure
// timeout and a long one after it. Each abort doubles the wait, in case the replicas are only busy.
func (c *Coordinator) computeReplicaTimeout() time.Duration {
	const maxDoublingCount = 3
	timeouts := c.detector.getTimeouts()
	timeout := min(max(c.estimateCutDuration(), timeouts.MinReplica), timeouts.MaxReplica)
	// The aborts may stem from the overload that has extended timeouts already.
	limit := liveness.ComputeTimeouts(c.detector.configuredTimeout * liveness.MaxFactor).MaxReplica
	return min(timeout<<min(c.schedule.abortCount, maxDoublingCount), limit)
}

// runSave sends the Save step. A host whose disk hangs still answers pings and sends reports, so only
// a timeout, which counts from the last transfer of data, shows it. The disk may be the replica's or the
// writer's: the next attempt has other replicas and twice the time, and after that the job restarts
// without the writer.
func (c *Coordinator) runSave(hosts []string, save *workerpb.Save, next func(results)) {
	timeout := max(minSaveTimeout, 2*c.getInterval(), 3*c.estimateCutDuration()) << c.schedule.timeoutCount
	save.ReplicaTimeout = durationpb.New(c.computeReplicaTimeout())
	save.HostAddresses = map[string]string{}
	for _, host := range hosts {
		save.HostAddresses[host] = c.job.Addresses[host].GetControl()
	}
	c.active.stallTimeout = timeout
	c.active.onTimeout = func(overdueHosts []string) {
		if c.schedule.timeoutCount++; c.schedule.timeoutCount >= maxSaveTimeoutCount {
			c.requestRestart(fmt.Sprintf("host %s did not save its images within %v", overdueHosts[0], timeout), overdueHosts...)
			return
		}
		for rank, replica := range save.Plan.RankReplicas {
			if slices.Contains(overdueHosts, c.job.Ranks[rank].Host) {
				c.avoidReplica(replica)
			}
		}
		if slices.Contains(overdueHosts, c.job.Coordinator) {
			c.avoidReplica(save.Plan.DirectoryReplica)
		}
	}
	c.runStep(hosts, timeout, &workerpb.Command{Step: &workerpb.Command_Save{Save: save}}, next)
}

// observeTransfers keeps a save from timing out while it advances.
func (c *Coordinator) observeTransfers(host string, transferredBytes uint64) {
	state, current := c.hosts[host], c.active
	hasAdvanced := transferredBytes > state.transferredBytes
	state.transferredBytes = max(state.transferredBytes, transferredBytes)
	if !hasAdvanced || current == nil || current.stallTimeout == 0 || current.deadline.IsZero() {
		return
	}
	if index := slices.Index(current.stepHosts, host); index >= 0 && current.stepResults[index] == nil {
		current.deadline = c.now.Add(current.stallTimeout)
	}
}
