package fsclient

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// Under an exclusive lease, a client creates and resizes files itself, and sends the request one-way.

// storeDelegation completes the entries of the directory in response, and replaces the spare inode numbers.
func (l *leaseCache) storeDelegation(directory *leasedInode, response *jobfspb.Response) {
	l.size += len(response.Entries) - len(directory.entries)
	directory.entries, directory.hasAllEntries = map[string]uint64{}, true
	for _, entry := range response.Entries {
		directory.entries[string(entry.Name)] = entry.Inode
	}
	l.nextInode, l.spareInodeCount = response.FirstDelegatedInode, wire.DelegatedInodeCount
}

// ChangesNames reports whether request can add or remove a name on the server.
func ChangesNames(request *jobfspb.Request) bool {
	return mayDeleteInode(request) || request.GetCreate() != nil || request.GetCreateLink() != nil
}

// createLeased completes a request that creates and opens a regular file, or returns nil.
func (c *connection) createLeased(request *jobfspb.Request) *jobfspb.Attributes {
	c.mu.Lock()
	defer c.mu.Unlock()
	create, directory := request.GetCreate(), c.leases.inodes[request.Inode]
	name := string(create.Name)
	_, isReserved := dirformat.ParseReopenPath(name)
	if directory == nil || !directory.hasAllEntries || directory.entries[name] != 0 || isReserved || !dirformat.IsValidName(create.Name) ||
		!dirformat.IsPermitted(directory.attributes.Mode, unix.W_OK|unix.X_OK, false) || c.leases.spareInodeCount == 0 || c.pendingNameChangeCount > 0 ||
		directory.attributes.Base != nil && c.pendingLookupCounts[request.Inode] > 0 {
		return nil
	}
	now := time.Now().UnixNano()
	create.Inode, create.Time = c.leases.nextInode, now
	c.leases.nextInode++
	c.leases.spareInodeCount--
	attributes := &jobfspb.Attributes{Inode: create.Inode, Mode: create.Mode, LinkCount: 1, Version: 1, AccessTime: now, ModificationTime: now, ChangeTime: now}
	if directory.attributes.Mode&unix.S_ISGID != 0 {
		attributes.GroupId = directory.attributes.GroupId
	}
	c.leases.inodes[create.Inode] = &leasedInode{attributes: attributes, isExclusive: true}
	directory.entries[name] = create.Inode
	directory.attributes = copyModified(directory.attributes, now)
	c.leases.size += 2
	if c.leases.names.isLeased {
		c.leases.names.storeEntry(dirformat.EntryKey{Directory: request.Inode, Name: name}, attributes)
	}
	requestID := c.queueLocked(request, nil, nil)
	c.leases.unconfirmedWrites[request.Inode], c.leases.unconfirmedWrites[create.Inode] = requestID, requestID
	return attributes
}

// resizeLeased sets the size of a regular file and returns its attributes, or returns nil.
func (c *connection) resizeLeased(mount, inode, size uint64, requiredAccess uint32) *jobfspb.Attributes {
	c.mu.Lock()
	defer c.mu.Unlock()
	leased, file := c.leases.inodes[inode], c.localFiles[inode]
	if leased == nil || !leased.isExclusive || !dirformat.IsRegular(leased.attributes.Mode) || size > dirformat.MaxFileSize ||
		!dirformat.IsPermitted(leased.attributes.Mode, requiredAccess, false) || file != nil && file.writerCount+file.changeCount > 0 {
		return nil
	}
	c.reportWritesLocked()
	now := time.Now().UnixNano()
	leased.attributes = copyModified(leased.attributes, now)
	leased.attributes.Size = size
	leased.attributes.Version++
	if file := c.localFiles[inode]; file != nil {
		file.owned = file.owned.Clip(0, size)
		c.trimLocalFileLocked(inode)
	}
	c.leases.unconfirmedWrites[inode] = c.queueLocked(&jobfspb.Request{Mount: mount, Inode: inode, Operation: &jobfspb.Request_SetAttributes{
		SetAttributes: &jobfspb.SetAttributes{Size: &size, ModificationTime: &now},
	}}, nil, nil)
	return leased.attributes
}

func copyModified(previous *jobfspb.Attributes, now int64) *jobfspb.Attributes {
	return &jobfspb.Attributes{
		Inode: previous.Inode, Mode: previous.Mode, GroupId: previous.GroupId, LinkCount: previous.LinkCount, Size: previous.Size, Version: previous.Version,
		AccessTime: previous.AccessTime, ModificationTime: now, ChangeTime: now, Base: previous.Base,
	}
}
