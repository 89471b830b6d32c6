package main

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	stepTime     = 50 * time.Millisecond
	computeShare = 0.95
	callsPerStep = 368
	// referenceHostCount quiet hosts are sampled beside the noisy ones. Samples of all 10,240 ranks
	// would take hours to process.
	referenceHostCount = 4
)

type lossCause int

const (
	lossNoise lossCause = iota
	lossCut
	lossTransfer
	lossHold
	lossRepin
	lossMigration
	lossRestart
	lossFault
	lossCount
)

type rank struct {
	host, replica *host
	slot          int
	sample        *stragglerpb.RankSample
	steps         float64
}

type job struct {
	*night
	ranks     []rank
	mitigator *straggler.Mitigator
	// hosts are in the order of their first rank, and sampledHosts are some of them.
	hosts, sampledHosts []*host
	ranksByHost         map[*host][]int
	signals             map[*host]*stragglerpb.HostSignals

	// work is the undisturbed time that the steps so far would take. runTime excludes only pauses.
	work, savedWork, runTime, savedRunTime time.Duration
	endTime                                time.Duration
	lostSeconds                            [lossCount]float64
	pauseLeft                              time.Duration
	pauseCause                             lossCause

	// transferSlowdown is the share of its time that the job loses to the saves and pre-copies on its hosts.
	transferSlowdown float64

	save       timer
	nextCut    scheduler.Cut
	cutHistory scheduler.CutHistory
	cutCost    scheduler.CutCost
	migration  *migration
}

func (j *job) advance() error {
	if j.endTime > 0 {
		return nil
	}
	j.advanceOperations()
	if j.now%time.Second == 0 {
		j.selectSampledHosts()
		j.updateTransferSlowdown()
	}
	span := tick - min(tick, j.pauseLeft)
	j.pauseLeft -= tick - span
	j.lostSeconds[j.pauseCause] += (tick - span).Seconds()
	if j.runTime-j.savedRunTime >= j.interval {
		j.lostSeconds[lossHold], span = j.lostSeconds[lossHold]+span.Seconds(), 0
	}
	transferLoss := toDuration(span.Seconds() * j.transferSlowdown)
	noiseStretch := j.getStretch()
	progress := toDuration((span - transferLoss).Seconds() / noiseStretch)
	j.work, j.runTime = j.work+progress, j.runTime+span
	j.lostSeconds[lossNoise] += (span - transferLoss - progress).Seconds()
	j.lostSeconds[lossTransfer] += transferLoss.Seconds()
	if j.work >= j.duration {
		j.endTime = j.now + tick
		j.releaseSlots()
		return nil
	}
	if span < tick {
		j.mitigator.RecordPause(j.getTime().Add(-tick), j.getTime())
		return nil
	}
	j.mitigator.SetTransferring(j.save.finish != nil || j.migration != nil)
	j.reportSamples(noiseStretch / (1 - j.transferSlowdown))
	// Without samples, the mitigator only lets its timers expire.
	if len(j.sampledHosts) > 0 || j.now%time.Second == 0 {
		return j.mitigate()
	}
	return nil
}

func (j *job) pause(cause lossCause, duration time.Duration) {
	j.pauseCause, j.pauseLeft = cause, j.pauseLeft+duration
}

func (j *job) updateTransferSlowdown() {
	j.transferSlowdown = 0
	for _, h := range j.hosts {
		j.transferSlowdown = max(j.transferSlowdown, j.saveSlowdown*h.computeBackgroundLoad(j.now))
	}
}

func (j *job) selectSampledHosts() {
	j.sampledHosts = j.sampledHosts[:0]
	if !slices.ContainsFunc(j.hosts, func(h *host) bool { return h.isNoiseNear(j.now) }) {
		return
	}
	quietCount := 0
	for _, h := range j.hosts {
		if !h.isNoiseNear(j.now) {
			if quietCount++; quietCount > referenceHostCount {
				continue
			}
		}
		j.sampledHosts = append(j.sampledHosts, h)
	}
}

