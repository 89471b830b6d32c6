package rank

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// member is what one MPI rank has to itself in its VM.
type member struct {
	// rank is the number in MPI_COMM_WORLD, and localIndex the position in the VM.
	rank, localIndex int
	processes        resourceGroup
	// slot is processes, or nil in a batch job.
	slot          *zone.Slot
	timing        *guest.TimingPage
	stopObserving func()
	channels      *channels
	waits         waitTracker
	untimed       untimedTracker
	steps         stepTimer
	// memoryBytes is the anonymous memory of the rank's processes.
	memoryBytes atomic.Uint64
	// earlierTaskFailureCount comes from the image from which the rank was restored.
	earlierTaskFailureCount atomic.Uint64

	// exited is closed when status is set, and aborted when abortCode is.
	exited, aborted chan struct{}

	// Rank.mu guards the remaining fields.
	pid int
	// hadOOMKill comes from the image from which the rank was restored.
	hadOOMKill bool
	// status is set only in a shared VM. A rank that is alone ends with its VM.
	status   *sandbox.ExitStatus
	exitTime time.Time
	// abortCode is the code that the rank passed to MPI_Abort, if it did.
	abortCode *int
}

// isShared reports whether the job has several ranks in a VM. They are then members of their sandbox,
// also in a last VM that has only one.
func (r *Rank) isShared() bool { return r.getSpec().GetVMSize() > 1 }

func (r *Rank) addMember(ctx context.Context, rank int) (err error) {
	if r.getSpec().IsBatch() {
		return r.addBatchMember()
	}
	m := &member{rank: rank, localIndex: len(r.members), exited: make(chan struct{}), aborted: make(chan struct{})}
	if m.slot, err = r.reserveSlot(ctx, rank); err != nil {
		return err
	}
	m.processes, r.members = m.slot, append(r.members, m)
	m.slot.LendCPUs()
	if m.timing, err = guest.CreateTimingPage(r.getTimingPath(m), m.slot.IsDedicated()); err == nil {
		if m.slot.IsDedicated() {
			m.timing.SetSlotUsageSource(m.getSlotUsage)
		}
		m.stopObserving = r.group.host.Pacer.ObserveRank(r.group.config.Job.GetId(), m.timing)
	}
	return err
}

// wasOOMKilledLocked reports whether the kernel has killed a process of m at its memory limit.
func (m *member) wasOOMKilledLocked() bool { return m.hadOOMKill || m.processes.WasOOMKilled() }

func (r *Rank) wasOOMKilled(m *member) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return m.wasOOMKilledLocked()
}

func (m *member) getSlotUsage() guest.SlotUsage {
	return guest.SlotUsage{CPUCount: len(m.slot.GetCPUs()), OwnTime: m.slot.GetCPUTime(), ForeignTime: m.slot.GetForeignTime()}
}

func (r *Rank) getTimingPath(m *member) string {
	return filepath.Join(r.getWritableDirectory(), filepath.Base(guest.GetTimingPath(m.localIndex)))
}

func (r *Rank) reserveSlot(ctx context.Context, rank int) (slot *zone.Slot, err error) {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	reserve := r.group.host.Zones.Reserve
	if poolBytes := r.getMemoryPoolBytes(); poolBytes > 0 {
		if r.memoryPool == nil {
			if r.memoryPool, err = r.group.host.Zones.NewMemoryPool(poolBytes); err != nil {
				return nil, err
			}
		}
		reserve = r.memoryPool.Reserve
	}
	err = retry.Until(ctx, slotRetryDelay, func() (final bool, err error) {
		slot, err = reserve(int(r.getSpec().CpusPerRank), r.getSpec().GetRankMemoryLimit(rank))
		return !errors.Is(err, zone.ErrExhausted), err
	})
	return slot, err
}

