package vnet

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// drainPeriod is short, because Linux discards the send queue of a closed socket at its next window probe if the
// reader has accepted nothing for some minutes.
const drainPeriod = 2 * time.Second

func (h *Host) drainPeriodically() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-cadence.After(drainPeriod):
			h.drainClosedSockets()
		}
	}
}

// drainClosedSockets has the other hosts accept the unsent bytes of this host's closed sockets, whether their readers run or are frozen.
// A larger window for an open socket would let its bytes in flight grow.
func (h *Host) drainClosedSockets() {
	if h.monitor.closes.isEmpty() {
		return
	}
	type destination struct {
		job  *Job
		host string
	}
	endsByDestination := map[destination][]*vnetpb.ConnectionEnd{}
	for _, report := range listTCPSockets(1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_LAST_ACK | 1<<unix.BPF_TCP_CLOSING) {
		if w := h.monitor.closes.findByCookie(report.cookie); w != nil && report.Notsent_bytes > 0 {
			key := destination{w.job, w.peerHost}
			endsByDestination[key] = append(endsByDestination[key], w.end.getPeer().encode())
		}
	}
	var requests sync.WaitGroup
	for key, ends := range endsByDestination {
		if location, isInJob := key.job.getLocationsByHost()[key.host]; isInJob {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(key.job.ctx, helloTimeout)
				defer cancel()
				if _, err := key.job.query(ctx, location, &vnetpb.Request{Kind: &vnetpb.Request_Drain{Drain: &vnetpb.DrainRequest{Ends: ends}}}); err != nil {
					h.logger.Debug("draining closed streams will be retried", "job", key.job.config.ID, "error", err)
				}
			})
		}
	}
	requests.Wait()
}

func (j *Job) answerDrain(request *vnetpb.DrainRequest) *vnetpb.Response {
	for _, end := range request.Ends {
		descriptor, e, isOpen := j.fetchOpenSocket(decodeConnectionEnd(end))
		if !isOpen {
			continue
		}
		e.peekMu.Lock()
		counters, err := readTCPCounters(descriptor)
		if err == nil && counters.expectsData() && j.host.buffers.setReceiveWindow(descriptor, forcedBufferBytes) == nil && counters.unreadBytes > 0 {
			sendWindowUpdate(descriptor)
		}
		e.peekMu.Unlock()
		closeDescriptors(descriptor)
	}
	return &vnetpb.Response{Status: vnetpb.Status_STATUS_OK}
}
