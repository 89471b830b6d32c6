package jobfs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// When the host renames a directory in which the job has changed something, the server moves it to the new path together with those changes
// and their inputs. It does so at the first examination that misses the directory. See journal/live-base.md.

// listEntriesInBases returns those of a manifest's entries whose directory has a base.
func listEntriesInBases(entries []*jobfspb.Entry) (selected []*jobfspb.Entry) {
	hasBase := map[string]bool{}
	for _, entry := range entries {
		if hasBase[path.Dir(string(entry.Path))] {
			selected = append(selected, entry)
		}
		if len(entry.BasePath) > 0 {
			hasBase[string(entry.Path)] = true
		}
	}
	return selected
}

// mayBeRenamedByHost reports whether n is a directory of the job's state below a root, which the server has seen in the base.
// Without a birth time, a new directory with its inode number would pass for it.
func (n *Inode) mayBeRenamedByHost() bool {
	return n.Children != nil && n.Base != nil && n.Base.reference.BirthTime != 0 && len(n.Links) > 0 && !n.Links[0].isBase && n.getParent().Base != nil
}

// isSameDirectory reports whether status, which may be nil, is that of the directory that n was last seen as.
func (n *Inode) isSameDirectory(status *livebase.Status) bool {
	return status != nil && livebase.IsSameFile(n.Base.reference, status)
}

// recordSeenPublication notes that the publications up to sequence have written into directory n before any rename by the host.
func (n *Inode) recordSeenPublication(sequence uint64) {
	if sequence > n.live.GetSeenPublication() {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.SeenPublication = sequence })
	}
}

// identifyDirectories examines directories into which a publication has written, so that the server recognizes them after a rename.
func (s *Server) identifyDirectories(directories map[*Inode]*baseState) {
	publication := s.publication.published
	for node, base := range directories {
		truePath := base.getPath()
		go func() {
			_ = s.config.Base.Revalidate(s.ctx, "/", truePath) // Without it, the directory is identified at its next use.
			statuses, err := s.config.Base.Stat(s.ctx, truePath)
			s.mu.Lock()
			defer s.mu.Unlock()
			if err != nil || node.Base != base || !node.canRepresent(statuses[0]) {
				return
			}
			if base.reference.Inode == 0 {
				base.reference, node.record = &jobfspb.BaseReference{Path: base.reference.Path, Inode: statuses[0].Inode, BirthTime: statuses[0].BirthTime}, nil
			}
			if node.isSameDirectory(statuses[0]) {
				node.recordSeenPublication(publication)
			}
		}()
	}
}

// followHostRename returns nil if node stays at its path. Otherwise c is deferred, or must resolve its path again. result is an examination of node.
func (s *Server) followHostRename(c *call, node *Inode, result *baseResult) error {
	if !node.mayBeRenamedByHost() {
		return nil
	}
	base := node.Base
	if node.isSameDirectory(result.status) {
		node.recordSeenPublication(result.publication)
		return nil
	}
	// The host may have renamed an ancestor.
	if err := s.updateBaseAttributes(c, node.getParent()); err != nil {
		return err
	}
	parent, name, err := s.findRenamedDirectory(c, node)
	if errors.Is(err, ErrBaseChanged) && len(c.base.movingDirectories) == 0 {
		return cmp.Or(s.dropHandedOverDirectory(c, node), err)
	} else if err != nil {
		return err
	}
	if parent == nil {
		if err := s.dropHandedOverDirectory(c, node); err != nil {
			return err
		}
		// The directory was removed, so the job's stands for the next one at its path.
		base.reference, base.wasRemoved, node.record = &jobfspb.BaseReference{Path: base.reference.Path}, true, nil
		return nil
	}
	// The job may have removed or renamed the directory under its new name.
	if !node.canMoveTo(parent, name) || slices.Contains(parent.Children.Whiteouts[name].GetFingerprints(), ComputeVersionFingerprint(node.describeVersion())) {
		return cmp.Or(s.dropHandedOverDirectory(c, node), newBothPathsError(node, path.Join(parent.Base.getPath(), name)))
	}
	// A publication after the rename would have created the old path again.
	old, err := s.examineBase(c, baseQuery{node: node.getParent(), name: node.Links[0].Name, publishedSequence: s.publication.published, bypassesCache: true})
	if c.base.pendingCount > 0 {
		return errDeferred
	} else if err == nil && old.entries[node.Links[0].Name] == nil {
		node.recordSeenPublication(old.publication)
	}
	published := s.listPublishedEntriesIn(node)
	changed := node.appendDirectories([]*Inode{node.getParent(), parent, &s.namespace})
	for _, entry := range published {
		changed = append(changed, entry.Child)
	}
	if err := prepareChange(c, changed...); err != nil {
		return err
	}
	// The move publishes the directory again, which must not bring back the files that a consumer has deleted.
	for _, entry := range published {
		s.supersedeEntry(entry)
	}
	oldPath := node.GetJobPath()
	s.moveDirectory(node, parent, name)
	s.tree.recordDirectoryMove(oldPath, node)
	s.announceBaseRename(node)
	if request := c.request; c.node != nil && node.contains(c.node) && (request.GetLookup() != nil || fsclient.ChangesNames(request)) {
		return wire.GuestError(unix.ESTALE) // The client may have cached the old name.
	}
	_, err = s.examineBase(c, baseQuery{node: node})
	return err
}

