package main

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/scheduler"
	"github.com/gang-cluster/gang/internal/straggler"
	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

const (
	// fixedRestartTime covers detection, placement and new connections.
	fixedRestartTime = 5 * time.Second
	// The coordinator predicts a cut's duration from the last cutHistoryLength.
	cutHistoryLength = 4
)

func (j *job) advanceOperations() {
	if finish := j.finishOperation; finish != nil && j.now >= j.operationEnd {
		j.finishOperation = nil
		finish()
	}
	switch {
	case j.finishOperation != nil || j.pauseLeft > 0:
	case !j.getTime().Before(j.nextCut.Start):
		j.startCut()
	case j.migration != nil:
		j.startMigration(*j.migration)
	}
}

// place reserves a slot for every rank, and returns the fetches of the images that are elsewhere.
func (j *job) place(avoidHosts []string) (transfer, error) {
	request := scheduler.Request{RankCount: j.rankCount, Demand: j.demand, AvoidHosts: avoidHosts}
	for _, r := range j.ranks {
		if r.replica != nil {
			request.PreviousHosts, request.Holders = append(request.PreviousHosts, r.host.Name), append(request.Holders, []string{r.replica.Name})
		}
	}
	names, err := j.cluster.Place(request)
	if err != nil {
		return nil, err
	}
	j.cluster.Reserve(names, j.demand)
	fetches := transfer{}
	for index, name := range names {
		r, h := &j.ranks[index], j.hostsByName[name]
		if r.replica != nil && h != r.host && h != r.replica {
			fetches.addCopy(r.replica, h, j.rankBytes)
		}
		j.moveRank(index, h)
	}
	j.mitigator = straggler.NewMitigator(straggler.Config{RankCount: j.rankCount, Enabled: j.mitigates, MemoryBytesPerRank: uint64(j.rankBytes)})
	j.signals, j.cutDurations = map[*host]*stragglerpb.HostSignals{}, nil
	j.publishPlacement()
	j.scheduleCut(j.interval, nil)
	return fetches, nil
}

func (j *job) moveRank(index int, h *host) {
	r := &j.ranks[index]
	r.host, r.slot, r.steps = h, h.takeSlot(j.now), 0
	r.sample = &stragglerpb.RankSample{Rank: uint32(index), Epoch: r.sample.GetEpoch() + 1}
}

func (j *job) releaseSlot(r rank) {
	r.host.isSlotTaken[r.slot] = false
	j.cluster.Release([]string{r.host.Name}, j.demand)
}

func (j *job) releaseSlots() {
	for _, r := range j.ranks {
		j.releaseSlot(r)
	}
	if j.destination != nil {
		j.cluster.Release(slices.Repeat([]string{j.destination.Name}, len(j.migration.Ranks)), j.demand)
	}
	j.finishOperation, j.migration, j.destination = nil, nil, nil
}

func (j *job) publishPlacement() {
	var names []string
	j.hosts, j.ranksByHost = nil, map[*host][]int{}
	for index, r := range j.ranks {
		if j.ranksByHost[r.host] == nil {
			j.hosts = append(j.hosts, r.host)
		}
		names, j.ranksByHost[r.host] = append(names, r.host.Name), append(j.ranksByHost[r.host], index)
	}
	j.mitigator.SetPlacement(names)
	j.selectSampledHosts()
}

func (j *job) restart(avoidHosts []string) error {
	j.releaseSlots()
	fetches, err := j.place(avoidHosts)
	j.restartCount++
	j.lostSeconds[lossRestart] += (j.work - j.savedWork).Seconds()
	j.work, j.runTime = j.savedWork, j.savedRunTime
	j.pause(lossRestart, fixedRestartTime+max(j.startTransfer(fetches), j.getCopyTime(j.rankBytes)))
	return err
}

