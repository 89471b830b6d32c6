package zone

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// dutyPeriod is the period of SIGSTOP and SIGCONT, on a host without a CPU quota.
	dutyPeriod = 50 * time.Millisecond
	// The floors keep a throttled process from holding locks, of the kernel or of a file system, for long.
	minThrottledCPUs           = 0.02
	minThrottledBytesPerSecond = 4 << 20
	// bytesPerOperation turns a limit on bytes into one on operations.
	bytesPerOperation = 32 << 10
	// nominalDiskBytesPerSecond expresses a disk limit as a share.
	nominalDiskBytesPerSecond = 512 << 20
	directoryBurstBytes       = 256 << 10
)

// limits are those of one group. A resource without a limit has +Inf.
type limits struct{ cpus, bytesPerSecond float64 }

var noLimits = limits{math.Inf(1), math.Inf(1)}

func convertRestraint(restraint *stragglerpb.Restraint) limits {
	if restraint == nil {
		return limits{minThrottledCPUs, minThrottledBytesPerSecond}
	}
	converted := noLimits
	if restraint.Cpus > 0 {
		converted.cpus = max(restraint.Cpus, minThrottledCPUs)
	}
	if restraint.DiskBytesPerSecond > 0 {
		converted.bytesPerSecond = max(restraint.DiskBytesPerSecond, minThrottledBytesPerSecond)
	}
	return converted
}

// lease is one holder's request.
type lease struct {
	limits limits
	end    time.Time
}

// throttle limits one group of the commodity zone. One goroutine runs while it has leases.
type throttle struct {
	batch *BatchGroup
	// directoryLimiter paces the I/O that the agent performs for the group.
	directoryLimiter *rate.Limiter

	mu        sync.Mutex
	leases    map[string]lease // by holder
	applied   limits
	isRunning bool
	isClosed  bool
}

// Throttle limits the neighbor that restraint names for duration, and replaces the previous request
// of holder for it. The strictest of several holders' limits apply. A nil restraint cuts every
// neighbor as far as possible. The result reports whether any such neighbor has a process.
func (z *Zones) Throttle(holder string, restraint *stragglerpb.Restraint, duration time.Duration) (hadWork bool) {
	for _, batch := range z.listNeighbors() {
		if restraint == nil || restraint.Neighbor == batch.id {
			requested := convertRestraint(restraint)
			hasProcess := len(batch.group.listProcesses()) > 0
			if hasProcess || requested == noLimits {
				batch.throttle.setLease(holder, lease{requested, time.Now().Add(duration)})
			}
			hadWork = hadWork || hasProcess
		}
	}
	return hadWork
}

func (t *throttle) setLease(holder string, requested lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isClosed {
		return
	}
	t.leases[holder] = requested
	t.updateLocked()
	if !t.isRunning {
		t.isRunning = true
		go t.run()
	}
}

// run ends leases on time, and stands in for a CPU quota where there is none.
func (t *throttle) run() {
	for running, ok := t.beginPeriod(); ok; running, ok = t.beginPeriod() {
		time.Sleep(running)
		if running < dutyPeriod {
			t.stopProcesses()
			time.Sleep(dutyPeriod - running)
		}
	}
}

// beginPeriod returns how long the processes may run. Once ok is false, the caller must exit.
func (t *throttle) beginPeriod() (running time.Duration, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.updateLocked()
	t.isRunning = len(t.leases) > 0
	z := t.batch.zones
	if z.hasQuota || t.batch.isForeign || t.applied.cpus == noLimits.cpus {
		return dutyPeriod, t.isRunning
	}
	signalProcesses(t.batch.group.listProcesses(), unix.SIGCONT)
	return time.Duration(min(1, t.applied.cpus/float64(len(z.home.commodity))) * float64(dutyPeriod)), t.isRunning
}

