package leader

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

func validateRoots(spec *gangpb.JobSpec) error {
	if len(spec.GetRoots()) > dirformat.MaxRootCount {
		return fmt.Errorf("it has %d roots, above the limit of %d", len(spec.GetRoots()), dirformat.MaxRootCount)
	}
	names := slices.Concat(spec.GetHostTrees(), spec.GetWrittenPaths())
	if len(names) > 2*dirformat.MaxRootCount {
		return fmt.Errorf("it has %d host trees and written paths, above the limit of %d", len(names), 2*dirformat.MaxRootCount)
	}
	if count := len(spec.GetOutputOnlyPaths()); count > dirformat.MaxRootCount {
		return fmt.Errorf("it has %d output-only directories, above the limit of %d", count, dirformat.MaxRootCount)
	}
	for _, root := range spec.GetRoots() {
		names = append(names, root.GetPath())
	}
	for _, name := range names {
		if !path.IsAbs(name) || name != path.Clean(name) || containsNUL(name) {
			return fmt.Errorf("root %q is not a clean, absolute path", name)
		}
		if err := pathname.CheckMountable(name); err != nil {
			return fmt.Errorf("root %q: %w", name, err)
		}
	}
	return nil
}

// listDependencyPaths returns DependencyRoots and DependencyOutputDirectories of a CreateJobResponse. A fetched output is at its true
// paths already, so the roots of a chain that is extended every day do not accumulate.
func (c *Core) listDependencyPaths(spec *gangpb.JobSpec) (roots, outputDirectories []string) {
	isRoot, isOutputDirectory := map[string]bool{}, map[string]bool{}
	for _, dependency := range spec.GetAfter() {
		if earlier := c.jobsByID[dependency.GetJob()]; !dependency.GetIsOrderOnly() && (earlier.GetState() != stateSucceeded || c.hasUnwrittenChanges(earlier, map[*job]bool{})) {
			for _, root := range earlier.GetSpec().GetRoots() {
				isRoot[root.GetPath()] = true
			}
			for _, name := range earlier.GetSpec().GetWrittenPaths() {
				isRoot[name] = true
			}
			if directory := getRealOutputDirectory(earlier.GetSpec()); directory != "" {
				isOutputDirectory[directory] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isRoot)), slices.Sorted(maps.Keys(isOutputDirectory))
}

// getRealOutputDirectory returns the output directory without symbolic links, if the submitter has recorded that.
func getRealOutputDirectory(spec *gangpb.JobSpec) string {
	if identities := spec.GetOutputIdentities(); len(identities) > 0 && identities[0].GetRealPath() != "" {
		return identities[0].GetRealPath()
	}
	return spec.GetOutputDirectory()
}
