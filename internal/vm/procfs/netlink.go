package procfs

import (
	"fmt"
	"strings"
)

// CountNetlinkSockets returns the number of netlink sockets that processes have open in the network
// namespace of pid. Unlike /proc/net/netlink, the table of protocols includes unbound sockets.
func CountNetlinkSockets(pid int) (socketCount int, err error) {
	table, err := ReadFile(pid, "net/protocols")
	if err != nil {
		return 0, err
	}
	_, row, _ := strings.Cut(table, "\nNETLINK")
	var objectBytes int
	if _, err := fmt.Sscan(row, &objectBytes, &socketCount); err != nil {
		return 0, fmt.Errorf("read the NETLINK row of /proc/%d/net/protocols: %w", pid, err)
	}
	return socketCount, nil
}
