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

// addWhiteout extends the whiteout that directory has for the same name.
func (t *tree) addWhiteout(directory *inode, added *jobfspb.Whiteout) {
	children, name := directory.children, string(added.Name)
	if children.whiteouts == nil {
		children.whiteouts = map[string]*jobfspb.Whiteout{}
	}
	joined := joinWhiteouts(children.whiteouts[name], added)
	t.metadataBytes += computeWhiteoutCost(joined) - computeWhiteoutCost(children.whiteouts[name])
	children.whiteouts[name], directory.record = joined, nil
}

func (t *tree) removeWhiteout(directory *inode, name string) {
	t.metadataBytes -= computeWhiteoutCost(directory.children.whiteouts[name])
	delete(directory.children.whiteouts, name)
	directory.record = nil
}

func (t *tree) clearWhiteouts(node *inode) {
	if node.children != nil {
		for name := range node.children.whiteouts {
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

// joinWhiteouts returns one that hides what either does. Both may be nil.
func joinWhiteouts(a, b *jobfspb.Whiteout) *jobfspb.Whiteout {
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
		byName[string(whiteout.Name)] = joinWhiteouts(byName[string(whiteout.Name)], whiteout)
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
func (n *inode) isWhitedOut(name string, status *livebase.Status) bool {
	whiteout := n.children.whiteouts[name]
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
	return slices.Contains(whiteout.Fingerprints, computeVersionFingerprint(describeBaseStatus(status))) ||
		dirformat.IsDirectory(status.Mode) && slices.Contains(whiteout.Fingerprints, anyDirectoryFingerprint)
}

// buildWhiteout returns the whiteout for what the job's output may have made of l, and for what a directory hides. It is nil if there is nothing to hide.
func (l *link) buildWhiteout() *jobfspb.Whiteout {
	node, whiteout := l.child, &jobfspb.Whiteout{Name: []byte(l.name)}
	if node.children == nil {
		whiteout.OwnTimes = node.live.GetSavedTimes()
	} else {
		var children []*jobfspb.Whiteout
		for entry := range node.children.iterateAfter(0) {
			if child := entry.buildWhiteout(); child != nil {
				children = append(children, child)
			}
		}
		// An output writes into the directory that the base already has, so a later one is someone else's.
		if whiteout.Children = joinWhiteoutLists(sortWhiteouts(node.children.whiteouts), children); node.isCreatedDirectory() && node.base.getReference().GetInode() != 0 {
			whiteout.Fingerprints = []uint64{computeVersionFingerprint(node.describeVersion())}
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
