package vnet

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// This file executes the calls on a guest's own sockets that would reveal or change the host's network namespace
// if another thread swapped an injected socket in before the kernel continued them.

const (
	sockaddrStorageBytes = 128
	maxOptionBytes       = 4096
	// effectiveIDIndex is the position of the effective ID in the Uid and Gid lines of /proc/THREAD/status.
	effectiveIDIndex = 1
	// firstNetfilterOption is IPT_BASE_CTL. The agent's privileges would apply to the options from there on.
	firstNetfilterOption = 64
)

// namespaceOptionNames are the SOL_SOCKET options that name an interface, an address or a network namespace.
var namespaceOptionNames = []int32{unix.SO_BINDTODEVICE, unix.SO_BINDTOIFINDEX, unix.SO_NETNS_COOKIE, unix.SO_PEERNAME, unix.SO_INCOMING_NAPI_ID}

// unsavedIPOptionKeys are IP options that affect only their socket, besides those that isSavedOnUDPSocket selects.
var unsavedIPOptionKeys = []optionKey{
	{unix.IPPROTO_IP, unix.IP_FREEBIND}, {unix.IPPROTO_IP, unix.IP_MINTTL}, {unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE},
	{unix.IPPROTO_IPV6, unix.IPV6_FREEBIND}, {unix.IPPROTO_IPV6, unix.IPV6_TCLASS}, {unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER},
}

// affectsOnlyItsSocket reports whether the option may run natively on any socket.
func (k optionKey) affectsOnlyItsSocket() bool {
	switch k.level {
	case unix.SOL_SOCKET:
		return !slices.Contains(namespaceOptionNames, k.name)
	case unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.SOL_NETLINK:
		return true
	default:
		return isSavedOnUDPSocket(k) || slices.Contains(unsavedIPOptionKeys, k)
	}
}

// executeOptionCall executes getsockopt or setsockopt.
func (e *Endpoint) executeOptionCall(call socketCall) error {
	key, isSet := call.getOptionKey(), call.number == unix.SYS_SETSOCKOPT
	isIPQuery := !isSet && (key.level == unix.IPPROTO_IP || key.level == unix.IPPROTO_IPV6) && key.name < firstNetfilterOption
	switch {
	case isSet && isUDPSocket(call.descriptor) && !isSavedOnUDPSocket(key):
		return unix.ENOPROTOOPT
	case !isSet && key.level == unix.SOL_SOCKET && slices.Contains(peerOptionNames, key.name):
		return call.getPeerOption()
	case key.affectsOnlyItsSocket():
		return errRunNatively
	case key.level != unix.SOL_SOCKET && !isIPQuery || !call.isInGuestNamespace():
		return unix.ENOPROTOOPT
	case isSet:
		return call.setOptionOnDuplicate()
	}
	capacity, err := call.readCapacity(4)
	if err != nil {
		return err
	}
	value, err := getRawOption(call.descriptor, key, min(capacity, maxOptionBytes))
	if err != nil {
		return err
	}
	return call.writeResult(3, value, len(value))
}

func (c socketCall) setOptionOnDuplicate() error {
	length := c.getIntArgument(4)
	if length < 0 {
		return unix.EINVAL
	}
	value, err := c.readMemory(c.arguments[3], min(length, maxOptionBytes))
	if err != nil {
		return err
	}
	return setRawOption(c.descriptor, c.getOptionKey(), value)
}

// isInGuestNamespace returns false for a socket that the agent has passed in, such as the PMI socket.
func (c socketCall) isInGuestNamespace() bool {
	namespace, err := unix.IoctlRetInt(c.descriptor, unix.SIOCGSKNS)
	if err != nil {
		return false
	}
	defer closeDescriptors(namespace)
	var expected unix.Stat_t
	actual, err := getFileID(namespace)
	return err == nil && unix.Stat(c.getProcPath("ns/net"), &expected) == nil && actual == expected.Ino
}

// executeAddressQuery executes getsockname or getpeername.
func (c socketCall) executeAddressQuery() error {
	address, length := make([]byte, sockaddrStorageBytes), uint32(sockaddrStorageBytes)
	_, _, errno := unix.Syscall(uintptr(c.number), uintptr(c.descriptor), uintptr(unsafe.Pointer(&address[0])), uintptr(unsafe.Pointer(&length)))
	if errno != 0 {
		return errno
	}
	return c.writeSockaddr(address[:length])
}

// bindAsGuest executes bind with the caller's permissions. Natively it could take a port of the host, because a
// TCP socket loses its port at a reset.
func (c socketCall) bindAsGuest(family int) error {
	// Only a native call selects the caller's process ID as the netlink port. TCP rejects an address this short.
	if family == unix.AF_NETLINK && c.getIntArgument(2) < unix.SizeofSockaddrInet4 {
		return errRunNatively
	}
	address, err := c.readSockaddr()
	if err != nil {
		return err
	}
	result := make(chan error)
	osthread.StartDisposableThread(func() {
		if err := c.impersonateCaller(family == unix.AF_UNIX && len(address) > 2 && address[2] != 0 && address[2] != '/'); err != nil {
			result <- err
		} else {
			result <- callWithSockaddr(unix.SYS_BIND, c.descriptor, address)
		}
	})
	return <-result
}

// impersonateCaller gives this thread the caller's root directory, umask and effective IDs, and no capability.
// The real user ID stays, so that the guest's user cannot signal the thread.
func (n *notification) impersonateCaller(needsWorkingDirectory bool) error {
	status, err := procfs.ReadFile(int(n.threadID), "status")
	if err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return fmt.Errorf("unshare the root directory: %w", err)
	}
	directory := "root"
	if needsWorkingDirectory {
		directory = "cwd"
	}
	if err := unix.Chdir(n.getProcPath(directory)); err != nil {
		return err
	}
	const unchanged = ^uintptr(0)
	for _, mask := range parseStatusNumbers(status, "Umask", 8) { // A thread that is exiting has none.
		unix.Umask(mask)
	}
	_ = unix.Setgroups(parseStatusNumbers(status, "Groups", 10)) // If it is denied, the guest has the agent's groups.
	err = errors.Join(unix.Chroot(n.getProcPath("root")), n.checkValid())
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESGID, unchanged, uintptr(parseStatusNumbers(status, "Gid", 10)[effectiveIDIndex]), unchanged); errno != 0 {
		err = errors.Join(err, errno)
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, uintptr(parseStatusNumbers(status, "Uid", 10)[effectiveIDIndex]), unchanged); errno != 0 {
		err = errors.Join(err, errno)
	}
	var noCapabilities [2]unix.CapUserData
	if err := errors.Join(err, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &noCapabilities[0])); err != nil {
		return fmt.Errorf("assume the identity of thread %d: %w", n.threadID, err)
	}
	return nil
}

// parseStatusNumbers returns the numbers of one line of /proc/THREAD/status.
func parseStatusNumbers(status, name string, base int) (numbers []int) {
	_, rest, _ := strings.Cut(status, "\n"+name+":")
	line, _, _ := strings.Cut(rest, "\n")
	for word := range strings.FieldsSeq(line) {
		number, _ := strconv.ParseInt(word, base, 64)
		numbers = append(numbers, int(number))
	}
	return numbers
}
