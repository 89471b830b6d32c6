package chains

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	// These bound the memory of a merge. They exceed the limit of an input, because a later overlay may remove files.
	maxWrittenPathCount = 2 * dirformat.MaxInputEntryCount
	maxChangedPathCount = 8 * dirformat.MaxInputEntryCount
	// maxFingerprintCount bounds the record of a path that every job of a long chain rewrites.
	maxFingerprintCount = 512
)

// chainHistory is the net effect of a set of jobs, which includes the ancestors of each. Every change has
// the job that made it as its author. Of two changes of a path, one is outdated if the history with the
// other includes its author.
type chainHistory struct {
	isAncestor map[uint64]bool
	paths      map[string]*pathChange
	// writtenPathCount counts the paths to which mergeHistory has given an entry.
	writtenPathCount int
	// formerOutputs are those of the jobs.
	formerOutputs []*jobfspb.FormerOutput
}

// pathContents is the result of a write or a removal.
type pathContents struct {
	contentsAuthor uint64
	// entry is nil for a removal.
	entry  *jobfspb.Entry
	source *fileSource
	// isDirect means that the new job names the author as a dependency.
	isDirect bool
	// lostInput is set if entry is nil because lostBy, a member of an ensemble of the second release, kept no original of that file.
	lostInput *jobfspb.Entry
	lostBy    string
	// tails is jobfspb.InheritedChange.Tails.
	tails []*jobfspb.InheritedChange_Tail
}

// pathChange is jobfspb.InheritedChange in memory.
type pathChange struct {
	pathContents
	modeAuthor, timeAuthor uint64
	mode                   uint32
	groupID                *uint32
	modificationTime       int64
	baseFingerprints       []uint64
	whiteout               *jobfspb.Whiteout
}

func newChainHistory() *chainHistory {
	// Every change supersedes the absence of one, whose author is 0.
	return &chainHistory{isAncestor: map[uint64]bool{0: true}, paths: map[string]*pathChange{}}
}

func decodePathChange(saved *jobfspb.InheritedChange) *pathChange {
	return &pathChange{
		pathContents: pathContents{contentsAuthor: saved.ContentsAuthor, tails: saved.Tails}, baseFingerprints: saved.BaseFingerprints, whiteout: saved.Whiteout,
		modeAuthor: saved.ModeAuthor, mode: saved.Mode, groupID: saved.GroupId, timeAuthor: saved.TimeAuthor, modificationTime: saved.ModificationTime,
	}
}

func (h *chainHistory) encodeInto(manifest *jobfspb.InputManifest) {
	manifest.Ancestors = slices.Sorted(maps.Keys(h.isAncestor))[1:]
	for _, name := range slices.Sorted(maps.Keys(h.paths)) {
		c := h.paths[name]
		manifest.InheritedChanges = append(manifest.InheritedChanges, &jobfspb.InheritedChange{
			Path: []byte(name), ContentsAuthor: c.contentsAuthor, IsRemoved: c.isRemoved(), BaseFingerprints: c.baseFingerprints, Whiteout: c.whiteout, Tails: c.tails,
			ModeAuthor: c.modeAuthor, Mode: c.mode, GroupId: c.groupID, TimeAuthor: c.timeAuthor, ModificationTime: c.modificationTime,
		})
	}
}

// computeFingerprint identifies the type and contents of an input. The modification time stands in for a missing digest.
func computeFingerprint(input *jobfspb.Entry) uint64 {
	switch {
	case !dirformat.IsRegular(input.Mode):
		return xxh3.Hash(fmt.Appendf(nil, "type %o %s", input.Mode&unix.S_IFMT, input.SymlinkTarget))
	case len(input.ContentDigest) == 0:
		return xxh3.Hash(fmt.Appendf(nil, "time %d %d", input.Size, input.ModificationTime))
	}
	return xxh3.Hash(fmt.Appendf(nil, "digest %d %s", input.Size, input.ContentDigest))
}

func (c *pathChange) isRemoved() bool { return c.contentsAuthor != 0 && c.entry == nil }

// isBasedOn reports whether upload is a version that an ancestor has changed.
func (c *pathChange) isBasedOn(upload *jobfspb.Entry) bool {
	withoutDigest := &jobfspb.Entry{Mode: upload.Mode, Size: upload.Size, ModificationTime: upload.ModificationTime, SymlinkTarget: upload.SymlinkTarget}
	asLink := &jobfspb.Entry{Mode: unix.S_IFLNK, SymlinkTarget: upload.SourceSymlinkTarget}
	return slices.ContainsFunc([]*jobfspb.Entry{upload, withoutDigest, asLink}, func(version *jobfspb.Entry) bool {
		return slices.Contains(c.baseFingerprints, computeFingerprint(version))
	})
}

