package vnet

import (
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// Types of kcmp.
const compareFile, compareEpollTarget = 0, 7

// socketReferences is what refers to a socket in the descriptor table of a calling thread.
type socketReferences struct {
	descriptors   []int
	registrations []epollRegistration
}

type epollRegistration struct {
	epoll int
	procfs.EpollEntry
}

func (n *notification) isSameFile(first, second int) bool {
	order, _, errno := unix.RawSyscall6(unix.SYS_KCMP, uintptr(n.threadID), uintptr(n.threadID), compareFile, uintptr(first), uintptr(second), 0)
	return errno == 0 && order == 0
}

// findRegistration reports whether descriptor epoll has registered target. The errno is EINVAL if
// it is no epoll set, and EBADF if it is not open.
func (n *notification) findRegistration(epoll, target int) (bool, unix.Errno) {
	slot := [3]uint32{uint32(epoll), uint32(target)} // struct kcmp_epoll_slot
	order, _, errno := unix.RawSyscall6(unix.SYS_KCMP, uintptr(n.threadID), uintptr(n.threadID), compareEpollTarget,
		uintptr(target), uintptr(unsafe.Pointer(&slot)), 0)
	return errno == 0 && order == 0, errno
}

// findReferences tests each number of the descriptor table with kcmp, which is far cheaper than reading /proc.
func (n *notification) findReferences(target int) (socketReferences, error) {
	field, err := n.readProcField("status", "FDSize")
	if err != nil {
		return socketReferences{}, err
	}
	tableSize, _ := strconv.Atoi(field)
	references := socketReferences{descriptors: []int{target}}
	var epollSets []int
	for number := range tableSize {
		switch _, errno := n.findRegistration(number, target); {
		case errno == 0 || errno == unix.ENOENT:
			epollSets = append(epollSets, number)
		case errno == unix.EINVAL && number != target && n.isSameFile(number, target):
			references.descriptors = append(references.descriptors, number)
		}
	}
	for index, epoll := range epollSets {
		for _, number := range references.descriptors {
			if found, _ := n.findRegistration(epoll, number); !found ||
				slices.ContainsFunc(epollSets[:index], func(other int) bool { return n.isSameFile(other, epoll) }) {
				continue
			}
			info, err := procfs.ReadDescriptorInfo(int(n.threadID), epoll)
			if err != nil {
				continue // Another thread has closed the set.
			}
			if position := slices.IndexFunc(info.EpollEntries, func(entry procfs.EpollEntry) bool { return entry.Descriptor == number }); position >= 0 {
				references.registrations = append(references.registrations, epollRegistration{epoll, info.EpollEntries[position]})
			}
		}
	}
	return references, nil
}

// replaceInCaller makes the call's socket, its duplicates and its epoll registrations in the calling
// process refer to source.
func (c socketCall) replaceInCaller(source int) error {
	references, err := c.findReferences(c.getIntArgument(0))
	if err != nil {
		return err
	}
	for _, number := range references.descriptors {
		if err := c.replaceDescriptor(number, source); err != nil {
			return err
		}
	}
	for _, registration := range references.registrations {
		if err := c.moveRegistration(registration, source); err != nil {
			return fmt.Errorf("move the registration of descriptor %d in epoll set %d: %w", registration.Descriptor, registration.epoll, err)
		}
	}
	return nil
}

func (c socketCall) moveRegistration(registration epollRegistration, source int) error {
	epoll, err := c.fetchCallerDescriptor(registration.epoll)
	if err != nil {
		return err
	}
	defer closeDescriptors(epoll)
	result := make(chan error)
	// The key of a registration includes the descriptor number, so it is made in a private descriptor table.
	ptrace.StartDisposableThread(func() {
		if err := unix.Unshare(unix.CLONE_FILES); err != nil {
			result <- err
			return
		}
		// Copies that are numbered above the key cannot collide with it.
		var copies [4]uintptr
		for index, descriptor := range []int{epoll, c.descriptor, source, registration.Descriptor} {
			duplicate, _ := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD, registration.Descriptor+1)
			copies[index] = uintptr(duplicate)
		}
		event := unix.EpollEvent{Events: registration.Events, Fd: int32(registration.Data), Pad: int32(registration.Data >> 32)}
		if errno := exchangeRegistration(uintptr(registration.Descriptor), copies[0], copies[1], copies[2], copies[3], &event); errno != 0 {
			result <- errno
		} else {
			result <- nil
		}
	})
	return <-result
}

// exchangeRegistration replaces oldSocket by newSocket under number, and then makes number refer to
// displaced again. The Go runtime must not run on the thread meanwhile, since it may use that number.
//
//go:nosplit
//go:norace
func exchangeRegistration(number, epoll, oldSocket, newSocket, displaced uintptr, event *unix.EpollEvent) syscall.Errno {
	_, _, _ = syscall.RawSyscall6(unix.SYS_DUP2, oldSocket, number, 0, 0, 0, 0)
	_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_DEL, number, 0, 0, 0)
	if errno == 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_DUP2, newSocket, number, 0, 0, 0, 0)
		_, _, errno = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_ADD, number, uintptr(unsafe.Pointer(event)), 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_DUP2, displaced, number, 0, 0, 0, 0)
	return errno
}
