package rank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const formatVersion = 1

// Region 0 holds a rankpb.State and a rankpb.Libraries, whose pages never change and are therefore
// stored once. Package vm uses the other regions.
var (
	stateRegion   = sparse.Extent{Length: sparse.GetRegion(0).Length / 2}
	libraryRegion = sparse.Extent{Offset: stateRegion.End(), Length: stateRegion.Length}
)

// capture is a capture in progress.
type capture struct {
	// snapshot is nil if only streams are captured, or once FinishCapture has returned it.
	snapshot *snapshot
}

// snapshot implements worker.Snapshot.
type snapshot struct {
	state     *rankpb.State
	libraries *rankpb.Libraries
	// machine is nil for a rank that has exited.
	machine          *vm.Snapshot
	taskFailureCount uint64
}

// BeginCapture implements worker.Rank.
func (r *Rank) BeginCapture(ctx context.Context, movingRanks []int, writer sparse.Writer) error {
	r.capture = &capture{}
	exit := r.GetExit()
	if writer != nil {
		r.capture.snapshot = &snapshot{state: &rankpb.State{Exit: exit, MainPid: int32(r.vmConfig.Sandbox.MainPID)}, libraries: r.libraries}
	}
	scope := vnet.Scope{MovingRanks: movingRanks}
	switch {
	case exit.GetAbnormal():
		return errors.New(exit.Description)
	case exit != nil:
		return classifyError(r.endpoint.CaptureSendQueues(nil, scope))
	case r.frozen == nil:
		return errors.New("the VM is neither frozen nor exited")
	default:
		return classifyCaptureError(r.captureFrozen(ctx, scope, writer))
	}
}

// classifyCaptureError also marks the state that the program itself has to get rid of, because a restart would only lead to it again.
func classifyCaptureError(err error) error {
	classified := classifyError(err)
	unsupported, isUnsupported := errors.AsType[*vm.UnsupportedError](err)
	isProgramState := isUnsupported && !unsupported.External || errors.Is(err, vnet.ErrTransientState) || errors.Is(err, vnet.ErrUnsupported)
	if failure, isFailure := errors.AsType[*workerpb.Failure](classified); isFailure && isProgramState && failure.Kind != workerpb.Broken {
		failure.Cause = &gangpb.Cause{Kind: gangpb.CauseUnsavableState}
	}
	return classified
}

func (r *Rank) captureFrozen(ctx context.Context, scope vnet.Scope, writer sparse.Writer) error {
	if err := cmp.Or(r.checkHostKills(), r.checkMembers()); err != nil {
		return err
	}
	files, err := r.frozen.ListExternalFiles()
	if err != nil {
		return err
	}
	if len(scope.MovingRanks) == 0 {
		if err := r.checkWrappedPrograms(); err != nil {
			return err
		}
	}
	sockets := make([]vnet.ExternalFile, len(files))
	for index, file := range files {
		sockets[index] = vnet.ExternalFile(file)
	}
	saved := r.capture.snapshot
	if saved == nil {
		return r.endpoint.CaptureSendQueues(sockets, scope)
	}
	defer context.AfterFunc(ctx, r.mount.AbandonWritebacks)()
	var tasks errgroup.Group
	tasks.Go(func() error { return r.endpoint.CaptureSendQueues(sockets, scope) })
	for range r.members[1:] {
		saved.state.OtherRanks = append(saved.state.OtherRanks, &rankpb.State{})
	}
	for index, state := range listMemberStates(saved.state) {
		m := r.members[index]
		state.MpiPhase = int32(m.waits.getPhase(m.timing.ReadCallState()))
		state.ExitCode, state.WasOomKilled = r.getExitCode(m), r.wasOOMKilled(m)
		state.TaskFailureCount = m.countRecordedTaskFailures()
		saved.taskFailureCount += r.countFrozenTaskFailures(m)
		tasks.Go(func() error { return m.channels.capture(ctx, r.ctx, files, state) })
	}
	tasks.Go(func() (err error) {
		takeSnapshot := r.frozen.SnapshotForMigration
		if len(scope.MovingRanks) == 0 {
			takeSnapshot = r.frozen.Snapshot
			r.checkpointCount.Add(1)
		}
		if saved.machine, err = takeSnapshot(ctx, writer); err != nil {
			return err
		}
		if len(scope.MovingRanks) == 0 {
			r.recordCopiedBytes(saved.machine.GetChangedBytes())
		}
		return r.mount.Flush(ctx)
	})
	return tasks.Wait()
}

