package jobfs

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// The output replaces a changed file, which separates it from the hard links that the tree lacks. So the first change of its contents
// searches the live bases for them. See journal/live-base.md.

// searchResult has the true paths of a file.
type searchResult struct {
	truePaths []string
	err       error
}

// changesContents reports whether request changes the contents of its inode, or leases the right to. An open is not considered.
func changesContents(request *jobfspb.Request) bool {
	change := request.GetSetAttributes()
	return !request.OneWay && (request.GetWrite() != nil || request.GetLeaseRanges() != nil || request.GetAllocate() > 0 || change != nil && change.Size != nil)
}

// prepareContentChange precedes a change of the contents of node.
func (s *Server) prepareContentChange(c *call, node *Inode) error {
	if err := s.requireName(c, node); err != nil {
		return err
	}
	return s.findHardLinks(c, node)
}

// findHardLinks adds the other names that node has in the live bases to the tree.
func (s *Server) findHardLinks(c *call, node *Inode) error {
	unseen := node.live.GetUnseenLinks()
	if unseen == nil {
		return nil
	}
	tops := s.tree.listBaseTops()
	truePaths, err := s.searchBase(c, livebase.Search{TruePath: string(unseen.File.Path), Inode: unseen.File.Inode, LinkCount: int(unseen.LinkCount)})
	if err != nil {
		return err
	}
	unreachedCount := unseen.LinkCount
	for _, truePath := range truePaths {
		// A hard link that a transfer has created must keep the old contents.
		isReached, err := true, error(nil)
		if !dirformat.IsTransferName(path.Base(truePath)) {
			_, isReached, err = s.lookUpTruePath(c, tops, truePath)
		}
		if errors.Is(err, errDeferred) && c.base.pendingCount == 0 {
			return err // It waits for a recall, and must not wait for anything else.
		}
		if isReached && unreachedCount > 0 {
			unreachedCount--
		}
	}
	if c.base.pendingCount > 0 {
		return errDeferred
	}
	node.updateLiveState(func(live *jobfspb.LiveState) { live.UnseenLinks, live.UnreachedLinkCount = nil, unreachedCount })
	return nil
}

// searchBase returns the result of search in the live bases for c, or errDeferred.
func (s *Server) searchBase(c *call, search livebase.Search) ([]string, error) {
	if result, isStarted := c.base.searches[search]; isStarted {
		return result.truePaths, convertBaseError(result.err)
	}
	if c.base.searches == nil {
		c.base.searches = map[livebase.Search]searchResult{}
	}
	directories := s.tree.listBaseTopPaths()
	c.base.searches[search] = searchResult{err: errDeferred}
	c.base.pendingCount++
	go func() {
		truePaths, err := s.config.Base.FindPaths(s.ctx, search, directories)
		s.mu.Lock()
		defer s.mu.Unlock()
		c.base.searches[search] = searchResult{truePaths, err}
		s.finishBaseTask(c)
	}()
	return nil, errDeferred
}

// listBaseTops returns the directories with a base whose parent has none. An inner one precedes an outer one.
func (t *Tree) listBaseTops() []*Inode {
	tops := slices.DeleteFunc(append([]*Inode{t.Inodes[dirformat.RootInode]}, t.nestedBases...), func(node *Inode) bool {
		return node.Base == nil || node.Children == nil || node.isUnlinked()
	})
	slices.SortStableFunc(tops, func(first, second *Inode) int { return len(second.Base.getPath()) - len(first.Base.getPath()) })
	return tops
}

func (t *Tree) listBaseTopPaths() (truePaths []string) {
	for _, top := range t.listBaseTops() {
		truePaths = append(truePaths, top.Base.getPath())
	}
	return truePaths
}

// lookUpTruePath adds the base links on the way to truePath, and returns its inode or nil. isReached means that the job has that entry, or has removed or replaced it.
func (s *Server) lookUpTruePath(c *call, tops []*Inode, truePath string) (node *Inode, isReached bool, err error) {
	index := slices.IndexFunc(tops, func(top *Inode) bool { return pathname.IsWithin(truePath, top.Base.getPath()) })
	if index < 0 {
		return nil, false, nil
	}
	node = tops[index]
	for name := range strings.FieldsFuncSeq(strings.TrimPrefix(truePath, node.Base.getPath()), func(character rune) bool { return character == '/' }) {
		if node.Children == nil || node.Base == nil {
			return nil, node.Children == nil, nil
		} else if err := s.updateBaseEntry(c, node, name); err != nil {
			return nil, false, err
		}
		entry := node.Children.ByName[name]
		if entry == nil {
			return nil, true, nil
		}
		node = entry.Child
	}
	return node, true, nil
}
