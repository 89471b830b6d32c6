package jobfs

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// maxLinkCount bounds the hard links of one file, as in ext4.
const maxLinkCount = 65000

// findEntry returns the entry called name in parent, or nil, after it checks requiredAccess to parent.
func (s *Server) findEntry(c *call, parent *Inode, name []byte, requiredAccess uint32) (*Link, error) {
	switch {
	case parent == nil || parent.isUnlinked():
		return nil, wire.GuestError(unix.ENOENT)
	case parent.Children == nil:
		return nil, wire.GuestError(unix.ENOTDIR)
	case isRootsDirectory(parent, string(name)):
		// The mounts of the other roots do not depend on the working directory's mode.
		if c.request.GetLookup() == nil {
			return nil, wire.GuestError(unix.EPERM)
		}
	case !dirformat.IsPermitted(parent.Mode, requiredAccess, c.mount.isSuperuser):
		return nil, wire.GuestError(unix.EACCES)
	case len(name) > dirformat.MaxNameLength:
		return nil, wire.GuestError(unix.ENAMETOOLONG)
	case !dirformat.IsValidName(name):
		return nil, wire.GuestError(unix.EINVAL)
	}
	if err := prepareRead(c, parent); err != nil {
		return nil, err
	}
	if err := s.updateBaseEntry(c, parent, string(name)); err != nil {
		return nil, err
	}
	if parent.isUnlinked() { // The host has removed it.
		return nil, wire.GuestError(unix.ESTALE)
	}
	return parent.Children.ByName[string(name)], nil
}

// checkNewEntry checks that an entry called name may be added to parent.
func (s *Server) checkNewEntry(c *call, parent *Inode, name []byte) error {
	_, isReserved := dirformat.ParseReopenPath(string(name))
	switch {
	case !dirformat.IsPermitted(parent.Mode, unix.W_OK, c.mount.isSuperuser):
		return wire.GuestError(unix.EACCES)
	case isReserved && parent.number == dirformat.RootInode:
		return wire.GuestError(unix.EPERM)
	case !s.tree.hasCapacity():
		return wire.GuestError(unix.ENOSPC)
	}
	return nil
}

// grantNamespaceLease lets the client cache the name that c has searched for.
func (s *Server) grantNamespaceLease(c *call) {
	isSearchable := dirformat.IsPermitted(c.node.Mode, unix.X_OK, false) // By every mount of the client.
	c.response.HasNamespaceLease = isSearchable && s.grantLease(c, &s.namespace, jobfspb.Lease_LEASE_SHARED).Lease != jobfspb.Lease_LEASE_NONE
}

// getNamespaceOf returns what a change of node's name or mode must recall besides node, or nil. node may be nil.
func (s *Server) getNamespaceOf(node *Inode) *Inode {
	if node == nil || node.Children == nil {
		return nil
	}
	return &s.namespace
}

func (s *Server) lookUpName(c *call, name []byte) error {
	entry, err := s.findEntry(c, c.node, name, unix.X_OK)
	if err != nil {
		return err
	}
	if entry == nil {
		err = wire.GuestError(unix.ENOENT)
		s.recordLockedAbsence(c.node, string(name))
	} else if err := s.describeInode(c, entry.Child); err != nil {
		return err
	}
	s.grantNamespaceLease(c)
	c.response.Directory = s.grantLease(c, c.node, jobfspb.Lease_LEASE_SHARED)
	return err
}

