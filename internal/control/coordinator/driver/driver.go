// Package driver connects a coordinator.Coordinator to the clock and the network. One goroutine
// owns the state machine; every request runs on its own goroutine and posts its reply as an event.
package driver

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/timedcall"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/storage/joblog"
)

// progressInterval is how often the job's summary is refreshed.
const progressInterval = 300 * time.Millisecond

// Config configures a Driver.
type Config struct {
	Job    *gangpb.Job
	Leader gangpb.ControlClient
	// Connect returns the connection to the agent at address.
	Connect func(address string) (grpc.ClientConnInterface, error)
	// GetLog returns the job's live log, or nil before it is open.
	GetLog func() *joblog.Log
	// RecordUnpausedTime regularly gets the result of Coordinator.GetUnpausedTime. It must not block.
	RecordUnpausedTime func(time.Duration)
	// Publish must not block.
	Publish        func(*gangpb.Event)
	FailureTimeout *liveness.Timeout
	Logger         *slog.Logger
}

// Driver runs the coordinator of one incarnation.
type Driver struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	events chan coordinator.Event

	// inspections run on the goroutine that owns the coordinator.
	inspections chan func(*coordinator.Coordinator)

	progress   atomic.Pointer[gangpb.JobProgress]
	lastTaskID atomic.Uint64

	mu      sync.Mutex
	waiters map[uint64]chan error

	// The remaining fields belong to the goroutine of run.
	watches map[string]context.CancelFunc
	// unconfirmedLogSize is the size of the log at the previous confirmation.
	unconfirmedLogSize uint64
	logCall            timedcall.Call[uint64]
}

// Start starts the incarnation in config.Job.
func Start(config Config) *Driver {
	ctx, cancel := context.WithCancel(context.Background())
	d := &Driver{
		config: config, ctx: ctx, cancel: cancel, events: make(chan coordinator.Event, 256),
		inspections: make(chan func(*coordinator.Coordinator)),
		waiters:     map[uint64]chan error{}, watches: map[string]context.CancelFunc{},
	}
	d.tasks.Go(d.run)
	return d
}

// Close stops the coordinator, wherever it is.
func (d *Driver) Close() {
	d.cancel()
	d.tasks.Wait()
}

// GetIncarnation returns the incarnation that the driver runs.
func (d *Driver) GetIncarnation() *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: d.config.Job.Id, Incarnation: d.config.Job.Incarnation}
}

// GetProgress returns a recent summary of the job, or nil.
func (d *Driver) GetProgress() *gangpb.JobProgress {
	return d.progress.Load()
}

// GetTimeline returns the ranks' recent timings, or coordinator.ErrStale after Close.
func (d *Driver) GetTimeline(request *gangpb.GetTimelineRequest) (*gangpb.Timeline, error) {
	result := make(chan *gangpb.Timeline, 1)
	select {
	case d.inspections <- func(core *coordinator.Coordinator) { result <- core.GetTimeline(request) }:
		return <-result, nil
	case <-d.ctx.Done():
		return nil, coordinator.ErrStale
	}
}

// RequestStop asks the coordinator to end the job with result.
func (d *Driver) RequestStop(result *gangpb.JobResult) {
	d.post(coordinator.StopRequest{Result: result})
}

// UpdateSignals passes on the signals in the job's record.
func (d *Driver) UpdateSignals(signals []*gangpb.JobSignal) {
	d.post(coordinator.SignalUpdate{Signals: signals})
}

// UpdatePublication passes on the publication in the job's record.
func (d *Driver) UpdatePublication(publication *gangpb.Publication) {
	d.post(coordinator.PublicationUpdate{Publication: publication})
}

// RunTask returns the result of task. The task continues if ctx ends first.
func (d *Driver) RunTask(ctx context.Context, task coordinator.Task) error {
	task.ID = d.lastTaskID.Add(1)
	result := make(chan error, 1)
	d.mu.Lock()
	d.waiters[task.ID] = result
	d.mu.Unlock()
	d.post(task)
	select {
	case err := <-result:
		return err
	case <-d.ctx.Done():
		return coordinator.ErrStale
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *Driver) post(event coordinator.Event) {
	select {
	case d.events <- event:
	case <-d.ctx.Done():
	}
}

func (d *Driver) run() {
	core, effects := coordinator.New(time.Now(), d.config.Job)
	defer d.startTrace(core)()
	tickDue, progressDue := cadence.After(coordinator.TickInterval), cadence.After(progressInterval)
	for {
		d.perform(effects)
		select {
		case <-d.ctx.Done():
			return
		case event := <-d.events:
			effects = core.Apply(time.Now(), event)
		case <-tickDue:
			tickDue = cadence.After(coordinator.TickInterval)
			effects = core.Apply(time.Now(), coordinator.NewTick(d.config.FailureTimeout))
		case inspect := <-d.inspections:
			effects = coordinator.Effects{}
			inspect(core)
		case <-progressDue:
			effects, progressDue = coordinator.Effects{}, cadence.After(progressInterval)
			d.progress.Store(core.GetProgress())
			d.config.RecordUnpausedTime(core.GetUnpausedTime())
		}
	}
}

func (d *Driver) perform(effects coordinator.Effects) {
	if effects.OutputCommitted {
		if log := d.config.GetLog(); log != nil {
			log.MarkCommitted()
		}
	}
	var packers packerSet
	for _, request := range effects.Requests {
		pack := packers.getPackFunc(request)
		d.tasks.Go(func() { d.post(d.send(pack())) })
	}
	if effects.Watch != nil {
		d.updateWatches(effects.Watch)
	}
	for _, event := range effects.Events {
		d.config.Logger.Info(event.Message, "event", event.Type)
		d.config.Publish(event)
	}
	for _, completion := range effects.Completions {
		d.mu.Lock()
		d.waiters[completion.TaskID] <- completion.Err
		delete(d.waiters, completion.TaskID)
		d.mu.Unlock()
	}
	if effects.OutputConfirmed {
		if log := d.config.GetLog(); log != nil {
			d.publishOutput(log)
		}
	}
}

// publishOutput gives up after logTimeout, because an append that hangs on the disk locks the log. A coordinator that
// waited for it would also block its agent's directives and heartbeats.
func (d *Driver) publishOutput(log *joblog.Log) {
	const logTimeout = 100 * time.Millisecond
	confirmedSize := d.unconfirmedLogSize
	size, hasEnded := d.logCall.Run(logTimeout, func() uint64 {
		log.Publish(confirmedSize)
		return log.GetSize()
	})
	if hasEnded {
		d.unconfirmedLogSize = size
	}
}
