package worker

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// operation is the host's state of one of the coordinator's operations.
type operation struct {
	number uint64
	// ctx ends when the operation is settled, which interrupts its running step.
	ctx    context.Context
	cancel context.CancelFunc
	// isSource is set once ranks of this host are frozen for their move.
	isSource atomic.Bool

	// The remaining fields are guarded by job.stepMu.
	movingRanks []int
	// destinationAddress is that of the store to which the images of moving ranks are streamed.
	destinationAddress string
	// captureFailed is set when the frozen ranks could not be captured.
	captureFailed bool
	// departing are ranks that a committed placement has moved away.
	departing []*member

	// mu guards the rest, and the step's result while ranks fill it in concurrently.
	mu sync.Mutex
	// arriving are ranks that are loaded here but not placed here yet.
	arriving map[int]*member
	// cleanups are called when the operation is over, before moving ranks resume or are killed.
	cleanups []func()
}

// update runs change with o.mu held.
func (o *operation) update(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
}

// admit fences a command and interrupts the operation that it settles. It returns the command's
// operation, or nil for Settle.
func (j *job) admit(command *workerpb.Command) (*operation, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	settledOperation, err := j.fence.Admit(command)
	if err != nil {
		return nil, err
	}
	if j.clock != nil {
		j.clock.NoteSaved(command.SavedOperation)
		wake(j.clockChanged)
	}
	if j.admitted != nil && j.admitted.number <= settledOperation {
		j.admitted.cancel()
		j.admitted = nil
	}
	if command.GetSettle() != nil {
		return nil, nil
	}
	if j.admitted == nil {
		ctx, cancel := context.WithCancel(j.ctx)
		j.admitted = &operation{number: command.Operation, ctx: ctx, cancel: cancel, arriving: map[int]*member{}}
	}
	return j.admitted, nil
}

// settleOperation cleans up after an operation that is over, and resumes the ranks that it paused.
// It requires stepMu.
func (j *job) settleOperation() error {
	if j.operation == nil || !hasEnded(j.operation.ctx) || hasEnded(j.ctx) {
		return nil
	}
	if j.operation.captureFailed {
		j.mu.Lock()
		j.clock.GrantSlack()
		j.mu.Unlock()
	}
	j.dropOperation()
	return j.setPaused(j.ctx, false)
}

func hasEnded(ctx context.Context) bool {
	return ctx.Err() != nil
}

// dropOperation frees what the current operation holds. It requires stepMu.
func (j *job) dropOperation() {
	if j.operation == nil {
		return
	}
	for _, cleanUp := range j.operation.cleanups {
		cleanUp()
	}
	for _, m := range j.listMembers() {
		m.EndCapture()
		m.images.discard()
	}
	if j.shared != nil {
		j.shared.discard()
	}
	closeMembers(slices.AppendSeq(j.operation.departing, maps.Values(j.operation.arriving)))
	j.operation = nil
}

func (j *job) getAdmitted() *operation {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.admitted
}

func (j *job) isMigrationSource() bool {
	current := j.getAdmitted()
	return current != nil && current.isSource.Load()
}

// waitForSettlement returns once the admitted operation is over, or after timeout.
func (j *job) waitForSettlement(timeout time.Duration) {
	if current := j.getAdmitted(); current != nil {
		select {
		case <-current.ctx.Done():
		case <-time.After(timeout):
		}
	}
}
