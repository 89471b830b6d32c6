package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/timedcall"
	"github.com/gang-cluster/gang/internal/host/signalpacing"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

// member is a rank with the images of its checkpoints.
type member struct {
	Rank
	index int
	// name is the MPI rank, or the range of those that share the VM.
	name   string
	images *imageSeries
	// stopWatching ends the wait for the job's end, which disconnects the rank.
	stopWatching func()
	// deliveredSignal is the sequence of the newest signal that the rank has received. It does not change
	// during a pause.
	deliveredSignal uint64
	signalPacer     signalpacing.Pacer
}

func (m *member) close() {
	m.stopWatching()
	m.Close()
	m.images.release()
}

// job is one incarnation's part on this host.
type job struct {
	// ioPacer is set once a batch job has its group here.
	ioPacer                atomic.Pointer[IOPacer]
	stop                   stopState
	isSignalRetryScheduled atomic.Bool

	config      *Config
	id          string
	incarnation uint64
	directory   string
	logger      *slog.Logger
	// ctx ends when the sequencer closes.
	ctx    context.Context
	cancel context.CancelFunc
	// predecessors may hold VMs of an earlier incarnation.
	predecessors *predecessorSet
	// publishedJob is the newest record that Host.RecordPublications has passed, or nil. mu guards it.
	publishedJob *gangpb.Job
	// reportDue wakes the coordinator's Watch.
	reportDue   chan struct{}
	sampling    timedcall.Call[*workerpb.Report]
	hostFiles   hostfile.Set
	volumeLinks volumeLinks
	// replicas is that of the newest Save or Presave step, or nil.
	replicas atomic.Pointer[replicaTable]
	// outsideWrites closes when the ranks are killed.
	outsideWrites writeFence
	// foregroundActionCount counts the running actions that may wait for a rank, such as a freeze.
	foregroundActionCount atomic.Int32
	// actions counts the running actions.
	actions sync.WaitGroup
	// stopped is set once the ranks are killed. Only the owner of the ranks uses it.
	stopped bool

	// mu guards the rest. An action that follows the one that set group or shared may read it without mu.
	mu        sync.Mutex
	sequencer *sequencer.Sequencer
	tickTimer *time.Timer
	// answers holds a channel for each step that the sequencer has not answered.
	answers    map[*sequencer.Step]chan struct{}
	operations map[uint64]*operation
	group      Group
	// spec and volume are set with group.
	volume  *volume
	spec    *gangpb.JobSpec
	shared  *sharedState
	members map[int]*member
	failure *workerpb.Failure
}

func newJob(config *Config, id string, incarnation uint64) *job {
	ctx, cancel := context.WithCancel(context.Background())
	j := &job{
		config: config, id: id, incarnation: incarnation,
		directory: filepath.Join(config.Directory, fmt.Sprintf("%s.%d", id, incarnation)),
		logger:    config.Logger.With("job", id, "incarnation", incarnation),
		ctx:       ctx, cancel: cancel, reportDue: make(chan struct{}, 1),
		sequencer: sequencer.New(config.Name, incarnation), answers: map[*sequencer.Step]chan struct{}{},
		operations: map[uint64]*operation{}, members: map[int]*member{},
	}
	j.tickTimer = time.AfterFunc(math.MaxInt64, func() { j.apply(j.sequencer.Tick) })
	return j
}

// waitForEnd returns once the sequencer has closed and no operation uses the ranks.
func (j *job) waitForEnd() {
	<-j.ctx.Done()
	j.actions.Wait()
	for _, current := range j.operations {
		current.release()
	}
}

func (j *job) closeShared() {
	j.mu.Lock()
	shared := j.shared
	j.shared = nil
	j.mu.Unlock()
	if shared != nil {
		shared.close()
	}
}

// releaseResources follows the close of all members.
func (j *job) releaseResources() {
	if j.group != nil {
		j.group.Close()
		j.volume.Close()
	}
	j.closeShared()
	j.hostFiles.Close()
	if err := j.config.Store.GetDisk().RunCleanup(func() error { return os.RemoveAll(j.directory) }); err != nil {
		j.logger.Warn("cannot remove scratch files", "error", err)
	}
}

