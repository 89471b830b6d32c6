package jobfs

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// maxLinkCount bounds the hard links of one file, as in ext4.
const maxLinkCount = 65000

// findEntry returns the entry called name in parent, or nil, after it checks requiredAccess to parent.
func (s *Server) findEntry(c *call, parent *inode, name []byte, requiredAccess uint32) (*link, error) {
	switch {
	case parent == nil || parent.isUnlinked():
		return nil, guestError(unix.ENOENT)
	case parent.children == nil:
		return nil, guestError(unix.ENOTDIR)
	case isRootsDirectory(parent, string(name)):
		// The mounts of the other roots do not depend on the working directory's mode.
		if c.request.GetLookup() == nil {
			return nil, guestError(unix.EPERM)
		}
	case !isPermitted(parent.mode, requiredAccess, c.mount.isSuperuser):
		return nil, guestError(unix.EACCES)
	case len(name) > dirformat.MaxNameLength:
		return nil, guestError(unix.ENAMETOOLONG)
	case !dirformat.IsValidName(name):
		return nil, guestError(unix.EINVAL)
	}
	if err := prepareRead(c, parent); err != nil {
		return nil, err
	}
	if err := s.updateBaseEntry(c, parent, string(name)); err != nil {
		return nil, err
	}
	return parent.children.byName[string(name)], nil
}

// checkNewEntry checks that an entry called name may be added to parent.
func (s *Server) checkNewEntry(c *call, parent *inode, name []byte) error {
	_, isReserved := parseReopenPath(string(name))
	switch {
	case !isPermitted(parent.mode, unix.W_OK, c.mount.isSuperuser):
		return guestError(unix.EACCES)
	case isReserved && parent.number == rootInode:
		return guestError(unix.EPERM)
	case !s.tree.hasCapacity():
		return guestError(unix.ENOSPC)
	}
	return nil
}

// grantNamespaceLease lets the client cache the name that c has searched for.
func (s *Server) grantNamespaceLease(c *call) {
	isSearchable := isPermitted(c.node.mode, unix.X_OK, false) // By every mount of the client.
	c.response.HasNamespaceLease = isSearchable && s.grantLease(c, &s.namespace, jobfspb.Lease_LEASE_SHARED).Lease != jobfspb.Lease_LEASE_NONE
}

// getNamespaceOf returns what a change of node's name or mode must recall besides node, or nil. node may be nil.
func (s *Server) getNamespaceOf(node *inode) *inode {
	if node == nil || node.children == nil {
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
		err = guestError(unix.ENOENT)
	} else if err := s.describeInode(c, entry.child); err != nil {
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
		return s.openExistingEntry(c, existing.child, create)
	}
	switch create.Mode & unix.S_IFMT {
	case unix.S_IFREG, unix.S_IFDIR, unix.S_IFLNK, unix.S_IFIFO, unix.S_IFSOCK:
	default:
		return guestError(unix.EPERM)
	}
	if len(create.SymlinkTarget) > dirformat.MaxPathLength {
		return guestError(unix.ENAMETOOLONG)
	}
	if err := s.checkNewEntry(c, c.node, create.Name); err != nil {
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
	s.updateFollowers(c.node, create.Name, now)
	if !dirformat.IsRegular(node.mode) {
		s.recordNewName(c.node, create.Name)
	} else {
		s.markContentsChanged(c, node, 0, 0, now)
		if create.Open != nil {
			s.delegateDirectory(c)
			defer recordLiveCreation(c.node, node, create)
			return s.openInode(c, node, &jobfspb.Open{Truncate: true, IsWritable: create.Open.IsWritable})
		}
	}
	return s.describeInode(c, node)
}

// recordLiveCreation follows the creation and opening of node, and notes whether it may be a lock or a shared log.
func recordLiveCreation(parent, node *inode, create *jobfspb.Create) {
	if parent.base != nil && !create.AllowExisting {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.IsExclusive = true })
	}
	if parent.base != nil && create.IsForAppends && parent.children.whiteouts[string(create.Name)] == nil {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.AppendOffset = new(uint64(0)) })
	}
}

// openExistingEntry handles a name that another rank created after this rank's lookup.
func (s *Server) openExistingEntry(c *call, node *inode, create *jobfspb.Create) error {
	switch {
	case !create.AllowExisting || create.Open == nil:
		return guestError(unix.EEXIST)
	case !dirformat.IsRegular(node.mode):
		return guestError(unix.ESTALE) // The kernel resolves the path again.
	}
	return s.openInode(c, node, create.Open)
}

