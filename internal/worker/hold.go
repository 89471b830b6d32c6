package worker

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// enforceHold freezes the ranks when they have run one interval past the newest saved cut, and
// resumes them when a newer cut has committed. It returns when the job is canceled.
func (j *job) enforceHold() {
	for {
		var expired <-chan time.Time
		j.mu.Lock()
		if j.clock != nil && j.clock.IsRunning() {
			expired = time.After(j.clock.GetRemaining(time.Now()))
		}
		j.mu.Unlock()
		select {
		case <-j.ctx.Done():
			return
		case <-j.clockChanged:
		case <-expired:
		}
		j.freezeMu.Lock()
		err := j.updateFreezeLocked(j.ctx)
		j.freezeMu.Unlock()
		if err != nil {
			// Ranks that cannot be held would break the bound on lost work.
			j.recordFailure(err)
			<-j.ctx.Done()
		}
	}
}

// setPaused starts or ends an operation's pause.
func (j *job) setPaused(ctx context.Context, paused bool) error {
	j.freezeMu.Lock()
	defer j.freezeMu.Unlock()
	wasPaused := j.paused
	j.paused = paused
	defer wake(j.clockChanged)
	defer j.deliverSignalsLocked()
	switch {
	case paused:
		return j.freezeLocked(ctx)
	case wasPaused && j.mayRun():
		return j.resumeLocked()
	case wasPaused:
		// An interrupted freeze may have missed ranks, and a start may have launched some.
		return j.freezeLocked(ctx)
	default:
		return nil
	}
}

// updateFreezeLocked begins a hold, or ends one unless an operation has paused the ranks. The clock
// runs during a pause whose freeze failed, and the operation may never be settled.
func (j *job) updateFreezeLocked(ctx context.Context) error {
	j.mu.Lock()
	isRunning := j.clock != nil && j.clock.IsRunning()
	j.mu.Unlock()
	switch mayRun := j.mayRun(); {
	case mayRun == isRunning || mayRun && j.paused:
		return nil
	case mayRun:
		return j.resumeLocked()
	default:
		defer wake(j.reportDue)
		return j.freezeLocked(ctx)
	}
}

func (j *job) mayRun() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.clock != nil && j.clock.GetRemaining(time.Now()) > 0
}

func (j *job) getWorkAtRisk() time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.clock == nil {
		return 0
	}
	return j.clock.GetWorkAtRisk(time.Now())
}

func (j *job) freezeLocked(ctx context.Context) error {
	if err := forEachMember(ctx, j.listMembers(), func(ctx context.Context, m *member) error { return m.Freeze(ctx) }); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.clock != nil {
		j.clock.Stop(time.Now())
	}
	return nil
}

func (j *job) resumeLocked() error {
	j.mu.Lock()
	j.clock.Start(time.Now())
	j.mu.Unlock()
	if err := forEachMember(j.ctx, j.listMembers(), func(_ context.Context, m *member) error { return m.Resume() }); err != nil {
		return workerpb.NewFailure(workerpb.Broken, err)
	}
	return nil
}
