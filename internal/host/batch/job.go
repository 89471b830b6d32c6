package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/joblog"
)

const logDirectoryName = "log"

// errCommandFailed is the subject of a sandbox.Leftovers.Failure.
var errCommandFailed = errors.New("the command")

type job struct {
	config      *Config
	description *gangpb.Job
	directory   string
	// ctx ends when the job is withdrawn from the host.
	ctx    context.Context
	cancel context.CancelFunc
	// directoryCtx also ends, with cancelDirectory, when the job directory can no longer be served.
	directoryCtx    context.Context
	cancelDirectory context.CancelCauseFunc
	savePermit      *semaphore.Weighted
	// group is set while the program runs.
	group atomic.Pointer[zone.BatchGroup]
	// log is nil if opening it failed with logErr.
	log      *joblog.Log
	logErr   error
	admitLog diskspace.AdmitFunc
	// streamOffsets is indexed by gangpb.LogStream.
	streamOffsets [2]uint64
	signals       chan syscall.Signal
	// killRequests holds the cause of the first request.
	killRequests chan error
	// stopRequested is closed when stopRequest is set, and ended when the program has ended.
	stopRequest   atomic.Pointer[gangpb.JobResult]
	stopRequested chan struct{}
	ended         chan struct{}
	openStdin     func() (*os.File, error)
}

func (r *Runner) newJob(description *gangpb.Job) *job {
	j := &job{
		config: &r.config, description: description, directory: filepath.Join(r.config.Directory, description.Id),
		savePermit: r.savePermit, admitLog: diskspace.NewGuard(r.config.Directory, diskspace.Batch), killRequests: make(chan error, 1),
		signals: make(chan syscall.Signal), stopRequested: make(chan struct{}), ended: make(chan struct{}),
	}
	j.ctx, j.cancel = context.WithCancel(context.Background())
	j.directoryCtx, j.cancelDirectory = context.WithCancelCause(j.ctx)
	j.log, j.logErr = joblog.Open(j.ctx, filepath.Join(j.directory, logDirectoryName), nil)
	return j
}

func (j *job) requestStop(result *gangpb.JobResult) {
	if j.stopRequest.Swap(result) == nil {
		close(j.stopRequested)
	}
	if result.IsForced {
		j.kill(errors.New("a forced cancellation"))
	}
}

// kill ends the program, and fails the job because of cause. Its output is still saved.
func (j *job) kill(cause error) {
	select {
	case j.killRequests <- cause:
	default:
	}
}

func (j *job) run() {
	defer j.cancelDirectory(nil)
	directory, err := j.openDirectory()
	defer func() {
		if err := directory.close(); err != nil {
			j.config.Logger.Warn("cannot remove a batch job's directory", "job", j.description.Id, "error", err)
		}
	}()
	if j.log != nil {
		defer j.log.Close()
	}
	if err = cmp.Or(j.logErr, err); err != nil {
		close(j.ended)
		j.config.OnEnd(j.ctx, j.description, j.buildResult(ending{}, err))
		return
	}
	// A process that waits for a request to the job directory cannot be killed.
	defer context.AfterFunc(j.directoryCtx, directory.mount.Disconnect)()
	j.openStdin = directory.openStdin
	result := j.buildResult(j.runInZone(directory))
	close(j.ended)
	if result.GetCause().GetMissingPath() != "" {
		// The command has not run, so the leader may start it elsewhere.
		j.config.OnEnd(j.ctx, j.description, result)
		return
	}
	err = j.writeOutput(directory, func(output Output) error { return j.config.Commit(j.ctx, j.description, output, result) })
	if err != nil {
		j.config.OnEnd(j.ctx, j.description, j.describeLostOutput(result, cmp.Or(context.Cause(j.directoryCtx), err)))
	} else if err := os.RemoveAll(j.directory); err != nil {
		j.config.Logger.Warn("cannot remove a batch job's log", "job", j.description.Id, "error", err)
	}
}

// ending is how the program ended.
type ending struct {
	status       sandbox.ExitStatus
	cpuTime      time.Duration
	wasOOMKilled bool
}