func (s *Server) createHardLink(c *call, create *jobfspb.CreateLink) error {
	existing, err := s.findEntry(c, c.node, create.Name, unix.X_OK)
	target := s.tree.inodes[create.Target]
	switch {
	case err != nil:
		return err
	case existing != nil:
		return guestError(unix.EEXIST)
	case target == nil || target.isUnlinked():
		return guestError(unix.ENOENT)
	case target.children != nil:
		return guestError(unix.EPERM)
	case len(target.links) >= maxLinkCount:
		return guestError(unix.EMLINK)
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
	s.updateFollowers(c.node, create.Name, target.changeTime)
	return s.describeInode(c, target)
}

// checkRemoval checks that node may be removed by an operation on a directory or on another type.
func (s *Server) checkRemoval(c *call, node *inode, expectsDirectory bool) error {
	if expectsDirectory && node.children != nil {
		if err := s.updateBaseListing(c, node); err != nil {
			return err
		}
	}
	switch {
	case expectsDirectory && node.children == nil:
		return guestError(unix.ENOTDIR)
	case !expectsDirectory && node.children != nil:
		return guestError(unix.EISDIR)
	case expectsDirectory && len(node.children.byName) > 0:
		return guestError(unix.ENOTEMPTY)
	}
	return nil
}

func (s *Server) removeEntry(c *call, remove *jobfspb.Remove) error {
	entry, err := s.findEntry(c, c.node, remove.Name, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	if entry == nil {
		return guestError(unix.ENOENT)
	}
	node := entry.child
	if err := s.checkRemoval(c, node, remove.IsDirectory); err != nil {
		return err
	}
	if err := prepareChange(c, c.node, node, s.getNamespaceOf(node)); err != nil {
		return err
	}
	s.tree.beginEntryChange(c.node, entry.name)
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
	newParent := s.tree.inodes[rename.NewDirectory]
	target, err := s.findEntry(c, newParent, rename.NewName, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	if source == nil || target == nil && rename.Exchange {
		return guestError(unix.ENOENT)
	}
	moved := source.child
	var replaced *inode
	if target != nil {
		replaced = target.child
	}
	if err := s.checkRename(c, rename, moved, newParent, replaced); err != nil || moved == replaced {
		return err
	}
	baseDirectories, err := s.copyRenamedFromBase(c, rename, moved, replaced)
	if err != nil {
		return err
	}
	changed := s.tree.appendFollowerInodes(newParent, rename.NewName, c.node, newParent, moved, replaced, s.getNamespaceOf(moved), s.getNamespaceOf(replaced))
	changed = s.tree.appendFollowerInodes(c.node, rename.Name, changed...)
	// Clients cache the base of each directory.
	if newParent.base != nil {
		changed = moved.appendDirectories(changed)
	}
	if rename.Exchange && c.node.base != nil {
		changed = replaced.appendDirectories(changed)
	}
	if err := prepareChange(c, changed...); err != nil {
		return err
	}
	now := time.Now().UnixNano()
	for _, directory := range baseDirectories {
		s.tree.importDirectory(directory)
	}
	s.tree.beginEntryChange(c.node, source.name)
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
	s.tree.attachBase(newParent.children.byName[string(rename.NewName)])
	s.recordNewName(newParent, rename.NewName)
	s.updateFollowers(newParent, rename.NewName, now)
	s.updateFollowers(c.node, rename.Name, now)
	s.announceRename(c, moved)
	return nil
}

func (s *Server) checkRename(c *call, rename *jobfspb.Rename, moved, newParent, replaced *inode) error {
	switch {
	case replaced != nil && rename.NoReplace:
		return guestError(unix.EEXIST)
	case moved.contains(newParent) || rename.Exchange && replaced.contains(c.node):
		return guestError(unix.EINVAL)
	case replaced == nil:
		return s.checkNewEntry(c, newParent, rename.NewName)
	case rename.Exchange || moved == replaced:
		return nil
	}
	return s.checkRemoval(c, replaced, moved.children != nil)
}

func (s *Server) readDirectory(c *call, request *jobfspb.Range) error {
	if c.node.children == nil {
		return guestError(unix.ENOTDIR)
	}
	if err := prepareRead(c, c.node); err != nil {
		return err
	}
	isUnlisted := c.node.base != nil && slices.Contains(s.config.UnlistedPaths, c.node.base.getPath())
	if request.Offset == 0 && !isUnlisted {
		if err := s.updateBaseListing(c, c.node); err != nil {
			return err
		}
	}
	lastCookie, cookieLimit := c.node.children.decodeOffset(request.Offset)
	remainingBytes := min(int(request.Length), 128<<10)
	addEntry := func(name string, node *inode, cookie uint64) bool {
		remainingBytes -= fusedev.GetDirentSize(len(name))
		if remainingBytes >= 0 {
			c.response.Entries = append(c.response.Entries, &jobfspb.DirectoryEntry{Name: []byte(name), Inode: node.number, Mode: node.mode, Cookie: encodeDirectoryOffset(cookie, cookieLimit)})
		}
		return remainingBytes >= 0
	}
	if lastCookie < parentCookie-1 {
		addEntry(".", c.node, parentCookie-1)
	}
	if lastCookie < parentCookie {
		addEntry("..", c.node.getParent(), parentCookie)
	}
	for entry := range c.node.children.iterateAfter(lastCookie) {
		isOmitted := isRootsDirectory(c.node, entry.name) || isUnlisted && entry.isBase
		if entry.cookie > cookieLimit || !isOmitted && !addEntry(entry.name, entry.child, entry.cookie) {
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
