package fault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	operationTimeout = 30 * time.Second
	retryDelay       = 20 * time.Millisecond
)

// Workload acts as the users of a cluster, and records what they send and get.
type Workload struct {
	History *History
	Client  *client.Client
	// GangPath and StepperPath are executables. Directory receives a directory for each job.
	GangPath, StepperPath, Directory string
	// HoldsOutput sets --saved-output. Otherwise lines are printed at once, and their replay must be skipped.
	HoldsOutput bool
	// ServerAddress is HOST/PORT of ServeMessages, for job scripts.
	ServerAddress string
	// MaxOperationGap is the longest time between two random operations. The default is 2 s.
	MaxOperationGap time.Duration

	lastJobNumber atomic.Int64
	// submissionMu is held while submissions are paused.
	submissionMu sync.Mutex
	mu           sync.Mutex
	// jobs holds the newest status of each job whose `gang run` has not exited.
	jobs map[int]*gangpb.Job
	// canceledJobs has the numbers that ResumeAfterCancellation was called with.
	canceledJobs sync.Map
}

// ListJobs returns the newest status of the jobs whose `gang run` has not exited, by job number.
func (w *Workload) ListJobs() map[int]*gangpb.Job {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.jobs)
}

// PauseSubmissions blocks later calls of RunJob until resume is called.
func (w *Workload) PauseSubmissions() (resume func()) {
	w.submissionMu.Lock()
	return w.submissionMu.Unlock
}

// ResumeAfterCancellation has RunJob resume the job the next time that it ends without success.
func (w *Workload) ResumeAfterCancellation(number int) { w.canceledJobs.Store(number, true) }

// NewCommand returns a command of gang for the cluster.
func (w *Workload) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, w.GangPath, arguments...)
	command.Env = append(command.Environ(), "GANG_CONFIG="+w.Client.GetConfigPath())
	return command
}

// runToEnd runs a submission and the resumptions that it needs, and returns the last exit code. After a resumption, stdout is the job's log.
func (w *Workload) runToEnd(ctx context.Context, number int, submission []string, stdout, stderr *bytes.Buffer) (code int, err error) {
	run := func(arguments ...string) bool {
		command := w.NewCommand(ctx, arguments...)
		command.Dir, command.Stdout, command.Stderr = w.getJobDirectory(number), stdout, stderr
		if err = command.Run(); command.ProcessState != nil {
			code, err = command.ProcessState.ExitCode(), nil
		}
		return code == 0 && err == nil
	}
	name := filepath.Base(w.getJobDirectory(number))
	for isSuccess := run(submission...); !isSuccess; {
		if _, isCanceled := w.canceledJobs.LoadAndDelete(number); !isCanceled {
			break
		}
		if run("resume", name) && run("wait", name) {
			stdout.Reset()
			isSuccess = run("logs", name)
		}
	}
	return code, err
}

func (w *Workload) getJobDirectory(number int) string {
	return filepath.Join(w.Directory, fmt.Sprintf("job-%d", number))
}

// RunJob runs one job through a command that waits for it, and removes it afterward.
func (w *Workload) RunJob(ctx context.Context, shape Shape) (*Exit, error) {
	w.submissionMu.Lock()
	number := int(w.lastJobNumber.Add(1))
	w.submissionMu.Unlock()
	name := fmt.Sprintf("job-%d", number)
	directory := w.getJobDirectory(number)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	var stdout, stderr bytes.Buffer
	submission := slices.Concat(shape.formatSubmission(name, w.HoldsOutput), shape.formatProgram(w.StepperPath, number))
	if shape.isScript() {
		submission = append(submission, w.ServerAddress)
	}
	exit := &Exit{Job: number, Expected: shape.Expected}
	shape.Expected = nil
	w.History.Append(Record{Submit: &Submit{Job: number, Shape: shape}})

	stopFollowing, stopWatching := w.followJob(ctx, number, name), w.watchProducts(ctx, number, shape)
	code, err := w.runToEnd(ctx, number, submission, &stdout, &stderr)
	stopWatching()
	stopFollowing()
	if err != nil {
		return nil, err
	}
	if shape.Launch == LaunchSbatch {
		// A missing log differs from the expected output, which reports it.
		log, _ := os.ReadFile(filepath.Join(directory, sbatchLogName))
		stdout = *bytes.NewBuffer(log)
		_ = os.Remove(filepath.Join(directory, sbatchLogName))
	}
	exit.Code, exit.Stderr, exit.Actual = code, stderr.String(), digestOutput(stdout.Bytes(), directory)
	w.History.Append(Record{Exit: exit})
	// A removal that a fault defeats leaves a finished job, which the disk limit allows for.
	_, _ = w.Client.RemoveJob(ctx, &gangpb.JobRequest{Job: name})
	if maps.Equal(exit.Actual, exit.Expected) || shape.RunsUntilStopped {
		return exit, os.RemoveAll(directory)
	}
	return exit, os.WriteFile(directory+".stdout", stdout.Bytes(), 0o644)
}

// followJob records each status of a job until stop is called.
func (w *Workload) followJob(ctx context.Context, number int, name string) (stop func()) {
	parent := ctx
	ctx, cancel := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() {
		for ctx.Err() == nil {
			// The job is unknown until `gang run` has created it, and a canceled one may be resumed.
			job, err := w.Client.FollowJob(ctx, name, func(job *gangpb.Job) { w.recordStatus(number, job) })
			if err == nil && job.State != gangpb.JobState_JOB_STATE_CANCELED {
				return
			}
			time.Sleep(retryDelay)
		}
	})
	return func() {
		cancel()
		follower.Wait()
		// A follower that watched a paused manager has missed the job's last restarts.
		if job := w.ListJobs()[number]; job != nil && !job.State.IsFinal() {
			if job, err := w.Client.GetJob(parent, &gangpb.JobRequest{Job: job.Id}); err == nil {
				w.recordStatus(number, job)
			}
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.jobs, number)
	}
}

