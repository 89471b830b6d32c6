package main

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/scheduler"
	"github.com/gang-cluster/gang/internal/straggler"
	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

// firstCutDelay is that of package coordinator.
const firstCutDelay = 2 * time.Second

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
	if j.isSpread && j.now == 0 {
		request.PreviousHosts = j.listSpreadHosts()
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
	j.signals, j.cutHistory, j.coordinator = map[*host]*stragglerpb.HostSignals{}, scheduler.CutHistory{}, j.ranks[0].host
	j.publishPlacement()
	if j.nextCut = (scheduler.Cut{Start: j.getTime().Add(firstCutDelay)}); j.savedRunTime > 0 {
		j.scheduleCut(j.interval, nil)
	}
	return fetches, nil
}

// listSpreadHosts deals the ranks of all jobs out over the hosts that packing would fill.
func (j *job) listSpreadHosts() []string {
	hostCount := (j.jobCount*j.rankCount + j.slotCount - 1) / j.slotCount
	names := make([]string, j.rankCount)
	for index := range names {
		names[index] = j.night.hosts[(slices.Index(j.jobs, j)*j.rankCount+index)%hostCount].Name
	}
	return names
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
	j.pause(lossRestart, j.restartTime+max(j.startTransfer(fetches), j.getCopyTime(j.rankBytes)))
	return err
}

// startMigration copies the constant memory while the job runs, and the rest while it is stopped.
func (j *job) startMigration(action straggler.Action) {
	request := scheduler.MigrationRequest{
		RankCount: len(action.Ranks), Demand: j.demand, ExcludedHosts: append([]string{action.Host}, action.AvoidHosts...), MaxNoise: action.MaxNoise,
	}
	for _, index := range action.Ranks {
		if replica := j.ranks[index].replica; replica != nil {
			request.Holders = append(request.Holders, replica.Name)
		}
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