func (c *pathChange) addFingerprint(fingerprint uint64) {
	if !slices.Contains(c.baseFingerprints, fingerprint) {
		c.baseFingerprints = append(c.baseFingerprints, fingerprint)
	}
	if len(c.baseFingerprints) > maxFingerprintCount {
		// The first two are those of the version from before the chain.
		c.baseFingerprints = slices.Delete(c.baseFingerprints, 2, 3)
	}
}

// beginChange returns the record of a path that a job changes. input is the job's version before that, or nil.
func (h *chainHistory) beginChange(name string, input *jobfspb.Entry) *pathChange {
	if h.paths[name] == nil {
		h.paths[name] = &pathChange{}
	}
	if input != nil {
		h.paths[name].addFingerprint(computeFingerprint(input))
		h.paths[name].addFingerprint(jobfs.ComputeVersionFingerprint(input))
	}
	return h.paths[name]
}

// setAttributes records the attributes of changed that differ from those of input, which may be nil, or from the recorded ones.
func (c *pathChange) setAttributes(author uint64, input, changed *jobfspb.Entry) {
	hasMode := func(mode uint32, groupID *uint32) bool {
		return mode == changed.Mode && (groupID == changed.GroupId || groupID != nil && changed.GroupId != nil && *groupID == *changed.GroupId)
	}
	if input == nil || !hasMode(input.Mode, input.GroupId) || c.modeAuthor != 0 && !hasMode(c.mode, c.groupID) {
		c.modeAuthor, c.mode, c.groupID = author, changed.Mode, changed.GroupId
	}
	if input == nil || changed.ModificationTime != input.ModificationTime || c.timeAuthor != 0 && changed.ModificationTime != c.modificationTime {
		c.timeAuthor, c.modificationTime = author, changed.ModificationTime
	}
}

// mergeHistory adds the history of the next dependency.
func (h *chainHistory) mergeHistory(next *chainHistory) error {
	for name, added := range next.paths {
		existing := h.beginChange(name, nil)
		if existing.entry != nil {
			h.writtenPathCount--
		}
		whiteout := jobfs.JoinWhiteouts(existing.whiteout, added.whiteout)
		h.mergeChange(existing, added, next)
		existing.whiteout = whiteout
		if existing.entry != nil {
			h.writtenPathCount++
		}
		if h.writtenPathCount > maxWrittenPathCount {
			return fmt.Errorf("%w: it has more than %d files and directories", transfer.ErrInputTooLarge, dirformat.MaxInputEntryCount)
		}
		if len(h.paths) > maxChangedPathCount {
			return fmt.Errorf("%w: the jobs of the chain have changed more than %d paths", transfer.ErrInputTooLarge, maxChangedPathCount)
		}
	}
	maps.Copy(h.isAncestor, next.isAncestor)
	h.formerOutputs = jobfs.CompactFormerOutputs(append(h.formerOutputs, next.formerOutputs...))
	return nil
}

// mergeChange updates existing, which is part of h, with added, which is part of next.
func (h *chainHistory) mergeChange(existing, added *pathChange, next *chainHistory) {
	for _, fingerprint := range added.baseFingerprints {
		existing.addFingerprint(fingerprint)
	}
	switch {
	case added.contentsAuthor == existing.contentsAuthor:
		isDirect := existing.isDirect || added.isDirect
		if existing.lostInput != nil {
			existing.pathContents = added.pathContents
		}
		existing.isDirect = isDirect
	case h.isAncestor[added.contentsAuthor]:
	case next.isAncestor[existing.contentsAuthor], dirformat.IsDirectory(existing.entry.GetMode()) && dirformat.IsDirectory(added.entry.GetMode()):
		existing.pathContents = added.pathContents
	default:
		if added.hasPrecedenceOver(existing) {
			added.baseFingerprints = existing.baseFingerprints
			*existing = *added
		}
		return
	}
	if !h.isAncestor[added.modeAuthor] {
		existing.modeAuthor, existing.mode, existing.groupID = added.modeAuthor, added.mode, added.groupID
	}
	if !h.isAncestor[added.timeAuthor] && (next.isAncestor[existing.timeAuthor] || added.modificationTime > existing.modificationTime) {
		existing.timeAuthor, existing.modificationTime = added.timeAuthor, added.modificationTime
	}
}

// hasPrecedenceOver decides between the changes of two jobs of which neither ran after the other. c comes from the later dependency.
func (c *pathChange) hasPrecedenceOver(earlier *pathChange) bool {
	switch {
	case c.isRemoved() || earlier.isRemoved():
		return earlier.isRemoved()
	case c.isDirect || earlier.isDirect:
		return c.isDirect
	}
	return c.entry.ModificationTime >= earlier.entry.ModificationTime
}
