package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A job never restarts itself for silence. It pauses its ranks, begins no operation, and describes the
// outage in its progress. The leader, which knows whether the job could restart, ends the wait.

// maxReportedLinkCount bounds Outage.links, since a silent rack can break as many links as the job has pairs of hosts.
const maxReportedLinkCount = 16

var errOutage = errors.New("the job waits for a silent host")

// outage is the wait for silent hosts or links. Times are uptimes.
type outage struct {
	// startUptime is when the silence began, and pauseUptime when it reached the failure timeout.
	startUptime, pauseUptime time.Duration
}

// pauseState is what a host was last told by a Pause command.
type pauseState struct {
	isPaused bool
	// retryTime is set if a command has failed, so that the host's state is unknown.
	retryTime time.Time
}

func (c *Coordinator) isInOutage() bool { return c.outage != nil }

// updateOutage begins or ends the outage.
func (c *Coordinator) updateOutage() {
	timeout := c.detector.getTimeouts().Failure
	startUptime, hasSuspectedHost := c.detector.uptime-timeout, false
	for _, state := range c.hosts {
		// Only a report clears it, not an extension of the timeout.
		if state.isSuspected = state.isSuspected || state.reportUptime < c.detector.uptime-timeout; state.isSuspected {
			startUptime, hasSuspectedHost = min(startUptime, state.reportUptime), true
		}
	}
	switch isSilent := hasSuspectedHost || c.hasSilentLink(); {
	case isSilent && !c.isInOutage():
		c.beginOutage(startUptime)
	case !isSilent && c.isInOutage():
		c.endOutage()
	}
	if c.endOwnOutage(); c.isInOutage() {
		c.mitigator.RecordPause(c.now.Add(-TickInterval), c.now)
	}
	if c.phase >= jobStarting {
		c.sendPauses()
	}
}

func (c *Coordinator) hasSilentLink() bool {
	for _, state := range c.hosts {
		if slices.ContainsFunc(state.unreachableHosts, func(peer string) bool { return c.hosts[peer] != nil }) {
			return true
		}
	}
	return false
}

func (c *Coordinator) beginOutage(startUptime time.Duration) {
	c.outage = &outage{startUptime: startUptime, pauseUptime: c.detector.uptime}
	silence := c.detector.uptime - startUptime
	if c.ownOutage != nil {
		silence = min(silence, c.detector.uptime-c.ownOutage.endUptime) // The rest lies in the gap.
	}
	c.mitigator.RecordPause(c.now.Add(-silence), c.now)
	action := "waits with the launch"
	if c.isRestored {
		action = "waits with the restore"
	}
	if c.isRunning() {
		action = "pauses the ranks"
		c.ledger.ReclassifyAsOutage(silence)
	}
	description := c.describeOutage()
	// The coordinator's own host may be the one that is cut off.
	message := fmt.Sprintf("the coordinator on %s %s: %s", c.job.Coordinator, action, description.FormatCause())
	if c.ownOutage == nil {
		c.emit(&gangpb.Event{Type: gangpb.EventOutageStarted, Host: description.ListHosts()[0], Message: message})
	}
	// A cut only stalls, but a switchover that fails restarts the job.
	if c.migration != nil && c.migration.isInterruptible() {
		c.endOperation(c.migration, errOutage)
	}
}

func (c *Coordinator) endOutage() {
	duration := c.detector.uptime - c.outage.startUptime
	c.outage = nil
	for _, open := range c.operations {
		if current := open.getOperation().step; current != nil {
			current.deadline = c.now.Add(current.timeout)
		}
	}
	c.schedule.abortCount, c.schedule.heldAbortCount = 0, 0
	if !c.ending.abnormalExitTime.IsZero() {
		c.ending.abnormalExitTime = c.now
	}
	c.reportOutageEnd(c.now, duration)
}

// describeOutage returns nil unless there is one.
func (c *Coordinator) describeOutage() *gangpb.Outage {
	if !c.isInOutage() {
		return nil
	}
	description := &gangpb.Outage{Duration: durationpb.New(c.detector.uptime - c.outage.startUptime)}
	// The hosts that fell silent together reach the failure timeout a few reports apart.
	earliestReport := c.detector.uptime - c.detector.getTimeouts().Suspicion
	isHeard := func(host string) bool {
		state := c.hosts[host]
		return state != nil && !state.isSuspected && state.reportUptime >= earliestReport
	}
	for _, host := range c.listHosts() {
		if !isHeard(host) {
			description.SilentHosts = append(description.SilentHosts, host)
			continue
		}
		for _, peer := range c.hosts[host].unreachableHosts {
			if len(description.Links) == maxReportedLinkCount {
				break
			}
			isListed := slices.ContainsFunc(description.Links, func(link *gangpb.SilentLink) bool { return link.Reporter == peer && link.Peer == host })
			if isHeard(peer) && !isListed {
				description.Links = append(description.Links, &gangpb.SilentLink{Reporter: host, Peer: peer})
			}
		}
	}
	return description
}

// sendPauses brings each host that answers to the state that the outage demands. Paused ranks do not poll,
// which would use up the checkpoint interval.
func (c *Coordinator) sendPauses() {
	isPaused := c.isInOutage()
	var hosts []string
	for host, state := range c.hosts {
		sent := c.pauses[host]
		if !state.isSuspected && (sent.isPaused != isPaused || !sent.retryTime.IsZero() && !c.now.Before(sent.retryTime)) {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	for _, host := range hosts {
		c.pauses[host] = pauseState{isPaused: isPaused}
		command := &workerpb.Command{Step: &workerpb.Command_Pause{Pause: &workerpb.Pause{IsPaused: isPaused}}}
		c.broadcast([]string{host}, 0, command, func(_ results, failure *workerpb.Failure) {
			if failure != nil {
				c.pauses[host] = pauseState{isPaused: c.pauses[host].isPaused, retryTime: c.now.Add(retryDelay)}
			}
		})
	}
}
