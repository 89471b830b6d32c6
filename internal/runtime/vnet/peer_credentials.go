package vnet

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/peercred"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// peerOptionNames are the SOL_SOCKET options that describe the process at the other end of an AF_UNIX socket.
var peerOptionNames = []int32{unix.SO_PEERCRED, unix.SO_PEERGROUPS, unix.SO_PEERPIDFD}

// getPeerOption executes getsockopt. All processes of a VM have the same user and group.
func (c socketCall) getPeerOption() error {
	guestPID, isAgent := peercred.FindPeer(c.descriptor)
	switch {
	case !isAgent:
		return errRunNatively
	case c.getOptionKey().name != unix.SO_PEERCRED:
		return unix.ENOPROTOOPT
	}
	capacity, err := c.readCapacity(4)
	if err != nil {
		return err
	}
	value := slices.Concat(encodeInt(int(guestPID)), encodeInt(c.readGuestID("Uid", "uid_map")), encodeInt(c.readGuestID("Gid", "gid_map")))
	value = value[:min(capacity, len(value))]
	return c.writeResult(3, value, len(value))
}

// readGuestID returns the caller's effective user or group ID in its own user namespace, or -1 if it is gone.
func (n *notification) readGuestID(field, mapName string) int {
	status, _ := procfs.ReadFile(int(n.threadID), "status")
	ranges, _ := procfs.ReadFile(int(n.threadID), mapName)
	hostIDs := parseStatusNumbers(status, field, 10)
	for line := range strings.Lines(ranges) {
		var first, firstOnHost, count int
		if _, err := fmt.Sscan(line, &first, &firstOnHost, &count); err == nil && len(hostIDs) > effectiveIDIndex {
			if offset := hostIDs[effectiveIDIndex] - firstOnHost; offset >= 0 && offset < count {
				return first + offset
			}
		}
	}
	return -1
}
