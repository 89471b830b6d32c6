package jobfs

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// For a job that publishes files, the server numbers the events by which a file becomes complete: the last close after
// writing, an fsync, a change while nobody has it open for writing, and a new name. An image has these sequences, so that ExportPublication
// can select and order what is new without any other record.

// PublishedPaths selects job paths.
type PublishedPaths struct {
	// All selects every path. Otherwise Trees has the tops of those that are selected.
	All   bool
	Trees []string
	// Logs are published even while they are open for writing.
	Logs []string
	// HasSeparateOutput means that the files of the working directory are published to another directory.
	HasSeparateOutput bool
}

// NewPublishedPaths converts the published_paths and published_logs of a job.
func NewPublishedPaths(workingDirectory string, truePaths, logs []string) (p PublishedPaths) {
	workingDirectory = path.Clean(workingDirectory)
	for _, truePath := range truePaths {
		p.All, p.Trees = p.All || truePath == "/", append(p.Trees, dirformat.GetJobPath(workingDirectory, truePath))
		if !isAtOrBelow(truePath, workingDirectory) && isAtOrBelow(workingDirectory, truePath) {
			p.Trees = append(p.Trees, ".")
		}
	}
	for _, log := range logs {
		p.Logs = append(p.Logs, dirformat.GetJobPath(workingDirectory, log))
	}
	return p
}

func isAtOrBelow(name, top string) bool {
	return len(name) >= len(top) && name[:len(top)] == top && (len(name) == len(top) || name[len(top)] == '/')
}

// IsEmpty reports whether no path is selected.
func (p PublishedPaths) IsEmpty() bool { return !p.All && len(p.Trees)+len(p.Logs) == 0 }

func (p PublishedPaths) contains(jobPath string) bool {
	return p.All || slices.ContainsFunc(p.Trees, func(top string) bool { return isAtOrBelow(jobPath, top) || top == "." && !dirformat.IsOutside(jobPath) })
}

// closeState is jobfspb.CloseState.
type closeState struct {
	sequence, firstSequence, changeSequence, rewriteSequence, closedSize uint64
	isOpen, isOverwritten, isSynced                                      bool
}

func (state closeState) encode() *jobfspb.CloseState {
	if state == (closeState{}) {
		return nil
	}
	return &jobfspb.CloseState{
		Sequence: state.sequence, FirstSequence: state.firstSequence, ChangeSequence: state.changeSequence, ClosedSize: state.closedSize,
		IsOpen: state.isOpen, IsOverwritten: state.isOverwritten, RewriteSequence: state.rewriteSequence, IsSynced: state.isSynced,
	}
}

func decodeCloseState(saved *jobfspb.CloseState) closeState {
	return closeState{saved.GetSequence(), saved.GetFirstSequence(), saved.GetChangeSequence(), saved.GetRewriteSequence(), saved.GetClosedSize(), saved.GetIsOpen(), saved.GetIsOverwritten(), saved.GetIsSynced()}
}

// isProvisional reports whether the completed version does not count while the file is open. ROMIO creates a file, closes it and opens it again.
func (state closeState) isProvisional() bool { return state.closedSize == 0 && !state.isSynced }

// publicationState is what a server knows of the progress of publication. Its numbers are sequences.
type publicationState struct {
	isTracking bool
	// lastClose is the newest event that a message must not precede, and lastChange the newest that calls for a cut.
	lastClose, lastChange uint64
	// saved is that of the newest snapshot that was not discarded, and previousSaved that of the one before.
	saved, previousSaved uint64
	// loaded is that of the image from which the server has started.
	loaded uint64
	// publishable is that of the newest snapshot whose cut was not aborted, and previousPublishable that of the one before.
	// A cut can be aborted after its snapshot has been accepted.
	publishable, previousPublishable uint64
	published                        uint64
	// unwritten has the versions that publications have left out.
	unwritten UnwrittenVersions
	// awaited is the highest that a caller of WaitForPublication has needed.
	awaited uint64
	// advanced is closed and replaced when published rises.
	advanced chan struct{}
}

// startPublication follows the loading of the tree. A job that has once tracked its closes always does, so that no sequence is outdated.
func (s *Server) startPublication() {
	s.publication = publicationState{
		isTracking: s.config.TracksCloses || !s.config.PublishedPaths.IsEmpty() || s.tree.lastSequence > 0,
		lastClose:  s.tree.lastSequence, loaded: s.tree.lastSequence, advanced: make(chan struct{}),
	}
}

