package jobfs

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// AddWhiteout extends the whiteout that directory has for the same name.
func (t *Tree) AddWhiteout(directory *Inode, added *jobfspb.Whiteout) {
	children, name := directory.Children, string(added.Name)
	if children.Whiteouts == nil {
		children.Whiteouts = map[string]*jobfspb.Whiteout{}
	}
	joined := JoinWhiteouts(children.Whiteouts[name], added)
	t.metadataBytes += computeWhiteoutCost(joined) - computeWhiteoutCost(children.Whiteouts[name])
	children.Whiteouts[name], directory.record = joined, nil
}

func (t *Tree) removeWhiteout(directory *Inode, name string) {
	t.metadataBytes -= computeWhiteoutCost(directory.Children.Whiteouts[name])
	delete(directory.Children.Whiteouts, name)
	directory.record = nil
}

func (t *Tree) clearWhiteouts(node *Inode) {
	if node.Children != nil {
		for name := range node.Children.Whiteouts {
			t.removeWhiteout(node, name)
		}
	}
}

// computeWhiteoutCost returns what whiteout, which may be nil, counts against dirformat.MaxMetadataBytes.
func computeWhiteoutCost(whiteout *jobfspb.Whiteout) int {
	if whiteout == nil {
		return 0
	}
	byteCount := dirformat.LinkCostBytes + len(whiteout.Name)
	for _, child := range whiteout.Children {
		byteCount += computeWhiteoutCost(child)
	}
	return byteCount
}

// JoinWhiteouts returns one that hides what either does. Both may be nil.
func JoinWhiteouts(a, b *jobfspb.Whiteout) *jobfspb.Whiteout {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	fingerprints := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Fingerprints, b.Fingerprints))))
	return &jobfspb.Whiteout{Name: b.Name, Fingerprints: fingerprints, OwnTimes: joinTimes(a.OwnTimes, b.OwnTimes), Children: joinWhiteoutLists(a.Children, b.Children)}
}

// joinWhiteoutLists returns one whiteout for each name in the lists, sorted by name.
func joinWhiteoutLists(a, b []*jobfspb.Whiteout) []*jobfspb.Whiteout {
	byName := map[string]*jobfspb.Whiteout{}
	for _, whiteout := range slices.Concat(a, b) {
		byName[string(whiteout.Name)] = JoinWhiteouts(byName[string(whiteout.Name)], whiteout)
	}
	return sortWhiteouts(byName)
}

func sortWhiteouts(byName map[string]*jobfspb.Whiteout) (sorted []*jobfspb.Whiteout) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		sorted = append(sorted, byName[name])
	}
	return sorted
}

// isWhitedOut reports whether the job must not see status at name in directory n.
func (n *Inode) isWhitedOut(name string, status *livebase.Status) bool {
	whiteout := n.Children.Whiteouts[name]
	if whiteout == nil {
		return false
	}
	if own := whiteout.OwnTimes; own != nil && !dirformat.IsDirectory(status.Mode) {
		first := own.First
		if status.ModificationTime%int64(time.Second) == 0 { // The file system may have no finer times.
			first -= first % int64(time.Second)
		}
		if isWithinTimes(&jobfspb.TimeRange{First: first, Last: own.Last}, status.ModificationTime) {
			return true
		}
	}
	return slices.Contains(whiteout.Fingerprints, ComputeVersionFingerprint(describeBaseStatus(status))) ||
		dirformat.IsDirectory(status.Mode) && slices.Contains(whiteout.Fingerprints, anyDirectoryFingerprint)
}

// buildWhiteout returns the whiteout for what the job's output may have made of l, and for what a directory hides. It is nil if there is nothing to hide.
func (l *Link) buildWhiteout() *jobfspb.Whiteout {
	node, whiteout := l.Child, &jobfspb.Whiteout{Name: []byte(l.Name)}
	if node.Children == nil {
		whiteout.OwnTimes = node.live.GetSavedTimes()
	} else {
		var children []*jobfspb.Whiteout
		for entry := range node.Children.iterateAfter(0) {
			if child := entry.buildWhiteout(); child != nil {
				children = append(children, child)
			}
		}
		// An output writes into the directory that the base already has, so a later one is someone else's.
		if whiteout.Children = joinWhiteoutLists(sortWhiteouts(node.Children.Whiteouts), children); node.IsCreatedDirectory() && node.Base.getReference().GetInode() != 0 {
			whiteout.Fingerprints = []uint64{ComputeVersionFingerprint(node.describeVersion())}
		} else if node.live.GetSavedTimes() != nil {
			whiteout.Fingerprints = []uint64{anyDirectoryFingerprint}
		}
	}
	return omitEmptyWhiteout(whiteout)
}

func omitEmptyWhiteout(whiteout *jobfspb.Whiteout) *jobfspb.Whiteout {
	if whiteout.OwnTimes == nil && len(whiteout.Fingerprints)+len(whiteout.Children) == 0 {
		return nil
	}
	return whiteout
}
