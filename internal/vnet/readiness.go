package vnet

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/vnet/vnetpb"
)

// readinessPollTimeout bounds how late a wait for a stream's first bytes notices the end of its context.
const readinessPollTimeout = 10 * time.Millisecond

// waitUntilReadable returns once each new socket is readable if the one that it replaces was. The
// bytes come from the other end, whose agent writes them without waiting for anything.
func (e *Endpoint) waitUntilReadable(ctx context.Context, r *rewiring) error {
	for _, saved := range r.streams {
		// A finished stream has its bytes already, and takeReplacements repeats a read shutdown.
		if !saved.WasReadable || saved.Finished || saved.ReadShutdown || saved.FileId == 0 {
			continue
		}
		if err := e.waitForFirstBytes(ctx, r, saved); err != nil {
			return fmt.Errorf("wait for the bytes in flight from rank %d: %w", saved.PeerRank, err)
		}
	}
	return nil
}

func (e *Endpoint) waitForFirstBytes(ctx context.Context, r *rewiring, saved *vnetpb.Stream) error {
	e.mu.Lock()
	descriptor, err := e.sockets.duplicate(r.replacements[saved.FileId])
	e.mu.Unlock()
	if err != nil {
		return err
	}
	defer closeDescriptors(descriptor)
	for pollDescriptor(descriptor, unix.POLLIN, readinessPollTimeout) == 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}
