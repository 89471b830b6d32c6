package fsclient

import (
	"context"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
)

// These methods serve the tests of package jobfs, which run a client against a server.

// CountRequests returns the number of requests that the mount's host has sent to the server.
func (m *Mount) CountRequests() uint64 {
	m.connection.mu.Lock()
	defer m.connection.mu.Unlock()
	return m.connection.lastRequestID
}

// HoldReads delays all direct reads until release is called.
func (m *Mount) HoldReads(ctx context.Context) (release func(), err error) {
	return func() { m.readSlots.Release(maxReadCount) }, m.readSlots.Acquire(ctx, maxReadCount)
}

// HasPendingTransfer reports whether a read or write is unanswered.
func (m *Mount) HasPendingTransfer() bool {
	canceled, cancel := context.WithCancel(context.Background())
	cancel()
	return m.device.WaitForTransfers(canceled, func(fusedev.Transfer) bool { return true }) != nil
}

// Probe does for all files what the server's probe does for one.
func (m *Mount) Probe() error { return m.forwardCloses(func(uint64) bool { return true }) }
