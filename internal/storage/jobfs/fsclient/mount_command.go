package fsclient

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// ProbeRoundTimeout is a variable for tests.
var ProbeRoundTimeout = time.Second

const (
	// maxProbeRoundCount bounds the wait of a probe for read-ahead, which may in turn wait for the prober.
	maxProbeRoundCount = 20
	renamePollPeriod   = 10 * time.Millisecond
)

// inodeFilter is a set of inode numbers with a fixed size, and therefore with false positives.
type inodeFilter [4093]atomic.Uint64

func (f *inodeFilter) addInode(inode uint64) { f[inode/64%uint64(len(f))].Or(1 << (inode % 64)) }

func (f *inodeFilter) mayContain(inode uint64) bool {
	return f[inode/64%uint64(len(f))].Load()&(1<<(inode%64)) != 0
}

// executeCommand may wait for the request handler and for the server.
func (m *Mount) executeCommand(command *jobfspb.MountCommand) {
	var err error
	switch action := command.Action.(type) {
	case *jobfspb.MountCommand_Invalidate:
		// In this order, the writeback of the former last page does not cover the appended bytes.
		if action.Invalidate.Length > 0 {
			m.device.InvalidatePages(command.Inode, action.Invalidate.Offset, action.Invalidate.Length)
			err = m.device.Drain()
		}
		m.device.RaiseFileSize(command.Inode, action.Invalidate.Size)
	case *jobfspb.MountCommand_WriteBack:
		err = m.writeBackPages(command.Inode)
	case *jobfspb.MountCommand_Probe:
		err = m.forwardCloses(func(inode uint64) bool { return inode == command.Inode })
	case *jobfspb.MountCommand_AwaitUnmappings:
		err = m.prepareOtherWriter(command.Inode)
	case *jobfspb.MountCommand_NewPath:
		if m.seenDirectories.mayContain(command.Inode) {
			err = m.followRename(string(action.NewPath))
			m.ReportRename(0)
		}
	}
	switch {
	case m.ctx.Err() != nil: // The detach request is the answer.
	case err != nil:
		m.connection.fail(fmt.Errorf("update the kernel's cache of inode %d for rank %d: %w", command.Inode, m.config.Rank, err))
	default:
		m.connection.send(&jobfspb.Request{Mount: m.id, Operation: &jobfspb.Request_AcknowledgeCommand{AcknowledgeCommand: command.Id}}, nil, nil)
	}
}

// forwardCloses handles the RELEASE requests for the selected inodes that are due. The kernel delays them until read-ahead has ended.
func (m *Mount) forwardCloses(isSelected func(inode uint64) bool) error {
	if err := m.device.Drain(); err != nil {
		return err
	}
	// After the last round, the file counts as open. A round in which the server or a volume is silent does not count.
	for roundCount := 0; roundCount < maxProbeRoundCount && !m.waitForPageReads(isSelected); {
		if _, err := m.connection.call(m.ctx, &jobfspb.Request{Mount: m.id, Operation: &jobfspb.Request_GetUsage{GetUsage: true}}); err != nil {
			return err
		}
		if m.connection.volumeReadCount.Load() == 0 {
			roundCount++
		}
	}
	return m.device.Drain()
}

// waitForPageReads reports whether the reads into the page cache of the selected inodes have ended within probeRoundTimeout.
func (m *Mount) waitForPageReads(isSelected func(inode uint64) bool) bool {
	ctx, cancel := context.WithTimeout(m.ctx, ProbeRoundTimeout)
	defer cancel()
	return m.device.WaitForTransfers(ctx, func(t fusedev.Transfer) bool { return isSelected(t.NodeID) && t.UsesPageCache && !t.IsWrite }) == nil
}

// followRename makes the kernel move a directory that another mount has renamed to path. It does not wait
// while this mount has a rename of its own, which holds directory locks and may wait for the other mount.
func (m *Mount) followRename(path string) error {
	result := make(chan error, 1)
	go func() { result <- m.device.LookUpPath(path) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(renamePollPeriod):
			if m.renameCount.Load() > 0 {
				return nil
			}
		}
	}
}
