package transfer

import (
	"fmt"
	"path"
	"slices"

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

// dropProtectedRemovals takes the removals of those inputs out of the listing.
func (a *applier) dropProtectedRemovals() {
	isReported := map[string]bool{}
	a.changes.Removals = slices.DeleteFunc(a.changes.Removals, func(input *jobfspb.Entry) bool {
		if !a.isProtectedInput(input) {
			return false
		}
		name := string(input.Path)
		a.addUnwrittenPath(name)
		if directory := FindOutputOnlyDirectory(a.options.OutputOnlyPaths, name); !isReported[directory] {
			isReported[directory] = true
			a.appendWarning(fmt.Sprintf("kept the existing files that the job removed from the output-only directory %q, such as %q", directory, name))
		}
		return true
	})
}
