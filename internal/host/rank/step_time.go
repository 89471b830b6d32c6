package rank

import (
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// The step time is the median of the latest stepIntervalCount intervals, if there are at least minStepIntervalCount.
	stepIntervalCount    = 5
	minStepIntervalCount = 2
	// It is unknown again once a step has lasted for more than stalledStepFactor times that.
	stalledStepFactor = 4
)

// stepTimer estimates the step time of an MPI rank from its samples, for the time windows of package memory.
type stepTimer struct {
	mu        sync.Mutex
	epoch     uint64
	isUntimed bool
	// stepCount last changed at stepTime. Both times are values of RankSample.elapsed_nanoseconds.
	stepCount            int64
	stepTime, sampleTime time.Duration
	intervals            []time.Duration
}

func (t *stepTimer) recordSample(sample *stragglerpb.RankSample) {
	t.mu.Lock()
	defer t.mu.Unlock()
	stepCount, now := sample.StepCount, time.Duration(sample.ElapsedNanoseconds)
	if t.isUntimed, t.sampleTime = sample.IsUntimed, now; t.isUntimed {
		stepCount = sample.CallCount
	}
	switch newCount := stepCount - t.stepCount; {
	case sample.Epoch != t.epoch:
		t.intervals = nil
	case newCount <= 0:
		return
	case t.isUntimed:
		t.intervals = append(t.intervals, now-t.stepTime)
	default:
		t.intervals = append(t.intervals, (now-t.stepTime)/time.Duration(newCount))
	}
	t.intervals = t.intervals[max(0, len(t.intervals)-stepIntervalCount):]
	t.epoch, t.stepCount, t.stepTime = sample.Epoch, stepCount, now
}

// estimateStepTime counts a step that is overdue with its length so far. An untimed rank shows only the gaps between its
// messages, which are a lower bound.
func (t *stepTimer) estimateStepTime() (stepTime time.Duration, isKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.intervals) < minStepIntervalCount {
		return 0, false
	}
	median, current := slices.Sorted(slices.Values(t.intervals))[(len(t.intervals)-1)/2], t.sampleTime-t.stepTime
	if current > stalledStepFactor*median {
		return median, false
	}
	return max(median, current), !t.isUntimed
}

// estimateStepTime implements vm.Config.GetStepTime.
func (r *Rank) estimateStepTime() (stepTime time.Duration, isKnown bool) {
	isKnown = true
	for _, m := range r.members {
		memberTime, isMemberKnown := m.steps.estimateStepTime()
		stepTime, isKnown = max(stepTime, memberTime), isKnown && isMemberKnown
	}
	return stepTime, isKnown
}
