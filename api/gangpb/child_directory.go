package gangpb

import (
	"path"
	"slices"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// FindChildDirectory returns the nearest common ancestor of the working directory and startDirectory, if that is in a live root, and otherwise "".
// With it as its working directory, a job that this one submits does not depend on the directory of this one, which a chain of jobs removes in time.
func (x *JobSpec) FindChildDirectory(startDirectory string) string {
	own := x.GetWorkingDirectory()
	if !path.IsAbs(own) || !path.IsAbs(startDirectory) {
		return ""
	}
	ancestor := own
	for ancestor != "/" && !pathname.IsWithin(path.Clean(startDirectory), ancestor) {
		ancestor = path.Dir(ancestor)
	}
	isLive := slices.ContainsFunc(x.GetRoots(), func(root *Root) bool { return root.GetHasLiveBase() && pathname.IsWithin(ancestor, root.GetPath()) })
	if ancestor == own || !isLive {
		return ""
	}
	return ancestor
}
