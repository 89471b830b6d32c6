package rank

import (
	"context"
	"errors"
	"maps"
	"os"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Load implements worker.Rank.
func (r *Rank) Load(ctx context.Context, image sparse.Reader, changed []sparse.Extent, final bool) error {
	state := &rankpb.State{}
	if err := sparse.ReadMessage(ctx, image, stateRegion, formatVersion, state); err != nil {
		return err
	}
	r.vmConfig.Sandbox.MainPID = max(int(state.MainPid), sandbox.MainPID)
	if err := r.loadVM(ctx, image, changed, state.Exit != nil); err != nil {
		return classifyError(err)
	}
	if !final {
		return nil
	}
	if state.Exit == nil {
		if err := r.validateMemberStates(state); err != nil {
			return err
		}
	}
	var err error
	r.loaded = state
	r.endpoint, err = r.group.network.RestoreEndpoint(r.index, state.Endpoint)
	return err
}

func (r *Rank) loadVM(ctx context.Context, image sparse.Reader, changed []sparse.Extent, hasExited bool) (err error) {
	switch {
	case hasExited && r.restoration != nil:
		r.restoration.Close()
		r.restoration = nil
		for _, m := range r.members {
			r.setPID(m, 0)
		}
		return nil
	case hasExited:
		return nil
	case r.restoration == nil:
		if err := r.installSavedLibraries(ctx, image); err != nil {
			return err
		}
		if r.restoration, err = vm.PrepareRestore(ctx, r.vmConfig); err != nil {
			return err
		}
	case changed == nil:
		// A nil list would mean the first image.
		changed = []sparse.Extent{}
	}
	if err := r.restoration.Load(ctx, image, changed); err != nil {
		return err
	}
	if !r.isShared() {
		r.setPID(r.members[0], r.restoration.GetPID())
	}
	return nil
}

func (r *Rank) setPID(m *member, pid int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m.pid = pid
}

// Start implements worker.Rank.
func (r *Rank) Start(ctx context.Context, operation uint64) error {
	switch {
	case r.endpoint == nil:
		return r.launch(ctx)
	case r.loaded != nil:
		return r.finishRestore(ctx, operation)
	default:
		return r.reconnectStreams(ctx, operation)
	}
}

var _ worker.LaunchPreparer = (*Rank)(nil)

// PrepareLaunch implements worker.LaunchPreparer.
func (r *Rank) PrepareLaunch(ctx context.Context) (err error) {
	if err := r.installCurrentLibraries(ctx); err != nil {
		return err
	}
	r.configureObservedSyscalls()
	r.pendingLaunch, err = vm.PrepareLaunch(ctx, r.vmConfig)
	return r.classifyLaunchError(err)
}

func (r *Rank) classifyLaunchError(err error) error {
	if !errors.Is(err, sandbox.ErrCannotExecute) {
		return err
	}
	failure := stepfailure.NewForHost(workerpb.Fatal, r.group.host.Name, err)
	failure.ExitCode = guestprogram.GetLaunchExitCode(err)
	return failure
}

func (r *Rank) launch(ctx context.Context) (err error) {
	var commands []sandbox.Command
	for _, m := range r.members {
		if m.channels, err = r.openChannels(ctx, m, nil); err != nil {
			return err
		}
		commands = append(commands, r.buildCommand(m))
	}
	r.endpoint = r.group.network.AddEndpoint(r.index)
	r.delegateSyscalls()
	var machine *vm.VM
	r.delegateObservedSyscalls()
	if r.isShared() {
		machine, err = r.pendingLaunch.RunMembers(ctx, commands, guest.BuildEnvironment(0), r.endpoint.Serve)
	} else {
		machine, err = r.pendingLaunch.Run(ctx, commands[0], r.endpoint.Serve)
	}
	if r.pendingLaunch = nil; err != nil {
		return r.classifyLaunchError(err)
	}
	r.endpoint.SetGuestPID(machine.GetPID())
	r.reclaimCPUs()
	r.attachMachine(machine)
	return nil
}

func (r *Rank) finishRestore(ctx context.Context, operation uint64) (err error) {
	state := r.loaded
	r.loaded = nil
	if state.Exit != nil {
		return r.restoreExit(ctx, operation, state.Exit)
	}
	files := map[vm.FileID]*os.File{}
	for index, state := range listMemberStates(state) {
		m := r.members[index]
		if m.channels, err = r.openChannels(ctx, m, state); err != nil {
			return err
		}
		for descriptor, id := range state.FileIds {
			files[id] = m.channels.guestFiles[descriptor]
		}
		r.mu.Lock()
		m.hadOOMKill = state.WasOomKilled
		r.mu.Unlock()
		m.earlierTaskFailureCount.Store(state.TaskFailureCount)
		m.waits.restoredPhase.Store(state.MpiPhase)
		if state.ExitCode != nil {
			r.setPID(m, 0)
			r.recordMemberExit(index, sandbox.ExitStatus{Code: int(*state.ExitCode)})
		}
	}
	restoration := r.restoration
	r.endpoint.Delegate(vm.ListTranslatedSyscalls(), func(call vnet.DelegatedCall) { restoration.ServeTranslatedSyscall(call) })
	r.delegateSyscalls()
	r.endpoint.Serve(r.restoration.GetListener())
	r.endpoint.SetGuestPID(r.restoration.GetPID())
	return r.endpoint.ReconnectAndInstall(ctx, operation, func(sockets map[uint64]*os.File) error {
		maps.Copy(files, sockets)
		machine, frozen, err := r.restoration.Finish(ctx, files)
		if err != nil {
			return err
		}
		r.restoration, r.frozen = nil, frozen
		r.attachMachine(machine)
		return errors.Join(r.publishCPUTimes(machine), r.mount.FinishRestore(ctx))
	})
}

// publishCPUTimes lets the guest library continue the CPU-time clocks of a restored VM.
func (r *Rank) publishCPUTimes(machine *vm.VM) error {
	for _, m := range r.members {
		var times []guest.CPUTime
		for _, earlier := range machine.ListMemberCPUTimes(m.localIndex) {
			times = append(times, guest.CPUTime(earlier))
		}
		if err := m.timing.SetEarlierCPUTimes(times); err != nil {
			return err
		}
	}
	return nil
}

// restoreExit reconnects the streams of a rank that had exited, so that its peers get their last
// bytes and their end.
func (r *Rank) restoreExit(ctx context.Context, operation uint64, exit *workerpb.RankExit) error {
	if err := r.endpoint.ReconnectAndInstall(ctx, operation, func(map[uint64]*os.File) error { return nil }); err != nil {
		return err
	}
	if err := r.mount.FinishRestore(ctx); err != nil {
		return err
	}
	r.endpoint.MarkExited()
	r.recordExit(exit)
	return nil
}

// reconnectStreams replaces the streams that lead to ranks that have moved.
func (r *Rank) reconnectStreams(ctx context.Context, operation uint64) error {
	return r.endpoint.ReconnectAndInstall(ctx, operation, func(sockets map[uint64]*os.File) error {
		if r.frozen == nil || len(sockets) == 0 {
			return nil
		}
		return r.frozen.ReplaceFiles(ctx, sockets)
	})
}

func (r *Rank) attachMachine(machine *vm.VM) {
	r.endpoint.SetFileReplacer(machine)
	if r.isShared() {
		r.watchMembers(machine)
	} else {
		r.setPID(r.members[0], machine.GetPID())
		r.members[0].channels.startForwarding(r, func() { r.reportStreamsClosed(machine) })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.machine = machine
	close(r.started)
	r.tasks.Go(func() { r.waitForExit(machine) })
	if r.getSpec().IsBatch() {
		r.tasks.Go(func() { r.watchMounts(machine) })
	}
	for _, m := range r.listSlotMembers() {
		if pid := m.pid; m.status == nil {
			r.tasks.Go(func() { r.prepareForCaptures(m, pid) })
		}
	}
}

// reportStreamsClosed does nothing if forwarding has ended because the VM is disconnected.
func (r *Rank) reportStreamsClosed(machine *vm.VM) {
	if r.ctx.Err() == nil {
		r.hasClosedStreams.Store(true)
		machine.ReportStreamsClosed()
	}
}
