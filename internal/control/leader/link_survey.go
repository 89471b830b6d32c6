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
	linkRetryDelay         = 5 * time.Second
	// A host that passes is not examined again for minExaminationInterval, which doubles up to maxExaminationInterval
	// while it stays a nominee, unless its paths get worse. A faulty one is examined every faultyExaminationInterval.
	minExaminationInterval    = 15 * time.Second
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
	// excused combines the nominations for which it was examined since its last fault.
	excused nomination
}

// nomination sums up the bad paths that end at one host. Late receivers make paths look slow too, because they delay
// their acknowledgments.
type nomination struct {
	pathCount int
	// lossRatio and secondsPerByte are those of the worst path.
	lossRatio, secondsPerByte float64
}

func (n nomination) merge(other nomination) nomination {
	return nomination{n.pathCount + other.pathCount, max(n.lossRatio, other.lossRatio), max(n.secondsPerByte, other.secondsPerByte)}
}

func (n nomination) isFarWorseThan(other nomination) bool {
	return n.lossRatio > 2*other.lossRatio || n.secondsPerByte > 2*other.secondsPerByte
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
	nominations := c.nominateHosts()
	nominees := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
		link, current := &h.health.link, nominations[h.name]
		isDoubted := current.pathCount > 0 || link.failureCount > 0 || h.getQuarantinePolicy().kind == gangpb.FaultLink
		isDue := c.uptime >= link.nextAt || link.isCleared && current.isFarWorseThan(link.excused)
		return !isDoubted || !isDue || !h.isLive()
	})
	if len(nominees) == 0 {
		return
	}
	nominee := slices.MaxFunc(nominees, func(a, b *host) int {
		first, second := nominations[a.name], nominations[b.name]
		return cmp.Or(
			cmp.Compare(min(a.health.link.failureCount, 1), min(b.health.link.failureCount, 1)), cmp.Compare(first.lossRatio, second.lossRatio),
			cmp.Compare(first.pathCount, second.pathCount), cmp.Compare(first.secondsPerByte, second.secondsPerByte),
		)
	})
	if first, second := c.selectReferenceHosts(nominee, nominations); second != nil {
		link := &nominee.health.link
		if c.uptime-link.examinedAt > 2*maxExaminationInterval {
			link.passCount, link.excused = 0, nomination{}
		}
		link.excused = link.excused.merge(nominations[nominee.name])
		c.examineLink(nominee, first, second)
	}
}

// nominateHosts returns, by host name, the lossy or slow paths that end there.
func (c *Core) nominateHosts() map[string]nomination {
	var rates []float64
	for _, h := range c.hosts {
		for _, path := range h.health.reported.GetStreamPaths() {
			h.health.link.peakBytesPerSecond = max(h.health.link.peakBytesPerSecond, path.GetBytesPerSecond())
			rates = append(rates, path.GetBytesPerSecond())
		}
	}
	slices.Sort(rates)
	nominations := map[string]nomination{}
	for _, h := range c.hosts {
		for _, path := range h.health.reported.GetStreamPaths() {
			expected := max(h.health.link.peakBytesPerSecond, rates[len(rates)*3/4])
			isSlow := path.GetBusyRatio() >= minBusyRatio && path.GetBytesPerSecond() > 0 && path.GetBytesPerSecond()*slowRateDivisor < expected
			bad := nomination{pathCount: 1}
			if isSlow {
				bad.secondsPerByte = 1 / path.GetBytesPerSecond()
			}
			if path.GetLossRatio() >= minLossRatio {
				bad.lossRatio = path.GetLossRatio()
			}
			if h.isLive() && (isSlow || bad.lossRatio > 0) {
				nominations[h.name] = nominations[h.name].merge(bad)
				nominations[path.GetPeer()] = nominations[path.GetPeer()].merge(bad)
			}
		}
	}
	return nominations
}

// selectReferenceHosts prefers hosts of the nominee's rack, whose paths cross the same switches, and then hosts without ranks.
func (c *Core) selectReferenceHosts(nominee *host, nominations map[string]nomination) (first, second *host) {
	offset := c.linkSurvey.examinationCount % len(c.hosts)
	candidates := slices.DeleteFunc(slices.Concat(c.hosts[offset:], c.hosts[:offset]), func(h *host) bool {
		return h == nominee || !h.isLive() || h.isStopping() || len(h.listLinkFaults()) > 0
	})
	if len(candidates) < 2 {
		return nil, nil
	}
	getCost := func(h *host) (cost int) {
		for _, isWorse := range []bool{c.getRack(h.name) != c.getRack(nominee.name), nominations[h.name].pathCount > 0, h.used.CPUs > 0} {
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
				nominee.health.link.nextAt = c.uptime + linkRetryDelay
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
	link.examinedAt, link.isCleared, c.linkSurvey.nominateAt = c.uptime, defect == "", 0
	c.requestReconcile()
	if link.isCleared {
		link.fault, link.failureCount = nil, 0
		link.nextAt = c.uptime + retry.ComputeBackoff(minExaminationInterval, link.passCount, maxExaminationInterval)
		link.passCount++
		return
	}
	link.nextAt = c.uptime
	if link.failureCount++; link.failureCount >= faultConfirmationCount || h.isQuarantined() {
		link.fault, link.passCount, link.excused = &gangpb.HostFault{Kind: gangpb.FaultLink, Reason: defect}, 0, nomination{}
		link.nextAt = c.uptime + faultyExaminationInterval
	}
}
