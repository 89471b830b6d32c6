package hostfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/hostfile/hostfilepb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	archiveFormatVersion = 1
	chunkSize            = 1 << 20
)

// ErrNoCopy reports that an archive lacks a file.
var ErrNoCopy = errors.New("the checkpoint has no copy of the host file")

// An archive's image holds a hostfilepb.Index, and a Zstandard stream for each file.
var indexRegion, contentRegion = sparse.GetRegion(0), sparse.GetRegion(1)

// Archive locates the files in an image. The zero value describes an empty image. An Archive never changes.
type Archive struct {
	streams map[Digest]sparse.Extent
}

// ReadArchive reads the index of image.
func ReadArchive(ctx context.Context, image sparse.Reader) (Archive, error) {
	index := &hostfilepb.Index{}
	if err := sparse.ReadMessage(ctx, image, indexRegion, archiveFormatVersion, index); err != nil {
		return Archive{}, fmt.Errorf("read the index of the host files: %w", err)
	}
	archive := Archive{streams: map[Digest]sparse.Extent{}}
	for _, entry := range index.Entries {
		digest, err := ParseDigest(entry.Digest)
		if err != nil || entry.Offset%sparse.PageSize != 0 || entry.Offset >= contentRegion.Length || entry.Length > contentRegion.Length-entry.Offset {
			return Archive{}, fmt.Errorf("the entry of host file %x is out of range: %w", entry.Digest, sparse.ErrInvalidMessage)
		}
		archive.streams[digest] = sparse.Extent{Offset: contentRegion.Offset + entry.Offset, Length: entry.Length}
	}
	return archive, nil
}

// ReadFile writes the compressed contents of a file of image, which a describes, to destination.
func (a Archive) ReadFile(ctx context.Context, image sparse.Reader, digest Digest, destination io.Writer) error {
	stream, found := a.streams[digest]
	if !found {
		return fmt.Errorf("digest %s: %w", digest, ErrNoCopy)
	}
	buffer := make([]byte, min(stream.Length, chunkSize))
	for offset := stream.Offset; offset < stream.End(); offset += chunkSize {
		chunk := buffer[:min(stream.End()-offset, chunkSize)]
		if err := image.ReadAt(ctx, chunk, offset); err != nil {
			return err
		}
		if _, err := destination.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// Update makes writer's image hold exactly the files in sources, and returns its archive. a describes
// writer's base, whose files are inherited and not read from their sources.
func (a Archive) Update(ctx context.Context, writer sparse.Writer, sources map[Digest]Source) (Archive, error) {
	updated, end := Archive{streams: map[Digest]sparse.Extent{}}, contentRegion.Offset
	for digest, stream := range a.streams {
		if end = max(end, padExtent(stream).End()); sources[digest] != nil {
			updated.streams[digest] = stream
		} else if err := writer.Clear(ctx, padExtent(stream)); err != nil {
			return Archive{}, err
		}
	}
	index := &hostfilepb.Index{}
	for _, digest := range slices.SortedFunc(maps.Keys(sources), func(a, b Digest) int { return bytes.Compare(a[:], b[:]) }) {
		stream, isInherited := updated.streams[digest]
		if !isInherited {
			var err error
			if stream, err = writeStream(ctx, writer, end, digest, sources[digest]); err != nil {
				return Archive{}, err
			}
			updated.streams[digest], end = stream, padExtent(stream).End()
		}
		index.Entries = append(index.Entries, &hostfilepb.Entry{Digest: digest[:], Offset: stream.Offset - contentRegion.Offset, Length: stream.Length})
	}
	return updated, sparse.WriteMessage(ctx, writer, indexRegion, archiveFormatVersion, index)
}

func padExtent(extent sparse.Extent) sparse.Extent {
	extent.Length = (extent.Length + sparse.PageSize - 1) &^ (sparse.PageSize - 1)
	return extent
}

func writeStream(ctx context.Context, writer sparse.Writer, offset uint64, digest Digest, source Source) (sparse.Extent, error) {
	stream := &streamWriter{ctx: ctx, image: writer, extent: sparse.Extent{Offset: offset}}
	if err := source(ctx, digest, stream); err != nil {
		return sparse.Extent{}, err
	}
	return stream.extent, stream.flush()
}

// streamWriter appends bytes to an extent of an image, in whole chunks until the end.
type streamWriter struct {
	ctx     context.Context
	image   sparse.Writer
	extent  sparse.Extent // includes pending
	pending []byte
}

func (w *streamWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count := min(len(rest), chunkSize-len(w.pending))
		w.pending, rest = append(w.pending, rest[:count]...), rest[count:]
		if w.extent.Length += uint64(count); len(w.pending) < chunkSize {
			break
		}
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *streamWriter) flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	err := w.image.WriteAt(w.ctx, sparse.PadToPage(w.pending), w.extent.End()-uint64(len(w.pending)))
	w.pending = w.pending[:0]
	return err
}
