package main

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// scheduleCut reserves a cut that repeats previous and commits within deadline, as the coordinator
// and the leader do.
func (j *job) scheduleCut(deadline time.Duration, previous transfer) {
	cut, reserved := j.describeCut(previous), j.listReservedCuts()
	cut.Duration = j.cutHistory.EstimateRequiredTime(j.interval)
	period := scheduler.ComputeCutPeriod(j.interval, j.cutCost, len(j.hosts), j.failures)
	cut.Start = j.getTime().Add(max(j.interval/10, scheduler.ScheduleCut(j.getTime(), deadline, deadline-j.interval+period, cut, reserved)))
	j.nextCut = cut
}

// describeCut returns a cut that starts now. As by default, the hosts' bandwidth is not stated, so
// the busiest disk counts as saturated.
func (j *job) describeCut(writes transfer) scheduler.Cut {
	cut := scheduler.Cut{Start: j.getTime(), Duration: j.cutHistory.EstimateDuration(j.interval), Shares: map[string]float64{}}
	var maxBytes float64
	for _, byteCounts := range writes {
		maxBytes = max(maxBytes, byteCounts[disk])
	}
	for h, byteCounts := range writes {
		cut.Shares[h.Name] = byteCounts[disk] / maxBytes
	}
	return cut
}

func (j *job) listReservedCuts() (reserved []scheduler.Cut) {
	for _, other := range j.listRunningJobs() {
		if other != j {
			reserved = append(reserved, other.nextCut)
		}
	}
	return reserved
}

// selectReplica returns the bytes that the rank's replica lacks.
func (j *job) selectReplica(r *rank) float64 {
	request, previous := scheduler.ReplicaRequest{SourceRack: r.host.Rack, ExcludedHosts: []string{r.host.Name}}, r.replica
	if previous != nil {
		previous.ReplicaCount--
		request.PreferredHosts = []string{previous.Name}
	}
	if r.replica = j.hostsByName[j.cluster.SelectReplica(request).Name]; r.replica != previous || j.savedRunTime == 0 {
		return j.rankBytes
	}
	return j.dirtyShare * j.rankBytes
}

// planWrites selects the replicas of a cut in which each rank captures changedBytes.
func (j *job) planWrites(changedBytes float64) transfer {
	writes := transfer{}
	for index := range j.ranks {
		r := &j.ranks[index]
		copiedBytes := j.selectReplica(r)
		writes.add(r.host, disk, changedBytes)
		writes.add(r.replica, disk, copiedBytes)
		writes.addCopy(r.host, r.replica, copiedBytes)
	}
	return writes
}

func (j *job) startCut() {
	changedBytes := j.dirtyShare * j.rankBytes
	if j.savedRunTime == 0 {
		changedBytes = j.rankBytes
	}
	writes := j.planWrites(changedBytes)
	cut := j.describeCut(writes)
	canWait := j.interval-(j.runTime-j.savedRunTime) > j.cutHistory.ComputeWaitMargin(j.interval)
	if canWait && cut.MustWait(j.getTime(), j.listReservedCuts()) {
		j.nextCut = scheduler.Cut{Start: j.getTime().Add(scheduler.GetRetryDelay(j.interval))}
		return
	}
	pause, work, runTime := j.fixedPause+scaleByGiB(j.pausePerGiB, changedBytes), j.work, j.runTime
	duration := pause + j.queueTransfer(writes, j.saveEfficiency)
	j.addBackgroundLoad(writes, duration)
	j.pause(lossCut, pause)
	j.cutCount++
	startTime := j.now
	j.nextCut, j.save.end = cut, j.now+duration
	j.save.finish = func() {
		duration := j.now - startTime
		j.savedWork, j.savedRunTime = work, runTime
		j.cutCost = scheduler.CutCost{Pause: pause, Duration: duration, MeanLoss: pause + toDuration(j.saveSlowdown*(duration-pause).Seconds())}
		j.cutHistory.Add(duration)
		j.mitigator.RecordCheckpoint(slices.Repeat([]uint64{uint64(j.rankBytes)}, j.rankCount), uint64(changedBytes)*uint64(j.rankCount), duration)
		j.scheduleCut(j.interval-(j.runTime-runTime), writes)
	}
}
