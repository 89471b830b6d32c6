// Package vnetpb holds the saved state and the wire formats of the virtual network.
package vnetpb
