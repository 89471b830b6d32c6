package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A commit waits for the last second copy, and the slowest of hundreds of paths is many times slower than the typical one.
// A late copy therefore gets another replica host on trial. If that is no faster, the writer is the slow end, and the copy
// returns to the host that has most of it. See journal/save-tail.md.
const (
	// A copy lags if it needs slowCopyFactor times the time of all its writer's remaining bytes at the typical rate.
	slowCopyFactor = 2
	// No writer's pacing keeps it more than targetRateDivisor times below the typical rate.
	targetRateDivisor = 1.5
	// minTrialGain is the ratio of the new rate to the former that shows the former host to be slow.
	minTrialGain = 1.5
	// redirectionPeriod is the least time from a trial that gained nothing to the image's next.
	redirectionPeriod = time.Hour
	// A copy yields to a migration on its replica host for 1/migrationWaitDivisor of the checkpoint interval.
	migrationWaitDivisor = 8
	// minTransferStall without a transferred byte shows a disk that hangs, and not one that syncs.
	minTransferStall = 30 * time.Second
)

// transferProgress is what a host has reported during a step, until its answer.
type transferProgress struct {
	firstBytes, lastBytes uint64
	lastTime              time.Time
}

func (p transferProgress) countBytes() uint64 { return p.lastBytes - p.firstBytes }

// copyEstimate predicts a copy's transfer to one host.
type copyEstimate struct {
	host string
	// changeBytes is what the next cut is expected to send. bytesPerSecond is 0 for a transfer that hangs.
	remainingBytes, changeBytes, bytesPerSecond float64
}

// computeSeconds returns the time of the transfer and of the next cut's, which keeps the host.
func (e copyEstimate) computeSeconds() float64 {
	return (e.remainingBytes + e.changeBytes + 1) / e.bytesPerSecond
}

// copyReview is one comparison of a step's copies.
type copyReview struct {
	step        *step
	writers     map[string]*writerProgress
	typicalRate float64
	// estimates has the unfinished copies whose rate is known.
	estimates map[*replica]copyEstimate
	// isSlow is set for those that have lagged for long enough.
	isSlow map[*replica]bool
	// isFast is set for both ends of a copy that is not slow. slowPeers has, for each end of a slow copy, the other ends.
	isFast    map[string]bool
	slowPeers map[string]map[string]bool
}

func (c *Coordinator) newCopyReview(current *step) *copyReview {
	r := &copyReview{step: current, estimates: map[*replica]copyEstimate{}, isFast: map[string]bool{}, slowPeers: map[string]map[string]bool{}}
	r.isSlow = map[*replica]bool{}
	if r.writers, r.typicalRate = current.measureWriters(c.getRateWindow()); r.typicalRate == 0 {
		return nil
	}
	isPending := map[*replica]bool{}
	for _, progress := range r.writers {
		for _, entry := range progress.pending {
			isPending[entry] = true
			if estimate, isKnown := c.estimateCopy(r, entry); isKnown {
				r.estimates[entry] = estimate
			}
		}
	}
	for _, entry := range current.replicas.entries {
		rate := entry.meter.getRecentRate(c.getRateWindow())
		if !isPending[entry] && entry.meter.newest.time.After(entry.meter.first.time) {
			rate = entry.meter.newest.computeRateSince(entry.meter.first)
		}
		r.isSlow[entry] = c.trackLag(r, entry)
		if r.isSlow[entry] {
			r.addSlowPeer(entry.writer, entry.host)
			r.addSlowPeer(entry.host, entry.writer)
		} else if entry.lagTime.IsZero() && slowCopyFactor*rate >= r.typicalRate {
			r.isFast[entry.writer], r.isFast[entry.host] = true, true
		}
	}
	return r
}

// trackLag reports whether the copy has lagged for long enough to be slow.
func (c *Coordinator) trackLag(r *copyReview, entry *replica) bool {
	if _, isKnown := r.estimates[entry]; isKnown {
		delete(c.schedule.laggingHosts, entry.index)
	}
	if !r.isLagging(entry) {
		entry.lagTime = time.Time{}
		return false
	}
	entry.lagTime = cmp.Or(entry.lagTime, c.now)
	lag := c.now.Sub(entry.lagTime)
	if 2*lag >= c.now.Sub(entry.meter.first.time) {
		if c.schedule.laggingHosts == nil {
			c.schedule.laggingHosts = map[uint32]string{}
		}
		c.schedule.laggingHosts[entry.index] = entry.host
	}
	return lag >= c.getRateWindow() && (c.hasLaggedBefore(entry) || lag >= r.computeAbandonedTime(entry))
}

