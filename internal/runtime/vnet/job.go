package vnet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

// Location is where a rank runs.
type Location struct {
	// Host is the host's name.
	Host string
	// Address is the address of the listener that the host passed to NewHost.
	Address string
}

// JobConfig describes one incarnation of a job on this host.
type JobConfig struct {
	ID          string
	Incarnation uint64
	Secret      []byte
	// HostName is this host's name in Placement.
	HostName string
	// Placement is indexed by rank.
	Placement []Location
	// OnStreamFailure is called at most once, on its own goroutine, with an error that wraps ErrStreamFailed.
	OnStreamFailure func(error)
	// FailureTimeout bounds the wait for the answer to a probe.
	FailureTimeout *liveness.Timeout
	Outbound       OutboundConfig
	// UsesKernelTCP is for a job of one VM. Its TCP sockets within the VM are the kernel's own, with all their features, and
	// a capture refuses any but an idle listener.
	UsesKernelTCP bool
}

// Job is the virtual network of one incarnation, as seen from one host.
type Job struct {
	host   *Host
	config JobConfig
	ctx    context.Context
	cancel context.CancelFunc
	prober sync.WaitGroup
	pool   *sessionPool

	mu          sync.Mutex
	operation   uint64
	placement   []Location // Replaced, never modified.
	endpoints   map[int]*Endpoint
	clock       liveness.Clock
	silentSince map[string]time.Duration // Uptimes by host name, for hosts whose latest probe failed.
	dialedHosts map[string]bool          // The hosts to which this host has tried to open a stream.
	// lastProbeTimes holds the hosts that have dialed this one, and so probe it, with the time of their latest request.
	lastProbeTimes    map[string]time.Time
	sendQueueBatchers map[Location]*sendQueueBatcher
	streamError       error
}

// OpenJob starts to serve an incarnation.
func (h *Host) OpenJob(config JobConfig) (*Job, error) {
	if len(config.Secret) == 0 {
		return nil, fmt.Errorf("open the network of job %s: the secret is empty", config.ID)
	}
	key := jobKey{config.ID, config.Incarnation}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() != nil {
		return nil, fmt.Errorf("open the network of job %s: the host is closed", config.ID)
	}
	if h.jobs[key] != nil {
		return nil, fmt.Errorf("open the network of job %s: incarnation %d is already open", config.ID, config.Incarnation)
	}
	j := &Job{
		host:              h,
		config:            config,
		pool:              newSessionPool(),
		placement:         slices.Clone(config.Placement),
		endpoints:         map[int]*Endpoint{},
		silentSince:       map[string]time.Duration{},
		clock:             liveness.NewClock(time.Now()),
		sendQueueBatchers: map[Location]*sendQueueBatcher{},
		dialedHosts:       map[string]bool{},
		lastProbeTimes:    map[string]time.Time{},
	}
	j.ctx, j.cancel = context.WithCancel(h.ctx)
	h.jobs[key] = j
	j.prober.Go(j.probePeriodically)
	j.prober.Go(j.limitRetransmitTimeoutsPeriodically)
	return j, nil
}

// SetPlacement installs the placement that a migration committed. A stale operation is ignored.
func (j *Job) SetPlacement(operation uint64, placement []Location) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if operation >= j.operation {
		j.operation, j.placement = operation, slices.Clone(placement)
	}
}

// Close closes all endpoints. Sockets that guests hold are not affected.
func (j *Job) Close() {
	key := jobKey{j.config.ID, j.config.Incarnation}
	j.host.mu.Lock()
	if j.host.jobs[key] == j {
		delete(j.host.jobs, key)
	}
	j.host.mu.Unlock()
	j.cancel()
	j.mu.Lock()
	endpoints := slices.Collect(maps.Values(j.endpoints))
	j.mu.Unlock()
	for _, endpoint := range endpoints {
		endpoint.Close()
	}
	j.prober.Wait()
	j.host.monitor.closes.removeJob(j)
	j.pool.close()
}

func (j *Job) getPlacement() []Location {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.placement
}

func (j *Job) getOperation() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.operation
}

func (j *Job) isLocal(location Location) bool {
	return location.Host == j.config.HostName
}

// findEndpoint returns nil unless rank is placed on this host and has an endpoint.
func (j *Job) findEndpoint(rank int) *Endpoint {
	j.mu.Lock()
	defer j.mu.Unlock()
	if rank >= len(j.placement) || !j.isLocal(j.placement[rank]) {
		return nil
	}
	return j.endpoints[rank]
}

// failStreams records the first failure of a stream, and returns it.
func (j *Job) failStreams(cause error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.streamError == nil {
		j.streamError = fmt.Errorf("%w: %w", ErrStreamFailed, cause)
		if j.config.OnStreamFailure != nil && j.ctx.Err() == nil {
			go j.config.OnStreamFailure(j.streamError)
		}
	}
	return j.streamError
}

func (j *Job) getStreamError() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.streamError
}
