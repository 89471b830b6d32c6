package jobfs

import (
	"cmp"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A job recognizes its own output in a live base by the modification times that its files had in snapshots.

// maxTimeGapCount bounds the gaps of a jobfspb.TimeRange. Beyond it, the narrowest are closed.
const maxTimeGapCount = 128

// timeInterval includes both of its ends.
type timeInterval struct{ first, last int64 }

// listIntervals returns the parts of times, which may be nil, in order.
func listIntervals(times *jobfspb.TimeRange) (intervals []timeInterval) {
	if times == nil {
		return nil
	}
	first := times.First
	for gaps := times.Gaps; len(gaps) >= 2; gaps = gaps[2:] {
		intervals, first = append(intervals, timeInterval{first, gaps[0]}), gaps[1]
	}
	return append(intervals, timeInterval{first, times.Last})
}

// extendSavedTimes precedes each encoding of n, from which the job's output may be written.
func (n *Inode) extendSavedTimes() {
	saved := n.live.GetSavedTimes()
	if n.Base != nil && !n.IsCreatedDirectory() || saved != nil && (n.Children != nil || isWithinTimes(saved, n.modificationTime)) {
		return
	}
	added := &jobfspb.TimeRange{First: n.modificationTime, Last: n.modificationTime}
	if n.hasOnlyAppends() && saved != nil {
		added.First = min(added.First, saved.Last) // An append in place may leave the time of its transfer.
	}
	n.updateLiveState(func(live *jobfspb.LiveState) { live.SavedTimes = joinTimes(saved, added) })
}

// ListEarlierVersions returns a whiteout for the versions of n that transfers of earlier snapshots or partial appends may have left at name, or nil.
func (n *Inode) ListEarlierVersions(name string) *jobfspb.Whiteout {
	times := n.live.GetSavedTimes()
	if times == nil || n.Children != nil || times.First == times.Last && !n.hasOnlyAppends() {
		return nil
	}
	return &jobfspb.Whiteout{Name: []byte(name), OwnTimes: times}
}

// IsEarlierVersion reports whether whiteout, which may be nil, hides upload by its time.
func IsEarlierVersion(whiteout *jobfspb.Whiteout, upload *jobfspb.Entry) bool {
	return !dirformat.IsDirectory(upload.Mode) && isStoredWithinTimes(whiteout.GetOwnTimes(), upload.ModificationTime)
}

// GetAppendOffset returns the size at which the job began to append to n, unless it has made any other change of the contents.
func (n *Inode) GetAppendOffset() (offset uint64, hasOnlyAppends bool) {
	return n.live.GetAppendOffset(), n.hasOnlyAppends()
}

func isWithinTimes(times *jobfspb.TimeRange, instant int64) bool {
	return slices.ContainsFunc(listIntervals(times), func(interval timeInterval) bool { return interval.first <= instant && instant <= interval.last })
}

// isStoredWithinTimes is isWithinTimes for a time that a file system may have truncated.
func isStoredWithinTimes(times *jobfspb.TimeRange, stored int64) bool {
	return isWithinTimes(times, stored) ||
		slices.ContainsFunc(listIntervals(times), func(interval timeInterval) bool { return dirformat.IsStoredTime(time.Unix(0, stored), interval.first) })
}

// joinTimes returns a range that includes both. They may be nil.
func joinTimes(a, b *jobfspb.TimeRange) *jobfspb.TimeRange {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	compareStarts := func(first, second timeInterval) int { return cmp.Compare(first.first, second.first) }
	intervals := slices.SortedFunc(slices.Values(slices.Concat(listIntervals(a), listIntervals(b))), compareStarts)
	joined := &jobfspb.TimeRange{First: intervals[0].first, Last: intervals[0].last}
	var gaps []timeInterval
	for _, interval := range intervals[1:] {
		if interval.first > joined.Last {
			gaps = append(gaps, timeInterval{joined.Last, interval.first})
		}
		joined.Last = max(joined.Last, interval.last)
	}
	if len(gaps) > maxTimeGapCount {
		slices.SortStableFunc(gaps, func(first, second timeInterval) int {
			return cmp.Compare(uint64(second.last-second.first), uint64(first.last-first.first))
		})
		gaps = slices.SortedFunc(slices.Values(gaps[:maxTimeGapCount]), compareStarts)
	}
	for _, gap := range gaps {
		joined.Gaps = append(joined.Gaps, gap.first, gap.last)
	}
	return joined
}
