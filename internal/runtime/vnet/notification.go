package vnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
)

// errRestartSyscall is the kernel's ERESTARTSYS. It may be returned only to a thread with a pending
// signal or ptrace interrupt; any other thread would see the number itself.
const errRestartSyscall = unix.Errno(512)

// The next three types mirror linux/seccomp.h.
type seccompRequest struct {
	id                 uint64
	threadID           uint32
	_                  uint32
	number             int32
	_                  uint32
	instructionPointer uint64
	arguments          [6]uint64
}

type seccompResponse struct {
	id    uint64
	value int64
	errno int32
	flags uint32
}

type seccompAddFD struct {
	id                                 uint64
	flags, source, target, targetFlags uint32
}

// notification is a guest's system call that awaits the agent's response. Once it is received, only
// SIGKILL ends the wait (SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).
type notification struct {
	seccompRequest
	listener int
}

func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) (int, error) {
	for {
		switch result, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument)); errno {
		case 0:
			return int(result), nil
		case unix.EINTR:
		default:
			return -1, errno
		}
	}
}

func receiveNotification(listener int) (*notification, error) {
	n := &notification{listener: listener}
	_, err := callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n.seccompRequest))
	return n, err
}

// respond fails only if the thread was killed.
func (n *notification) respond(response seccompResponse) {
	response.id = n.id
	_, _ = callIoctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
}

// checkValid fails if the thread was killed, after which its ID may belong to another process.
func (n *notification) checkValid() error {
	if _, err := callIoctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)); err != nil {
		return unix.ESRCH
	}
	return nil
}

func (n *notification) getIntArgument(index int) int {
	return int(int32(n.arguments[index]))
}

func (n *notification) getProcPath(name string) string {
	return fmt.Sprintf("/proc/%d/%s", n.threadID, name)
}

// readProcField returns the first word after "NAME:" in a file below /proc/THREAD.
func (n *notification) readProcField(file, name string) (string, error) {
	descriptor, err := unix.Open(n.getProcPath(file), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer closeDescriptors(descriptor)
	var head [512]byte // The fields in use are on the first lines.
	length, err := unix.Read(descriptor, head[:])
	if err != nil {
		return "", err
	}
	_, rest, _ := bytes.Cut(head[:length], []byte("\n"+name+":\t"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	word, _, _ := strings.Cut(string(line), " ")
	return word, nil
}

// fetchCallerDescriptor duplicates a descriptor of the calling thread.
func (n *notification) fetchCallerDescriptor(number int) (int, error) {
	descriptor, err := pidfd.FetchThreadDescriptor(int(n.threadID), number)
	if errors.Is(err, unix.EINVAL) {
		field, _ := n.readProcField("status", "Tgid")
		pid, _ := strconv.Atoi(field)
		descriptor, err = pidfd.FetchThreadDescriptor(pid, number)
	}
	if err != nil {
		return -1, err
	}
	if err := n.checkValid(); err != nil {
		closeDescriptors(descriptor)
		return -1, err
	}
	return descriptor, nil
}

// isInterrupted reports whether the thread has a pending signal or ptrace interrupt. Such a thread
// changes from an interruptible to a killable sleep, which /proc shows as state D.
func (n *notification) isInterrupted() bool {
	state, _ := n.readProcField("status", "State")
	return state == "D"
}

// addDescriptor installs source in the guest under the lowest free number, and returns it.
//
// It does not use SECCOMP_ADDFD_FLAG_SEND: if a signal interrupts that ioctl, the guest's call
// returns without the descriptor.
func (n *notification) addDescriptor(source int, closeOnExec bool) (int, error) {
	request := seccompAddFD{id: n.id, source: uint32(source)}
	if closeOnExec {
		request.targetFlags = unix.O_CLOEXEC
	}
	return callIoctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&request))
}

// replaceDescriptor installs source under the number and with the flags of the guest's descriptor target.
func (n *notification) replaceDescriptor(target, source int) error {
	field, err := n.readProcField("fdinfo/"+strconv.Itoa(target), "flags")
	if err != nil {
		return unix.EBADF
	}
	flags, _ := strconv.ParseUint(field, 8, 32)
	if err := unix.SetNonblock(source, flags&unix.O_NONBLOCK != 0); err != nil {
		return err
	}
	request := seccompAddFD{
		id:          n.id,
		flags:       unix.SECCOMP_ADDFD_FLAG_SETFD,
		source:      uint32(source),
		target:      uint32(target),
		targetFlags: uint32(flags) & unix.O_CLOEXEC,
	}
	_, err = callIoctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&request))
	return err
}

func (n *notification) accessMemory(access func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), address uint64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := n.checkValid(); err != nil {
		return err
	}
	local := []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}
	count, _ := access(int(n.threadID), local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
	if count != len(data) {
		return unix.EFAULT
	}
	return nil
}

func (n *notification) readMemory(address uint64, length int) ([]byte, error) {
	data := make([]byte, length)
	return data, n.accessMemory(unix.ProcessVMReadv, address, data)
}

func (n *notification) writeMemory(address uint64, data []byte) error {
	return n.accessMemory(unix.ProcessVMWritev, address, data)
}

// readSockaddr reads the address argument of connect or bind.
func (n *notification) readSockaddr() ([]byte, error) {
	length := n.getIntArgument(2)
	if length < 2 || length > sockaddrStorageBytes {
		return nil, unix.EINVAL
	}
	return n.readMemory(n.arguments[1], length)
}

func (n *notification) readInetAddress() (netip.AddrPort, error) {
	data, err := n.readSockaddr()
	if err != nil {
		return netip.AddrPort{}, err
	}
	return parseSockaddr(data)
}

// readCapacity reads the socklen_t that the argument at index points to.
func (n *notification) readCapacity(index int) (int, error) {
	data, err := n.readMemory(n.arguments[index], 4)
	if err != nil {
		return 0, err
	}
	capacity := int32(binary.NativeEndian.Uint32(data))
	if capacity < 0 {
		return 0, unix.EINVAL
	}
	return int(capacity), nil
}

// writeResult fills the buffer argument at index, and the socklen_t argument that follows it.
func (n *notification) writeResult(index int, data []byte, length int) error {
	if err := n.writeMemory(n.arguments[index], data); err != nil {
		return err
	}
	return n.writeMemory(n.arguments[index+1], encodeInt(length))
}

func (n *notification) writeAddress(address netip.AddrPort) error {
	return n.writeSockaddr(formatSockaddr(address))
}

// writeSockaddr fills the address arguments of accept, getsockname or getpeername.
func (n *notification) writeSockaddr(data []byte) error {
	capacity, err := n.readCapacity(2)
	if err != nil {
		return err
	}
	return n.writeResult(1, data[:min(capacity, len(data))], len(data))
}

func encodeInt(value int) []byte {
	return binary.NativeEndian.AppendUint32(nil, uint32(value))
}
