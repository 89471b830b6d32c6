package step

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/runclock"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/signalpacing"
)

const (
	// pipeBytes is the capacity of a pipe. A read of that size never splits what was written at once.
	pipeBytes = 64 << 10
	// leftoverTimeout lets a "tee" write the last lines of a task or a script that has exited.
	leftoverTimeout = time.Second
)

// task is a server's side of one task, which leads a session.
type task struct {
	// ctx ends with the task's connection.
	ctx     context.Context
	conn    *connection
	pid     int
	pmi     *taskPMI
	input   *os.File
	outputs [2]*os.File
	// isDone is set once the task has exited and its streams are closed. What it has left is then not killed.
	isDone atomic.Bool
	// isKilled is set once this server has sent SIGKILL.
	isKilled atomic.Bool
	// signals are those from the launcher that deliverSignals has not sent yet.
	signals     chan syscall.Signal
	termination termination
}

// runTask returns when the task has ended and the launcher has closed conn.
func (s *server) runTask(conn *connection, spec *taskSpec) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	t := &task{ctx: ctx, conn: conn, signals: make(chan syscall.Signal, maxQueuedSignalCount)}
	defer t.close()
	s.tasks.Store(t, nil)
	defer s.tasks.Delete(t)
	startError := t.start(spec)
	t.isDone.Store(startError != nil)
	disconnected := make(chan struct{})
	go func() {
		defer close(disconnected)
		t.serveRequests()
	}()
	if startError != nil {
		t.report(taskReport{Exit: &taskExit{Code: getStartExitCode(startError), StartError: fmt.Sprintf("cannot execute %s: %v", spec.Arguments[0], startError)}})
	} else {
		go t.deliverSignals()
		t.wait(s, spec)
		guest.WithdrawTimings(s.timingPath)
	}
	t.report(taskReport{IsLast: true})
	<-disconnected
}

// report ignores a failure, after which serveRequests kills the task.
func (t *task) report(report taskReport) { _ = t.conn.send(report) }

func (t *task) start(spec *taskSpec) (err error) {
	path, err := findProgram(spec.Arguments[0], spec.SearchPath, spec.Directory)
	if err != nil {
		return err
	}
	const closed = ^uintptr(0)
	files := make([]uintptr, mpienv.PMIDescriptor+1)
	for index := range files {
		files[index] = closed
	}
	defer func() {
		for _, file := range files {
			if file != closed {
				_ = unix.Close(int(file))
			}
		}
	}()
	for descriptor, ownEnd := range []**os.File{&t.input, &t.outputs[0], &t.outputs[1]} {
		if *ownEnd, files[descriptor], err = openPipe(descriptor == 0); err != nil {
			return err
		}
	}
	if !spec.HasInput {
		_ = t.input.Close()
	}
	if t.pmi, files[mpienv.PMIDescriptor], err = startPMI(t.conn, spec); err != nil {
		return err
	}
	attributes := &syscall.ProcAttr{Dir: spec.Directory, Env: spec.Environment, Files: files, Sys: &syscall.SysProcAttr{Setsid: true}}
	spec.Attributes.runWith(func() { t.pid, err = startProgram(path, spec.Arguments, attributes) })
	return err
}

// openPipe returns a pipe whose end for the task blocks. After an error, that end is no descriptor.
func openPipe(isTaskReader bool) (ownEnd *os.File, taskEnd uintptr, err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, ^uintptr(0), err
	}
	if isTaskReader {
		ends[0], ends[1] = ends[1], ends[0]
	}
	err = unix.SetNonblock(ends[0], true)
	return os.NewFile(uintptr(ends[0]), "pipe"), uintptr(ends[1]), err
}

func (t *task) serveRequests() {
	defer t.kill()
	defer close(t.signals)
	for {
		var request taskRequest
		if t.conn.receive(&request) != nil {
			return
		}
		switch {
		case t.isDone.Load():
		case request.Signal == unix.SIGKILL:
			t.kill()
		case request.Signal != 0:
			select {
			case t.signals <- request.Signal:
			default: // It merges with the waiting ones, so that a flood does not delay SIGKILL.
			}
		case request.Barrier != nil:
			t.pmi.receiveResponse(request.Barrier)
		case request.EndsInput:
			_ = t.input.Close()
		default:
			go func() {
				if _, err := t.input.Write(request.Input); err == nil {
					t.report(taskReport{NeedsInput: true})
				}
			}()
		}
	}
}

