package pacing

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLateSaveFillsASlowLinkWithAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowRate = 16 * mebibyte
		link := newTestLink(t, slowRate)
		save := link.startTransfer(link.addSender(0), Demand{Class: Save, Deadline: time.Now().Add(2 * time.Second)}, 400*mebibyte)
		time.Sleep(4 * time.Second)
		var delay time.Duration
		checkRate(t, "the late save", measureRates(func() { delay = link.measureMeanDelay(6 * time.Second) }, save)[0], 0.95*slowRate, 1.05*slowRate)
		if maxDelay := 10 * time.Millisecond; delay > maxDelay {
			t.Errorf("a message waits for %v, expected at most %v", delay, maxDelay)
		}
	})
}

func TestLateWindowFollowsTheQueueOfOtherTraffic(t *testing.T) {
	const capacity = 50 * mebibyte
	var window lateWindow
	var deliveredBytes float64
	now := time.Now()
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, time.Millisecond, 40 * time.Millisecond} {
		const epochCount = 100
		startBytes := deliveredBytes
		for range epochCount {
			now, deliveredBytes = now.Add(epochTime), deliveredBytes+epochTime.Seconds()*min(float64(window.getBytes())/roundTrip.Seconds(), capacity)
			window.addSample(now, int64(deliveredBytes), true)
		}
		checkRate(t, "the transfer with a round trip of "+roundTrip.String(), (deliveredBytes-startBytes)/(epochCount*epochTime.Seconds()), 0.8*capacity, 1.01*capacity)
		if maxBytes := int(2 * max(capacity*roundTrip.Seconds(), minLateWindowBytes)); window.settledBytes > maxBytes {
			t.Errorf("the window has %d bytes with a round trip of %v, expected at most %d", window.settledBytes, roundTrip, maxBytes)
		}
	}
}

func TestTargetRateHoldsBehindAStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const targetRate = 30 * mebibyte
		link := newTestLink(t, linkRate)
		save := link.startTransfer(link.addSender(0), Demand{Class: Save}, 0)
		time.Sleep(400 * time.Millisecond)
		link.foreignDelay.Store(int64(30 * time.Millisecond))
		save.transfer.SetTargetRate(targetRate)
		time.Sleep(2 * time.Second)
		checkRate(t, "the save", measureRates(func() { time.Sleep(5 * time.Second) }, save)[0], 0.85*targetRate, 1.05*targetRate)
	})
}
