// Package destination describes the addresses outside a job to which it may connect.
package destination

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// MaxCount bounds the entries of a List.
const MaxCount = 1024

// hostNetworks lead to the host itself or to its platform's services, so only an entry inside one allows any of it.
var hostNetworks = []netip.Prefix{
	netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"),
}

// unreachableNetworks are "this host", the virtual network and multicast, which no entry allows.
var unreachableNetworks = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("198.18.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
}

type entry struct {
	network netip.Prefix
	// port is 0 for all ports.
	port uint16
}

// List allows destinations. The zero value allows none.
type List []entry

// Parse takes entries of the form ADDRESS[/BITS][:PORT].
func Parse(texts []string) (list List, err error) {
	if len(texts) > MaxCount {
		return nil, fmt.Errorf("%d destinations are above the limit of %d", len(texts), MaxCount)
	}
	for _, text := range texts {
		parsed, err := parseEntry(strings.TrimSpace(text))
		if err != nil {
			return nil, fmt.Errorf("destination %q %w", text, err)
		}
		list = append(list, parsed)
	}
	return list, nil
}

func parseEntry(text string) (parsed entry, err error) {
	network, portText, hasPort := strings.Cut(text, ":")
	if !strings.Contains(network, "/") {
		network += "/32"
	}
	if parsed.network, err = netip.ParsePrefix(network); err != nil {
		return parsed, fmt.Errorf("does not have the form ADDRESS[/BITS][:PORT] with an IPv4 address, as in %s", "10.1.0.0/16:3141")
	}
	if hasPort {
		port, err := strconv.ParseUint(portText, 10, 16)
		if parsed.port = uint16(port); err != nil || port == 0 {
			return parsed, fmt.Errorf("has the port %q, expected 1 to 65535", portText)
		}
	}
	switch {
	case parsed.network != parsed.network.Masked():
		return parsed, fmt.Errorf("has bits beyond its prefix; the network is %s", parsed.network.Masked())
	case slices.ContainsFunc(unreachableNetworks, parsed.isWithin):
		return parsed, fmt.Errorf("lies in one of %v, to which no connection leaves a job", unreachableNetworks)
	case parsed.network.Addr().IsLoopback() && !hasPort:
		return parsed, fmt.Errorf("needs a port, because the rest of %s is the job's own", hostNetworks[0])
	}
	return parsed, nil
}

func (e entry) isWithin(network netip.Prefix) bool {
	return e.network.Bits() >= network.Bits() && network.Contains(e.network.Addr())
}

func (e entry) containsAddress(address netip.Addr) bool {
	return e.network.Contains(address) &&
		!slices.ContainsFunc(unreachableNetworks, func(network netip.Prefix) bool { return network.Contains(address) }) &&
		!slices.ContainsFunc(hostNetworks, func(network netip.Prefix) bool { return network.Contains(address) && !e.isWithin(network) })
}

// Allows reports whether a job may connect to target.
func (l List) Allows(target netip.AddrPort) bool {
	return slices.ContainsFunc(l, func(e entry) bool {
		return e.containsAddress(target.Addr()) && (e.port == 0 || e.port == target.Port())
	})
}

// AllowsAddress reports whether a job may connect to some port of address.
func (l List) AllowsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(l, func(e entry) bool { return e.containsAddress(address) })
}
