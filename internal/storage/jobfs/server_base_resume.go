package jobfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrBaseChanged reports that a live base lacks something that the job needs to continue from its checkpoint. A restart would fail again.
var ErrBaseChanged = errors.New("a live base has changed")

// openBase connects the loaded tree to its live bases. later is the result of readLaterOutput.
func (s *Server) openBase(ctx context.Context, image sparse.Reader, saved *jobfspb.Tree, later *Tree) error {
	if !s.tree.HasLiveBase {
		return nil
	}
	if s.config.Base == nil {
		return errors.New("the job directory has a live base, and the server has no reader for it")
	}
	manifest := &jobfspb.InputManifest{}
	if err := sparse.ReadMessage(ctx, image, dirformat.ManifestExtent, dirformat.Version, manifest); err != nil {
		return err
	}
	for _, input := range manifest.Entries {
		if input.BaseFileSystem != "" {
			if err := s.config.Base.CheckFileSystem(ctx, string(input.BasePath), input.BaseFileSystem); err != nil {
				return fmt.Errorf("open the live base %s: %w", input.BasePath, err)
			}
		}
	}
	s.isPrivatePath, s.uploadedBaseInputs = findPrivatePaths(manifest.Entries), listEntriesInBases(manifest.Entries)
	// The manifest has only hashes of the ancestors' IDs.
	hasAncestors := len(manifest.Ancestors) > 0
	s.inputID, s.isOwnInputID = manifest.Id, func(inputID string) bool { return inputID == s.inputID || hasAncestors }
	if top := s.tree.Inodes[dirformat.RootInode].Base; top != nil {
		if err := s.config.Base.HoldDirectory(ctx, top.getPath()); err != nil {
			return fmt.Errorf("open the working directory %s: %w", top.getPath(), err)
		}
	}
	for _, record := range saved.Inodes {
		node := s.tree.Inodes[record.Attributes.Inode]
		if node.Base != nil && node.getParent().Base == nil {
			s.tree.nestedBases = append(s.tree.nestedBases, node)
		}
	}
	// The later output may have replaced an open file, whose inode then gets the original.
	if s.recordPendingAppends(saved); later != nil {
		if err := s.hideLaterOutput(ctx, later, manifest.Id); err != nil {
			return err
		}
	}
	for _, record := range saved.Inodes {
		if node := s.tree.Inodes[record.Attributes.Inode]; len(record.OpenRanks) > 0 && node.Base != nil && dirformat.IsRegular(node.Mode) {
			if err := s.reopenBaseFile(ctx, node); err != nil {
				return err
			}
		}
	}
	return nil
}

// hideLaterOutput makes the live bases look as if neither later, a later state of this job, nor any output that was rolled back before it had been written to them.
func (s *Server) hideLaterOutput(ctx context.Context, later *Tree, inputID string) error {
	moves, err := s.replayHostRenames(ctx, later)
	if err != nil {
		return err
	}
	s.renumberUndoneChanges(later)
	s.tree.setUndoneChanges(s.tree.listUndoneChanges(later))
	s.reverseReplayedMoves(ctx, moves)
	importTimes := map[string]int64{}
	for _, input := range s.tree.baseInputs {
		importTimes[string(input.Path)] = input.FirstChangeTime
	}
	if err := s.checkRestoredDirectories(ctx, importTimes); err != nil {
		return err
	}
	// The job may create a directory that the checkpoint has removed.
	byRemovedDirectory := map[string][]*jobfspb.Whiteout{}
	for _, change := range s.tree.undoneChanges {
		jobPath := string(change.Path)
		parent, name := s.tree.FindDirectory(path.Dir(jobPath)), path.Base(jobPath)
		if parent == nil && change.Outputs != nil {
			byRemovedDirectory[path.Dir(jobPath)] = append(byRemovedDirectory[path.Dir(jobPath)], s.renumberWhiteout(change.Outputs))
		}
		if parent == nil || parent.Base == nil {
			continue
		}
		if change.Outputs != nil {
			s.tree.AddWhiteout(parent, s.renumberWhiteout(change.Outputs))
		}
		if existing := parent.Children.ByName[name]; change.Input.GetFirstChangeTime() > importTimes[jobPath] && (existing == nil || existing.isBase) {
			err := s.restoreBaseInput(ctx, parent, change, inputID)
			if truePath := path.Join(parent.Base.getPath(), name); errors.Is(err, unix.EACCES) {
				return fmt.Errorf("%w: the job's earlier run has changed %s, and the job's owner may not read its previous version; restore the permissions and resume the job", ErrBaseChanged, truePath)
			} else if err != nil {
				return fmt.Errorf("restore %s: %w", truePath, err)
			}
		}
		if existing := parent.Children.ByName[name]; existing != nil && existing.isBase && change.Outputs != nil {
			s.dropBaseLink(existing) // The next lookup finds it again, unless it is an output.
		}
	}
	s.tree.addNestedWhiteouts(byRemovedDirectory)
	return nil
}

