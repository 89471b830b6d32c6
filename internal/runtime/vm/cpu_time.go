package vm

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// CPUTime is the CPU time of a guest's process or thread.
type CPUTime struct {
	// ID is the guest's PID or TID.
	ID       int32
	IsThread bool
	// IsChildren marks the time of the children that the process had waited for.
	IsChildren bool
	// ParentID, if not 0, marks the time of a process with all its descendants. It counts for the
	// children of ParentID once the process is gone.
	ParentID     int32
	User, System time.Duration
}

// ListEarlierCPUTimes returns what the processes, their children, and then the threads had used
// before the VM was restored. The kernel's clocks lack that time, and no system call sets them.
func (vm *VM) ListEarlierCPUTimes() []CPUTime {
	vm.mu.Lock()
	defer vm.mu.Unlock()
	return vm.earlierCPUTimes
}

func (t CPUTime) add(saved *vmpb.CPUTime) CPUTime {
	t.User += time.Duration(saved.GetUserNanoseconds())
	t.System += time.Duration(saved.GetSystemNanoseconds())
	return t
}

func listSavedCPUTimes(state *vmpb.State) []CPUTime {
	var processes, children, threads []CPUTime
	subtrees := map[int32]CPUTime{}
	for _, p := range slices.Backward(state.Processes) {
		subtree, parent := subtrees[p.Pid].add(p.CpuTime).add(p.ChildrenCpuTime), subtrees[p.ParentPid]
		subtrees[p.ParentPid] = CPUTime{User: parent.User + subtree.User, System: parent.System + subtree.System}
		if subtree.ID, subtree.ParentID = p.Pid, p.ParentPid; p.ParentPid != guestInitPID {
			children = append(children, subtree)
		}
	}
	for _, p := range state.Processes {
		processes = append(processes, CPUTime{ID: p.Pid}.add(p.CpuTime))
		children = append(children, CPUTime{ID: p.Pid, IsChildren: true}.add(p.ChildrenCpuTime))
		for _, thread := range p.Threads {
			threads = append(threads, CPUTime{ID: thread.Tid, IsThread: true}.add(thread.CpuTime))
		}
	}
	return slices.DeleteFunc(slices.Concat(processes, children, threads), func(t CPUTime) bool { return t.User+t.System == 0 })
}

// usageQuery reads the CPU time of the calling process, its children or the calling thread.
type usageQuery struct {
	usage ptrace.Buffer
	who   int // a RUSAGE_ constant
}

func addUsageQuery(batch *ptrace.Batch, who int) usageQuery {
	query := usageQuery{batch.Allocate(resourceUsageSize), who}
	batch.Add("get the CPU time", unix.SYS_GETRUSAGE, uint64(who), query.usage.Address)
	return query
}

// computeCPUTime returns the whole CPU time that query has read in the process or thread id.
func (c *capture) computeCPUTime(id int32, query usageQuery) *vmpb.CPUTime {
	decode := func(index int) time.Duration {
		return time.Duration(query.usage.GetWord(index))*time.Second + time.Duration(query.usage.GetWord(index+1))*time.Microsecond
	}
	earlier := c.vm.sumEarlierTimes(query.who, id, func(pid int32) bool {
		return slices.ContainsFunc(c.snapshot.state.Processes, func(p *vmpb.Process) bool { return p.Pid == pid })
	})
	return &vmpb.CPUTime{UserNanoseconds: (earlier.User + decode(0)).Nanoseconds(), SystemNanoseconds: (earlier.System + decode(2)).Nanoseconds()}
}

// sumEarlierTimes returns the time that getrusage(who) lacks in the process or thread id.
func (vm *VM) sumEarlierTimes(who int, id int32, hasProcess func(pid int32) bool) (sum CPUTime) {
	isChildren := who == unix.RUSAGE_CHILDREN
	for _, earlier := range vm.ListEarlierCPUTimes() {
		isOwn := earlier.ParentID == 0 && earlier.ID == id && earlier.IsThread == (who == unix.RUSAGE_THREAD) && earlier.IsChildren == isChildren
		if isOwn || isChildren && earlier.ParentID == id && !hasProcess(earlier.ID) {
			sum.User, sum.System = sum.User+earlier.User, sum.System+earlier.System
		}
	}
	return sum
}
