package jobfs

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// The server examines a live base anew for each call, without its lock. The call is deferred meanwhile, and finds the result when it is executed again.

// maxBaseMetadataBytes is the size of the tree above which unused base links are dropped.
const maxBaseMetadataBytes = dirformat.MaxMetadataBytes / 2

// baseQuery is an examination of an inode itself, of its entry name, or of all its entries.
type baseQuery struct {
	node      *Inode
	name      string
	isListing bool
	// publishedSequence, if not 0, makes the examination of name follow that publication. bypassesCache makes it ask the file server for every component.
	publishedSequence uint64
	bypassesCache     bool
	// markedPath, if set, is the local path of the mark that baseResult.mark describes.
	markedPath string
}

type baseResult struct {
	// sequence orders the starts of examinations.
	sequence uint64
	// base is that of the inode at the start. A rename replaces it.
	base *baseState
	// publication is publicationState.published at the start.
	publication uint64
	isDone      bool
	// isApplied is set once the tree has the result.
	isApplied bool
	// status is that of the inode itself. It and those of entries are nil if the base has none.
	status  *livebase.Status
	entries map[string]*livebase.Status
	// disprovedWhiteouts has, by name, the whiteouts that do not apply, because isArrivedDirectory holds.
	disprovedWhiteouts map[string]*jobfspb.Whiteout
	// mark says whether a transfer of the job has written the entry.
	mark livebase.MarkState
	// err is the failure of the examination.
	err error
}

// baseResults belongs to a call.
type baseResults struct {
	byQuery map[baseQuery]*baseResult
	// pendingCount is the number of examinations and copies that the call waits for.
	pendingCount int
	// err is the first failure of a copy or an opening.
	err error
	// searches has the results of searchBase.
	searches map[livebase.Search]searchResult
	// movingDirectories is the stack of those whose new paths findRenamedDirectory is looking up.
	movingDirectories []*Inode
	// claim is the newest that claimName has requested, or nil.
	claim *nameClaim
}

// convertBaseError returns what the guest would have got from the host's file system.
func convertBaseError(err error) error {
	var errno unix.Errno
	if errors.As(err, &errno) {
		return wire.GuestError(errno)
	}
	return err
}

func ignoreGuestError(err error) error {
	if errors.As(err, new(wire.GuestError)) {
		return nil
	}
	return err
}

// finishBaseTask ends one of the pending tasks of c.
func (s *Server) finishBaseTask(c *call) {
	if c.base.pendingCount--; c.base.pendingCount == 0 {
		s.executeLocked(c)
	}
}

