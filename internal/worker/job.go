package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/hostfile"
	"github.com/gang-cluster/gang/internal/timedcall"
	"github.com/gang-cluster/gang/internal/worker/guard"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// member is a rank with its images.
type member struct {
	Rank
	index  int
	images *chain
	// cancelAbandon keeps the job's end from abandoning the rank.
	cancelAbandon func() bool
	// deliveredSignal is the sequence of the newest signal that the rank has received. It changes with
	// freezeMu held, or in a step while the job is paused. capturedSignal is its value at the latest freeze.
	deliveredSignal, capturedSignal uint64
}

func (m *member) close() {
	m.cancelAbandon()
	m.images.discard()
	m.Close()
	m.images.close()
}

// job is one incarnation's part on this host.
type job struct {
	config      *Config
	id          string
	incarnation uint64
	directory   string
	logger      *slog.Logger
	// ctx ends when the incarnation is withdrawn from the host. closed follows once all is freed.
	ctx    context.Context
	cancel context.CancelFunc
	closed chan struct{}
	// clockChanged wakes the hold timer, and reportDue the coordinator's Watch.
	clockChanged chan struct{}
	reportDue    chan struct{}
	sampling     timedcall.Call[*workerpb.Report]
	hostFiles    hostfile.Set

	// stepMu is held during a step. It guards operation and stopped.
	stepMu    sync.Mutex
	operation *operation
	stopped   bool

	// freezeMu is held while ranks are frozen or resumed. It guards paused and signals.
	freezeMu sync.Mutex
	// paused is set while an operation needs the ranks frozen.
	paused  bool
	signals guard.Signals

	// mu guards the rest. group, shared and members change only with stepMu held too.
	mu    sync.Mutex
	fence guard.Fence
	// admitted is the newest operation that has not been settled, or nil.
	admitted *operation
	// clock is nil until ranks start or arrive here.
	clock   *guard.HoldClock
	group   Group
	shared  *sharedState
	members map[int]*member
	failure *workerpb.Failure
}

func newJob(config *Config, id string, incarnation uint64) *job {
	ctx, cancel := context.WithCancel(context.Background())
	return &job{
		config: config, id: id, incarnation: incarnation,
		directory: filepath.Join(config.Directory, fmt.Sprintf("%s.%d", id, incarnation)),
		logger:    config.Logger.With("job", id, "incarnation", incarnation),
		ctx:       ctx, cancel: cancel, closed: make(chan struct{}),
		clockChanged: make(chan struct{}, 1), reportDue: make(chan struct{}, 1),
		members: map[int]*member{},
	}
}

// run enforces the hold until the job is canceled, and then frees everything.
func (j *job) run() {
	defer close(j.closed)
	j.enforceHold()
	j.stepMu.Lock()
	defer j.stepMu.Unlock()
	j.dropOperation()
	closeMembers(j.listMembers())
	if j.group != nil {
		j.group.Close()
	}
	if j.shared != nil {
		j.shared.close()
	}
	j.hostFiles.Close()
	if err := os.RemoveAll(j.directory); err != nil {
		j.logger.Warn("cannot remove scratch files", "error", err)
	}
}

func (j *job) execute(command *workerpb.Command, result *workerpb.Result) error {
	switch step := command.Step.(type) {
	case *workerpb.Command_Signal:
		j.receiveSignals(step.Signal)
		return nil
	case *workerpb.Command_Throttle:
		result.ThrottledWork = j.config.Zones.Throttle(step.Throttle.Duration.AsDuration())
		return nil
	}
	current, err := j.admit(command)
	if err != nil {
		return err
	}
	j.stepMu.Lock()
	defer j.stepMu.Unlock()
	if err := j.settleOperation(); err != nil || current == nil {
		return err
	}
	if current.ctx.Err() != nil {
		return workerpb.NewFailure(workerpb.Stale, fmt.Errorf("operation %d is over", current.number))
	}
	j.operation = current
	startTime, stepName := time.Now(), fmt.Sprintf("%T", command.Step)
	j.logger.Debug("step starts", "operation", current.number, "step", stepName)
	err = j.executeStep(current, command, result)
	j.logger.Debug("step", "operation", current.number, "step", stepName, "duration", time.Since(startTime), "error", err)
	return err
}

