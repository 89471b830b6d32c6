package vnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	acceptRetryInterval = 50 * time.Millisecond
	// installDescriptorBudget bounds the descriptors that ReconnectAndInstall calls hold at once.
	installDescriptorBudget = 4096
)

// Host is one agent's part of the virtual networks of all jobs.
type Host struct {
	listener      net.Listener
	logger        *slog.Logger
	buffers       bufferPolicy
	monitor       *monitor
	localNetwork  localNetwork
	installBudget *semaphore.Weighted
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup

	mu   sync.Mutex
	jobs map[jobKey]*Job
}

type jobKey struct {
	id          string
	incarnation uint64
}

// NewHost serves other hosts on listener, which must yield plain TCP connections. The Host owns it.
func NewHost(listener net.Listener, logger *slog.Logger) *Host {
	return newHost(listener, logger, detectBufferPolicy())
}

func newHost(listener net.Listener, logger *slog.Logger, buffers bufferPolicy) *Host {
	if logger == nil {
		logger = slog.Default()
	}
	h := &Host{
		listener:      listener,
		logger:        logger,
		buffers:       buffers,
		monitor:       newMonitor(logger),
		installBudget: semaphore.NewWeighted(installDescriptorBudget),
		jobs:          map[jobKey]*Job{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.goroutines.Go(h.acceptConnections)
	h.goroutines.Go(h.drainPeriodically)
	return h
}

// Close closes the listener and all jobs.
func (h *Host) Close() {
	h.cancel()
	h.listener.Close()
	h.mu.Lock()
	jobs := slices.Collect(maps.Values(h.jobs))
	h.mu.Unlock()
	for _, job := range jobs {
		job.Close()
	}
	h.goroutines.Wait()
	h.monitor.close()
	h.localNetwork.close()
}

func (h *Host) acceptConnections() {
	for {
		conn, err := h.listener.Accept()
		if errors.Is(err, net.ErrClosed) || h.ctx.Err() != nil && err != nil {
			return
		}
		if err != nil {
			h.logger.Warn("accept a stream connection", "error", err)
			_ = retry.Sleep(h.ctx, acceptRetryInterval)
			continue
		}
		h.goroutines.Go(func() {
			defer conn.Close()
			if err := h.serveConnection(conn); err != nil {
				h.logger.Debug("stream session ended", "peer", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

func (h *Host) serveConnection(conn net.Conn) error {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return fmt.Errorf("connection has type %T, expected *net.TCPConn", conn)
	}
	if err := h.buffers.limitTCP(tcpConn); err != nil {
		return err
	}
	session, job, err := acceptSession(h.ctx, tcpConn, h.findJob)
	if err != nil {
		return err
	}
	return job.serveSession(session)
}

func (h *Host) findJob(key jobKey) *Job {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.jobs[key]
}

// backoff spaces the attempts of a request that waits for another host.
type backoff struct{ delay time.Duration }

func (b *backoff) wait(ctx context.Context) error {
	const minDelay, maxDelay = 500 * time.Microsecond, 50 * time.Millisecond
	b.delay = min(max(b.delay*3/2, minDelay), maxDelay)
	return retry.Sleep(ctx, b.delay)
}
