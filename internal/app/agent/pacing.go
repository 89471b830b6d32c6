package agent

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// probeProtocol is the transport protocol of the probes for queueing delay.
	probeProtocol = "gang-probe/1"
	// pacingPercent of a link leaves its queue empty, and room for packet headers and for ranks.
	pacingPercent = 90
	lookupTimeout = 2 * time.Second
)

// newDialer returns a function that connects to other agents for protocol, and applies adapt.
func (a *agent) newDialer(protocol string, adapt func(net.Conn) net.Conn) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := a.dial(ctx, address, protocol)
		if err != nil {
			return nil, err
		}
		return adapt(conn), nil
	}
}

// selectMaxRate returns the most bytes per second that the store sends while ranks run, or 0 for no cap.
func selectMaxRate(ctx context.Context, config Config) uint64 {
	return cmp.Or(config.StorageBytesPerSecond, readLinkRate(ctx, config.AdvertiseHost)) / 100 * pacingPercent
}

// readLinkRate returns the bytes per second of the interface with an address of host, or 0 if it reports none.
func readLinkRate(ctx context.Context, host string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	// After an error, the lists are empty.
	hostAddresses, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	links, _ := net.Interfaces()
	for _, link := range links {
		var megabits uint64
		speed, _ := os.ReadFile(filepath.Join("/sys/class/net", link.Name, "speed"))
		if _, err := fmt.Sscan(string(speed), &megabits); err != nil {
			continue
		}
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			if network, isIP := address.(*net.IPNet); isIP && slices.ContainsFunc(hostAddresses, network.IP.Equal) {
				return megabits * 1e6 / 8
			}
		}
	}
	return 0
}
