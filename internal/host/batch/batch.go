// Package batch runs analytics jobs in a host's commodity zone. A batch job is sandboxed like a
// rank but has no network and no checkpoints. Its job directory and log are saved once, when it ends.
package batch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// Config configures a Runner.
type Config struct {
	HostName string
	// Directory has one subdirectory for each job, which keeps its log until it is in the store.
	// If that fails, it stays until Remove.
	Directory string
	// ScratchDirectory holds the job directories of running jobs.
	ScratchDirectory string
	Store            *store.Store
	Zones            *zone.Zones
	HiddenPaths      []string
	// WaitUntilMember returns while the leader cannot have evicted this host, or with an error once ctx has ended.
	WaitUntilMember func(ctx context.Context) error
	// GracePeriod separates SIGTERM from SIGKILL when a job is stopped.
	GracePeriod time.Duration
	// OnStart, Commit and OnEnd report to the leader. Their context ends when the job is withdrawn.
	// Commit ends the job with its output. OnEnd ends it without, if there is none or Commit has failed.
	Commit  func(ctx context.Context, job *gangpb.Job, output Output, result *gangpb.JobResult) error
	OnStart func(ctx context.Context, job *gangpb.Job, pid int)
	OnEnd   func(ctx context.Context, job *gangpb.Job, result *gangpb.JobResult)
	Logger  *slog.Logger
}

// Runner runs the batch jobs that the leader assigns to one host.
type Runner struct {
	config Config
	tasks  sync.WaitGroup
	// savePermit is held while a job's files are on the disk twice, for which it has left room.
	savePermit *semaphore.Weighted

	// assigned is the value of jobs for the heartbeat, which must not wait for mu and the disk.
	assigned atomic.Pointer[map[string]*job]

	mu sync.Mutex
	// jobs keeps a job until it is withdrawn, so that it never starts twice.
	jobs map[string]*job
	// descriptions is the latest assignment.
	descriptions []*gangpb.Job
	// isRunning has the IDs of the jobs, also withdrawn ones, that still use their directories.
	isRunning map[string]bool
}

// NewRunner returns a Runner with no jobs.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config, savePermit: semaphore.NewWeighted(1), jobs: map[string]*job{}, isRunning: map[string]bool{}}
	r.assigned.Store(new(r.jobs))
	return r
}

// Assign starts the jobs that are new, stops those with a stop request and kills all others.
func (r *Runner) Assign(descriptions []*gangpb.Job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.descriptions = descriptions
	r.applyAssignmentLocked()
}

func (r *Runner) applyAssignmentLocked() {
	previous := maps.Clone(r.jobs)
	r.jobs = map[string]*job{}
	for _, description := range r.descriptions {
		j := previous[description.Id]
		if j == nil || j.description.Incarnation != description.Incarnation {
			if r.isRunning[description.Id] {
				continue
			}
			j = r.startJobLocked(description)
			if replaced := previous[description.Id]; replaced != nil {
				replaced.cancel()
			}
		}
		if description.StopRequest != nil {
			j.requestStop(description.StopRequest)
		}
		r.jobs[description.Id] = j
		delete(previous, description.Id)
	}
	r.assigned.Store(new(r.jobs))
	for _, j := range previous {
		j.cancel()
	}
}

// startJobLocked starts an incarnation. Its end lets the job's next one start.
func (r *Runner) startJobLocked(description *gangpb.Job) *job {
	if err := r.Remove(description.Id); err != nil {
		r.config.Logger.Warn("cannot remove the log of a batch job's earlier run", "job", description.Id, "error", err)
	}
	j := r.newJob(description)
	r.isRunning[description.Id] = true
	r.tasks.Go(func() {
		j.run()
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.isRunning, description.Id)
		r.applyAssignmentLocked()
	})
	return j
}

// Close kills all jobs and waits for them.
func (r *Runner) Close() {
	r.Assign(nil)
	r.tasks.Wait()
}

func (r *Runner) findJob(jobID string) *job {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.jobs[jobID]
}

// Signal sends signal to a job, and reports whether the job is on this host.
func (r *Runner) Signal(jobID string, signal syscall.Signal) bool {
	j := r.findJob(jobID)
	if j != nil {
		select {
		case j.signals <- signal:
		case <-j.ended:
		}
	}
	return j != nil
}

// ReadLogs sends a job's output. If the job ends meanwhile, it starts over and sends all of it, or
// returns fs.ErrNotExist if the log has moved to the store.
func (r *Runner) ReadLogs(ctx context.Context, jobID string, follow bool, send joblog.SendFunc) error {
	if j := r.findJob(jobID); j != nil && j.log != nil {
		if err := j.log.Read(ctx, follow, send); !errors.Is(err, joblog.ErrClosed) {
			return err
		}
	}
	err := joblog.ReadDirectory(filepath.Join(r.config.Directory, jobID, logDirectoryName), send)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("host %s has no log of job %s: %w", r.config.HostName, jobID, fs.ErrNotExist)
	}
	return err
}

// ListSavingJobs returns the IDs of the assigned jobs whose programs have ended.
func (r *Runner) ListSavingJobs() (ids []string) {
	for _, j := range *r.assigned.Load() {
		select {
		case <-j.ended:
			ids = append(ids, j.description.Id)
		default:
		}
	}
	return ids
}

// ListJobs returns the IDs of the jobs whose logs the host keeps.
func (r *Runner) ListJobs() []string {
	// The directory does not exist before the first job.
	entries, _ := os.ReadDir(r.config.Directory)
	ids := make([]string, len(entries))
	for index, entry := range entries {
		ids[index] = entry.Name()
	}
	return ids
}

// Remove deletes a finished job's log.
func (r *Runner) Remove(jobID string) error {
	if !filepath.IsLocal(jobID) || jobID == "." || jobID != filepath.Base(jobID) {
		return fmt.Errorf("job ID %q is not a file name", jobID)
	}
	return os.RemoveAll(filepath.Join(r.config.Directory, jobID))
}
