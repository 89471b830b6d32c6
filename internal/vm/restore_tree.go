package vm

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/vm/procfs"
	"github.com/gang-cluster/gang/internal/vm/ptrace"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

const threadCloneFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM

// addClone adds a clone3 call that creates a stopped, traced thread or process with the guest ID tid.
func addClone(batch *ptrace.Batch, tid int32, flags uint64) {
	exitSignal := uint64(childExitSignal)
	if flags&(unix.CLONE_THREAD|unix.CLONE_PARENT) != 0 {
		exitSignal = 0 // The kernel selects it.
	}
	arguments := []uint64{0: flags | unix.CLONE_PTRACE, 4: exitSignal, 8: batch.PutWords(uint64(tid)), 9: 1} // struct clone_args
	batch.Add(fmt.Sprintf("create thread %d", tid), unix.SYS_CLONE3, batch.PutWords(arguments...), uint64(8*len(arguments)))
}

// fork creates a restorer for saved as a child of creator or, if saved is an orphan, as its sibling.
func (r *Restoration) fork(creator *restorer, saved *vmpb.Process) (*restorer, error) {
	var batch ptrace.Batch
	if saved.ParentPid == guestInitPID {
		addClone(&batch, saved.Pid, unix.CLONE_PARENT)
	} else {
		addClone(&batch, saved.Pid, 0)
	}
	if err := creator.run(&batch); err != nil {
		return nil, err
	}
	threads, err := r.tracer.WaitForClones(1)
	if err != nil {
		return nil, err
	}
	child := &restorer{
		process: &process{
			pid: threads[0].TID, parentPID: saved.ParentPid, status: procfs.Status{GuestTID: int(saved.Pid)},
			threads: threads, vdso: creator.vdso, hasWorkArea: true,
		},
		saved: saved, kernelMappings: maps.Clone(creator.kernelMappings), receiveEnd: creator.receiveEnd,
	}
	if saved.SessionId != saved.Pid {
		return child, nil
	}
	var setSession ptrace.Batch
	setSession.Add("create a session", unix.SYS_SETSID)
	return child, child.run(&setSession)
}

// remove kills a restorer that has no children. parent is nil for a child of the init.
func (p *restorer) remove(parent *restorer) error {
	if err := p.threads[0].Kill(); err != nil || parent == nil {
		return err
	}
	var batch ptrace.Batch
	batch.Add("reap a restorer", unix.SYS_WAIT4, uint64(p.saved.Pid), 0, unix.WALL, 0)
	return parent.run(&batch)
}

// updateProcessTree makes r.restorers match r.state. It keeps each restorer, and so its memory,
// whose position in the tree is unchanged. Zombies are restorers too, until Finish.
func (r *Restoration) updateProcessTree() error {
	byPID, err := r.removeObsoleteRestorers()
	if err != nil {
		return err
	}
	main := r.restorers[0]
	// An orphan is cloned from a sibling in its session, so the orphans that lead one come first.
	for _, saved := range r.state.Processes {
		if byPID[saved.Pid] == nil && saved.ParentPid == guestInitPID && saved.SessionId == saved.Pid {
			if byPID[saved.Pid], err = r.fork(main, saved); err != nil {
				return err
			}
		}
	}
	r.restorers = r.restorers[:1]
	for _, saved := range r.state.Processes[1:] {
		switch {
		case byPID[saved.Pid] != nil:
		case saved.ParentPid == guestInitPID:
			byPID[saved.Pid], err = r.createOrphan(byPID, saved)
		default:
			byPID[saved.Pid], err = r.fork(byPID[saved.ParentPid], saved)
		}
		if err != nil {
			return err
		}
		r.restorers = append(r.restorers, byPID[saved.Pid])
	}
	return nil
}