func (s *Server) createEntry(c *call, create *jobfspb.Create) error {
	if c.request.OneWay {
		return s.applyDelegatedCreation(c, create)
	}
	existing, err := s.findEntry(c, c.node, create.Name, unix.X_OK)
	if err != nil {
		return err
	}
	s.grantNamespaceLease(c)
	if existing != nil {
		return s.openExistingEntry(c, existing.Child, create)
	}
	switch create.Mode & unix.S_IFMT {
	case unix.S_IFREG, unix.S_IFDIR, unix.S_IFLNK, unix.S_IFIFO, unix.S_IFSOCK:
	default:
		return wire.GuestError(unix.EPERM)
	}
	if len(create.SymlinkTarget) > dirformat.MaxPathLength {
		return wire.GuestError(unix.ENAMETOOLONG)
	}
	if err := cmp.Or(s.checkNewEntry(c, c.node, create.Name), s.tree.checkPutIsNew(c.node, create.Name)); err != nil {
		return err
	}
	isContested, err := s.claimMkdir(c, create)
	if err != nil {
		return err
	}
	if err := prepareChange(c, s.tree.appendFollowerInodes(c.node, create.Name, c.node)...); err != nil {
		return err
	}
	now := time.Now().UnixNano()
	node := s.tree.createInode(create.Mode, create.SymlinkTarget, now)
	node.inheritGroup(c.node)
	s.tree.beginEntryChange(c.node, string(create.Name))
	s.tree.attachBase(s.tree.addLink(c.node, string(create.Name), node, now))
	if s.updateFollowers(c.node, create.Name, now); isContested {
		s.tree.addContestedDirectory(node)
	}
	if !dirformat.IsRegular(node.Mode) {
		s.recordNewName(c.node, create.Name)
		s.recordMkdir(c, node, create)
	} else {
		s.markContentsChanged(c, node, 0, 0, 0, now)
		if create.Open != nil {
			s.delegateDirectory(c)
			defer recordLiveCreation(c.node, node, create)
			return s.openInode(c, node, &jobfspb.Open{Truncate: true, IsWritable: create.Open.IsWritable})
		}
	}
	return s.describeInode(c, node)
}

// recordLiveCreation follows the creation and opening of node, and notes whether it may be a lock or a shared log.
func recordLiveCreation(parent, node *Inode, create *jobfspb.Create) {
	if parent.Base != nil && (!create.AllowExisting || parent.live.GetFollowsTest()) && !create.IsCopy {
		node.updateLiveState(func(live *jobfspb.LiveState) {
			live.IsExclusive, live.FollowsTest = !create.AllowExisting, parent.live.GetFollowsTest()
		})
	}
	if parent.Base != nil && create.IsForAppends && parent.Children.Whiteouts[string(create.Name)] == nil {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.AppendOffset = new(uint64(0)) })
	}
}

// openExistingEntry handles a name that another rank created after this rank's lookup.
func (s *Server) openExistingEntry(c *call, node *Inode, create *jobfspb.Create) error {
	switch {
	case !create.AllowExisting || create.Open == nil:
		return wire.GuestError(unix.EEXIST)
	case !dirformat.IsRegular(node.Mode):
		return wire.GuestError(unix.ESTALE) // The kernel resolves the path again.
	}
	return s.openInode(c, node, create.Open)
}

func (s *Server) createHardLink(c *call, create *jobfspb.CreateLink) error {
	existing, err := s.findEntry(c, c.node, create.Name, unix.X_OK)
	target := s.tree.Inodes[create.Target]
	switch {
	case err != nil:
		return err
	case existing != nil:
		return wire.GuestError(unix.EEXIST)
	case target == nil || target.isUnlinked():
		return wire.GuestError(unix.ENOENT)
	case target.Children != nil:
		return wire.GuestError(unix.EPERM)
	case len(target.Links) >= maxLinkCount:
		return wire.GuestError(unix.EMLINK)
	}
	if err := s.checkNewEntry(c, c.node, create.Name); err != nil {
		return err
	}
	if err := s.copyFromBase(c, target); err != nil {
		return err
	}
	if err := prepareChange(c, s.tree.appendFollowerInodes(c.node, create.Name, c.node, target)...); err != nil {
		return err
	}
	s.tree.beginEntryChange(c.node, string(create.Name))
	s.tree.addLink(c.node, string(create.Name), target, time.Now().UnixNano())
	s.recordNewName(c.node, create.Name)
	s.numberLinkedInputs(target)
	s.updateFollowers(c.node, create.Name, target.changeTime)
	return s.describeInode(c, target)
}