func newBothPathsError(directory *Inode, newPath string) error {
	return fmt.Errorf("%w: %s was renamed to %s while the job ran, and the job has changed files under both paths", ErrBaseChanged, directory.Base.getPath(), newPath)
}

// findRenamedDirectory returns the parent and the name that the live bases now have for node, or nil. It does not look for a
// directory that leads to the home directory or to the working directory, which keep their paths, nor for a private one.
func (s *Server) findRenamedDirectory(c *call, node *Inode) (parent *Inode, name string, err error) {
	jobPath, reference, tops := node.GetJobPath(), node.Base.reference, s.tree.listBaseTops()
	if s.isPrivatePath(jobPath) || slices.ContainsFunc(s.uploadedBaseInputs, func(input *jobfspb.Entry) bool {
		return isAtOrBelow(string(input.Path), jobPath) && (input.HasPrivateDotFiles || dirformat.IsDirectory(input.Mode) && len(input.BasePath) == 0)
	}) {
		return nil, "", nil
	}
	truePaths, err := s.searchBase(c, livebase.NewMoveSearch(reference))
	if err != nil || len(truePaths) == 0 || truePaths[0] == node.Base.getPath() {
		return nil, "", err
	}
	// The new path may lead through the old one.
	if slices.Contains(c.base.movingDirectories, node) {
		return nil, "", newBothPathsError(node, truePaths[0])
	}
	c.base.movingDirectories = append(c.base.movingDirectories, node)
	parent, _, err = s.lookUpTruePath(c, tops, path.Dir(truePaths[0]))
	c.base.movingDirectories = c.base.movingDirectories[:len(c.base.movingDirectories)-1]
	if name = path.Base(truePaths[0]); err != nil || parent == nil || parent.Children == nil || parent.Base == nil || s.isPrivatePath(path.Join(parent.GetJobPath(), name)) {
		return nil, "", err
	}
	result, err := s.examineBase(c, baseQuery{node: parent, name: name, bypassesCache: true})
	if err != nil || !node.isSameDirectory(result.entries[name]) {
		return nil, "", err
	}
	return parent, name, nil
}

// listPublishedEntriesIn returns the files at any depth in directory that were published before the host renamed it.
func (s *Server) listPublishedEntriesIn(directory *Inode) (entries []*Link) {
	for _, inner := range directory.appendDirectories(nil) {
		for entry := range inner.Children.iterateAfter(0) {
			if node := entry.Child; node.mayBeSuperseded() && node.sharing.recallCount == 0 && len(node.Links) == 1 {
				if sequence := s.findPublishedSequence(entry); sequence > 0 && sequence <= directory.live.GetSeenPublication() {
					entries = append(entries, entry)
				}
			}
		}
	}
	return entries
}

