package jobfs

import (
	"errors"
	"path"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// A directory that vanishes from a live base may have been renamed, and a process may be in it. It keeps its inode number if it is found
// under another name, and a request for that number makes the server search for the name.

// maxLostDirectoryCount bounds lostDirectories.
const maxLostDirectoryCount = 1 << 16

// baseIdentity is the same for all names of a file in a live base.
type baseIdentity struct {
	inode     uint64
	birthTime int64
}

// lostDirectories has the directories whose base links were dropped. The zero value is empty.
type lostDirectories struct {
	references map[uint64]*jobfspb.BaseReference // by inode number in the tree
	numbers    map[baseIdentity]uint64
}

func (l *lostDirectories) addDirectory(node *Inode) {
	if l.references == nil || len(l.numbers) >= maxLostDirectoryCount {
		*l = lostDirectories{map[uint64]*jobfspb.BaseReference{}, map[baseIdentity]uint64{}}
	}
	if reference := node.Base.reference; reference.Inode != 0 {
		l.references[node.number], l.numbers[baseIdentity{reference.Inode, reference.BirthTime}] = reference, node.number
	}
}

// takeLostDirectory returns the inode, without a link, that stood for the directory with status, or nil.
func (t *Tree) takeLostDirectory(status *livebase.Status) *Inode {
	identity := baseIdentity{status.Inode, status.BirthTime}
	number := t.lostDirectories.numbers[identity]
	if number == 0 || status.Mode&unix.S_IFMT != unix.S_IFDIR {
		return nil
	}
	delete(t.lostDirectories.numbers, identity)
	delete(t.lostDirectories.references, number)
	node := t.Inodes[number]
	if node == nil {
		node = t.createNumberedInode(number, status.Mode, nil, 0)
	}
	node.Base = &baseState{}
	return node
}

// dispatchWithLostDirectories is dispatchInodeCall, after a search for the lost directories that c names.
func (s *Server) dispatchWithLostDirectories(c *call) error {
	for _, number := range []uint64{c.request.Inode, c.request.GetRename().GetNewDirectory()} {
		if reference := s.tree.lostDirectories.references[number]; reference != nil && !c.request.OneWay {
			if err := s.findLostDirectory(c, number, reference); err != nil {
				return err
			}
			c.node = s.tree.Inodes[c.request.Inode]
		}
	}
	wasLinked := c.node != nil && !c.node.isUnlinked()
	err := s.dispatchInodeCall(c)
	// The kernel repeats other calls after ESTALE.
	if wasLinked && c.request.GetReadDirectory() != nil && errors.Is(err, wire.GuestError(unix.ESTALE)) && c.node.isUnlinked() {
		return s.dispatchWithLostDirectories(c)
	}
	return err
}

// findLostDirectory links the directory with number at its new path, if the live bases have one. Otherwise it counts as removed from then on.
func (s *Server) findLostDirectory(c *call, number uint64, reference *jobfspb.BaseReference) error {
	tops := s.tree.listBaseTops()
	truePaths, err := s.searchBase(c, livebase.NewMoveSearch(reference))
	if err != nil {
		return err
	}
	for _, truePath := range truePaths {
		parent, _, err := s.lookUpTruePath(c, tops, path.Dir(truePath))
		if err != nil {
			return err
		} else if parent == nil || parent.Children == nil || parent.Base == nil {
			continue
		}
		// A lookup that preceded the loss has given the directory a second number.
		if entry := parent.Children.ByName[path.Base(truePath)]; entry != nil && entry.isBase && entry.Child.Base.reference.Inode == reference.Inode {
			if err := s.dropBaseLinks(c, []*Link{entry}); err != nil {
				return err
			}
			s.tree.lostDirectories.numbers[baseIdentity{reference.Inode, reference.BirthTime}] = number
			delete(c.base.byQuery, baseQuery{node: parent, name: entry.Name})
		}
		if err := s.updateBaseEntry(c, parent, path.Base(truePath)); err != nil {
			return err
		}
	}
	delete(s.tree.lostDirectories.references, number)
	return nil
}

// announceBaseRename tells every mount the new path of a lost directory. No call waits for that, because its process may hold the kernel's lock of a parent.
func (s *Server) announceBaseRename(node *Inode) {
	s.announceRename(&call{request: &jobfspb.Request{OneWay: true}, response: &jobfspb.Response{}, isApplied: true}, node)
}
