package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A job leaves a faulty disk by a rescue of its ranks there, and by a cut with a substitute for that disk. It rolls back
// only if those steps do not end in time. See journal/faulty-disks.md.

const (
	// A step may take as long as the rollback costs, within these bounds.
	minDiskWait = 15 * time.Second
	maxDiskWait = time.Minute
	// maxOutputWait is added for a job whose stop is not forced, and whose output would be lost.
	maxOutputWait = 10 * time.Minute
	// A move adds the time of its memory at minRescueBytesPerSecond, and a cut cutDurationFactor times the duration of the last.
	minRescueBytesPerSecond = 32 << 20
	cutDurationFactor       = 3
)

// hasDiskFault is false for a disk that has recovered, and whose quarantine has yet to end.
func (h *host) hasDiskFault() bool {
	return h.avoidsDisk() && slices.ContainsFunc(h.health.faults, func(fault *gangpb.HostFault) bool { return findFaultPolicy(fault.GetKind()).avoidsDisk })
}

// planRescueStep is planDrainStep for ranks on a faulty disk. It returns a nil request if there are none, or they cannot leave now.
// They move before any cut, whose changes might not fit in their host's memory.
func (c *Core) planRescueStep(j *job) (source string, request proto.Message) {
	if source = c.findHostName(listRankHosts(j.Job), (*host).avoidsDisk); source == "" {
		return "", nil
	}
	if move, err := c.planEvacuation(j, source); err == nil {
		return source, move
	}
	if handover, err := c.planHandover(j); err == nil {
		return source, handover
	}
	return "", nil
}

// restartJobsOnFaultyDisks interrupts the jobs that have not left a faulty disk in time, or have not stopped on it.
func (c *Core) restartJobsOnFaultyDisks() {
	hasFaultyDisk := slices.ContainsFunc(c.hosts, (*host).hasDiskFault)
	for _, j := range c.jobs {
		name := ""
		if hasFaultyDisk && j.isPlaced() {
			name = c.findJobHost(j, (*host).hasDiskFault)
		}
		if name == "" || j.GetStopRequest() == nil && (c.isWaitingForTurn(j) || !c.canRestartElsewhere(j)) {
			j.evacuation.diskDeadline = 0
		} else if c.hasDiskWaitEnded(j) {
			reason := fmt.Sprintf("host %s is quarantined, and the job could not leave it: %s", name, c.hostsByName[name].record.GetQuarantine().GetFault().GetReason())
			c.interruptJob(j, &gangpb.Cause{Kind: gangpb.CauseHostError, Host: name}, reason, nil)
		}
	}
}

// isWaitingForTurn reports whether the running job has attempted no step, and planHandover lets another job go first.
func (c *Core) isWaitingForTurn(j *job) bool {
	return j.GetState() == stateRunning && j.drainCall == 0 && !j.evacuation.hasFailedStep && !j.isBatch() && c.findLeavingJob() != nil
}

func (c *Core) hasDiskWaitEnded(j *job) bool {
	if j.GetState() != stateRunning {
		return true
	}
	if j.evacuation.diskDeadline == 0 {
		j.evacuation.diskDeadline = c.uptime + min(max(j.progress.GetWorkAtRisk().AsDuration(), minDiskWait), maxDiskWait)
	}
	movingBytes := uint64(len(j.GetMigration().GetRanks())) * uint64(j.getDemand().MemoryBytes)
	extension := time.Duration(movingBytes/minRescueBytesPerSecond) * time.Second
	if j.GetCheckpoint().GetCutTime() != nil {
		extension += cutDurationFactor * j.measureCutCost().Duration
	}
	switch request := j.GetStopRequest(); {
	case request.GetIsForced():
	case request != nil && (!j.canRepeatStop() || !c.canRestartElsewhere(j)):
		extension += maxOutputWait
	case request != nil || j.progress.GetIsEnding():
		extension += maxDiskWait // It covers the grace period and the save of the output.
	}
	return c.hasReached(j.evacuation.diskDeadline + extension)
}

// canRestartElsewhere reports whether the placed job's checkpoint is on sound disks, and its ranks fit on hosts in service.
func (c *Core) canRestartElsewhere(j *job) bool {
	for _, image := range iterateImages(j.GetCheckpoint()) {
		if c.findHostName(listHolderHosts(image), func(h *host) bool { return h.isLive() && !h.avoidsDisk() }) == "" {
			return false
		}
	}
	if j.isBatch() {
		return !j.failsAtFault(nil) && c.checkBatchHandover(j) == nil
	}
	_, err := releaseOwnSlots(c.buildCluster((*host).isSchedulable), j).Place(c.buildRequest(j))
	return err == nil && c.checkCopyHosts(j) == ""
}

// checkNoRescue returns an error while ranks of the job are moving off a faulty disk. A cut would take memory that they need.
func (c *Core) checkNoRescue(j *job) error {
	if ranks := j.GetMigration().GetRanks(); len(ranks) > 0 {
		if source := c.hostsByName[j.GetRanks()[ranks[0]].GetHost()]; source.avoidsDisk() {
			return fmt.Errorf("%s goes first", source.describeEvacuation())
		}
	}
	return nil
}
