package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/nightplan"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const (
	// tick is the period of the ranks' samples.
	tick         = 100 * time.Millisecond
	hostsPerRack = 40
)

var origin = time.Unix(1<<30, 0)

type night struct {
	*settings
	now         time.Duration
	cluster     *scheduler.Cluster
	demand      scheduler.Resources
	hosts       []*host
	hostsByName map[string]*host
	jobs        []*job
	faults      []fault
	failures    scheduler.FailureHistory

	cutCount, repinCount, migrationCount, abortedMigrationCount, restartCount int
	commodityTime, throttledTime                                              time.Duration
}

func newNight(s *settings) (*night, error) {
	if s.saveEfficiency <= 0 || s.saveEfficiency > 1 || s.saveSlowdown < 0 || s.saveSlowdown >= 1 {
		return nil, fmt.Errorf("--save-efficiency is %v and --save-slowdown %v, expected shares between 0 and 1", s.saveEfficiency, s.saveSlowdown)
	}
	n := &night{
		settings: s, hostsByName: map[string]*host{},
		demand: scheduler.ComputeRankDemand(1, uint64(s.rankBytes), s.interval),
	}
	hosts := make([]scheduler.Host, s.hostCount)
	for index := range hosts {
		hosts[index] = scheduler.Host{Name: fmt.Sprint("host-", index), Rack: fmt.Sprint(index / hostsPerRack), Capacity: n.getCapacity()}
		h := &host{Host: &hosts[index], isSlotTaken: make([]bool, s.slotCount+spareCoreCount)}
		n.hosts, n.hostsByName[h.Name] = append(n.hosts, h), h
	}
	n.cluster = scheduler.NewCluster(hosts)
	n.failures = scheduler.FailureHistory{HostCount: s.hostCount}
	for range s.jobCount {
		j := &job{night: n, ranks: make([]rank, s.rankCount)}
		n.jobs = append(n.jobs, j)
		if _, err := j.place(nil); err != nil {
			return nil, err
		}
	}
	n.drawPlan()
	return n, nil
}

// drawPlan numbers the hosts by the first placement, as the night benchmark does.
func (n *night) drawPlan() {
	var hosts []*host
	addHosts := func(candidates []*host) {
		for _, h := range candidates {
			if !slices.Contains(hosts, h) {
				hosts = append(hosts, h)
			}
		}
	}
	for _, j := range n.jobs {
		addHosts(j.hosts)
	}
	plan := nightplan.Night{
		Seed: n.seed, HostCount: n.hostCount, BusyHostCount: len(hosts), JobCount: n.jobCount, RankCount: n.rankCount, EpisodeGap: n.episodeGap,
	}
	addHosts(n.hosts)
	n.addEpisodes(hosts, plan.DrawEpisodes(2*n.duration))
	n.faults = n.drawFaults(plan)
}

func (n *night) getCapacity() scheduler.Resources {
	return scheduler.Resources{
		CPUs: int64(n.slotCount), MemoryBytes: int64(n.slotCount) * n.demand.MemoryBytes,
		StorageBytesPerSecond: int64(min(n.diskBytesPerSecond, n.linkBytesPerSecond)),
	}
}

func (n *night) getTime() time.Time { return origin.Add(n.now) }

func (n *night) listRunningJobs() []*job {
	return slices.DeleteFunc(slices.Clone(n.jobs), func(j *job) bool { return j.endTime > 0 })
}

func (n *night) run() error {
	for running := n.jobs; len(running) > 0; n.now += tick {
		if n.now%time.Second == 0 {
			n.updateHosts()
			running = n.listRunningJobs()
		}
		for _, f := range n.faults {
			if f.Time.Truncate(tick) != n.now {
				continue
			}
			if err := n.applyFault(f, running); err != nil {
				return err
			}
		}
		for _, j := range running {
			if err := j.advance(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *night) updateHosts() {
	n.failures.ObservedTime = n.now
	for _, h := range n.hosts {
		if n.neighborMoveTime > 0 && h.getCommodityShare(n.now) < 1 && n.now-h.throttleStart >= n.neighborMoveTime {
			n.commodityTime += h.removeCommodityWork(n.now)
		}
		h.updateNoise(n.now)
		if h.hasCommodityWork() {
			n.commodityTime += time.Second
			n.throttledTime += toDuration(1 - h.getCommodityShare(n.now))
		}
		if h.rebootEnd > 0 && n.now >= h.rebootEnd {
			h.rebootEnd, h.Capacity = 0, n.getCapacity()
		}
		if n.now%n.interval == 0 {
			for r := range resourceCount {
				h.peakBytes[r], h.periodBytes[r] = max(h.peakBytes[r], h.periodBytes[r]), 0
			}
		}
	}
}