// getStretch returns the factor by which the slowest rank prolongs a step.
func (j *job) getStretch() float64 {
	factor := 1.0
	for _, h := range j.sampledHosts {
		for _, index := range j.ranksByHost[h] {
			factor = max(factor, h.getSlowdowns(j.now, j.ranks[index].slot).getFactor())
		}
	}
	return 1 - computeShare + computeShare*factor
}

func (j *job) reportSamples(stretch float64) {
	for _, h := range j.sampledHosts {
		var samples []*stragglerpb.RankSample
		for _, index := range j.ranksByHost[h] {
			r := &j.ranks[index]
			r.advanceSample(h.getSlowdowns(j.now, r.slot), stretch)
			samples = append(samples, r.sample)
		}
		j.signals[h] = h.advanceSignals(j.now, j.signals[h])
		j.mitigator.Observe(j.getTime(), h.Name, samples, j.signals[h])
	}
}

// advanceSample replaces the sample with that of one tick later. A waiting rank polls.
func (r *rank) advanceSample(s slowdowns, stretch float64) {
	const quietProbeNanoseconds = 4000
	previous, quietWork := r.sample, float64(tick)*computeShare/stretch
	waiting := float64(tick) - quietWork*s.getFactor()
	r.steps += float64(tick) / float64(stepTime) / stretch
	r.sample = &stragglerpb.RankSample{
		Rank: previous.Rank, Epoch: previous.Epoch, DedicatedCpus: true, CoreNoise: float32(s.getCoreNoise()),
		StepCount: int64(r.steps), CallCount: int64(callsPerStep * r.steps),
		ElapsedNanoseconds:  previous.ElapsedNanoseconds + int64(tick),
		MpiNanoseconds:      previous.MpiNanoseconds + int64(waiting),
		CpuNanoseconds:      previous.CpuNanoseconds + int64(quietWork*(1+s[noiseCache])+waiting/(1+s[noiseCPU])),
		RunDelayNanoseconds: previous.RunDelayNanoseconds + int64((quietWork+waiting/(1+s[noiseCPU]))*s[noiseCPU]),
		MemoryProbeCount:    previous.MemoryProbeCount + 1, MemoryProbeNanoseconds: previous.MemoryProbeNanoseconds + int64(quietProbeNanoseconds*(1+s[noiseCache])),
	}
}

func (j *job) mitigate() error {
	actions, events := j.mitigator.Decide(j.getTime(), j.runTime-j.savedRunTime)
	for _, event := range events {
		if event.Type == gangpb.EventStragglerDetected {
			j.hostsByName[event.Host].stragglers.AddEvidence(j.getTime(), event.Numbers)
		}
	}
	for _, action := range actions {
		switch action.Kind {
		case straggler.Repin:
			j.repinRanks(action)
		case straggler.Throttle:
			j.hostsByName[action.Host].throttle(j.now, j.throttleDelay, action)
			j.mitigator.ReportOutcome(j.getTime(), action, straggler.Outcome{})
		case straggler.Migrate:
			j.startMigration(action)
		case straggler.Restart:
			return j.restart(append([]string{action.Host}, action.AvoidHosts...), 0)
		}
	}
	return nil
}

// repinRanks gives each rank the quietest free slot of its host, which may be its own.
func (j *job) repinRanks(action straggler.Action) {
	outcome := straggler.Outcome{Err: straggler.ErrNoQuietCore}
	for _, index := range action.Ranks {
		r := &j.ranks[index]
		r.host.isSlotTaken[r.slot] = false
		if slot := r.host.takeSlot(j.now); slot != r.slot {
			r.slot, outcome.Err = slot, nil
			j.repinCount++
		}
	}
	if outcome.Err == nil {
		j.pause(lossRepin, j.repinPause)
	}
	j.mitigator.ReportOutcome(j.getTime(), action, outcome)
}
