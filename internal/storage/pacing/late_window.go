package pacing

import (
	"cmp"
	"time"
)

const (
	// A window's rate is measured for at least epochTime and minWindowBytes. A gap of maxEpochGap voids the measurement.
	epochTime   = 250 * time.Millisecond
	maxEpochGap = time.Second
	// A window is worth twice the size if that gives minWindowGain times the rate.
	minWindowGain      = 1.15
	minLateWindowBytes = 64 << 10
	// The first trial has firstTrialTime of the rate in flight.
	firstTrialTime = 30 * time.Millisecond
	// settledEpochCount epochs follow a trial that has gained nothing.
	settledEpochCount = 8
)

// lateWindow finds the least window that gives a late transfer its rate on one path. Behind a queue of other traffic, the rate
// grows with the window. On a slow link it does not, and the excess only delays each message of the ranks. A probe
// cannot tell the two apart, so the window tries half and twice its size in turn. See journal/save-tail.md.
type lateWindow struct {
	// settledBytes is 0 until the first measurement. trialBytes is 0 unless it is in force instead.
	settledBytes, trialBytes int
	settledRate              float64
	triesLarger              bool
	// waitCount epochs precede the next trial.
	waitCount int

	epochStart, sampleTime time.Time
	epochStartBytes        int64
	wasLimit               bool
}

func (w *lateWindow) getBytes() int { return cmp.Or(w.trialBytes, w.settledBytes, fullWindowBytes) }

// addSample takes the path's acknowledged bytes so far, and whether a frame waits for the window.
func (w *lateWindow) addSample(now time.Time, deliveredBytes int64, isLimit bool) {
	isContinued := now.Sub(w.sampleTime) < maxEpochGap
	w.sampleTime, w.wasLimit = now, w.wasLimit || isLimit
	if isContinued {
		elapsed, byteCount := now.Sub(w.epochStart), deliveredBytes-w.epochStartBytes
		if elapsed < epochTime || byteCount < minWindowBytes {
			return
		}
		w.endEpoch(float64(byteCount) / elapsed.Seconds())
	}
	w.epochStart, w.epochStartBytes, w.wasLimit = now, deliveredBytes, false
}

func (w *lateWindow) endEpoch(rate float64) {
	if w.trialBytes != 0 {
		isBetter := rate*minWindowGain > w.settledRate
		if w.triesLarger {
			isBetter = rate > minWindowGain*w.settledRate
		}
		if !isBetter {
			w.trialBytes, w.triesLarger, w.waitCount = 0, !w.triesLarger, settledEpochCount
			return
		}
		w.settledBytes, w.trialBytes = w.trialBytes, 0
	}
	w.settledRate = rate
	switch {
	case w.waitCount > 0:
		w.waitCount--
	case !w.wasLimit:
		// The transfer has the rate that it asks for.
	case w.settledBytes == 0:
		w.settledBytes, w.trialBytes = fullWindowBytes, min(max(int(rate*firstTrialTime.Seconds()), minLateWindowBytes), fullWindowBytes/2)
	default:
		if w.settledBytes == minLateWindowBytes || w.settledBytes == fullWindowBytes {
			w.triesLarger = w.settledBytes == minLateWindowBytes
		}
		if w.trialBytes = max(w.settledBytes/2, minLateWindowBytes); w.triesLarger {
			w.trialBytes = min(2*w.settledBytes, fullWindowBytes)
		}
	}
}
