package jobfs

import (
	"context"
	"math"
	"path"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A resume keeps what was published before it. The sequences continue after those of the rolled-back run, and each path that this
// run has changed gets a new one, so that the next publication undoes exactly those. See journal/handover.md.

// EarlierPublication describes how much of a job's newest state was written before the job was resumed.
type EarlierPublication struct {
	// Sequence is math.MaxUint64 if all of it was.
	Sequence  uint64
	Unwritten UnwrittenVersions
}

// readLaterOutput returns nil unless the job has been resumed from before its output.
func (s *Server) readLaterOutput(ctx context.Context) (later *Tree, err error) {
	if s.config.ReadLaterOutput == nil {
		return nil, nil
	}
	err = s.config.ReadLaterOutput(func(image sparse.Reader) (err error) {
		later, _, err = ReadTree(ctx, image)
		return err
	})
	if err != nil && !s.tree.HasLiveBase && ctx.Err() == nil {
		s.config.Logger.Warn("the job's earlier output is unreadable, so any file that the job publishes is written again", "error", err)
		s.tree.publishedSequence, s.config.EarlierPublication = 0, EarlierPublication{}
		return nil, nil
	}
	return later, err
}

// continueSequences precedes any other use of later, which may be nil.
func (s *Server) continueSequences(later *Tree) {
	t, newest := s.tree, later
	if newest == nil {
		newest = t
	}
	if !s.publication.isTracking {
		return
	}
	t.publishedSequence, t.lastSequence = newest.publishedSequence, max(t.lastSequence, newest.lastSequence)
	if sequence := s.config.EarlierPublication.Sequence; sequence <= newest.lastSequence || sequence == math.MaxUint64 {
		t.publishedSequence = max(t.publishedSequence, min(sequence, newest.lastSequence))
	}
}

// renumberUndoneChanges follows continueSequences and the replay of the host's renames.
func (s *Server) renumberUndoneChanges(later *Tree) {
	if !s.publication.isTracking || later == nil && len(s.config.EarlierPublication.Unwritten.Paths) == 0 {
		return
	}
	if later == nil {
		later = s.tree
	}
	s.tree.keepAdoptedModes(later)
	r := renumbering{Server: s, sequence: s.tree.takeSequence(), supersededTimes: later.listSupersededTimes()}
	for jobPath, times := range s.tree.listSupersededTimes() {
		r.supersededTimes[jobPath] = r.supersededTimes[jobPath][min(len(times), len(r.supersededTimes[jobPath])):]
	}
	if s.tree.publishedSequence == 0 {
		r.supersededTimes = nil
	}
	r.visitDirectory(".", s.tree.Inodes[dirformat.RootInode], later.Inodes[dirformat.RootInode])
}

func (t *Tree) listSupersededTimes() map[string][]int64 {
	times := map[string][]int64{}
	for _, input := range t.baseInputs {
		if input.IsSuperseded {
			times[string(input.Path)] = append(times[string(input.Path)], input.ModificationTime)
		}
	}
	return times
}

type renumbering struct {
	*Server
	sequence uint64
	// supersededTimes has, by job path, the modification times of the published versions that others have changed in the rolled-back run.
	supersededTimes map[string][]int64
}

// visitDirectory takes what the later output has at jobPath, or nil if the host has removed that directory.
func (r renumbering) visitDirectory(jobPath string, directory, later *Inode) {
	if later != nil && later.Version != directory.Version {
		directory.closeState.changeSequence, directory.record = r.sequence, nil
	}
	for name, whiteout := range directory.Children.Whiteouts {
		if whiteout.Sequence > 0 && r.config.EarlierPublication.Unwritten.overlaps(path.Join(jobPath, name), whiteout.Sequence) {
			r.tree.AddWhiteout(directory, r.renumberWhiteout(whiteout))
		}
	}
	for _, entry := range slices.Collect(directory.Children.iterateAfter(0)) {
		node, entryPath := entry.Child, path.Join(jobPath, entry.Name)
		var laterEntry *Link
		if later != nil && later.Children.ByName[entry.Name] != nil && !later.Children.ByName[entry.Name].isBase {
			laterEntry = later.Children.ByName[entry.Name]
		}
		isSameEntry := laterEntry != nil && laterEntry.Child.number == node.number && laterEntry.sequence == entry.sequence && (laterEntry.Child.Mode^node.Mode)&unix.S_IFMT == 0
		sequence := max(entry.findPathSequence(), node.closeState.sequence)
		isUnwritten := r.config.EarlierPublication.Unwritten.contains(entryPath, sequence)
		switch {
		case entry.isBase:
		case node.Children != nil && isSameEntry && !isUnwritten:
			r.visitDirectory(entryPath, node, laterEntry.Child)
		case node.Children != nil && !isSameEntry && len(r.supersededTimes[entryPath]) > 0:
			r.visitDirectory(entryPath, node, nil)
			// What the rolled-back run has created at the path must not pass for this directory.
			if laterEntry != nil && !slices.ContainsFunc(node.appendJobInodes(nil), func(inner *Inode) bool { return inner.Children == nil }) {
				r.returnToBase(entry)
				r.dropBaseLink(entry)
			}
		case node.Children == nil && !node.closeState.isOpen && len(node.getSharing().locks) == 0 && slices.Contains(r.supersededTimes[entryPath], node.modificationTime) && !isSameEntry:
			r.supersedeEntry(entry)
		case sequence > r.tree.publishedSequence && node.Children == nil:
		case isUnwritten || !isSameEntry || laterEntry.Child.Version != node.Version || laterEntry.Child.changeTime != node.changeTime:
			entry.sequence, node.record = r.sequence, nil
		}
	}
}

// renumberWhiteout returns the whiteout for rolled-back outputs as a removal that the next publication applies.
func (s *Server) renumberWhiteout(whiteout *jobfspb.Whiteout) *jobfspb.Whiteout {
	if !s.publication.isTracking {
		return whiteout
	}
	renumbered := proto.CloneOf(whiteout)
	for pending := []*jobfspb.Whiteout{renumbered}; len(pending) > 0; pending = append(pending[1:], pending[0].Children...) {
		pending[0].Sequence = s.tree.lastSequence
	}
	return renumbered
}

// restorePublication follows the loading of the tree.
func (s *Server) restorePublication() {
	s.publication.lastClose = s.tree.lastSequence
	if s.publication.published = s.tree.publishedSequence; s.publication.published > 0 {
		s.watchPublishedFiles()
	}
}