func (w *Workload) recordStatus(number int, job *gangpb.Job) {
	status := &Status{
		Job: number, State: job.State.String(), Reason: job.Reason, Cause: job.Cause.GetKind(), Incarnation: job.Incarnation,
		Hosts: listPlacedHosts(job), Destination: job.Migration.GetDestination(), Checkpoint: job.Checkpoint.GetId(),
		VMHosts: listVMHosts(job), IsEnding: job.StopRequest != nil || job.State.IsFinal(),
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	previous, holders := w.jobs[number].GetCheckpoint(), listHolders(job.Checkpoint)
	if previous.GetId() != status.Checkpoint || !slices.EqualFunc(listHolders(previous), holders, slices.Equal) {
		status.Holders = holders
		for _, image := range job.Checkpoint.ListImages() {
			status.LostHolders = append(status.LostHolders, image.LostHolders)
		}
	}
	w.History.Append(Record{Status: status})
	if w.jobs == nil {
		w.jobs = map[int]*gangpb.Job{}
	}
	w.jobs[number] = job
}

// listHolders returns the distinct hosts of each image of checkpoint, which may be nil.
func listHolders(checkpoint *gangpb.Checkpoint) (holders [][]string) {
	for _, image := range checkpoint.ListImages() {
		hosts := []string{}
		for _, holder := range image.Holders {
			hosts = append(hosts, holder.Host)
		}
		slices.Sort(hosts)
		holders = append(holders, slices.Compact(hosts))
	}
	return holders
}

// ListJobHosts returns the hosts of a job's ranks, coordinator and migration, sorted.
func ListJobHosts(job *gangpb.Job) []string {
	return listPlacedHosts(job, job.Migration.GetDestination())
}

// listPlacedHosts returns the hosts of a job's ranks and coordinator together with hosts, sorted.
func listPlacedHosts(job *gangpb.Job, hosts ...string) []string {
	hosts = slices.Concat(hosts, listVMHosts(job), []string{job.Coordinator})
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == "" })
}

func listVMHosts(job *gangpb.Job) (hosts []string) {
	for _, rank := range job.GetRanks() {
		hosts = append(hosts, rank.Host)
	}
	return hosts
}

// PickRunningJob returns a random running job, or nil.
func (w *Workload) PickRunningJob(random *rand.Rand) (number int, job *gangpb.Job) {
	jobs := w.ListJobs()
	maps.DeleteFunc(jobs, func(_ int, job *gangpb.Job) bool { return job.State != gangpb.JobState_JOB_STATE_RUNNING })
	if len(jobs) == 0 {
		return 0, nil
	}
	number = slices.Sorted(maps.Keys(jobs))[random.IntN(len(jobs))]
	return number, jobs[number]
}

// RequestOperation requests an operation and records the reply.
func (w *Workload) RequestOperation(ctx context.Context, operation Operation) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	operation.StartTime = w.History.GetTime()
	request := &gangpb.JobRequest{Job: fmt.Sprintf("job-%d", operation.Job)}
	switch operation.Name {
	case OperationCheckpoint:
		var job *gangpb.Job
		job, err = w.Client.CheckpointJob(ctx, request)
		operation.Incarnation = job.GetCheckpoint().GetGeneration().GetIncarnation()
	case OperationMigrate:
		_, err = w.Client.MigrateRank(ctx, &gangpb.MigrateRankRequest{Job: request.Job, Rank: uint32(operation.Rank), Destination: operation.Destination})
	case OperationRestart:
		_, err = w.Client.RestartJob(ctx, request)
	case OperationCancel:
		_, err = w.Client.CancelJob(ctx, request)
	default:
		err = errors.ErrUnsupported
	}
	if err != nil {
		operation.Error = err.Error()
	}
	w.History.Append(Record{Operation: &operation})
	return err
}

// RunLoad keeps one job of each shape submitted, until stop is closed. Unless random is nil, it
// also migrates and checkpoints them. It returns when those jobs have ended, or ctx has.
func (w *Workload) RunLoad(ctx context.Context, shapes []Shape, random *rand.Rand, stop <-chan struct{}) error {
	var tasks sync.WaitGroup
	errs := make([]error, len(shapes))
	for index, shape := range shapes {
		tasks.Go(func() {
			for errs[index] == nil && sleepUnlessStopped(ctx, stop, 100*time.Millisecond) {
				_, errs[index] = w.RunJob(ctx, shape)
			}
		})
	}
	for random != nil && sleepUnlessStopped(ctx, stop, time.Duration(random.Int64N(int64(cmp.Or(w.MaxOperationGap, 2*time.Second))))) {
		if number, job := w.PickRunningJob(random); job != nil {
			name := []string{OperationMigrate, OperationMigrate, OperationCheckpoint}[random.IntN(3)]
			operation := Operation{Job: number, Name: name, Rank: random.IntN(job.Spec.CountRanks())}
			// The history has the error. An operation may fail under faults.
			tasks.Go(func() { _ = w.RequestOperation(ctx, operation) })
		}
	}
	tasks.Wait()
	return errors.Join(errs...)
}

func sleepUnlessStopped(ctx context.Context, stop <-chan struct{}, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-stop:
	case <-ctx.Done():
	}
	return false
}