// checkRestoredDirectories fails if the host has renamed a known directory with an input to restore, which would otherwise count as removed.
func (s *Server) checkRestoredDirectories(ctx context.Context, importTimes map[string]int64) error {
	tops := s.tree.listBaseTopPaths()
	isChecked := map[string]bool{".": true}
	for _, change := range s.tree.undoneChanges {
		if change.Input.GetFirstChangeTime() <= importTimes[string(change.Path)] {
			continue
		}
		for jobPath := string(change.Path); !isChecked[jobPath]; jobPath = path.Dir(jobPath) {
			isChecked[jobPath] = true
			node := s.tree.FindDirectory(jobPath)
			if node == nil || node.Base == nil || node.Base.reference.BirthTime == 0 || node.getParent().Base == nil {
				continue
			}
			truePath := node.Base.getPath()
			if newPath := s.findNewPath(ctx, node, tops); newPath != "" {
				return fmt.Errorf("%w: %s, which the job's earlier run has changed, was renamed to %s; rename it back, in place of any copy of the output there, and resume the job", ErrBaseChanged, truePath, newPath)
			}
		}
	}
	return nil
}

// findNewPath returns the path below tops to which the host has renamed directory, or an empty string. Errors are left to the restoration of its files.
func (s *Server) findNewPath(ctx context.Context, directory *Inode, tops []string) string {
	if s.isDirectoryAt(ctx, directory, directory.Base.getPath()) {
		return ""
	}
	if truePaths, _ := s.config.Base.FindPaths(ctx, livebase.NewMoveSearch(directory.Base.reference), tops); len(truePaths) > 0 {
		return truePaths[0]
	}
	return ""
}

// restoreBaseInput imports the input of change into parent, which has the whiteout for its outputs. A version that someone else has put there stays live.
func (s *Server) restoreBaseInput(ctx context.Context, parent *Inode, change *jobfspb.UndoneChange, inputID string) error {
	input, name := change.Input, path.Base(string(change.Path))
	truePath := path.Join(parent.Base.getPath(), name)
	var file livebase.File
	original := describeInputStatus(input)
	statuses, err := s.config.Base.Stat(ctx, truePath)
	if dirformat.IsDirectory(input.Mode) {
		// The host may rename it before the job's first lookup.
		if err == nil && statuses[0] != nil && dirformat.IsDirectory(statuses[0].Mode) {
			original.Inode, original.BirthTime = statuses[0].Inode, statuses[0].BirthTime
		}
	} else {
		if err != nil {
			return err
		}
		current := statuses[0]
		if current != nil && !hasInputContents(current, change) && !parent.isWhitedOut(name, current) {
			return nil
		}
		if dirformat.IsRegular(input.Mode) && input.Mode&dirformat.ModeUnreadable == 0 {
			var originalNames []string
			for _, jobPath := range dirformat.ListFormerPaths(s.tree.directoryMoves, string(change.Path)) {
				originalNames = append(originalNames, dirformat.GetOriginalName(inputID, jobPath, input.Size, input.ModificationTime))
			}
			if file, err = s.openOriginal(ctx, truePath, originalNames, change); err != nil {
				return err
			}
			if file.File != nil {
				defer file.Close()
			} else if dirformat.IsBytecodeCache(truePath) {
				return nil // The output has replaced another job's version.
			} else if current != nil || change.IsRemoved {
				return fmt.Errorf("%w: the job's earlier run has replaced or removed the file, and its previous version %s is missing", ErrBaseChanged, strings.Join(originalNames, " or "))
			}
		}
		// With an original, the path may be absent only because a transfer is replacing it.
		if current == nil && !change.IsRemoved && file.File == nil {
			return nil
		}
	}
	existing := parent.Children.ByName[name]
	linked := s.tree.baseHardLinks[input.HardLinkKey]
	if existing != nil && (linked != nil && linked != existing.Child || (existing.Child.Mode^input.Mode)&unix.S_IFMT != 0 || !bytes.Equal(existing.Child.symlinkTarget, input.SymlinkTarget)) {
		s.dropBaseLink(existing)
		existing = nil
	}
	// The host may have replaced an open file before the rolled-back run changed the new one.
	if existing != nil && file.File != nil && existing.Child.isOpen() && !hasVersion(original, existing.Child.describeVersion()) && !existing.Child.canContinueWith(file.Status) {
		s.dropBaseLink(existing)
		existing = nil
	}
	if existing == nil {
		existing = s.tree.addBaseLinkTo(linked, parent, name, original)
	}
	node := existing.Child
	if s.publication.isTracking {
		existing.sequence, node.record = s.tree.takeSequence(), nil
	}
	if node.Children != nil {
		s.tree.applyStatus(node, truePath, original)
		s.tree.importDirectory(node)
		return nil
	}
	if file.File != nil && node.Base != nil {
		wait := s.storage.fillSlot(node.Slot, func(ctx context.Context, write func([]byte, uint64) error) error {
			return errors.Join(copyHostFile(ctx, file.File, input.Size, write))
		})
		if err := wait(); err != nil {
			return err
		}
	}
	if node.Base != nil {
		s.tree.applyStatus(node, truePath, original)
		s.tree.setHardLinkKey(node, input.HardLinkKey)
		node.updateLiveState(func(live *jobfspb.LiveState) { live.UnseenLinks = input.UnseenLinks })
		s.tree.importFile(node)
		// The import has included the other hard links.
		s.numberLinkedInputs(node)
	}
	if change.IsAppended {
		// The next transfer takes back what the earlier one appended.
		node.beginAppends()
		node.Version++
	}
	return nil
}

