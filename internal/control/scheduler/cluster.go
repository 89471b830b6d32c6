// Package scheduler decides where ranks and copies of images go, which waiting job starts next, and
// when each job takes its cut.
//
// It performs no I/O and reads no clock, and equal inputs give equal results.
//
// Invariants:
//   - A placement has all ranks of a job or none, all within one CPU class, and on hosts that meet its constraint.
//   - A placement never takes a host's use of any resource above its capacity.
//   - A placement, a move and a repair never need more of a disk than its room.
package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Hosts whose noise differs by less than noiseStep count as equal: an idle host often shows that much.
	noiseStep     = 0.1
	maxNoiseLevel = 10
	// unfitNoiseLevel is the least level of a host that is slow or disturbed.
	unfitNoiseLevel = 2
	// A host is disturbed for minDisturbedTime after it has slowed a rank, and for up to maxDisturbedTime
	// while a neighbor keeps its CPUs or its disk busy. Cache and disk noise leave no other sign once the
	// rank has gone.
	minDisturbedTime = 30 * time.Second
	maxDisturbedTime = 10 * time.Minute
	minBusyCPUs      = 0.3
	minBusyDiskQueue = 0.3
	// hostsPerSpareHost keeps 5% of the hosts free for recovery and migration.
	hostsPerSpareHost = 20
)

// Resources are amounts of what the reserved zone provides.
type Resources struct {
	CPUs        int64
	MemoryBytes int64
	// StorageBytesPerSecond is checkpoint bandwidth. A capacity of 0 is unknown and not checked.
	StorageBytesPerSecond int64
}

// ComputeRankDemand returns what one rank needs. The interval spans one cut and the next cut's
// commit, so storage must take two full images in that time.
func ComputeRankDemand(cpuCount uint32, memoryBytes uint64, interval time.Duration) Resources {
	return Resources{
		CPUs:                  int64(cpuCount),
		MemoryBytes:           int64(memoryBytes),
		StorageBytesPerSecond: int64(math.Ceil(2 * float64(memoryBytes) / interval.Seconds())),
	}
}

// Add returns r plus count times other. The count may be negative.
func (r Resources) Add(other Resources, count int) Resources {
	r.CPUs += other.CPUs * int64(count)
	r.MemoryBytes += other.MemoryBytes * int64(count)
	r.StorageBytesPerSecond += other.StorageBytesPerSecond * int64(count)
	return r
}

// Host is a host that can take new work.
type Host struct {
	Name     string
	Rack     string
	CPUClass string
	CPUs     CPUSet
	Labels   []string
	Capacity Resources
	Used     Resources
	// Noise is the share of reserved CPU time lost to other work, and AverageNoise its long-term mean.
	Noise        float64
	AverageNoise float64
	// EpisodeCount is that of the host's StragglerHistory.
	EpisodeCount int
	// SinceStraggler is the time since the host last slowed a rank, or nil if it never has.
	SinceStraggler *time.Duration
	// HiddenLoss is the share of their time that recent stragglers lost to causes that Noise does not show, or nil.
	HiddenLoss *float64
	// NeighborCPUs and DiskQueueLength are as in gangpb.HostLoad.
	NeighborCPUs, DiskQueueLength float64
	Speed                         Speed
	// NewCluster sets these.
	isSlow, isBelowUsualSpeed bool
	// speedLoss is the share of its time that a rank is expected to lose on a slow host.
	speedLoss float64

	Batch             BatchUsage
	CommodityCPUCount int
	// CommodityMemoryBytes is 0 when unknown.
	CommodityMemoryBytes int64
	// BatchDirectoryBytes bounds Batch.DirectoryBytes, unless it is 0.
	BatchDirectoryBytes int64
	// IsThrottled is set while batch work on the host is restrained.
	IsThrottled bool
	// ReplicaCount is the number of second copies that running jobs send to this host.
	ReplicaCount int
	// HasSlowTransfers is set if the host has recently been the slow end of a second copy.
	HasSlowTransfers bool
	Disk             Disk
	// IsDiskLow hosts get ranks only if those do not fit on others.
	IsDiskLow bool
	// DrainDelay is the time until the host's scheduled drain, or nil.
	DrainDelay *time.Duration
}

// CountFreeSlots returns how many more ranks with this demand fit on the host.
func (h *Host) CountFreeSlots(demand Resources) int {
	free := h.Capacity.Add(h.Used, -1)
	count := min(free.CPUs/demand.CPUs, free.MemoryBytes/demand.MemoryBytes)
	if h.Capacity.StorageBytesPerSecond > 0 {
		count = min(count, free.StorageBytesPerSecond/demand.StorageBytesPerSecond)
	}
	return int(max(count, 0))
}

func (h *Host) countTotalSlots(demand Resources) int {
	return (&Host{Capacity: h.Capacity}).CountFreeSlots(demand)
}

