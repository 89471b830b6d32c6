// Package timeline keeps a bounded history of a job's rank timings, at several resolutions, for
// display. It performs no I/O and reads no clock. Its memory is about 2 KiB per rank.
package timeline

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// UnknownPercent marks a rank that reported nothing within a column.
	UnknownPercent = 255
	maxColumnCount = 360
)

// columnDurations cover 6 minutes, 1 hour and 12 hours.
var columnDurations = []time.Duration{time.Second, 10 * time.Second, 2 * time.Minute}

// usage is what one rank did in a span of time.
type usage struct {
	elapsedNanoseconds, mpiNanoseconds, delayNanoseconds, stepCount int64
}

// level is the history at one resolution.
type level struct {
	columnDuration time.Duration
	// columns have ended, and are never modified.
	columns []*gangpb.TimelineColumn
	// startTime and ranks are those of the column that has not ended.
	startTime time.Time
	ranks     []usage
}

// Recorder is the history of one incarnation. It is not safe for concurrent use.
type Recorder struct {
	lastSamples []*stragglerpb.RankSample
	levels      []*level
}

// NewRecorder returns an empty history of rankCount ranks.
func NewRecorder(rankCount int) *Recorder {
	r := &Recorder{lastSamples: make([]*stragglerpb.RankSample, rankCount)}
	for _, duration := range columnDurations {
		r.levels = append(r.levels, &level{columnDuration: duration, ranks: make([]usage, rankCount)})
	}
	return r
}

// Observe records a sample, whose rank must be below the rank count. It keeps the message. If
// isStopped, the rank is frozen, and the time since its previous sample stays unknown.
func (r *Recorder) Observe(now time.Time, sample *stragglerpb.RankSample, isStopped bool) {
	previous := r.lastSamples[sample.Rank]
	r.lastSamples[sample.Rank] = sample
	isComparable := previous.GetEpoch() != 0 && previous.Epoch == sample.Epoch && previous.ElapsedNanoseconds < sample.ElapsedNanoseconds
	for _, l := range r.levels {
		l.advance(now)
		if isComparable && !isStopped && !sample.IsUntimed {
			total := &l.ranks[sample.Rank]
			total.elapsedNanoseconds += sample.ElapsedNanoseconds - previous.ElapsedNanoseconds
			total.mpiNanoseconds += sample.MpiNanoseconds - previous.MpiNanoseconds
			total.delayNanoseconds += sample.RunDelayNanoseconds - previous.RunDelayNanoseconds
			total.stepCount += max(0, sample.StepCount-previous.StepCount)
		}
	}
}

// GetTimeline returns the columns from startTime on, at the finest resolution that covers span.
func (r *Recorder) GetTimeline(span time.Duration, startTime time.Time) *gangpb.Timeline {
	l := r.levels[len(r.levels)-1]
	if index := slices.IndexFunc(r.levels, func(l *level) bool { return l.columnDuration*maxColumnCount >= span }); index >= 0 {
		l = r.levels[index]
	}
	firstIndex, _ := slices.BinarySearchFunc(l.columns, startTime, func(column *gangpb.TimelineColumn, target time.Time) int {
		return column.StartTime.AsTime().Compare(target)
	})
	return &gangpb.Timeline{ColumnDuration: durationpb.New(l.columnDuration), Columns: slices.Clone(l.columns[firstIndex:])}
}

// advance ends the current column if now is past it.
func (l *level) advance(now time.Time) {
	if now.Before(l.startTime.Add(l.columnDuration)) {
		return
	}
	if !l.startTime.IsZero() {
		l.columns = append(l.columns[max(0, len(l.columns)+1-maxColumnCount):], l.buildColumn())
	}
	l.startTime = now.Truncate(l.columnDuration)
	clear(l.ranks)
}

func (l *level) buildColumn() *gangpb.TimelineColumn {
	column := &gangpb.TimelineColumn{
		StartTime: timestamppb.New(l.startTime), ComputePercents: make([]byte, len(l.ranks)), DelayPercents: make([]byte, len(l.ranks)),
	}
	var elapsedSeconds, stepCount float64
	for rank, total := range l.ranks {
		column.ComputePercents[rank] = computePercent(total.elapsedNanoseconds-total.mpiNanoseconds, total.elapsedNanoseconds)
		column.DelayPercents[rank] = computePercent(total.delayNanoseconds, total.elapsedNanoseconds)
		if total.stepCount > 0 {
			elapsedSeconds += time.Duration(total.elapsedNanoseconds).Seconds()
			stepCount += float64(total.stepCount)
		}
	}
	if stepCount > 0 {
		column.StepSeconds = elapsedSeconds / stepCount
	}
	return column
}

// computePercent clamps its result, because guests write the counters.
func computePercent(part, total int64) byte {
	if total <= 0 {
		return UnknownPercent
	}
	return byte(math.Round(100 * min(max(float64(part)/float64(total), 0), 1)))
}
