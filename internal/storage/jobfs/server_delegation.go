package jobfs

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// maxDelegatedEntryCount and maxDelegatedListingBytes bound the directories that are delegated.
	maxDelegatedEntryCount   = wire.MaxLeaseCacheSize / 2
	maxDelegatedListingBytes = 512 << 10
	// listedEntriesPerCreation is how many entries of a listing each earlier creation pays for.
	listedEntriesPerCreation = 64
)

// countCreation counts the files that one session has created in a row.
func (sharing *sharingState) countCreation(creator *session) {
	if sharing.creator != creator {
		sharing.creator, sharing.creationCount = creator, 0
	}
	sharing.creationCount++
}

// delegateDirectory lets the client that alone creates files in the directory of c create the next ones
// itself. The caller has called prepareChange. Half of the metadata budget is kept for such files. The client of
// a live directory checks each name on its own host first.
func (s *Server) delegateDirectory(c *call) {
	sharing, children := c.node.getSharing(), c.node.Children
	sharing.countCreation(c.session)
	entryCount := len(children.ByName)
	if sharing.creationCount < 2+entryCount/listedEntriesPerCreation || entryCount > maxDelegatedEntryCount || s.tree.followers[c.node.number] != nil ||
		s.tree.metadataBytes > dirformat.MaxMetadataBytes/2 || time.Now().Before(sharing.contendedUntil) {
		return
	}
	sharing.creationCount = 0
	var entries []*jobfspb.DirectoryEntry
	var byteCount int
	for name, entry := range children.ByName {
		if byteCount += fusedev.GetDirentSize(len(name)); byteCount > maxDelegatedListingBytes {
			return
		}
		entries = append(entries, &jobfspb.DirectoryEntry{Name: []byte(name), Inode: entry.Child.number})
	}
	if state := s.grantLease(c, c.node, jobfspb.Lease_LEASE_EXCLUSIVE); state.Lease == jobfspb.Lease_LEASE_EXCLUSIVE {
		c.response.Directory, c.response.Entries, c.response.FirstDelegatedInode = state, entries, s.tree.lastInode+1
		s.tree.lastInode += wire.DelegatedInodeCount
	}
}

// applyDelegatedCreation adds a file that the client has already created and opened.
func (s *Server) applyDelegatedCreation(c *call, create *jobfspb.Create) error {
	parent := c.node
	if parent != nil && parent.Children != nil {
		if arrival := parent.Children.ByName[string(create.Name)]; arrival != nil && arrival.isBase { // It followed the client's check.
			s.dropBaseLink(arrival)
		}
	}
	if parent == nil || parent.Children == nil || parent.getSharing().leases[c.session].kind != jobfspb.Lease_LEASE_EXCLUSIVE ||
		!dirformat.IsValidName(create.Name) || parent.Children.ByName[string(create.Name)] != nil || create.Mode&unix.S_IFMT != unix.S_IFREG ||
		create.Inode <= dirformat.RootInode || create.Inode > s.tree.lastInode || s.tree.Inodes[create.Inode] != nil {
		return fmt.Errorf("rank %d created %q as inode %d without a delegation that permits it", c.mount.rank, create.Name, create.Inode)
	}
	parent.sharing.countCreation(c.session)
	node := s.tree.createNumberedInode(create.Inode, create.Mode, nil, create.Time)
	node.inheritGroup(parent)
	s.tree.beginEntryChange(parent, string(create.Name))
	s.tree.addLink(parent, string(create.Name), node, create.Time)
	s.markContentsChanged(c, node, 0, 0, 0, create.Time)
	s.grantLease(c, node, jobfspb.Lease_LEASE_EXCLUSIVE)
	defer recordLiveCreation(parent, node, create)
	return s.openInode(c, node, create.Open)
}

// endDelegation follows the arrival of an entry in a live directory, which a client's complete listing lacks.
func endDelegation(directory *Inode) {
	for holder, lease := range directory.getSharing().leases {
		if lease.kind == jobfspb.Lease_LEASE_EXCLUSIVE {
			holder.queue.Push(&jobfspb.Response{Recall: &jobfspb.Recall{Inode: directory.number}}, nil)
		}
	}
}
