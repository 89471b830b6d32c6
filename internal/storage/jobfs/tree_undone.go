package jobfs

import (
	"bytes"
	"maps"
	"math"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A job's record retains only its newest output, but a live base may still hold parts of any earlier one. So each resume adds the
// output that it rolls back to a list in the tree, and the next output carries that list. It is keyed by path, because a run
// may rename or remove the directories. See journal/repeated-resumes.md.

func (t *Tree) setUndoneChanges(changes []*jobfspb.UndoneChange) {
	computeCost := func(changes []*jobfspb.UndoneChange) (byteCount int) {
		for _, change := range changes {
			byteCount += dirformat.LinkCostBytes + len(change.Path)
		}
		return byteCount
	}
	t.metadataBytes += computeCost(changes) - computeCost(t.undoneChanges)
	t.undoneChanges = changes
}

// moveUndoneChanges follows the host's rename of the directory at oldTop. The moved changes replace those at their new paths.
func (t *Tree) moveUndoneChanges(oldTop, newTop string) {
	changes, movedChanges := undoneChanges{}, undoneChanges{}
	for _, change := range t.undoneChanges {
		newPath, isBelow := dirformat.ReplacePathPrefix(string(change.Path), oldTop, newTop)
		if !isBelow {
			changes[newPath] = change
			continue
		}
		moved := proto.CloneOf(change)
		if moved.Path, movedChanges[newPath] = []byte(newPath), moved; moved.Input != nil {
			moved.Input.Path = moved.Path
		}
		if moved.Outputs != nil {
			moved.Outputs.Name = []byte(path.Base(newPath))
		}
	}
	maps.Copy(changes, movedChanges)
	t.setUndoneChanges(changes.sortByPath())
}

// undoneChanges is indexed by job path.
type undoneChanges map[string]*jobfspb.UndoneChange

// listUndoneChanges returns the undone changes of later, a descendant of t, together with the changes of later itself.
func (t *Tree) listUndoneChanges(later *Tree) []*jobfspb.UndoneChange {
	changes := undoneChanges{}
	for _, change := range later.undoneChanges {
		changes[string(change.Path)] = proto.CloneOf(change)
	}
	inputs := map[string]*jobfspb.Entry{}
	for _, input := range later.baseInputs {
		inputs[string(input.Path)] = input
	}
	for jobPath, input := range inputs {
		changes.addInput(input, later.FindLink(jobPath))
	}
	changes.addOutputs(".", t.Inodes[dirformat.RootInode], later.Inodes[dirformat.RootInode])
	return changes.sortByPath()
}

func (c undoneChanges) sortByPath() []*jobfspb.UndoneChange {
	return slices.SortedFunc(maps.Values(c), func(first, second *jobfspb.UndoneChange) int { return bytes.Compare(first.Path, second.Path) })
}

func (c undoneChanges) getOrCreate(jobPath string) *jobfspb.UndoneChange {
	if c[jobPath] == nil {
		c[jobPath] = &jobfspb.UndoneChange{Path: []byte(jobPath)}
	}
	return c[jobPath]
}

// addInput records what an output does to input. entry is what the output has at that path, or nil.
func (c undoneChanges) addInput(input *jobfspb.Entry, entry *Link) {
	change := c.getOrCreate(string(input.Path))
	if change.Input != nil && ComputeVersionFingerprint(change.Input) != ComputeVersionFingerprint(input) {
		change.IsAppended, change.UpdatedTimes = false, nil
	}
	switch change.Input = input; {
	case dirformat.IsDirectory(input.Mode):
		if entry == nil || !entry.isAtInputPath() {
			// The directory that this or the next output creates there has another identity.
			change.Outputs = JoinWhiteouts(change.Outputs, &jobfspb.Whiteout{Name: []byte(path.Base(string(input.Path))), Fingerprints: []uint64{outputDirectoryFingerprint}})
		}
	case entry == nil || entry.isBase || entry.Child.Children != nil:
		change.IsRemoved = true
	case !dirformat.IsRegular(input.Mode):
		change.IsRemoved = change.IsRemoved || !entry.isAtInputPath() // Without RENAME_EXCHANGE, a replacement begins with a removal.
	case !entry.isAtInputPath():
	case entry.Child.hasOnlyAppends():
		change.IsAppended = true
	case entry.Child.Version == 0 && !slices.Contains(change.UpdatedTimes, entry.Child.modificationTime):
		change.UpdatedTimes = append(change.UpdatedTimes, entry.Child.modificationTime)
	}
}

// addOutputs records the entries of later, an output's directory at jobPath, that could appear in a live base.
// current is the resumed job's own directory at that path, or nil.
func (c undoneChanges) addOutputs(jobPath string, current, later *Inode) {
	isLive := current == nil || current.Base != nil
	addWhiteout := func(name string, whiteout *jobfspb.Whiteout) {
		if whiteout.Name = []byte(name); isLive {
			change := c.getOrCreate(path.Join(jobPath, name))
			change.Outputs = JoinWhiteouts(change.Outputs, whiteout)
		}
	}
	for name, entry := range later.Children.ByName {
		var own *Inode
		if current != nil && current.Children.ByName[name] != nil && !current.Children.ByName[name].isBase {
			own = current.Children.ByName[name].Child
		}
		node, entryPath := entry.Child, path.Join(jobPath, name)
		switch times := node.live.GetSavedTimes(); {
		case entry.isBase:
		case node.Children == nil && !entry.IsInput && node.hasOnlyAppends():
			// The file is written in place, and other jobs may append to it, so it may have any later time.
			addWhiteout(name, &jobfspb.Whiteout{OwnTimes: &jobfspb.TimeRange{First: times.GetFirst(), Last: math.MaxInt64}})
		case node.Children == nil:
			if times != nil && (own == nil || !proto.Equal(own.live.GetSavedTimes(), times)) {
				addWhiteout(name, &jobfspb.Whiteout{OwnTimes: times})
			}
		case own != nil && own.Children != nil:
			c.addOutputs(entryPath, own, node)
		case isLive && own == nil && dirformat.IsDirectory(c[entryPath].GetInput().GetMode()):
			c.addOutputs(entryPath, nil, node)
		default:
			// The resumed job may create the directory again.
			below, whiteouts := undoneChanges{}, map[string]*jobfspb.Whiteout{}
			below.addOutputs(".", nil, node)
			for name, change := range below {
				whiteouts[name] = change.Outputs
			}
			addWhiteout(name, &jobfspb.Whiteout{Fingerprints: []uint64{outputDirectoryFingerprint}, Children: sortWhiteouts(whiteouts)})
		}
	}
	for name, whiteout := range later.Children.Whiteouts {
		if own := selectOwnTimes(whiteout); own != nil {
			addWhiteout(name, own)
		}
	}
}

// selectOwnTimes returns the part of whiteout that hides files by their times, or nil.
func selectOwnTimes(whiteout *jobfspb.Whiteout) *jobfspb.Whiteout {
	selected := &jobfspb.Whiteout{Name: whiteout.Name, OwnTimes: whiteout.OwnTimes}
	for _, child := range whiteout.Children {
		if own := selectOwnTimes(child); own != nil {
			selected.Children = append(selected.Children, own)
		}
	}
	return omitEmptyWhiteout(selected)
}

func (n *Inode) hasOnlyAppends() bool { return n.live != nil && n.live.AppendOffset != nil }

// isAtInputPath reports whether l is an input of which no ancestor has been renamed.
func (l *Link) isAtInputPath() bool {
	return l.IsInput && (l.isInputOfBase() || len(l.Parent.Links) == 0 || l.Parent.Links[0].isAtInputPath())
}
