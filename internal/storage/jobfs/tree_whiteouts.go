package jobfs

import (
	"cmp"
	"maps"
	"path"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// These fingerprints match directories whose identity the job cannot know.
var (
	// anyDirectoryFingerprint is that of an uploaded directory.
	anyDirectoryFingerprint = ComputeVersionFingerprint(&jobfspb.Entry{Mode: unix.S_IFDIR})
	// removedDirectoryFingerprint stands for a directory that the job removed before a transfer had created it.
	removedDirectoryFingerprint = xxh3.HashString("removed directory")
	// outputDirectoryFingerprint stands for a directory of a rolled-back output, or of a predecessor's output.
	outputDirectoryFingerprint = xxh3.HashString("output directory")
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

// addNestedWhiteouts takes whiteouts by the job path of a directory that the tree lacks, and nests them in the whiteouts of the nearest ancestors.
func (t *Tree) addNestedWhiteouts(byDirectory map[string][]*jobfspb.Whiteout) {
	for len(byDirectory) > 0 {
		byParent := map[string][]*jobfspb.Whiteout{}
		for jobPath, children := range byDirectory {
			whiteout := &jobfspb.Whiteout{Name: []byte(path.Base(jobPath)), Children: joinWhiteoutLists(children, nil)}
			for _, child := range children {
				whiteout.Sequence = max(whiteout.Sequence, child.Sequence)
			}
			if parent := t.FindDirectory(path.Dir(jobPath)); parent == nil {
				byParent[path.Dir(jobPath)] = append(byParent[path.Dir(jobPath)], whiteout)
			} else if parent.Base != nil {
				t.AddWhiteout(parent, whiteout)
			}
		}
		byDirectory = byParent
	}
}

// inheritWhiteouts gives the directory of entry the whiteouts of the earlier directories at its path, whose entries the host may still have.
func (t *Tree) inheritWhiteouts(entry *Link) {
	for _, whiteout := range entry.Parent.Children.Whiteouts[entry.Name].GetChildren() {
		t.AddWhiteout(entry.Child, whiteout)
	}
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

// JoinWhiteouts returns one that hides what either does. Both may be nil, and b is the newer.
func JoinWhiteouts(a, b *jobfspb.Whiteout) *jobfspb.Whiteout {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	fingerprints := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Fingerprints, b.Fingerprints))))
	return &jobfspb.Whiteout{
		Name: b.Name, Fingerprints: fingerprints, OwnTimes: joinTimes(a.OwnTimes, b.OwnTimes), Children: joinWhiteoutLists(a.Children, b.Children),
		Sequence: max(a.Sequence, b.Sequence), InputInode: cmp.Or(b.InputInode, a.InputInode), OutputInode: cmp.Or(b.OutputInode, a.OutputInode),
		IsInputRenamed: b.IsInputRenamed || b.InputInode == 0 && a.IsInputRenamed, EmptyDirectoryTimes: joinTimes(a.EmptyDirectoryTimes, b.EmptyDirectoryTimes),
	}
}

// SelectHiddenVersions returns whiteout without the sequences and inodes of its job, for the tree of another.
func SelectHiddenVersions(whiteout *jobfspb.Whiteout) *jobfspb.Whiteout {
	selected := &jobfspb.Whiteout{Name: whiteout.Name, Fingerprints: whiteout.Fingerprints, OwnTimes: whiteout.OwnTimes, EmptyDirectoryTimes: whiteout.EmptyDirectoryTimes}
	for _, child := range whiteout.Children {
		selected.Children = append(selected.Children, SelectHiddenVersions(child))
	}
	return selected
}

// recordInputRename follows beginEntryChange for the source of a rename.
func (t *Tree) recordInputRename(source *Link) {
	if source.isInputOfBase() {
		t.AddWhiteout(source.Parent, &jobfspb.Whiteout{Name: []byte(source.Name), InputInode: source.Child.number, IsInputRenamed: true})
	}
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
	return isHiddenBy(n.Children.Whiteouts[name], status)
}

// isHiddenBy also holds for a directory of which only isArrivedDirectory can tell that it is someone else's. whiteout may be nil.
func isHiddenBy(whiteout *jobfspb.Whiteout, status *livebase.Status) bool {
	return hidesVersion(whiteout, status) || dirformat.IsDirectory(status.Mode) && hidesOwnDirectories(whiteout)
}

