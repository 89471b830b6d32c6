package main

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// firstCutDelay is that of package coordinator.
const firstCutDelay = 2 * time.Second

// timer calls finish, if that is set, at end.
type timer struct {
	end    time.Duration
	finish func()
}

func (t *timer) advance(now time.Duration) {
	if finish := t.finish; finish != nil && now >= t.end {
		t.finish = nil
		finish()
	}
}

func (j *job) advanceOperations() {
	j.save.advance(j.now)
	if j.migration != nil {
		j.migration.phase.advance(j.now)
	}
	if j.save.finish == nil && j.pauseLeft == 0 && !j.getTime().Before(j.nextCut.Start) {
		j.startCut()
	}
}

// place reserves a slot for every rank, and returns the reads of their images.
func (j *job) place(avoidHosts []string) (transfer, error) {
	request := scheduler.Request{RankCount: j.rankCount, Demand: j.demand, AvoidHosts: avoidHosts}
	for _, r := range j.ranks {
		if r.replica != nil {
			request.PreviousHosts, request.Holders = append(request.PreviousHosts, r.host.Name), append(request.Holders, []string{r.replica.Name})
			request.ImageBytes = uint64(j.rankBytes)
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
	reads := transfer{}
	for index, name := range names {
		r, h := &j.ranks[index], j.hostsByName[name]
		switch {
		case r.replica == nil:
		case h == r.host:
			reads.add(h, disk, j.dirtyShare*j.rankBytes)
		case h == r.replica:
			reads.add(h, disk, j.rankBytes)
		default:
			reads.add(r.replica, disk, j.rankBytes)
			reads.addCopy(r.replica, h, j.rankBytes)
		}
		j.moveRank(index, h)
	}
	j.mitigator = straggler.NewMitigator(straggler.Config{RankCount: j.rankCount, Enabled: j.mitigates, MemoryBytesPerRank: uint64(j.rankBytes)})
	j.signals, j.cutHistory = map[*host]*stragglerpb.HostSignals{}, scheduler.CutHistory{}
	j.publishPlacement()
	if j.nextCut = (scheduler.Cut{Start: j.getTime().Add(firstCutDelay)}); j.savedRunTime > 0 {
		j.scheduleCut(j.interval, nil)
	}
	return reads, nil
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
	j.cancelMigration()
	j.save = timer{}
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

// restart follows a decision that took delay. A survivor reads its changing memory from the disk.
func (j *job) restart(avoidHosts []string, delay time.Duration) error {
	j.releaseSlots()
	reads, err := j.place(avoidHosts)
	j.restartCount++
	j.lostSeconds[lossRestart] += (j.work - j.savedWork).Seconds()
	j.work, j.runTime = j.savedWork, j.savedRunTime
	j.pause(lossRestart, delay+j.restartPause+max(j.preemptSaves(reads, 1), scaleByGiB(j.loadPerGiB, j.rankBytes)))
	return err
}
