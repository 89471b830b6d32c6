package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// The ranks' connections show that a path between two hosts is lossy or slow, but not which end is at fault, or whether the
// job's own traffic is. So they only nominate hosts. The leader then compares a nominee's link with that between two other hosts.

const (
	// A path is lossy from minLossRatio on, and slow if it is busy for minBusyRatio of the time at
	// 1/slowRateDivisor of the rate of other paths.
	minLossRatio    = 0.004
	minBusyRatio    = 0.05
	slowRateDivisor = 3
	// A link is lossy if it loses lossFactor times as much as the reference, and not from congestion: other
	// traffic takes less than 1/congestionDivisor of the reference's rate.
	lossFactor        = 4
	congestionDivisor = 4

	linkMeasurementTimeout = 10 * time.Second
	// A host that passes is not examined again for minExaminationInterval, which doubles up to maxExaminationInterval
	// while it stays a nominee. A faulty one is examined every faultyExaminationInterval.
	minExaminationInterval    = 5 * time.Second
	maxExaminationInterval    = 10 * time.Minute
	faultyExaminationInterval = 15 * time.Second
	// faultConfirmationCount examinations in a row, each with other reference hosts if there are any, make a fault.
	faultConfirmationCount = 2
)

// linkEvidence is what is known about one host's link. Times are uptimes.
type linkEvidence struct {
	// peakBytesPerSecond is the highest rate that a path from the host has had.
	peakBytesPerSecond float64
	// fault is the verdict of failureCount examinations, and isCleared that of the newest one.
	fault        *gangpb.HostFault
	failureCount int
	isCleared    bool
	passCount    int
	examinedAt   time.Duration
	nextAt       time.Duration
}

// linkSurvey is the cluster's one examination in progress.
type linkSurvey struct {
	call CallID
	// nominateAt is the uptime of the next search for a nominee.
	nominateAt       time.Duration
	examinationCount int
}

// listLinkFaults keeps a stored quarantine in force until an examination of this term has passed.
func (h *host) listLinkFaults() []*gangpb.HostFault {
	if fault := h.health.link.fault; fault != nil {
		return []*gangpb.HostFault{fault}
	}
	if h.getQuarantinePolicy().kind == gangpb.FaultLink && !h.health.link.isCleared {
		return []*gangpb.HostFault{h.record.GetQuarantine().GetFault()}
	}
	return nil
}

func (c *Core) surveyLinks() {
	if c.linkSurvey.call != 0 || c.uptime < c.linkSurvey.nominateAt {
		return
	}
	c.linkSurvey.nominateAt = c.uptime + reconcileInterval/2
	badPathCounts := c.countBadPaths()
	nominees := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
		isDoubted := badPathCounts[h.name] > 0 || h.health.link.failureCount > 0 || h.getQuarantinePolicy().kind == gangpb.FaultLink
		return !isDoubted || !h.isLive() || c.uptime < h.health.link.nextAt
	})
	if len(nominees) == 0 {
		return
	}
	nominee := slices.MaxFunc(nominees, func(a, b *host) int { return cmp.Compare(badPathCounts[a.name], badPathCounts[b.name]) })
	if first, second := c.selectReferenceHosts(nominee, badPathCounts); second != nil {
		c.examineLink(nominee, first, second)
	}
}

// countBadPaths returns, by host name, how many lossy or slow paths end there.
func (c *Core) countBadPaths() map[string]int {
	var rates []float64
	for _, h := range c.hosts {
		for _, path := range h.health.reported.GetStreamPaths() {
			h.health.link.peakBytesPerSecond = max(h.health.link.peakBytesPerSecond, path.GetBytesPerSecond())
			rates = append(rates, path.GetBytesPerSecond())
		}
	}
	slices.Sort(rates)
	counts := map[string]int{}
	for _, h := range c.hosts {
		for _, path := range h.health.reported.GetStreamPaths() {
			expected := max(h.health.link.peakBytesPerSecond, rates[len(rates)*3/4])
			isSlow := path.GetBusyRatio() >= minBusyRatio && path.GetBytesPerSecond() > 0 && path.GetBytesPerSecond()*slowRateDivisor < expected
			if h.isLive() && (isSlow || path.GetLossRatio() >= minLossRatio) {
				counts[h.name]++
				counts[path.GetPeer()]++
			}
		}
	}
	return counts
}

