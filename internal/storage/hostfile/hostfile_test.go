package hostfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/hostfile/hostfilepb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSet(t *testing.T) *Set {
	set := &Set{}
	t.Cleanup(set.Close)
	return set
}

// addFile returns the entry and the path of a new file that needs a copy.
func addFile(t *testing.T, set *Set, contents []byte) (*File, string) {
	path := filepath.Join(t.TempDir(), "library")
	must(0, os.WriteFile(path, contents, 0o600))
	file := must(set.Add(must(os.Open(path))))
	file.RequireCopy()
	return file, path
}

func generateBytes(size int) []byte {
	contents := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(contents))
	return contents
}

// savedArchive is an archive with its image.
type savedArchive struct {
	Archive
	image *sparsetest.Image
	// readCount counts the files that updates have read from their source.
	readCount int
}

func (a *savedArchive) update(t *testing.T, set *Set) error {
	sources := map[Digest]Source{}
	for _, digest := range must(set.ListRequiredCopies(t.Context())) {
		sources[digest] = func(ctx context.Context, digest Digest, destination io.Writer) error {
			a.readCount++
			return set.ReadFile(ctx, digest, destination)
		}
	}
	writer := sparsetest.NewWriter(a.image)
	if _, err := a.Update(t.Context(), writer, sources); err != nil {
		return err
	}
	a.image = writer.Finish()
	a.Archive = must(ReadArchive(t.Context(), a.image))
	return nil
}

func (a *savedArchive) readFile(ctx context.Context, digest Digest, destination io.Writer) error {
	return a.ReadFile(ctx, a.image, digest, destination)
}

func (a *savedArchive) countContentBytes(t *testing.T) (count uint64) {
	for _, extent := range must(a.image.ListExtents(t.Context(), contentRegion)) {
		count += extent.Length
	}
	return count
}

func TestSubstitutesEqualFilesThatWereDeleted(t *testing.T) {
	set, archive, expected := newSet(t), &savedArchive{}, map[*File][]byte{}
	for _, size := range []int{0, 1, sparse.PageSize, 2*chunkSize + 5} {
		file, path := addFile(t, set, generateBytes(size))
		expected[file] = generateBytes(size)
		must(0, errors.Join(os.Remove(path), archive.update(t, set)))
	}
	destination := newSet(t)
	destination.SetSource(archive.readFile)
	for file, contents := range expected {
		digest := must(file.WaitForDigest(t.Context()))
		substitute := must(destination.FetchSubstitute(t.Context(), digest, "/usr/lib/library"))
		if actual := must(os.ReadFile(substitute.GetProcPath())); !bytes.Equal(actual, contents) {
			t.Errorf("the substitute has %d bytes that differ from the file's %d", len(actual), len(contents))
		}
		if second := must(destination.FetchSubstitute(t.Context(), digest, "/usr/lib/library")); second != substitute || !second.NeedsCopy() {
			t.Errorf("a second rank got %+v, expected the first substitute, which needs a copy", second)
		}
		if other := must(destination.FetchSubstitute(t.Context(), digest, "/other")); other.Version.Inode == substitute.Version.Inode {
			t.Errorf("the substitutes of two paths share inode %d", other.Version.Inode)
		}
	}
}

func TestArchiveStoresContentsOnceAndDropsUnusedFiles(t *testing.T) {
	const size = 100 * sparse.PageSize
	set, archive := newSet(t), &savedArchive{}
	addFile(t, set, generateBytes(size))
	addFile(t, set, generateBytes(size))
	small, _ := addFile(t, set, generateBytes(1))
	must(0, errors.Join(archive.update(t, set), archive.update(t, set)))
	if count := archive.countContentBytes(t); archive.readCount != 2 || count > size+2*sparse.PageSize {
		t.Errorf("two updates read %d files and left %d bytes, expected 2 files and about %d bytes", archive.readCount, count, size)
	}
	set.Retain([]*File{small})
	must(0, archive.update(t, set))
	if count := archive.countContentBytes(t); count != sparse.PageSize {
		t.Errorf("the archive has %d bytes, expected one page", count)
	}
}

func TestFileThatIsModifiedAfterItsDigestIsNotArchived(t *testing.T) {
	set := newSet(t)
	file, path := addFile(t, set, []byte("old"))
	must(file.WaitForDigest(t.Context()))
	original := must(os.Stat(path)).ModTime()
	must(0, errors.Join(os.WriteFile(path, []byte("new"), 0o600), os.Chtimes(path, original, original)))
	if err := new(savedArchive).update(t, set); err == nil {
		t.Error("the update succeeded, expected an error")
	}
}

func TestSubstituteWithOtherContentsIsRejected(t *testing.T) {
	source, destination := newSet(t), newSet(t)
	file, _ := addFile(t, source, []byte("other"))
	other := must(file.WaitForDigest(t.Context()))
	destination.SetSource(func(ctx context.Context, _ Digest, writer io.Writer) error {
		return source.ReadFile(ctx, other, writer)
	})
	if _, err := destination.FetchSubstitute(t.Context(), Digest{1}, "library"); err == nil {
		t.Error("FetchSubstitute succeeded, expected an error")
	}
}

func FuzzReadArchive(f *testing.F) {
	f.Add(make([]byte, len(Digest{})), uint64(sparse.PageSize), uint64(1))
	f.Add([]byte{1}, uint64(1<<63), uint64(1<<63))
	f.Fuzz(func(t *testing.T, digest []byte, offset, length uint64) {
		writer, index := sparsetest.NewWriter(nil), &hostfilepb.Index{Entries: []*hostfilepb.Entry{{Digest: digest, Offset: offset, Length: length}}}
		must(0, sparse.WriteMessage(t.Context(), writer, indexRegion, archiveFormatVersion, index))
		archive, _ := ReadArchive(t.Context(), writer.Finish())
		for _, stream := range archive.streams {
			if stream.Offset < contentRegion.Offset || stream.End() < stream.Offset || padExtent(stream).End() > contentRegion.End() {
				t.Errorf("the stream %+v is outside the content region", stream)
			}
		}
	})
}
