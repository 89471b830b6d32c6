package jobfs

import (
	"path"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Any snapshot may be written to the user's directories, and a successor may be uploaded from them before the job's last transfer has
// undone that. So the tree lists what its snapshots had at the paths that have since lost it. See journal/former-outputs.md.

const (
	// maxFormerOutputCount is the number of paths that a compaction keeps.
	maxFormerOutputCount = 1 << 16
	// minCompactedCount spares a short list any compaction.
	minCompactedCount = 1 << 10
)

// formerOutputs has immutable entries, and shares them with snapshots.
type formerOutputs struct {
	entries        []*jobfspb.FormerOutput
	compactedCount int
}

// ListFormerOutputs returns jobfspb.Tree.FormerOutputs.
func (t *Tree) ListFormerOutputs() []*jobfspb.FormerOutput {
	return slices.Clip(t.formerOutputs.entries)
}

// AddFormerOutput may forget the oldest.
func (t *Tree) AddFormerOutput(added *jobfspb.FormerOutput) {
	list := &t.formerOutputs
	if list.entries = append(list.entries, added); len(list.entries) >= max(minCompactedCount, 2*list.compactedCount) {
		list.entries = CompactFormerOutputs(list.entries)
		list.compactedCount = len(list.entries)
	}
}

// CompactFormerOutputs returns a new list that has the newest paths of outputs, and joins their times.
func CompactFormerOutputs(outputs []*jobfspb.FormerOutput) []*jobfspb.FormerOutput {
	type key struct {
		jobPath                string
		isDirectory, isRemoval bool
		mode                   uint32
	}
	var joined []*jobfspb.FormerOutput
	indexes := map[key]int{}
	for _, output := range slices.Backward(outputs) {
		outputKey := key{string(output.Path), output.IsDirectory, output.Times == nil, output.Mode}
		if index, isListed := indexes[outputKey]; isListed {
			joined[index] = &jobfspb.FormerOutput{Path: output.Path, IsDirectory: output.IsDirectory, Mode: output.Mode, Times: joinTimes(output.Times, joined[index].Times)}
		} else if len(joined) < maxFormerOutputCount {
			indexes[outputKey], joined = len(joined), append(joined, output)
		}
	}
	slices.Reverse(joined)
	return joined
}

// IsFormerOutput reports whether upload, which is nil for a missing path, is what a transfer has made of output.
func IsFormerOutput(output *jobfspb.FormerOutput, upload *jobfspb.Entry) bool {
	if output.Mode != 0 {
		return upload.GetMode() == output.Mode
	}
	if upload == nil || output.Times == nil {
		return upload == nil && output.Times == nil
	}
	return output.IsDirectory == dirformat.IsDirectory(upload.Mode) && isStoredWithinTimes(output.Times, upload.ModificationTime)
}

// recordFormerOutputs precedes the removal, renaming or replacement of entry.
func (t *Tree) recordFormerOutputs(entry *Link) {
	node := entry.Child
	if entry.isBase {
		return
	}
	if !entry.isAtInputPath() || node.Children == nil && node.Version > 0 {
		t.recordSavedVersions(entry)
	}
	if node.Children != nil {
		for child := range node.Children.iterateAfter(0) {
			t.recordFormerOutputs(child)
		}
	}
}

// recordFormerMode precedes a change of the mode of node, which is in t or in a later output.
func (t *Tree) recordFormerMode(node *Inode) {
	for _, entry := range node.Links {
		if !entry.isBase && entry.isAtInputPath() {
			t.AddFormerOutput(&jobfspb.FormerOutput{Path: []byte(entry.getJobPath()), Mode: node.Mode})
		}
	}
}

// recordSavedVersions takes an entry of t or of a later output.
func (t *Tree) recordSavedVersions(entry *Link) {
	node := entry.Child
	times := node.live.GetSavedTimes()
	if times == nil {
		return
	}
	if node.Children != nil {
		// A directory has only the time of its first snapshot.
		times = &jobfspb.TimeRange{First: times.First, Last: max(times.Last, time.Now().UnixNano())}
	}
	t.AddFormerOutput(&jobfspb.FormerOutput{Path: []byte(entry.getJobPath()), Times: times, IsDirectory: node.Children != nil})
}

// recordRolledBackOutputs follows a resume from before later.
func (t *Tree) recordRolledBackOutputs(later *Tree) {
	t.formerOutputs = later.formerOutputs
	t.compareWithRolledBack(".", t.Inodes[dirformat.RootInode], later.Inodes[dirformat.RootInode])
}

// compareWithRolledBack takes the directories at jobPath of t and of the later output. Either may be nil.
func (t *Tree) compareWithRolledBack(jobPath string, current, later *Inode) {
	currentEntries, laterEntries := current.getEntries(), later.getEntries()
	for name, entry := range laterEntries {
		node, own := entry.Child, currentEntries[name].getChild()
		switch {
		case entry.isBase:
		case node.Children != nil:
			if own.getEntries() == nil && !entry.isAtInputPath() {
				t.recordSavedVersions(entry)
			} else if own != nil && own.Mode != node.Mode {
				t.recordFormerMode(node)
			}
			t.compareWithRolledBack(path.Join(jobPath, name), own, node)
		case own == nil || own.number != node.number || own.changeTime != node.changeTime:
			t.recordSavedVersions(entry)
		}
	}
	for name, entry := range currentEntries {
		laterNode := laterEntries[name].getChild()
		if entry.isBase || !entry.IsInput {
			continue
		}
		if laterNode == nil {
			t.AddFormerOutput(&jobfspb.FormerOutput{Path: []byte(path.Join(jobPath, name))})
		}
		if entry.Child.Children != nil && laterNode.getEntries() == nil {
			t.compareWithRolledBack(path.Join(jobPath, name), entry.Child, nil)
		}
	}
}

// getEntries returns nil unless n, which may be nil, is a directory.
func (n *Inode) getEntries() map[string]*Link {
	if n == nil || n.Children == nil {
		return nil
	}
	return n.Children.ByName
}

// getChild returns nil for a nil link.
func (l *Link) getChild() *Inode {
	if l == nil {
		return nil
	}
	return l.Child
}
