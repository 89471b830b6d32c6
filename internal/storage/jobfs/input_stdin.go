package jobfs

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The first page of stdinExtent holds the size plus 1, so that a hole means no standard input. The
// contents follow.
var StdinDataOffset = dirformat.StdinExtent.Offset + sparse.PageSize

func WriteStdinSize(ctx context.Context, w sparse.Writer, size uint64) error {
	return w.WriteAt(ctx, sparse.PadToPage(binary.LittleEndian.AppendUint64(nil, size+1)), dirformat.StdinExtent.Offset)
}

func importStdin(ctx context.Context, stream *transfer.StreamReader, entry *jobfspb.Entry, w sparse.Writer) error {
	if err := WriteStdinSize(ctx, w, entry.Size); err != nil {
		return err
	}
	return importContents(ctx, stream, entry, w, StdinDataOffset)
}

// ReadStdin passes the standard input that was uploaded with a job directory to handle, in order.
// It calls handle at least once if there is any, even an empty one, and otherwise never.
func ReadStdin(ctx context.Context, image sparse.Reader, handle func(data []byte, offset uint64, isLast bool) error) error {
	header := make([]byte, 8)
	if err := image.ReadAt(ctx, header, dirformat.StdinExtent.Offset); err != nil || binary.LittleEndian.Uint64(header) == 0 {
		return err
	}
	size := binary.LittleEndian.Uint64(header) - 1
	if size > transfer.MaxStdinBytes {
		return fmt.Errorf("%w: standard input of %d bytes", dirformat.ErrInvalidImage, size)
	}
	buffer := make([]byte, min(size, wire.MaxPayloadSize))
	for offset := uint64(0); ; offset += uint64(len(buffer)) {
		data := buffer[:min(uint64(len(buffer)), size-offset)]
		if err := image.ReadAt(ctx, data, StdinDataOffset+offset); err != nil {
			return err
		}
		isLast := offset+uint64(len(data)) == size
		if err := handle(data, offset, isLast); err != nil || isLast {
			return err
		}
	}
}
