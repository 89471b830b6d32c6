package rank

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// waitForExit records the VM's exit once everything that it wrote has reached the shared state.
func (r *Rank) waitForExit(machine *vm.VM) {
	exit := r.describeExit(machine.Wait(), machine.GetLeftovers())
	if r.ctx.Err() != nil {
		close(r.exited)
		return
	}
	r.endpoint.MarkExited()
	if exit != nil && r.checkLostMount(machine.GetLeftovers().LostMount) != nil {
		r.recordExit(nil)
		return
	}
	var err error
	for _, m := range r.members {
		if err == nil {
			_, err = m.channels.flushOutput(r.ctx, r.ctx)
		}
	}
	name := r.getSpec().FormatVM(uint32(r.index))
	if err == nil && exit != nil && !exit.Abnormal {
		err = r.members[0].channels.appendWarnings(r.ctx, guestenv.FormatWarnings(name, machine.GetLeftovers()))
	}
	if err == nil {
		err = r.mount.Flush(r.ctx)
	}
	if err != nil {
		exit = nil
		if r.ctx.Err() == nil {
			r.group.reportBroken(fmt.Errorf("%s: %w", name, err))
		}
	}
	r.recordExit(exit)
}

// recordExit holds the lock throughout, because a Stop that follows the published exit must not discard the VM's unsent bytes.
func (r *Rank) recordExit(exit *workerpb.RankExit) {
	r.mu.Lock()
	r.exit = cmp.Or(r.exit, exit)
	close(r.exited)
	r.mu.Unlock()
	r.group.config.OnExit()
}

// publishExit reports whether exit is the VM's first.
func (r *Rank) publishExit(exit *workerpb.RankExit) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.exit = cmp.Or(r.exit, exit)
	return r.exit == exit
}

// describeExit returns nil if the cluster killed the VM.
func (r *Rank) describeExit(status sandbox.ExitStatus, leftovers sandbox.Leftovers) *workerpb.RankExit {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopping {
		return nil
	}
	exits := make([]*workerpb.RankExit, len(r.members))
	for index, m := range r.members {
		exits[index] = r.describeMemberExitLocked(m, status, leftovers)
	}
	return workerpb.SelectDecisiveExit(exits)
}

// describeMemberExitLocked takes the status of the VM, which applies unless m has exited before it.
func (r *Rank) describeMemberExitLocked(m *member, status sandbox.ExitStatus, leftovers sandbox.Leftovers) *workerpb.RankExit {
	initialized, finalized := m.channels.session.GetPhase()
	exit := &workerpb.RankExit{Rank: uint32(m.rank), Time: timestamppb.Now(), Abnormal: true}
	if m.status != nil {
		status, exit.Time = *m.status, timestamppb.New(m.exitTime)
	}
	exit.Code, exit.Description = guestenv.DescribeExit(status)
	switch {
	case r.getSpec().IsBatch():
		r.describeBatchExit(m, exit, leftovers)
	case m.slot.WasKilledBelowLimit():
		// The victim may be a child whose status the main process ignores.
		exit.Code, _ = guestenv.DescribeExit(sandbox.ExitStatus{Signal: syscall.SIGKILL})
		exit.Description, exit.UnexplainedKill = "got SIGKILL from a host that ran out of memory", true
	case leftovers.Failure != "":
		exit.Code, exit.Description = 1, leftovers.Failure
	case m.abortCode != nil:
		exit.Code, exit.Description = int32(*m.abortCode&0xff), fmt.Sprintf("called MPI_Abort with code %d", *m.abortCode)
	case exit.Code != 0 && m.wasOOMKilledLocked() || r.hasScriptLostAProcessLocked(m):
		if exit.Code == 0 {
			exit.Code, _ = guestenv.DescribeExit(sandbox.ExitStatus{Signal: syscall.SIGKILL})
			exit.Description += " after one of its processes was killed"
		}
		exit.ExceededMemoryLimit = true
		subject := ": it"
		if killCode, _ := guestenv.DescribeExit(sandbox.ExitStatus{Signal: syscall.SIGKILL}); exit.Code != killCode {
			subject = "; before that, and perhaps without causing it, one of its processes was killed because it"
		}
		if poolBytes := r.getMemoryPoolBytes(); poolBytes > 0 {
			exit.Description += fmt.Sprintf("%s exceeded its node's memory limit of %s (--memory-per-rank for each slot)", subject, humanize.IBytes(poolBytes))
		} else {
			exit.Description += fmt.Sprintf("%s exceeded its memory limit of %s (--memory-per-rank)", subject, humanize.IBytes(r.getSpec().GetRankMemoryLimit(m.rank)))
		}
	case status.Signal != 0:
		exit.UnexplainedKill = status.Signal == syscall.SIGKILL && !r.killRequested
	case initialized && !finalized:
		exit.Description += " without calling MPI_Finalize"
	default:
		exit.Abnormal = exit.Code != 0 && !finalized
	}
	return exit
}

// abort handles the rank's call of MPI_Abort.
func (r *Rank) abort(m *member, exitCode int) {
	r.mu.Lock()
	if m.abortCode == nil {
		m.abortCode = &exitCode
		close(m.aborted)
	}
	machine := r.machine
	r.mu.Unlock()
	switch {
	case machine == nil:
	case r.isShared():
		r.signalMember(machine, m, syscall.SIGKILL)
	default:
		machine.Stop()
	}
}

// GetExit implements worker.Rank.
func (r *Rank) GetExit() *workerpb.RankExit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.exit
}

// markStopping precedes a kill. At the job's end, a VM that has outlived the failure of one of its ranks still sends that rank's last bytes.
func (r *Rank) markStopping(isJobEnding bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.stopping = true; {
	case r.machine == nil || r.hasExited():
	case isJobEnding && r.exit != nil:
		r.endpoint.GetOutbound().PrepareKill()
	default:
		r.endpoint.GetOutbound().Stop()
	}
}

func (r *Rank) isStopping() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stopping
}

// Stop implements worker.Rank.
func (r *Rank) Stop(ctx context.Context) error {
	r.markStopping(true)
	machine := r.getMachine()
	if machine == nil {
		return nil
	}
	r.frozen = nil
	// Stop waits for a guest that is blocked on the job directory.
	r.tasks.Go(machine.Stop)
	r.mount.PrepareKill()
	select {
	case <-r.mount.GetFailureChannel():
		r.mount.Disconnect()
	case <-r.exited:
	case <-ctx.Done():
	}
	return r.waitUntilExited(ctx)
}

func (r *Rank) waitUntilExited(ctx context.Context) error {
	select {
	case <-r.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
