// Package rankaddress maps ranks to their virtual addresses. Launchers inside a job import it in place of package vnet, which is slow to initialize.
package rankaddress

import (
	"encoding/binary"
	"net/netip"
)

var network = netip.MustParsePrefix("198.18.0.0/16")

// GetAddress returns the virtual address of rank, which must be below 65534.
func GetAddress(rank int) netip.Addr {
	address := network.Addr().As4()
	binary.BigEndian.PutUint16(address[2:], uint16(rank+1))
	return netip.AddrFrom4(address)
}

// GetRank returns -1 for an address outside the virtual network.
func GetRank(address netip.Addr) int {
	if !network.Contains(address) {
		return -1
	}
	return int(binary.BigEndian.Uint16(address.AsSlice()[2:])) - 1
}
