package jobfs

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// An open for writing copies nothing, so the host can take the last name of a file that the job is about to change. The output
// has only files with names. So such a file is lost until it is found under another name, and no change is applied to a lost file.
// See journal/lost-files.md.

// divertedSuffix is appended to the name of a lost file whose path is taken.
const divertedSuffix = ".job-output"

// removeBaseFileLink is removeBaseLink for an entry that the host no longer has.
func (s *Server) removeBaseFileLink(entry *Link) {
	node := entry.Child
	if dirformat.IsRegular(node.Mode) && node.Base != nil && len(node.Links) == 1 {
		node.updateLiveState(func(live *jobfspb.LiveState) {
			live.LostName = &jobfspb.LostName{JobPath: []byte(entry.getJobPath()), File: node.Base.reference}
		})
	}
	if node.isOpen() || len(node.Links) > 1 {
		// A client that has cached the entry would otherwise use it once the inode has another name.
		for _, cached := range []*Inode{entry.Parent, node} {
			recallLeases(cached, func(*session, heldLease) bool { return true })
		}
	}
	s.tree.removeBaseLink(entry)
}

func (n *Inode) isOpen() bool {
	return n.sharing != nil && len(n.sharing.opens)+len(n.sharing.inheritedRanks) > 0
}

func (n *Inode) isLostFile() bool { return n.live.GetLostName() != nil }

// clearLostName follows the linking of n.
func (n *Inode) clearLostName() {
	if n.isLostFile() {
		n.updateLiveState(func(live *jobfspb.LiveState) { live.LostName = nil })
	}
}

// holdOpenedFile makes file the open base file of node.
func (s *Server) holdOpenedFile(node *Inode, file livebase.File) {
	node.Base.file, s.openBaseFiles[node] = file.File, struct{}{}
	s.openBaseIdentities[baseIdentity{file.Status.Inode, file.Status.BirthTime}] = node
}

// takeRenamedFile returns the inode, without a link, that a rank has open for the file with status, which has only one name. It may return nil.
func (s *Server) takeRenamedFile(status *livebase.Status) *Inode {
	node := s.openBaseIdentities[baseIdentity{status.Inode, status.BirthTime}]
	if node == nil || !node.Base.isOpen() || status.BirthTime == 0 || status.LinkCount != 1 || !node.canRepresent(status) ||
		node.isUnlinked() && !node.isLostFile() || slices.ContainsFunc(node.Links, func(entry *Link) bool { return entry.Parent.Base == nil }) {
		return nil
	}
	for _, entry := range slices.Clone(node.Links) {
		s.removeBaseFileLink(entry)
	}
	return node
}

