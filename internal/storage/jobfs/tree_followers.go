package jobfs

import "github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"

// Only stored jobs of the third release have followers.
//
// A follower is a hard link that stands for the user's symbolic link to a file in a linked directory. It gets each
// file that takes that file's name. Unlike a symbolic link, it does not depend on the directory's name in the job.

func (t *tree) addFollower(follower *link, followed entryKey) {
	if t.followers == nil {
		t.followers = map[uint64]map[string][]*link{}
	}
	if t.followers[followed.directory] == nil {
		t.followers[followed.directory] = map[string][]*link{}
	}
	follower.followed, t.followers[followed.directory][followed.name] = &followed, append(t.followers[followed.directory][followed.name], follower)
}

// appendFollowerInodes appends the inodes that updateFollowers changes.
func (t *tree) appendFollowerInodes(parent *inode, name []byte, nodes ...*inode) []*inode {
	for _, follower := range t.followers[parent.number][string(name)] {
		if follower.child != nil {
			nodes = append(nodes, follower.parent, follower.child)
		}
	}
	return nodes
}

// updateFollowers follows a change of the entry called name in parent.
func (s *Server) updateFollowers(parent *inode, name []byte, now int64) {
	for _, follower := range s.tree.followers[parent.number][string(name)] {
		current, previous, followed := parent.children.byName[string(name)], follower.child, follower.followed
		if current != nil && followed != nil && previous != nil && previous != current.child && dirformat.IsRegular(current.child.mode) {
			s.tree.replaceChild(follower, current.child, now)
			follower.followed = followed
			s.retainReplacedInode(previous)
		}
	}
}

// isCurrentFollower reports whether entry's file is also at the path that it followed in the input.
func (t *tree) isCurrentFollower(entry *link) bool {
	if entry.followed == nil {
		return false
	}
	directory := t.inodes[entry.followed.directory]
	if directory == nil || directory.children == nil {
		return false
	}
	if followed := directory.children.byName[entry.followed.name]; followed == nil || followed == entry || followed.child != entry.child {
		return false
	}
	for len(directory.links) > 0 && directory.links[0].isInput {
		directory = directory.getParent()
	}
	return directory.number == rootInode
}
