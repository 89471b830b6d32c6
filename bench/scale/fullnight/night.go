package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/scheduler"
)

const (
	// tick is the period of the ranks' samples.
	tick         = 100 * time.Millisecond
	hostsPerRack = 40
	rebootTime   = 30 * time.Second
)

var origin = time.Unix(1<<30, 0)

type night struct {
	*settings
	now         time.Duration
	random      *rand.Rand
	cluster     *scheduler.Cluster
	demand      scheduler.Resources
	hosts       []*host
	hostsByName map[string]*host
	jobs        []*job
	crashTimes  []time.Duration

	migrationCount, restartCount int
	commodityTime, throttledTime time.Duration
}

func newNight(s *settings) (*night, error) {
	n := &night{
		settings: s, random: rand.New(rand.NewPCG(s.seed, 0)), hostsByName: map[string]*host{},
		demand: scheduler.ComputeRankDemand(1, uint64(s.rankBytes), s.interval),
	}
	hosts := make([]scheduler.Host, s.hostCount)
	for index := range hosts {
		hosts[index] = scheduler.Host{Name: fmt.Sprint("host-", index), Rack: fmt.Sprint(index / hostsPerRack), Capacity: n.getCapacity()}
		h := &host{Host: &hosts[index], isSlotTaken: make([]bool, s.slotCount)}
		n.hosts, n.hostsByName[h.Name] = append(n.hosts, h), h
	}
	n.cluster = scheduler.NewCluster(hosts)
	n.drawEpisodes(n.random)
	for range s.crashCount {
		n.crashTimes = append(n.crashTimes, time.Duration(n.random.Int64N(int64(s.duration))).Truncate(tick))
	}
	for range s.jobCount {
		j := &job{night: n, ranks: make([]rank, s.rankCount)}
		n.jobs = append(n.jobs, j)
		if _, err := j.place(nil); err != nil {
			return nil, err
		}
	}
	return n, nil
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
		if slices.Contains(n.crashTimes, n.now) {
			if err := n.crashHost(running); err != nil {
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
	for _, h := range n.hosts {
		h.updateNoise(n.now)
		if h.hasCommodityWork() {
			n.commodityTime += time.Second
			if n.now < h.throttleEnd+rampTime {
				n.throttledTime += time.Second
			}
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

// crashHost crashes the host of a random rank.
func (n *night) crashHost(running []*job) error {
	victim := running[n.random.IntN(len(running))].ranks[n.random.IntN(n.rankCount)].host
	victim.rebootEnd, victim.Capacity = n.now+rebootTime, scheduler.Resources{}
	for _, j := range running {
		if slices.Contains(j.hosts, victim) {
			if err := j.restart(nil); err != nil {
				return err
			}
		}
	}
	return nil
}
