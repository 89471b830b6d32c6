package pacing

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// exchangingRank computes, and then sends messages over the link, each after the previous one has arrived.
type exchangingRank struct {
	computation                time.Duration
	messageCount, messageBytes int

	isInsideMPI          atomic.Bool
	callCount, stepCount atomic.Uint64
}

func (r *exchangingRank) ReadActivity() (isInsideMPI bool, callCount uint64, isKnown bool) {
	return r.isInsideMPI.Load(), r.callCount.Load(), true
}

func (r *exchangingRank) start(link *testLink) {
	ctx, done := link.t.Context(), make(chan struct{})
	link.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; r.stepCount.Add(1) {
			time.Sleep(r.computation)
			r.isInsideMPI.Store(true)
			for range r.messageCount {
				time.Sleep(time.Until(link.enqueue(r.messageBytes)))
				r.callCount.Add(1)
			}
			r.isInsideMPI.Store(false)
		}
	}()
}

// measureStep returns the mean step in period.
func (r *exchangingRank) measureStep(period time.Duration) time.Duration {
	firstCount := r.stepCount.Load()
	time.Sleep(period)
	return period / time.Duration(r.stepCount.Load()-firstCount)
}

func TestSaveTakesWhatRanksLeaveOfTheLink(t *testing.T) {
	for name, test := range map[string]struct {
		computation                time.Duration
		messageCount, messageBytes int
		// minShare is of the rate that the undisturbed rank leaves.
		minShare, maxSlowdown float64
	}{
		"large messages":             {60 * time.Millisecond, 3, mebibyte, 0.7, 0.07},
		"many medium messages":       {60 * time.Millisecond, 24, 128 << 10, 0.7, 0.07},
		"long steps":                 {400 * time.Millisecond, 20, mebibyte, 0.7, 0.07},
		"a series of small messages": {20 * time.Millisecond, 90, 100, 0.3, 0.1},
		// A rate of its own for such phases would overshoot, and double the step.
		"short phases": {5 * time.Millisecond, 4, 64 << 10, 0.7, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, rank := newTestLink(t, linkRate), &exchangingRank{computation: test.computation, messageCount: test.messageCount, messageBytes: test.messageBytes}
				sender := link.addSender(0)
				defer sender.ObserveRank("job", rank)()
				rank.start(link)
				quietStep := test.computation + time.Duration(test.messageCount)*(baseRoundTrip+time.Duration(test.messageBytes)*time.Second/linkRate)
				spareRate := linkRate - float64(test.messageCount*test.messageBytes)/quietStep.Seconds()
				save := link.startTransfer(sender, Demand{Class: Save}, 0)
				time.Sleep(2 * time.Second)
				var step time.Duration
				checkRate(t, "the save", measureRates(func() { step = rank.measureStep(20 * time.Second) }, save)[0], test.minShare*spareRate, linkRate)
				if maxStep := time.Duration((1 + test.maxSlowdown) * float64(quietStep)); step > maxStep {
					t.Errorf("a step takes %v, expected at most %v", step, maxStep)
				}
			})
		})
	}
}
