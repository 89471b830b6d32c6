package vm

import (
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// creationTree holds the processes that each restorer forks, by its guest PID.
type creationTree map[int32][]*vmpb.Process

// creationPlan says how a restore reproduces parents and sessions. A process can only inherit a session
// or start one, so its creator may differ from its parent, which then adopts it as a subreaper or the init.
type creationPlan struct {
	processes []*vmpb.Process
	byPID     map[int32]*vmpb.Process
	tree      creationTree
	// initialSessions holds the session in which each process must be created. It lacks the session
	// leaders, except those with children in their previous session.
	initialSessions map[int32]int32
}

func newCreationPlan(processes []*vmpb.Process) *creationPlan {
	plan := &creationPlan{processes: processes, byPID: map[int32]*vmpb.Process{}, tree: creationTree{}, initialSessions: map[int32]int32{}}
	for _, saved := range processes {
		if plan.byPID[saved.Pid] = saved; saved.SessionId != saved.Pid {
			plan.initialSessions[saved.Pid] = saved.SessionId
		}
	}
	// origins holds the process of each session from which the adopted ones descend.
	origins := map[int32]*vmpb.Process{}
	for _, saved := range slices.Backward(processes) {
		session, parent := plan.initialSessions[saved.Pid], plan.byPID[saved.ParentPid]
		switch {
		case saved.SessionId == saved.Pid && session == 0 || plan.isSessionInherited(saved):
		case parent != nil && parent != processes[0] && parent.SessionId == parent.Pid && plan.initialSessions[parent.Pid] == 0 && plan.isSessionOutside(session, parent.Pid):
			plan.initialSessions[parent.Pid] = session
		case plan.byPID[session] != nil:
			origins[session] = plan.byPID[session]
		case origins[session] == nil || plan.isDescendant(saved, origins[session].ParentPid):
			origins[session] = saved
		}
	}
	for _, saved := range processes[1:] {
		creator := saved.ParentPid
		if origin := origins[plan.initialSessions[saved.Pid]]; origin != nil && origin != saved && !plan.isSessionInherited(saved) {
			creator = origin.Pid
		} else if creator == guestInitPID {
			creator = processes[0].Pid
		}
		plan.tree[creator] = append(plan.tree[creator], saved)
	}
	return plan
}

// isSessionInherited reports whether the parent of saved is, or was, in its initial session.
func (c *creationPlan) isSessionInherited(saved *vmpb.Process) bool {
	session := c.initialSessions[saved.Pid]
	return session == c.byPID[saved.ParentPid].GetSessionId() || session == c.initialSessions[saved.ParentPid]
}

// isSessionOutside reports whether a session began outside the descendants of process pid.
func (c *creationPlan) isSessionOutside(session, pid int32) bool {
	if leader := c.byPID[session]; leader != nil {
		return !c.isDescendant(leader, pid)
	}
	return slices.ContainsFunc(c.processes, func(saved *vmpb.Process) bool { return saved.SessionId == session && !c.isDescendant(saved, pid) })
}

func (c *creationPlan) isDescendant(saved *vmpb.Process, ancestorPID int32) bool {
	for saved != nil && saved.ParentPid != ancestorPID {
		saved = c.byPID[saved.ParentPid]
	}
	return saved != nil
}

// hasLeftSession reports whether saved has forked before it started its own session.
func (c *creationPlan) hasLeftSession(saved *vmpb.Process) bool {
	return saved.SessionId == saved.Pid && c.initialSessions[saved.Pid] != 0
}

// precedesSession reports whether creator must fork saved before it calls setsid.
func (c *creationPlan) precedesSession(creator, saved *vmpb.Process) bool {
	return c.hasLeftSession(creator) && c.initialSessions[saved.Pid] == c.initialSessions[creator.Pid]
}

// validateProcessTree verifies that a restore can reproduce the parents and sessions.
func validateProcessTree(processes []*vmpb.Process) error {
	plan, isCreated := newCreationPlan(processes), map[int32]bool{}
	for pending := []*vmpb.Process{processes[0]}; len(pending) > 0; pending = pending[1:] {
		creator := pending[0]
		isCreated[creator.Pid] = true
		for _, saved := range plan.tree[creator.Pid] {
			if saved.ParentPid == creator.Pid || plan.isDescendant(creator, saved.ParentPid) {
				pending = append(pending, saved)
			}
		}
	}
	for _, saved := range processes {
		if !isCreated[saved.Pid] {
			return newTransientError("process %d, whose parent %d has adopted it from the unrelated session %d", saved.Pid, saved.ParentPid, saved.SessionId)
		}
	}
	return plan.validateSharedMemory()
}
