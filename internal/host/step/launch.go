package step

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/host/step/launcher"
	"github.com/gang-cluster/gang/internal/protocol/pmipb"
	"github.com/gang-cluster/gang/internal/runtime/pmi"
)

// failureDelay lets the other tasks print their own errors and exit after one has failed.
const failureDelay = 500 * time.Millisecond

// maxQueuedSignalCount bounds the signals that wait in a launcher or for a task.
const maxQueuedSignalCount = 1024

// launch is one call of a launcher.
type launch struct {
	// name is that of the launcher, for messages.
	name       string
	allocation Allocation
	caller     launcher.Caller
	attributes processAttributes
	streams    [3]*os.File
	// signals includes notices, also those of the ignoredSignals that the launcher has inherited.
	signals        <-chan os.Signal
	ignoredSignals map[syscall.Signal]bool
}

func runLauncher(allocation Allocation, name string, dialect launcher.Dialect, arguments []string) (exitCode int, err error) {
	signals, ignoredSignals := make(chan os.Signal, maxQueuedSignalCount), map[syscall.Signal]bool{}
	for _, number := range forwardedSignals {
		if ignoredSignals[number] = signal.Ignored(number); !ignoredSignals[number] {
			signal.Notify(signals, number)
		}
		signal.Notify(signals, getNotice(number))
	}
	signal.Notify(signals, taskTerminationNotice)
	directory, err := os.Getwd()
	if err != nil {
		return 1, fmt.Errorf("get the working directory: %w", err)
	}
	l := &launch{
		name: name, allocation: allocation, attributes: readInheritedAttributes(),
		caller:  launcher.Caller{Layout: allocation.Layout, Directory: directory, Environment: os.Environ(), ReadFile: os.ReadFile},
		streams: [3]*os.File{os.Stdin, os.Stdout, os.Stderr}, signals: signals, ignoredSignals: ignoredSignals,
	}
	return l.run(dialect, arguments)
}

func (l *launch) printMessage(message string) {
	fmt.Fprintf(l.streams[2], "gang: %s: %s\n", l.name, message)
}

func (l *launch) run(dialect launcher.Dialect, arguments []string) (exitCode int, err error) {
	step, err := launcher.Parse(dialect, arguments, l.caller)
	if err != nil {
		return 1, err
	}
	if step.Reply != "" {
		_, err := fmt.Fprintln(l.streams[1], step.Reply)
		return 0, err
	}
	if cpuCount := step.Request.CPUsPerTask; cpuCount > l.allocation.CPUsPerSlot {
		l.printMessage(fmt.Sprintf("warning: each task has the %d CPUs of one slot; submit the job with -c %d to give it more", l.allocation.CPUsPerSlot, cpuCount))
	}
	if step.InputPath != "" {
		if l.streams[0], err = os.Open(step.InputPath); err != nil {
			return 1, err
		}
	}
	// A step that a task starts would wait for that task.
	step.Request.Overlaps = step.Request.Overlaps || launcher.GetVariable(l.caller.Environment, pmiAddressVariable) != ""
	conn, err := dial(getNodeAddress(0, leasePort))
	if err != nil {
		return 1, fmt.Errorf("the job's script has ended, so no step can start; end the script with `wait`: %w", err)
	}
	defer conn.close()
	var lease leaseReply
	granted := make(chan error, 1)
	go func() { granted <- errors.Join(conn.send(leaseRequest{step.Request}), conn.receive(&lease)) }()
	for isGranted := false; !isGranted; {
		select {
		case received := <-l.signals:
			if exitCode := l.getEarlyExitCode(received); exitCode != 0 {
				return exitCode, nil
			}
		case err := <-granted:
			if isGranted = true; err != nil {
				return 1, fmt.Errorf("the job's script ended before the step started: %w", err)
			}
		}
	}
	exitCode, err = l.runStep(newPlacedStep(step, lease, l.allocation, l.caller.Environment))
	// The server closes the connection once the slots are free, so the next step finds them.
	_, _ = conn.send(leaseRequest{}), conn.receive(&lease)
	return exitCode, err
}

// getEarlyExitCode returns 0 unless received ends a launcher that has started no task. Tasks that started later would miss it.
func (l *launch) getEarlyExitCode(received os.Signal) int {
	if number, _ := decodeNotice(received.(syscall.Signal)); !l.ignoredSignals[number] && received != taskTerminationNotice {
		return signalExitCodeBase + int(number)
	}
	return 0
}

// runningStep is the launcher's side of a step.
type runningStep struct {
	*launch
	ctx      context.Context
	conns    []*connection
	exchange *pmi.Exchange

	mu      sync.Mutex
	outcome outcome
	// failed is closed when outcome.isEnding is set.
	failed chan struct{}
}

