package jobfs

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Publication makes an export leave out what earlier ones have published, and order the rest by completion.
type Publication struct {
	Paths PublishedPaths
	// Sequence is that of the job's newest PublicationResult since its last resume, or 0.
	Sequence uint64
	// Unwritten has what those publications have left out, which the final one repeats.
	Unwritten UnwrittenVersions
	// IsFinal selects all changes that are not published, for the output of a job that has ended.
	IsFinal bool
	// A file that was closed, opened again and overwritten has lost its closed version. The files that were closed after it wait for it.
	// With PublishesOpenFiles it is published as it is, if a file or a message to the outside may wait.
	PublishesOpenFiles bool
	// LogSizes is the result of transfer.Lease.ListPublishedLogs.
	LogSizes map[string]uint64

	// Result is set by the export.
	Result PublicationResult
}

// PublicationResult describes what an export has selected.
type PublicationResult struct {
	// Everything up to this sequence is published once the stream has been applied.
	Sequence uint64
	// BlockingPath is the job path of an open file for which something waits, or "".
	BlockingPath string
}

// HasSentMessages reports whether the job had called Server.WaitForPublication before the snapshot in image.
func HasSentMessages(ctx context.Context, image sparse.Reader) (bool, error) {
	saved := &jobfspb.Tree{}
	err := sparse.ReadMessage(ctx, image, dirformat.TreeExtent, dirformat.Version, saved)
	return saved.AllPathsSequence > 0, err
}

// plannedEntry is an entry with its node, and the sequence at which it last became complete at its path.
type plannedEntry struct {
	*jobfspb.Entry
	node     *Inode
	sequence uint64
	// isNew means that this export is the first that may write this version.
	isNew bool
	// isPending means that a later publication writes this file, because it is open or waits for one that is.
	isPending bool
}

// listPlannedEntries returns one element for each of entries, in which a directory precedes its contents.
func listPlannedEntries(current *Tree, entries []*jobfspb.Entry) []*plannedEntry {
	planned, directories := make([]*plannedEntry, len(entries)), map[string]*plannedEntry{}
	for index, entry := range entries {
		p, name := &plannedEntry{Entry: entry, node: current.Inodes[dirformat.RootInode]}, string(entry.Path)
		if index > 0 {
			parent := directories[path.Dir(name)]
			named := parent.node.Children.ByName[path.Base(name)]
			p.node, p.sequence = named.Child, max(parent.sequence, named.sequence, named.Child.closeState.sequence)
			// Only a rename gives a directory its name after one of its entries.
			parent.IsRenamed = parent.IsRenamed || len(parent.node.Links) > 0 && named.sequence < parent.node.Links[0].sequence
		}
		if planned[index] = p; p.node.Children != nil {
			directories[name] = p
		}
	}
	return planned
}

// hasClosedVersion is false for a file that is open for writing, unless it was closed with some data before.
func (e *plannedEntry) hasClosedVersion() bool {
	state := e.node.closeState
	return !state.isOpen || state.sequence > 0 && !state.isProvisional() || state.changeSequence == 0
}

func (e *plannedEntry) isOverwritten() bool {
	return e.node.closeState.isOpen && e.node.closeState.isOverwritten
}

// selectEntries omits and orders the entries that finder has listed.
func (p *Publication) selectEntries(current *Tree, finder *changeFinder, removed removedNames) {
	changes := &finder.Changes
	planned := listPlannedEntries(current, changes.Entries)
	isPublished := func(jobPath string) bool { return current.allPathsSequence > 0 || p.Paths.contains(jobPath) }
	p.Result = PublicationResult{Sequence: current.lastSequence}
	for _, e := range planned {
		name, published := string(e.Path), max(p.Sequence, current.publishedSequence)
		if !p.Paths.contains(name) && (current.allPathsSequence == 0 || published < current.allPathsSequence) {
			published = 0
		}
		// A resume gives a sequence to each input that it restores, unless nothing counts as published.
		state, isRestored := e.node.closeState, e.IsRestoredInput && e.sequence == 0 && published == 0
		switch e.IsLog = slices.Contains(p.Paths.Logs, name) && dirformat.IsRegular(e.Mode); {
		case p.IsFinal:
			e.isNew = e.sequence == 0 && !e.IsInputDirectory && !e.IsRestoredInput || isRestored || max(e.sequence, state.changeSequence) > published || state.isOpen || p.Unwritten.contains(name, e.sequence)
			// Different publications write the hard links of a file as copies.
			e.IsRelinked = !e.isNew && len(e.node.Links) > 1
		case e.IsLog:
			e.isNew = max(e.sequence, state.changeSequence) > p.Sequence
			if size := p.LogSizes[name]; max(e.sequence, state.rewriteSequence) <= p.Sequence && p.Sequence > 0 && size <= e.Size && e.AppendOffset == nil && len(e.node.Links) == 1 {
				e.PublishedSize = size
			}
		case e.node.Children != nil:
			e.isNew = isPublished(name) && (max(e.sequence, state.changeSequence) > published || isRestored)
		default:
			e.isNew = isPublished(name) && e.hasClosedVersion() && (e.sequence > published || isRestored)
			e.isPending = isPublished(name) && !e.hasClosedVersion()
		}
	}
	if !p.IsFinal {
		p.deferEntries(planned, max(p.Sequence, current.publishedSequence), current)
		changes.Warnings, changes.DefersRemovals = nil, p.Result.BlockingPath != ""
	}
	changes.IsOrdered = true
	if orderEntries(planned, finder); p.IsFinal {
		return
	}
	// A change without a sequence is in an uploaded root, or undoes a rolled-back run.
	isDeferred := func(jobPath string, sequence uint64) bool {
		return !isPublished(jobPath) || changes.DefersRemovals && (sequence == 0 || sequence > p.Result.Sequence)
	}
	removed.omitRemovals(changes, planned, isDeferred)
	for _, update := range changes.Updates {
		var state closeState
		if entry := current.FindLink(string(update.Input.Path)); entry != nil {
			state = entry.Child.closeState
		}
		if isDeferred(string(update.Input.Path), max(state.sequence, state.changeSequence)) {
			update.Input = proto.CloneOf(update.Input)
			update.Input.IsOmitted = true
		}
	}
}

