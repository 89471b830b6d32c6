// Package worker executes coordinators' commands on one host.
//
// Invariants:
//   - A host runs ranks only of incarnations that the leader has assigned to it, and of at most one
//     incarnation of each job. The predecessors of its ranks never run.
//   - Package sequencer decides what runs when. This package only executes its actions.
//   - A snapshot belongs to the operation that took it, and outlives its rank's departure.
//
// Lock order: Host.mu, then job.mu. Neither is held during I/O.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/streamcheck"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// assignmentTimeout is how long a command waits for the leader's assignment that it overtook.
const assignmentTimeout = 5 * time.Second

// Zones is what a worker needs of the host's zones.
type Zones interface {
	Throttle(holder string, restraint *stragglerpb.Restraint, duration time.Duration) (hadWork bool)
	GetSignals() *stragglerpb.HostSignals
}

// Config configures a Host.
type Config struct {
	// UnsavedLogs gets the logs of batch jobs. It is on the file system of Directory.
	UnsavedLogs joblog.Archive
	Name        string
	// Directory holds the scratch files of running jobs.
	Directory string
	Store     *store.Store
	Zones     Zones
	OpenGroup func(GroupConfig) (Group, error)
	// HiddenPaths are those of guests.
	HiddenPaths []string
	// ConnectWorker returns a client for the agent at address.
	ConnectWorker func(address string) (workerpb.WorkerClient, error)
	// WaitUntilMember returns while the leader cannot have evicted this host, or with an error once ctx has ended.
	WaitUntilMember func(ctx context.Context) error
	// CallForJob makes a call of a job at the leader.
	CallForJob func(context.Context, *gangpb.JobIncarnation, *gangpb.JobCall) (*gangpb.JobCallResult, error)
	// Ping returns an error if the agent at address does not answer.
	Ping func(ctx context.Context, address string) error
	// ProbeStreamAddress returns an error if no stream between ranks can be opened to address.
	ProbeStreamAddress func(ctx context.Context, address string) error
	FailureTimeout     *liveness.Timeout
	Logger             *slog.Logger
}

// Host serves workerpb.Worker and workerpb.Shared.
type Host struct {
	workerpb.UnimplementedWorkerServer
	workerpb.UnimplementedSharedServer
	config Config
	// running counts the jobs that are not fully closed.
	running sync.WaitGroup

	mu sync.Mutex
	// assigned maps job IDs to the incarnations that may run here.
	assigned map[string]uint64
	// restartingJobIDs are those of ExpectRestarts.
	restartingJobIDs []string
	// jobs keeps a job until its ranks are reaped or retired.
	jobs map[string]*job
	// predecessors holds the newest retired ranks of each job.
	predecessors map[string]*predecessorSet
	fences       sequencer.FenceHistory
	// changed is closed and replaced when assigned or jobs changes.
	changed chan struct{}
}

// NewHost returns a Host with no assignment.
func NewHost(config Config) *Host {
	return &Host{config: config, jobs: map[string]*job{}, predecessors: map[string]*predecessorSet{}, changed: make(chan struct{})}
}

// Assign replaces the incarnations that may run here, and kills the ranks of all others.
func (h *Host) Assign(incarnations []*gangpb.JobIncarnation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.assigned = map[string]uint64{}
	for _, incarnation := range incarnations {
		h.assigned[incarnation.JobId] = incarnation.Incarnation
	}
	for id, j := range h.jobs {
		j.apply(func(now time.Time) sequencer.Effects { return j.sequencer.SetAssignment(now, h.assigned[id]) })
	}
	for id, retired := range h.predecessors {
		if h.assigned[id] == 0 && !slices.Contains(h.restartingJobIDs, id) {
			retired.discard()
		}
	}
	h.notifyLocked()
}

// End kills the ranks of incarnations that are over, also on the source of a migration.
func (h *Host) End(incarnations []*gangpb.JobIncarnation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, incarnation := range incarnations {
		if j := h.jobs[incarnation.JobId]; j != nil && j.incarnation == incarnation.Incarnation {
			j.close()
		}
	}
}

// Close kills all ranks and returns once they are reaped.
func (h *Host) Close() {
	h.mu.Lock()
	h.assigned, h.restartingJobIDs = nil, nil
	jobs := slices.Collect(maps.Values(h.jobs))
	for _, retired := range h.predecessors {
		retired.discard()
	}
	h.mu.Unlock()
	for _, j := range jobs {
		j.close()
	}
	h.running.Wait()
}

func (h *Host) notifyLocked() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// getJob returns the job for an assigned incarnation, once the previous one's ranks are reaped or retired.
func (h *Host) getJob(ctx context.Context, target *gangpb.JobIncarnation) (*job, error) {
	timeout := time.NewTimer(assignmentTimeout)
	defer timeout.Stop()
	for {
		j, isAssigned, changed := h.findOrCreateJob(target)
		if j != nil {
			return j, nil
		}
		expired := timeout.C
		if isAssigned {
			expired = nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-expired:
			cause := fmt.Errorf("incarnation %d of job %s is not assigned to this host", target.GetIncarnation(), target.GetJobId())
			return nil, stepfailure.New(workerpb.Stale, cause)
		}
	}
}

func (h *Host) findOrCreateJob(target *gangpb.JobIncarnation) (j *job, isAssigned bool, changed <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	id, incarnation := target.GetJobId(), target.GetIncarnation()
	isAssigned = incarnation != 0 && h.assigned[id] == incarnation
	j = h.jobs[id]
	if j == nil && isAssigned {
		j = newJob(&h.config, id, incarnation)
		h.fences.RestoreFence(id, j.sequencer)
		h.jobs[id], j.predecessors = j, h.predecessors[id]
		h.running.Go(func() { h.runJob(j) })
	}
	if j != nil && (j.incarnation != incarnation || j.ctx.Err() != nil) {
		j = nil
	}
	return j, isAssigned, h.changed
}

// runJob frees everything once the job's sequencer has closed.
func (h *Host) runJob(j *job) {
	j.waitForEnd()
	if h.expectsSuccessor(j) {
		h.retireJob(j)
		return
	}
	closeMembers(j.listMembers())
	j.releaseResources()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.removeJobLocked(j)
}

func (h *Host) removeJobLocked(j *job) {
	h.fences.RecordClosed(j.id, j.sequencer)
	delete(h.jobs, j.id)
	h.notifyLocked()
}

// Execute implements workerpb.WorkerServer.
func (h *Host) Execute(ctx context.Context, command *workerpb.Command) (*workerpb.Result, error) {
	result := &workerpb.Result{}
	arrivalTime := time.Now()
	j, err := h.getJob(ctx, command.Job)
	if err = cmp.Or(err, command.Unpack()); err == nil {
		if command.GetPrepare() != nil {
			result.PrepareTimes = &gangpb.PrepareTimes{Host: h.config.Name, Teardown: durationpb.New(time.Since(arrivalTime))}
		}
		err = j.execute(command, result)
	}
	if err != nil {
		return &workerpb.Result{Failure: h.config.describeFailure(err)}, nil
	}
	streamcheck.Summarize(result)
	return result, nil
}

// describeFailure attributes err to this host, unless err is attributed to another or to the program.
func (c *Config) describeFailure(err error) *workerpb.Failure {
	failure := stepfailure.Classify(err, workerpb.Transient)
	if failure.Host == "" && failure.Kind != workerpb.Fatal {
		failure = stepfailure.NewForHost(failure.Kind, c.Name, err)
		failure.IsDiskAvoided = errors.Is(err, diskio.ErrAvoided)
	}
	return failure
}