func (t *Tree) takeSequence() uint64 {
	t.lastSequence++
	return t.lastSequence
}

func (l *Link) getJobPath() string {
	if l.Parent.number == dirformat.RootInode || len(l.Parent.Links) == 0 {
		return l.Name
	}
	return l.Parent.Links[0].getJobPath() + "/" + l.Name
}

func (s *Server) publishesAllPaths() bool {
	return s.config.PublishedPaths.All || s.tree.allPathsSequence > 0
}

// isPublished also holds for a directory above a published path, because its renaming changes that path.
func (s *Server) isPublished(entry *Link) bool {
	if s.publishesAllPaths() {
		return true
	}
	jobPath, paths := entry.getJobPath(), s.config.PublishedPaths
	return paths.contains(jobPath) || slices.ContainsFunc(paths.Trees, func(top string) bool { return isAtOrBelow(top, jobPath) })
}

// recordEvent notes that a publication would now have something new at one of entries.
func (s *Server) recordEvent(entries ...*Link) {
	if s.publication.lastClose = s.tree.takeSequence(); s.publication.lastChange <= s.publication.saved && slices.ContainsFunc(entries, s.isPublished) {
		s.publication.lastChange = s.tree.lastSequence
	}
}

// recordNewName follows the creation of an entry, or the renaming of something onto it.
func (s *Server) recordNewName(directory *Inode, name []byte) {
	s.recordGuardedChange(directory)
	if entry := directory.Children.ByName[string(name)]; s.publication.isTracking {
		if entry.Child.closeState.isOpen && entry.Child.closeState.sequence == 0 {
			s.tree.takeSequence() // The file is not complete yet.
		} else {
			s.recordEvent(entry)
		}
		entry.sequence, entry.Child.record = s.tree.lastSequence, nil
	}
}

// recordRemoval precedes the removal of entry, or its renaming.
func (s *Server) recordRemoval(entry *Link) {
	s.recordGuardedChange(entry.Parent)
	// A file that no snapshot has had cannot have been published.
	if s.publication.isTracking && (s.publication.saved == 0 || entry.sequence <= s.publication.saved) {
		s.recordEvent(entry)
	} else if s.publication.isTracking {
		s.tree.takeSequence() // The whiteout may have it.
	}
}

// isRemovalPublished reports whether a publication has applied the job's newest removal of name in directory, with all that was below it.
func (s *Server) isRemovalPublished(directory *Inode, name string) bool {
	sequence := directory.Children.Whiteouts[name].GetSequence()
	if !s.publication.includes(sequence) {
		return false
	}
	jobPath := path.Join(directory.GetJobPath(), name)
	return s.isPublishedToBase(jobPath) && !s.publication.unwritten.overlaps(jobPath, sequence)
}

// includes is false for 0, which is no sequence.
func (p *publicationState) includes(sequence uint64) bool {
	return sequence > 0 && sequence <= p.published
}

// isPublishedToBase reports whether the publications so far have written their changes of jobPath to its true path.
func (s *Server) isPublishedToBase(jobPath string) bool {
	paths := s.config.PublishedPaths
	return (paths.contains(jobPath) || s.publication.includes(s.tree.allPathsSequence)) && (!paths.HasSeparateOutput || dirformat.IsOutside(jobPath)) &&
		!s.isPrivatePath(jobPath) && len(jobPath) <= dirformat.MaxPathLength && !strings.HasPrefix(jobPath, dirformat.PartialPutPrefix)
}

// recordCompletion makes the current state of node a version to publish, at the position of sequence.
func (s *Server) recordCompletion(node *Inode, sequence uint64) {
	s.recordEvent(node.Links...)
	if sequence == 0 {
		sequence = s.tree.lastSequence
	}
	state := &node.closeState
	// An empty file that is opened again was only created.
	if state.sequence <= s.publication.published || state.isProvisional() {
		state.firstSequence = sequence
	}
	state.sequence, state.closedSize, state.isOpen, state.isOverwritten, node.record = sequence, node.size, false, false, nil
	// The next holder must see that version even if the job opens the file again.
	state.isSynced = node.size == 0 && node.sharing != nil && node.sharing.isEmptiedUnderLock
}