// attachMember moves a rank of a shared VM to its own CPUs and memory limit.
func (r *Rank) attachMember(localIndex, pid int) error {
	m := r.members[localIndex]
	r.mu.Lock()
	m.pid = pid
	r.mu.Unlock()
	return m.slot.Attach(pid)
}

// mapProcessesToMembers implements vm.Config.MapProcessesToMembers. Without cgroups the first slot, which
// has the init, lists all processes, so the later ones take precedence.
func (r *Rank) mapProcessesToMembers() map[int]int {
	indexes := map[int]int{}
	for _, m := range r.members {
		for _, pid := range m.slot.ListProcesses() {
			indexes[pid] = m.localIndex
		}
	}
	return indexes
}

func (r *Rank) buildCommand(m *member) sandbox.Command {
	spec := r.getSpec()
	if spec.RunsOnce {
		return r.buildServerCommand(m)
	}
	if spec.IsBatch() {
		return r.buildBatchCommand(m)
	}
	defaults := append(guest.BuildEnvironment(m.localIndex), mpienv.BuildEnvironment(mpienv.Config{
		Rank: m.rank, RankCount: spec.CountRanks(), RanksPerVM: spec.GetVMSize(), PMIDescriptor: mpienv.PMIDescriptor,
		CPUCount: int(spec.CpusPerRank), PMILibrary: guest.PMILibraryPath,
	})...)
	program := spec.Programs[spec.FindProgramIndex(m.rank)]
	return guestenv.BuildCommand(spec, program, guestprogram.MergeEnvironment(defaults, spec.Environment), m.channels.listGuestFiles())
}

// listSlotMembers returns the members in the reserved zone.
func (r *Rank) listSlotMembers() []*member {
	if r.getSpec().IsBatch() {
		return nil
	}
	return r.members
}

func (r *Rank) lendCPUs() {
	for _, m := range r.listSlotMembers() {
		m.slot.LendCPUs()
	}
}

func (r *Rank) reclaimCPUs() {
	for _, m := range r.listSlotMembers() {
		m.slot.ReclaimCPUs()
	}
}

// listMemberStates returns the part of state for each member. The first is state itself.
func listMemberStates(state *rankpb.State) []*rankpb.State {
	return append([]*rankpb.State{state}, state.GetOtherRanks()...)
}

func (r *Rank) validateMemberStates(state *rankpb.State) error {
	states := listMemberStates(state)
	if len(states) != len(r.members) {
		return fmt.Errorf("the image has %d ranks, expected %d", len(states), len(r.members))
	}
	for _, state := range states {
		if len(state.FileIds) != descriptorCount {
			return fmt.Errorf("the image has %d file IDs, expected %d", len(state.FileIds), descriptorCount)
		}
	}
	return nil
}

// ListPIDs implements worker.Rank.
func (r *Rank) ListPIDs() map[uint32]int32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	pids := map[uint32]int32{}
	for _, m := range r.members {
		pids[uint32(m.rank)] = int32(m.pid)
	}
	return pids
}

// ListSamples implements worker.Rank.
func (r *Rank) ListSamples() (samples []*stragglerpb.RankSample) {
	for _, m := range r.listSlotMembers() {
		if sample := r.sampleMember(m); sample != nil {
			samples = append(samples, sample)
		}
	}
	return samples
}

// sampleMember returns nil if the rank is not running.
func (r *Rank) sampleMember(m *member) *stragglerpb.RankSample {
	r.mu.Lock()
	pid, isRunning := m.pid, r.machine != nil && !r.stopping && r.exit == nil && m.status == nil
	r.mu.Unlock()
	if !isRunning {
		return nil
	}
	sample := r.sampleTiming(m, pid)
	sample.Rank, sample.CoreNoise = uint32(m.rank), float32(m.slot.GetCoreNoise())
	sample.DirectoryWaitNanoseconds = r.mount.GetWaitTime().Nanoseconds()
	r.addWaitState(m, pid, sample)
	m.steps.recordSample(sample)
	return sample
}
