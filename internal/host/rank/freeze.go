package rank

import (
	"context"
	"errors"
	"fmt"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
)

// Freeze implements worker.Rank.
func (r *Rank) Freeze(ctx context.Context) error {
	machine := r.getMachine()
	if r.frozen != nil || machine == nil || r.isStopping() || r.GetExit() != nil {
		return nil
	}
	r.reportFreeze(true)
	r.endpoint.BeginFreeze()
	frozen, err := machine.Freeze(ctx)
	if err == nil {
		r.frozen = frozen
		r.lendCPUs()
		return r.checkLostMount(machine.FindLostMount())
	}
	r.endpoint.EndFreeze()
	r.reportFreeze(false)
	if errors.Is(err, vm.ErrExited) {
		r.clock.isAwaitingExit.Store(true)
		defer r.clock.isAwaitingExit.Store(false)
		return r.waitUntilExited(ctx)
	}
	return classifyCaptureError(err)
}

// IsHalted implements worker.HaltObserver.
func (r *Rank) IsHalted() bool {
	machine := r.getMachine()
	return machine == nil || !r.IsRunning() || machine.IsHalted()
}

// checkLostMount restarts the job unless path is empty. The guest may have missed its files there, so its state must not be saved.
func (r *Rank) checkLostMount(path string) error {
	if path == "" {
		return nil
	}
	err := fmt.Errorf("%s was renamed, replaced or removed on the host, which detached the job's version", path)
	failure := stepfailure.New(workerpb.Broken, fmt.Errorf("host %s: %w", r.group.host.Name, err))
	failure.Cause = &gangpb.Cause{Kind: gangpb.CauseRootReplaced}
	r.group.config.OnFailure(failure)
	return failure
}

// Resume implements worker.Rank.
func (r *Rank) Resume() error {
	if r.frozen == nil {
		return nil
	}
	for _, m := range r.members {
		m.channels.session.Resume()
	}
	err := r.frozen.Resume()
	r.frozen = nil
	r.endpoint.EndFreeze()
	r.reclaimCPUs()
	r.reportFreeze(false)
	if errors.Is(err, vm.ErrExited) {
		return nil
	}
	return err
}

// reportFreeze concerns the init only while it watches background processes.
func (r *Rank) reportFreeze(isFrozen bool) {
	if r.hasClosedStreams.Load() {
		r.getMachine().ReportFreeze(isFrozen)
	}
}