func (j *job) executeStep(current *operation, command *workerpb.Command, result *workerpb.Result) error {
	switch step := command.Step.(type) {
	case *workerpb.Command_OpenShared:
		return j.openShared(current, step.OpenShared.Job)
	case *workerpb.Command_Prepare:
		return j.prepareRanks(current, step.Prepare.Job)
	case *workerpb.Command_Start:
		return j.startRanks(current, result)
	case *workerpb.Command_Freeze:
		return j.freezeRanks(current, step.Freeze)
	case *workerpb.Command_Capture:
		return j.capture(current, result)
	case *workerpb.Command_Save:
		return j.save(current, step.Save, result)
	case *workerpb.Command_Precopy:
		return j.precopyRanks(current, step.Precopy, result)
	case *workerpb.Command_Receive:
		return j.receiveRanks(current, step.Receive, result)
	case *workerpb.Command_Place:
		return j.placeRanks(current, step.Place.Job)
	case *workerpb.Command_Stop:
		return j.stopRanks(current, step.Stop)
	default:
		return errors.New("the command has no step that this release knows")
	}
}

// openGroup creates the job's group, unless it has one.
func (j *job) openGroup(description *gangpb.Job) error {
	if j.group != nil {
		return nil
	}
	group, err := j.config.OpenGroup(GroupConfig{
		Job: description, Directory: filepath.Join(j.directory, "ranks"), HostFiles: &j.hostFiles,
		OnFailure: func(failure *workerpb.Failure) { j.recordFailure(failure) },
		OnExit:    func() { wake(j.reportDue) },
	})
	if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.group = group
	return nil
}

func (j *job) addMember(ctx context.Context, index int, isRestored bool) (*member, error) {
	rank, err := j.group.AddRank(ctx, index, isRestored)
	if err != nil {
		return nil, err
	}
	// A step may wait for a guest that waits for a dead file server, also while the guest is being
	// loaded and is no member yet. Only Abandon releases it, and with it stepMu.
	return &member{Rank: rank, index: index, images: j.newChain(), cancelAbandon: context.AfterFunc(j.ctx, rank.Abandon)}, nil
}

func (j *job) newChain() *chain {
	return &chain{store: j.config.Store, jobID: j.id}
}

func (j *job) listMembers() []*member {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Collect(maps.Values(j.members))
}

func (j *job) signalRanks(signal syscall.Signal) {
	for _, m := range j.listMembers() {
		m.Signal(signal)
	}
}

// recordFailure keeps the first reason for which the incarnation cannot continue.
func (j *job) recordFailure(err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.failure == nil && j.ctx.Err() == nil {
		j.failure = workerpb.ClassifyError(err, workerpb.Broken)
		// A broken connection may be the fault of either end, but an error of a local file is this host's.
		isLocal := j.failure.Cause.GetKind() == gangpb.CauseDiskFull || errors.As(err, new(*os.PathError))
		if isLocal && j.failure.Host == "" {
			j.failure = j.config.describeFailure(j.failure)
		}
		j.logger.Warn("the incarnation cannot continue", "error", err)
		wake(j.reportDue)
	}
}

func (j *job) getFailure() *workerpb.Failure {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.failure
}

// forEachMember runs action for all members at once, and returns the first error with its rank.
func forEachMember(ctx context.Context, members []*member, action func(context.Context, *member) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, m := range members {
		tasks.Go(func() error { return wrapRankError(m.index, action(ctx, m)) })
	}
	return tasks.Wait()
}

func wrapRankError(index int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("rank %d: %w", index, err)
}

func closeMembers(members []*member) {
	var tasks sync.WaitGroup
	for _, m := range members {
		tasks.Go(m.close)
	}
	tasks.Wait()
}

func wake(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
