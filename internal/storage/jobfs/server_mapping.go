package jobfs

import (
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// A kernel caches file contents only for memory mappings, and for sendfile and related calls. While a mount
// has a file mapped or cached:
//   - No client has a lease for writing, and a change is answered only after the mount has dropped the
//     changed pages and raised its file size.
//   - If a mapping is writable, another mount's read first makes it write its changes back. Only the
//     first read into the page cache does so: each holds a page lock, for which an invalidation would wait.
//
// FUSE does not report munmap, so that state lasts until the rank closes the file.
//
// A store to a mapping sends no request, so another mount's mapping misses it. That is detected at its writeback,
// which each close, and the end of each mapping, therefore requests (journal/mapped-files.md).

// registerMapping ends the leases under which a client could overlook the mapping.
func (s *Server) registerMapping(c *call, mapping *jobfspb.Mapping) error {
	sharing := c.node.getSharing()
	open := sharing.opens[c.mount]
	if open == nil {
		return nil
	}
	if mapping.DropsPages {
		open.hasCachedPages = false
		return nil
	}
	if mapping.HasEnded { // The Release request follows, and must not overtake the commands.
		return collectMappedChanges(c)
	}
	// The requester's own host may have a write in progress, or cached blocks that a mapping is about to change.
	_, hadWritableMapping := sharing.findMappings()
	if (mapping.IsMapped || mapping.CachesPages) &&
		recallLeases(c.node, func(_ *session, lease heldLease) bool {
			return lease.permitsWrites() || mapping.IsWritable && !hadWritableMapping
		}) {
		sharing.leaseWaiters = append(sharing.leaseWaiters, c)
		return errDeferred
	}
	if err := prepareRead(c, c.node); err != nil {
		return err
	}
	if mayBlockInvalidation := mapping.CachesPages && open.hasCachedPages; !mayBlockInvalidation && !c.mount.isRestoring {
		// The stores that follow must not count against the mappings that have ended by now.
		if mayStore := mapping.IsWritable || mapping.CachesPages && open.isMappedWritable; mayStore && !c.hasCollectedChanges {
			sendToOtherRanks(c, showsCachedPages, func() *jobfspb.MountCommand {
				return &jobfspb.MountCommand{Action: &jobfspb.MountCommand_AwaitUnmappings{AwaitUnmappings: true}}
			})
		}
		if err := collectMappedChanges(c); err != nil {
			return err
		}
	}
	open.isMapped, open.isMappedWritable = open.isMapped || mapping.IsMapped, open.isMappedWritable || mapping.IsWritable
	open.hasCachedPages = open.hasCachedPages || mapping.CachesPages
	c.response.Inode, c.response.HasOtherWriter = s.grantLease(c, c.node, jobfspb.Lease_LEASE_SHARED), c.hasOtherWriter
	return nil
}

func showsCachedPages(_ *attachment, open *openState) bool {
	return open.isMapped && open.hasCachedPages
}

// findMappings counts cached pages as a mapping.
func (sharing *sharingState) findMappings() (hasMapping, hasWritableMapping bool) {
	for _, open := range sharing.opens {
		hasMapping, hasWritableMapping = hasMapping || open.isMapped || open.hasCachedPages, hasWritableMapping || open.isMappedWritable
	}
	return hasMapping, hasWritableMapping
}

// invalidateChangedMappings delays the response to c, which has changed [start, end) of node, until no mount caches
// the old contents or size. The job must not depend on a restoring mount, which catches up when it is activated.
func invalidateChangedMappings(c *call, node *Inode, start, end uint64) {
	// The requester's kernel drops its pages before a write, but a page fault can load them again during it.
	write := c.request.GetWrite()
	includesRequester := write != nil && !write.IsWriteback
	for mount, open := range node.getSharing().opens {
		switch {
		case start == end || !open.isMapped && !open.hasCachedPages:
		case mount == c.mount && (!includesRequester || !open.hasCachedPages):
		case mount.isRestoring:
			open.isOutdated = true
		default:
			invalidation := &jobfspb.Invalidation{}
			if !write.GetIsWriteback() {
				invalidation.Size = node.size
			}
			if open.hasCachedPages {
				invalidation.Offset, invalidation.Length = start, end-start
			}
			sendCommand(c, mount, node, &jobfspb.MountCommand{Action: &jobfspb.MountCommand_Invalidate{Invalidate: invalidation}})
		}
	}
}

// collectMappedChanges defers c, once, until other mounts' mappings have written their changes back.
func collectMappedChanges(c *call) error {
	if c.hasCollectedChanges {
		return nil
	}
	c.hasCollectedChanges = true
	for mount, open := range c.node.getSharing().opens {
		if open.isMappedWritable && open.hasCachedPages && mount != c.mount && !mount.isRestoring {
			c.hasOtherWriter = true
			sendCommand(c, mount, c.node, &jobfspb.MountCommand{Action: &jobfspb.MountCommand_WriteBack{WriteBack: true}})
		}
	}
	return c.deferForCommands()
}

// invalidateOutdatedMappings follows the activation of c.mount.
func invalidateOutdatedMappings(c *call) {
	for node := range c.mount.openInodes {
		if node.sharing.opens[c.mount].isOutdated {
			invalidation := &jobfspb.Invalidation{Length: dirformat.MaxFileSize, Size: node.size}
			sendCommand(c, c.mount, node, &jobfspb.MountCommand{Action: &jobfspb.MountCommand_Invalidate{Invalidate: invalidation}})
		}
	}
}

// checkWriteback returns the parts of [start, end), pages of a shared mapping, that c stores. The pages may
// precede a change whose invalidation is in progress. The rank's own write then takes precedence, as it has
// not returned. Another rank's change is a conflict, and so is its mapping, which did not show the pages.
func checkWriteback(c *call, start, end uint64) (extentmap.Map, error) {
	writer, node := c.mount, c.node
	newMissedStoreError := func(reader *attachment) error {
		return fmt.Errorf("%w: rank %d wrote %q through a mapping while rank %d had the file mapped",
			ErrMappingConflict, writer.rank, node.getPath(), reader.rank)
	}
	if err := probeMounts(c, showsCachedPages); err != nil {
		return nil, err
	}
	for mount, open := range node.getSharing().opens {
		if mount.rank != writer.rank && !mount.isRestoring && showsCachedPages(mount, open) {
			return nil, newMissedStoreError(mount)
		}
	}
	var overwritten extentmap.Map
	for _, pending := range writer.commands {
		changed, changer := pending.command.GetInvalidate(), pending.waiter.mount
		if pending.command.Inode == node.number && pending.waiter.request.GetRegisterMapping().GetHasEnded() && changer.rank != writer.rank {
			return nil, newMissedStoreError(changer)
		}
		if pending.command.Inode != node.number || changed.GetLength() == 0 || changed.Offset >= end || changed.Offset+changed.Length <= start {
			continue
		}
		if changer.rank != writer.rank {
			return nil, fmt.Errorf("%w: rank %d wrote %q through a mapping while rank %d changed the same page",
				ErrMappingConflict, writer.rank, node.getPath(), changer.rank)
		}
		overwritten.Assign(extentmap.Extent{Start: changed.Offset, End: changed.Offset + changed.Length, Owner: 1})
	}
	// The kernel does not learn at once that another rank has shortened the file.
	return overwritten.ListGaps(wire.ClipRead(start, end-start, node.size)), nil
}