func (j *job) buildResult(end ending, err error) *gangpb.JobResult {
	result := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1}
	switch {
	case j.stopRequest.Load() != nil:
		result = j.stopRequest.Load()
	case errors.Is(err, errCommandFailed):
		result.Reason, result.Cause = err.Error(), &gangpb.Cause{Kind: gangpb.CauseRankFailed}
	case err != nil:
		result.Reason = fmt.Sprintf("host %s: %v", j.config.HostName, err)
		result.Cause = j.buildHostCause(err)
		if errors.Is(err, sandbox.ErrCannotExecute) {
			result.Cause = &gangpb.Cause{Kind: gangpb.CauseCannotRun}
			result.ExitCode = guestenv.GetLaunchExitCode(err)
		}
	default:
		code, description := guestenv.DescribeExit(end.status)
		result.ExitCode, result.Reason = code, fmt.Sprintf("the command %s after %v of CPU time", description, end.cpuTime.Round(time.Millisecond))
		if end.wasOOMKilled {
			result.ExitCode = cmp.Or(code, 1)
			result.Reason += fmt.Sprintf(": the kernel killed a process of it, because host %s had no more memory for batch jobs", j.config.HostName)
		}
		if result.ExitCode == 0 {
			result.State = gangpb.JobState_JOB_STATE_SUCCEEDED
		} else {
			result.Cause = &gangpb.Cause{Kind: gangpb.CauseRankFailed}
		}
	}
	return result
}

func (j *job) buildHostCause(err error) *gangpb.Cause {
	if cause := guestenv.FindMissingMountCause(err, j.config.HostName); cause != nil {
		return cause
	}
	if errors.Is(err, syscall.ENOSPC) {
		return &gangpb.Cause{Kind: gangpb.CauseDiskFull, Host: j.config.HostName}
	}
	return &gangpb.Cause{Kind: gangpb.CauseHostError, Host: j.config.HostName}
}

// describeLostOutput returns the result of a job whose output cannot be saved, which never succeeds.
func (j *job) describeLostOutput(result *gangpb.JobResult, cause error) *gangpb.JobResult {
	result = proto.CloneOf(result)
	if result.State == gangpb.JobState_JOB_STATE_SUCCEEDED {
		result.State, result.ExitCode, result.Cause = gangpb.JobState_JOB_STATE_FAILED, 1, j.buildHostCause(cause)
	}
	result.Reason += fmt.Sprintf("; its files could not be saved: %v", cause)
	return result
}

func (j *job) runInZone(directory *jobDirectory) (end ending, err error) {
	group, err := j.config.Zones.NewBatchGroup(j.description.Id)
	if err != nil {
		return end, err
	}
	defer group.Release()
	group.SetDemand(int(j.description.Spec.BatchCpuCount), j.description.Spec.BatchMemoryBytes)
	j.group.Store(group)
	defer j.group.Store(nil)
	config, err := guestenv.BuildSandboxConfig(j.description, directory.mountPath, j.config.HiddenPaths)
	if err != nil {
		return end, err
	}
	config.Hostname, config.Attach = j.config.HostName, group.Attach
	config.NotifySyscalls = listNotifiedSyscalls(j.description)
	if j.description.HasOutboundDestinations() {
		config.Address = vnet.GetRankAddress(0) // Without one, getaddrinfo with AI_ADDRCONFIG finds no IPv4 address.
	}
	end.status, err = j.runInSandbox(config, directory.mount)
	end.cpuTime, end.wasOOMKilled = group.GetCPUTime(), group.WasOOMKilled()
	return end, err
}

