package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrBaseChanged reports that a live base lacks something that the job needs to continue from its checkpoint. A restart would fail again.
var ErrBaseChanged = errors.New("a live base has changed")

// openBase connects the loaded tree to its live bases.
func (s *Server) openBase(ctx context.Context, image sparse.Reader, saved *jobfspb.Tree) error {
	if !s.tree.hasLiveBase {
		return nil
	}
	if s.config.Base == nil {
		return errors.New("the job directory has a live base, and the server has no reader for it")
	}
	manifest := &jobfspb.InputManifest{}
	if err := sparse.ReadMessage(ctx, image, manifestExtent, dirformat.Version, manifest); err != nil {
		return err
	}
	for _, input := range manifest.Entries {
		if input.BaseFileSystem != "" {
			if err := s.config.Base.CheckFileSystem(ctx, string(input.BasePath), input.BaseFileSystem); err != nil {
				return fmt.Errorf("open the live base %s: %w", input.BasePath, err)
			}
		}
	}
	if top := s.tree.inodes[rootInode].base; top != nil {
		if err := s.config.Base.HoldDirectory(ctx, top.getPath()); err != nil {
			return fmt.Errorf("open the working directory %s: %w", top.getPath(), err)
		}
	}
	for _, record := range saved.Inodes {
		node := s.tree.inodes[record.Attributes.Inode]
		if node.base != nil && node.getParent().base == nil {
			s.tree.nestedBases = append(s.tree.nestedBases, node)
		}
		if len(record.OpenRanks) > 0 && node.base != nil && dirformat.IsRegular(node.mode) {
			if err := s.reopenBaseFile(ctx, node); err != nil {
				return err
			}
		}
	}
	if s.config.ReadLaterOutput == nil {
		return nil
	}
	return s.config.ReadLaterOutput(func(later sparse.Reader) error { return s.hideLaterOutput(ctx, later, manifest.Id) })
}

// hideLaterOutput makes the live bases look as if image, a later state of this job, had never been written to them.
func (s *Server) hideLaterOutput(ctx context.Context, image sparse.Reader, inputID string) error {
	later, _, err := readTree(ctx, image)
	if err != nil {
		return err
	}
	known, inputs := map[string]int64{}, map[string]*jobfspb.Entry{}
	for _, input := range s.tree.baseInputs {
		known[string(input.Path)] = input.FirstChangeTime
	}
	for _, input := range later.baseInputs {
		if inputs[string(input.Path)] == nil && input.FirstChangeTime > known[string(input.Path)] {
			inputs[string(input.Path)] = input
		}
	}
	for _, name := range slices.Sorted(maps.Keys(inputs)) {
		if err := s.restoreBaseInput(ctx, inputs[name], later.findLink(name), inputID); err != nil {
			return err
		}
	}
	s.hideLaterEntries(s.tree.inodes[rootInode], later.inodes[rootInode])
	return nil
}

// hideLaterEntries adds whiteouts at and below directory for the entries of later, which has the same path in the later state.
func (s *Server) hideLaterEntries(directory, later *inode) {
	for name, entry := range later.children.byName {
		existing := directory.children.byName[name]
		isSameDirectory := existing != nil && existing.child.children != nil && entry.child.children != nil
		switch {
		case entry.isBase:
		case isSameDirectory:
			s.hideLaterEntries(existing.child, entry.child)
		case directory.base != nil && (entry.child.base == nil || entry.child.isCreatedDirectory()):
			s.tree.hideOwnVersions(directory, name, entry.child)
			if existing != nil && existing.isBase { // The next lookup finds it again, unless it is the output.
				s.dropBaseLink(existing)
			}
		}
	}
	if directory.base == nil {
		return
	}
	for _, whiteout := range later.children.whiteouts {
		if whiteout.OwnTimes != nil {
			s.tree.addWhiteout(directory, &jobfspb.Whiteout{Name: whiteout.Name, OwnTimes: whiteout.OwnTimes})
		}
	}
}

