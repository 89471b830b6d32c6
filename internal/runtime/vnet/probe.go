package vnet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	// The probe interval grows with the number of probed hosts, to bound the agent's CPU time.
	minProbeInterval     = 500 * time.Millisecond
	maxProbeInterval     = time.Second
	probeIntervalPerHost = 150 * time.Millisecond
	// A host is silent after probeTimeout, but a busy one may still answer within the failure timeout.
	probeTimeout = time.Second
)

// ListUnreachableHosts returns the job's hosts that have answered no probe for at least silence.
// Of the two hosts of a stream, the one that dialed it probes the other. A probe is a round trip, so
// it also finds a one-way partition. Silence counts a liveness.Clock that these calls advance.
func (j *Job) ListUnreachableHosts(silence time.Duration) []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	var hosts []string
	uptime := j.clock.Advance(time.Now())
	for host, since := range j.silentSince {
		if uptime-since >= silence && slices.ContainsFunc(j.placement, func(location Location) bool { return location.Host == host }) {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	return hosts
}

// CheckStreams returns nil if every stream that ended on this host was closed by one of its guests.
// It asks the other hosts, so call it before the job is closed on any of them. The error wraps
// ErrStreamFailed, unless a host whose answer is needed could not be reached.
func (j *Job) CheckStreams() error {
	ctx, cancel := context.WithTimeout(j.ctx, j.config.FailureTimeout.Get())
	defer cancel()
	return j.checkStreams(ctx)
}

func (j *Job) checkStreams(ctx context.Context) error {
	var group errgroup.Group
	for host, ends := range j.listUnexplainedEnds() {
		location, isInJob := j.getLocationsByHost()[host]
		if !isInJob { // Its ranks moved, and their streams were replaced.
			j.host.monitor.forgetEnded(ends)
			continue
		}
		group.Go(func() error { return j.probeHost(ctx, location, ends) })
	}
	err := group.Wait()
	if streamError := j.getStreamError(); streamError != nil {
		return streamError
	}
	if err != nil {
		return fmt.Errorf("find out why streams ended: %w", err)
	}
	return nil
}

// listUnexplainedEnds is monitor.listEnded, and also has a key for each host that may lack a closed socket's bytes.
func (j *Job) listUnexplainedEnds() map[string][]*vnetpb.EndQuery {
	endsByHost := j.host.monitor.listEnded(j)
	for host := range j.host.monitor.closes.listUndelivered(j) {
		if endsByHost[host] == nil {
			endsByHost[host] = []*vnetpb.EndQuery{}
		}
	}
	return endsByHost
}

func (j *Job) getLocationsByHost() map[string]Location {
	locations := map[string]Location{}
	for _, location := range j.getPlacement() {
		locations[location.Host] = location
	}
	return locations
}

func (j *Job) recordDialedHost(host string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.dialedHosts[host] = true
}

// selectProbeTargets returns the dialed hosts and those in endsByHost, and forgets the silence of
// all others. Probes between all pairs of a job's hosts would grow with the square of their number.
func (j *Job) selectProbeTargets(endsByHost map[string][]*vnetpb.EndQuery) map[string]Location {
	j.mu.Lock()
	defer j.mu.Unlock()
	targets := map[string]Location{}
	for _, location := range j.placement {
		if j.dialedHosts[location.Host] || endsByHost[location.Host] != nil {
			targets[location.Host] = location
		} else {
			delete(j.silentSince, location.Host)
		}
	}
	return targets
}

func (j *Job) probePeriodically() {
	var probes sync.WaitGroup
	defer probes.Wait()
	for interval := minProbeInterval; ; {
		select {
		case <-j.ctx.Done():
			return
		case <-cadence.After(interval):
		}
		endsByHost := j.listUnexplainedEnds()
		locations := j.selectProbeTargets(endsByHost)
		var round sync.WaitGroup
		for host, location := range locations {
			round.Add(1)
			probes.Go(func() { j.runProbe(location, endsByHost[host], sync.OnceFunc(round.Done)) })
		}
		round.Wait()
		interval = min(max(time.Duration(len(locations))*probeIntervalPerHost, minProbeInterval), maxProbeInterval)
	}
}

// runProbe calls endRound once the host has answered or is recorded as silent. A late answer ends
// the silence, so that a host whose round trip exceeds probeTimeout is not taken for unreachable.
func (j *Job) runProbe(location Location, ends []*vnetpb.EndQuery, endRound func()) {
	defer endRound()
	ctx, cancel := context.WithTimeout(j.ctx, j.config.FailureTimeout.Get())
	defer cancel()
	start, answer := time.Now(), make(chan error, 1)
	go func() { answer <- j.probeHost(ctx, location, ends) }()
	select {
	case err := <-answer:
		j.recordProbe(location.Host, start, err)
	case <-time.After(probeTimeout):
		j.recordProbe(location.Host, start, context.DeadlineExceeded)
		endRound()
		if <-answer == nil {
			j.recordProbe(location.Host, start, nil)
		}
	}
}

func (j *Job) recordProbe(host string, start time.Time, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err == nil {
		delete(j.silentSince, host)
	} else if _, isSilent := j.silentSince[host]; !isSilent {
		// Time during which this agent was paused is not the other host's silence.
		j.silentSince[host] = j.clock.Advance(time.Now()) - min(time.Since(start), probeTimeout)
	}
}

// probeHost asks a host whether its guests closed the connections of ends, and fails the job if not.
// Each of the two hosts also checks that it has received the last bytes of the other's closed sockets.
func (j *Job) probeHost(ctx context.Context, location Location, ends []*vnetpb.EndQuery) error {
	probe := &vnetpb.ProbeRequest{Ends: ends, UndeliveredEnds: j.host.monitor.closes.listUndelivered(j)[location.Host]}
	response, err := j.query(ctx, location, &vnetpb.Request{Host: j.config.HostName, Kind: &vnetpb.Request_Probe{Probe: probe}})
	if err != nil {
		return err
	}
	if count := len(response.FailedEnds) + len(j.listTruncated(response.UndeliveredEnds)); count > 0 {
		_ = j.failStreams(fmt.Errorf("%d TCP connections between hosts %s and %s were reset or timed out", count, j.config.HostName, location.Host))
		return nil
	}
	j.host.monitor.forgetEnded(ends)
	j.host.monitor.closes.markVerified(probe.UndeliveredEnds)
	return nil
}

func (j *Job) answerProbe(host string, probe *vnetpb.ProbeRequest) *vnetpb.Response {
	j.recordRequest(host, false)
	response := &vnetpb.Response{Status: vnetpb.Status_STATUS_OK, FailedEnds: j.listTruncated(probe.UndeliveredEnds)}
	deadline := time.Now().Add(reportTimeout)
	for _, query := range probe.Ends {
		end := decodeConnectionEnd(query.End)
		if !j.host.monitor.isExplained(end, query.Ending) {
			response.FailedEnds = append(response.FailedEnds, query.End)
		} else if undelivered := j.findUndelivered(end, deadline); undelivered != nil {
			response.UndeliveredEnds = append(response.UndeliveredEnds, undelivered)
		}
	}
	response.UndeliveredEnds = append(response.UndeliveredEnds, j.host.monitor.closes.listUndelivered(j)[host]...)
	return response
}