func (j *job) runInSandbox(config sandbox.Config, mount *jobfs.Mount) (status sandbox.ExitStatus, err error) {
	var forwarders sync.WaitGroup
	defer forwarders.Wait()
	box, err := sandbox.Start(j.ctx, config)
	if err != nil {
		return status, err
	}
	defer box.Kill()
	outbound, closeOutbound := j.openOutbound()
	defer closeOutbound()
	if listener := box.GetListener(); listener != nil {
		ctx, cancel := context.WithCancel(j.ctx)
		defer cancel()
		go func() {
			if err := vnet.ServeCalls(ctx, listener, j.newCallHandler(box, mount, outbound)); err != nil && ctx.Err() == nil {
				j.kill(fmt.Errorf("serve the command's system calls: %w", err))
			}
		}()
	}
	pid, err := j.startProgram(box, &forwarders)
	if err != nil {
		return status, err
	}
	go func() {
		forwarders.Wait()
		box.ReportStreamsClosed()
	}()
	go j.config.OnStart(j.ctx, j.description, pid)
	status, err = j.superviseProgram(box)
	j.flushOutbound(outbound)
	forwarders.Wait()
	warnings := []byte(guestenv.FormatWarnings("the command", box.GetLeftovers()))
	err = cmp.Or(err, j.appendOutput(gangpb.LogStream_LOG_STREAM_STDERR, warnings, true))
	select {
	case cause := <-j.killRequests:
		err = cmp.Or(err, cause)
	default:
	}
	if path := box.GetLeftovers().LostMount; path != "" {
		err = cmp.Or(err, fmt.Errorf("%w may have read other files than its own, because %s was renamed, replaced or removed on the host", errCommandFailed, path))
	}
	if failure := box.GetLeftovers().Failure; failure != "" {
		err = cmp.Or(err, fmt.Errorf("%w %s", errCommandFailed, failure))
	}
	return status, err
}

func (j *job) startProgram(box *sandbox.Sandbox, forwarders *sync.WaitGroup) (pid int, err error) {
	stdin, err := j.openStdin()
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
	return box.Run(j.ctx, guestenv.BuildCommand(spec, spec.Programs[0], spec.Environment, files))
}

// superviseProgram passes signals and requests on to the program until it exits. It returns the cause
// of a kill, if there was one.
func (j *job) superviseProgram(box *sandbox.Sandbox) (status sandbox.ExitStatus, cause error) {
	exited := make(chan sandbox.ExitStatus, 1)
	go func() { exited <- box.Wait() }()
	stopRequested := j.stopRequested
	var gracePeriodEnded <-chan time.Time
	for {
		var signal syscall.Signal
		select {
		case status := <-exited:
			return status, nil
		case signal = <-j.signals:
		case <-stopRequested:
			signal, stopRequested, gracePeriodEnded = syscall.SIGTERM, nil, time.After(j.config.GracePeriod)
		case <-gracePeriodEnded:
		case <-j.directoryCtx.Done():
		case cause = <-j.killRequests:
		}
		if signal == 0 {
			box.Stop()
			return <-exited, cause
		}
		if err := box.Signal(signal); err != nil {
			j.config.Logger.Debug("signal not delivered", "job", j.description.Id, "signal", signal, "error", err)
		}
	}
}

// forwardOutput copies a pipe to the log. An error kills the job.
func (j *job) forwardOutput(pipe *os.File, stream gangpb.LogStream) {
	defer pipe.Close()
	buffer := make([]byte, 64<<10)
	for isEnd := false; !isEnd; {
		length, readErr := pipe.Read(buffer)
		j.admitIO(length)
		spaceErr := j.admitLog(length, j.log.GetUnsavedBytes)
		isEnd = readErr != nil || spaceErr != nil
		if err := cmp.Or(spaceErr, j.appendOutput(stream, buffer[:length], isEnd)); err != nil {
			j.kill(fmt.Errorf("append to the job's log: %w", err))
			return
		}
	}
}

// appendOutput is called by one goroutine at a time for each stream.
func (j *job) appendOutput(stream gangpb.LogStream, data []byte, isEnd bool) error {
	if err := j.log.Append(&gangpb.LogRecord{Stream: stream, Offset: j.streamOffsets[stream], Data: data}, isEnd); err != nil {
		return err
	}
	j.streamOffsets[stream] += uint64(len(data))
	j.log.Publish(j.log.GetSize())
	return nil
}
