package store

import (
	"errors"
	"maps"
	"time"
)

const (
	// collectionInterval is the period in which expired leases and failed sweeps are revisited.
	collectionInterval  = 30 * time.Second
	streamLeaseDuration = 2 * time.Minute
	// A stream that has been silent for abandonedStreamTime loses its lease to a write that needs the space.
	abandonedStreamTime = 2 * streamTimeout
	diskFullDuration    = time.Minute
)

// streamLeases protects the blocks that writers on other hosts have streamed, until their images
// are complete here. Its keys are the first addresses of the writers.
type streamLeases map[address]streamLease

type streamLease struct {
	// renewalTime is that of the latest batch.
	renewalTime time.Time
	// generation is zero if the writer has none.
	generation Generation
}

// endIf reports whether any lease has ended.
func (s streamLeases) endIf(hasEnded func(streamLease) bool) bool {
	leaseCount := len(s)
	maps.DeleteFunc(s, func(_ address, lease streamLease) bool { return hasEnded(lease) })
	return len(s) < leaseCount
}

// end removes the leases of the image whose root is at rootAddress, and of its predecessors.
func (s streamLeases) end(rootAddress address) {
	maps.DeleteFunc(s, func(start address, _ streamLease) bool {
		return start.segmentID == rootAddress.segmentID && start.page <= rootAddress.page
	})
}

func (s streamLeases) expire(now time.Time, duration time.Duration) (hasExpired bool) {
	return s.endIf(func(lease streamLease) bool { return now.Sub(lease.renewalTime) > duration })
}

// recordGarbageIfRefused follows the write of a batch from another store.
func (l *lineage) recordGarbageIfRefused(first address) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if first.segmentID == l.refusedRoot.segmentID && first.page <= l.refusedRoot.page {
		l.recordGarbageLocked()
	}
}

func (s *Store) wakeCollector() {
	select {
	case s.collectionWakeup <- struct{}{}:
	default:
	}
}

func (s *Store) runCollector() {
	ticker := time.NewTicker(collectionInterval)
	defer ticker.Stop()
	trimTicks := time.Tick(trimInterval)
	for {
		select {
		case now := <-trimTicks:
			batchBuffers.trim(now)
			continue
		case <-s.ctx.Done():
			return
		case <-s.collectionWakeup:
		case <-ticker.C:
		}
		if s.deferralCount.Load() == 0 || s.wasDiskFullRecently() {
			s.collect()
		}
	}
}

// DeferCollection starts no sweep in the background until resume is called, unless the disk is full.
func (s *Store) DeferCollection() (resume func()) {
	s.deferralCount.Add(1)
	return func() {
		s.deferralCount.Add(-1)
		s.wakeCollector()
	}
}

// CollectJob returns once the job's lineages that are due for a sweep have had one.
func (s *Store) CollectJob(jobID string) {
	for _, l := range s.listLineages() {
		if l.job.id == jobID {
			l.collect()
		}
	}
}

func (s *Store) collect() {
	s.isSpaceScarce.Store(s.exceedsFreeSpace())
	for _, l := range s.listLineages() {
		l.collect()
	}
}

// exceedsFreeSpace reports whether a second version of everything in the store would not fit.
func (s *Store) exceedsFreeSpace() bool {
	usedBytes, freeBytes := s.GetUsage()
	return freeBytes < usedBytes
}

// reclaimSpace returns once the garbage of released images and of abandoned streams is freed. It keeps the provisional images.
func (s *Store) reclaimSpace() {
	for _, l := range s.listLineages() {
		l.mu.Lock()
		if l.streams.expire(time.Now(), abandonedStreamTime) {
			l.hasGarbage = true
		}
		l.mu.Unlock()
		l.sweepIfDue(true)
	}
}

// recordDiskFull makes every lineage due for a sweep, however little it would free, and likewise
// every lineage that gets garbage within diskFullDuration. It ends the provisional images.
func (s *Store) recordDiskFull() {
	s.diskFullTime.Store(new(time.Now()))
	for _, l := range s.listLineages() {
		l.mu.Lock()
		l.dropProvisionalLocked()
		l.recordGarbageLocked()
		l.mu.Unlock()
	}
}

func (s *Store) wasDiskFullRecently() bool {
	diskFullTime := s.diskFullTime.Load()
	return diskFullTime != nil && time.Since(*diskFullTime) < diskFullDuration
}

// collect sweeps the lineage if a third of its disk use may be garbage. A sweep reads all nodes, so
// this threshold keeps its amortized cost proportional to the bytes written. It does not apply if
// the garbage could take the space that the next save needs.
func (l *lineage) collect() {
	l.sweepIfDue(l.store.wasDiskFullRecently() || l.store.isSpaceScarce.Load())
}

func (l *lineage) sweepIfDue(needsSpace bool) {
	l.sweepMu.Lock()
	defer l.sweepMu.Unlock()
	liveBytes, hasGarbage := l.takeGarbageEstimate()
	l.isSweepPending = l.isSweepPending || hasGarbage
	if !l.isSweepPending || !needsSpace && (!hasGarbage || l.measureDiskUse() < liveBytes+liveBytes/2) {
		return
	}
	l.isSweepPending = false
	sweep := newSweep(l)
	err := sweep.run()
	usedBytes := l.measureDiskUse()

	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.sweptBytes = usedBytes - min(usedBytes, sweep.skippedBytes)
		l.removeIfEmptyLocked()
		return
	}
	l.hasGarbage = true
	if !errors.Is(err, errSweepInterrupted) && l.job.closeErr == nil {
		l.store.logger.Warn("cannot collect garbage", "job", l.job.id, "error", err)
	}
}

// takeGarbageEstimate resets hasGarbage, and estimates the bytes that a sweep would keep.
func (l *lineage) takeGarbageEstimate() (liveBytes uint64, hasGarbage bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.streams.expire(time.Now(), streamLeaseDuration) {
		l.hasGarbage = true
	}
	for top := range l.roots {
		liveBytes += min(top.dataPageCount*pageSize, l.sweptBytes)
	}
	hasGarbage, l.hasGarbage = l.hasGarbage, false
	return min(liveBytes, l.sweptBytes), hasGarbage
}
