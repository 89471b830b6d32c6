package detection

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// maxBucketCount buckets of one span each are the history of the job's pace: at least a minute.
	maxBucketCount = 600
	// The newest maxDetailedBucketCount of them also have the calls of each rank.
	maxDetailedBucketCount = 60
	// recentWindowCount windows are the least history for a baseline, and give its recent level.
	recentWindowCount = 3
	// A loss is significant from this multiple of the jitter on.
	minJitterMultiple = 2
	// loadTolerance is the rise of a bucket's load, in CPUs, below which it counts as equal.
	loadTolerance = 0.75
	// deviationsPerMAD converts a median absolute deviation to a standard deviation.
	deviationsPerMAD = 1.48
)

// paceBucket is the MPI calls of all ranks, and the sum of the times in which they made them.
type paceBucket struct {
	end                time.Time
	callCount, seconds float64
	// load is the most foreign work on any host at end, in CPUs.
	load float64
	// ranks has each rank's part, or is nil.
	ranks []rankCalls
}

type rankCalls struct{ callCount, seconds float32 }

// paceMeter records the job's pace, in MPI calls a second of a rank. It has one series for the times
// with a transfer and one for the others, because a transfer can slow the job by itself.
type paceMeter struct {
	isTransferring bool
	open           paceBucket
	openTime       time.Time
	series         [2][]paceBucket
}

func (p *paceMeter) getSeriesIndex() int {
	if p.isTransferring {
		return 1
	}
	return 0
}

func (p *paceMeter) addCalls(rank, rankCount int, callCount, seconds float64) {
	if p.open.ranks == nil {
		p.open.ranks = make([]rankCalls, rankCount)
	}
	p.open.ranks[rank].callCount += float32(callCount)
	p.open.ranks[rank].seconds += float32(seconds)
	p.open.callCount += callCount
	p.open.seconds += seconds
}

func (p *paceMeter) closeBucket(now time.Time, spanSeconds, load float64) {
	if p.open.callCount == 0 || now.Sub(p.openTime).Seconds() < minSpanShare*spanSeconds {
		return
	}
	p.open.end, p.open.load = now, load
	series := &p.series[p.getSeriesIndex()]
	*series = append((*series)[max(0, len(*series)+1-maxBucketCount):], p.open)
	if index := len(*series) - 1 - maxDetailedBucketCount; index >= 0 {
		(*series)[index].ranks = nil
	}
	p.open, p.openTime = paceBucket{}, now
}

