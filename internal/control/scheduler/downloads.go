package scheduler

import "slices"

// A restart waits for the host that downloads the most, but each further host exposes the job to more
// noise and failures. See journal/rollback.md.
const (
	maxDownloadHostCount = 4
	// minDownloadBytes take about a second at 1 Gbit/s. Less is not worth another host.
	minDownloadBytes = 128 << 20
	// minExchangedBytes is the image whose download justifies that a survivor changes hosts.
	minExchangedBytes = 1 << 30
)

// exchangeWithSurvivors saves the download of a large image, which more hosts cannot share. A rank that placement
// lacks takes the slot of the only rank on its holder, if that rank has a holder for which takeSlot succeeds.
// Both then read their own disks, and no ranks that shared a host are parted. It returns how many it placed.
func exchangeWithSurvivors(request Request, placement []string, takeSlot func(host string) bool) (placedCount int) {
	if request.ImageBytes < minExchangedBytes {
		return 0
	}
	for rank, holders := range request.Holders {
		for _, holder := range holders {
			survivor := slices.Index(placement, holder)
			if placement[rank] != "" || survivor < 0 || slices.Contains(placement[survivor+1:], holder) {
				continue
			}
			if index := slices.IndexFunc(request.Holders[survivor], takeSlot); index >= 0 {
				placement[survivor], placement[rank] = request.Holders[survivor][index], holder
				placedCount++
			}
		}
	}
	return placedCount
}

// spreadDownloads returns candidates with fewer free slots, so that rankCount ranks whose images of
// imageBytes are elsewhere go to several hosts. It never resorts to a host above maxLevel for that.
func spreadDownloads(candidates []candidate, rankCount int, imageBytes uint64, maxLevel int) []candidate {
	hostCount := int(min(uint64(rankCount)*imageBytes/minDownloadBytes, maxDownloadHostCount))
	if hostCount < 2 {
		return candidates
	}
	// Among equals, the fuller hosts come first, which keeps the others empty.
	limited := slices.Clone(candidates)
	slices.SortStableFunc(limited, func(a, b candidate) int { return a.freeSlots - b.freeSlots })
	countSlots := func(limit int) (slotCount int) {
		for _, host := range limited {
			if host.getNoiseLevel() <= maxLevel {
				slotCount += min(host.freeSlots, limit)
			}
		}
		return slotCount
	}
	limit := (rankCount + hostCount - 1) / hostCount
	for limit < rankCount && countSlots(limit) < rankCount {
		limit++
	}
	for index := range limited {
		limited[index].freeSlots = min(limited[index].freeSlots, limit)
	}
	return limited
}
