package worker

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// replicaHost is where an image's second copy goes. It is zero in a cluster of one host.
type replicaHost struct {
	name, address string
}

// replicaAttempt is the transfer to one replica host, from its choice until the next Redirect.
type replicaAttempt struct {
	replicaHost
	// ctx ends once the attempt has failed or is replaced.
	ctx      context.Context
	cancel   context.CancelFunc
	replaced chan struct{}
	// sentBytes counts what the host has acknowledged of the transfers with ctx.
	sentBytes *atomic.Uint64
	// failure is guarded by replicaTable.mu.
	failure *workerpb.Failure
}

func newReplicaAttempt(stepContext context.Context, host replicaHost) *replicaAttempt {
	attempt := &replicaAttempt{replicaHost: host, replaced: make(chan struct{}), sentBytes: new(atomic.Uint64)}
	attempt.ctx, attempt.cancel = context.WithCancel(store.WithSentCounter(stepContext, attempt.sentBytes))
	return attempt
}

// imageSize describes an image that is being saved.
type imageSize struct {
	// newBytes of totalBytes are not in its base, which the stores at holderAddresses have.
	totalBytes, newBytes uint64
	holderAddresses      []string
}

func (s imageSize) countMissingBytes(address string) uint64 {
	if slices.Contains(s.holderAddresses, address) {
		return s.newBytes
	}
	return s.totalBytes
}

// replicaChoice is the state of one workerpb.PendingCopy.
type replicaChoice struct {
	sequence uint64
	attempt  *replicaAttempt
	// sizes has the images that are being saved, and begun those too that are finished.
	sizes map[*imageSeries]imageSize
	begun []*imageSeries
}

// replicaTable is this host's part of the replica hosts of one Save or Presave step. Only the coordinator chooses
// them: the host reports a failure, and keeps its images until a Redirect or the end of the step.
type replicaTable struct {
	// ctx ends with the step.
	ctx       context.Context
	plan      *gangpb.CheckpointPlan
	operation uint64
	sequence  uint64

	mu sync.Mutex
	// choices is by workerpb.PendingCopy.Index.
	choices map[int]*replicaChoice
}

func (t *replicaTable) getDirectoryIndex() int { return len(t.plan.GetRankReplicas()) }

func (t *replicaTable) getChoiceLocked(index int) *replicaChoice {
	if t.choices[index] == nil {
		name := t.plan.GetDirectoryReplica()
		if index < t.getDirectoryIndex() {
			name = t.plan.RankReplicas[index]
		}
		attempt := newReplicaAttempt(t.ctx, replicaHost{name, t.plan.GetAddresses()[name].GetControl()})
		t.choices[index] = &replicaChoice{sequence: t.sequence, attempt: attempt, sizes: map[*imageSeries]imageSize{}}
	}
	return t.choices[index]
}

func (t *replicaTable) getAttempt(index int) *replicaAttempt {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getChoiceLocked(index).attempt
}

// setPending lists the newest image of images in the reports, until setFinished.
func (t *replicaTable) setPending(index int, images *imageSeries, size imageSize) {
	t.mu.Lock()
	defer t.mu.Unlock()
	choice := t.getChoiceLocked(index)
	if choice.sizes[images] = size; !slices.Contains(choice.begun, images) {
		choice.begun = append(choice.begun, images)
	}
}

func (t *replicaTable) setFinished(index int, images *imageSeries) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.choices[index].sizes, images)
}

// recordFailure does nothing if attempt has ended.
func (t *replicaTable) recordFailure(attempt *replicaAttempt, failure *workerpb.Failure) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if attempt.ctx.Err() == nil {
		attempt.failure = failure
		attempt.cancel()
	}
}

// redirect does nothing if t is nil.
func (t *replicaTable) redirect(sequence uint64, step *workerpb.Redirect) {
	if t == nil || step.Operation != t.operation {
		return
	}
	if step.TargetBytesPerSecond > 0 {
		pacing.GetTransfer(t.ctx, nil).SetTargetRate(step.TargetBytesPerSecond)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for index, name := range step.Replicas {
		choice, host := t.getChoiceLocked(int(index)), replicaHost{name, step.Addresses[name]}
		if sequence <= choice.sequence {
			continue
		}
		choice.sequence = sequence
		if previous := choice.attempt; previous.replicaHost != host || previous.failure != nil {
			choice.attempt = newReplicaAttempt(t.ctx, host)
			previous.cancel()
			close(previous.replaced)
		}
	}
}

// listPendingCopies returns nil if t is nil.
func (t *replicaTable) listPendingCopies() (copies []*workerpb.PendingCopy) {
	if t == nil || t.ctx.Err() != nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, index := range slices.Sorted(maps.Keys(t.choices)) {
		choice := t.choices[index]
		if len(choice.sizes) == 0 || choice.attempt.name == "" {
			continue
		}
		pending := &workerpb.PendingCopy{Index: uint32(index), Sequence: choice.sequence, Failure: choice.attempt.failure}
		var missingBytes uint64
		for _, images := range choice.begun {
			pending.SizeBytes += choice.sizes[images].totalBytes
			pending.TransferredBytes += images.getTransferredBytes()
			missingBytes += choice.sizes[images].countMissingBytes(choice.attempt.address)
		}
		pending.SentBytes = choice.attempt.sentBytes.Load()
		pending.RemainingBytes = missingBytes - min(missingBytes, pending.SentBytes)
		copies = append(copies, pending)
	}
	return copies
}
