package guestenv

import (
	"path/filepath"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// listRootMounts binds the job directory at source to the working directory, and each other root to its true path.
func listRootMounts(spec *gangpb.JobSpec, source string) []sandbox.Mount {
	mounts := []sandbox.Mount{{Source: source, Target: spec.WorkingDirectory, Writable: true}}
	for _, root := range spec.Roots {
		mounts = append(mounts, sandbox.Mount{Source: source, Subpath: filepath.Join(dirformat.RootsDirectory, root.Path), Target: root.Path, Writable: true, HasLiveBase: root.HasLiveBase})
	}
	return mounts
}

// ListMountPoints returns fsclient.Config.MountPoints.
func ListMountPoints(spec *gangpb.JobSpec) (jobPaths []string) {
	for _, name := range spec.HostTrees {
		jobPaths = append(jobPaths, dirformat.GetJobPath(spec.WorkingDirectory, name))
	}
	return append(jobPaths, filepath.Join(dirformat.RootsDirectory, spec.WorkingDirectory))
}