// FinishCapture implements worker.Rank.
func (r *Rank) FinishCapture(ctx context.Context) (worker.Snapshot, []*vnetpb.StreamCounters, error) {
	if r.capture == nil {
		return nil, nil, errors.New("no capture has begun")
	}
	endpoint, counters, err := r.endpoint.Capture(ctx)
	saved := r.capture.snapshot
	if err != nil || saved == nil {
		return nil, counters, classifyCaptureError(err)
	}
	saved.state.Endpoint, r.capture.snapshot = endpoint, nil
	return saved, counters, nil
}

// EndCapture implements worker.Rank.
func (r *Rank) EndCapture() {
	if r.capture != nil && r.capture.snapshot != nil {
		r.capture.snapshot.Discard()
	}
	r.capture = nil
}

// ForkBase implements worker.Rank.
func (r *Rank) ForkBase() {
	if machine := r.getMachine(); machine != nil {
		machine.ForkBase()
	}
}

// Precopy implements worker.Rank.
func (r *Rank) Precopy(ctx context.Context, writer sparse.Writer) (worker.Snapshot, error) {
	return r.captureRunning(ctx, writer, (*vm.VM).Precopy)
}

// Presave implements worker.Rank.
func (r *Rank) Presave(ctx context.Context, writer sparse.Writer) (worker.Snapshot, error) {
	return r.captureRunning(ctx, writer, (*vm.VM).Presave)
}

// CountChangedBytes implements worker.Rank.
func (r *Rank) CountChangedBytes() uint64 {
	if machine := r.getMachine(); machine != nil {
		return machine.CountChangedBytes()
	}
	return 0
}

func (r *Rank) captureRunning(ctx context.Context, writer sparse.Writer, capture func(*vm.VM, context.Context, sparse.Writer) (*vm.Snapshot, error)) (worker.Snapshot, error) {
	if exit := r.GetExit(); exit != nil {
		return &snapshot{state: &rankpb.State{Exit: exit}}, nil
	}
	machine, err := capture(r.getMachine(), ctx, writer)
	if err != nil {
		return nil, fmt.Errorf("copy memory: %w", err)
	}
	return &snapshot{state: &rankpb.State{MainPid: int32(r.vmConfig.Sandbox.MainPID)}, libraries: r.libraries, machine: machine}, nil
}

// FollowsOOMKill implements worker.OOMObserver.
func (s *snapshot) FollowsOOMKill() bool {
	return s.state.GetExit().GetExceededMemoryLimit() || slices.ContainsFunc(listMemberStates(s.state), (*rankpb.State).GetWasOomKilled)
}

// GetChangedBytes implements worker.SizedSnapshot.
func (s *snapshot) GetChangedBytes() uint64 {
	if s.machine == nil {
		return 0
	}
	return s.machine.GetChangedBytes()
}

func (s *snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	var err error
	if s.machine != nil {
		err = s.machine.WriteTo(ctx, writer)
	} else {
		err = writer.Clear(ctx, sparse.Everything)
	}
	if err != nil {
		return err
	}
	if err := sparse.WriteMessage(ctx, writer, libraryRegion, formatVersion, s.libraries); err != nil {
		return err
	}
	return sparse.WriteMessage(ctx, writer, stateRegion, formatVersion, s.state)
}

// GetOverlay implements worker.PartialSnapshot.
func (s *snapshot) GetOverlay() (overlay sparse.Overlay, byteCount uint64) {
	if s.machine == nil {
		return nil, 0
	}
	return s.machine, s.machine.GetOverlayBytes()
}

// GetCopiedBytes implements worker.PartialSnapshot.
func (s *snapshot) GetCopiedBytes() uint64 {
	if s.machine == nil {
		return 0
	}
	return s.machine.GetChangedBytes()
}

// ListHostFiles implements worker.HostFileUser.
func (s *snapshot) ListHostFiles() []*hostfile.File {
	if s.machine == nil {
		return nil
	}
	return s.machine.ListHostFiles()
}

func (s *snapshot) Accept(sparse.Reader) {
	if s.machine != nil {
		s.machine.Accept()
	}
}

func (s *snapshot) Discard() {
	if s.machine != nil {
		s.machine.Discard()
	}
}

func isPermanentlyUnsupported(err error) bool {
	unsupported, ok := errors.AsType[*vm.UnsupportedError](err)
	return ok && !unsupported.Transient
}