// recordContentChange follows a change of node from the offset start on.
func (s *Server) recordContentChange(c *call, node *Inode, start, previousSize uint64) {
	if !s.publication.isTracking {
		return
	}
	s.recordGuardedWrite(node)
	state, isEmptied := &node.closeState, s.isGuardedTruncation(c, node)
	if isEmptied || node.sharing != nil {
		node.getSharing().isEmptiedUnderLock = isEmptied
	}
	if state.changeSequence = s.tree.takeSequence(); start < previousSize || isEmptied {
		state.rewriteSequence = state.changeSequence
	}
	// A creation or truncation precedes the open that it is part of. A handle may be from an incarnation that tracked no closes.
	if state.isOpen = state.isOpen || c.request.GetOpen() != nil || c.request.GetCreate().GetOpen() != nil || s.hasWriter(node); !state.isOpen {
		s.recordCompletion(node, 0)
		return
	}
	// `9>lock` truncates a lock file before it waits for the lock, and so for this job's publication, which must not wait for that file.
	if c.request.GetOpen() != nil && node.getSharing().hasHadLockClaim && state.closedSize <= maxLockFileBytes {
		state.closedSize, state.isSynced = 0, false
	}
	state.isOverwritten = state.isOverwritten || start < state.closedSize
	if logs := s.config.PublishedPaths.Logs; len(logs) > 0 && node.size > 0 && s.publication.lastChange <= s.publication.saved &&
		slices.ContainsFunc(node.Links, func(entry *Link) bool { return isLogEntry(entry, logs) }) {
		s.publication.lastChange = state.changeSequence
	}
}

func isLogEntry(entry *Link, logs []string) bool {
	return slices.ContainsFunc(logs, func(log string) bool { return path.Base(log) == entry.Name && log == entry.getJobPath() })
}

// recordAttributeChange follows a change of the mode, group or times of node.
func (s *Server) recordAttributeChange(node *Inode) {
	switch s.recordGuardedChange(node.getParent()); {
	case !s.publication.isTracking:
	case node.Children != nil:
		// Its sequence would make all its contents new.
		s.recordEvent(node.Links...)
		node.closeState.changeSequence = s.tree.lastSequence
	case node.closeState.isOpen:
		node.closeState.changeSequence = s.tree.takeSequence()
	default:
		s.recordCompletion(node, 0)
	}
}

// recordWritableOpen follows the opening of a handle. A restoring mount only takes over one of its rank's.
func (s *Server) recordWritableOpen(mount *attachment, node *Inode) {
	if node.sharing.opens[mount].writerCount++; s.publication.isTracking && !mount.isRestoring {
		// An empty version that is published already is not provisional. The image must say so, for a restart.
		node.closeState.isSynced = node.closeState.isSynced || node.size == 0 && node.isPublishedVersion()
		node.closeState.isOpen, node.record = true, nil
	}
}

// recordDescriptorClose orders a close(2), which the guest waits for. The release of its handle may arrive later, and after other ranks' closes.
func (s *Server) recordDescriptorClose(node *Inode) {
	if node.closeState.isOpen && node.closeState.changeSequence > node.closeState.sequence && !slices.ContainsFunc(node.Links, func(entry *Link) bool { return isLogEntry(entry, s.config.PublishedPaths.Logs) }) {
		s.publication.lastClose = s.tree.takeSequence()
		node.getSharing().closeSequence = s.tree.lastSequence
	}
}

// recordSync makes the current contents of an open file a version to publish, as if it had been closed and opened again. A log needs
// none, and a reader would take the journal of SQLite's open transaction for that of a crashed one.
func (s *Server) recordSync(node *Inode) {
	isExempt := func(entry *Link) bool {
		return isLogEntry(entry, s.config.PublishedPaths.Logs) || strings.HasSuffix(entry.Name, "-journal") || strings.HasSuffix(entry.Name, "-wal")
	}
	if state := &node.closeState; state.isOpen && state.changeSequence > state.sequence && (node.size > 0 || state.rewriteSequence > state.sequence) && !slices.ContainsFunc(node.Links, isExempt) {
		s.recordCompletion(node, 0)
		state.isOpen, state.isSynced = true, true
	}
}