// scheduleCut books a cut that repeats previous and commits within deadline, as the coordinator
// and the leader do.
func (j *job) scheduleCut(deadline time.Duration, previous transfer) {
	cut := scheduler.Cut{Duration: slices.Max(append(j.cutDurations, 0)), Shares: map[string]float64{}}
	if len(j.cutDurations) < 2 {
		cut.Duration = max(cut.Duration, j.interval/8)
	}
	for h, byteCounts := range previous {
		cut.Shares[h.Name] = min(1, byteCounts[disk]/float64(j.getCapacity().StorageBytesPerSecond)/cut.Duration.Seconds())
	}
	var booked []scheduler.Cut
	for _, other := range j.listRunningJobs() {
		if other != j {
			booked = append(booked, other.nextCut)
		}
	}
	cut.Start = j.getTime().Add(scheduler.ScheduleCut(j.getTime(), scheduler.ComputeLatestDelay(deadline, cut.Duration), cut, booked))
	// The first cut is early.
	if j.runTime == 0 {
		cut.Start = j.getTime().Add(time.Second)
	}
	j.nextCut = cut
}

// selectReplica returns the bytes that the rank's replica lacks.
func (j *job) selectReplica(r *rank) float64 {
	request, previous := scheduler.ReplicaRequest{SourceRack: r.host.Rack, ExcludedHosts: []string{r.host.Name}}, r.replica
	if previous != nil {
		previous.ReplicaCount--
		request.PreferredHosts = []string{previous.Name}
	}
	if r.replica = j.hostsByName[j.cluster.SelectReplica(request).Name]; r.replica != previous {
		return j.rankBytes
	}
	return j.dirtyShare * j.rankBytes
}

func (j *job) startCut() {
	changedBytes, writes := j.dirtyShare*j.rankBytes, transfer{}
	if j.savedRunTime == 0 {
		changedBytes = j.rankBytes
	}
	for index := range j.ranks {
		r := &j.ranks[index]
		copiedBytes := j.selectReplica(r)
		writes.add(r.host, disk, changedBytes)
		writes.add(r.replica, disk, copiedBytes)
		writes.addCopy(r.host, r.replica, copiedBytes)
	}
	pause, work, runTime := j.fixedPause+j.getCopyTime(changedBytes), j.work, j.runTime
	duration := pause + j.startTransfer(writes)
	j.pause(lossCut, pause)
	j.operationEnd, j.finishOperation = j.now+duration, func() {
		j.savedWork, j.savedRunTime = work, runTime
		j.cutDurations = append(j.cutDurations[max(0, len(j.cutDurations)+1-cutHistoryLength):], duration)
		j.mitigator.NoteCheckpoint(slices.Repeat([]uint64{uint64(j.rankBytes)}, j.rankCount), uint64(changedBytes)*uint64(j.rankCount), duration, pause)
		j.scheduleCut(j.interval-(j.runTime-runTime), writes)
	}
}

// startMigration copies the constant memory while the job runs, and the rest while it is stopped.
func (j *job) startMigration(action straggler.Action) {
	request := scheduler.MigrationRequest{
		RankCount: len(action.Ranks), Demand: j.demand, ExcludedHosts: append([]string{action.Host}, action.AvoidHosts...), MaxNoise: action.MaxNoise,
	}
	selected := j.cluster.SelectDestination(request)
	if selected == nil {
		j.migration = nil
		j.mitigator.ReportOutcome(j.getTime(), action, straggler.Outcome{Err: straggler.ErrNoDestination})
		return
	}
	j.destination = j.hostsByName[selected.Name]
	j.cluster.Reserve(slices.Repeat([]string{selected.Name}, len(action.Ranks)), j.demand)
	copyShare := func(share float64) time.Duration {
		copies := transfer{}
		copies.addCopy(j.hostsByName[action.Host], j.destination, share*j.rankBytes*float64(len(action.Ranks)))
		return j.startTransfer(copies)
	}
	j.operationEnd, j.finishOperation = j.now+copyShare(1-j.dirtyShare), func() {
		blackout := j.fixedPause + max(copyShare(j.dirtyShare)*6/5, j.getCopyTime(j.dirtyShare*j.rankBytes))
		j.pause(lossMigration, blackout)
		j.operationEnd, j.finishOperation = j.now+blackout, func() { j.finishMigration(action, blackout) }
	}
}

func (j *job) finishMigration(action straggler.Action, blackout time.Duration) {
	for _, index := range action.Ranks {
		j.releaseSlot(j.ranks[index])
		j.moveRank(index, j.destination)
	}
	j.migration, j.destination = nil, nil
	j.migrationCount++
	j.publishPlacement()
	j.mitigator.ReportOutcome(j.getTime(), action, straggler.Outcome{JobTimeLost: blackout})
}
