// Package sandbox runs an unmodified process tree in its own user, PID, mount, network, IPC, UTS
// and time namespaces, with a private root directory, a seccomp filter and no privileges.
//
// Start executes the calling binary again as PID 1 of the new namespaces. This init builds the
// root directory, starts guest processes on request and reaps orphans. It holds no guest state and
// is not part of a checkpoint.
//
// Invariants:
//   - Only the init resolves mount sources and guest paths. The caller may serve one of them with
//     FUSE, and would hang if it were killed while it waited for its own reply.
//   - The init exits when the guest has ended (see ending.go) or the control socket closes, and the kernel then
//     kills every other process of the PID namespace.
//   - Every guest process descends from one thread of the init, so all share one seccomp listener.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const namespaceFlags = unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNS |
	unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS

const (
	stopTimeout = 5 * time.Second
	// allProcesses is the group ID with which kill selects every process but the init.
	allProcesses = 1
)

// startPermits bounds concurrent starts. They take turns on the kernel's network lock anyway, and a
// long queue there delays every other network operation of the machine.
var startPermits = semaphore.NewWeighted(8)

// startPermitTimeout keeps the starts that wait for a stalled mount from blocking all others.
const startPermitTimeout = 2 * time.Second

// Sandbox is a running sandbox. It is safe for concurrent use.
type Sandbox struct {
	init         *os.Process
	control      *connection
	identity     identity
	hasGroups    bool // The init has the guest's supplementary groups, and not the caller's.
	mainPID      int
	listener     *os.File
	view         callerView
	onMemberExit func(index int, status ExitStatus)
	timerCheck   atomic.Pointer[func(guestTIDs []int) bool]

	callMu  sync.Mutex         // Held from a request until its reply.
	replies chan receivedReply // Closed once the init can send no more.

	exited    chan struct{} // Closed after waitForInit.
	status    ExitStatus    // Valid once exited is closed.
	leftovers Leftovers     // Valid once exited is closed.
}

type receivedReply struct {
	reply
	attachments
}

