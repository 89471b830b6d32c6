package detection

import (
	"math"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// Durations in this file are in nominal spans, unless their names have a unit.
const (
	// A span is complete at this share of the nominal length, so that jitter does not add a sample.
	minSpanShare = 0.75
	// windowSpanCount spans measure the size and the cause of a loss.
	windowSpanCount = 6
	// paceSpanCount spans are about those that an alarm rests on.
	paceSpanCount = 4
	// quietTimeConstant is that of the quiet history.
	quietTimeConstant = 10
	// Slower work that nothing explains for this long is the program's own, and becomes the history.
	maxUnexplainedTime = 10
	// Work is compared with its history only from this age on. Before it, programs start up.
	minWorkHistoryAge = 15
	// progressTimeConstant is that of the step time.
	progressTimeConstant = 20
	// A span with minFastSpanRatio times the expected steps replaces the step time at once. Otherwise a
	// long start-up or a stall would keep the spans long, and detection slow, for a minute.
	minFastSpanRatio = 3

	// A host is slow by nature only over longTermSeconds. Equal machines differ for seconds at a time.
	longTermSeconds = 30

	// Contention is unusual for a rank at minDeviations mean deviations above its history. On shared
	// CPUs, where it always waits for other ranks, the factor stays within limits, so that a few
	// outliers cannot hide a lasting rise.
	minDeviations            = 3
	deviationTimeConstant    = 100
	minSharedContentionRatio = 1.3
	maxSharedContentionRatio = 1.5
	// From minAbsoluteNoise on, the noise that a host measures on a rank's own CPUs is never normal.
	minAbsoluteNoise = 0.2
	// On shared CPUs, other jobs come and go. Contention that lasts this long becomes the history.
	maxSharedLossSeconds = 30
)

// rankHistory is what the detector knows about one rank since it came to its host.
type rankHistory struct {
	host       *hostHistory
	sample     *stragglerpb.RankSample
	sampleTime time.Time
	ageSeconds float64
	// hasCallSincePause: the time since the rank's last call holds no pause.
	hasCallSincePause bool

	// openSpan is the usage that is not yet tested. spans is the last tested ones, newest first.
	openSpan  usage
	spans     [windowSpanCount]usage
	spanCount int
	// recent is the rates of all spans, measures is derived from them, and earlier is their value
	// when spanCount was last a multiple of windowSpanCount.
	recent, earlier usage
	measures        measures
	// progress is the decayed sum of all spans, and quiet of those in which nothing disturbed the rank.
	progress, quiet, quietRates usage
	// longTerm is like progress, with the time constant longTermSeconds.
	longTerm usage
	// deviation is the decayed sum of the distance of contention from quiet, and its weight.
	deviation, deviationWeight float64

	contentionTest, workTest cusum
	suspicion                suspicion
	// loss has a cause while the rank is disturbed. It is measured over window, which holds rates.
	loss   loss
	window usage
	// criticality is valid while loss has a cause.
	criticality criticality
	// paceShare is the busy share of the newest spans, as far as the rank was runnable in them. A rank
	// that sleeps outside MPI, such as an idle writer, does not set the job's pace.
	paceShare float64
	// isOngoing: the newest span has a loss too.
	isOngoing bool
	// workRiseTime is when the rank's work was last slower than its history for no reason that its host shows.
	// workRiseShare is the share of its time that this took.
	workRiseTime  time.Time
	workRiseShare float64
}

// measures is what a baseline compares.
type measures struct{ contention, work, longTermWork, workRatio, probeSeconds float64 }

// suspicion is the spans since both tests were last at zero. They join the quiet history only if
// they end without a loss. Leaving all of them out would bias that history toward fast spans.
type suspicion struct {
	// recent is total with the decay of the quiet history.
	total, recent      usage
	spanCount          int
	unexplainedSeconds float64
	hadLoss            bool
}

// isSpanComplete waits for progress or contention, so that a frozen rank gives no evidence.
func (r *rankHistory) isSpanComplete(nominalSeconds float64) bool {
	span := &r.openSpan
	return span[elapsed] >= minSpanShare*nominalSeconds && (span[callCount] > 0 || span.getLostCPU() > driftShare*span[elapsed])
}

func (r *rankHistory) sumSpans(count int) (total usage) {
	for index := range min(count, windowSpanCount) {
		for c, value := range &r.spans[index] {
			total[c] += value
		}
	}
	return total
}

// closeSpan makes the open span the newest one, and updates what other ranks are compared with.
func (r *rankHistory) closeSpan(nominalSeconds float64, sensitivity *memorySensitivity) {
	copy(r.spans[1:], r.spans[:])
	r.spans[0], r.openSpan = r.openSpan, usage{}
	r.spans[0][housekeeping] = r.estimateHousekeeping(&r.spans[0])
	r.spanCount++
	r.ageSeconds += r.spans[0][elapsed]
	r.progress = r.progress.accumulate(r.spans[0], progressTimeConstant*nominalSeconds)
	if nominalSeconds > minSpanSeconds && r.spans[0][stepCount] >= minFastSpanRatio*spanSteps*max(1, r.spans[0][elapsed]/nominalSeconds) {
		r.progress = r.spans[0]
	}
	r.longTerm = r.longTerm.accumulate(r.spans[0], longTermSeconds)
	if r.quiet[elapsed] == 0 {
		r.setQuiet(r.spans[0])
	}
	r.recent = r.sumSpans(windowSpanCount).getRates()
	longTerm := r.longTerm.getRates()
	r.measures = measures{
		contention: r.recent.getContention(), work: r.recent.getWork(), workRatio: r.recent.getWorkRatio(&r.quietRates),
		longTermWork: longTerm.getWork(), probeSeconds: r.recent.getProbeSeconds(),
	}
	if r.spanCount%windowSpanCount == 0 {
		sensitivity.add(r.earlier, r.recent)
		r.earlier = r.recent
	}
}

// estimateHousekeeping leaves out the steady CPU time of the agent that the rank has never waited
// for, because it runs on other CPUs.
func (r *rankHistory) estimateHousekeeping(span *usage) float64 {
	if r.quiet[agentCPU] <= r.quiet[runDelay] {
		return span[agentCPU]
	}
	return max(0, span[agentCPU]-span[elapsed]*(r.quiet[agentCPU]-r.quiet[runDelay])/r.quiet[elapsed])
}

// testSpan adds the newest span to both tests, and updates the rank's loss and its quiet history.
func (r *rankHistory) testSpan(nominalSeconds float64, b baseline) {
	span := r.spans[0]
	rates, weight := span.getRates(), span[elapsed]/nominalSeconds
	cpuShare, workShare := r.estimateCPULoss(rates, b), 0.0
	r.contentionTest.add(cpuShare, weight)
	if span[callCount] > 0 {
		if r.ageSeconds >= minWorkHistoryAge*nominalSeconds {
			workShare = getLostShare(rates.getWork(), rates.getWorkRatio(&r.quietRates))
		}
		if _, ratio := r.compareWithFasterHosts(rates, b); ratio > 1 {
			workShare = max(workShare, getLostShare(rates.getWork(), ratio))
		}
		r.workTest.add(workShare, span[callSpan]/nominalSeconds)
	}
	r.suspicion.total = r.suspicion.total.addScaled(span, 1)
	r.suspicion.recent = r.suspicion.recent.accumulate(span, quietTimeConstant*nominalSeconds)
	r.suspicion.spanCount++
	if r.updateLoss(b); r.loss.cause != "" {
		r.criticality = r.measureCriticality(b)
	}
	if r.workTest.isAlarm && r.loss.cause == "" && !r.sample.GetIsUntimed() {
		r.workRiseTime, r.workRiseShare = r.sampleTime, getLostShare(r.window.getWork(), r.window.getWorkRatio(&r.quietRates))
	}
	newest := r.sumSpans(paceSpanCount).getRates()
	r.paceShare = min(newest.getBusy(), newest[onCPU]+newest[runDelay]+newest[steal])
	r.isOngoing = max(cpuShare, workShare) >= max(driftShare, r.loss.share/2)
	if r.loss.cause == "" {
		decay := math.Exp(-weight / deviationTimeConstant)
		r.deviation = decay*r.deviation + math.Abs(rates.getContention()-r.quietRates.getContention())
		r.deviationWeight = decay*r.deviationWeight + 1
	}
	r.updateQuietHistory(nominalSeconds)
}

// updateLoss measures the loss since the suspicion began, or in the last window if that is later.
func (r *rankHistory) updateLoss(b baseline) {
	if r.suspicion.spanCount == 1 {
		r.window, r.loss = r.recent, loss{}
		return
	}
	r.window = r.sumSpans(r.suspicion.spanCount).getRates()
	cpu, work := loss{r.estimateCPULoss(r.window, b), CauseCPU}, r.explainSlowWork(r.window, b)
	r.loss = loss{share: cpu.share + work.share}
	switch {
	case r.contentionTest.isAlarm && cpu.share >= driftShare && (cpu.share >= work.share || !r.workTest.isAlarm):
		r.loss.cause = cpu.cause
	case r.workTest.isAlarm && work.share >= driftShare:
		r.loss.cause = work.cause
	}
}

func (r *rankHistory) updateQuietHistory(nominalSeconds float64) {
	s := &r.suspicion
	s.unexplainedSeconds += r.spans[0][elapsed]
	if r.loss.cause != "" {
		s.hadLoss, s.unexplainedSeconds = true, 0
	}
	switch {
	case r.contentionTest.sum == 0 && r.workTest.sum == 0:
		if !s.hadLoss {
			r.setQuiet(r.quiet.accumulate(s.total, quietTimeConstant*nominalSeconds))
		}
		*s = suspicion{}
	case r.workTest.sum == alarmSum && s.unexplainedSeconds > maxUnexplainedTime*nominalSeconds,
		!r.sample.GetDedicatedCpus() && s.total[elapsed] > maxSharedLossSeconds:
		r.acceptAsQuiet()
	}
}

func (r *rankHistory) setQuiet(total usage) { r.quiet, r.quietRates = total, total.getRates() }

// acceptAsQuiet makes the rank's current behavior its history.
func (r *rankHistory) acceptAsQuiet() {
	r.setQuiet(r.sumSpans(windowSpanCount))
	r.contentionTest, r.workTest, r.suspicion, r.loss = cusum{}, cusum{}, suspicion{}, loss{}
}

// estimateCPULoss returns the share of time that the rank waits for a CPU, beyond what is normal.
func (r *rankHistory) estimateCPULoss(rates usage, b baseline) float64 {
	normal := r.quietRates.getContention()
	fence := normal + minDeviations*r.deviation/max(r.deviationWeight, 1)
	if r.sample.GetDedicatedCpus() {
		normal, fence = min(normal, b.contention), min(fence, b.contentionFence)
		// Noise that all ranks have had from their start is part of their history, so only the host shows it.
		if noise := float64(r.sample.GetCoreNoise()); noise >= minAbsoluteNoise {
			normal = min(normal, max(1, (1-noise)*rates.getContention()))
		}
		if b.isTransferring && r.loss.cause == "" {
			fence = max(fence, b.transferFence)
		}
	} else {
		fence = max(minSharedContentionRatio*normal, min(fence, maxSharedContentionRatio*normal))
	}
	if rates.getContention() < fence {
		return 0
	}
	return max(0, rates.getLostCPU()-(normal-1)*max(rates[onCPU], minCPUShare))
}
