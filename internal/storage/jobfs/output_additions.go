package jobfs

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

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
func (a Additions) addToTree(t *tree) (contents map[*inode]savedFile, warnings []string) {
	contents, warnings = map[*inode]savedFile{}, a.Warnings
	for _, file := range a.Files {
		if node := t.createFileWithParents(file.Path, file.Permissions, file.ModificationTime); node != nil {
			node.size, contents[node] = file.Extent.Length, savedFile{file.Image, file.Extent}
		} else {
			warnings = append(warnings, fmt.Sprintf("skipped %q: the job directory has another type of file there", file.Path))
		}
	}
	return contents, warnings
}

// createFileWithParents replaces a file at name. It returns nil if name is a directory, or a parent is none.
func (t *tree) createFileWithParents(name string, permissions uint32, now int64) *inode {
	parent := t.inodes[rootInode]
	for {
		first, rest, hasParent := strings.Cut(name, "/")
		existing := parent.children.byName[first]
		switch {
		case existing != nil && (existing.child.children != nil) != hasParent:
			return nil
		case hasParent && existing == nil:
			parent, name = t.addLink(parent, first, t.createInode(unix.S_IFDIR|0o755, nil, now), now).child, rest
		case hasParent:
			parent, name = existing.child, rest
		default:
			if existing != nil {
				t.removeLink(existing, now)
			}
			return t.addLink(parent, first, t.createInode(unix.S_IFREG|permissions, nil, now), now).child
		}
	}
}