func hidesOwnDirectories(whiteout *jobfspb.Whiteout) bool {
	return whiteout.GetEmptyDirectoryTimes() != nil || slices.Contains(whiteout.GetFingerprints(), removedDirectoryFingerprint) || slices.Contains(whiteout.GetFingerprints(), outputDirectoryFingerprint)
}

// hidesVersion reports whether whiteout, which may be nil, hides status whoever has written it.
func hidesVersion(whiteout *jobfspb.Whiteout, status *livebase.Status) bool {
	if whiteout == nil {
		return false
	}
	if !dirformat.IsDirectory(status.Mode) && isStoredWithinTimes(whiteout.OwnTimes, status.ModificationTime) {
		return true
	}
	return slices.Contains(whiteout.Fingerprints, ComputeVersionFingerprint(describeBaseStatus(status))) ||
		dirformat.IsDirectory(status.Mode) && slices.Contains(whiteout.Fingerprints, anyDirectoryFingerprint)
}

// buildWhiteout returns the whiteout for what the job's output may have made of l, and for what a directory hides. It is nil if there is nothing to hide.
func (l *Link) buildWhiteout(sequence uint64) *jobfspb.Whiteout {
	node, whiteout := l.Child, &jobfspb.Whiteout{Name: []byte(l.Name), Sequence: sequence}
	if l.isInputOfBase() {
		whiteout.InputInode = node.number
	}
	if node.Children == nil {
		whiteout.OwnTimes, whiteout.OutputInode = node.live.GetSavedTimes(), node.number
	} else if l.isUnusedDirectory() {
		whiteout.EmptyDirectoryTimes = &jobfspb.TimeRange{First: node.modificationTime, Last: node.modificationTime}
	} else {
		var children []*jobfspb.Whiteout
		for entry := range node.Children.iterateAfter(0) {
			if child := entry.buildWhiteout(sequence); child != nil {
				children = append(children, child)
			}
		}
		whiteout.Fingerprints, whiteout.Children = l.listDirectoryFingerprints(), joinWhiteoutLists(sortWhiteouts(node.Children.Whiteouts), children)
	}
	return omitEmptyWhiteout(whiteout)
}

// isUnusedDirectory reports whether l is a directory that the job has created, that the base lacks, and that was empty and unchanged in all its snapshots.
func (l *Link) isUnusedDirectory() bool {
	node, times := l.Child, l.Child.live.GetSavedTimes()
	return node.Base != nil && node.Base.reference.Inode == 0 && node.IsCreatedDirectory() && len(node.Children.ByName)+len(node.Children.Whiteouts) == 0 &&
		times != nil && times.First == node.modificationTime
}

// listDirectoryFingerprints returns what hides the directory of l once the job has removed it. It follows an examination of the base.
func (l *Link) listDirectoryFingerprints() (fingerprints []uint64) {
	switch node := l.Child; {
	case node.Base.getReference().GetInode() != 0:
		// An output writes into the directory that the base already has, so a later one is someone else's.
		fingerprints = []uint64{ComputeVersionFingerprint(node.describeVersion())}
	case node.Base == nil && node.live.GetSavedTimes() != nil:
		fingerprints = []uint64{anyDirectoryFingerprint}
	case node.Base != nil && (l.IsInput || node.live.GetSavedTimes() != nil):
		fingerprints = []uint64{removedDirectoryFingerprint}
	}
	if l.Child.Base != nil && l.IsInput && len(l.Parent.Children.Whiteouts[l.Name].GetFingerprints()) == 0 {
		fingerprints = append(fingerprints, outputDirectoryFingerprint) // It is inherited or restored, and may be written later.
	}
	return fingerprints
}

func omitEmptyWhiteout(whiteout *jobfspb.Whiteout) *jobfspb.Whiteout {
	if whiteout.OwnTimes == nil && whiteout.EmptyDirectoryTimes == nil && whiteout.InputInode == 0 && len(whiteout.Fingerprints)+len(whiteout.Children) == 0 {
		return nil
	}
	return whiteout
}
