package coordinator

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// TickInterval is the longest time that the driver lets pass between two events.
const TickInterval = 50 * time.Millisecond

var (
	// ErrStale is the leader's answer to a request of an incarnation that is over, and the result
	// of a task that such an incarnation did not finish.
	ErrStale = errors.New("the job's incarnation is over")
	// ErrRefused is the leader's definite refusal of one request.
	ErrRefused = errors.New("refused")
	// ErrEnding is the result of a task that the job's end interrupted.
	ErrEnding = errors.New("the job is ending")
)

// Event is an input of a Coordinator: Tick, Reply, HostReport, SignalUpdate, StopRequest or Task.
type Event interface {
	applyTo(*Coordinator)
}

// Tick tells the coordinator that time has passed.
type Tick struct {
	// FailureTimeout is the host's current one, which the leader may have extended from ConfiguredTimeout.
	// Zero means liveness.DefaultTimeout.
	FailureTimeout, ConfiguredTimeout time.Duration
}

// NewTick returns a Tick with the host's timeout.
func NewTick(timeout *liveness.Timeout) Tick {
	return Tick{FailureTimeout: timeout.Get(), ConfiguredTimeout: timeout.GetConfigured()}
}

// Reply answers a Request. The driver repeats a request to the leader until the answer is definite,
// so Err then wraps ErrStale or ErrRefused. It sends a request to a host once, and any error may
// result, also when the host executed the request.
type Reply struct {
	RequestID uint64
	Message   proto.Message
	Err       error
}

// HostReport is a report from a watched host.
type HostReport struct {
	Host   string
	Report *workerpb.Report
}

// StopRequest asks for the job to end with Result.
type StopRequest struct {
	Result *gangpb.JobResult
}

// Task asks for a cut or a migration. Exactly one request is set.
type Task struct {
	// ID is returned in the task's Completion. It is not 0.
	ID         uint64
	Checkpoint *gangpb.CheckpointRequest
	Migrate    *gangpb.MigrateRequest

	// remedy is set on a migration that the mitigator asked for.
	remedy *straggler.Action
	// attemptCount counts the aborted cuts of a Checkpoint task.
	attemptCount int
	// earlierFailure is set while a migration is repeated with another destination.
	earlierFailure error
}

// Effects is what the driver must do after an event. The driver must not modify its messages.
type Effects struct {
	Requests []Request
	// Watch, if not nil, replaces the set of watched hosts. It maps names to control addresses.
	Watch       map[string]string
	Events      []*gangpb.Event
	Completions []Completion
	// OutputConfirmed means that no fault caused the output that was in the job's log when
	// OutputConfirmed was last set, so that users may see it.
	OutputConfirmed bool
	// OutputCommitted means that the newest saved state of the job's log is committed. The driver records that before it sends Requests.
	OutputCommitted bool
}

// Request is a *workerpb.Command for Host or, if Host is empty, a gangpb.Control request.
type Request struct {
	ID      uint64
	Host    string
	Address string
	Message proto.Message
}

// Completion is the result of a Task.
type Completion struct {
	TaskID uint64
	Err    error
}

func (t Tick) applyTo(c *Coordinator) {
	c.countUnpausedTick()
	c.detector.hostTimeout = cmp.Or(t.FailureTimeout, liveness.DefaultTimeout)
	c.detector.configuredTimeout = cmp.Or(t.ConfiguredTimeout, liveness.DefaultTimeout)
	if !c.isOver() {
		c.checkLiveness()
	}
	if c.isRunning() && !c.ending.isPending() && !c.isInOutage() {
		c.mitigate()
	}
}

func (r Reply) applyTo(c *Coordinator) {
	if continuation := c.continuations[r.RequestID]; continuation != nil {
		delete(c.continuations, r.RequestID)
		if !c.isOver() {
			continuation(r)
		}
	}
}

func (r HostReport) applyTo(c *Coordinator) {
	if !c.isOver() {
		c.observeLinks(r.Host, r.Report)
		c.observeCallDelays(r.Host, r.Report)
		c.observeHost(r.Host, r.Report)
	}
}

func (r StopRequest) applyTo(c *Coordinator) {
	c.requestStop(r.Result)
}

func (t Task) applyTo(c *Coordinator) {
	switch {
	case c.isOver():
		c.completeTask(t, ErrStale)
	case t.Checkpoint != nil:
		c.checkpointTasks = append(c.checkpointTasks, t)
	default:
		c.queueMigration(t)
	}
}

func (c *Coordinator) completeTask(task Task, err error) {
	if task.ID != 0 {
		c.effects.Completions = append(c.effects.Completions, Completion{TaskID: task.ID, Err: err})
	}
}
