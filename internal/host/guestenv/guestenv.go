// Package guestenv turns a job's specification into what its sandboxes see: mounts and environment.
package guestenv

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// BuildSandboxConfig returns the part of a sandbox's configuration that every job has: its owner,
// its view of the host, and the host directory source mounted writable as its working directory.
func BuildSandboxConfig(job *gangpb.Job, source string, hiddenPaths []string) (sandbox.Config, error) {
	hiddenPaths = slices.Concat(hiddenPaths, listNodePaths(time.Now()))
	config := sandbox.Config{
		UID: job.Owner.GetUid(), GID: job.Owner.GetGid(),
		WorkingDirectory: job.Spec.WorkingDirectory,
		HiddenPaths:      hiddenPaths,
		HomeDirectory:    job.Spec.FindHomeDirectory(),
		UserEntry:        findNameEntry("passwd", job.Owner.GetUid()), GroupEntry: findNameEntry("group", job.Owner.GetGid()),
		SupplementaryGIDs: listSupplementaryGroups(job.Owner.GetUid()),
		NamedPaths:        slices.Concat(job.Spec.UsedPaths, job.Spec.NamedPaths),
		HostTrees:         job.Spec.HostTrees,
		AwaitsStreams:     true,
		TemporaryBytes:    job.Spec.MemoryBytesPerRank,
		Mounts:            listRootMounts(job.Spec, source),
	}
	if job.Spec.RunsOnce {
		config.TemporaryBytes *= uint64(job.Spec.GetVMSize()) // The slots of a node share its memory.
	}
	config.ListHiddenPaths = func() []string { return listNodePaths(time.Now().Add(-nodePathsLifetime)) }
	if job.HasOutboundDestinations() {
		config.ResolverConfiguration = vnet.ResolverConfiguration
	}
	config.SecretPaths = slices.Concat(job.Spec.SecretPaths, listHomeSecrets(config.HomeDirectory, config.UserEntry))
	for _, entry := range job.Spec.PathEntries {
		config.PathEntries = append(config.PathEntries, sandbox.PathEntry{Path: entry.GetPath(), SymlinkTarget: entry.GetSymlinkTarget()})
	}
	for _, path := range job.Spec.Mounts {
		resolved, err := filepath.EvalSymlinks(path)
		if err != nil {
			return config, &MissingMountError{Path: path, Err: err}
		}
		if err := pathname.CheckMountable(resolved); err != nil {
			return config, fmt.Errorf("mount %s: %w", path, err)
		}
		if slices.ContainsFunc(hiddenPaths, func(hidden string) bool { return pathname.IsWithin(resolved, hidden) }) {
			return config, fmt.Errorf("mount %s: it holds the cluster's own data: %w", path, fs.ErrPermission)
		}
		config.MountedPaths, config.NamedPaths = append(config.MountedPaths, resolved), append(config.NamedPaths, filepath.Clean(path))
	}
	return config, nil
}

// BuildCommand returns the command that runs program with the submitter's process attributes.
func BuildCommand(spec *gangpb.JobSpec, program *gangpb.Program, environment []string, files []*os.File) sandbox.Command {
	directory := program.WorkingDirectory
	if directory != "" {
		if !filepath.IsAbs(directory) {
			directory = spec.WorkingDirectory + "/" + directory // Join would remove a ".." that follows a link.
		}
		environment = guestprogram.MergeEnvironment(environment, []string{"PWD=" + filepath.Clean(directory)})
	}
	return sandbox.Command{
		Path: GetProgramPath(spec, program), Arguments: program.Arguments, Environment: addScratchDirectory(environment, spec.WorkingDirectory), Files: files,
		StackLimitBytes: spec.StackLimitBytes, CoreLimitBytes: spec.CoreLimitBytes, Umask: spec.Umask, WorkingDirectory: directory,
	}
}

// addScratchDirectory sends scratch files, which have no name and are often larger than
// memory, to the disks of the job directory. A TMPDIR other than the default has precedence.
func addScratchDirectory(environment []string, directory string) []string {
	// The guest library reads the first variable, and Intel Fortran the second.
	for _, name := range []string{"GANG_SCRATCH_DIRECTORY", "FORT_TMPDIR"} {
		if getVariable(environment, name) == "" && cmp.Or(getVariable(environment, "TMPDIR"), guest.TemporaryDirectory) == guest.TemporaryDirectory {
			environment = append(slices.Clip(environment), name+"="+directory)
		}
	}
	return environment
}

func getVariable(environment []string, name string) string {
	for _, entry := range environment {
		if value, found := strings.CutPrefix(entry, name+"="); found {
			return value
		}
	}
	return ""
}

// GetProgramPath returns the guest path of program's executable.
func GetProgramPath(spec *gangpb.JobSpec, program *gangpb.Program) string {
	if filepath.IsAbs(program.Path) {
		return program.Path
	}
	return filepath.Join(spec.WorkingDirectory, program.Path)
}

// FormatWarnings returns a line of standard error for each kind of thing that was discarded with the
// sandbox of subject, such as "rank 3".
func FormatWarnings(subject string, leftovers sandbox.Leftovers) (text string) {
	if processes := leftovers.Processes; processes.Count > 0 {
		text += fmt.Sprintf("gang: warning: %s left background processes, which were killed: %v; end the script with `wait` to let them finish\n", subject, processes)
	}
	if files := leftovers.Files; files.Count > 0 {
		text += fmt.Sprintf("gang: warning: %s left temporary files, which were discarded: %v; write results to the working directory\n", subject, files)
	}
	if files := leftovers.SavedFiles; files.Count > 0 {
		text += fmt.Sprintf("gang: warning: %s left files in its private home directory, which are in the output under %s: %v\n", subject, leftovers.SavedDirectory, files)
	}
	return text
}

// DescribeExit returns the exit code that a shell would report for status, and a predicate such as
// "exited with code 3".
func DescribeExit(status sandbox.ExitStatus) (code int32, description string) {
	if status.Signal != 0 {
		return 128 + int32(status.Signal), fmt.Sprintf("was killed by signal %d (%v)", int(status.Signal), status.Signal)
	}
	return int32(status.Code), fmt.Sprintf("exited with code %d", status.Code)
}
