package coordinator

import (
	"cmp"
	"slices"
	"time"
)

// A commit waits for the last second copy, and the slowest of hundreds of paths is many times slower than the
// typical one. A copy that lags far behind therefore gets another replica host. See journal/slow-replicas.md.
const (
	// minRedirectionDelay is the age of a save before which its rates say little.
	minRedirectionDelay = 10 * time.Second
	// redirectionGainFactor is the margin for the case that the writer itself is slow.
	redirectionGainFactor = 2
	// A writer that has sent or received another image within fastCopyFactor typical saves is not slow. Its copy needs no margin if it
	// takes slowCopyFactor of them, because the same path would delay every later cut.
	fastCopyFactor = 2
	slowCopyFactor = 3
	// redirectionPeriod is the least time between two redirections of one image for slowness. Each sends it whole.
	redirectionPeriod = time.Hour
	// minTransferStall without a transferred byte shows a disk that hangs, and not one that syncs.
	minTransferStall = 30 * time.Second
)

// transferProgress is what a host has reported during a step, until its answer.
type transferProgress struct {
	firstBytes, lastBytes uint64
	lastTime              time.Time
}

func (p transferProgress) countBytes() uint64 { return p.lastBytes - p.firstBytes }

// finishedSave is a host's completed part of a step.
type finishedSave struct {
	host                          string
	duration                      time.Duration
	transferredBytes, storedBytes float64
}

// findTypicalSave returns the save of median duration, once half of the hosts have finished.
func (s *step) findTypicalSave() (typical finishedSave, exists bool) {
	var saves []finishedSave
	for index, host := range s.hosts {
		if result, progress := s.results[index], s.progress[host]; result.GetStoredBytes() > 0 && progress.countBytes() > 0 {
			saves = append(saves, finishedSave{host, progress.lastTime.Sub(s.startTime), float64(progress.countBytes()), float64(result.StoredBytes)})
		}
	}
	if len(saves) < 2 || 2*len(saves) < len(s.hosts) {
		return typical, false
	}
	slices.SortFunc(saves, func(a, b finishedSave) int { return cmp.Compare(a.duration, b.duration) })
	return saves[len(saves)/2], true
}

// listSlowCopies compares each unfinished copy's remaining time with that of its writer's unfinished images, sent whole at the
// typical rate. It assumes the typical amount of work, so an image that only has more is not listed while it advances.
func (c *Coordinator) listSlowCopies(current *step) (slow []*replica) {
	table := current.replicas
	// Saves yield to a migration's transfers.
	if c.now.Before(table.reviewTime) || c.migration != nil {
		return nil
	}
	table.reviewTime = c.now.Add(time.Second)
	typical, exists := current.findTypicalSave()
	if !exists {
		return nil
	}
	var typicalImageCount float64
	for _, entry := range table.entries {
		if entry.writer == typical.host && !table.isDirectory(entry) {
			typicalImageCount++
		}
	}
	typicalImageBytes := typical.transferredBytes / max(typicalImageCount, 1)
	isFast := current.findFastHosts(typicalImageBytes, fastCopyFactor*typical.duration)
	for _, writer := range current.hosts {
		entries := current.listPendingCopies(writer)
		var imageBytes float64
		for _, entry := range entries {
			imageBytes += float64(entry.pending.SizeBytes)
		}
		restartSeconds := typical.duration.Seconds() * imageBytes / typical.storedBytes
		for _, entry := range entries {
			// An image that has transferred nothing waits for its writer.
			if entry.transferredBytes == 0 || entry.pending.Failure != nil || c.now.Sub(c.redirectionTimes[entry.index]) < redirectionPeriod {
				continue
			}
			var remainingSeconds float64
			if stall := c.now.Sub(entry.progressTime); stall >= max(minTransferStall, typical.duration) {
				remainingSeconds = stall.Seconds()
			}
			elapsed := c.now.Sub(entry.startTime)
			if elapsed >= minRedirectionDelay && !table.isDirectory(entry) && len(entry.formerHosts) == 0 {
				fraction := float64(entry.transferredBytes) / typicalImageBytes
				remainingSeconds = max(remainingSeconds, elapsed.Seconds()*(1/fraction-1))
			}
			gainFactor := float64(redirectionGainFactor)
			if isFast[writer] && elapsed.Seconds()+remainingSeconds > slowCopyFactor*typical.duration.Seconds() {
				gainFactor = 1
			}
			if remainingSeconds > max(gainFactor*restartSeconds, minRedirectionDelay.Seconds()) {
				slow = append(slow, entry)
			}
		}
	}
	return slow
}

// findFastHosts returns both ends of each finished copy that transferred half of imageBytes or more, within duration of the step's start.
func (s *step) findFastHosts(imageBytes float64, duration time.Duration) map[string]bool {
	isFast := map[string]bool{}
	for _, entry := range s.replicas.entries {
		isFinished := entry.redirectTime.IsZero() && (entry.pending == nil || s.results[s.indexes[entry.writer]] != nil)
		if isFinished && 2*float64(entry.transferredBytes) >= imageBytes && entry.progressTime.Sub(s.startTime) <= duration {
			isFast[entry.writer], isFast[entry.host] = true, true
		}
	}
	return isFast
}
