package rank

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

const (
	// slotTimeout is how long a rank waits for a slot that the leader's ledger has freed but whose
	// previous VM is still being reaped.
	slotTimeout    = 30 * time.Second
	slotRetryDelay = 5 * time.Millisecond
	// orphanTimeout bounds the time in which a rank without a main process delays a cut or a hold.
	// The guest library keeps the main process while others run, so only static programs need it.
	orphanTimeout = 10 * time.Second
	// portablePIDLimit is the default of kernel.pid_max.
	portablePIDLimit = 32768
)

// Rank implements worker.Rank. It is one VM, with one or more MPI ranks.
type Rank struct {
	group *group
	// index is the position of the VM in Job.ranks.
	index int
	// ctx ends when the rank is disconnected.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	directory string
	members   []*member
	mount     *fsclient.Mount
	vmConfig  vm.Config
	// sharedMemory is set in a restored VM with several ranks.
	sharedMemory *zone.SharedMemory
	// memoryPool is nil unless getMemoryPoolBytes is above 0.
	memoryPool *zone.MemoryPool
	// checkpointCount counts the captures for a checkpoint.
	checkpointCount atomic.Uint64
	collapses       collapseControl
	// unchangedBytes is the memory that the last of them did not copy.
	unchangedBytes atomic.Uint64
	// hasClosedStreams is set once no process of the VM has a standard output or error open.
	hasClosedStreams atomic.Bool
	clock            vmClock

	// These fields are used only by the methods that the caller serializes.
	endpoint    *vnet.Endpoint
	libraries   *rankpb.Libraries
	restoration *vm.Restoration
	// pendingLaunch is set from PrepareLaunch to Start.
	pendingLaunch *vm.Launch
	// loaded is the state of the final image, until Start.
	loaded *rankpb.State
	frozen *vm.Frozen
	// capture is set from BeginCapture to EndCapture.
	capture *capture

	// started is closed once machine is set.
	started chan struct{}
	// exited is closed once the VM has ended and its output is flushed, or it is disconnected.
	exited chan struct{}

	mu      sync.Mutex
	machine *vm.VM
	exit    *workerpb.RankExit
	// stopping is set once the cluster kills the VM, whose exit is then not the program's.
	stopping bool
	// killRequested is set once a user has sent SIGKILL.
	killRequested bool
}

// AddRank implements worker.Group.
func (g *group) AddRank(ctx context.Context, index int, isRestored bool) (worker.Rank, error) {
	r := &Rank{group: g, index: index, started: make(chan struct{}), exited: make(chan struct{})}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if err := r.acquireResources(ctx, isRestored); err != nil {
		r.Close()
		return nil, err
	}
	g.clock.addRank(r)
	return r, nil
}

func (r *Rank) getSpec() *gangpb.JobSpec {
	return r.group.config.Job.Spec
}

func (r *Rank) getMountPath() string { return filepath.Join(r.directory, "job") }

func (r *Rank) acquireResources(ctx context.Context, isRestored bool) (err error) {
	job := r.group.config.Job
	if r.directory, err = r.group.host.VMDirectories.Create(fmt.Sprintf("%s.%d.", job.Id, r.index)); err != nil {
		return err
	}
	if err := createWritableDirectory(r.getWritableDirectory()); err != nil {
		return err
	}
	for _, rank := range job.Spec.ListVMRanks(uint32(r.index)) {
		if err := r.addMember(ctx, int(rank)); err != nil {
			return err
		}
	}
	mountPath := r.getMountPath()
	if err := os.Mkdir(mountPath, 0o700); err != nil {
		return err
	}
	mountConfig := fsclient.MountConfig{Rank: r.index, Path: mountPath, UID: job.Owner.GetUid(), GID: job.Owner.GetGid(), Restoring: isRestored}
	mountConfig.ReportsMappings, mountConfig.Guest = r.hasOtherVMs(), mountGuest{r}
	if members := r.listSlotMembers(); len(members) == 1 { // Otherwise one rank would serve the others.
		mountConfig.CallerCPUs = members[0].slot
	}
	if r.mount, err = r.group.files.Mount(ctx, mountConfig); err != nil {
		return err
	}
	if err := fileview.CreateStatLog(r.getStatLogPath()); err != nil {
		return err
	}
	return r.buildVMConfig(mountPath, isRestored)
}

