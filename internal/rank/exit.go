package rank

import (
	"context"
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/internal/guestenv"
	"github.com/gang-cluster/gang/internal/vm"
	"github.com/gang-cluster/gang/internal/vm/sandbox"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// waitForExit records the VM's exit once everything that it wrote has reached the shared state.
func (r *Rank) waitForExit(machine *vm.VM) {
	exit := r.describeExit(machine.Wait(), machine.GetLeftovers())
	if r.ctx.Err() != nil {
		close(r.exited)
		return
	}
	r.endpoint.MarkExited()
	_, err := r.channels.flushOutput(r.ctx, r.ctx)
	if err == nil && exit != nil && !exit.Abnormal {
		err = r.channels.appendWarnings(r.ctx, guestenv.FormatWarnings(fmt.Sprintf("rank %d", r.index), machine.GetLeftovers()))
	}
	if err == nil {
		err = r.mount.Flush(r.ctx)
	}
	if err != nil {
		exit = nil
		if r.ctx.Err() == nil {
			r.group.reportBroken(fmt.Errorf("rank %d: %w", r.index, err))
		}
	}
	r.recordExit(exit)
}

func (r *Rank) recordExit(exit *workerpb.RankExit) {
	r.mu.Lock()
	r.exit = exit
	r.mu.Unlock()
	close(r.exited)
	r.group.config.OnExit()
}

// describeExit returns nil if the cluster killed the VM.
func (r *Rank) describeExit(status sandbox.ExitStatus, leftovers sandbox.Leftovers) *workerpb.RankExit {
	initialized, finalized := r.channels.session.GetPhase()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopping {
		return nil
	}
	exit := &workerpb.RankExit{Rank: uint32(r.index), Time: timestamppb.Now(), Abnormal: true}
	exit.Code, exit.Description = guestenv.DescribeExit(status)
	switch {
	case leftovers.Failure != "":
		exit.Code, exit.Description = 1, leftovers.Failure
	case r.abortCode != nil:
		exit.Code, exit.Description = int32(*r.abortCode&0xff), fmt.Sprintf("called MPI_Abort with code %d", *r.abortCode)
	case exit.Code != 0 && r.slot.WasOOMKilled():
		exit.ExceededMemoryLimit = true
		exit.Description += fmt.Sprintf(": it exceeded its memory limit of %s (--memory-per-rank)", humanize.IBytes(r.getSpec().GetRankMemoryLimit(r.index)))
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
func (r *Rank) abort(exitCode int) {
	r.mu.Lock()
	r.abortCode = &exitCode
	machine := r.machine
	r.mu.Unlock()
	if machine != nil {
		machine.Kill()
	}
}

// GetExit implements worker.Rank.
func (r *Rank) GetExit() *workerpb.RankExit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.exit
}

func (r *Rank) markStopping() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopping = true
}

func (r *Rank) isStopping() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stopping
}

// Stop implements worker.Rank.
func (r *Rank) Stop(ctx context.Context) error {
	r.markStopping()
	machine := r.getMachine()
	if machine == nil {
		return nil
	}
	r.frozen = nil
	// Kill waits for a guest that is blocked on the job directory, which only Abandon would release.
	r.tasks.Go(machine.Kill)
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
