package step

import (
	"encoding/gob"
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/host/step/slots"
	"github.com/gang-cluster/gang/internal/runtime/vnet/rankaddress"
)

// A job's servers outlive an upgrade of its hosts, and its later launchers are of the new release.
// So a field of these messages is never renamed, and keeps its meaning.

// Only root could use these ports outside a VM, so no program has chosen one.
const (
	leasePort = 767
	// firstServerPort belongs to the first slot of a VM, and the following ones to the others.
	firstServerPort = 768
)

// leaseRequest is the first message to leasePort. A second one, or the end of the connection, releases the slots.
type leaseRequest struct{ slots.Request }

type leaseReply struct {
	StepNumber int
	TaskSlots  []int
}

// taskRequest is a message to a server. The first has Start, except on the connection from slot 0, which
// stays silent and whose end stops the server. The end of any other connection kills its task.
type taskRequest struct {
	Start *taskSpec
	// Signal goes to the task's session and, unless it is SIGKILL, to the descendants of that.
	Signal syscall.Signal
	// Input is for standard input. The next follows taskReport.NeedsInput.
	Input     []byte
	EndsInput bool
	Barrier   *barrierMessage
}

type taskSpec struct {
	Arguments, Environment []string
	Directory, SearchPath  string
	Attributes             processAttributes
	HasInput               bool
	// KillsLeftovers ends the task's other processes after its first, instead of waiting for their streams.
	KillsLeftovers bool
	// SlotOutputs, if not empty, has an entry for each output stream.
	SlotOutputs []slotOutput

	StepNumber, Rank, RankCount, RanksPerNode, ApplicationIndex int
}

// slotOutput sends a stream of a task to a standard stream of its slot. With Descriptor 0, it goes to the launcher.
type slotOutput struct {
	Descriptor     int
	Label          string
	IsLineBuffered bool
}

// barrierMessage carries a pmipb.BarrierRequest or its response.
type barrierMessage struct{ Encoded []byte }

// taskReport is a message from a server.
type taskReport struct {
	// StreamIndex is 0 for Output of standard output, and 1 for that of standard error.
	StreamIndex int
	Output      []byte
	NeedsInput  bool
	Barrier     *barrierMessage
	Exit        *taskExit
	// IsLast follows the exit and all output. The launcher then closes the connection, so that no unread byte resets it.
	IsLast bool
}

type taskExit struct {
	// Code is what a shell would report, or the argument of MPI_Abort.
	Code   int
	Signal syscall.Signal
	// StartError is set if the program could not be executed.
	StartError                          string
	IsAbort, IsInitialized, IsFinalized bool
}

// connection exchanges messages. send is safe for concurrent use.
type connection struct {
	file    *os.File
	decoder *gob.Decoder

	mu      sync.Mutex
	encoder *gob.Encoder
}

// newConnection takes a non-blocking socket. Package net would add socket options, each of which is a call to the agent.
func newConnection(descriptor int) *connection {
	file := os.NewFile(uintptr(descriptor), "connection")
	return &connection{file: file, decoder: gob.NewDecoder(file), encoder: gob.NewEncoder(file)}
}

func (c *connection) send(message any) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.encoder.Encode(message)
}

func (c *connection) receive(message any) error { return c.decoder.Decode(message) }

func (c *connection) close() { _ = c.file.Close() }

func getNodeAddress(node, port int) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: rankaddress.GetAddress(node).As4(), Port: port}
}

func getServerAddress(layout slots.Layout, slot int) unix.Sockaddr {
	return getNodeAddress(slot/layout.SlotsPerNode, firstServerPort+slot%layout.SlotsPerNode)
}

func openSocket(address unix.Sockaddr, flags int) (int, error) {
	family := unix.AF_INET
	if _, isLocal := address.(*unix.SockaddrUnix); isLocal {
		family = unix.AF_UNIX
	}
	return unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|flags, 0)
}

func dial(address unix.Sockaddr) (*connection, error) {
	descriptor, err := openSocket(address, 0)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Connect(descriptor, address)
	}
	if err == nil || errors.Is(err, unix.EISCONN) {
		err = unix.SetNonblock(descriptor, true)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	return newConnection(descriptor), nil
}

// listen passes the non-blocking socket of each connection to serve, on its own goroutine, until the result is closed.
func listen(address unix.Sockaddr, serve func(descriptor int)) (*os.File, error) {
	descriptor, err := openSocket(address, unix.SOCK_NONBLOCK)
	if err != nil {
		return nil, err
	}
	if err = unix.Bind(descriptor, address); err == nil {
		err = unix.Listen(descriptor, unix.SOMAXCONN)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	// The virtual network replaces the socket in listen, so only now may the poller register it.
	listener := os.NewFile(uintptr(descriptor), "listener")
	raw, err := listener.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go func() {
		_ = raw.Read(func(descriptor uintptr) bool { // It ends when the listener is closed.
			for {
				accepted, _, err := unix.Accept4(int(descriptor), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
				if err == nil {
					go serve(accepted)
				} else if !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ECONNABORTED) {
					return false
				}
			}
		})
	}()
	return listener, nil
}
