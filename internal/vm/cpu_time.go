package vm

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/vm/ptrace"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

// CPUTime is the CPU time of a guest's process or thread.
type CPUTime struct {
	// ID is the guest's PID or TID.
	ID           int32
	IsThread     bool
	User, System time.Duration
}

// ListEarlierCPUTimes returns what the processes, and then the threads, had used before the VM was
// restored. The kernel's clocks lack that time, and no system call sets them.
func (vm *VM) ListEarlierCPUTimes() []CPUTime { return vm.earlierCPUTimes }

func listSavedCPUTimes(state *vmpb.State) []CPUTime {
	var processes, threads []CPUTime
	decode := func(id int32, isThread bool, saved *vmpb.CPUTime) CPUTime {
		return CPUTime{id, isThread, time.Duration(saved.GetUserNanoseconds()), time.Duration(saved.GetSystemNanoseconds())}
	}
	for _, p := range state.Processes {
		processes = append(processes, decode(p.Pid, false, p.CpuTime))
		for _, thread := range p.Threads {
			threads = append(threads, decode(thread.Tid, true, thread.CpuTime))
		}
	}
	return append(processes, threads...)
}

// usageQuery reads the CPU time of the calling process or thread.
type usageQuery struct {
	usage    ptrace.Buffer
	isThread bool
}

func addUsageQuery(batch *ptrace.Batch, isThread bool) usageQuery {
	query, who := usageQuery{batch.Allocate(resourceUsageSize), isThread}, uint64(unix.RUSAGE_SELF)
	if isThread {
		who = unix.RUSAGE_THREAD
	}
	batch.Add("get the CPU time", unix.SYS_GETRUSAGE, who, query.usage.Address)
	return query
}

// computeCPUTime returns the whole CPU time of the process or thread id, once query has run in it.
func (vm *VM) computeCPUTime(id int32, query usageQuery) *vmpb.CPUTime {
	decode := func(index int) time.Duration {
		return time.Duration(query.usage.GetWord(index))*time.Second + time.Duration(query.usage.GetWord(index+1))*time.Microsecond
	}
	user, system := decode(0), decode(2)
	for _, earlier := range vm.earlierCPUTimes {
		if earlier.ID == id && earlier.IsThread == query.isThread {
			user, system = user+earlier.User, system+earlier.System
		}
	}
	return &vmpb.CPUTime{UserNanoseconds: user.Nanoseconds(), SystemNanoseconds: system.Nanoseconds()}
}