// Start creates a sandbox without a main process. It lives until that process exits, Kill is
// called or the calling process dies. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Sandbox, error) {
	config.MainPID = max(config.MainPID, MainPID)
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	if err := startPermits.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	releasePermit := sync.OnceFunc(func() { startPermits.Release(1) })
	defer releasePermit()
	defer time.AfterFunc(startPermitTimeout, releasePermit).Stop()
	sandbox, err := startInit(config)
	if err != nil {
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	if err := sandbox.configure(ctx, config); err != nil {
		sandbox.Kill()
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	return sandbox, nil
}

func startInit(config Config) (*Sandbox, error) {
	uid, gid := config.UID, config.GID
	identity, err := selectIdentity(uid, gid)
	if err != nil {
		return nil, err
	}
	groups, err := identity.selectGroups(config.SupplementaryGIDs)
	if err != nil {
		return nil, err
	}
	control, initEnd, err := newConnectionPair()
	if err != nil {
		return nil, err
	}
	defer initEnd.Close()
	process, err := launchInit(uid, gid, groups, config.OwnDirectory, initEnd)
	if err != nil {
		control.close()
		return nil, fmt.Errorf("create namespaces for UID %d and GID %d: %w", uid, gid, err)
	}
	sandbox := &Sandbox{
		init: process, control: control, identity: identity, hasGroups: len(groups) > 0, mainPID: config.MainPID, onMemberExit: config.OnMemberExit,
		replies: make(chan receivedReply, 1), exited: make(chan struct{}),
	}
	go sandbox.receiveReplies()
	return sandbox, nil
}

func (s *Sandbox) configure(ctx context.Context, config Config) error {
	sockets, err := listHostSockets()
	if err != nil {
		return err
	}
	setup := setupRequest{Config: config, HostSockets: sockets, KnownPipes: findRecentPipeList(config.ViewKey), DropGroups: s.identity.canSetGroups && !s.hasGroups}
	setup.OffersTrustedOverlay = needsTrustedOverlay()
	homeMounts := cloneHomeMount(ctx, &config)
	received, err := s.call(ctx, request{Setup: &setup}, homeMounts)
	closeFiles(homeMounts)
	if err == nil && received.NeedsOverlay {
		received, err = s.supplyTrustedOverlay(ctx, &config)
	}
	if err != nil {
		return err
	}
	rememberPipeList(config.ViewKey, received.FoundPipes)
	received.files = s.adoptView(config, received)
	if config.Attach != nil {
		if err := config.Attach(s.GetInitPID()); err != nil {
			closeFiles(received.files)
			return fmt.Errorf("attach PID %d: %w", s.GetInitPID(), err)
		}
	}
	if len(received.files) > 0 {
		s.listener = received.files[0]
	}
	return nil
}

// receiveReplies runs until the init exits, and then reaps it.
func (s *Sandbox) receiveReplies() {
	s.status = ExitStatus{Signal: unix.SIGKILL}
	for {
		var message reply
		attached, err := s.control.receive(&message)
		if err != nil {
			break
		}
		if message.Exit != nil {
			s.status, s.leftovers = *message.Exit, message.Leftovers
			break
		}
		if exit := message.MemberExit; exit != nil {
			s.onMemberExit(exit.Index, exit.Status)
			continue
		}
		if message.TimerQuery != nil {
			go s.answerTimerQuery(*message.TimerQuery)
			continue
		}
		s.replies <- receivedReply{message, attached}
	}
	s.control.close()
	close(s.replies)
	s.waitForInit()
	close(s.exited)
}

// call sends a request and returns its reply. If ctx ends first, the sandbox is
// killed, because the outcome of the request is unknown. It never waits for s.exited: the caller may
// be the tracer of a guest process, which must reap it before the init can be reaped.
func (s *Sandbox) call(ctx context.Context, message request, files []*os.File) (receivedReply, error) {
	s.callMu.Lock()
	defer s.callMu.Unlock()
	if err := ctx.Err(); err != nil {
		return receivedReply{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = s.init.Kill() })()
	if err := s.control.send(message, attachments{files: files}); err != nil {
		return receivedReply{}, errors.Join(ctx.Err(), err)
	}
	received, isOpen := <-s.replies
	if !isOpen {
		return receivedReply{}, errors.Join(ctx.Err(), ErrExited)
	}
	return received, received.getError()
}

// Run starts the main process, as leader of a new session, and returns its host PID.
func (s *Sandbox) Run(ctx context.Context, command Command) (hostPID int, err error) {
	if command.StdinPath != "" {
		stdin, err := os.Open(fmt.Sprintf("/proc/%d/root%s", s.GetInitPID(), command.StdinPath))
		if err != nil {
			return 0, err
		}
		defer stdin.Close()
		command.Files = append([]*os.File{stdin}, command.Files[1:]...)
	}
	return s.startCommand(ctx, s.mainPID, command)
}

func (s *Sandbox) startCommand(ctx context.Context, guestPID int, command Command) (hostPID int, err error) {
	for _, file := range command.Files {
		if err := s.GrantPipe(file); err != nil {
			return 0, err
		}
	}
	return s.spawn(ctx, spawnRequest{
		GuestPID: guestPID, Path: command.Path, Arguments: command.Arguments, Environment: command.Environment,
		StackLimitBytes: command.StackLimitBytes, CoreLimitBytes: command.CoreLimitBytes, Umask: command.Umask, WorkingDirectory: command.WorkingDirectory,
	}, command.Files)
}

// restorerStackLimitBytes keeps the later mappings of a restored process out of the way of its
// stack. execve fixes where mmap starts, from the limit at that time.
const restorerStackLimitBytes = 64 << 30

// StartRestorer starts a single-threaded child of the init and returns its host PID. The process
// has executed config.Executable and is in a SIGSTOP group stop before its first instruction,
// without a tracer. It holds CAP_CHECKPOINT_RESTORE, CAP_SYS_ADMIN and CAP_SYS_RESOURCE in the
// sandbox's user namespace. The caller must drop them in every thread, with capset, before guest
// code runs.
func (s *Sandbox) StartRestorer(ctx context.Context, config RestorerConfig) (hostPID int, err error) {
	if config.GuestPID < MainPID {
		return 0, fmt.Errorf("start restorer: guest PID %d is less than %d", config.GuestPID, MainPID)
	}
	return s.spawn(ctx, spawnRequest{
		GuestPID: config.GuestPID, Path: config.Executable, IsRestorer: true, StackLimitBytes: restorerStackLimitBytes,
		Clocks: computeClockShift(config.Monotonic, config.Boottime),
	}, config.Files)
}

func (s *Sandbox) spawn(ctx context.Context, spawn spawnRequest, files []*os.File) (int, error) {
	spawn.IsMain = spawn.GuestPID == s.mainPID
	var openFiles []*os.File
	for descriptor, file := range files {
		if file != nil {
			spawn.Descriptors = append(spawn.Descriptors, descriptor)
			openFiles = append(openFiles, file)
		}
	}
	received, err := s.call(ctx, request{Spawn: &spawn}, openFiles)
	return received.pid, err
}

// GrantPipe makes the guest the owner of file if it is an anonymous pipe, which the guest needs to
// open it again as /dev/stdout. Run does this for Command.Files.
func (s *Sandbox) GrantPipe(file *os.File) error {
	if file == nil {
		return nil
	}
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &fileSystem); err != nil {
		return fmt.Errorf("get file system type of %s: %w", file.Name(), err)
	}
	if fileSystem.Type != unix.PIPEFS_MAGIC {
		return nil
	}
	// A caller without privileges cannot give away a pipe that it inherited from another user.
	if err := file.Chown(s.identity.hostUID, s.identity.hostGID); !errors.Is(err, unix.EPERM) {
		return err
	}
	return nil
}

