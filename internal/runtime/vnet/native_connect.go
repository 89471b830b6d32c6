package vnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/peercred"
)

// privateDirectories are the guest's own file systems. Only sockets there can be connected to.
var privateDirectories = []string{"/tmp", "/dev/shm", "/var/tmp"}

// connectNatively performs connect on a socket outside the virtual network. The agent does so on
// its own duplicate, because the guest could swap an injected socket in before the kernel continues.
func (e *Endpoint) connectNatively(call socketCall, family int) error {
	address, err := call.readSockaddr()
	if err != nil {
		return err
	}
	switch family {
	case unix.AF_INET, unix.AF_INET6: // Only TCP to a listener whose queue is full blocks.
		return runWithRouteToRanks(call.descriptor, func() error { return connectRaw(call.descriptor, address) })
	case unix.AF_NETLINK:
		return connectRaw(call.descriptor, address)
	case unix.AF_UNIX:
		return e.connectUnix(call, address)
	default:
		return unix.EAFNOSUPPORT
	}
}

// runWithRouteToRanks exempts connect from the sandbox's rule against UDP to other ranks, because
// programs connect a UDP socket to learn their own address. It returns the error of connect unwrapped.
func runWithRouteToRanks(descriptor int, connect func() error) (err error) {
	if markError := runWithOption(descriptor, unix.SO_MARK, 1, func() error { err = connect(); return nil }); markError != nil {
		return markError
	}
	return err
}

func (e *Endpoint) connectUnix(call socketCall, address []byte) error {
	// A connected stream may be one that the agent passed in, such as the PMI socket.
	if _, err := unix.Getpeername(call.descriptor); err == nil && getIntOption(call.descriptor, unix.SO_TYPE) != unix.SOCK_DGRAM {
		return unix.EISCONN
	}
	if name, found := e.parseSocketName(address); found {
		return e.installNamedSocket(call, name)
	}
	name, _, _ := bytes.Cut(address[2:], []byte{0})
	if binary.NativeEndian.Uint16(address) == unix.AF_UNIX && len(name) > 0 {
		target, err := call.openSocketPath(string(name))
		if err != nil {
			return err
		}
		defer closeDescriptors(target)
		address = fmt.Appendf(address[:2], "/proc/self/fd/%d", target)
	}
	connect := func() error {
		return peercred.Connect(call.descriptor, address, proctree.ReadInnermostPID(int(call.threadID)))
	}
	if isNonblocking(call.descriptor) {
		return connect()
	}
	for {
		_ = unix.SetNonblock(call.descriptor, true)
		err := connect()
		_ = unix.SetNonblock(call.descriptor, false)
		if !errors.Is(err, unix.EAGAIN) {
			return err
		}
		if err := e.waitInterruptibly(call.notification, nil); err != nil {
			return err
		}
	}
}

// openSocketPath resolves a guest's path to an O_PATH descriptor.
func (n *notification) openSocketPath(name string) (int, error) {
	if !path.IsAbs(name) {
		directory, err := os.Readlink(n.getProcPath("cwd"))
		if err != nil {
			return -1, unix.ENOENT
		}
		name = directory + "/" + name
	}
	root, err := unix.Open(n.getProcPath("root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, unix.ENOENT
	}
	defer closeDescriptors(root)
	target, device, err := openCachedPath(root, name)
	if err != nil {
		return -1, err
	}
	for _, directory := range privateDirectories {
		if descriptor, privateDevice, err := openCachedPath(root, directory); err == nil {
			if closeDescriptors(descriptor); device == privateDevice {
				return target, nil
			}
		}
	}
	closeDescriptors(target)
	return -1, unix.EACCES
}

// openCachedPath never sends a request to a FUSE server, which would be this process. Every entry
// of a tmpfs is cached.
func openCachedPath(root int, name string) (descriptor int, device uint64, err error) {
	const resolveCached, missCount, maxAttemptCount = 0x20, 32, 100_000
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS | resolveCached}
	// A change of any mount of the host also causes EAGAIN, and a starting VM makes hundreds in a row. So a miss
	// counts only while a path that is always cached resolves.
	for attempt, misses := 0, 0; misses < missCount && attempt < maxAttemptCount; attempt++ {
		if descriptor, err = unix.Openat2(root, name, &how); !errors.Is(err, unix.EAGAIN) {
			break
		}
		misses++
		if control, err := unix.Openat2(root, "/dev/shm", &how); err == nil {
			closeDescriptors(control)
		} else {
			misses = 0
		}
	}
	if errors.Is(err, unix.EAGAIN) {
		err = unix.ENOENT
	}
	if err != nil {
		return -1, 0, err
	}
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		closeDescriptors(descriptor)
		return -1, 0, err
	}
	return descriptor, unix.Mkdev(status.Dev_major, status.Dev_minor), nil
}
