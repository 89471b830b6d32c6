package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrUploadedInput reports a file that a job got as a copy, which would be outdated in another job.
var ErrUploadedInput = errors.New("the job has an uploaded copy")

// LiveInput is the input of a job whose roots all have a live base, from which that of another job is derived.
type LiveInput struct{ entries []*jobfspb.Entry }

// ReadLiveInput returns the input of the job in image, or ErrUploadedInput.
func ReadLiveInput(ctx context.Context, image sparse.Reader) (*LiveInput, error) {
	manifest := &jobfspb.InputManifest{}
	if err := sparse.ReadMessage(ctx, image, dirformat.ManifestExtent, dirformat.Version, manifest); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(manifest.Entries, func(entry *jobfspb.Entry) bool { return !dirformat.IsDirectory(entry.Mode) }); index >= 0 {
		return nil, fmt.Errorf("%w of %s", ErrUploadedInput, dirformat.GetTruePath("", string(manifest.Entries[index].Path)))
	}
	return &LiveInput{manifest.Entries}, nil
}

// CanRaiseDirectory reports whether workingDirectory can be replaced by ancestor, which must then hold the lease of the output. The same dot files must stay private.
func (in *LiveInput) CanRaiseDirectory(workingDirectory, ancestor string) bool {
	changesDotFiles := slices.ContainsFunc(in.entries, func(entry *jobfspb.Entry) bool {
		home := string(entry.BasePath)
		return entry.HasPrivateDotFiles && (strings.HasPrefix(workingDirectory, home+"/.") || home != ancestor && isAtOrBelow(home, ancestor))
	})
	entry := in.findOutsideEntry(ancestor)
	return !changesDotFiles && len(entry.GetBasePath()) > 0 && entry.Mode&(dirformat.ModeUnwritable|unix.S_ISVTX) == 0
}

func (in *LiveInput) findOutsideEntry(truePath string) *jobfspb.Entry {
	jobPath := path.Join(dirformat.RootsDirectory, truePath)
	if index := slices.IndexFunc(in.entries, func(entry *jobfspb.Entry) bool { return string(entry.Path) == jobPath }); index >= 0 {
		return in.entries[index]
	}
	return nil
}

// RaiseDirectory makes ancestor, for which CanRaiseDirectory holds, the working directory.
func (in *LiveInput) RaiseDirectory(ancestor string) {
	outside := in.findOutsideEntry(ancestor)
	top := proto.CloneOf(outside)
	top.Path = []byte(".")
	for index, written := range top.WrittenPaths {
		top.WrittenPaths[index] = []byte(dirformat.GetJobPath(ancestor, dirformat.GetTruePath("", string(written))))
	}
	isInRoot, entries := len(in.findOutsideEntry(path.Dir(ancestor)).GetBasePath()) > 0, []*jobfspb.Entry{top}
	for _, entry := range in.entries[1:] {
		if entry == outside && isInRoot {
			entries = append(entries, &jobfspb.Entry{Path: entry.Path, Mode: entry.Mode, GroupId: entry.GroupId, ModificationTime: entry.ModificationTime, IsInputMountPoint: true})
		} else if !isAtOrBelow(string(entry.Path), string(outside.Path)) {
			entries = append(entries, entry)
		}
	}
	in.entries = entries
}

// BuildStream returns the input stream of a new job with stdin as its standard input.
func (in *LiveInput) BuildStream(ctx context.Context, stdin []byte) (*bytes.Buffer, error) {
	stream, listing := &bytes.Buffer{}, &transfer.Listing{Entries: in.entries, Stdin: &jobfspb.Entry{Size: uint64(len(stdin))}}
	return stream, transfer.WriteStream(ctx, stream, listing, func(_ *jobfspb.Entry, handler transfer.DataHandler) error {
		for offset := 0; offset < len(stdin); offset += wire.MaxPayloadSize {
			if err := handler(stdin[offset:min(offset+wire.MaxPayloadSize, len(stdin))], uint64(offset)); err != nil {
				return err
			}
		}
		return nil
	})
}
