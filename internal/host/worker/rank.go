package worker

import (
	"context"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/guard"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// GroupConfig describes the ranks of one incarnation on one host.
type GroupConfig struct {
	Job *gangpb.Job
	// Directory is private to the group, and is removed after Close.
	Directory string
	// Volume receives what the ranks write to the job directory.
	Volume *fsvolume.Volume
	// HostFiles holds the read-only files that the ranks have mapped or open.
	HostFiles *hostfile.Set
	// OnFailure reports that the incarnation cannot continue. OnExit reports that a rank has exited.
	OnFailure func(*workerpb.Failure)
	OnExit    func()
	// OnSlowVolume is for fsclient.Config.
	OnSlowVolume func(address string)
}

// Group is the VMs of one incarnation on one host, with their network.
// Its errors and its ranks' errors are transient unless they wrap a *workerpb.Failure.
type Group interface {
	// AddRank reserves a slot for a rank, which will load an image if isRestored is set.
	AddRank(ctx context.Context, index int, isRestored bool) (Rank, error)
	SetPlacement(operation uint64, job *gangpb.Job)
	// CheckStreams returns a *workerpb.Failure if a stream ended other than by its guest's close or exit, and
	// another error if a host that it must ask is silent.
	CheckStreams() error
	ListUnreachableHosts() []string
	GetStagingMemory() StagingMemory
	// Close follows the Close of every rank.
	Close()
}

// HoldObserver is a Group that needs to know how much longer its ranks may run.
type HoldObserver interface {
	// SetHoldClock is called before the actions that follow a change of the clock. It must not block.
	SetHoldClock(clock guard.HoldClock)
}

// Rank is one VM. ListPIDs, IsRunning, GetExit, ListSamples, Signal and Disconnect may be called at any time. The caller
// serializes the other methods, except that Freeze and Resume may overlap ForkBase, Precopy, Presave,
// CountChangedBytes and EndCapture. The methods of its snapshots may overlap all of them, and may follow Close.
//
// A rank has two series of snapshots, each with its own base: that of its checkpoints, and that of its
// current migration. Each series has at most one snapshot that is neither accepted nor discarded.
type Rank interface {
	// Load brings a rank that has not started to the state in image. changed lists what differs from
	// the previously loaded image, if there is one. Only a final image can be started.
	Load(ctx context.Context, image sparse.Reader, changed []sparse.Extent, final bool) error
	// Start launches a new rank. It connects the streams of a loaded rank, and those that a
	// migration captured, and leaves such a rank frozen.
	Start(ctx context.Context, operation uint64) error
	// Freeze and Resume are idempotent, and have no effect before Start or after an exit.
	Freeze(ctx context.Context) error
	Resume() error
	// BeginCapture captures what does not depend on other hosts being frozen: the send queues of the
	// streams that touch movingRanks (of all streams if it is empty) and, unless writer is nil, the
	// VM. Pages that do not fit in staging memory go to writer.
	BeginCapture(ctx context.Context, movingRanks []int, writer sparse.Writer) error
	// FinishCapture captures the receive queues. The snapshot is nil if BeginCapture had no writer.
	FinishCapture(ctx context.Context) (Snapshot, []*vnetpb.StreamCounters, error)
	// EndCapture drops what BeginCapture took and FinishCapture did not return.
	EndCapture()
	// ForkBase begins the series of a migration, at the last accepted snapshot of the checkpoints.
	ForkBase()
	// Precopy selects the changed memory of a running rank, which the snapshot's WriteTo then copies.
	Precopy(ctx context.Context, writer sparse.Writer) (Snapshot, error)
	// Presave is Precopy in the series of checkpoints.
	Presave(ctx context.Context, writer sparse.Writer) (Snapshot, error)
	// CountChangedBytes estimates the memory that a cut would copy now.
	CountChangedBytes() uint64
	// Stop kills the rank and returns once its output has reached the coordinator's host.
	Stop(ctx context.Context) error
	// Disconnect cuts the rank off from the job's shared state, because it runs elsewhere or is stale.
	Disconnect()
	// Close kills the rank, and frees its slot once it is reaped.
	Close()

	// ListPIDs returns the host PID of each MPI rank of the VM.
	ListPIDs() map[uint32]int32
	// IsRunning reports whether the VM has started and still has a process, frozen or not.
	IsRunning() bool
	// GetExit returns nil unless the VM has exited on its own and its output is flushed, or one of its
	// MPI ranks has failed.
	GetExit() *workerpb.RankExit
	// ListSamples omits the MPI ranks that are not running.
	ListSamples() []*stragglerpb.RankSample
	Signal(syscall.Signal)
}

// LaunchPreparer is a Rank that builds its VM in the step before Start. Building takes machine-wide kernel locks for writing,
// for which the MPI_Init of ranks that had already started would queue.
type LaunchPreparer interface {
	// PrepareLaunch precedes the Start of a new rank.
	PrepareLaunch(ctx context.Context) error
}

// HaltObserver is a Rank whose Freeze can wait for system calls, such as a file operation during an outage.
type HaltObserver interface {
	// IsHalted reports whether the rank can execute no instruction before a running Freeze has returned, or
	// before Resume. It may be called at any time.
	IsHalted() bool
}

// DirectMover is a Rank that can move without a pre-copy of its memory.
type DirectMover interface {
	// DeferMemory follows ForkBase. It makes Precopy leave out all that the overlay of the last snapshot can carry.
	// With keepsBase, it keeps the pages that the base has. The host's saves leave their CPU time to the move until the call of end.
	DeferMemory(keepsBase bool) (end func())
}

// WriteFollower is a PartialSnapshot from Precopy whose overlay is a sparse.Feed.
type WriteFollower interface {
	// FollowWrites extends the feed to the memory that keeps changing. It waits for at most a fixed multiple of avoidablePause.
	FollowWrites(avoidablePause time.Duration)
}

// Snapshot is state captured at a cut. After WriteTo or instead of it, exactly one of Accept and
// Discard is called.
type Snapshot interface {
	// WriteTo writes the changes since the last accepted snapshot.
	WriteTo(ctx context.Context, writer sparse.Writer) error
	// Accept makes image, which WriteTo produced, the base of the next snapshot.
	Accept(image sparse.Reader)
	// Discard leaves the changes to the next snapshot.
	Discard()
}

// SizedSnapshot is a Snapshot that knows about how many bytes WriteTo writes.
type SizedSnapshot interface {
	GetChangedBytes() uint64
}

// OOMObserver is a Snapshot that knows whether the kernel had killed a process of its ranks at the memory limit.
type OOMObserver interface {
	FollowsOOMKill() bool
}

// HostFileUser is a Snapshot that refers to entries of GroupConfig.HostFiles. A cut closes the others.
type HostFileUser interface {
	ListHostFiles() []*hostfile.File
}

// PartialSnapshot is a Snapshot of a moving rank that may leave memory out of its image.
type PartialSnapshot interface {
	// GetOverlay returns that memory, and the size of the part that is left to the blackout. That of a frozen
	// rank is valid until the rank resumes.
	GetOverlay() (overlay sparse.Overlay, byteCount uint64)
	// GetCopiedBytes returns the size of the memory that WriteTo writes, or that a feed lists.
	GetCopiedBytes() uint64
}