func (r *Rank) buildVMConfig(mountPath string, isRestored bool) error {
	host, jobDirectory := r.group.host, r.getSpec().WorkingDirectory
	job := r.group.config.Job
	var missingMounts []string
	if isRestored {
		job, missingMounts = removeMissingMounts(job)
	}
	config, err := guestenv.BuildSandboxConfig(job, mountPath, host.HiddenPaths)
	if cause := guestenv.FindMissingMountCause(err, host.Name); cause != nil {
		// The leader decides whether the host or the job is at fault.
		failure := stepfailure.NewForHost(workerpb.Broken, host.Name, err)
		failure.Cause = cause
		return failure
	}
	if err != nil {
		return stepfailure.NewForHost(workerpb.Fatal, host.Name, err)
	}
	config.OwnDirectory, config.ViewKey = r.directory, fmt.Sprint(job.Id, ".", job.Incarnation)
	config.OrphanTimeout, config.RunClockPath, config.IsRestored = orphanTimeout, r.getRunClockPath(), isRestored
	// Programs name files in the shared job directory after their PIDs, so each VM starts at another.
	config.MainPID = sandbox.MainPID + r.index*((portablePIDLimit-sandbox.MainPID)/len(job.Ranks))
	config.Hostname, config.Address = vnet.GetRankHostname(r.members[0].rank), vnet.GetRankAddress(r.index)
	config.HostEntries = vnet.FormatHostEntries(r.getSpec().CountRanks(), r.getSpec().GetVMSize(), r.index)
	config.NotifySyscalls, config.NotifiesFlagChanges, config.Attach = r.listNotifiedSyscalls(), true, r.members[0].processes.Attach
	config.NotifiesExclusiveLocks, config.NotifiesCachedFileCalls = r.hasOtherVMs(), r.hasOtherVMs()
	config.TemporaryBytes *= uint64(len(r.members))
	config.OnMemberExit = r.recordMemberExit
	if job.Spec.IsBatch() {
		r.configureBatchSandbox(&config)
	}
	if isRestored {
		config.TranslatedSyscalls = vm.ListTranslatedSyscalls()
	}
	config.Mounts = append(config.Mounts,
		sandbox.Mount{Source: r.getLibraryDirectory(), Target: guest.LibraryDirectory},
		sandbox.Mount{Source: r.getStatLogPath(), Target: guest.StatLogPath, Writable: true})
	if err := r.addStepCommands(&config); err != nil {
		return err
	}
	volatilePaths := []string{guest.IdentityTablePath, guest.StatLogPath}
	for _, m := range r.members {
		target := guest.GetTimingPath(m.localIndex)
		config.Mounts = append(config.Mounts, sandbox.Mount{Source: r.getTimingPath(m), Target: target, Writable: true})
		volatilePaths = append(volatilePaths, target)
	}
	r.vmConfig = vm.Config{
		Sandbox: config, Pool: host.Staging, HostFiles: r.group.config.HostFiles,
		JobDirectory:      jobDirectory,
		ResolveJobFiles:   r.resolveJobFiles,
		MissingMounts:     missingMounts,
		UsedHostPaths:     slices.Concat(job.Spec.UsedPaths, config.MountedPaths),
		NamedHostPaths:    job.Spec.Mounts,
		VolatilePaths:     volatilePaths,
		HasJobLocks:       r.mount.HasLocks,
		IdentityTablePath: r.getIdentityTablePath(),
		StatLogPath:       r.getStatLogPath(),
		FreedRanges:       &vm.FreedRanges{},
		BeginFreeze:       func() { r.endpoint.BeginFreeze() },
		CountFlagChanges:  func() uint64 { return r.endpoint.CountOtherSyscalls() },
		GetStepTime:       r.estimateStepTime,
		EndFreeze:         func() { r.endpoint.EndFreeze() },
	}
	if r.isShared() {
		r.vmConfig.MemberCount, r.vmConfig.AttachMember = len(r.members), r.attachMember
		r.vmConfig.MapProcessesToMembers = r.mapProcessesToMembers
		r.vmConfig.MoveProcess = func(localIndex, pid int) error { return r.members[localIndex].slot.Attach(pid) }
	}
	if isRestored && len(r.members) > 1 {
		if err := r.startSharedMemoryAccount(); err != nil {
			return err
		}
	}
	if !job.Spec.IsBatch() {
		r.vmConfig.Watchdog, err = r.group.hold.findOrStartWatchdog()
	}
	return err
}

