package fsclient

import (
	"context"
	"path"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The kernel takes ".." and getcwd from the path by which a directory was entered. So a restore enters
// a directory by its current path, and a removed one below its former parent.

// resolveDirectory returns a path of the directory chain[0], and adds its entries to view. The rest of
// chain holds its ancestors at the checkpoint.
func (m *Mount) resolveDirectory(ctx context.Context, view *restoreView, chain []uint64) (string, error) {
	if len(chain) == 0 || chain[0] == dirformat.RootInode {
		return "", nil
	}
	response, err := m.requestPath(ctx, chain[0])
	if err != nil {
		return "", err
	}
	directory, parent := "", uint64(dirformat.RootInode)
	for _, component := range response.Path {
		view.addEntry(dirformat.EntryKey{Directory: parent, Name: string(component.Name)}, component.Attributes)
		directory, parent = path.Join(directory, string(component.Name)), component.Attributes.GetInode()
	}
	if directory != "" {
		return directory, nil
	}
	if len(chain) > 1 {
		parent = chain[1]
	}
	key := dirformat.EntryKey{Directory: parent, Name: dirformat.GetReopenPath(chain[0])}
	view.addEntry(key, view.findOrCreateAttributes(chain[0], unix.S_IFDIR))
	view.removedEntries = append(view.removedEntries, key)
	directory, err = m.resolveDirectory(ctx, view, chain[1:])
	return path.Join(directory, key.Name), err
}

func (v *restoreView) addEntry(key dirformat.EntryKey, attributes *jobfspb.Attributes) {
	v.entries[key], v.attributes[attributes.GetInode()] = attributes, attributes
}

// findOrCreateAttributes also describes an inode that the server has freed. The kernel sends no OPEN
// request for a working directory, a named pipe or O_PATH, so such a reference does not keep the inode.
func (v *restoreView) findOrCreateAttributes(inode uint64, fileType uint32) *jobfspb.Attributes {
	if v.attributes[inode] == nil {
		v.attributes[inode] = &jobfspb.Attributes{Inode: inode, Mode: fileType | 0o700}
	}
	return v.attributes[inode]
}

// dropRestoreView also removes the names by which removed directories were entered.
func (m *Mount) dropRestoreView() {
	if view := m.restoreView.Swap(nil); view != nil {
		for _, key := range view.removedEntries {
			m.device.InvalidateEntry(key.Directory, key.Name)
		}
	}
}