func (c *Coordinator) hasLaggedBefore(entry *replica) bool {
	return c.schedule.formerLaggingHosts[entry.index] == entry.host
}

func (c *Coordinator) estimateCopy(r *copyReview, entry *replica) (estimate copyEstimate, isKnown bool) {
	pending := entry.pending
	estimate = copyEstimate{
		host: entry.host, remainingBytes: float64(pending.RemainingBytes), changeBytes: float64(min(pending.SentBytes+pending.RemainingBytes, pending.SizeBytes/2)),
	}
	// An image that has transferred nothing waits for its writer.
	if pending.Failure != nil || entry.transferredBytes == 0 || c.isTransferPreempted(entry) {
		return estimate, false
	}
	if stall := c.now.Sub(entry.progressTime); stall >= minTransferStall {
		return estimate, stall.Seconds() > slowCopyFactor*float64(pending.SizeBytes)/r.typicalRate
	}
	estimate.bytesPerSecond = entry.meter.getRecentRate(c.getRateWindow())
	return estimate, estimate.bytesPerSecond > 0 && !r.step.replicas.isDirectory(entry)
}

// isTransferPreempted reports whether the copy waits for an outage to end, or yields to a migration. Another replica host would
// not be that migration's, so a copy waits for the present one only briefly.
func (c *Coordinator) isTransferPreempted(entry *replica) bool {
	if c.isMigrationHost(entry.host) {
		return c.isInOutage() || c.now.Sub(c.migration.startTime) < c.getInterval()/migrationWaitDivisor
	}
	return c.isInOutage() || c.isMigrationHost(entry.writer)
}

func (c *Coordinator) isMigrationHost(host string) bool {
	return c.migration != nil && (host == c.migration.source || slices.Contains(c.migration.destinations, host))
}

func (r *copyReview) isLagging(entry *replica) bool {
	estimate, isKnown := r.estimates[entry]
	return isKnown && (estimate.bytesPerSecond == 0 ||
		estimate.remainingBytes/estimate.bytesPerSecond > slowCopyFactor*r.writers[entry.writer].remainingBytes/r.typicalRate)
}

// computeAbandonedTime returns how long another host would need for what the present one has. The transfers of healthy hosts
// stall for tens of seconds, and nothing predicts the end of that, so a copy first waits for as long as a mistake would cost.
func (r *copyReview) computeAbandonedTime(entry *replica) time.Duration {
	if r.estimates[entry].bytesPerSecond == 0 {
		return 0 // It has waited already.
	}
	return time.Duration((float64(entry.pending.SizeBytes) - float64(entry.pending.RemainingBytes)) / r.typicalRate * float64(time.Second))
}

func (r *copyReview) addSlowPeer(host, peer string) {
	if r.slowPeers[host] == nil {
		r.slowPeers[host] = map[string]bool{}
	}
	r.slowPeers[host][peer] = true
}

// isSlowEnd reports whether the host's transfers with several others are or have been slow, and none is fast.
func (r *copyReview) isSlowEnd(host string) bool {
	return (len(r.slowPeers[host]) > 1 || slices.Contains(r.step.replicas.slowHosts, host)) && !r.isFast[host]
}

