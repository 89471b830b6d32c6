package transfer

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

func isWithinAny(truePath string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return pathname.IsWithin(truePath, directory) })
}

func listPathsWithin(truePaths []string, directory string) []string {
	return slices.DeleteFunc(slices.Clone(truePaths), func(truePath string) bool { return !pathname.IsWithin(truePath, directory) })
}

func (f *rootFinder) isMounted(truePath string) bool {
	return isWithinAny(truePath, f.mountedPaths)
}

// hidesMountedFiles reports whether an empty root at the output-only directory would hide files that a mount shows.
func (f *rootFinder) hidesMountedFiles(directory string) bool {
	return f.isMounted(directory) && !pathname.IsWithin(directory, f.input.root) && unix.Access(directory, unix.R_OK) == nil
}

// addLinkTarget makes target a root, unless that copy would hide the files that arrive in a mount. A directory in a
// mount, or a file that is a mount, then stays the host's. A directory that contains a mount is an error.
func (f *rootFinder) addLinkTarget(target Root) error {
	isOutput := isWithinAny(target.Path, f.outputPaths) || isWithinAny(target.Path, f.dependencyOutputs) ||
		len(listPathsWithin(f.dependencyOutputs, target.Path)) > 0
	_, isLive := f.selectLiveRoot(target)
	switch mounts := listPathsWithin(f.mountedPaths, target.Path); {
	case isLive || isOutput || len(mounts) == 0 && (target.IsFile || !f.isMounted(target.Path)):
		return f.addRoot(target)
	case !f.isMounted(target.Path):
		return fmt.Errorf("its copy would hide the files that arrive in --mount %s; add --mount %[2]s to read it from the host, or --write %[2]s to upload it", mounts[0], target.Path)
	}
	f.isReadOnly[target.Path] = true
	for _, directory := range listPathsWithin(f.outputPaths, target.Path) {
		if err := f.addRoot(Root{Path: directory}); err != nil {
			return err
		}
	}
	return nil
}
