package jobfs

import (
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// Once a live base has all that the job did at and below a path, the path belongs to the host again. The job's state forgets a
// directory that the host then removes, and a removal that the host reverses. See journal/handover.md.

// retirePublishedWhiteouts removes the whiteouts in directory that hide something of result, although their removals are published.
func (s *Server) retirePublishedWhiteouts(c *call, directory *Inode, result *baseResult) error {
	if len(directory.Children.Whiteouts) == 0 {
		return nil
	}
	for name, status := range result.entries {
		if status == nil || directory.Children.ByName[name] != nil || !directory.isWhitedOut(name, status) || !s.isRemovalPublished(directory, name) {
			continue
		}
		// result may precede the removal, or come from this host's cache.
		current, err := s.examineBase(c, baseQuery{node: directory, name: name, publishedSequence: directory.Children.Whiteouts[name].Sequence, bypassesCache: true})
		if err == nil && current.entries[name] != nil {
			s.tree.retireWhiteout(directory, name)
			result.entries[name] = current.entries[name]
		}
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	return nil
}

// mayBeHandedOver is the part of isHandedOver that does not depend on the contents of node.
func (s *Server) mayBeHandedOver(node *Inode) bool {
	if node.Children == nil || node.Base == nil || len(node.Links) == 0 || node.Links[0].isBase || node.getParent().Base == nil {
		return false
	}
	entry := node.Links[0]
	if entry.IsInput && node.Version > 0 {
		return false // A transfer would undo the job's chmod on the next directory at its path.
	}
	if sequence := max(entry.findPathSequence(), node.closeState.changeSequence); sequence > 0 {
		return s.isWrittenToBase(entry, sequence)
	}
	// The job has only changed entries. Without sequences, a directory that a resume must restore looks the same.
	return entry.IsInput && (node.Base.reference.Inode != 0 || node.Base.wasRemoved) && (s.publication.isTracking || len(s.tree.undoneChanges) == 0)
}

// isHandedOver reports whether directory is part of the job's state, and the base has had every change at and below it.
func (s *Server) isHandedOver(directory *Inode) bool {
	if !s.mayBeHandedOver(directory) {
		return false
	}
	// The newest entries are the likeliest to be unpublished.
	for _, entry := range slices.Backward(directory.Children.byCookie) {
		switch node := entry.Child; {
		case node == nil || entry.isBase:
		case node.Children != nil && !s.isHandedOver(node), node.Children == nil && (!node.mayBeSuperseded() || s.findPublishedSequence(entry) == 0):
			return false
		}
	}
	for name := range directory.Children.Whiteouts {
		if entry := directory.Children.ByName[name]; (entry == nil || entry.isBase) && !s.isRemovalPublished(directory, name) {
			return false
		}
	}
	return true
}

// dropHandedOverDirectory follows an examination that has not found node at its path. It returns nil if node stays, and otherwise defers c or makes it resolve its path again.
func (s *Server) dropHandedOverDirectory(c *call, node *Inode) error {
	if !s.isHandedOver(node) || s.isUploadedAtOrBelow(node.GetJobPath()) {
		return nil
	}
	// Another host has written the directory, so this one may have cached its absence.
	entry := node.Links[0]
	result, err := s.examineBase(c, baseQuery{node: entry.Parent, name: entry.Name, publishedSequence: s.publication.published, bypassesCache: true})
	if err != nil {
		return ignoreGuestError(err)
	}
	if status := result.entries[entry.Name]; node.isSameDirectory(status) || node.Base.reference.BirthTime == 0 && node.canRepresent(status) {
		return nil
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	// Under a lease, even the requester's host may have created or opened a file there.
	var awaited *Inode
	for _, inner := range node.appendJobInodes(nil) {
		if recallLeases(inner, func(*session, heldLease) bool { return true }) {
			awaited = inner
		}
	}
	if awaited != nil {
		awaited.sharing.leaseWaiters = append(awaited.sharing.leaseWaiters, c)
		return errDeferred
	}
	if err := prepareChange(c, entry.Parent, &s.namespace); err != nil {
		return err
	}
	s.returnToBase(entry)
	s.dropBaseLink(entry)
	return wire.GuestError(unix.ESTALE)
}

func (s *Server) isUploadedAtOrBelow(jobPath string) bool {
	return slices.ContainsFunc(s.uploadedBaseInputs, func(input *jobfspb.Entry) bool { return isAtOrBelow(string(input.Path), jobPath) })
}

// appendJobInodes appends n and what is below it, except for base links.
func (n *Inode) appendJobInodes(nodes []*Inode) []*Inode {
	if nodes = append(nodes, n); n.Children != nil {
		for entry := range n.Children.iterateAfter(0) {
			if !entry.isBase {
				nodes = entry.Child.appendJobInodes(nodes)
			}
		}
	}
	return nodes
}

// returnToBase makes the directory of entry a base link, and supersedes the job's files in it.
func (s *Server) returnToBase(entry *Link) {
	directory := entry.Child
	for _, child := range slices.Collect(directory.Children.iterateAfter(0)) {
		switch {
		case child.isBase:
		case child.Child.Children != nil:
			s.returnToBase(child)
		default:
			s.supersedeEntry(child)
		}
	}
	for _, whiteout := range sortWhiteouts(directory.Children.Whiteouts) {
		s.tree.retireWhiteout(directory, string(whiteout.Name))
	}
	s.tree.retireWhiteout(entry.Parent, entry.Name)
	entry.isBase, entry.IsInput, entry.sequence = true, false, 0
	directory.Version, directory.closeState, directory.live, directory.record = 0, closeState{}, nil, nil
}

// retireWhiteout removes the whiteout of name, if any, and the inputs at the paths that it covers.
func (t *Tree) retireWhiteout(directory *Inode, name string) {
	var supersedeInputs func(jobPath string, whiteout *jobfspb.Whiteout)
	supersedeInputs = func(jobPath string, whiteout *jobfspb.Whiteout) {
		t.addBaseInput(&jobfspb.Entry{Path: []byte(jobPath), IsSuperseded: true})
		for _, child := range whiteout.GetChildren() {
			supersedeInputs(path.Join(jobPath, string(child.Name)), child)
		}
	}
	supersedeInputs(path.Join(directory.GetJobPath(), name), directory.Children.Whiteouts[name])
	t.removeWhiteout(directory, name)
}