func (t *throttle) stopProcesses() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.applied.cpus != noLimits.cpus {
		signalProcesses(t.batch.group.listProcesses(), unix.SIGSTOP)
	}
}

// updateLocked drops the leases that have ended, and applies the strictest limits of the others.
func (t *throttle) updateLocked() {
	maps.DeleteFunc(t.leases, func(_ string, l lease) bool { return t.isClosed || l.limits == noLimits || time.Now().After(l.end) })
	next := noLimits
	for _, l := range t.leases {
		next = limits{min(next.cpus, l.limits.cpus), min(next.bytesPerSecond, l.limits.bytesPerSecond)}
	}
	logger := t.batch.zones.config.Logger
	if next.cpus != t.applied.cpus {
		if err := t.limitCPU(next.cpus); err != nil {
			logger.Warn("cannot set a CPU quota", "neighbor", t.batch.id, "cpus", next.cpus, "error", err)
		}
	}
	if next.bytesPerSecond != t.applied.bytesPerSecond {
		if err := t.limitIO(next.bytesPerSecond); err != nil {
			logger.Warn("cannot set I/O limits", "neighbor", t.batch.id, "bytes_per_second", next.bytesPerSecond, "error", err)
		}
	}
	t.applied = next
}

func (t *throttle) limitCPU(cpus float64) error {
	group := &t.batch.group
	switch {
	case t.batch.isForeign:
		return t.batch.limitForeignCPU(cpus)
	case !t.batch.zones.hasQuota:
		signalProcesses(group.listProcesses(), unix.SIGCONT) // The next period applies the limit.
		return nil
	case cpus >= maxCPUCount:
		return group.cgroup.removeCPULimit()
	}
	return group.cgroup.limitCPU(cpus)
}

func (t *throttle) limitIO(bytesPerSecond float64) error {
	if t.batch.isForeign {
		return t.batch.limitForeignIO(bytesPerSecond)
	}
	if bytesPerSecond > math.MaxUint32*bytesPerOperation {
		t.directoryLimiter.SetLimit(rate.Inf)
		bytesPerSecond = 0
	} else {
		t.directoryLimiter.SetLimit(rate.Limit(bytesPerSecond))
	}
	disks := t.batch.zones.limitedDisks
	if len(disks) == 0 {
		return nil
	}
	return t.batch.group.cgroup.limitIO(disks, int(bytesPerSecond), int(bytesPerSecond/bytesPerOperation))
}

// close lifts the throttle for good.
func (t *throttle) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isClosed = true
	t.updateLocked()
}

// getCommodityShare returns the lowest share of the zone's capacity that any group may use: 1 when none is throttled.
func (z *Zones) getCommodityShare() float64 {
	const maxThrottledShare = 0.99
	share := 1.0
	for _, batch := range z.listNeighbors() {
		if applied := batch.throttle.getApplied(); applied != noLimits {
			share = min(share, maxThrottledShare, applied.cpus/float64(len(z.home.commodity)), applied.bytesPerSecond/nominalDiskBytesPerSecond)
		}
	}
	return share
}

// listThrottledJobs returns the IDs of the batch jobs that are throttled, sorted.
func (z *Zones) listThrottledJobs() (ids []string) {
	groups, _ := z.listBatchGroups()
	for _, batch := range groups {
		if batch.throttle.getApplied() != noLimits {
			ids = append(ids, batch.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (t *throttle) getApplied() limits {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.applied
}

// AdmitIO charges the group with byteCount bytes that the agent reads or writes for it, which no cgroup
// counts. It waits as long as a throttle requires, or until ctx ends.
func (b *BatchGroup) AdmitIO(ctx context.Context, byteCount int) {
	for remaining := byteCount; remaining > 0; remaining -= directoryBurstBytes {
		burst := min(remaining, directoryBurstBytes)
		if b.throttle.directoryLimiter.WaitN(ctx, burst) != nil {
			return
		}
		b.directoryBytes.Add(int64(burst))
	}
}
