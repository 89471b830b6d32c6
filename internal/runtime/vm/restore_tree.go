package vm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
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

// fork creates a restorer for saved as a child of creator or, with CLONE_PARENT in flags, as its sibling.
func (r *Restoration) fork(creator *restorer, saved *vmpb.Process, flags uint64) (*restorer, error) {
	threadIndex := max(slices.IndexFunc(creator.saved.Threads, func(thread *vmpb.Thread) bool { return thread.Tid == saved.ParentTid }), 0)
	if saved.SharesMemory {
		flags |= unix.CLONE_VM
	}
	if threadIndex > 0 || saved.SharesMemory { // A process whose memory another one uses cannot change its time namespace.
		if err := r.restoreClocksAndThreads(creator); err != nil {
			return nil, err
		}
	}
	var batch ptrace.Batch
	addClone(&batch, saved.Pid, flags)
	if err := creator.threads[threadIndex].Run(&batch); err != nil {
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
		saved: saved, kernelMappings: maps.Clone(creator.kernelMappings), restorerDescriptors: creator.restorerDescriptors,
	}
	if saved.SharesMemory {
		child.memoryOwner, child.hasWorkArea = creator.process, false
	} else if creator.templates != nil {
		child.templates, child.held = creator.templates, creator.held
	}
	child.memberIndex = creator.memberIndex
	return child, nil
}

// forkTemporary creates a child of creator whose PID the guest does not use.
func (r *Restoration) forkTemporary(creator *restorer) (*restorer, error) {
	usesID := func(saved *vmpb.Process) bool {
		return slices.Contains([]int32{saved.Pid, saved.GroupId, saved.SessionId}, r.lastTemporaryPID) ||
			slices.ContainsFunc(saved.Threads, func(thread *vmpb.Thread) bool { return thread.Tid == r.lastTemporaryPID })
	}
	for r.lastTemporaryPID = max(r.lastTemporaryPID, sandbox.MainPID) + 1; slices.ContainsFunc(r.state.Processes, usesID); {
		r.lastTemporaryPID++
	}
	return r.fork(creator, &vmpb.Process{Pid: r.lastTemporaryPID, ParentPid: creator.saved.Pid}, 0)
}

// runCall runs one system call in the leader.
func (p *restorer) runCall(operation string, number uint64, arguments ...uint64) error {
	var batch ptrace.Batch
	batch.Add(operation, number, arguments...)
	return p.run(&batch)
}

func (p *restorer) startSession() error { return p.runCall("create a session", unix.SYS_SETSID) }

// remove kills a restorer that has no children. parent is nil for a child of the init.
func (p *restorer) remove(parent *restorer) error {
	if err := p.threads[0].Kill(); err != nil || parent == nil {
		return err
	}
	var batch ptrace.Batch
	batch.Add("reap a restorer", unix.SYS_WAIT4, uint64(p.saved.Pid), 0, unix.WALL, 0)
	return parent.run(&batch)
}

// treeBuilder forks the missing restorers.
type treeBuilder struct {
	*Restoration
	image    sparse.Reader
	creation *creationPlan
	byPID    map[int32]*restorer
	plan     *sharingPlan // nil if no page is to be inherited
}

// updateProcessTree makes r.restorers match r.state. It keeps each restorer, and so its memory, whose
// position in the tree is unchanged, unless they would then lose shared pages. Zombies are restorers
// too, until Finish.
func (r *Restoration) updateProcessTree(ctx context.Context, image sparse.Reader, changed []sparse.Extent) error {
	main := r.restorers[0]
	if err := r.removeThreads(); err != nil {
		return err
	}
	creation := newCreationPlan(r.state.Processes)
	builder := treeBuilder{Restoration: r, image: image, creation: creation, byPID: r.updateReusableRestorers(creation)}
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
	inherited := b.plan.planForks(b.creation.tree, creator.saved.Pid)
	for _, precedesSession := range []bool{true, false} {
		for index, saved := range b.creation.tree[creator.saved.Pid] {
			if b.creation.precedesSession(creator.saved, saved) != precedesSession {
				continue
			}
			if b.byPID[saved.Pid] == nil {
				if err := b.createRestorer(ctx, creator, saved, inherited[index]); err != nil {
					return fmt.Errorf("create process %d: %w", saved.Pid, err)
				}
			}
			if err := b.createDescendants(ctx, b.byPID[saved.Pid]); err != nil {
				return err
			}
		}
		if precedesSession && b.creation.hasLeftSession(creator.saved) {
			if err := creator.startSession(); err != nil {
				return err
			}
		}
	}
	return nil
}