// restoreBaseInput imports the version that a path had before the later state changed it into laterEntry, which is nil for a removal.
// A version that someone else has put there since stays live.
func (s *Server) restoreBaseInput(ctx context.Context, input *jobfspb.Entry, laterEntry *link, inputID string) error {
	jobPath, name := string(input.Path), path.Base(string(input.Path))
	parent := s.tree.findDirectory(path.Dir(jobPath))
	if parent == nil || parent.base == nil {
		return nil
	}
	existing := parent.children.byName[name]
	if existing != nil && !existing.isBase {
		return nil
	}
	truePath := path.Join(parent.base.getPath(), name)
	original := &livebase.Status{Mode: input.Mode, GroupID: input.GetGroupId(), Size: input.Size, ModificationTime: input.ModificationTime, ChangeTime: input.ModificationTime, SymlinkTarget: input.SymlinkTarget}
	var file livebase.File
	if !dirformat.IsDirectory(input.Mode) {
		statuses, err := s.config.Base.Stat(ctx, truePath)
		if err != nil {
			return fmt.Errorf("examine %s: %w", truePath, err)
		}
		current, isAppended := statuses[0], laterEntry.isAtInputPath() && laterEntry.child.live != nil && laterEntry.child.live.AppendOffset != nil
		hasOriginalContents := hasVersion(current, input) || current != nil && laterEntry.isAtInputPath() &&
			(isAppended && current.Size >= input.Size || laterEntry.child.version == 0 && hasVersion(current, laterEntry.child.describeVersion()))
		// An interrupted transfer may have removed the input without creating the directory that replaces it.
		isRemoved := current == nil && (laterEntry == nil || laterEntry.isBase || laterEntry.child.children != nil)
		isReplaced := laterEntry != nil && current != nil &&
			(hasVersion(current, laterEntry.child.describeVersion()) || laterEntry.child.children != nil && dirformat.IsDirectory(current.Mode))
		if !hasOriginalContents && !isRemoved && !isReplaced {
			return nil
		}
		if dirformat.IsRegular(input.Mode) && input.Mode&dirformat.ModeUnreadable == 0 {
			if file, err = s.openOriginal(ctx, truePath, dirformat.GetOriginalName(inputID, jobPath), hasOriginalContents); err != nil {
				return err
			}
			defer file.Close()
		}
	}
	if existing != nil && ((existing.child.mode^input.Mode)&unix.S_IFMT != 0 || !bytes.Equal(existing.child.symlinkTarget, input.SymlinkTarget)) {
		s.dropBaseLink(existing)
		existing = nil
	}
	if existing == nil {
		existing = s.tree.addBaseLink(parent, name, original)
	}
	node := existing.child
	if node.children != nil {
		s.tree.applyStatus(node, truePath, original)
		s.tree.importDirectory(node)
		return nil
	}
	if file.File != nil {
		wait := s.storage.fillSlot(node.slot, func(ctx context.Context, write func([]byte, uint64) error) error {
			return errors.Join(copyHostFile(ctx, file.File, input.Size, write))
		})
		if err := wait(); err != nil {
			return fmt.Errorf("copy the original of %s: %w", truePath, err)
		}
	}
	if node.base != nil {
		s.tree.applyStatus(node, truePath, original)
		s.tree.importFile(node)
	}
	if laterEntry.isAtInputPath() && laterEntry.child.live != nil && laterEntry.child.live.AppendOffset != nil {
		// The next transfer takes back what the earlier one appended.
		node.beginAppends()
		node.version++
	}
	return nil
}

// isAtInputPath reports whether l, which may be nil, is an input of which no ancestor has been renamed.
func (l *link) isAtInputPath() bool {
	return l != nil && l.isInput && (l.isInputOfBase() || len(l.parent.links) == 0 || l.parent.links[0].isAtInputPath())
}

func hasVersion(status *livebase.Status, version *jobfspb.Entry) bool {
	return status != nil && computeVersionFingerprint(describeBaseStatus(status)) == computeVersionFingerprint(version)
}

// openOriginal opens the hard link originalName that a transfer has left for truePath. isInPlace permits the file at truePath if there is none.
// The link comes first, because the output can have the size and time of the input.
func (s *Server) openOriginal(ctx context.Context, truePath, originalName string, isInPlace bool) (file livebase.File, err error) {
	err = unix.ENOENT
	for directory := truePath; errors.Is(err, unix.ENOENT) && directory != "/"; {
		directory = path.Dir(directory)
		file, err = s.config.Base.Open(ctx, path.Join(directory, originalName))
	}
	if errors.Is(err, unix.ENOENT) && isInPlace {
		file, err = s.config.Base.Open(ctx, truePath)
	}
	if errors.Is(err, unix.ENOENT) {
		err = fmt.Errorf("%w: the job's earlier run has replaced or removed %s, and its previous version %s is missing", ErrBaseChanged, truePath, originalName)
	}
	return file, err
}