// GetListener returns the seccomp listener of all guest processes, or nil if Config.NotifySyscalls
// is empty. The caller closes it.
func (s *Sandbox) GetListener() *os.File { return s.listener }

// GetMainGuestPID returns the effective Config.MainPID.
func (s *Sandbox) GetMainGuestPID() int { return s.mainPID }

// GetInitPID returns the host PID of the init.
func (s *Sandbox) GetInitPID() int { return s.init.Pid }

// Wait returns the status of the main process once every process of the sandbox is reaped. If the
// sandbox was killed, the status is SIGKILL.
func (s *Sandbox) Wait() ExitStatus {
	<-s.exited
	return s.status
}

// GetLeftovers waits like Wait, and returns what was discarded with the sandbox.
func (s *Sandbox) GetLeftovers() Leftovers {
	<-s.exited
	return s.leftovers
}

// ReportStreamsClosed ends the wait of Config.AwaitsStreams.
func (s *Sandbox) ReportStreamsClosed() {
	_, _ = s.call(context.Background(), request{StreamsClosed: true}, nil) // It fails only after the exit.
}

// Signal sends signal to the process group of the main process, as mpirun does.
func (s *Sandbox) Signal(signal syscall.Signal) error { return s.signalGroup(s.mainPID, signal) }

// Kill kills every process of the sandbox and returns once all are reaped. A tracer of a guest
// process must keep calling wait, because the kernel waits for it.
func (s *Sandbox) Kill() {
	s.BeginKill()
	<-s.exited
}

// BeginKill is Kill without the wait.
func (s *Sandbox) BeginKill() {
	_ = s.init.Kill() // It fails only if the init is already reaped.
}

// Stop is Kill for a guest whose results are kept. The init has stopTimeout to save the home directory.
func (s *Sandbox) Stop() {
	defer time.AfterFunc(stopTimeout, s.BeginKill).Stop()
	_ = s.signalGroup(allProcesses, unix.SIGKILL) // It fails only if no process is left.
	<-s.exited
}