// deferEntries leaves out the files that have lost their closed version and what follows them, and cuts those that were only appended to.
func (p *Publication) deferEntries(planned []*plannedEntry, published uint64, current *Tree) {
	var blocking *plannedEntry
	blockedSequence, lastClosed := uint64(math.MaxUint64), uint64(0)
	for _, e := range planned {
		switch first := max(e.node.closeState.firstSequence, published+1); {
		case !e.isNew || e.IsLog:
		case !e.isOverwritten():
			lastClosed = max(lastClosed, e.sequence)
			if state := e.node.closeState; state.isOpen && state.sequence > 0 {
				e.Size = max(state.closedSize, e.GetAppendOffset())
			}
		case first < blockedSequence:
			blocking, blockedSequence = e, first
		}
	}
	isAwaited := blocking != nil && (max(lastClosed, current.claimSequence) >= blockedSequence || current.allPathsSequence > 0)
	if blocking == nil || isAwaited && p.PublishesOpenFiles {
		for _, e := range planned {
			// Without its journal, a database in the middle of a transaction is corrupt. The end of that completes it again.
			if e.isNew && e.isOverwritten() && current.transactionFiles[e.node] {
				e.isNew, e.isPending = false, true
			}
		}
		return
	}
	if p.Result.Sequence = blockedSequence - 1; isAwaited {
		p.Result.BlockingPath = string(blocking.Path)
	}
	for _, e := range planned {
		if e.isNew && !e.IsLog && (e.sequence >= blockedSequence || e.isOverwritten()) {
			e.isNew, e.isPending = false, true
		}
	}
}

// orderEntries lists the directories, then the files in the order of their completion, and then the logs. It assigns the hard links anew.
func orderEntries(planned []*plannedEntry, finder *changeFinder) {
	isNeeded, isRelinked := map[string]bool{".": true}, map[string]bool{}
	for _, e := range slices.Backward(planned) {
		switch name := string(e.Path); {
		case e.isNew || isNeeded[name]:
			isNeeded[path.Dir(name)] = true
		case e.IsRelinked || isRelinked[name]:
			e.IsRelinked, isRelinked[path.Dir(name)] = true, true
		default:
			e.IsOmitted = true
		}
	}
	getPosition := func(e *plannedEntry) uint64 {
		switch {
		case e.node.Children != nil:
			return 0
		case e.IsLog:
			return math.MaxUint64
		}
		return 1 + e.sequence
	}
	slices.SortStableFunc(planned, func(first, second *plannedEntry) int {
		// The files of a renamed directory keep their own order.
		return cmp.Or(cmp.Compare(getPosition(first), getPosition(second)), cmp.Compare(first.node.closeState.sequence, second.node.closeState.sequence))
	})
	linkedInputs, firstPaths := map[*Inode]*jobfspb.Entry{}, map[*Inode][]byte{}
	for entry, node := range finder.files {
		linkedInputs[node] = entry.LinkedInput
	}
	// A new name of a published file becomes a link of that, if nobody has changed it.
	for _, e := range planned {
		if e.IsOmitted && !e.isPending && linkedInputs[e.node] == nil && len(e.node.Links) > 1 && dirformat.IsRegular(e.Mode) && e.node.closeState.changeSequence <= e.sequence {
			linkedInputs[e.node] = &jobfspb.Entry{Path: e.Path, Mode: e.Mode, Size: e.Size, ModificationTime: e.ModificationTime}
		}
	}
	for index, e := range planned {
		if finder.Changes.Entries[index], e.Sequence = e.Entry, e.sequence; !dirformat.IsRegular(e.Mode) {
			continue
		}
		if e.HardLinkTarget = nil; e.IsOmitted {
			continue
		}
		if e.HardLinkTarget = firstPaths[e.node]; e.HardLinkTarget == nil {
			firstPaths[e.node], finder.files[e.Entry], e.LinkedInput = e.Path, e.node, linkedInputs[e.node]
		}
	}
}