// close kills the ranks, and does not wait for that.
func (j *job) close() {
	j.apply(j.sequencer.Close)
}

func (j *job) execute(command *workerpb.Command, result *workerpb.Result) error {
	switch step := command.Step.(type) {
	case *workerpb.Command_Signal:
		if step.Signal.Signal != 0 {
			j.signalRanks(syscall.Signal(step.Signal.Signal))
			return nil
		}
		return j.runStep(command, result)
	case *workerpb.Command_Throttle:
		result.ThrottledWork = j.config.Zones.Throttle(j.id, step.Throttle.Restraint, step.Throttle.Duration.AsDuration())
		return nil
	case *workerpb.Command_Repin:
		result.Repinned = j.repinRanks(step.Repin.Ranks)
		return nil
	case *workerpb.Command_Probe:
		if command.Operation == 0 {
			return j.probeLink(step.Probe, result)
		}
	case *workerpb.Command_Redirect:
		j.replicas.Load().redirect(command.Sequence, step.Redirect)
		return nil
	case *workerpb.Command_Finish:
		return j.runStep(command, result)
	}
	// The fault tests inject their faults at these two records.
	startTime, stepName := time.Now(), fmt.Sprintf("%T", command.Step)
	j.logger.Debug("step starts", "operation", command.Operation, "step", stepName)
	err := j.runStep(command, result)
	j.logger.Debug("step", "operation", command.Operation, "step", stepName, "duration", time.Since(startTime), "error", err)
	return err
}

// openGroup creates the job's group, unless it has one.
func (j *job) openGroup(description *gangpb.Job) error {
	if j.group != nil {
		return nil
	}
	j.volumeLinks.setAddresses(description.Addresses)
	files := j.newVolume(description)
	group, err := j.config.OpenGroup(GroupConfig{
		Volume: files.Volume,
		Job:    description, Directory: filepath.Join(j.directory, "ranks"), HostFiles: &j.hostFiles,
		OnFailure:    func(failure *workerpb.Failure) { j.recordFailure(failure) },
		OnExit:       func() { wake(j.reportDue) },
		OnSlowVolume: j.checkVolumeLink,
	})
	if err != nil {
		return err
	}
	if pacer, ok := group.(IOPacer); ok && description.Spec.IsBatch() {
		j.ioPacer.Store(&pacer)
	}
	if !description.Spec.IsBatch() {
		j.actions.Go(func() { j.presaveVolume(files) })
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.group, j.spec, j.volume = group, description.Spec, files
	return nil
}

func (j *job) addMember(ctx context.Context, index int, isRestored bool) (*member, error) {
	rank, err := j.group.AddRank(ctx, index, isRestored)
	if err != nil {
		return nil, err
	}
	// A step may wait for a guest that waits for a dead file server, also while the guest is being
	// loaded and is no member yet. Only Disconnect releases it.
	stop := context.AfterFunc(j.ctx, rank.Disconnect)
	stopWatching := func() {
		// A context reports its cancellation before it starts its functions.
		if stop() && j.ctx.Err() != nil {
			rank.Disconnect()
		}
	}
	return &member{Rank: rank, index: index, name: j.formatVM(index), images: j.newImageSeries(), stopWatching: stopWatching}, nil
}

func (j *job) newImageSeries() *imageSeries {
	return newImageSeries(j.config.Store, j.id)
}

func (j *job) findMember(index int) *member {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.members[index]
}

func (j *job) listMembers() []*member {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Collect(maps.Values(j.members))
}

func (j *job) signalRanks(signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		j.stop.isForced.Store(true)
	}
	for _, m := range j.listMembers() {
		m.Signal(signal)
	}
}

// recordFailure keeps the first reason for which the incarnation cannot continue.
func (j *job) recordFailure(err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.failure == nil && j.ctx.Err() == nil {
		j.failure = stepfailure.Classify(err, workerpb.Broken)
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
		tasks.Go(func() error { return prefixError(m.name, action(ctx, m)) })
	}
	return tasks.Wait()
}

func (j *job) formatVM(index int) string { return j.spec.FormatVM(uint32(index)) }

func (j *job) wrapRankError(index int, err error) error { return prefixError(j.formatVM(index), err) }

func prefixError(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", prefix, err)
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
