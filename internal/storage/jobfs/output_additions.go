package jobfs

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Additions are parts of a job's output that its saved job directory lacks.
type Additions struct {
	Files    []AddedFile
	Warnings []string
	// WrittenVersions is the result of transfer.Lease.ListWrittenVersions.
	WrittenVersions []uint64
	// Publication, if set, selects and orders the changes.
	Publication *Publication
}

// AddedFile is a regular file whose contents are Extent of Image.
type AddedFile struct {
	// Path is clean, and relative to the job directory.
	Path             string
	Permissions      uint32
	ModificationTime int64
	Image            sparse.Reader
	Extent           sparse.Extent
}

// addToTree returns the contents of the new inodes, and the warnings with one for each file that does not fit.
func (a Additions) addToTree(t *Tree) (contents map[*Inode]SavedFile, warnings []string) {
	contents, warnings = map[*Inode]SavedFile{}, a.Warnings
	for _, file := range a.Files {
		if node := t.createFileWithParents(file.Path, file.Permissions, file.ModificationTime); node != nil {
			node.size, contents[node] = file.Extent.Length, SavedFile{Image: file.Image, Extent: file.Extent}
		} else {
			warnings = append(warnings, fmt.Sprintf("skipped %q: the job directory has another type of file there", file.Path))
		}
	}
	return contents, warnings
}

// createFileWithParents replaces a file at name. It returns nil if name is a directory, or a parent is none.
func (t *Tree) createFileWithParents(name string, permissions uint32, now int64) *Inode {
	parent := t.Inodes[dirformat.RootInode]
	for {
		first, rest, hasParent := strings.Cut(name, "/")
		existing := parent.Children.ByName[first]
		switch {
		case existing != nil && (existing.Child.Children != nil) != hasParent:
			return nil
		case hasParent && existing == nil:
			parent, name = t.addLink(parent, first, t.createInode(unix.S_IFDIR|0o755, nil, now), now).Child, rest
		case hasParent:
			parent, name = existing.Child, rest
		default:
			if existing != nil {
				t.removeLink(existing, now)
			}
			return t.addLink(parent, first, t.createInode(unix.S_IFREG|permissions, nil, now), now).Child
		}
	}
}