// removeMissingMounts returns job without the mounts that this host lacks, and those of them that are directories.
func removeMissingMounts(job *gangpb.Job) (_ *gangpb.Job, missingDirectories []string) {
	present := slices.DeleteFunc(slices.Clone(job.Spec.Mounts), func(path string) bool {
		_, err := os.Stat(path)
		if os.IsNotExist(err) && slices.Contains(job.Spec.DataDirectories, path) {
			missingDirectories = append(missingDirectories, path)
		}
		return os.IsNotExist(err)
	})
	if len(present) < len(job.Spec.Mounts) {
		job = proto.CloneOf(job)
		job.Spec.Mounts = present
	}
	return job, missingDirectories
}

func (r *Rank) getMachine() *vm.VM {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.machine
}

// IsRunning implements worker.Rank.
func (r *Rank) IsRunning() bool {
	select {
	case <-r.exited:
		return false
	default:
		return r.getMachine() != nil
	}
}

// Signal implements worker.Rank.
func (r *Rank) Signal(signal syscall.Signal) {
	r.SignalTarget(signal, gangpb.SignalTarget_SIGNAL_TARGET_ALL)
}

// SignalTarget implements worker.TargetSignaler.
func (r *Rank) SignalTarget(signal syscall.Signal, target gangpb.SignalTarget) {
	r.mu.Lock()
	machine := r.machine
	r.killRequested = r.killRequested || signal == syscall.SIGKILL
	r.mu.Unlock()
	if machine == nil {
		return
	}
	if r.getSpec().RunsOnce {
		r.signalSlots(machine, signal, target)
		return
	}
	for _, m := range r.members {
		r.signalMember(machine, m, signal)
	}
}

func (r *Rank) signalMember(machine *vm.VM, m *member, signal syscall.Signal) {
	var err error
	if r.isShared() {
		err = machine.SignalMember(m.localIndex, signal)
	} else {
		err = machine.Signal(signal)
	}
	if err != nil {
		r.group.logger.Debug("signal not delivered", "rank", m.rank, "signal", signal, "error", err)
	}
}

// Disconnect implements worker.Rank.
func (r *Rank) Disconnect() {
	r.markStopping(false)
	r.cancel()
	if r.mount != nil {
		r.mount.Disconnect()
	}
}

// Close implements worker.Rank.
func (r *Rank) Close() {
	r.group.clock.removeRank(r)
	r.Disconnect()
	r.EndCapture()
	if r.endpoint != nil {
		r.endpoint.Close()
	}
	if machine := r.getMachine(); machine != nil {
		machine.Kill()
	}
	if r.restoration != nil {
		r.restoration.Close()
	}
	if r.pendingLaunch != nil {
		r.pendingLaunch.Abandon()
		r.pendingLaunch = nil
	}
	for _, m := range r.members {
		if m.channels != nil {
			m.channels.close()
		}
	}
	r.tasks.Wait()
	r.releaseSharedMemory()
	for _, m := range r.members {
		m.processes.Release()
		if m.timing != nil {
			m.stopObserving()
			m.timing.Close()
		}
	}
	r.releaseMemoryPool()
	if err := r.removeFiles(); err != nil {
		r.group.logger.Warn("cannot remove a rank's files", "rank", r.index, "error", err)
	}
}

func (r *Rank) removeFiles() error {
	if r.directory == "" {
		return nil
	}
	unmountWritableDirectory(r.getWritableDirectory())
	if r.mount != nil {
		if err := r.mount.Unmount(); err != nil {
			return err
		}
	}
	return r.group.host.VMDirectories.Remove(r.directory)
}
