package sandbox

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// initName is argument 0 of the init.
	initName          = "gang-sandbox-init"
	controlDescriptor = 3
	// spareThreadCount exceeds the threads that the init can occupy besides the main thread: two for
	// os/signal, the receiver, the sender, two that maintain the mounts, the network poller and one that looks for work.
	spareThreadCount = 10
)

// initEnvironment keeps the Go runtime of the init small and free of signals.
var initEnvironment = []string{"GOMAXPROCS=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1"}

// init turns the process into a launcher or an init, if it was started as one, and then never returns.
// Here the goroutine is on the main thread for certain, and the initializers of later packages do
// not run. One of them, in etcd, dumps the routing table, which is slow while namespaces are created.
func init() {
	if len(os.Args) == 4 && os.Args[0] == launcherName {
		runLauncher(os.Args[1], os.Args[2], os.Args[3])
		unix.Exit(0)
	}
	if len(os.Args) != 1 || os.Args[0] != initName || os.Getpid() != 1 {
		return
	}
	runtime.LockOSThread()
	if err := runInit(); err != nil && !errors.Is(err, ErrExited) {
		fmt.Fprintf(os.Stderr, "%s: %v\n", initName, err)
	}
	unix.Exit(0)
}

// initProcess is the state of the init. It is used only by the main thread, which carries the
// seccomp filter.
type initProcess struct {
	control          *connection
	requests         <-chan receivedRequest
	workingDirectory string
	clocks           *timeNamespaces
	ending           ending
	view             *view
	// isMember holds the guest PIDs whose exits are still to be reported.
	isMember map[int]bool
}

type receivedRequest struct {
	request
	attachments
}

func runInit() error {
	control, err := newConnection(controlDescriptor)
	if err != nil {
		return err
	}
	requests := make(chan receivedRequest)
	go receiveRequests(control, requests)
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, unix.SIGCHLD)

	process := &initProcess{control: control, requests: requests, isMember: map[int]bool{}}
	for ending := &process.ending; ; {
		select {
		case received := <-requests:
			attached, err := process.handleRequest(received)
			closeFiles(received.files)
			message := newReply(err)
			if received.Setup != nil && err == nil {
				process.view.addToReply(&message, &attached)
			}
			if received.View != nil && received.View.RepairsMounts {
				message.Leftovers.LostMount = process.view.repairAndFindLostMount(false)
				go collectGarbageIfDue()
			}
			if err := process.sendReply(message, attached); err != nil {
				return err
			}
		case <-childExits:
			statuses, hasChildren := reapChildren()
			if err := process.reportMemberExits(statuses); err != nil {
				return err
			}
			if ending.handleChildSignal(statuses, hasChildren) {
				return process.sendReply(ending.buildReply(), attachments{})
			}
		case <-ending.timeout:
			if ending.handleTimeout() {
				return process.sendReply(ending.buildReply(), attachments{})
			}
			if err := process.sendTimerQuery(); err != nil {
				return err
			}
		}
	}
}

// receiveRequests ends the init when the control socket closes, even if the main thread is blocked.
// PR_SET_PDEATHSIG cannot do this: it fires when the parent thread exits, not the parent process.
func receiveRequests(control *connection, requests chan<- receivedRequest) {
	for {
		var message request
		attached, err := control.receive(&message)
		if err != nil {
			unix.Exit(0)
		}
		requests <- receivedRequest{message, attached}
	}
}

// sendReply sends from another thread, because the filter may route sendmsg to the listener.
func (p *initProcess) sendReply(message reply, attached attachments) error {
	defer closeFiles(attached.files)
	result := make(chan error)
	go func() { result <- p.control.send(message, attached) }()
	return <-result
}

