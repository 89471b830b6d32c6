package jobfs

import (
	"context"
	"path"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The rolled-back run may have followed the host's rename of a directory that the checkpoint knows. The undone changes then have the new path,
// so the resume moves the directory there before it lists them. If the host has reversed the rename, it moves both back. See journal/repeated-resumes.md.

// replayedMove is a directory that a resume has moved, with its entry in the checkpoint.
type replayedMove struct {
	directory, oldParent *Inode
	oldName              string
}

// indexBaseDirectories returns the directories of live bases that are part of the job's state, or that it has removed, by job path.
func (t *Tree) indexBaseDirectories() map[string]*jobfspb.Entry {
	directories := map[string]*jobfspb.Entry{}
	for _, input := range t.baseInputs {
		if delete(directories, string(input.Path)); dirformat.IsDirectory(input.Mode) {
			directories[string(input.Path)] = input
		}
	}
	// Some have no input, or one from before they were identified.
	for _, node := range t.Inodes[dirformat.RootInode].appendDirectories(nil) {
		if node.mayBeRenamedByHost() {
			directories[node.GetJobPath()] = node.describeVersion()
		}
	}
	return directories
}

// listIdentifiedDirectories returns the directories below roots that the server has seen in the base. An outdated base link
// can have the identity of another entry, so it returns for each the one with state of the job, or else the newest.
func (t *Tree) listIdentifiedDirectories() []*Inode {
	directories, byIdentity := t.Inodes[dirformat.RootInode].appendDirectories(nil)[1:], map[uint64]*Inode{}
	for _, node := range directories {
		if node.Base.getReference().GetBirthTime() == 0 || node.getParent().Base == nil {
			continue
		}
		identity := node.describeVersion().BaseIdentity
		if other := byIdentity[identity]; other == nil || other.isBaseOnly() && (!node.isBaseOnly() || node.number > other.number) {
			byIdentity[identity] = node
		}
	}
	return slices.DeleteFunc(directories, func(node *Inode) bool { return byIdentity[node.describeVersion().BaseIdentity] != node })
}

// isDirectoryAt reports whether the base has the directory that node was last seen as at truePath.
func (s *Server) isDirectoryAt(ctx context.Context, node *Inode, truePath string) bool {
	statuses, err := s.config.Base.Stat(ctx, truePath)
	return err == nil && node.isSameDirectory(statuses[0])
}

// replayHostRenames moves the directories of the tree to the paths that they have in later.
func (s *Server) replayHostRenames(ctx context.Context, later *Tree) (moves []replayedMove, err error) {
	laterDirectories, laterPaths := later.indexBaseDirectories(), map[uint64][]string{}
	for jobPath, version := range laterDirectories {
		laterPaths[version.BaseIdentity] = append(laterPaths[version.BaseIdentity], jobPath)
	}
	var pending []*Inode
	newPaths := map[*Inode]string{}
	for _, node := range s.tree.listIdentifiedDirectories() {
		jobPaths := laterPaths[node.describeVersion().BaseIdentity]
		if len(jobPaths) == 0 || slices.Contains(jobPaths, node.GetJobPath()) {
			continue
		}
		// A bind mount shows a directory at two paths without any rename.
		newPath := slices.Min(jobPaths)
		if moved := later.FindDirectory(newPath); moved == nil || moved.Base == nil || !s.isDirectoryAt(ctx, node, node.Base.getPath()) || !s.isDirectoryAt(ctx, node, moved.Base.getPath()) {
			pending, newPaths[node] = append(pending, node), newPath
			s.tree.importDirectory(node)
		}
	}
	// A move may need another one to vacate its path, or to bring an ancestor of that.
	tryMove := func(node *Inode) bool {
		newPath := newPaths[node]
		if node.GetJobPath() != newPath {
			for ancestor := path.Dir(newPath); ancestor != "."; ancestor = path.Dir(ancestor) {
				if slices.ContainsFunc(pending, func(other *Inode) bool { return newPaths[other] == ancestor }) {
					return false
				}
			}
			move := replayedMove{node, node.getParent(), node.Links[0].Name}
			if !s.tryMoveDirectory(node, s.tree.addBaseDirectory(path.Dir(newPath), laterDirectories), path.Base(newPath)) {
				return false
			}
			moves = append(moves, move)
		}
		return true
	}
	for len(pending) > 0 {
		index := slices.IndexFunc(pending, tryMove)
		if index < 0 {
			return nil, newBothPathsError(pending[0], dirformat.GetTruePath("", newPaths[pending[0]]))
		}
		pending = slices.Delete(pending, index, index+1)
	}
	s.tree.directoryMoves = later.directoryMoves
	return moves, nil
}

// addBaseDirectory returns the directory at jobPath, or nil. It adds the missing base links on the way, with the attributes in versions.
func (t *Tree) addBaseDirectory(jobPath string, versions map[string]*jobfspb.Entry) *Inode {
	if jobPath != "." && t.FindLink(jobPath) == nil && versions[jobPath] != nil {
		if parent := t.addBaseDirectory(path.Dir(jobPath), versions); parent != nil && parent.Base != nil {
			t.AddBaseLink(parent, path.Base(jobPath), describeInputStatus(versions[jobPath]))
		}
	}
	return t.FindDirectory(jobPath)
}

// tryMoveDirectory returns false if parent, which may be nil, cannot take directory under name.
func (s *Server) tryMoveDirectory(directory, parent *Inode, name string) bool {
	if parent == nil || parent.Base == nil || !directory.canMoveTo(parent, name) {
		return false
	}
	s.moveDirectory(directory, parent, name)
	return true
}

// reverseReplayedMoves moves each directory back, together with its undone changes, if the base has it at its path in the checkpoint.
func (s *Server) reverseReplayedMoves(ctx context.Context, moves []replayedMove) {
	for _, move := range slices.Backward(moves) {
		laterPath := move.directory.GetJobPath()
		if s.isDirectoryAt(ctx, move.directory, path.Join(move.oldParent.Base.getPath(), move.oldName)) && s.tryMoveDirectory(move.directory, move.oldParent, move.oldName) {
			s.tree.recordDirectoryMove(laterPath, move.directory)
		}
	}
}
