package worker

import (
	"context"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
)

const haltPollInterval = 200 * time.Millisecond

// watchForHalt tells the sequencer if the ranks halt before freeze has completed, unless stop was called.
func (j *job) watchForHalt(freeze *sequencer.Action) (stop func()) {
	ctx, cancel := context.WithCancel(j.ctx)
	mayRun := func(m *member) bool {
		observer, isObserver := m.Rank.(HaltObserver)
		return !isObserver || !observer.IsHalted()
	}
	go func() {
		for retry.Sleep(ctx, haltPollInterval) == nil {
			if !slices.ContainsFunc(j.listMembers(), mayRun) {
				j.apply(func(now time.Time) sequencer.Effects { return j.sequencer.RecordHalt(now, freeze) })
				return
			}
		}
	}()
	return cancel
}