// removeObsoleteRestorers returns the restorers that remain, by guest PID.
func (r *Restoration) removeObsoleteRestorers() (map[int32]*restorer, error) {
	previous, kept := map[int32]*restorer{}, map[int32]*restorer{}
	for _, p := range r.restorers {
		previous[p.saved.Pid] = p
	}
	for index, saved := range r.state.Processes {
		p := previous[saved.Pid]
		if index == 0 || p != nil && p.saved.ParentPid == saved.ParentPid && p.saved.SessionId == saved.SessionId &&
			(saved.ParentPid == guestInitPID || kept[saved.ParentPid] != nil) {
			p.saved, kept[saved.Pid] = saved, p
		}
	}
	for _, p := range slices.Backward(r.restorers) {
		if kept[p.saved.Pid] == nil {
			if err := p.remove(previous[p.saved.ParentPid]); err != nil {
				return nil, err
			}
			if p.saved.ParentPid == guestInitPID {
				waitUntilReaped(p.pid)
			}
		}
	}
	return kept, nil
}

// waitUntilReaped waits for the init to free the PID of a zombie, which it does at once.
func waitUntilReaped(pid int) {
	for deadline := time.Now().Add(time.Second); unix.Kill(pid, 0) == nil && time.Now().Before(deadline); {
		time.Sleep(100 * time.Microsecond)
	}
}

func (r *Restoration) createOrphan(byPID map[int32]*restorer, saved *vmpb.Process) (*restorer, error) {
	for _, sibling := range byPID {
		if sibling.saved.ParentPid == guestInitPID && sibling.saved.SessionId == saved.SessionId {
			return r.fork(sibling, saved)
		}
	}
	// The session's leader has exited, so a temporary process takes its PID.
	leader, err := r.fork(r.restorers[0], &vmpb.Process{Pid: saved.SessionId, ParentPid: guestInitPID, SessionId: saved.SessionId})
	if err != nil {
		return nil, err
	}
	orphan, err := r.fork(leader, saved)
	if err != nil {
		return nil, err
	}
	return orphan, leader.remove(nil)
}

// restoreProcessGroups moves each restorer out of the group of its session, where it was created.
func (r *Restoration) restoreProcessGroups() error {
	members := map[int32][]*restorer{}
	for _, p := range r.restorers {
		if group := p.saved.GroupId; group == p.saved.Pid && group != p.saved.SessionId {
			members[group] = slices.Insert(members[group], 0, p)
		} else if group != p.saved.SessionId {
			members[group] = append(members[group], p)
		}
	}
	for group, restorers := range members {
		if err := r.createProcessGroup(group, restorers); err != nil {
			return fmt.Errorf("restore process group %d: %w", group, err)
		}
	}
	return nil
}

// createProcessGroup requires the leader, if it exists, to be the first member.
func (r *Restoration) createProcessGroup(group int32, members []*restorer) error {
	if first := members[0]; first.saved.Pid != group {
		leader, err := r.fork(first, &vmpb.Process{Pid: group, ParentPid: first.saved.Pid})
		if err != nil {
			return err
		}
		if err := r.createProcessGroup(group, append([]*restorer{leader}, members...)); err != nil {
			return err
		}
		return leader.remove(first)
	}
	for _, p := range members {
		var batch ptrace.Batch
		batch.Add("join the process group", unix.SYS_SETPGID, 0, uint64(group))
		if err := p.run(&batch); err != nil {
			return err
		}
	}
	return nil
}

// createThreads gives a restorer the threads of its saved process, in the same order.
func (r *Restoration) createThreads(p *restorer) error {
	var batch ptrace.Batch
	for _, saved := range p.saved.Threads[1:] {
		addClone(&batch, saved.Tid, threadCloneFlags)
	}
	if err := p.run(&batch); err != nil {
		return err
	}
	threads, err := r.tracer.WaitForClones(len(p.saved.Threads) - 1)
	if err != nil {
		return err
	}
	byGuestTID := map[int32]*ptrace.Thread{}
	for _, thread := range threads {
		status, err := procfs.ReadStatus(thread.TID)
		if err != nil {
			return err
		}
		byGuestTID[int32(status.GuestTID)] = thread
	}
	for _, saved := range p.saved.Threads[1:] {
		p.threads = append(p.threads, byGuestTID[saved.Tid])
	}
	return nil
}
