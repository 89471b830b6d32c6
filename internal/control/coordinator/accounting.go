package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/goodput"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// pauseCause is the kind of operation for which the ranks are frozen.
type pauseCause int

const (
	noPause pauseCause = iota
	checkpointPause
	migrationPause
)

// accountTime attributes the time since the previous event to what the ranks did meanwhile.
func (c *Coordinator) accountTime(elapsed time.Duration) {
	if !c.isRunning() {
		return
	}
	if c.isInOutage() {
		c.ledger.AddOutage(elapsed)
		return
	}
	if c.isHeld() {
		c.ledger.AddHold(elapsed)
		return
	}
	interval := goodput.Interval{Duration: elapsed, StallShare: c.mitigator.GetStallShare(), Load: c.mitigator.GetLoad()}
	switch pause := c.getPause(); {
	case pause == checkpointPause || c.ending.phase == endStopped:
		interval.Activity, interval.IsPaused = goodput.Checkpoint, true
	case pause == migrationPause:
		interval.Activity, interval.IsPaused = goodput.Migration, true
	case elapsed >= goodput.MinOutage:
		interval.Activity, interval.StallShare = goodput.Outage, 0
	case interval.StallShare > 0 && !c.isSaving():
		interval.Activity = goodput.Noise
	case c.isPrecopying():
		interval.Activity = goodput.Migration
	case c.isSaving():
		interval.Activity = goodput.Checkpoint
	case c.mitigator.IsDisturbed():
		interval.Activity = goodput.Noise
	}
	// The ranks may or may not compute while a call waits. A signal must not be replayed early, so the wait counts
	// toward the time at which a signal is sent, and not toward that at which it is due again.
	interval.OmitsProgress = c.detector.ticks.callDelays.isOmitting && len(c.listUndueSignals()) > 0
	interval.Wait = c.classifyWait(interval)
	c.ledger.Add(interval)
}

// recordSamples skips ranks that host no longer runs, which the source of a migration may report.
func (c *Coordinator) recordSamples(host string, samples []*stragglerpb.RankSample) {
	isStopped := c.isHeld() || c.isInOutage() || c.getPause() != noPause
	for _, sample := range samples {
		if c.job.FindRankHost(sample.Rank) == host {
			c.timeline.Observe(c.now, sample, isStopped)
			c.ledger.Observe(sample)
			c.stall.observe(sample.Rank, sample)
			c.observeGrowth(sample)
		}
	}
}

// GetTimeline returns the ranks' recent timings. The caller must not modify its columns.
func (c *Coordinator) GetTimeline(request *gangpb.GetTimelineRequest) *gangpb.Timeline {
	return c.timeline.GetTimeline(request.GetSpan().AsDuration(), request.GetStartTime().AsTime())
}