func (p *initProcess) handleRequest(received receivedRequest) (attachments, error) {
	switch {
	case received.Setup != nil:
		files, err := p.setUp(received.Setup, received.files)
		return attachments{files: files}, err
	case received.Spawn != nil:
		if err := p.spawn(received.Spawn, received.files); err != nil {
			return attachments{}, err
		}
		return attachments{pid: received.Spawn.GuestPID}, nil
	case received.Watch != nil:
		p.ending.isRestoring = false
		return attachments{}, p.watchMembers(received.Watch.Indexes)
	case received.View != nil:
		return attachments{}, p.view.handleRequest(received.View, received.files)
	case received.Freeze != nil:
		p.ending.handleFreezeReport(received.Freeze.IsFrozen)
		return attachments{}, nil
	case received.Timers != nil:
		p.ending.handleTimerReport(*received.Timers)
		return attachments{}, nil
	case received.StreamsClosed:
		p.ending.handleClosedStreams()
		return attachments{}, nil
	default:
		if received.Signal == unix.SIGTERM {
			p.ending.terminations[received.GroupID] = p.ending.clock.StartStopwatch()
		}
		return attachments{}, unix.Kill(-received.GroupID, received.Signal)
	}
}

// setUp configures the namespaces and returns the seccomp listener, if there is one. homeMounts is the result of cloneHomeMount.
func (p *initProcess) setUp(setup *setupRequest, homeMounts []*os.File) ([]*os.File, error) {
	config := &setup.Config
	p.workingDirectory = config.WorkingDirectory
	p.ending = newEnding(*config)
	unix.Umask(0o022)
	if err := unix.CloseRange(controlDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return nil, fmt.Errorf("mark inherited descriptors close-on-exec: %w", err)
	}
	var err error
	if p.clocks, err = openTimeNamespaces(); err != nil {
		return nil, err
	}
	if err := p.clocks.create(clockShift{}); err != nil {
		return nil, err
	}
	if err := configureNetwork(config); err != nil {
		return nil, err
	}
	if err := restrictNamespaces(config.MainPID); err != nil {
		return nil, err
	}
	sources, err := openSourcesAndAssumeIdentity(setup, homeMounts)
	if err != nil {
		return nil, err
	}
	if setup.OffersTrustedOverlay {
		sources.requestTrustedOverlay = p.requestTrustedOverlay
	}
	if p.view, err = buildRoot(sources); err != nil {
		return nil, err
	}
	p.ending.view = p.view
	if err := errors.Join(p.view.startWatching(), forbidPrivilegeGain(), restrictWrites(config, p.view.listStableWritablePaths())); err != nil {
		return nil, err
	}
	if err := ignoreSignals(); err != nil {
		return nil, err
	}
	return installFilter(slices.Concat(listRules(config), listTranslationRules(config.TranslatedSyscalls)), config.NotifySyscalls)
}

// restrictNamespaces forbids nested user namespaces, which a seccomp filter cannot do for clone3,
// and separates the PIDs of guests from those of the init's threads.
func restrictNamespaces(mainPID int) error {
	if err := writeSysctl("user/max_user_namespaces", "0"); err != nil {
		return err
	}
	startSpareThreads()
	return writeSysctl("kernel/ns_last_pid", strconv.Itoa(mainPID))
}

func writeSysctl(name, value string) error {
	return os.WriteFile("/proc/sys/"+name, []byte(value), 0)
}

// startSpareThreads leaves idle threads in the Go runtime. A thread that it started later would
// take a PID that a restored guest may need.
func startSpareThreads() {
	var locked, released sync.WaitGroup
	locked.Add(spareThreadCount)
	for range spareThreadCount {
		released.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	released.Wait()
}

// ignoreSignals removes the handlers of the Go runtime, with which a guest could end the init. The
// kernel itself discards SIGKILL and SIGSTOP that come from inside the namespace.
func ignoreSignals() error {
	for _, number := range listCatchableSignals() {
		if number == unix.SIGCHLD {
			continue
		}
		if err := setSignalAction(number, &signalAction{handler: signalIgnore}); err != nil {
			return fmt.Errorf("ignore signal %d: %w", number, err)
		}
	}
	return nil
}

// reapChildren returns the statuses of the exited children by PID, and whether any child remains.
func reapChildren() (statuses map[int]ExitStatus, hasChildren bool) {
	statuses = map[int]ExitStatus{}
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, unix.WNOHANG|unix.WALL, nil)
		switch {
		case err != nil || pid == 0:
			return statuses, err == nil
		case status.Exited():
			statuses[pid] = ExitStatus{Code: status.ExitStatus()}
		case status.Signaled():
			statuses[pid] = ExitStatus{Signal: status.Signal()}
		}
	}
}
