package detection

// This file decides how much of a rank's loss the job loses. The ranks of a job may compute at different times, in
// independent groups or between tests for a message, so the decision rests on the rank's own progress: a rank for
// which others wait advances more slowly by its loss, and a rank with slack keeps its pace. See journal/critical-ranks.md.

const (
	// progressTolerance is the change of a rank's progress, as a share of it, that may be jitter.
	progressTolerance = 0.1
	// Below minWorkShare, a rank's computation is too short to measure its progress.
	minWorkShare = 0.2
	// minForeignShare is more of a CPU than the system work for the job's own traffic takes.
	minForeignShare = 1.0 / 3
)

// criticality is the part of a rank's loss, from 0 to 1, by which its progress has fallen.
type criticality struct {
	ratio float64
	// isKnown is false if the rank's history has the loss too, or is of another phase of the program.
	isKnown bool
}

// measureCriticality compares the rank's progress since its loss began with its quiet history. Progress has two
// measures, and the lesser fall counts: calls come in bursts, and the computation of a rank that polls fills its slack.
func (r *rankHistory) measureCriticality(b baseline) criticality {
	rates, quiet := r.suspicion.recent.getRates(), r.quietRates
	workLoss := r.explainSlowWork(rates, b).share
	lostShare := r.estimateCPULoss(rates, b) + workLoss
	if rates.getPace() <= 0 || quiet.getPace() <= 0 || 2*(r.estimateCPULoss(quiet, b)+r.explainSlowWork(quiet, b).share) >= lostShare {
		return criticality{}
	}
	callFall := 1 - rates.getPace()/quiet.getPace()
	workFall := callFall
	if quiet.getWork() >= minWorkShare {
		workFall = 1 - (rates.getWork()-workLoss)/quiet.getWork()
	}
	if min(callFall, workFall) < -progressTolerance || max(callFall, workFall) > lostShare+progressTolerance {
		return criticality{}
	}
	return criticality{ratio: max(0, min(callFall, workFall, lostShare)) / lostShare, isKnown: true}
}

// estimateStall returns the share of its time that the job loses to the rank's loss. With isUpperBound, the timing
// cannot decide, and only a remedy will show.
func (r *rankHistory) estimateStall(quietBusyShare float64, isTransferring bool) (share float64, isUpperBound bool) {
	if r.sample.GetIsUntimed() {
		return r.loss.share, true
	}
	// A delay while the rank polls costs nothing if it would have waited anyway, as for a slow network.
	workLoss, busyShare := max(0, r.loss.share-r.window.getPollingDelay()), r.window.getBusy()-r.window.getPollingDelay()
	// Whatever the history, the job waits for the time by which the rank is busier than any other would be.
	share = max(0, min(workLoss, busyShare-quietBusyShare))
	// Such delays count only where the rank's pace can confirm them. A transfer lowers that pace, and its traffic takes CPU time.
	lostShare := workLoss
	if r.loss.share >= minForeignShare || r.criticality.isKnown && !isTransferring {
		lostShare = r.loss.share
	}
	if r.criticality.isKnown {
		return max(share, r.criticality.ratio*lostShare), workLoss < MinStallShare
	}
	isCPUTaken := r.contentionTest.isAlarm && r.loss.cause == CauseCPU && r.sample.GetDedicatedCpus()
	isBusiest := r.window.getBusy()-quietBusyShare >= MinStallShare
	if share < MinStallShare && isCPUTaken && (isBusiest || r.window.getBusy() >= 1-driftShare || r.host.hasQuieterCore(r.loss.share)) {
		return lostShare, true
	}
	return share, false
}

// hasQuieterCore reports whether a rank that loses lostShare can be re-pinned, which costs the job nothing.
func (h *hostHistory) hasQuieterCore(lostShare float64) bool {
	noise := h.signals.GetSpareCoreNoise()
	return len(noise) > 0 && 2*float64(noise[0]) <= lostShare
}

// computeQuietBusyShare returns the highest busy share that any rank would have without noise.
func computeQuietBusyShare(ranks []*rankHistory) (share float64) {
	for _, rank := range ranks {
		share = max(share, rank.paceShare-rank.loss.share)
	}
	return share
}
