package pacing

import (
	"fmt"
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
	for _, rank := range []*exchangingRank{
		{computation: 60 * time.Millisecond, messageCount: 3, messageBytes: mebibyte},
		{computation: 60 * time.Millisecond, messageCount: 24, messageBytes: 128 << 10},
		{computation: 30 * time.Millisecond, messageCount: 8, messageBytes: 384 << 10},
		{computation: 20 * time.Millisecond, messageCount: 8, messageBytes: 128 << 10},
		{computation: 400 * time.Millisecond, messageCount: 20, messageBytes: mebibyte},
		{computation: 90 * time.Millisecond, messageCount: 2, messageBytes: mebibyte},
		{computation: 5 * time.Millisecond, messageCount: 4, messageBytes: 64 << 10},
		{computation: 20 * time.Millisecond, messageCount: 90, messageBytes: 100},
		{computation: 5 * time.Millisecond, messageCount: 30, messageBytes: 100},
		{computation: 3 * time.Millisecond, messageCount: 2, messageBytes: 100},
		{computation: 1 * time.Millisecond, messageCount: 2, messageBytes: 100},
		{computation: 20 * time.Millisecond, messageCount: 16, messageBytes: 8 << 10},
		{computation: 16 * time.Millisecond, messageCount: 4, messageBytes: 100},
		{computation: 17 * time.Millisecond, messageCount: 2, messageBytes: 1 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			link := newTestLink(t, linkRate)
			sender := link.addSender(0)
			defer sender.ObserveRank("job", rank)()
			rank.start(link)
			quietStep := rank.computation + time.Duration(rank.messageCount)*(baseRoundTrip+time.Duration(rank.messageBytes)*time.Second/linkRate)
			spareRate := linkRate - float64(rank.messageCount*rank.messageBytes)/quietStep.Seconds()
			save := link.startTransfer(sender, Demand{Class: Save}, 0)
			time.Sleep(2 * time.Second)
			var step time.Duration
			rate := measureRates(func() { step = rank.measureStep(20 * time.Second) }, save)[0]
			fmt.Printf("%v %dx%d: %.0f%% of spare, step +%.1f%%\n", rank.computation, rank.messageCount, rank.messageBytes, 100*rate/spareRate, 100*(float64(step)/float64(quietStep)-1))
		})
	}
}
