package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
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
	pause, seconds := c.getPause(), elapsed.Seconds()
	switch {
	case !c.isRunning():
	case c.isHeld():
		c.account.HoldSeconds += seconds
	case pause == checkpointPause || c.ending.phase == endStopped:
		c.account.CheckpointSeconds += seconds
	case pause == migrationPause:
		c.account.MigrationSeconds += seconds
	default:
		stallSeconds := seconds * c.mitigator.GetStallShare()
		c.account.StragglerSeconds += stallSeconds
		c.account.ProductiveSeconds += seconds - stallSeconds
	}
}

// recordSamples skips ranks that host no longer runs, which the source of a migration may report.
func (c *Coordinator) recordSamples(host string, samples []*stragglerpb.RankSample) {
	for _, sample := range samples {
		if c.job.FindRankHost(sample.Rank) == host {
			c.timeline.Observe(c.now, sample)
		}
	}
}

// GetTimeline returns the ranks' recent timings. The caller must not modify its columns.
func (c *Coordinator) GetTimeline(request *gangpb.GetTimelineRequest) *gangpb.Timeline {
	return c.timeline.GetTimeline(request.GetSpan().AsDuration(), request.GetStartTime().AsTime())
}
