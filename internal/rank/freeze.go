package rank

import (
	"context"
	"errors"
	"time"

	"github.com/gang-cluster/gang/internal/proctree"
	"github.com/gang-cluster/gang/internal/vm"
)

const (
	// netlinkTimeout bounds how long a rank with an open netlink socket runs before its freeze. Time
	// in which it waits for a kernel lock is no work, and counts only toward maxNetlinkDelay.
	netlinkTimeout      = 3 * time.Second
	maxNetlinkDelay     = time.Minute
	netlinkPollInterval = 200 * time.Microsecond
)

// Freeze implements worker.Rank.
//
// It lets the rank finish a netlink exchange first. MPI_Init lists the network interfaces a dozen
// times, and each time can wait for a lock that all namespaces of the host share. A rank that a hold
// stopped there could neither be saved nor run far enough to close the socket.
func (r *Rank) Freeze(ctx context.Context) error {
	if r.frozen != nil {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxNetlinkDelay)
	defer cancel()
	var runTime time.Duration
	for {
		if err := r.freezeMachine(ctx); err != nil || r.frozen == nil {
			return err
		}
		if !r.hasNetlinkSocket() {
			r.keepsNetlinkSocket = false
			return nil
		}
		if r.keepsNetlinkSocket {
			return nil
		}
		if err := r.Resume(); err != nil {
			return err
		}
		for r.hasNetlinkSocket() && waitCtx.Err() == nil && runTime < netlinkTimeout {
			pollTime := time.Now()
			time.Sleep(netlinkPollInterval)
			if !proctree.IsBlockedInKernel(r.GetPID()) {
				runTime += time.Since(pollTime)
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		r.keepsNetlinkSocket = waitCtx.Err() != nil || runTime >= netlinkTimeout
	}
}

// hasNetlinkSocket is false for a VM that has just ended, which the freeze or the capture reports.
func (r *Rank) hasNetlinkSocket() bool {
	machine := r.getMachine()
	return machine != nil && machine.HasNetlinkSocket()
}

func (r *Rank) freezeMachine(ctx context.Context) error {
	machine := r.getMachine()
	if machine == nil || r.isStopping() || r.GetExit() != nil {
		return nil
	}
	r.freezes.begin(r.endpoint)
	frozen, err := machine.Freeze(ctx)
	if err == nil {
		r.frozen = frozen
		r.slot.LendCPUs()
		return nil
	}
	r.freezes.end(r.endpoint)
	if errors.Is(err, vm.ErrExited) {
		return r.waitUntilExited(ctx)
	}
	return classifyError(err)
}

// Resume implements worker.Rank.
func (r *Rank) Resume() error {
	if r.frozen == nil {
		return nil
	}
	r.channels.session.Resume()
	err := r.frozen.Resume()
	r.frozen = nil
	r.freezes.end(r.endpoint)
	r.slot.ReclaimCPUs()
	if errors.Is(err, vm.ErrExited) {
		return nil
	}
	return err
}
