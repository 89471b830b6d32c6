package jobfs

import "github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"

// Only stored jobs of the third release have followers.
//
// A follower is a hard link that stands for the user's symbolic link to a file in a linked directory. It gets each
// file that takes that file's name. Unlike a symbolic link, it does not depend on the directory's name in the job.

func (t *Tree) addFollower(follower *Link, followed dirformat.EntryKey) {
	if t.followers == nil {
		t.followers = map[uint64]map[string][]*Link{}
	}
	if t.followers[followed.Directory] == nil {
		t.followers[followed.Directory] = map[string][]*Link{}
	}
	follower.followed, t.followers[followed.Directory][followed.Name] = &followed, append(t.followers[followed.Directory][followed.Name], follower)
}

// appendFollowerInodes appends the inodes that updateFollowers changes.
func (t *Tree) appendFollowerInodes(parent *Inode, name []byte, nodes ...*Inode) []*Inode {
	for _, follower := range t.followers[parent.number][string(name)] {
		if follower.Child != nil {
			nodes = append(nodes, follower.Parent, follower.Child)
		}
	}
	return nodes
}

// updateFollowers follows a change of the entry called name in parent.
func (s *Server) updateFollowers(parent *Inode, name []byte, now int64) {
	for _, follower := range s.tree.followers[parent.number][string(name)] {
		current, previous, followed := parent.Children.ByName[string(name)], follower.Child, follower.followed
		if current != nil && followed != nil && previous != nil && previous != current.Child && dirformat.IsRegular(current.Child.Mode) {
			s.tree.replaceChild(follower, current.Child, now)
			follower.followed = followed
			s.retainReplacedInode(previous)
		}
	}
}

// IsCurrentFollower reports whether entry's file is also at the path that it followed in the input.
func (t *Tree) IsCurrentFollower(entry *Link) bool {
	if entry.followed == nil {
		return false
	}
	directory := t.Inodes[entry.followed.Directory]
	if directory == nil || directory.Children == nil {
		return false
	}
	if followed := directory.Children.ByName[entry.followed.Name]; followed == nil || followed == entry || followed.Child != entry.Child {
		return false
	}
	for len(directory.Links) > 0 && directory.Links[0].IsInput {
		directory = directory.getParent()
	}
	return directory.number == dirformat.RootInode
}