// selectReferenceHosts prefers hosts of the nominee's rack, whose paths cross the same switches, and then hosts without ranks.
func (c *Core) selectReferenceHosts(nominee *host, badPathCounts map[string]int) (first, second *host) {
	offset := c.linkSurvey.examinationCount % len(c.hosts)
	candidates := slices.DeleteFunc(slices.Concat(c.hosts[offset:], c.hosts[:offset]), func(h *host) bool {
		return h == nominee || !h.isLive() || h.isStopping() || len(h.listLinkFaults()) > 0
	})
	if len(candidates) < 2 {
		return nil, nil
	}
	getCost := func(h *host) (cost int) {
		for _, isWorse := range []bool{c.getRack(h.name) != c.getRack(nominee.name), badPathCounts[h.name] > 0, h.used.CPUs > 0} {
			if cost *= 2; isWorse {
				cost++
			}
		}
		return cost
	}
	slices.SortStableFunc(candidates, func(a, b *host) int { return getCost(a) - getCost(b) })
	return candidates[0], candidates[1]
}

// examineLink measures the reference path, and then the nominee's link in each direction.
func (c *Core) examineLink(nominee, first, second *host) {
	c.linkSurvey.examinationCount++
	paths := [][2]*host{{first, second}, {nominee, second}, {first, nominee}}
	var measurements []*gangpb.LinkMeasurement
	var measureNext func()
	measureNext = func() {
		path := paths[len(measurements)]
		request := &gangpb.MeasureLinkRequest{Address: path[1].getAddress().GetControl()}
		c.linkSurvey.call = c.startCall(path[0], request, linkMeasurementTimeout, func(result CallResult) {
			c.linkSurvey.call = 0
			switch measurements = append(measurements, result.Link); {
			case result.Err != nil:
				nominee.health.link.nextAt = c.uptime + minExaminationInterval
			case len(measurements) < len(paths):
				measureNext()
			default:
				c.recordExamination(nominee, cmp.Or(judgeLink("sends", measurements[1], measurements[0]), judgeLink("receives", measurements[2], measurements[0])))
			}
		})
	}
	measureNext()
}

// judgeLink returns what is wrong with one direction of a link, or "".
func judgeLink(verb string, measured, reference *gangpb.LinkMeasurement) string {
	isCongested := measured.GetOtherBytesPerSecond()*congestionDivisor > reference.GetBytesPerSecond()
	switch {
	case !isCongested && measured.GetLossRatio() >= max(minLossRatio, lossFactor*reference.GetLossRatio()):
		return fmt.Sprintf("its link loses %.1f%% of the packets that it %s", 100*measured.GetLossRatio(), verb)
	case measured.GetIsNetworkLimited() && measured.GetBytesPerSecond()*slowRateDivisor < reference.GetBytesPerSecond():
		return fmt.Sprintf("its link %s %s/s, and those of other hosts %s/s", verb,
			humanize.IBytes(uint64(measured.GetBytesPerSecond())), humanize.IBytes(uint64(reference.GetBytesPerSecond())))
	}
	return ""
}

// recordExamination takes the result of judgeLink.
func (c *Core) recordExamination(h *host, defect string) {
	link := &h.health.link
	if c.uptime-link.examinedAt > 2*maxExaminationInterval {
		link.passCount = 0
	}
	link.examinedAt, link.isCleared, c.linkSurvey.nominateAt = c.uptime, defect == "", 0
	c.requestReconcile()
	if link.isCleared {
		link.fault, link.failureCount = nil, 0
		link.nextAt = c.uptime + retry.ComputeBackoff(minExaminationInterval, link.passCount, maxExaminationInterval)
		link.passCount++
		return
	}
	if link.failureCount++; link.failureCount >= faultConfirmationCount || h.isQuarantined() {
		link.fault, link.passCount = &gangpb.HostFault{Kind: gangpb.FaultLink, Reason: defect}, 0
		link.nextAt = c.uptime + faultyExaminationInterval
	}
}
