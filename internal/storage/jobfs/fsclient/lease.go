package fsclient

import (
	"maps"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

type leasedInode struct {
	// attributes is immutable. A local write replaces it.
	attributes         *jobfspb.Attributes
	isExclusive        bool
	hasWritableMapping bool
	// entries maps the names that were looked up in a directory to inode numbers, or to 0 if absent.
	entries map[string]uint64
	// hasAllEntries is set for a delegated directory, in which any other name is absent.
	hasAllEntries bool
}

// leaseCache is the metadata that a client may use without asking the server.
type leaseCache struct {
	inodes map[uint64]*leasedInode
	size   int
	names  nameCache
	// The client may give spareInodeCount numbers, from nextInode, to new files.
	nextInode, spareInodeCount uint64
	// unconfirmedWrites maps an inode to the request ID of its last one-way write.
	unconfirmedWrites map[uint64]uint64
}

func newLeaseCache() leaseCache {
	return leaseCache{inodes: map[uint64]*leasedInode{}, names: newNameCache(), unconfirmedWrites: map[uint64]uint64{}}
}

func (l *leaseCache) dropLease(inode uint64) {
	l.names.dropLease(inode)
	if leased := l.inodes[inode]; leased != nil {
		l.size -= 1 + len(leased.entries)
		delete(l.inodes, inode)
	}
}

func (l *leaseCache) storeResponse(request *jobfspb.Request, response *jobfspb.Response) {
	if l.size >= wire.MaxLeaseCacheSize {
		l.inodes, l.size, l.names = map[uint64]*leasedInode{}, 0, newNameCache()
	}
	maps.DeleteFunc(l.unconfirmedWrites, func(_, requestID uint64) bool { return requestID <= response.LastReceivedId })
	l.names.storeResponse(request, response, l.storeState(response.Inode) != nil)
	if directory := l.storeState(response.Directory); directory != nil && response.FirstDelegatedInode != 0 {
		l.storeDelegation(directory, response)
	} else if directory != nil {
		if directory.entries == nil {
			directory.entries = map[string]uint64{}
		}
		l.size -= len(directory.entries)
		directory.entries[string(request.GetLookup())] = response.Inode.GetAttributes().GetInode()
		l.size += len(directory.entries)
	}
}

// storeState caches state if it has a lease and is not older than a write of this client.
func (l *leaseCache) storeState(state *jobfspb.InodeState) *leasedInode {
	inode := state.GetAttributes().GetInode()
	if _, isOutdated := l.unconfirmedWrites[inode]; isOutdated || inode == 0 || state.Lease == jobfspb.Lease_LEASE_NONE {
		return nil
	}
	leased := l.inodes[inode]
	if leased == nil {
		leased = &leasedInode{}
		l.inodes[inode] = leased
		l.size++
	}
	leased.attributes, leased.isExclusive = state.Attributes, state.Lease == jobfspb.Lease_LEASE_EXCLUSIVE
	leased.hasWritableMapping = state.HasWritableMapping
	return leased
}

// getLease returns a copy of the lease on inode, without entries. Its attributes are nil if there is none.
func (c *connection) getLease(inode uint64) (lease leasedInode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if leased := c.leases.inodes[inode]; leased != nil {
		lease = *leased
		lease.entries = nil
	}
	return lease
}

// lookUpLeased resolves name from the cache. If isKnown is true, nil attributes mean that it is absent, unless a live base has got it since.
func (c *connection) lookUpLeased(directory uint64, name []byte, isSuperuser bool) (attributes *jobfspb.Attributes, isKnown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if attributes := c.lookUpNameLocked(directory, name); attributes != nil {
		return attributes, true
	}
	parent := c.leases.inodes[directory]
	if parent == nil || !dirformat.IsPermitted(parent.attributes.Mode, searchAccess, isSuperuser) {
		return nil, false
	}
	inode, isKnown := parent.entries[string(name)]
	if child := c.leases.inodes[inode]; child != nil && (child.attributes.Base == nil || !dirformat.IsDirectory(child.attributes.Mode)) {
		return child.attributes, true
	}
	return nil, (isKnown || parent.hasAllEntries && dirformat.IsValidName(name)) && inode == 0
}

// openLeased sends an open request one-way if a lease guarantees that it succeeds. An unlinked
// inode has no such guarantee, because its last close deletes it without a recall. Neither has any
// inode while this client is removing a name, because the server does not wait for the requester's leases.
func (c *connection) openLeased(request *jobfspb.Request, isSuperuser bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	leased, open := c.leases.inodes[request.Inode], request.GetOpen()
	if leased == nil || open.Truncate || leased.attributes.Base != nil || leased.attributes.IsPublished && open.IsWritable || leased.attributes.LinkCount == 0 || c.pendingRemovalCount > 0 ||
		!dirformat.IsPermitted(leased.attributes.Mode, open.RequiredAccess, isSuperuser) {
		return false
	}
	c.sendLocked(request, nil, nil)
	return true
}
