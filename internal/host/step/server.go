package step

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/runclock"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/step/slots"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

const (
	pollInterval = 10 * time.Millisecond
	// parallelDialCount bounds the threads that wait in connect.
	parallelDialCount = 16
	// terminationTimeout is how long tasks may run after SIGTERM, as ranks may.
	terminationTimeout = 30 * time.Second
)

// runClock times everything that kills a task, so that a pause or an outage uses up no timeout.
var runClock = runclock.NewFileClock(guest.GetTimingPath(0))

// server starts the tasks of one slot.
type server struct {
	timingPath string
	failureMu  sync.Mutex
	// hasKilledTask is set once a task has ended by a SIGKILL that was not from this server.
	hasKilledTask atomic.Bool
	termination   termination
	// flushRequests takes a channel, which is closed once the received signals are recorded.
	flushRequests chan chan struct{}
	// tasks has a key for each *task that has started and not ended.
	tasks sync.Map
	// stopped is closed when the connection from slot 0 has ended.
	stopped  chan struct{}
	stopOnce sync.Once
}

// runServer returns only with an error. script is the path and the arguments of the script, in slot 0.
func runServer(allocation Allocation, slot int, script []string) error {
	_ = unix.Close(mpienv.PMIDescriptor) // Steps have their own PMI sockets.
	// The job's signals reach every process, and are not meant for this one.
	signal.Notify(make(chan os.Signal, 1))

	s := &server{timingPath: guest.GetTimingPath(slot % allocation.SlotsPerNode), stopped: make(chan struct{})}
	s.watchTerminations()
	if _, err := listen(getServerAddress(allocation.Layout, slot), s.serve); err != nil {
		return fmt.Errorf("listen in slot %d: %w", slot, err)
	}
	var status syscall.WaitStatus
	if slot == 0 {
		var err error
		if status, err = s.runScript(allocation.Layout, script); err != nil {
			return err
		}
	} else {
		<-s.stopped
	}
	s.killLeftovers(allocation.Layout, slot)
	s.recordKills()
	return exitWithStatus(status)
}

func (s *server) serve(descriptor int) {
	conn := newConnection(descriptor)
	defer conn.close()
	var request taskRequest
	if conn.receive(&request) != nil {
		return
	}
	if request.Start == nil {
		_ = conn.receive(&request)
		s.stopOnce.Do(func() { close(s.stopped) })
		return
	}
	s.runTask(conn, request.Start)
}

// runScript returns the script's status once the job needs its slots no longer. That stops the other servers.
func (s *server) runScript(layout slots.Layout, script []string) (syscall.WaitStatus, error) {
	leases := &leaseServer{table: slots.NewTable(layout)}
	if _, err := listen(getNodeAddress(0, leasePort), leases.serve); err != nil {
		return 0, fmt.Errorf("listen for steps: %w", err)
	}
	conns, err := connectServers(layout)
	if err != nil {
		return 0, err
	}
	defer func() {
		for _, conn := range conns {
			conn.close()
		}
	}()
	pid, err := startProgram(script[0], script[1:], &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}})
	if err != nil {
		fmt.Fprintf(os.Stderr, "gang: cannot execute %s: %v\n", script[0], err)
		return syscall.WaitStatus(getStartExitCode(err) << 8), nil
	}
	status := waitForProcess(pid)
	s.flushTerminations()
	for stopwatch := runClock.StartStopwatch(); len(listSessionProcesses(os.Getpid())) > 1 || leases.hasSteps(); time.Sleep(pollInterval) {
		if stopwatch.GetElapsed() > leftoverTimeout && !s.termination.isActive() {
			fmt.Fprintln(os.Stderr, "gang: warning: the script left background processes, which were killed; end it with `wait` to let them finish")
			break
		}
	}
	return status, nil
}

// connectServers waits until the servers of all other slots listen.
func connectServers(layout slots.Layout) ([]*connection, error) {
	conns := make([]*connection, layout.SlotCount-1)
	var dialers errgroup.Group
	dialers.SetLimit(parallelDialCount)
	for index := range conns {
		dialers.Go(func() (err error) {
			address := getServerAddress(layout, index+1)
			for conns[index], err = dial(address); errors.Is(err, unix.ECONNREFUSED); conns[index], err = dial(address) {
				time.Sleep(pollInterval)
			}
			if err != nil {
				return fmt.Errorf("connect to slot %d: %w", index+1, err)
			}
			return conns[index].send(taskRequest{})
		})
	}
	return conns, dialers.Wait()
}

// killLeftovers kills the processes of this VM other than the init, the main process and the servers, as Slurm does at the end of a job.
// It first waits for those that may be handling SIGTERM.
func (s *server) killLeftovers(layout slots.Layout, slot int) {
	firstKeptPID, lastKeptPID := os.Getpid(), os.Getpid()
	if layout.SlotsPerNode > 1 {
		firstKeptPID = os.Getpid() - sandbox.GetMemberPID(0, slot%layout.SlotsPerNode)
		lastKeptPID = sandbox.GetMemberPID(firstKeptPID, layout.CountNodeSlots(slot/layout.SlotsPerNode)-1)
	}
	isLeftover := func(pid int) bool { return pid != 1 && (pid < firstKeptPID || pid > lastKeptPID) }
	for s.termination.isActive() && len(listProcesses(isLeftover)) > 0 {
		time.Sleep(pollInterval)
	}
	killProcesses(isLeftover)
}

// exitWithStatus ends this process as status describes, and returns only if that fails.
func exitWithStatus(status syscall.WaitStatus) error {
	if status.Signaled() {
		return sandbox.RaiseSignal(status.Signal())
	}
	os.Exit(status.ExitStatus())
	return nil
}
