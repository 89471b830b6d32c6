package fsclient

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// SavedFile is a file that a VM had open or mapped.
type SavedFile struct {
	// Path is relative to the mount.
	Path  string
	Inode uint64
	// RequiredAccess has the R_OK and W_OK bits of the open mode, and X_OK for a running program.
	RequiredAccess uint32
	// FileType has the S_IFMT bits of a file that may no longer exist: a directory, a named pipe,
	// a file that is opened with O_PATH, or one that is mapped in a precopy.
	FileType uint32
	// Ancestors holds the inodes above a directory, from its parent on and without the root.
	Ancestors []uint64
	// Size is set by ResolveFiles.
	Size uint64
	// IsResized is set by ResolveFiles if an earlier call saw another size, which the kernel may still have.
	IsResized bool
	IsMapped  bool
}

// restoreView is the metadata from which a restoring mount, which has no leases, answers the reopening of
// its files. The files cannot be deleted meanwhile, because the rank's previous mount has them open.
type restoreView struct {
	entries    map[dirformat.EntryKey]*jobfspb.Attributes
	attributes map[uint64]*jobfspb.Attributes
	// removedEntries are the entries of removed directories, which only the view has.
	removedEntries []dirformat.EntryKey
	mappedFiles    []SavedFile
}

// ResolveFiles prepares a restoring mount to open files without a round trip for each. It replaces a
// path by the reopen path if any rank has renamed, replaced or unlinked the file. Permissions do not
// apply to these files, which the VM had opened already.
func (m *Mount) ResolveFiles(ctx context.Context, files []SavedFile) error {
	view := &restoreView{entries: map[dirformat.EntryKey]*jobfspb.Attributes{}, attributes: map[uint64]*jobfspb.Attributes{}}
	foundInodes, err := m.walkPaths(ctx, view, files)
	if err != nil {
		return fmt.Errorf("look up the open files of rank %d: %w", m.config.Rank, err)
	}
	var requests []*jobfspb.Request
	for _, file := range files {
		if view.attributes[file.Inode] == nil {
			requests = append(requests, &jobfspb.Request{Mount: m.id, Inode: file.Inode, Operation: &jobfspb.Request_GetAttributes{GetAttributes: true}})
		}
	}
	if err := m.fillView(ctx, view, requests); err != nil {
		return fmt.Errorf("look up the unlinked files of rank %d: %w", m.config.Rank, err)
	}
	previous := m.restoreView.Load()
	for index := range files {
		file := &files[index]
		attributes := view.attributes[file.Inode]
		switch {
		case foundInodes[index] != file.Inode && file.FileType == unix.S_IFDIR:
			if file.Path, err = m.resolveDirectory(ctx, view, append([]uint64{file.Inode}, file.Ancestors...)); err != nil {
				return fmt.Errorf("look up the directory with inode %d of rank %d: %w", file.Inode, m.config.Rank, err)
			}
		case file.FileType == unix.S_IFDIR:
		case foundInodes[index] != file.Inode:
			if file.Path = dirformat.GetReopenPath(file.Inode); file.FileType != 0 {
				view.findOrCreateAttributes(file.Inode, file.FileType)
			}
		}
		if file.RequiredAccess&unix.X_OK != 0 && attributes != nil {
			attributes.Mode |= 0o100 // PR_SET_MM_MAP checks it. The kernel does not cache attributes.
		}
		file.Size = attributes.GetSize()
		if file.IsMapped {
			view.mappedFiles = append(view.mappedFiles, *file)
		}
		earlier := previous.getAttributes(file.Inode)
		file.IsResized = earlier != nil && earlier.Size != attributes.GetSize()
	}
	m.restoreView.Store(view)
	return nil
}

// walkPaths returns the inode at each path, or 0. It takes one round trip for each level of directories.
func (m *Mount) walkPaths(ctx context.Context, view *restoreView, files []SavedFile) ([]uint64, error) {
	inodes, remainders := make([]uint64, len(files)), make([]string, len(files))
	for index, file := range files {
		inodes[index], remainders[index] = dirformat.RootInode, file.Path
	}
	for {
		keys := map[int]dirformat.EntryKey{}
		var requests []*jobfspb.Request
		for index, remainder := range remainders {
			if remainder == "" || inodes[index] == 0 {
				continue
			}
			key := dirformat.EntryKey{Directory: inodes[index]}
			key.Name, remainders[index], _ = strings.Cut(remainder, "/")
			if _, isRequested := view.entries[key]; !isRequested {
				view.entries[key] = nil
				requests = append(requests, &jobfspb.Request{Mount: m.id, Inode: key.Directory, Operation: &jobfspb.Request_Lookup{Lookup: []byte(key.Name)}})
			}
			keys[index] = key
		}
		if err := m.fillView(ctx, view, requests); err != nil || len(keys) == 0 {
			return inodes, err
		}
		for index, key := range keys {
			inodes[index] = view.entries[key].GetInode()
		}
	}
}

// fillView sends all requests at once. After an error, responses may still change view.
func (m *Mount) fillView(ctx context.Context, view *restoreView, requests []*jobfspb.Request) error {
	ctx, cancel := m.joinContext(ctx)
	defer cancel()
	var mu sync.Mutex
	answered := make(chan struct{}, len(requests))
	for _, request := range requests {
		m.connection.send(request, nil, func(response *jobfspb.Response, _ []byte) {
			mu.Lock()
			defer mu.Unlock()
			if attributes := response.Inode.GetAttributes(); attributes != nil {
				if view.attributes[attributes.Inode] == nil {
					view.attributes[attributes.Inode] = proto.CloneOf(attributes) // ResolveFiles modifies it.
				}
				if name := request.GetLookup(); name != nil {
					view.entries[dirformat.EntryKey{Directory: request.Inode, Name: string(name)}] = view.attributes[attributes.Inode]
				}
			}
			answered <- struct{}{}
		})
	}
	for range requests {
		select {
		case <-answered:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// getAttributes returns nil if the view does not have inode. v may be nil.
func (v *restoreView) getAttributes(inode uint64) *jobfspb.Attributes {
	if v == nil {
		return nil
	}
	return v.attributes[inode]
}

// getEntry returns nil if the view does not have the name. v may be nil.
func (v *restoreView) getEntry(directory uint64, name []byte) *jobfspb.Attributes {
	if v == nil {
		return nil
	}
	return v.entries[dirformat.EntryKey{Directory: directory, Name: string(name)}]
}

// openRestored sends an open request one-way if the restore view shows that it succeeds.
func (m *Mount) openRestored(request *jobfspb.Request) bool {
	attributes, open := m.restoreView.Load().getAttributes(request.Inode), request.GetOpen()
	if attributes == nil || open.Truncate {
		return false
	}
	m.connection.send(request, nil, nil)
	return true
}