// listUnsuitableHosts returns the hosts that may be slow, and those whose disk a copy on trial may need again.
func (r *copyReview) listUnsuitableHosts() (hosts []string) {
	for _, progress := range r.writers {
		for _, entry := range progress.pending {
			if entry.trial != nil {
				hosts = append(hosts, entry.trial.host)
			}
			if entry.trial != nil || !entry.lagTime.IsZero() {
				hosts = append(hosts, slices.DeleteFunc([]string{entry.writer, entry.host}, func(host string) bool { return r.isFast[host] })...)
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// reviewSlowCopies returns the replacements that begin or revert a trial, and the hosts that they must avoid.
func (c *Coordinator) reviewSlowCopies(owner *operation) (replacements []replacement, avoidHosts []string) {
	current := owner.step
	table := current.replicas
	if c.now.Before(table.reviewTime) {
		return nil, nil
	}
	table.reviewTime = c.now.Add(c.getRateWindow() / 10)
	r := c.newCopyReview(current)
	if c.sendTargetRate(owner, r); r == nil {
		return nil, nil
	}
	for _, host := range slices.Sorted(maps.Keys(r.slowPeers)) {
		if r.isSlowEnd(host) {
			c.recordSlowHost(r.step.replicas, host)
		}
	}
	for _, writer := range current.hosts {
		replacements = append(replacements, c.reviewWriter(r, writer)...)
	}
	return replacements, r.listUnsuitableHosts()
}

// sendTargetRate keeps the pacing of single writers from prolonging the step. r is nil until the step has a typical rate.
func (c *Coordinator) sendTargetRate(owner *operation, r *copyReview) {
	table := owner.step.replicas
	if r != nil && !table.hasTargetRate {
		table.hasTargetRate, c.schedule.targetRate = true, uint64(r.typicalRate/targetRateDivisor)
	}
	var writers []string
	for _, writer := range owner.step.hosts {
		if table.targetRates[writer] != c.schedule.targetRate && len(owner.step.listPendingCopies(writer)) > 0 {
			table.targetRates[writer], writers = c.schedule.targetRate, append(writers, writer)
		}
	}
	if len(writers) > 0 {
		step := &workerpb.Redirect{Operation: owner.number, TargetBytesPerSecond: c.schedule.targetRate}
		c.broadcast(writers, 0, &workerpb.Command{Step: &workerpb.Command_Redirect{Redirect: step}}, func(results, *workerpb.Failure) {})
	}
}

// reviewWriter tries other hosts in place of one replica host at a time, since all of the writer's copies are slow if the writer is.
func (c *Coordinator) reviewWriter(r *copyReview, writer string) (replacements []replacement) {
	progress := r.writers[writer]
	if slices.ContainsFunc(progress.pending, func(entry *replica) bool { return entry.trial != nil }) {
		for _, entry := range progress.pending {
			if estimate, isKnown := r.estimates[entry]; isKnown && entry.trial != nil {
				replacements = append(replacements, c.endTrial(r, entry, estimate)...)
			}
		}
		return replacements
	}
	var changeSeconds float64
	for _, entry := range progress.pending {
		estimate := r.estimates[entry]
		switch {
		case !r.isSlow[entry]:
		case estimate.bytesPerSecond > 0 && r.isSlowEnd(writer) || c.now.Sub(c.redirectionTimes[entry.index]) < redirectionPeriod:
			if estimate.bytesPerSecond > 0 && !r.isFast[writer] {
				changeSeconds = max(changeSeconds, estimate.changeBytes/estimate.bytesPerSecond)
			}
		case len(entry.formerHosts) < maxReplacementCount && (len(replacements) == 0 || replacements[0].entry.host == entry.host):
			if !r.isSlowEnd(entry.host) && !c.hasLaggedBefore(entry) {
				estimate.changeBytes = 0 // One transfer says too little about the next cut.
			}
			otherBytes := progress.remainingBytes - estimate.remainingBytes
			replaced := copyEstimate{remainingBytes: float64(entry.pending.SizeBytes) + otherBytes, changeBytes: estimate.changeBytes, bytesPerSecond: r.typicalRate}
			if estimate.computeSeconds() > replaced.computeSeconds()+c.getRateWindow().Seconds() {
				replacements = append(replacements, replacement{entry: entry, trial: &estimate})
			}
		}
	}
	c.schedule.slowWriter.observe(writer, changeSeconds)
	return replacements
}

// endTrial returns nil if the copy stays with its new host, for which it has estimate.
func (c *Coordinator) endTrial(r *copyReview, entry *replica, estimate copyEstimate) []replacement {
	former := entry.trial
	switch {
	case estimate.bytesPerSecond > 0 && estimate.bytesPerSecond >= minTrialGain*former.bytesPerSecond:
		c.recordSlowHost(r.step.replicas, former.host)
	case r.isFast[entry.writer] && len(entry.formerHosts) == 1 && !entry.hasSecondTrial:
		// Both replica hosts may be slow.
		entry.hasSecondTrial = true
		return []replacement{{entry: entry, trial: former}}
	default:
		// A smaller difference is chance.
		estimate.bytesPerSecond = min(estimate.bytesPerSecond, former.bytesPerSecond)
		c.redirectionTimes[entry.index] = c.now
		if !r.isFast[entry.writer] && estimate.bytesPerSecond > 0 {
			c.recordSlowHost(r.step.replicas, entry.writer)
		}
	}
	if estimate.changeBytes = former.changeBytes; estimate.computeSeconds() > former.computeSeconds() {
		return []replacement{{entry: entry, formerHost: former.host}}
	}
	entry.trial = nil
	return nil
}

// recordSlowHost names host in the next request to the leader, unless it is known or a migration explains it.
func (c *Coordinator) recordSlowHost(table *replicaTable, host string) {
	if !slices.Contains(table.slowHosts, host) && !c.isMigrationHost(host) {
		table.slowHosts, c.schedule.unreportedSlowHosts = append(table.slowHosts, host), append(c.schedule.unreportedSlowHosts, host)
	}
}
