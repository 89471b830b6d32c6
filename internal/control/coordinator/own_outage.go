package coordinator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/goodput"
)

// A coordinator whose own host is stopped learns of that outage only afterwards, from the gap between two of its events. Nothing
// is left to pause then, so it only reports the outage. The other hosts may have lost their links meanwhile. The outage for
// those is the rest of this one.

// ownOutage is a gap between two events whose end has not been reported.
type ownOutage struct {
	start, end time.Time
	endUptime  time.Duration
}

// observeGap takes the time between the previous event, at c.now, and the next one.
func (c *Coordinator) observeGap(gap time.Duration) {
	if gap < goodput.MinOutage || !c.isRunning() {
		return
	}
	end := c.now.Add(gap)
	c.mitigator.RecordPause(c.now, end)
	switch {
	case c.ownOutage != nil:
		c.ownOutage.end, c.ownOutage.endUptime = end, c.detector.uptime
	case !c.isInOutage() && gap >= liveness.DefaultTimeout:
		c.ownOutage = &ownOutage{start: c.now, end: end, endUptime: c.detector.uptime}
		message := fmt.Sprintf("the coordinator on %s did not run for %v", c.job.Coordinator, gap.Round(100*time.Millisecond))
		c.emit(&gangpb.Event{Type: gangpb.EventOutageStarted, Host: c.job.Coordinator, Message: message})
	}
}

// endOwnOutage waits until the other hosts' reports can have shown their links.
func (c *Coordinator) endOwnOutage() {
	if own := c.ownOutage; own != nil && !c.isInOutage() && c.detector.uptime-own.endUptime >= maxReportGap {
		c.reportOutageEnd(own.end, own.end.Sub(own.start))
	}
}

func (c *Coordinator) reportOutageEnd(end time.Time, duration time.Duration) {
	if c.ownOutage != nil {
		duration, c.ownOutage = end.Sub(c.ownOutage.start), nil
	}
	c.emit(&gangpb.Event{
		Type: gangpb.EventOutageEnded, Time: timestamppb.New(end),
		Message: fmt.Sprintf("the ranks continue after an outage of %v", duration.Round(100*time.Millisecond)),
		Numbers: map[string]float64{"duration_seconds": duration.Seconds()},
	})
}