// releaseWriter precedes the release of a handle that was open for writing.
func (s *Server) releaseWriter(mount *attachment, node *Inode) {
	if node.sharing.opens[mount].writerCount--; !node.closeState.isOpen || mount.isRestoring || s.hasWriter(node) {
		return
	}
	state, sequence := &node.closeState, node.sharing.closeSequence
	// An empty file was left out of the publications meanwhile.
	if state.changeSequence <= state.sequence && (state.sequence == 0 || !state.isProvisional()) {
		state.isOpen, node.record = false, nil
		return
	}
	// The file may have been open in a snapshot since, or have changed through a mapping.
	if sequence <= max(s.publication.saved, state.changeSequence) {
		sequence = 0
	}
	s.recordCompletion(node, sequence)
}

// hasWriter ignores the destination of a migration while the source runs, because its handles may be outdated.
func (s *Server) hasWriter(node *Inode) bool {
	for mount, open := range node.getSharing().opens {
		if open.writerCount > 0 && (!mount.isRestoring || !s.hasActiveMount(mount.rank)) {
			return true
		}
	}
	return false
}

func (s *Server) hasActiveMount(rank uint32) bool {
	for session := range s.sessions {
		for _, mount := range session.mounts {
			if mount.rank == rank && !mount.isRestoring {
				return true
			}
		}
	}
	return false
}

// PublicationDemand is whether a cut would let more be published.
type PublicationDemand int

// The values of PublicationDemand.
const (
	DemandNone PublicationDemand = iota
	// DemandChanged means that a published path has changed since the last snapshot.
	DemandChanged
	// DemandAwaited means that WaitForPublication needs a further snapshot.
	DemandAwaited
)

// GetPublicationDemand returns the demand as of now.
func (s *Server) GetPublicationDemand() PublicationDemand {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch p := s.publication; {
	case p.awaited > max(p.publishable, p.published):
		return DemandAwaited
	case p.lastChange > p.publishable:
		return DemandChanged
	}
	return DemandNone
}

// RecordAbortedCut says that no checkpoint has the newest snapshot, so that its changes need another cut.
func (s *Server) RecordAbortedCut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publication.publishable = s.publication.previousPublishable
}

// UnwrittenVersions has the files and removals that the result of dirformat.CoverPaths covers, as far as they were complete at Sequence.
type UnwrittenVersions struct {
	Paths    [][]byte
	Sequence uint64
}

func (v UnwrittenVersions) contains(jobPath string, sequence uint64) bool {
	return sequence <= v.Sequence && dirformat.IsCovered(v.Paths, jobPath)
}

// overlaps reports whether the removal with sequence may be missing at jobPath, above it or below it.
func (v UnwrittenVersions) overlaps(jobPath string, sequence uint64) bool {
	removalPath := dirformat.GetRemovalPath(jobPath)
	return v.contains(removalPath, sequence) ||
		sequence <= v.Sequence && slices.ContainsFunc(v.Paths, func(unwritten []byte) bool { return isAtOrBelow(string(unwritten), removalPath) })
}

// RecordPublication takes the Sequence of the job's newest PublicationResult, and what any publication may not have written at its path.
func (s *Server) RecordPublication(sequence uint64, unwritten UnwrittenVersions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := &s.publication; sequence > p.published {
		close(p.advanced)
		s.forgetPublishedAppends()
		p.published, p.unwritten, p.advanced = sequence, unwritten, make(chan struct{})
		s.watchPublishedFiles()
	}
}

// RequireSnapshot makes the next WaitForPublication wait for a snapshot that follows this call, even if no file has changed.
func (s *Server) RequireSnapshot() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.publication.isTracking {
		s.publication.lastClose = s.tree.takeSequence()
	}
}

// WaitForPublication returns once every file that was closed before the call is published. From its first call on, all paths are.
// It calls onDemand if that needs a cut.
func (s *Server) WaitForPublication(ctx context.Context, onDemand func()) error {
	s.mu.Lock()
	p := &s.publication
	if p.isTracking && s.tree.allPathsSequence == 0 {
		if s.tree.allPathsSequence = s.tree.takeSequence(); p.lastClose > 0 && !s.config.PublishedPaths.All {
			p.lastClose = s.tree.allPathsSequence
		}
	}
	awaited := p.lastClose
	p.awaited = max(p.awaited, awaited)
	for p.published < awaited {
		advanced := p.advanced
		s.mu.Unlock()
		onDemand()
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.ctx.Done():
			return wire.ErrClosed
		}
		s.mu.Lock()
	}
	s.mu.Unlock()
	return nil
}
