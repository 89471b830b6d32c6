package vm

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// AIOSyscalls are the calls for ServeAIOCall.
var AIOSyscalls = []int{unix.SYS_IO_SETUP, unix.SYS_IO_DESTROY}

// aioContexts counts Linux AIO contexts, because /proc shows one only while its ring is mapped, and its reads go on after that.
// A count can be too low, as under a debugger, but never too high.
type aioContexts struct {
	mu    sync.Mutex
	byPID map[int]*aioOwner // by host PID
}

type aioOwner struct {
	// pagemap stays bound to the address space, whose end destroys the contexts.
	pagemap      handle
	contextCount int
}

// ServeAIOCall answers call.
func (vm *VM) ServeAIOCall(call fileview.Call) {
	threadID, number, arguments := call.GetRequest()
	status, _ := procfs.ReadStatus(threadID) // The thread may have been killed.
	if number == unix.SYS_IO_SETUP {
		vm.runAndUpdate(call, func() { vm.aioContexts.addCount(status.PID, 1) })
		return
	}
	mappings, _ := procfs.ReadMappings(threadID)
	if slices.ContainsFunc(mappings, func(m procfs.Mapping) bool { return m.Start == arguments[0] && m.Path == memory.AIORingPath }) {
		vm.aioContexts.addCount(status.PID, -1) // No freeze completes while the call waits for the context's reads.
	}
	call.RunNatively()
}

func (c *aioContexts) addCount(pid, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pruneLocked()
	if c.byPID[pid] == nil {
		pagemap, err := openHandle(procfs.FormatPath(pid, "pagemap"), unix.O_RDONLY)
		if err != nil {
			return
		}
		if c.byPID == nil {
			c.byPID = map[int]*aioOwner{}
		}
		c.byPID[pid] = &aioOwner{pagemap: pagemap}
	}
	c.byPID[pid].contextCount += count
}

func (c *aioContexts) pruneLocked() {
	for pid, owner := range c.byPID {
		if owner.contextCount <= 0 || !hasAddressSpace(owner.pagemap) {
			owner.pagemap.close()
			delete(c.byPID, pid)
		}
	}
}

func (c *aioContexts) hasContext(pid int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pruneLocked()
	return c.byPID[pid] != nil
}

func (c *aioContexts) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, owner := range c.byPID {
		owner.pagemap.close()
	}
	c.byPID = nil
}