// requireName precedes a change of node. It returns nil once node has a name that the output will write, or the job has removed it.
func (s *Server) requireName(c *call, node *Inode) error {
	if node.Base.isOpen() || node.hasSeveralBaseLinks() {
		if err := s.updateBaseLinks(c, node); err != nil {
			return err
		}
	}
	switch {
	case !node.isLostFile():
		return nil
	case !node.isOpen():
		return wire.GuestError(unix.ESTALE) // The kernel resolves the path again.
	}
	lost := node.live.LostName
	parent, name, err := s.findRenamedFile(c, lost.File)
	if err != nil || !node.isLostFile() {
		return err
	}
	hasPath := parent != nil
	if !hasPath {
		if parent, hasPath, err = s.lookUpNearestDirectory(c, string(lost.JobPath)); err != nil || !node.isLostFile() {
			return err
		}
		name = path.Base(string(lost.JobPath))
	}
	if err := s.copyFromBase(c, node); err != nil {
		return err
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	existing := parent.Children.ByName[name]
	// The job may have written or removed another version at the path.
	isFree := existing == nil && parent.Children.Whiteouts[name] == nil || existing != nil && existing.isBase && existing.Child.Children == nil
	changed := []*Inode{parent, node}
	if existing != nil {
		changed = append(changed, existing.Child) // A lease on a file keeps its name cached, and the host still has that file.
	}
	if err := prepareChange(c, changed...); err != nil {
		return err
	}
	if hasPath && isFree {
		s.linkLostFile(node, parent, name)
	} else {
		s.divertLostFile(node, parent, name)
	}
	return nil
}

func (n *Inode) hasSeveralBaseLinks() bool { return n.Base != nil && len(n.Links) > 1 }

// updateBaseLinks precedes the import of node, which would bring back the names that the host has removed since their last lookups.
func (s *Server) updateBaseLinks(c *call, node *Inode) error {
	for _, entry := range slices.Clone(node.Links) {
		if entry.Child == nil {
			continue
		}
		if err := ignoreGuestError(s.updateBaseEntry(c, entry.Parent, entry.Name)); err != nil {
			return err
		}
	}
	return nil
}

// selectUserPath returns the first of truePaths that is not the name which an NFS client gives to a removed file while it is open, or "".
func selectUserPath(truePaths []string) string {
	if index := slices.IndexFunc(truePaths, func(truePath string) bool { return !strings.HasPrefix(path.Base(truePath), ".nfs") }); index >= 0 {
		return truePaths[index]
	}
	return ""
}

// findRenamedFile returns the parent and the name that the live bases now have for file, or nil.
func (s *Server) findRenamedFile(c *call, file *jobfspb.BaseReference) (parent *Inode, name string, err error) {
	if file.BirthTime == 0 {
		return nil, "", nil
	}
	tops := s.tree.listBaseTops()
	truePaths, err := s.searchBase(c, livebase.NewMoveSearch(file))
	truePath := selectUserPath(truePaths)
	if err != nil || truePath == "" {
		return nil, "", ignoreGuestError(err)
	}
	if parent, _, err = s.lookUpTruePath(c, tops, path.Dir(truePath)); err != nil || parent == nil || parent.Children == nil || parent.Base == nil {
		return nil, "", ignoreGuestError(err)
	}
	if err := ignoreGuestError(s.updateBaseEntry(c, parent, path.Base(truePath))); err != nil || parent.isUnlinked() {
		return nil, "", err
	}
	return parent, path.Base(truePath), nil
}

// lookUpNearestDirectory returns the last directory on the way to jobPath, and whether that is its parent.
func (s *Server) lookUpNearestDirectory(c *call, jobPath string) (directory *Inode, isParent bool, err error) {
	directory = s.tree.Inodes[dirformat.RootInode]
	for {
		name, rest, hasRest := strings.Cut(jobPath, "/")
		if err := ignoreGuestError(s.updateBaseEntry(c, directory, name)); err != nil {
			return nil, false, err
		}
		if directory.isUnlinked() {
			return s.tree.Inodes[dirformat.RootInode], false, nil
		}
		entry := directory.Children.ByName[name]
		if !hasRest || entry == nil || entry.Child.Children == nil {
			return directory, !hasRest, nil
		}
		directory, jobPath = entry.Child, rest
	}
}

// linkLostFile makes node, which has been copied, the input at name. If the base has another version there, the output keeps both and reports a conflict.
func (s *Server) linkLostFile(node, parent *Inode, name string) {
	if existing := parent.Children.ByName[name]; existing != nil {
		s.dropBaseLink(existing)
	}
	s.tree.importLink(s.tree.insertBaseLink(parent, name, node), node.describeVersion())
}

// divertLostFile gives node an unused name that begins with name. The output has a warning for it.
func (s *Server) divertLostFile(node, parent *Inode, name string) {
	var newName string
	for index, suffix := 2, divertedSuffix; newName == "" || parent.Children.ByName[newName] != nil; index, suffix = index+1, fmt.Sprint(divertedSuffix, "-", index) {
		newName = name[:min(len(name), dirformat.MaxNameLength-len(suffix))] + suffix
	}
	node.updateLiveState(func(live *jobfspb.LiveState) { live.DivertedPath, live.LostName = live.LostName.JobPath, nil })
	s.tree.beginEntryChange(parent, newName)
	s.tree.addLink(parent, newName, node, time.Now().UnixNano())
	s.recordNewName(parent, []byte(newName))
}

// openRenamedFile opens the file that node stands for, if the live bases have it under any name. Otherwise it returns ENOENT.
func (s *Server) openRenamedFile(ctx context.Context, node *Inode) (livebase.File, error) {
	search := livebase.NewMoveSearch(node.Base.reference)
	if search.AllowsCache = true; search.BirthTime == 0 || node.isUnlinked() && !node.isLostFile() {
		return livebase.File{}, unix.ENOENT
	}
	truePaths, err := s.config.Base.FindPaths(ctx, search, s.tree.listBaseTopPaths())
	if truePath := selectUserPath(truePaths); truePath != "" {
		return s.config.Base.Open(ctx, truePath)
	}
	return livebase.File{}, cmp.Or(err, error(unix.ENOENT))
}
