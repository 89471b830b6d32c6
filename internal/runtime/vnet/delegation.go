package vnet

import (
	"sync"

	"golang.org/x/sys/unix"
)

// DelegatedCall is a notification that the handler of Endpoint.Delegate must answer.
type DelegatedCall struct{ n *notification }

// Delegate makes Serve, which is called later, pass the system calls numbers to handle. Each call
// has its own goroutine.
func (e *Endpoint) Delegate(numbers []int, handle func(DelegatedCall)) {
	if e.delegates == nil {
		e.delegates = map[int]func(DelegatedCall){}
	}
	for _, number := range numbers {
		e.delegates[number] = handle
	}
}

// DelegateIoctl is Delegate for one request of ioctl. The endpoint must answer the others itself.
func (e *Endpoint) DelegateIoctl(request uint32, handle func(DelegatedCall)) {
	e.Delegate([]int{getIoctlKey(request)}, handle)
}

// getIoctlKey returns a key of Endpoint.delegates that is no system call's number.
func getIoctlKey(request uint32) int { return 1<<32 | int(request) }

func (e *Endpoint) delegateNotification(n *notification, handlers *sync.WaitGroup) (isDelegated bool) {
	key := int(n.number)
	if key == unix.SYS_IOCTL {
		key = getIoctlKey(uint32(n.arguments[1]))
	}
	handle, isDelegated := e.delegates[key]
	if isDelegated {
		handlers.Go(func() { handle(DelegatedCall{n}) })
	}
	return isDelegated
}

// GetRequest returns the host's ID of the calling thread, and the call's number and arguments.
func (c DelegatedCall) GetRequest() (threadID, number int, arguments [6]uint64) {
	return int(c.n.threadID), int(c.n.number), c.n.arguments
}

// GetInstructionPointer returns the address after the instruction that made the call.
func (c DelegatedCall) GetInstructionPointer() uint64 { return c.n.instructionPointer }

// FetchFirstArgument duplicates the descriptor that is the call's first argument.
func (c DelegatedCall) FetchFirstArgument() (int, error) {
	return c.n.fetchCallerDescriptor(c.n.getIntArgument(0))
}

// ReadMemory reads length bytes of the guest at address.
func (c DelegatedCall) ReadMemory(address uint64, length int) ([]byte, error) {
	return c.n.readMemory(address, length)
}

// WriteMemory writes data to the guest at address.
func (c DelegatedCall) WriteMemory(address uint64, data []byte) error {
	return c.n.accessMemory(unix.ProcessVMWritev, address, data)
}

// Respond ends the call with value, or with errno if that is not 0.
func (c DelegatedCall) Respond(value int, errno unix.Errno) {
	c.n.respond(seccompResponse{value: int64(value), errno: -int32(errno)})
}

// RunNatively lets the kernel execute the call.
func (c DelegatedCall) RunNatively() {
	c.n.respond(seccompResponse{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
}
