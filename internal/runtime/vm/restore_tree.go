package vm

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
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
	if creator.templates != nil {
		child.templates, child.held = creator.templates, creator.held
	}
	if saved.SessionId != saved.Pid {
		return child, nil
	}
	if err := r.attachMember(child); err != nil {
		return child, err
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

// creationTree holds the processes that each restorer forks, by its guest PID.
type creationTree map[int32][]*vmpb.Process

// newCreationTree assigns each orphan to a sibling in its session, or to the main process if it is the first there.
func newCreationTree(processes []*vmpb.Process) creationTree {
	tree, firstBySession := creationTree{}, map[int32]int32{}
	for _, saved := range processes {
		if _, found := firstBySession[saved.SessionId]; saved.ParentPid == guestInitPID && (!found || saved.SessionId == saved.Pid) {
			firstBySession[saved.SessionId] = saved.Pid
		}
	}
	for _, saved := range processes[1:] {
		creator := saved.ParentPid
		if creator == guestInitPID {
			if creator = firstBySession[saved.SessionId]; creator == saved.Pid {
				creator = processes[0].Pid
			}
		}
		tree[creator] = append(tree[creator], saved)
	}
	return tree
}

// treeBuilder forks the missing restorers.
type treeBuilder struct {
	*Restoration
	image sparse.Reader
	tree  creationTree
	byPID map[int32]*restorer
	plan  *sharingPlan // nil if no page is to be inherited
}

// updateProcessTree makes r.restorers match r.state. It keeps each restorer, and so its memory, whose
// position in the tree is unchanged, unless they would then lose shared pages. Zombies are restorers
// too, until Finish.
func (r *Restoration) updateProcessTree(ctx context.Context, image sparse.Reader, changed []sparse.Extent) error {
	main := r.restorers[0]
	builder := treeBuilder{Restoration: r, image: image, tree: newCreationTree(r.state.Processes), byPID: r.updateReusableRestorers()}
	if r.countDuplicatedBytes(builder.byPID, changed) > maxDuplicatedBytes {
		builder.byPID, builder.plan = map[int32]*restorer{main.saved.Pid: main}, newSharingPlan(r.state.Processes)
	}
	if err := r.removeRestorersExcept(builder.byPID); err != nil {
		return err
	}
	if builder.plan != nil {
		if err := r.mapTemplates(main, builder.plan.templates); err != nil {
			return fmt.Errorf("map the shared pages: %w", err)
		}
	}
	if err := builder.createDescendants(ctx, main); err != nil {
		return err
	}
	r.restorers = r.restorers[:0]
	for _, saved := range r.state.Processes {
		r.restorers = append(r.restorers, builder.byPID[saved.Pid])
	}
	return nil
}

func (b *treeBuilder) createDescendants(ctx context.Context, creator *restorer) error {
	inherited := b.plan.planForks(b.tree, creator.saved.Pid)
	for index, saved := range b.tree[creator.saved.Pid] {
		if b.byPID[saved.Pid] == nil {
			if err := b.loadSharedPages(ctx, creator, b.image, inherited[index]); err != nil {
				return fmt.Errorf("load the shared pages of process %d: %w", saved.Pid, err)
			}
			if err := b.createRestorer(creator, saved); err != nil {
				return err
			}
		}
		if err := b.createDescendants(ctx, b.byPID[saved.Pid]); err != nil {
			return err
		}
	}
	return nil
}

func (b *treeBuilder) createRestorer(creator *restorer, saved *vmpb.Process) (err error) {
	var p *restorer
	if saved.ParentPid == guestInitPID && saved.SessionId != saved.Pid && saved.SessionId != creator.saved.SessionId {
		p, err = b.createOrphan(b.byPID, saved)
	} else {
		p, err = b.fork(creator, saved)
	}
	if b.byPID[saved.Pid] = p; err != nil || b.plan != nil || b.restorers[0].loaded == nil {
		return err
	}
	// The copy of an earlier load would keep each page that the creator replaces.
	j := b.newInjector(p)
	if err := p.addUnmapping(j, nil, nil); err != nil {
		return err
	}
	return j.flush()
}

// updateReusableRestorers assigns r.state to the restorers that fit it, and returns them by guest PID.
func (r *Restoration) updateReusableRestorers() map[int32]*restorer {
	previous, kept := indexRestorers(r.restorers), map[int32]*restorer{}
	for index, saved := range r.state.Processes {
		p := previous[saved.Pid]
		if index == 0 || p != nil && p.saved.ParentPid == saved.ParentPid && p.saved.SessionId == saved.SessionId &&
			(saved.ParentPid == guestInitPID || kept[saved.ParentPid] != nil) {
			p.saved, kept[saved.Pid] = saved, p
		}
	}
	return kept
}

func indexRestorers(restorers []*restorer) map[int32]*restorer {
	byPID := map[int32]*restorer{}
	for _, p := range restorers {
		byPID[p.saved.Pid] = p
	}
	return byPID
}

func (r *Restoration) removeRestorersExcept(kept map[int32]*restorer) error {
	previous := indexRestorers(r.restorers)
	for _, p := range slices.Backward(r.restorers) {
		if kept[p.saved.Pid] == nil {
			if err := p.remove(previous[p.saved.ParentPid]); err != nil {
				return err
			}
			if p.saved.ParentPid == guestInitPID {
				waitUntilReaped(p.pid)
			}
		}
	}
	return nil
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
