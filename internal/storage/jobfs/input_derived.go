package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrUploadedInput reports a file that a job got as a copy, which would be outdated in another job.
var ErrUploadedInput = errors.New("the job has an uploaded copy")

// DeriveInput returns the input stream of a new job that has the live roots of the job in image, and stdin as its standard input.
func DeriveInput(ctx context.Context, image sparse.Reader, stdin []byte) (*bytes.Buffer, error) {
	manifest := &jobfspb.InputManifest{}
	if err := sparse.ReadMessage(ctx, image, dirformat.ManifestExtent, dirformat.Version, manifest); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(manifest.Entries, func(entry *jobfspb.Entry) bool { return !dirformat.IsDirectory(entry.Mode) }); index >= 0 {
		return nil, fmt.Errorf("%w of %s", ErrUploadedInput, dirformat.GetTruePath("", string(manifest.Entries[index].Path)))
	}
	stream, listing := &bytes.Buffer{}, &transfer.Listing{Entries: manifest.Entries, Stdin: &jobfspb.Entry{Size: uint64(len(stdin))}}
	return stream, transfer.WriteStream(ctx, stream, listing, func(_ *jobfspb.Entry, handler transfer.DataHandler) error {
		for offset := 0; offset < len(stdin); offset += wire.MaxPayloadSize {
			if err := handler(stdin[offset:min(offset+wire.MaxPayloadSize, len(stdin))], uint64(offset)); err != nil {
				return err
			}
		}
		return nil
	})
}