// describeInputStatus returns a status without an identity.
func describeInputStatus(input *jobfspb.Entry) *livebase.Status {
	return &livebase.Status{Mode: input.Mode, GroupID: input.GetGroupId(), Size: input.Size, ModificationTime: input.ModificationTime, ChangeTime: input.ModificationTime, SymlinkTarget: input.SymlinkTarget}
}

func hasVersion(status *livebase.Status, version *jobfspb.Entry) bool {
	return status != nil && ComputeVersionFingerprint(describeBaseStatus(status)) == ComputeVersionFingerprint(version)
}

// hasInputContents reports whether the file with status begins with the input of change, unless an output has replaced it.
func hasInputContents(status *livebase.Status, change *jobfspb.UndoneChange) bool {
	input := change.Input
	return hasVersion(status, input) || dirformat.IsRegular(status.Mode) &&
		(change.IsAppended && status.Size >= input.Size || status.Size == input.Size && slices.Contains(change.UpdatedTimes, status.ModificationTime))
}

// openOriginal opens a file that begins with the input of change, or none. That is a hard link in originalNames if a transfer has created it,
// because an output can have the size and time of the input. A transfer may be running, so the link is looked up after truePath is opened.
func (s *Server) openOriginal(ctx context.Context, truePath string, originalNames []string, change *jobfspb.UndoneChange) (livebase.File, error) {
	current, currentErr := s.config.Base.Open(ctx, truePath)
	original, err := livebase.File{}, error(unix.ENOENT)
	for directory := truePath; errors.Is(err, unix.ENOENT) && directory != "/"; {
		directory = path.Dir(directory)
		for index := 0; errors.Is(err, unix.ENOENT) && index < len(originalNames); index++ {
			original, err = s.openTrustedOriginal(ctx, directory, originalNames[index])
		}
	}
	if currentErr == nil {
		if errors.Is(err, unix.ENOENT) && hasInputContents(current.Status, change) {
			return current, nil
		}
		current.Close()
	}
	if errors.Is(err, unix.ENOENT) {
		err = currentErr
	}
	if errors.Is(err, unix.ENOENT) {
		err = nil
	}
	return original, err
}

// openTrustedOriginal returns ENOENT for another user's file in a sticky directory. Anyone can create that.
func (s *Server) openTrustedOriginal(ctx context.Context, directory, name string) (livebase.File, error) {
	original, err := s.config.Base.Open(ctx, path.Join(directory, name))
	if err != nil || original.Status.IsOwned {
		return original, err
	}
	statuses, err := s.config.Base.Stat(ctx, directory)
	if err == nil && statuses[0] != nil && statuses[0].Mode&unix.S_ISVTX == 0 {
		return original, nil
	}
	original.Close()
	return livebase.File{}, cmp.Or(err, error(unix.ENOENT))
}
