package rank

import (
	"fmt"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// memberFailureDelay lets the other ranks of a VM print their own errors and exit after one has failed.
// It is below the coordinator's grace period, which must see the first failure of the job. It only delays a report, so it is wall time.
const memberFailureDelay = 500 * time.Millisecond

// recordMemberExit keeps the first status of a rank in a shared VM.
func (r *Rank) recordMemberExit(localIndex int, status sandbox.ExitStatus) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.members[localIndex]; m.status == nil {
		m.status, m.exitTime = &status, time.Now()
		close(m.exited)
	}
}

// watchMembers reports the failure of a rank while its VM runs on. The VM's background processes get their
// timeout only once every rank has exited and its streams are closed.
func (r *Rank) watchMembers(machine *vm.VM) {
	var running sync.WaitGroup
	for _, m := range r.members {
		running.Add(1)
		m.channels.startForwarding(r, func() {
			defer running.Done()
			select {
			case <-m.exited:
			case <-r.exited:
			}
		})
		r.tasks.Go(func() { r.waitForMemberFailure(m) })
	}
	r.tasks.Go(func() {
		running.Wait()
		r.reportStreamsClosed(machine)
	})
}

func (r *Rank) waitForMemberFailure(m *member) {
	exited, aborted, sessionEnded := m.exited, m.aborted, m.channels.session.Ended()
	failure := r.findMemberFailure(m)
	for ; failure == nil; failure = r.findMemberFailure(m) {
		select {
		case <-exited:
			exited = nil
		case <-aborted:
			aborted = nil
		case <-sessionEnded:
			sessionEnded = nil
		case <-r.exited:
			return
		}
	}
	if !failure.UnexplainedKill {
		select {
		case <-time.After(memberFailureDelay):
		case <-r.exited:
			return
		}
	}
	// The exit may have overtaken the rank's request to abort, so it is described again.
	if failure = r.findFirstMemberFailure(); failure != nil && r.publishExit(failure) {
		r.group.config.OnExit()
	}
}

// findMemberFailure returns the exit of m if the other ranks cannot finish without it.
func (r *Rank) findMemberFailure(m *member) *workerpb.RankExit {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopping || m.status == nil && m.abortCode == nil {
		return nil
	}
	if m.abortCode == nil && *m.status == (sandbox.ExitStatus{}) {
		select {
		case <-m.channels.session.Ended():
		default:
			return nil // A script has succeeded, and MPI may run in its background.
		}
	}
	if exit := r.describeMemberExitLocked(m, sandbox.ExitStatus{}, sandbox.Leftovers{}); exit.Abnormal {
		return exit
	}
	return nil
}

func (r *Rank) findFirstMemberFailure() *workerpb.RankExit {
	var failures []*workerpb.RankExit
	for _, m := range r.members {
		if failure := r.findMemberFailure(m); failure != nil {
			failures = append(failures, failure)
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return workerpb.SelectDecisiveExit(failures)
}

// checkMembers keeps a frozen VM in which a rank has failed from replacing a checkpoint that can be resumed.
func (r *Rank) checkMembers() error {
	if err := r.frozen.FlushMemberExits(); err != nil {
		return err
	}
	if failure := r.findFirstMemberFailure(); failure != nil {
		return fmt.Errorf("rank %d %s", failure.Rank, failure.Description)
	}
	return nil
}

// getExitCode returns nil unless m has exited before its VM.
func (r *Rank) getExitCode(m *member) *int32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.status == nil {
		return nil
	}
	return new(int32(m.status.Code))
}
