package batch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/guestenv"
	"github.com/gang-cluster/gang/internal/joblog"
	"github.com/gang-cluster/gang/internal/vm/sandbox"
)

const (
	logDirectoryName     = "log"
	scratchDirectoryName = "scratch"
	// terminationGracePeriod separates SIGTERM from SIGKILL when a job is stopped.
	terminationGracePeriod = 2 * time.Second
)

type job struct {
	config      *Config
	description *gangpb.Job
	directory   string
	// ctx ends when the job is withdrawn from the host.
	ctx    context.Context
	cancel context.CancelFunc
	// log is nil if opening it failed with logErr.
	log     *joblog.Log
	logErr  error
	signals chan syscall.Signal
	// stopRequested is closed when stopRequest is set, and ended when the program has ended.
	stopRequest   atomic.Pointer[gangpb.JobResult]
	stopRequested chan struct{}
	ended         chan struct{}
}

func newJob(config *Config, description *gangpb.Job) *job {
	j := &job{
		config: config, description: description, directory: filepath.Join(config.Directory, description.Id),
		signals: make(chan syscall.Signal), stopRequested: make(chan struct{}), ended: make(chan struct{}),
	}
	j.ctx, j.cancel = context.WithCancel(context.Background())
	j.log, j.logErr = joblog.Open(j.ctx, filepath.Join(j.directory, logDirectoryName), nil)
	return j
}

func (j *job) requestStop(result *gangpb.JobResult) {
	if j.stopRequest.CompareAndSwap(nil, result) {
		close(j.stopRequested)
	}
}

func (j *job) run() {
	result := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1}
	status, cpuTime, err := j.runInZone()
	close(j.ended)
	switch {
	case j.stopRequest.Load() != nil:
		result = j.stopRequest.Load()
	case err != nil:
		result.Reason = fmt.Sprintf("host %s: %v", j.config.HostName, err)
		if errors.Is(err, sandbox.ErrCannotExecute) {
			result.ExitCode = guestenv.GetLaunchExitCode(err)
		}
	default:
		code, description := guestenv.DescribeExit(status)
		result.ExitCode, result.Reason = code, fmt.Sprintf("the command %s after %v of CPU time", description, cpuTime.Round(time.Millisecond))
		if code == 0 {
			result.State = gangpb.JobState_JOB_STATE_SUCCEEDED
		}
	}
	j.config.OnEnd(j.ctx, j.description, result)
}

func (j *job) runInZone() (status sandbox.ExitStatus, cpuTime time.Duration, err error) {
	if j.logErr != nil {
		return status, 0, j.logErr
	}
	defer j.log.Close()
	group, err := j.config.Zones.NewBatchGroup(j.description.Id)
	if err != nil {
		return status, 0, err
	}
	defer group.Release()
	scratch, owner := filepath.Join(j.directory, scratchDirectoryName), j.description.Owner
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return status, 0, err
	}
	defer os.RemoveAll(scratch)
	// An agent that is root only in a user namespace has one ID, which its guests then share.
	if err := os.Chown(scratch, int(owner.GetUid()), int(owner.GetGid())); err != nil && !errors.Is(err, syscall.EINVAL) {
		return status, 0, err
	}
	config, err := guestenv.BuildSandboxConfig(j.description, scratch, j.config.HiddenPaths)
	if err != nil {
		return status, 0, err
	}
	config.Hostname, config.Attach = j.config.HostName, group.Attach
	config.AwaitsStreams = false
	status, err = j.runInSandbox(config)
	return status, group.GetCPUTime(), err
}

func (j *job) runInSandbox(config sandbox.Config) (sandbox.ExitStatus, error) {
	var forwarders sync.WaitGroup
	defer forwarders.Wait()
	box, err := sandbox.Start(j.ctx, config)
	if err != nil {
		return sandbox.ExitStatus{}, err
	}
	defer box.Kill()
	pid, err := j.startProgram(box, &forwarders)
	if err != nil {
		return sandbox.ExitStatus{}, err
	}
	exited := make(chan sandbox.ExitStatus, 1)
	go func() { exited <- box.Wait() }()
	go j.config.OnStart(j.ctx, j.description, pid)
	return j.superviseProgram(box, exited), nil
}

func (j *job) startProgram(box *sandbox.Sandbox, forwarders *sync.WaitGroup) (pid int, err error) {
	stdin, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer stdin.Close()
	files := []*os.File{stdin}
	for _, stream := range []gangpb.LogStream{gangpb.LogStream_LOG_STREAM_STDOUT, gangpb.LogStream_LOG_STREAM_STDERR} {
		reader, writer, err := os.Pipe()
		if err != nil {
			return 0, err
		}
		defer writer.Close()
		files = append(files, writer)
		forwarders.Go(func() { j.forwardOutput(reader, stream) })
	}
	spec := j.description.Spec
	return box.Run(j.ctx, sandbox.Command{
		Path: guestenv.GetProgramPath(spec, spec.Programs[0]), Arguments: spec.Programs[0].Arguments,
		Environment: spec.Environment, Files: files, StackLimitBytes: spec.StackLimitBytes,
	})
}

// superviseProgram passes signals and requests on to the program until it exits.
func (j *job) superviseProgram(box *sandbox.Sandbox, exited <-chan sandbox.ExitStatus) sandbox.ExitStatus {
	stopRequested, withdrawn := j.stopRequested, j.ctx.Done()
	var gracePeriodEnded <-chan time.Time
	for {
		signal := syscall.SIGKILL
		select {
		case status := <-exited:
			return status
		case signal = <-j.signals:
		case <-stopRequested:
			signal, stopRequested, gracePeriodEnded = syscall.SIGTERM, nil, time.After(terminationGracePeriod)
		case <-gracePeriodEnded:
		case <-withdrawn:
			withdrawn = nil
		}
		if err := box.Signal(signal); err != nil {
			j.config.Logger.Debug("signal not delivered", "job", j.description.Id, "signal", signal, "error", err)
		}
	}
}

// forwardOutput copies a pipe to the log. After an error it closes the pipe, as a full disk would
// fail the program's own writes.
func (j *job) forwardOutput(pipe *os.File, stream gangpb.LogStream) {
	defer pipe.Close()
	output, buffer := &gangpb.LogRecord{Stream: stream}, make([]byte, 64<<10)
	for {
		length, readErr := pipe.Read(buffer)
		output.Data = buffer[:length]
		err := errors.Join(j.log.Append(output, readErr != nil), readErr)
		j.log.Publish(j.log.GetSize())
		if err != nil {
			if !errors.Is(err, io.EOF) {
				j.config.Logger.Warn("cannot log a batch job's output", "job", j.description.Id, "error", err)
			}
			return
		}
		output.Offset += uint64(length)
	}
}
