package jobfs

import (
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Memory mappings are the only file contents that a kernel caches. While a rank has a file mapped:
//   - No client has a lease for writing, and another rank's change is answered only after the mapping's
//     pages have been invalidated.
//   - If the mapping is writable, another rank's read first makes it write its changes back.
//
// FUSE does not report mmap and munmap, so a file counts as mapped from the first page fault until the
// rank closes it.

// registerMapping ends the leases under which a client could overlook the mapping.
func (s *Server) registerMapping(c *call, mapping *jobfspb.Mapping) error {
	sharing := c.node.getSharing()
	open := sharing.opens[c.mount]
	if open == nil {
		return nil
	}
	_, hadWritableMapping := sharing.findMappings()
	prepare := prepareRead
	if mapping.IsWritable && !hadWritableMapping || sharing.leases[c.session].permitsWrites() {
		prepare = func(c *call, node *inode) error { return prepareChange(c, node) }
	}
	if err := prepare(c, c.node); err != nil {
		return err
	}
	open.isMapped, open.isMappedWritable = true, open.isMappedWritable || mapping.IsWritable
	c.response.Inode = s.grantLease(c, c.node, jobfspb.Lease_LEASE_SHARED)
	return nil
}

func (sharing *sharingState) findMappings() (hasMapping, hasWritableMapping bool) {
	for _, open := range sharing.opens {
		hasMapping, hasWritableMapping = hasMapping || open.isMapped, hasWritableMapping || open.isMappedWritable
	}
	return hasMapping, hasWritableMapping
}

// invalidateChangedMappings delays the response to c, which changes node, until no other mount caches
// the old contents. The job must not depend on a restoring mount, which catches up when it is activated.
func invalidateChangedMappings(c *call, node *inode) {
	for mount, open := range node.getSharing().opens {
		if !open.isMapped || mount == c.mount {
			continue
		}
		if mount.rank != c.mount.rank {
			open.changedBy = c.mount
		}
		if mount.isRestoring {
			open.isOutdated = true
		} else {
			requestInvalidation(c, mount, node)
		}
	}
}

// collectMappedChanges defers a read until other ranks' mappings have written their changes back. A read
// for a mapping is exempt: it holds a page lock, for which an invalidation in the other direction waits.
func collectMappedChanges(c *call, read *jobfspb.Range) error {
	if read.IsForMapping || c.hasCollectedChanges {
		return nil
	}
	c.hasCollectedChanges = true
	for mount, open := range c.node.getSharing().opens {
		if open.isMappedWritable && mount != c.mount && !mount.isRestoring {
			requestInvalidation(c, mount, c.node)
		}
	}
	if c.invalidationCount > 0 {
		return errDeferred
	}
	return nil
}

func requestInvalidation(c *call, mount *attachment, node *inode) {
	c.invalidationCount++
	mount.invalidations = append(mount.invalidations, invalidation{node.number, c})
	mount.session.queue.Push(&jobfspb.Response{Invalidation: &jobfspb.Invalidation{Mount: mount.id, Inode: node.number}}, nil)
}

// invalidation is a request to a mount that it has not acknowledged.
type invalidation struct {
	inode  uint64
	waiter *call
}

// acknowledgeInvalidation ends the oldest invalidation of inode. A mount may complete them in any order,
// but if a later one is complete, the oldest one's purpose is served too.
func (s *Server) acknowledgeInvalidation(mount *attachment, inode uint64) {
	index := slices.IndexFunc(mount.invalidations, func(pending invalidation) bool { return pending.inode == inode })
	if index < 0 {
		return
	}
	c := mount.invalidations[index].waiter
	mount.invalidations = slices.Delete(mount.invalidations, index, index+1)
	if c.invalidationCount--; c.invalidationCount > 0 {
		return
	}
	if c.request.GetRead() != nil {
		s.executeLocked(c)
		return
	}
	if state := c.response.Inode; state != nil {
		state.Lease = jobfspb.Lease_LEASE_NONE // A recall may have overtaken the response.
	}
	c.sendResponse(nil)
}

func (s *Server) cancelInvalidations(mount *attachment) {
	for len(mount.invalidations) > 0 {
		s.acknowledgeInvalidation(mount, mount.invalidations[0].inode)
	}
}

func listOutdatedInodes(mount *attachment) (inodes []uint64) {
	for node := range mount.openInodes {
		if node.sharing.opens[mount].isOutdated {
			inodes = append(inodes, node.number)
		}
	}
	return inodes
}

// checkWriteback rejects pages of a shared mapping that could overwrite another rank's changes, or
// that another rank's mapping did not show while they were dirty.
func checkWriteback(writer *attachment, node *inode) error {
	for mount, open := range node.getSharing().opens {
		switch {
		case mount == writer && open.changedBy != nil:
			return fmt.Errorf("%w: rank %d wrote %q through a mapping after rank %d changed the file",
				ErrMappingConflict, writer.rank, node.getPath(), open.changedBy.rank)
		case mount.rank != writer.rank && open.isMapped:
			return fmt.Errorf("%w: rank %d wrote %q through a mapping while rank %d had the file mapped",
				ErrMappingConflict, writer.rank, node.getPath(), mount.rank)
		}
	}
	return nil
}