// listBuckets returns one series with the calls of source alone.
func (p *paceMeter) listBuckets(seriesIndex int, source paceSource) (buckets []paceBucket) {
	if !source.isRank {
		return p.series[seriesIndex]
	}
	for _, bucket := range p.series[seriesIndex] {
		if bucket.ranks != nil && bucket.ranks[source.rank].callCount > 0 {
			bucket.callCount, bucket.seconds = float64(bucket.ranks[source.rank].callCount), float64(bucket.ranks[source.rank].seconds)
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func (p *paceMeter) discardSince(start time.Time) {
	p.open = paceBucket{}
	for index, series := range p.series {
		p.series[index], _ = splitBuckets(series, start)
	}
}

// splitBuckets returns the buckets that ended by instant, and the others.
func splitBuckets(buckets []paceBucket, instant time.Time) (before, after []paceBucket) {
	index, _ := slices.BinarySearchFunc(buckets, instant.Add(1), func(b paceBucket, target time.Time) int { return b.end.Compare(target) })
	return buckets[:index], buckets[index:]
}

// computePace returns 0 if buckets have no progress.
func computePace(buckets []paceBucket) float64 {
	var callCount, seconds float64
	for _, bucket := range buckets {
		callCount, seconds = callCount+bucket.callCount, seconds+bucket.seconds
	}
	if seconds <= 0 {
		return 0
	}
	return callCount / seconds
}

// PaceBaseline is the job's pace before some time, without and with a transfer. The zero value is unknown.
type PaceBaseline struct {
	// paces are 0 where they are unknown. jitters are the relative standard deviations of a window's pace.
	paces, jitters [2]float64
	source         paceSource
}

// ComputeBaseline returns the job's usual pace before end. That is the median of its history, or its
// latest level if that is lower, so that neither a fast phase nor an earlier slowdown looks like a loss.
// After a straggler that has slowed only its group, this and MeasureLevel are of that group.
func (d *Detector) ComputeBaseline(end time.Time) PaceBaseline {
	return d.pace.computeBaseline(d.paceSource, end)
}

func (p *paceMeter) computeBaseline(source paceSource, end time.Time) PaceBaseline {
	baseline := PaceBaseline{source: source}
	for index := range p.series {
		buckets, _ := splitBuckets(p.listBuckets(index, source), end)
		if len(buckets) < recentWindowCount*windowSpanCount {
			continue
		}
		buckets = selectUnloadedBuckets(buckets)
		var paces []float64
		for window := range slices.Chunk(buckets[len(buckets)%windowSpanCount:], windowSpanCount) {
			paces = append(paces, computePace(window))
		}
		median := selectQuantile(paces, 0.5)
		if median == 0 {
			continue
		}
		for position, pace := range paces {
			paces[position] = math.Abs(pace/median - 1)
		}
		baseline.paces[index] = min(median, computePace(buckets[len(buckets)-recentWindowCount*windowSpanCount:]))
		baseline.jitters[index] = deviationsPerMAD * selectQuantile(paces, 0.5)
	}
	return baseline
}

// selectUnloadedBuckets leaves out the buckets with more load than the last windows had at their least, if enough remain.
// Frequent noise would otherwise become the usual pace.
func selectUnloadedBuckets(buckets []paceBucket) []paceBucket {
	const minCount = recentWindowCount * windowSpanCount
	least := slices.MinFunc(buckets[len(buckets)-minCount:], func(a, b paceBucket) int { return cmp.Compare(a.load, b.load) })
	selected := slices.DeleteFunc(slices.Clone(buckets), func(b paceBucket) bool { return b.load > least.load+loadTolerance })
	if len(selected) < minCount {
		return buckets
	}
	return selected
}

// MeasureLevel returns a baseline that consists of the pace since start alone.
func (d *Detector) MeasureLevel(start time.Time) (level PaceBaseline) {
	index := d.pace.getSeriesIndex()
	_, buckets := splitBuckets(d.pace.listBuckets(index, d.paceSource), start)
	level.paces[index], level.source = computePace(buckets), d.paceSource
	return level
}

// PaceLoss compares the job's pace with a baseline.
type PaceLoss struct {
	// Share is the share of its time that the job loses. It is negative if the job is faster.
	Share float64
	// IsKnown is false, and the other fields are zero, if either pace is unknown.
	IsKnown bool
	// IsSignificant: Share would make a straggler, and stands out from the baseline's jitter.
	IsSignificant bool
}

// MeasureLoss compares the job's pace since start with baseline. Both are of times with a transfer
// if one runs now, and of times without one otherwise.
func (d *Detector) MeasureLoss(baseline PaceBaseline, start time.Time) PaceLoss {
	index := d.pace.getSeriesIndex()
	_, buckets := splitBuckets(d.pace.listBuckets(index, baseline.source), start)
	if len(buckets) < paceSpanCount || baseline.paces[index] == 0 {
		return PaceLoss{}
	}
	share := 1 - computePace(buckets)/baseline.paces[index]
	return PaceLoss{Share: share, IsKnown: true, IsSignificant: share >= max(MinStallShare, minJitterMultiple*baseline.jitters[index])}
}

// MoveToward returns the weighted mean of b and other, in which other has weight. A pace that only one
// of them knows is kept. If they are of different ranks, other replaces b.
func (b PaceBaseline) MoveToward(other PaceBaseline, weight float64) PaceBaseline {
	if b.source != other.source {
		return other
	}
	for index, pace := range other.paces {
		if b.paces[index] == 0 {
			b.paces[index] = pace
		} else if pace > 0 {
			b.paces[index] += weight * (pace - b.paces[index])
		}
	}
	return b
}