func (l *launch) runStep(step *placedStep) (exitCode int, err error) {
	outputs, files, err := step.openOutputs(l.streams)
	defer func() {
		for _, file := range files {
			if closeError := file.Close(); closeError != nil && err == nil {
				exitCode, err = max(exitCode, 1), closeError
			}
		}
	}()
	if err != nil {
		return 1, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	r := &runningStep{
		launch: l, ctx: ctx, conns: make([]*connection, len(outputs)), exchange: pmi.NewExchange(len(outputs), nil),
		outcome: outcome{step: step.Step, report: l.printMessage}, failed: make(chan struct{}),
	}
	if err := r.connectServers(step.TaskSlots); err != nil {
		return 1, err
	}
	for len(l.signals) > 0 {
		if exitCode := l.getEarlyExitCode(<-l.signals); exitCode != 0 {
			return exitCode, nil
		}
	}
	var tasks sync.WaitGroup
	input := newInputChunk(nil, l.streams[0])
	for rank, spec := range step.buildTaskSpecs(l.attributes) {
		needsInput := make(chan struct{}, 1)
		if r.send(rank, taskRequest{Start: spec}); spec.HasInput {
			go r.feedInput(rank, input, needsInput)
		}
		tasks.Go(func() { r.serveTask(rank, outputs[rank], needsInput) })
	}
	go r.superviseTasks(step.Timeout)
	tasks.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outcome.exitCode, nil
}

func (r *runningStep) connectServers(taskSlots []int) error {
	var dialers errgroup.Group
	dialers.SetLimit(parallelDialCount)
	for rank, slot := range taskSlots {
		dialers.Go(func() (err error) {
			if r.conns[rank], err = dial(getServerAddress(r.allocation.Layout, slot)); err != nil {
				return fmt.Errorf("connect to slot %d: %w", slot, err)
			}
			return nil
		})
	}
	return dialers.Wait()
}

// send ignores a failure, which serveTask sees too unless the task has ended.
func (r *runningStep) send(rank int, request taskRequest) { _ = r.conns[rank].send(request) }

func (r *runningStep) updateOutcome(update func(*outcome)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasEnding := r.outcome.isEnding
	if update(&r.outcome); r.outcome.isEnding && !wasEnding {
		close(r.failed)
	}
}

func (r *runningStep) fail(format string, arguments ...any) {
	r.updateOutcome(func(o *outcome) { o.fail(1, fmt.Sprintf(format, arguments...)) })
}

// superviseTasks forwards signals, and kills the tasks of a step that has failed. Those that have got a signal to terminate
// may be saving their work, so they get more time.
func (r *runningStep) superviseTasks(timeout time.Duration) {
	var expired, killDue <-chan struct{}
	if timeout > 0 {
		expired = runClock.After(r.ctx, timeout)
	}
	for failed, killDelay := r.failed, failureDelay; ; {
		var number syscall.Signal
		var isNotice bool
		select {
		case <-r.ctx.Done():
			return
		case <-failed:
			failed, killDue = nil, runClock.After(r.ctx, killDelay)
			continue
		case received := <-r.signals:
			number, isNotice = decodeNotice(received.(syscall.Signal))
		case <-killDue:
			number, killDue = syscall.SIGKILL, nil
		case <-expired:
			number, expired = syscall.SIGTERM, nil
			r.fail("the step has reached its time limit of %v", timeout)
		}
		if isTermination(number) && killDelay != terminationTimeout {
			// The exit of a task can overtake the notice of its signal.
			if killDelay = terminationTimeout; killDue != nil && isNotice {
				killDue = runClock.After(r.ctx, killDelay)
			}
		}
		if isNotice {
			continue
		}
		for rank := range r.conns {
			r.send(rank, taskRequest{Signal: number})
		}
	}
}

func (r *runningStep) serveTask(rank int, outputs [2]*outputStream, needsInput chan<- struct{}) {
	defer r.conns[rank].close()
	defer close(needsInput)
	for isLast := false; !isLast; {
		var report taskReport
		err := r.conns[rank].receive(&report)
		switch isLast = report.IsLast || err != nil; {
		case isLast:
			err = errors.Join(err, outputs[0].flush(), outputs[1].flush())
		case report.Exit != nil:
			r.updateOutcome(func(o *outcome) { o.addExit(rank, report.Exit) })
		case report.Barrier != nil:
			r.updateOutcome((*outcome).addBarrier)
			go r.serveBarrier(rank, report.Barrier)
		case report.NeedsInput:
			needsInput <- struct{}{}
		default:
			err = outputs[report.StreamIndex].write(report.Output)
		}
		if err != nil {
			r.fail("pass on the output of task %d: %v", rank, err)
		}
	}
}

func (r *runningStep) serveBarrier(rank int, message *barrierMessage) {
	request := &pmipb.BarrierRequest{}
	err := proto.Unmarshal(message.Encoded, request)
	var response *pmipb.BarrierResponse
	if err == nil {
		response, err = r.exchange.Barrier(r.ctx, request)
	}
	if err == nil {
		message.Encoded, err = proto.Marshal(response)
	}
	if err == nil {
		r.send(rank, taskRequest{Barrier: message})
	} else if r.ctx.Err() == nil {
		r.fail("task %d: %v", rank, err)
	}
}

// feedInput sends the successors of chunk.
func (r *runningStep) feedInput(rank int, chunk *inputChunk, needsInput <-chan struct{}) {
	for chunk = chunk.readNext(); chunk != nil; chunk = chunk.readNext() {
		r.send(rank, taskRequest{Input: chunk.data})
		if _, isOpen := <-needsInput; !isOpen {
			return
		}
	}
	r.send(rank, taskRequest{EndsInput: true})
}
