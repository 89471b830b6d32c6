package transfer

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A job lists an output-only directory as empty, but may find its existing files by name: in a live base, or because a link or an
// argument leads to them. Its output destroys none of those. See journal/output-only-directories.md.

func (f *rootFinder) isIncluded(truePath string) bool {
	for truePath != "/" && !f.input.included.isIncluded[truePath] {
		truePath = path.Dir(truePath)
	}
	return truePath != "/"
}

func (f *rootFinder) listProtectedPaths() (localPaths []string) {
	for _, directory := range f.outputPaths {
		if name, isWithin := getPathWithin(f.input.root, directory); isWithin {
			localPaths = append(localPaths, name)
		} else if isWithinAny(directory, f.targets) {
			localPaths = append(localPaths, directory)
		}
	}
	return localPaths
}

// FindOutputOnlyDirectory returns the element of ApplyOptions.OutputOnlyPaths that localPath is below, or "".
func FindOutputOnlyDirectory(outputOnlyPaths []string, localPath string) string {
	for _, directory := range outputOnlyPaths {
		if localPath != directory && path.IsAbs(localPath) == path.IsAbs(directory) && pathname.IsWithin(path.Join("/", localPath), path.Join("/", directory)) {
			return directory
		}
	}
	return ""
}

// isInOutputOnlyDirectory reports whether localPath is below one of ApplyOptions.OutputOnlyPaths.
func (a *applier) isInOutputOnlyDirectory(localPath string) bool {
	return FindOutputOnlyDirectory(a.options.OutputOnlyPaths, localPath) != ""
}

// isProtectedInput reports whether input was in an output-only directory before the job and its predecessors ran.
func (a *applier) isProtectedInput(input *jobfspb.Entry) bool {
	return !input.IsInherited && a.isInOutputOnlyDirectory(string(input.Path))
}

// hasProtectedBeginning reports whether localPath is in an output-only directory, and a job has appended to what it had before.
// An append makes no backup, so the file still has the only copy of that.
func (a *applier) hasProtectedBeginning(localPath string, info fs.FileInfo) bool {
	if info == nil || !info.Mode().IsRegular() || !a.isInOutputOnlyDirectory(localPath) {
		return false
	}
	file, err := a.root.OpenFile(localPath, unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	target := appendTarget{a, file, localPath}
	own, _ := target.loadRecord(getStatus(info).Ino)
	return slices.ContainsFunc(append(slices.Collect(maps.Values(target.listRecordAttributes())), own), func(record appendRecord) bool { return record.runOffset > 0 })
}

// dropProtectedRemovals takes the removals of those inputs out of the listing.
func (a *applier) dropProtectedRemovals() {
	isReported := map[string]bool{}
	a.changes.Removals = slices.DeleteFunc(a.changes.Removals, func(input *jobfspb.Entry) bool {
		name := string(input.Path)
		if !a.isProtectedInput(input) && (!a.isInOutputOnlyDirectory(name) || !a.hasProtectedBeginning(name, a.statWithoutLinks(name))) {
			return false
		}
		a.addUnwrittenRemoval(name)
		if directory := FindOutputOnlyDirectory(a.options.OutputOnlyPaths, name); !isReported[directory] {
			isReported[directory] = true
			a.appendWarning(fmt.Sprintf("kept the existing files that the job removed from the output-only directory %q, such as %q", directory, name))
		}
		return true
	})
}
