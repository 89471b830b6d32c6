package rank

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/guestenv"
	"github.com/gang-cluster/gang/internal/mpienv"
	"github.com/gang-cluster/gang/internal/rank/rankpb"
	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/vm"
	"github.com/gang-cluster/gang/internal/vm/sandbox"
	"github.com/gang-cluster/gang/internal/vnet"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// Load implements worker.Rank.
func (r *Rank) Load(ctx context.Context, image sparse.Reader, changed []sparse.Extent, final bool) error {
	state := &rankpb.State{}
	if err := sparse.ReadMessage(ctx, image, stateRegion, formatVersion, state); err != nil {
		return err
	}
	if err := r.loadVM(ctx, image, changed, state.Exit != nil); err != nil {
		return classifyError(err)
	}
	if !final {
		return nil
	}
	if state.Exit == nil && len(state.FileIds) != descriptorCount {
		return fmt.Errorf("the image has %d file IDs, expected %d", len(state.FileIds), descriptorCount)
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
		r.setPID(0)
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
	r.setPID(r.restoration.GetPID())
	return nil
}

func (r *Rank) setPID(pid int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pid = pid
}

// Start implements worker.Rank.
func (r *Rank) Start(ctx context.Context, operation uint64) error {
	switch {
	case r.endpoint == nil:
		return r.launch(ctx)
	case r.loaded != nil:
		return r.finishRestore(ctx, operation)
	default:
		return r.rewire(ctx, operation)
	}
}

func (r *Rank) launch(ctx context.Context) (err error) {
	if err := r.installCurrentLibraries(); err != nil {
		return err
	}
	if r.channels, err = r.openChannels(ctx, nil); err != nil {
		return err
	}
	r.endpoint = r.group.network.AddEndpoint(r.index)
	machine, err := vm.Launch(ctx, r.vmConfig, r.buildCommand(), r.endpoint.Serve)
	if errors.Is(err, sandbox.ErrCannotExecute) {
		failure := workerpb.NewHostFailure(workerpb.Fatal, r.group.host.Name, err)
		failure.ExitCode = guestenv.GetLaunchExitCode(err)
		return failure
	}
	if err != nil {
		return err
	}
	r.endpoint.SetGuestPID(machine.GetPID())
	r.slot.ReclaimCPUs()
	r.adoptMachine(machine)
	return nil
}

func (r *Rank) buildCommand() sandbox.Command {
	spec := r.getSpec()
	program := spec.Programs[spec.FindProgramIndex(r.index)]
	defaults := append(guest.BuildEnvironment(0), mpienv.BuildEnvironment(mpienv.Config{
		Rank: r.index, RankCount: spec.CountRanks(), PMIDescriptor: pmiDescriptor,
		CPUCount: int(spec.CpusPerRank), PMILibrary: guest.PMILibraryPath,
	})...)
	return guestenv.BuildCommand(spec, program, guestenv.MergeEnvironment(defaults, spec.Environment), r.channels.guestFiles)
}

func (r *Rank) finishRestore(ctx context.Context, operation uint64) (err error) {
	state := r.loaded
	r.loaded = nil
	if state.Exit != nil {
		return r.restoreExit(ctx, operation, state.Exit)
	}
	if r.channels, err = r.openChannels(ctx, state); err != nil {
		return err
	}
	restoration := r.restoration
	r.endpoint.Delegate(vm.ListTranslatedSyscalls(), func(call vnet.DelegatedCall) { restoration.ServeTranslatedSyscall(call) })
	r.endpoint.Serve(r.restoration.GetListener())
	r.endpoint.SetGuestPID(r.restoration.GetPID())
	return r.endpoint.ReconnectAndInstall(ctx, operation, func(sockets map[uint64]*os.File) error {
		files := map[vm.FileID]*os.File{}
		maps.Copy(files, sockets)
		for descriptor, id := range state.FileIds {
			files[id] = r.channels.guestFiles[descriptor]
		}
		machine, frozen, err := r.restoration.Finish(ctx, files)
		if err != nil {
			return err
		}
		r.restoration, r.frozen = nil, frozen
		r.adoptMachine(machine)
		return errors.Join(r.publishCPUTimes(machine), r.mount.FinishRestore(ctx))
	})
}

// publishCPUTimes lets the guest library continue the CPU-time clocks of a restored VM.
func (r *Rank) publishCPUTimes(machine *vm.VM) error {
	var times []guest.CPUTime
	for _, earlier := range machine.ListEarlierCPUTimes() {
		times = append(times, guest.CPUTime(earlier))
	}
	return r.timing.SetEarlierCPUTimes(times)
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

// rewire replaces the streams that lead to ranks that have moved.
func (r *Rank) rewire(ctx context.Context, operation uint64) error {
	return r.endpoint.ReconnectAndInstall(ctx, operation, func(sockets map[uint64]*os.File) error {
		if r.frozen == nil || len(sockets) == 0 {
			return nil
		}
		return r.frozen.ReplaceFiles(ctx, sockets)
	})
}

func (r *Rank) adoptMachine(machine *vm.VM) {
	r.mu.Lock()
	r.machine, r.pid = machine, machine.GetPID()
	r.mu.Unlock()
	r.channels.startForwarding(r, machine.ReportStreamsClosed)
	r.tasks.Go(func() { r.waitForExit(machine) })
	r.tasks.Go(func() { r.prepareForCaptures(machine.GetPID()) })
}