// canMoveTo is false if the job has state at name in parent, or parent is in directory n.
func (n *Inode) canMoveTo(parent *Inode, name string) bool {
	target := parent.Children.ByName[name]
	return (target == nil || target.isBase) && !n.contains(parent)
}

// recordDirectoryMove follows moveDirectory, and lets the next transfer find its earlier output in directory.
func (t *Tree) recordDirectoryMove(oldJobPath string, directory *Inode) {
	t.directoryMoves = append(slices.Clip(t.directoryMoves), &jobfspb.DirectoryMove{OldPath: []byte(oldJobPath), NewPath: []byte(directory.GetJobPath())})
}

// moveDirectory gives node another path as if the job had always found it there.
func (s *Server) moveDirectory(node, parent *Inode, name string) {
	if target := parent.Children.ByName[name]; target != nil {
		s.dropBaseLink(target)
	}
	t, previous := s.tree, node.Links[0]
	oldJobPath, oldTruePath, newTruePath := node.GetJobPath(), node.Base.getPath(), path.Join(parent.Base.getPath(), name)
	if whiteout := previous.Parent.Children.Whiteouts[previous.Name]; whiteout != nil {
		t.removeWhiteout(previous.Parent, previous.Name)
		t.AddWhiteout(parent, &jobfspb.Whiteout{Name: []byte(name), Fingerprints: whiteout.Fingerprints, Children: whiteout.Children, EmptyDirectoryTimes: whiteout.EmptyDirectoryTimes})
	}
	t.removeBaseLink(previous)
	t.importDirectory(parent)
	parent.Children.lastCookie++
	t.insertLink(&Link{Parent: parent, Child: node, Name: name, cookie: parent.Children.lastCookie, IsInput: previous.IsInput})
	parent.record = nil

	s.recordNewName(parent, []byte(name))
	t.moveBaseInputs(s.uploadedBaseInputs, oldJobPath, node.GetJobPath())
	t.moveUndoneChanges(oldJobPath, node.GetJobPath())

	moveReference := func(reference *jobfspb.BaseReference) *jobfspb.BaseReference {
		moved := proto.CloneOf(reference)
		truePath, _ := dirformat.ReplacePathPrefix(string(moved.Path), oldTruePath, newTruePath)
		moved.Path = []byte(truePath)
		return moved
	}
	for _, directory := range node.appendDirectories(nil) {
		if directory.record = nil; directory.Base != nil {
			directory.Base = &baseState{reference: moveReference(directory.Base.reference)}
		}
		for entry := range directory.Children.iterateAfter(0) {
			if file := entry.Child; file.Children == nil && file.Base != nil {
				file.Base.reference, file.record = moveReference(file.Base.reference), nil
			}
		}
	}
}

// moveBaseInputs moves the inputs at and below oldTop, including those of uploads, which cannot be deleted.
func (t *Tree) moveBaseInputs(uploads []*jobfspb.Entry, oldTop, newTop string) {
	var movedInputs []*jobfspb.Entry
	oldPaths := map[string]bool{}
	for _, input := range slices.Concat(uploads, t.baseInputs) {
		if newPath, isBelow := dirformat.ReplacePathPrefix(string(input.Path), oldTop, newTop); isBelow {
			moved := proto.CloneOf(input)
			moved.Path, moved.BasePath, oldPaths[string(input.Path)] = []byte(newPath), nil, true
			movedInputs = append(movedInputs, moved)
		}
	}
	// If the directory returns, its superseded tails must not count twice.
	t.baseInputs = slices.DeleteFunc(slices.Clone(t.baseInputs), func(input *jobfspb.Entry) bool {
		if oldPaths[string(input.Path)] {
			t.metadataBytes -= dirformat.LinkCostBytes + len(input.Path)
		}
		return oldPaths[string(input.Path)]
	})
	for _, input := range movedInputs {
		t.addBaseInput(input)
	}
	for _, oldPath := range slices.Sorted(maps.Keys(oldPaths)) {
		t.addBaseInput(&jobfspb.Entry{Path: []byte(oldPath), IsSuperseded: true})
	}
}