// getNoiseLevel returns the noise to expect, from 0 to maxNoiseLevel. Noise recurs on the same hosts,
// so its average counts too.
func (h *Host) getNoiseLevel() int {
	level := max(0, min(int((h.Noise+h.AverageNoise/2)/noiseStep), maxNoiseLevel))
	if h.isUnfit() {
		return max(level, unfitNoiseLevel)
	}
	return level
}

func (h *Host) hasBusyNeighbor() bool { return h.NeighborCPUs >= minBusyCPUs }

// isUnfit reports whether the host is known to slow ranks in a way that Noise does not show.
func (h *Host) isUnfit() bool { return h.isSlow || h.HasSlowTransfers || h.isDisturbed() }

func (h *Host) isDisturbed() bool {
	if h.SinceStraggler == nil {
		return false
	}
	isBusy := h.hasBusyNeighbor() || h.DiskQueueLength >= minBusyDiskQueue
	return *h.SinceStraggler < minDisturbedTime || *h.SinceStraggler < maxDisturbedTime && isBusy
}

// isQuietEnough reports whether a rank can expect to lose at most the share maxNoise of its time on the host.
// A maxNoise of 1 says nothing of what the rank loses now, so no slow host is known to be better.
func (h *Host) isQuietEnough(maxNoise float64) bool {
	if h.isSlow && maxNoise >= 1 {
		return false
	}
	if h.isDisturbed() {
		return h.HiddenLoss != nil && h.Noise+h.speedLoss+*h.HiddenLoss <= maxNoise
	}
	return h.Noise+h.speedLoss <= maxNoise
}

// compareNoise orders hosts by their noise, by their speed, and then by how often they have slowed ranks.
func compareNoise(a, b *Host) int {
	return cmp.Or(
		cmp.Compare(a.getNoiseLevel(), b.getNoiseLevel()), CompareTrueFirst(!a.isBelowUsualSpeed, !b.isBelowUsualSpeed), cmp.Compare(a.EpisodeCount, b.EpisodeCount))
}

// Cluster is a working copy of the hosts, on which the caller tries out reservations.
type Cluster struct {
	hosts       []Host
	indexByName map[string]int
	recoveries  []BlockedRecovery
}

// NewCluster takes ownership of hosts. Their order breaks ties.
func NewCluster(hosts []Host) *Cluster {
	cluster := &Cluster{hosts: hosts, indexByName: make(map[string]int, len(hosts))}
	for index := range hosts {
		cluster.indexByName[hosts[index].Name] = index
	}
	markSlowHosts(hosts)
	return cluster
}

// Clone returns a copy with independent reservations.
func (c *Cluster) Clone() *Cluster {
	return &Cluster{hosts: append([]Host(nil), c.hosts...), indexByName: c.indexByName}
}

// CloneEmpty returns a copy without reservations.
func (c *Cluster) CloneEmpty() *Cluster {
	empty := c.Clone()
	for index := range empty.hosts {
		host := &empty.hosts[index]
		host.Used, host.Batch, host.Disk.RoomBytes = Resources{}, BatchUsage{}, host.Disk.IdleRoomBytes
	}
	return empty
}

// CloneWithout returns a copy that lacks the hosts for which isOmitted is true.
func (c *Cluster) CloneWithout(isOmitted map[string]bool) *Cluster {
	return NewCluster(slices.DeleteFunc(slices.Clone(c.hosts), func(host Host) bool { return isOmitted[host.Name] }))
}

// CountHosts returns the number of hosts.
func (c *Cluster) CountHosts() int {
	return len(c.hosts)
}

// FindHost returns the host with this name, or nil.
func (c *Cluster) FindHost(name string) *Host {
	index, found := c.indexByName[name]
	if !found {
		return nil
	}
	return &c.hosts[index]
}

// Reserve charges demand once for each entry of hosts. It skips names that the cluster lacks.
func (c *Cluster) Reserve(hosts []string, demand Resources) {
	c.charge(hosts, demand, 1)
}

// Release undoes Reserve.
func (c *Cluster) Release(hosts []string, demand Resources) {
	c.charge(hosts, demand, -1)
}

func (c *Cluster) charge(hosts []string, demand Resources, count int) {
	for _, name := range hosts {
		if host := c.FindHost(name); host != nil {
			host.Used = host.Used.Add(demand, count)
		}
	}
}

// selectBest returns the eligible host that compare orders first, or nil.
func (c *Cluster) selectBest(isEligible func(*Host) bool, compare func(a, b *Host) int) *Host {
	var best *Host
	for index := range c.hosts {
		if host := &c.hosts[index]; isEligible(host) && (best == nil || compare(host, best) < 0) {
			best = host
		}
	}
	return best
}

// CompareTrueFirst orders true before false.
func CompareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