// deliverSignals keeps apart the signals that arrive together, as after an outage.
func (t *task) deliverSignals() {
	var pacer signalpacing.Pacer
	listPIDs := func() []int { return ListTaskProcesses(t.pid, listAllProcesses()) }
	for signal := range t.signals {
		for !t.isDone.Load() && !pacer.Admit(signal, runClock, listPIDs) {
			time.Sleep(signalpacing.MinInterval)
		}
		if t.isDone.Load() {
			return
		}
		if signal == unix.SIGTERM {
			t.termination.begin()
		}
		pids := listPIDs()
		signalEach(pids, pids, signal)
	}
}

func (t *task) kill() {
	if t.isDone.Load() {
		return
	}
	t.isKilled.Store(true)
	_ = unix.Kill(-t.pid, unix.SIGKILL) // All may have exited.
	killProcesses(func(pid int) bool { return isInSession(pid, t.pid) })
	// A process that has left the session may keep the streams open.
	runClock.AfterFunc(t.ctx, leftoverTimeout, func() {
		for _, output := range t.outputs {
			_ = output.SetReadDeadline(time.Now())
		}
	})
}

// wait reports a failure at once. A success counts only when the streams are closed, because MPI may run in the background.
func (t *task) wait(s *server, spec *taskSpec) {
	var forwarders sync.WaitGroup
	for index := range t.outputs {
		forwarders.Go(func() { t.forwardOutput(index, spec.openSlotOutput(index)) })
	}
	streamsClosed := make(chan struct{})
	go func() {
		forwarders.Wait()
		close(streamsClosed)
	}()
	status := s.reapTask(t.pid)
	if isKillStatus(status) && !t.isKilled.Load() {
		s.hasKilledTask.Store(true)
	}
	if status != 0 {
		t.report(taskReport{Exit: t.pmi.describeExit(status)})
	}
	if spec.KillsLeftovers {
		s.flushTerminations()
		t.waitForLeftovers(streamsClosed)
		t.kill()
	}
	<-streamsClosed
	t.isDone.Store(true)
	if status == 0 {
		t.report(taskReport{Exit: t.pmi.describeExit(status)})
	}
}

// waitForLeftovers follows the exit of the task's first process, which may be a wrapper that SIGTERM has ended at once.
func (t *task) waitForLeftovers(streamsClosed <-chan struct{}) {
	hasOpenStreams := true
	for stopwatch := runClock.StartStopwatch(); ; {
		select {
		case <-streamsClosed:
			streamsClosed, hasOpenStreams = nil, false
		case <-time.After(runclock.PollInterval):
		}
		isTerminating := t.termination.isActive() && (hasOpenStreams || len(listSessionProcesses(t.pid)) > 0)
		if !isTerminating && (!hasOpenStreams || stopwatch.GetElapsed() >= leftoverTimeout) {
			return
		}
	}
}

// forwardOutput writes to slotOutput, unless it is nil.
func (t *task) forwardOutput(index int, slotOutput *outputStream) {
	pipe, buffer := t.outputs[index], make([]byte, pipeBytes)
	for isLast := false; !isLast; {
		count, err := pipe.Read(buffer)
		if isLast = err != nil; errors.Is(err, os.ErrDeadlineExceeded) {
			if raw, err := pipe.SyscallConn(); err == nil {
				_ = raw.Control(func(descriptor uintptr) { count, _ = unix.Read(int(descriptor), buffer) })
			}
		}
		if count > 0 && slotOutput != nil {
			_ = slotOutput.write(buffer[:count]) // The agent reads the slot's streams until the incarnation ends.
		} else if count > 0 {
			t.report(taskReport{StreamIndex: index, Output: buffer[:count]})
		}
	}
	if slotOutput != nil {
		_ = slotOutput.flush() // As above.
	}
}

func (t *task) close() {
	_, _, _ = t.input.Close(), t.outputs[0].Close(), t.outputs[1].Close() // Each may be nil or closed.
	if t.pmi != nil {
		t.pmi.close()
	}
}
