package manager

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// maxBatchSize bounds the inputs that share one commit, and those that wait for the next.
const maxBatchSize = 4096

var errResigned = errors.New("this manager hears few hosts, and resigns")

// term is the storage of one period of leadership: a *state.Term.
type term interface {
	Commit([]*statepb.Change) error
	Done() <-chan struct{}
}

// input is work for the goroutine that owns the core.
type input struct {
	apply func(*leader.Core) error
	// reply, if not nil, receives the result of apply once the batch is stored. It has a buffer.
	reply chan<- error
}

// driver runs a leader.Core for one term.
type driver struct {
	term   term
	agents *transport.Pool
	logger *slog.Logger
	// onEvent receives each event once it is stored.
	onEvent func(*gangpb.Event)
	// onRevocation receives each revocation once it is stored.
	onRevocation func(...*gangpb.Revocation) bool
	inputs       chan input
	// ctx ends with the term.
	ctx          context.Context
	cancel       func()
	sessions     sessionTable
	changes      notifier
	recordsCheck *recordsCheck
	store        *state.Store
	clusterID    string
	// These are the results of the core's methods as of the newest batch.
	isAwaitingRecords, isStarting, hasHosts atomic.Bool
	logicalTime                             atomic.Uint64

	// These belong to the goroutine that calls run.
	core        *leader.Core
	cancelCalls map[leader.CallID]func()
}

func newDriver(core *leader.Core, term term, agents *transport.Pool, logger *slog.Logger) *driver {
	ctx, cancel := context.WithCancel(context.Background())
	d := &driver{
		term:        term,
		agents:      agents,
		logger:      logger,
		onEvent:     func(*gangpb.Event) {},
		inputs:      make(chan input, maxBatchSize),
		ctx:         ctx,
		cancel:      cancel,
		core:        core,
		clusterID:   core.GetClusterID(),
		cancelCalls: map[leader.CallID]func(){},
	}
	d.publishCoreState()
	return d
}

func (d *driver) publishCoreState() {
	d.isAwaitingRecords.Store(d.core.IsAwaitingRecords())
	d.isStarting.Store(d.core.IsStarting())
	d.hasHosts.Store(d.core.HasHosts())
	d.logicalTime.Store(d.core.GetLogicalTime())
}

// run returns the reason for which the term ended.
func (d *driver) run() error {
	defer d.cancel()
	ticker := time.NewTicker(leader.TickInterval)
	defer ticker.Stop()
	for {
		var batch []input
		select {
		case <-d.term.Done():
			return state.ErrNotLeader
		case <-ticker.C:
		case first := <-d.inputs:
			batch = append(batch, first)
		}
		for range len(d.inputs) {
			batch = append(batch, <-d.inputs)
		}
		if err := d.processBatch(batch); err != nil {
			return err
		}
	}
}

func (d *driver) processBatch(batch []input) error {
	d.core.Tick(time.Now())
	results := make([]error, len(batch))
	hasReply := false
	for index, in := range batch {
		results[index] = in.apply(d.core)
		hasReply = hasReply || in.reply != nil
	}
	effects := d.core.Flush()
	d.publishCoreState()
	if !hasReply && effects.IsEmpty() {
		return nil
	}
	if err := d.term.Commit(effects.Changes); err != nil {
		return err
	}
	d.release(effects)
	for index, in := range batch {
		if in.reply != nil {
			in.reply <- results[index]
		}
	}
	if effects.HasResigned {
		return errResigned
	}
	return nil
}

func (d *driver) release(effects leader.Effects) {
	for _, directive := range effects.Directives {
		d.sessions.deliver(directive)
	}
	for _, call := range effects.Calls {
		d.startCall(call)
	}
	for _, id := range effects.CanceledCalls {
		d.forgetCall(id)
	}
	for _, err := range effects.InvalidTransitions {
		d.logger.Error("invalid state transition", "error", err)
	}
	d.changes.notify(effects.ChangedJobs...)
	if len(effects.Changes) > 0 {
		d.changes.notify(anyChange)
	}
	for _, change := range effects.Changes {
		if revocation := change.GetRevocation(); revocation != nil {
			d.onRevocation(revocation)
		}
		for _, event := range change.GetEvents() {
			d.logEvent(event)
			d.onEvent(event)
		}
	}
}

// logEvent leaves routine events to the event log.
func (d *driver) logEvent(event *gangpb.Event) {
	level := slog.LevelDebug
	switch event.GetType() {
	case gangpb.EventHostFailed, gangpb.EventHostQuarantined, gangpb.EventJobRestarted, gangpb.EventCredentialsRevoked, gangpb.EventLeaderResigned:
		level = slog.LevelWarn
	case gangpb.EventLeaderElected, gangpb.EventHostJoined, gangpb.EventHostDrained, gangpb.EventHostReleased, gangpb.EventJobStarted, gangpb.EventJobEnded:
		level = slog.LevelInfo
	}
	d.logger.Log(d.ctx, level, event.GetMessage(), "event", event.GetType())
}

// execute returns the result of apply once its changes are stored. If the term or ctx ends first,
// apply may still run, so the caller must not touch what it writes.
func (d *driver) execute(ctx context.Context, apply func(*leader.Core) error) error {
	reply := make(chan error, 1)
	d.send(input{apply: apply, reply: reply})
	select {
	case err := <-reply:
		return err
	case <-d.ctx.Done():
		return errNotLeader
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// post queues an input that has no reply. It is lost if the term ends.
func (d *driver) post(apply func(*leader.Core)) {
	d.send(input{apply: func(core *leader.Core) error {
		apply(core)
		return nil
	}})
}

func (d *driver) send(in input) {
	select {
	case d.inputs <- in:
	case <-d.ctx.Done():
	}
}

// watch calls check now and after each change of topic, a job's ID or anyChange, until check
// reports that it is done or fails.
func (d *driver) watch(ctx context.Context, topic string, check func() (isDone bool, err error)) error {
	changed, unsubscribe := d.changes.subscribe(topic)
	defer unsubscribe()
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-d.ctx.Done():
			return errNotLeader
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// await is watch for a condition on the core.
func (d *driver) await(ctx context.Context, topic string, condition func(*leader.Core) (bool, error)) error {
	return d.watch(ctx, topic, func() (bool, error) {
		var isDone bool
		err := d.execute(ctx, func(core *leader.Core) (err error) {
			isDone, err = condition(core)
			return err
		})
		return err == nil && isDone, err
	})
}