// checkRemoval checks that node may be removed by an operation on a directory or on another type.
func (s *Server) checkRemoval(c *call, node *Inode, expectsDirectory bool) error {
	if expectsDirectory && node.Children != nil {
		if err := s.updateBaseListing(c, node); err != nil {
			return err
		}
	}
	switch {
	case expectsDirectory && node.Children == nil:
		return wire.GuestError(unix.ENOTDIR)
	case !expectsDirectory && node.Children != nil:
		return wire.GuestError(unix.EISDIR)
	case expectsDirectory && len(node.Children.ByName) > 0:
		return wire.GuestError(unix.ENOTEMPTY)
	}
	return nil
}

func (s *Server) removeEntry(c *call, remove *jobfspb.Remove) error {
	entry, err := s.findEntry(c, c.node, remove.Name, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	if entry == nil {
		return wire.GuestError(unix.ENOENT)
	}
	node := entry.Child
	if err := s.checkRemoval(c, node, remove.IsDirectory); err != nil {
		return err
	}
	if err := prepareChange(c, c.node, node, s.getNamespaceOf(node)); err != nil {
		return err
	}
	s.tree.forgetLockedAbsence(entry)
	s.removePlaceholder(entry)
	s.tree.beginEntryChange(c.node, entry.Name)
	s.recordRemoval(entry)
	s.tree.removeLink(entry, time.Now().UnixNano())
	s.retainReplacedInode(node)
	return nil
}

func (s *Server) renameEntry(c *call, rename *jobfspb.Rename) error {
	source, err := s.findEntry(c, c.node, rename.Name, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	newParent := s.tree.Inodes[rename.NewDirectory]
	target, err := s.findEntry(c, newParent, rename.NewName, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	if source == nil || source.Child == nil || target == nil && rename.Exchange {
		return wire.GuestError(unix.ENOENT)
	}
	moved := source.Child
	var replaced *Inode
	if target != nil {
		replaced = target.Child
	}
	if err := cmp.Or(s.checkRename(c, rename, moved, newParent, replaced), s.tree.checkPutIsNew(c.node, rename.Name)); err != nil || moved == replaced {
		return err
	}
	if err := s.claimRename(c, source); err != nil {
		return err
	}
	s.tree.forgetLockedAbsence(source)
	baseDirectories, err := s.copyRenamedFromBase(c, rename, moved, replaced)
	if err != nil {
		return err
	}
	changed := s.tree.appendFollowerInodes(newParent, rename.NewName, c.node, newParent, moved, replaced, s.getNamespaceOf(moved), s.getNamespaceOf(replaced))
	changed = s.tree.appendFollowerInodes(c.node, rename.Name, changed...)
	// Clients cache the base of each directory.
	if newParent.Base != nil {
		changed = moved.appendDirectories(changed)
	}
	if rename.Exchange && c.node.Base != nil {
		changed = replaced.appendDirectories(changed)
	}
	if err := prepareChange(c, changed...); err != nil {
		return err
	}
	now := time.Now().UnixNano()
	for _, directory := range baseDirectories {
		s.tree.importDirectory(directory)
	}
	s.removePlaceholder(source)
	s.tree.beginEntryChange(c.node, source.Name)
	s.tree.recordInputRename(source)
	s.tree.beginEntryChange(newParent, string(rename.NewName))
	for _, directory := range baseDirectories {
		s.tree.detachRenamedDirectory(directory)
	}
	s.recordRemoval(source)
	switch {
	case target == nil:
		s.tree.removeLink(source, now)
		s.tree.addLink(newParent, string(rename.NewName), moved, now)
	case rename.Exchange:
		s.tree.replaceChild(source, replaced, now)
		s.tree.replaceChild(target, moved, now)
		s.tree.attachBase(source)
		s.recordNewName(c.node, rename.Name)
		s.announceRename(c, replaced)
	default:
		s.tree.removeLink(source, now)
		s.tree.replaceChild(target, moved, now)
		s.retainReplacedInode(replaced)
	}
	s.tree.attachBase(newParent.Children.ByName[string(rename.NewName)])
	s.recordNewName(newParent, rename.NewName)
	s.numberLinkedInputs(moved)
	for _, directory := range baseDirectories {
		for entry := range directory.Children.iterateAfter(0) {
			s.numberLinkedInputs(entry.Child)
		}
	}
	s.updateFollowers(newParent, rename.NewName, now)
	s.updateFollowers(c.node, rename.Name, now)
	s.tree.recordPutReceipt(c.node, rename.Name)
	s.announceRename(c, moved)
	return nil
}

func (s *Server) checkRename(c *call, rename *jobfspb.Rename, moved, newParent, replaced *Inode) error {
	switch {
	case replaced != nil && rename.NoReplace:
		return wire.GuestError(unix.EEXIST)
	case moved.contains(newParent) || rename.Exchange && replaced.contains(c.node):
		return wire.GuestError(unix.EINVAL)
	case replaced == nil:
		return s.checkNewEntry(c, newParent, rename.NewName)
	case rename.Exchange || moved == replaced:
		return nil
	}
	return s.checkRemoval(c, replaced, moved.Children != nil)
}

func (s *Server) readDirectory(c *call, request *jobfspb.Range) error {
	if c.node.Children == nil {
		return wire.GuestError(unix.ENOTDIR)
	}
	if err := prepareRead(c, c.node); err != nil {
		return err
	}
	isUnlisted := c.node.Base != nil && slices.Contains(s.config.UnlistedPaths, c.node.Base.getPath())
	if request.Offset == 0 && !isUnlisted {
		if err := s.updateBaseListing(c, c.node); err != nil {
			return err
		}
	}
	lastCookie, cookieLimit := c.node.Children.decodeOffset(request.Offset)
	remainingBytes := min(int(request.Length), 128<<10)
	addEntry := func(name string, node *Inode, cookie uint64) bool {
		remainingBytes -= fusedev.GetDirentSize(len(name))
		if remainingBytes >= 0 {
			c.response.Entries = append(c.response.Entries, &jobfspb.DirectoryEntry{Name: []byte(name), Inode: node.number, Mode: node.Mode, Cookie: encodeDirectoryOffset(cookie, cookieLimit)})
		}
		return remainingBytes >= 0
	}
	if lastCookie < parentCookie-1 {
		addEntry(".", c.node, parentCookie-1)
	}
	if lastCookie < parentCookie {
		addEntry("..", c.node.getParent(), parentCookie)
	}
	for entry := range c.node.Children.iterateAfter(lastCookie) {
		isOmitted := isRootsDirectory(c.node, entry.Name) || isUnlisted && entry.isBase
		if entry.cookie > cookieLimit || !isOmitted && !addEntry(entry.Name, entry.Child, entry.cookie) {
			break
		}
	}
	return nil
}

// serveUsage answers on its own goroutine, because it asks the file system.
func (s *Server) serveUsage(c *call) {
	totalBytes, freeBytes, err := s.storage.scratch.GetCapacity()
	s.mu.Lock()
	defer s.mu.Unlock()
	c.response.Usage = &jobfspb.Usage{
		TotalBytes:  totalBytes,
		FreeBytes:   freeBytes,
		TotalInodes: dirformat.MaxMetadataBytes / (inodeCostBytes + dirformat.LinkCostBytes),
		FreeInodes:  uint64(max(0, dirformat.MaxMetadataBytes-s.tree.metadataBytes)) / (inodeCostBytes + dirformat.LinkCostBytes),
	}
	s.completeLocked(c, err, nil)
}

// listPathComponents returns the entries that lead from the root to directory n.
func (n *Inode) listPathComponents() (components []*jobfspb.PathComponent) {
	for ; len(n.Links) > 0; n = n.getParent() {
		components = append(components, &jobfspb.PathComponent{Name: []byte(n.Links[0].Name), Attributes: n.getAttributes()})
	}
	slices.Reverse(components)
	return components
}
