package jobfs

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ImportInput builds a job directory's first image from the stream of PackInput. The base of w is empty.
func ImportInput(ctx context.Context, r io.Reader, w sparse.Writer, sharedInputCount int) error {
	if err := importInput(ctx, transfer.NewStreamReader(ctx, r), w, sharedInputCount); err != nil {
		return fmt.Errorf("import input directory: %w", err)
	}
	return nil
}

func importInput(ctx context.Context, stream *transfer.StreamReader, w sparse.Writer, sharedInputCount int) error {
	input, err := stream.ReadListing(dirformat.MaxInputEntryCount + 1)
	if err != nil {
		return err
	}
	now := time.Now().UnixNano()
	imported, nodes, err := BuildInputTree(input.Entries, now)
	if err != nil {
		return err
	}
	digests := map[string][]byte{}
	var totalBytes uint64
	for _, entry := range input.Entries {
		switch node := nodes[string(entry.Path)]; {
		case entry.SharedInput != 0:
			err = imported.importSharedInput(entry, node, sharedInputCount)
		case transfer.HasContents(entry):
			err = importContents(ctx, stream, entry, w, dirformat.GetSlotExtent(node.Slot).Offset)
			node.size, node.modificationTime = entry.Size, entry.ModificationTime
		case len(entry.HardLinkTarget) > 0:
			entry.Size, entry.ModificationTime, entry.ContentDigest = node.size, node.modificationTime, digests[string(entry.HardLinkTarget)]
		}
		if err != nil {
			return err
		}
		if transfer.HasContents(entry) {
			if totalBytes += entry.Size; totalBytes > dirformat.MaxInputBytes {
				return fmt.Errorf("%w: %q has grown past the limit of %d bytes", transfer.ErrInputTooLarge, entry.Path, dirformat.MaxInputBytes)
			}
		}
		digests[string(entry.Path)] = entry.ContentDigest
	}
	if input.Stdin != nil {
		if err := importStdin(ctx, stream, input.Stdin, w); err != nil {
			return err
		}
	}
	if err := stream.ReadEnd(); err != nil {
		return err
	}
	manifest := &jobfspb.InputManifest{Id: rand.Text(), Entries: input.Entries, ImportTime: now}
	if err := sparse.WriteMessage(ctx, w, dirformat.ManifestExtent, dirformat.Version, manifest); err != nil {
		return err
	}
	return WriteTree(ctx, w, imported.Encode())
}

// importContents stores the stream's next file at start.
func importContents(ctx context.Context, stream *transfer.StreamReader, entry *jobfspb.Entry, w sparse.Writer, start uint64) error {
	err := stream.ReadContents(entry, func(data []byte, offset uint64) error {
		return w.WriteAt(ctx, sparse.PadToPage(data), start+offset)
	})
	if err != nil {
		return fmt.Errorf("store %q: %w", entry.Path, err)
	}
	return nil
}

// BuildInputTree returns the tree of checked entries, and its inodes by path.
func BuildInputTree(entries []*jobfspb.Entry, now int64) (*Tree, map[string]*Inode, error) {
	t := newTree(entries[0].Mode&^unix.S_IFMT, now)
	nodes := map[string]*Inode{".": t.Inodes[dirformat.RootInode]}
	var totalBytes uint64
	for _, entry := range entries[1:] {
		node := nodes[string(entry.HardLinkTarget)]
		if node == nil {
			node = t.createInode(entry.Mode, entry.SymlinkTarget, now)
		}
		if transfer.HasContents(entry) {
			node.size = entry.Size
			totalBytes += entry.Size
		}
		if totalBytes > dirformat.MaxInputBytes || !t.hasCapacity() {
			return nil, nil, fmt.Errorf("%w: %q is past the limit of %d bytes of data or %d bytes of metadata",
				transfer.ErrInputTooLarge, entry.Path, dirformat.MaxInputBytes, dirformat.MaxMetadataBytes)
		}
		name := string(entry.Path)
		t.addLink(nodes[path.Dir(name)], path.Base(name), node, now).IsInput = true
		if nodes[name] = node; entry.IsInputMountPoint {
			t.inputMountPoint = node.number
		}
	}
	// Adding an entry changes its directory's time, so the times are set last.
	for _, entry := range entries {
		nodes[string(entry.Path)].modificationTime, nodes[string(entry.Path)].groupID = entry.ModificationTime, entry.GroupId
		if node := nodes[string(entry.Path)]; len(entry.BasePath) > 0 && (node.Children != nil || dirformat.IsRegular(node.Mode)) {
			node.Base, t.HasLiveBase = &baseState{reference: &jobfspb.BaseReference{Path: entry.BasePath}}, true
			if node.Children == nil {
				node.Links[0].isBase, node.Links[0].IsInput = true, false
			}
		}
		if name, followed := string(entry.Path), string(entry.FollowedPath); followed != name && nodes[followed] == nodes[name] {
			t.addFollower(nodes[path.Dir(name)].Children.ByName[path.Base(name)], dirformat.EntryKey{Directory: nodes[path.Dir(followed)].number, Name: path.Base(followed)})
		}
	}
	return t, nodes, nil
}
