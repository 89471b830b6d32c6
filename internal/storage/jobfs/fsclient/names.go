package fsclient

import (
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// BaseDirectoryLifetime is how long the name of a directory of a live base is cached. Any use of a directory that the host has removed
// ends that earlier, so only mkdir and an exclusive creation can still find it.
const BaseDirectoryLifetime = 100 * time.Millisecond

// nameCache holds names that are valid without a lease on their directory. A name needs the lease on
// namespaceInode. Unless it is a directory's, it also needs the lease on its file, which a removal
// or renaming recalls.
type nameCache struct {
	// isLeased says that the client has the lease on namespaceInode.
	isLeased bool
	// entries has the attributes at the time of the lookup.
	entries map[dirformat.EntryKey]*jobfspb.Attributes
	// fileKeys has the key of each file in entries.
	fileKeys map[uint64]dirformat.EntryKey
	// expiries has the directories of live bases, which the host removes without a recall.
	expiries map[dirformat.EntryKey]time.Time
}

func newNameCache() nameCache {
	return nameCache{entries: map[dirformat.EntryKey]*jobfspb.Attributes{}, fileKeys: map[uint64]dirformat.EntryKey{}, expiries: map[dirformat.EntryKey]time.Time{}}
}

func (n *nameCache) dropLease(inode uint64) {
	if inode == wire.NamespaceInode {
		*n = newNameCache()
	} else if key, isCached := n.fileKeys[inode]; isCached {
		delete(n.entries, key)
		delete(n.fileKeys, inode)
	}
}

// storeResponse caches the name of a lookup or creation. isLeased says that the client holds a lease on its inode.
func (n *nameCache) storeResponse(request *jobfspb.Request, response *jobfspb.Response, isLeased bool) {
	name, attributes := request.GetLookup(), response.Inode.GetAttributes()
	if name == nil {
		name = request.GetCreate().GetName()
	}
	if !response.HasNamespaceLease || attributes == nil || !isLeased && !dirformat.IsDirectory(attributes.Mode) {
		return
	}
	n.isLeased = true
	n.storeEntry(dirformat.EntryKey{Directory: request.Inode, Name: string(name)}, attributes)
}

func (n *nameCache) storeEntry(key dirformat.EntryKey, attributes *jobfspb.Attributes) {
	if len(n.entries) >= wire.MaxLeaseCacheSize {
		clear(n.entries)
		clear(n.fileKeys)
		clear(n.expiries)
	}
	if attributes.Base != nil && dirformat.IsDirectory(attributes.Mode) {
		n.expiries[key] = time.Now().Add(BaseDirectoryLifetime)
	}
	if !dirformat.IsDirectory(attributes.Mode) {
		n.dropLease(attributes.Inode)
		n.fileKeys[attributes.Inode] = key
	}
	n.entries[key] = attributes
}

// lookUpNameLocked returns nil if the name is not cached. A directory's attributes may be outdated. The
// kernel does not use them, because they have expired.
func (c *connection) lookUpNameLocked(directory uint64, name []byte) *jobfspb.Attributes {
	key := dirformat.EntryKey{Directory: directory, Name: string(name)}
	attributes := c.leases.names.entries[key]
	if attributes.GetBase() != nil && dirformat.IsDirectory(attributes.Mode) && time.Now().After(c.leases.names.expiries[key]) {
		return nil
	}
	if leased := c.leases.inodes[attributes.GetInode()]; leased != nil {
		return leased.attributes
	}
	if dirformat.IsDirectory(attributes.GetMode()) {
		return attributes
	}
	return nil
}