// createRestorer takes the pages that the new restorer inherits from creator.
func (b *treeBuilder) createRestorer(ctx context.Context, creator *restorer, saved *vmpb.Process, inherited pageSources) error {
	if err := b.loadInheritedPages(ctx, creator, saved, inherited); err != nil {
		return fmt.Errorf("load the shared pages: %w", err)
	}
	p, err := b.forkInSession(creator, saved)
	if err != nil {
		return err
	}
	if err = b.attachRestorer(p); err == nil && saved.SessionId == saved.Pid && !b.creation.hasLeftSession(saved) {
		err = p.startSession()
	}
	if b.byPID[saved.Pid] = p; err != nil || b.plan != nil || b.restorers[0].loaded == nil || saved.SharesMemory {
		return err
	}
	// The copy of an earlier load would keep each page that the creator replaces.
	j := b.newInjector(p)
	if err := p.addUnmapping(j, nil, nil); err != nil {
		return err
	}
	return j.flush()
}

// loadInheritedPages charges the pages to the member of saved, which may differ from that of creator.
func (b *treeBuilder) loadInheritedPages(ctx context.Context, creator *restorer, saved *vmpb.Process, pages pageSources) error {
	ownIndex := creator.memberIndex
	if len(pages.subtract(creator.held)) > 0 && saved.MemberIndex != nil {
		if err := b.moveToMember(creator, int(*saved.MemberIndex)); err != nil {
			return err
		}
	}
	if err := b.loadSharedPages(ctx, creator, b.image, pages); err != nil {
		return err
	}
	return b.moveToMember(creator, ownIndex)
}

// forkInSession creates a restorer with the parent and the initial session of saved.
func (b *treeBuilder) forkInSession(creator *restorer, saved *vmpb.Process) (*restorer, error) {
	var flags uint64
	if saved.ParentPid != creator.saved.Pid {
		flags = unix.CLONE_PARENT
	}
	session, parent := b.creation.initialSessions[saved.Pid], b.byPID[saved.ParentPid]
	switch {
	case session != 0 && session != creator.saved.SessionId && !b.creation.precedesSession(creator.saved, saved):
		// The session's leader has exited, so a temporary process takes its PID.
		leader, err := b.fork(creator, &vmpb.Process{Pid: session, ParentPid: saved.ParentPid}, flags)
		if err == nil {
			err = leader.startSession()
		}
		if err != nil {
			return nil, err
		}
		p, err := b.fork(leader, saved, unix.CLONE_PARENT)
		return p, errors.Join(err, leader.remove(parent))
	case parent == creator || saved.ParentPid == creator.saved.ParentPid:
		return b.fork(creator, saved, flags)
	default:
		return b.forkOrphan(creator, parent, saved)
	}
}

// forkOrphan creates a restorer that parent, an ancestor of creator, adopts. parent is nil for the init.
func (b *treeBuilder) forkOrphan(creator, parent *restorer, saved *vmpb.Process) (*restorer, error) {
	setSubreaper := func(value uint64) error {
		if parent == nil {
			return nil
		}
		return parent.runCall("set the subreaper attribute", unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, value)
	}
	temporary, err := b.forkTemporary(creator)
	if err != nil {
		return nil, err
	}
	p, err := b.fork(temporary, saved, 0)
	return p, errors.Join(err, setSubreaper(1), temporary.remove(creator), setSubreaper(0))
}

// updateReusableRestorers assigns r.state to the restorers that fit it, and returns them by guest PID.
// A restorer is kept only with its creator, whose PID it may occupy as the ID of its session.
func (r *Restoration) updateReusableRestorers(creation *creationPlan) map[int32]*restorer {
	previous, kept := indexRestorers(r.restorers), map[int32]*restorer{}
	for pending := []*vmpb.Process{r.state.Processes[0]}; len(pending) > 0; pending = pending[1:] {
		saved := pending[0]
		p := previous[saved.Pid]
		if len(kept) == 0 || p != nil && p.saved.ParentPid == saved.ParentPid && p.saved.SessionId == saved.SessionId &&
			p.saved.GetMemberIndex() == saved.GetMemberIndex() && saved.ParentTid == 0 && !p.saved.SharesMemory && !saved.SharesMemory && !creation.hasLeftSession(saved) &&
			(saved.ParentPid == guestInitPID || kept[saved.ParentPid] != nil) {
			p.saved, kept[saved.Pid] = saved, p
			pending = append(pending, creation.tree[saved.Pid]...)
		}
	}
	return kept
}

// removeThreads ends the threads that the previous Load has created as the parents of processes.
func (r *Restoration) removeThreads() error {
	r.clockOffsets = nil
	for _, p := range r.restorers {
		for _, thread := range p.threads[1:] {
			var batch ptrace.Batch
			batch.Add("exit", unix.SYS_EXIT, 0)
			if err := thread.Run(&batch); !errors.Is(err, ptrace.ErrThreadExited) {
				return fmt.Errorf("end thread %d: %w", thread.TID, err)
			}
		}
		p.threads, p.hasClocksAndThreads = p.threads[:1], false
	}
	return nil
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
