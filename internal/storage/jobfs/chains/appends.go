package chains

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Each job that appends to a file of a live base has its own copy: a prefix, which it found there, and its tail. A successor that
// inherits the file gets the longest prefix, and every tail that this lacks. See journal/bug-successor-inherits-one-tail.md.

// maxJoinedBytes bounds the memory of the tails of all files, and of the differences between their prefixes.
const maxJoinedBytes = 64 << 20

// appendedVersion is one predecessor's copy.
type appendedVersion struct {
	pathContents
	isAncestor map[uint64]bool
}

// appendedVersions is indexed by job path. It includes the predecessors whose output is written.
type appendedVersions map[string][]*appendedVersion

func (v *appendedVersion) getPrefixLength() uint64 {
	length := v.entry.Size
	for _, tail := range v.tails {
		length -= min(tail.Length, length)
	}
	return length
}

// supersedes reports whether the prefix of v follows from other.
func (v *appendedVersion) supersedes(other *appendedVersion) bool {
	return v.isAncestor[other.contentsAuthor] && !slices.ContainsFunc(v.tails, func(tail *jobfspb.InheritedChange_Tail) bool { return tail.Author == other.contentsAuthor })
}

func (a appendedVersions) addHistory(history *chainHistory) {
	for name, change := range history.paths {
		if len(change.tails) == 0 || change.entry == nil || change.source == nil {
			continue
		}
		added := &appendedVersion{change.pathContents, history.isAncestor}
		if !slices.ContainsFunc(a[name], func(other *appendedVersion) bool { return other.supersedes(added) }) {
			a[name] = append(slices.DeleteFunc(a[name], added.supersedes), added)
		}
	}
}

// joinTails changes each file that the job inherits from one of several appenders.
func (a appendedVersions) joinTails(ctx context.Context, history *chainHistory, overlays []Overlay) error {
	reader := &tailReader{overlays: overlays}
	for _, name := range slices.Sorted(maps.Keys(a)) {
		if change := history.paths[name]; len(a[name]) > 1 && change != nil && change.entry != nil && len(change.tails) > 0 {
			if err := reader.joinVersions(ctx, change, a[name]); err != nil {
				return fmt.Errorf("join the appends to %q: %w", dirformat.GetTruePath("", name), err)
			}
		}
	}
	return nil
}

type tailReader struct {
	overlays  []Overlay
	byteCount uint64
}

func newUnjoinedError(cause string) error {
	return fmt.Errorf("%w: %s; write the outputs of the jobs that it runs after with `gang wait`, and submit this job again", ErrInputLost, cause)
}

func (r *tailReader) readRange(ctx context.Context, source *fileSource, start, end uint64) ([]byte, error) {
	if r.byteCount += end - start; r.byteCount > maxJoinedBytes {
		return nil, newUnjoinedError(fmt.Sprintf("the appends exceed %d bytes", maxJoinedBytes))
	}
	data := make([]byte, end-start)
	return data, r.overlays[source.layerIndex].ReadImage(func(image sparse.Reader) error { return image.ReadAt(ctx, data, source.extent.Offset+start) })
}

// joinedTail is a tail with its contents.
type joinedTail struct {
	author uint64
	data   []byte
	// prefixLength is the offset before which a prefix cannot have it.
	prefixLength uint64
}

// readTails returns one tail for each author.
func (r *tailReader) readTails(ctx context.Context, versions []*appendedVersion) (tails []joinedTail, _ error) {
	isRead := map[uint64]bool{}
	for _, version := range versions {
		prefixLength := version.getPrefixLength()
		data, err := r.readRange(ctx, version.source, prefixLength, version.entry.Size)
		if err != nil {
			return nil, err
		}
		for _, tail := range version.tails {
			length := min(tail.Length, uint64(len(data)))
			if !isRead[tail.Author] {
				isRead[tail.Author], tails = true, append(tails, joinedTail{tail.Author, data[:length], prefixLength})
			}
			data = data[length:]
		}
	}
	return tails, nil
}

// findLines returns the first offset of part in data, or -1. Text that ends with a newline must also begin a line, or follow a cleared match.
func findLines(data, part []byte) int {
	for start := 0; ; {
		index := bytes.Index(data[start:], part)
		if index < 0 {
			return -1
		}
		if start += index; start == 0 || data[start-1] == '\n' || data[start-1] == 0 || !bytes.HasSuffix(part, []byte("\n")) {
			return start
		}
		start++
	}
}

func (r *tailReader) joinVersions(ctx context.Context, change *pathChange, versions []*appendedVersion) error {
	comparePrefixes := func(first, second *appendedVersion) int {
		return cmp.Compare(first.getPrefixLength(), second.getPrefixLength())
	}
	longest := slices.MaxFunc(versions, comparePrefixes)
	start := slices.MinFunc(versions, comparePrefixes).getPrefixLength() &^ (sparse.PageSize - 1)
	suffix, err := r.readRange(ctx, longest.source, start, longest.getPrefixLength())
	if err != nil {
		return err
	}
	tails, err := r.readTails(ctx, versions)
	if err != nil {
		return err
	}
	// An output that was written before the longest prefix was read has left its whole tail there. Equal tails need a match each.
	unmatched := slices.Clone(suffix)
	for index, tail := range tails {
		later := unmatched[tail.prefixLength-start:]
		if offset := findLines(later, tail.data); offset >= 0 {
			clear(later[offset:][:len(tail.data)])
			tails[index].data = nil
		}
	}
	change.tails = nil
	for _, tail := range tails {
		if firstLine := bytes.SplitAfterN(tail.data, []byte("\n"), 2)[0]; len(firstLine) > 0 && findLines(unmatched[tail.prefixLength-start:], firstLine) >= 0 {
			return newUnjoinedError("one job has read the file after another had published a part of its lines")
		}
		suffix, change.tails = append(suffix, tail.data...), append(change.tails, &jobfspb.InheritedChange_Tail{Author: tail.author, Length: uint64(len(tail.data))})
	}
	change.source = &fileSource{layerIndex: longest.source.layerIndex, extent: sparse.Extent{Offset: longest.source.extent.Offset, Length: start}, suffix: suffix}
	change.entry = proto.CloneOf(change.entry)
	change.entry.Size, change.entry.ContentDigest = start+uint64(len(suffix)), nil
	return nil
}