// examineBase returns the result of query for c, or errDeferred.
func (s *Server) examineBase(c *call, query baseQuery) (*baseResult, error) {
	if result := c.base.byQuery[query]; result != nil && !result.isDone {
		return nil, errDeferred
	} else if result != nil && result.base == query.node.Base {
		return result, convertBaseError(result.err)
	}
	if c.base.byQuery == nil {
		c.base.byQuery = map[baseQuery]*baseResult{}
	}
	s.lastBaseSequence++
	result, truePath, file := &baseResult{sequence: s.lastBaseSequence, base: query.node.Base, publication: s.publication.published}, query.node.Base.getPath(), query.node.Base.file
	c.base.byQuery[query] = result
	c.base.pendingCount++
	whiteouts, removedFiles, lostNames := query.listDirectoryWhiteouts(), query.listRemovedFiles(), s.listLostNames(query)
	go func() {
		lostNames = s.confirmLostNames(lostNames)
		statuses, entries, err := []*livebase.Status{nil}, map[string]*livebase.Status(nil), error(nil)
		switch reader := s.config.Base; {
		case file != nil:
			if statuses[0], err = reader.StatFile(s.ctx, file); err == nil {
				break
			}
			fallthrough // The file has been closed meanwhile.
		case query.name == "":
			if statuses, err = reader.Stat(s.ctx, truePath); err == nil && query.isListing {
				entries, err = reader.List(s.ctx, truePath)
			}
		default:
			if query.bypassesCache {
				err = reader.Revalidate(s.ctx, "/", path.Join(truePath, query.name))
			} else if query.publishedSequence > 0 {
				err = reader.Revalidate(s.ctx, truePath, path.Join(truePath, query.name)) // An open on NFS would not use the cached attributes either.
			}
			if err != nil {
				break
			}
			if statuses, err = reader.Stat(s.ctx, truePath, path.Join(truePath, query.name)); err == nil {
				entries = map[string]*livebase.Status{query.name: statuses[1]}
			}
		}
		s.hideUnfinishedAppends(truePath, entries, removedFiles)
		maps.DeleteFunc(whiteouts, func(name string, whiteout *jobfspb.Whiteout) bool {
			return !s.isArrivedDirectory(path.Join(truePath, name), entries[name], whiteout)
		})
		mark := livebase.MarkUnknown
		if query.markedPath != "" {
			mark = s.config.Base.FindMark(s.ctx, path.Join(truePath, query.name), query.markedPath, s.inputID)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		result.mark = mark
		if result.isDone, result.entries, result.disprovedWhiteouts, result.err = true, entries, whiteouts, err; err == nil {
			result.status = statuses[0]
			result.applyLostNames(truePath, lostNames)
			s.hideRolledBackDirectories(query.node, truePath, result)
		}
		s.finishBaseTask(c)
	}()
	return nil, errDeferred
}

// updateBaseAttributes brings the attributes of node up to date, if it has a base.
func (s *Server) updateBaseAttributes(c *call, node *Inode) error {
	return s.applyBaseQuery(c, baseQuery{node: node})
}

// updateBaseEntry brings the entry name of directory up to date, unless it is the job's own.
func (s *Server) updateBaseEntry(c *call, directory *Inode, name string) error {
	if entry := directory.Children.ByName[name]; entry != nil && s.mayFollowHost(entry.Child) {
		// The job's own directory exists even if the base cannot be examined.
		if err := ignoreGuestError(s.updateBaseAttributes(c, entry.Child)); err != nil || entry.Child != nil {
			return err
		}
	} else if entry != nil && !entry.isBase {
		if err := s.checkPublishedLinks(c, entry); err != nil || entry.Child != nil {
			return err
		}
	} else if entry != nil && directory.Base == nil {
		return s.updateBaseAttributes(c, entry.Child) // It is an uploaded reference.
	}
	if _, isReserved := dirformat.ParseReopenPath(name); directory.number == dirformat.RootInode && (isReserved || name == dirformat.RootsDirectory) {
		return nil
	}
	return s.applyBaseQuery(c, baseQuery{node: directory, name: name})
}

// mayFollowHost reports whether node is a directory of the job's state that the host's rename or removal may affect.
func (s *Server) mayFollowHost(node *Inode) bool {
	return node.mayBeRenamedByHost() || s.mayBeHandedOver(node)
}

// updateBaseListing brings all entries of directory up to date.
func (s *Server) updateBaseListing(c *call, directory *Inode) error {
	return s.applyBaseQuery(c, baseQuery{node: directory, isListing: true})
}

func (s *Server) applyBaseQuery(c *call, query baseQuery) error {
	node := query.node
	if node.Base == nil || node.isUnlinked() && !node.Base.isOpen() {
		return nil
	}
	result, err := s.examineBase(c, query)
	if errors.Is(err, wire.GuestError(unix.EACCES)) && node.IsCreatedDirectory() {
		return nil // The host's directory may have the mode of an earlier one, or belong to another user.
	}
	if err != nil || result.isApplied {
		return err
	}
	if err := s.followHostRename(c, node, result); err != nil {
		return err
	}
	if node.Children != nil && !node.canRepresent(result.status) {
		if err := s.dropHandedOverDirectory(c, node); err != nil {
			return err
		}
	}
	switch isReference := node.Children == nil && len(node.Links) > 0 && node.getParent().Base == nil; {
	case node.canRepresent(result.status), isReference && !node.Base.isOpen() && result.status != nil && dirformat.IsRegular(result.status.Mode):
		s.tree.applyStatus(node, node.Base.getPath(), result.status)
	case node.Children != nil && node.isBaseOnly():
		// The kernel resolves the path again.
		return cmp.Or(s.dropBaseLinks(c, []*Link{node.Links[0]}), error(wire.GuestError(unix.ESTALE)))
	}
	if node.Children != nil {
		if err := s.mergeBaseEntries(c, query, result); err != nil {
			return err
		}
	}
	result.isApplied = true
	return nil
}

// mergeBaseEntries makes the base links of a directory agree with result, except where a later examination has confirmed one.
func (s *Server) mergeBaseEntries(c *call, query baseQuery, result *baseResult) error {
	directory := query.node
	if query.isListing {
		for _, entry := range slices.Collect(directory.Children.iterateAfter(0)) {
			if entry.Child != nil && s.mayFollowHost(entry.Child) && !entry.Child.isSameDirectory(result.entries[entry.Name]) {
				if err := ignoreGuestError(s.updateBaseAttributes(c, entry.Child)); err != nil {
					return err
				}
			}
		}
		if err := s.checkPublishedEntries(c, directory, result.entries); err != nil {
			return err
		}
	}
	var outdated []*Link
	checkEntry := func(entry *Link) {
		if entry != nil && entry.isBase && entry.baseSequence < result.sequence && !entry.Child.canRepresent(result.entries[entry.Name]) {
			outdated = append(outdated, entry)
		}
	}
	if checkEntry(directory.Children.ByName[query.name]); query.isListing {
		for entry := range directory.Children.iterateAfter(0) {
			checkEntry(entry)
		}
	}
	if err := s.dropBaseLinks(c, outdated); err != nil {
		return err
	}
	if err := s.retirePublishedWhiteouts(c, directory, result); err != nil {
		return err
	}
	s.evictBaseLinks()
	for _, name := range slices.Sorted(maps.Keys(result.entries)) {
		switch entry, status := directory.Children.ByName[name], result.entries[name]; {
		case status == nil || isRootsDirectory(directory, name):
		case entry == nil && !s.isHiddenEntry(directory, name, status, result):
			if !s.tree.hasCapacity() {
				return wire.GuestError(unix.ENOSPC)
			}
			endDelegation(directory)
			lastInode := s.tree.lastInode
			added := s.tree.addBaseLinkTo(cmp.Or(s.takeRenamedFile(status), s.tree.findKnownInode(status)), directory, name, status)
			if added.baseSequence = result.sequence; added.Child.number <= lastInode {
				s.announceBaseRename(added.Child)
			}
		case entry != nil && entry.isBase && entry.baseSequence < result.sequence:
			s.tree.applyStatus(entry.Child, path.Join(directory.Base.getPath(), name), status)
			entry.baseSequence = result.sequence
		}
	}
	return nil
}

// dropBaseLinks removes entries that the host no longer has, once no client caches the name of a directory among them.
func (s *Server) dropBaseLinks(c *call, entries []*Link) error {
	if slices.ContainsFunc(entries, func(entry *Link) bool { return entry.Child.Children != nil }) {
		if c.base.pendingCount > 0 {
			return errDeferred // A call is executed again once, so it waits for one kind of event at a time.
		}
		if err := prepareChange(c, &s.namespace); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		s.dropBaseLink(entry)
	}
	return nil
}

func (s *Server) dropBaseLink(entry *Link) {
	node := entry.Child
	if node.Children != nil {
		for _, child := range slices.Collect(node.Children.iterateAfter(0)) {
			s.dropBaseLink(child)
		}
		s.tree.lostDirectories.addDirectory(node)
	}
	s.removeBaseFileLink(entry)
	s.retainReplacedInode(node)
}

// evictBaseLinks keeps a walk through a large base from filling the tree. A file that is found again has another inode
// number. Directories stay, because a process may be in one.
func (s *Server) evictBaseLinks() {
	if s.tree.metadataBytes < max(maxBaseMetadataBytes, s.nextEvictionBytes) {
		return
	}
	for _, node := range s.tree.Inodes {
		if node.Children != nil || len(node.Links) != 1 || !node.Links[0].isBase || node.getParent().Base == nil || node.Base.isBusy || node.isOpen() {
			continue
		}
		s.tree.removeBaseLink(node.Links[0])
		s.deleteIfUnused(node)
	}
	s.nextEvictionBytes = s.tree.metadataBytes + dirformat.MaxMetadataBytes/8
}
