package client

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// maxPathEntryCount keeps a job's record small. A host that shares the submitter's files needs no entry.
const maxPathEntryCount = 512

// addRoots returns a copy of spec with all roots of the job, and adds them to packOptions.
func (c *Client) addRoots(ctx context.Context, spec *gangpb.JobSpec, options SubmitOptions, packOptions *transfer.PackOptions) (completed *gangpb.JobSpec, err error) {
	initialOptions := *packOptions
	err = c.callWithSharingChecker(ctx, spec, options.IsInSeries, func(checker *sharingChecker) (err error) {
		*packOptions = initialOptions
		completed, err = c.addRootsWithChecker(ctx, checker, spec, options, packOptions)
		return err
	})
	return completed, err
}

func (c *Client) addRootsWithChecker(ctx context.Context, checker *sharingChecker, spec *gangpb.JobSpec, options SubmitOptions, packOptions *transfer.PackOptions) (*gangpb.JobSpec, error) {
	request := transfer.RootRequest{MountedPaths: spec.GetMounts(), UsedPaths: spec.GetUsedPaths(), NamedPaths: spec.GetNamedPaths(), PrivateDirectories: []string{"/tmp", "/var/tmp", "/dev/shm"}}
	for _, entry := range spec.GetEnvironment() {
		if home, isHome := strings.CutPrefix(entry, "HOME="); isHome && home != "" {
			request.HomeDirectory = home
		} else if paths, isPythonPath := strings.CutPrefix(entry, "PYTHONPATH="); isPythonPath {
			request.PythonPaths = filepath.SplitList(paths)
		}
	}
	request.SoftwareCache = &checker.software
	request.SharedPaths, request.IsShared = checker.sharedPaths, func(directory string) bool { return checker.checkDirectory(ctx, directory).GetHasSameAccess() }
	if err := checkLiveRequests(spec, options.InputDirectory, func(directory string) bool { return checker.checkDirectory(ctx, directory).GetIsShared() }); err != nil {
		return nil, err
	}
	if os.Getenv(uploadRootsVariable) == "1" {
		request.IsShared = nil
	}
	packOptions.HasLiveWorkingDirectory = spec.GetHasLiveWorkingDirectory()
	realInput, _ := getRealPath(options.InputDirectory) // FindRoots reports the error.
	for _, root := range spec.GetRoots() {
		realPath, err := getRealPath(root.GetPath())
		switch {
		case !root.GetHasLiveBase() || err != nil || !pathname.IsWithin(realPath, realInput):
			request.WrittenPaths = append(request.WrittenPaths, root.GetPath())
		case !root.GetIsFile() || !slices.Contains(spec.GetLogFiles(), strings.TrimPrefix(realPath, realInput+"/")) && checker.checkDirectory(ctx, filepath.Dir(realPath)).GetHasSameAccess():
			packOptions.LivePaths = append(packOptions.LivePaths, realPath)
		}
	}
	if !spec.HasOnlyOrderDependencies() && !options.DryRun {
		query := proto.CloneOf(spec)
		query.Roots = nil
		response, err := c.CreateJob(ctx, &gangpb.CreateJobRequest{Spec: query, DryRun: true})
		if err != nil {
			return nil, err
		}
		request.InheritedPaths, request.DependencyOutputs = response.GetDependencyRoots(), response.GetDependencyOutputDirectories()
	}
	layout, err := transfer.FindRoots(ctx, options.InputDirectory, request, *packOptions)
	if err != nil {
		return nil, err
	}
	if paths := layout.ReadOnlyPaths; len(paths) > 0 && options.OnWarning != nil {
		others := ""
		if len(paths) > 1 {
			others = fmt.Sprintf(" (1 of %d link targets)", len(paths))
		}
		options.OnWarning(fmt.Sprintf("the link target %s%s is in a --mount, so the job reads it from its host and cannot write it; --write uploads a writable copy", paths[0], others))
	}
	spec, packOptions.Roots, packOptions.IncludedPaths, packOptions.OutputOnly = proto.CloneOf(spec), layout.Roots, layout.IncludedPaths, layout.OutputOnly
	packOptions.HomeDirectory, packOptions.WrittenPaths = layout.HomeDirectory, layout.WrittenPaths
	spec.HostTrees, spec.WrittenPaths = layout.HostTrees, layout.WrittenPaths[:min(len(layout.WrittenPaths), dirformat.MaxRootCount)]
	spec.OutputOnlyPaths = layout.ProtectedPaths
	spec.Roots, spec.InputLinks = nil, &gangpb.DirectoryLinks{} // The output is written through no link.
	for _, root := range layout.Roots {
		spec.Roots = append(spec.Roots, &gangpb.Root{Path: root.Path, IsFile: root.IsFile, FileSystem: layout.FileSystems[root.Path], HasLiveBase: root.HasLiveBase})
	}
	for _, entry := range spec.GetPathEntries() {
		delete(layout.PathEntries, entry.GetPath())
	}
	paths := slices.Sorted(maps.Keys(layout.PathEntries))
	for _, path := range paths[:min(len(paths), maxPathEntryCount)] {
		spec.PathEntries = append(spec.PathEntries, &gangpb.PathEntry{Path: path, SymlinkTarget: layout.PathEntries[path]})
	}
	return spec, nil
}

// checkLiveRequests returns an error unless each directory for which spec asks for a live base can have one. A file that cannot is uploaded.
func checkLiveRequests(spec *gangpb.JobSpec, inputDirectory string, isShared func(directory string) bool) error {
	var directories []string
	if spec.GetHasLiveWorkingDirectory() {
		if !isSameDirectory(inputDirectory, spec.GetWorkingDirectory()) || !isSameDirectory(inputDirectory, spec.GetOutputDirectory()) {
			return fmt.Errorf("the working directory %s has a live base, so it must be the input and the output directory", spec.GetWorkingDirectory())
		}
		directories = append(directories, inputDirectory)
	}
	for _, root := range spec.GetRoots() {
		if root.GetHasLiveBase() && !root.GetIsFile() {
			directories = append(directories, root.GetPath())
		}
	}
	for _, directory := range directories {
		realPath, err := getRealPath(directory)
		if err != nil {
			return err
		}
		if !isShared(realPath) {
			return fmt.Errorf("%s is not on a file system that this machine shares with every host, so the job cannot see the files that arrive there", directory)
		}
	}
	return nil
}
