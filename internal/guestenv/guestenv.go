// Package guestenv turns a job's specification into what its sandboxes see: mounts and environment.
package guestenv

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/pathname"
	"github.com/gang-cluster/gang/internal/vm/sandbox"
)

// Exit codes of a job whose program did not start, as in a shell.
const (
	ExitCannotExecute = 126
	ExitNotFound      = 127
)

// BuildSandboxConfig returns the part of a sandbox's configuration that every job has: its owner,
// its read-only mounts, and the host directory source mounted writable as its working directory.
func BuildSandboxConfig(job *gangpb.Job, source string, hiddenPaths []string) (sandbox.Config, error) {
	config := sandbox.Config{
		UID: job.Owner.GetUid(), GID: job.Owner.GetGid(),
		WorkingDirectory: job.Spec.WorkingDirectory,
		HiddenPaths:      hiddenPaths,
		TemporaryBytes:   job.Spec.MemoryBytesPerRank,
		Mounts:           []sandbox.Mount{{Source: source, Target: job.Spec.WorkingDirectory, Writable: true}},
	}
	for _, path := range job.Spec.Mounts {
		resolved, err := filepath.EvalSymlinks(path)
		if err != nil {
			return config, fmt.Errorf("mount %s: %w", path, err)
		}
		if slices.ContainsFunc(hiddenPaths, func(hidden string) bool { return pathname.IsWithin(resolved, hidden) }) {
			return config, fmt.Errorf("mount %s: it holds the cluster's own data: %w", path, fs.ErrPermission)
		}
		if filepath.Clean(path) != filepath.Clean(job.Spec.WorkingDirectory) {
			// A guest has no capabilities, but root may name any path, such as one in a user's home under sudo.
			config.Mounts = append(config.Mounts, sandbox.Mount{Source: resolved, Target: path, AsGuest: config.UID != 0})
		}
	}
	return config, nil
}

// MergeEnvironment returns the user's NAME=VALUE entries and the defaults that they do not replace.
// The user cannot replace the PMI variables, and adds to LD_PRELOAD.
func MergeEnvironment(defaults, user []string) []string {
	merged := slices.Clone(defaults)
	for _, entry := range user {
		name, value, _ := strings.Cut(entry, "=")
		index := slices.IndexFunc(merged, func(existing string) bool { return strings.HasPrefix(existing, name+"=") })
		switch {
		case index < 0:
			merged = append(merged, entry)
		case name == "LD_PRELOAD":
			merged[index] = entry + ":" + strings.TrimPrefix(merged[index], name+"=")
		case !strings.HasPrefix(name, "PMI_"):
			merged[index] = name + "=" + value
		}
	}
	return merged
}

// GetProgramPath returns the guest path of program's executable.
func GetProgramPath(spec *gangpb.JobSpec, program *gangpb.Program) string {
	if filepath.IsAbs(program.Path) {
		return program.Path
	}
	return filepath.Join(spec.WorkingDirectory, program.Path)
}

// GetLaunchExitCode returns the exit code for an error that wraps sandbox.ErrCannotExecute.
func GetLaunchExitCode(err error) int32 {
	if errors.Is(err, fs.ErrNotExist) {
		return ExitNotFound
	}
	return ExitCannotExecute
}

// DescribeExit returns the exit code that a shell would report for status, and a predicate such as
// "exited with code 3".
func DescribeExit(status sandbox.ExitStatus) (code int32, description string) {
	if status.Signal != 0 {
		return 128 + int32(status.Signal), fmt.Sprintf("was killed by signal %d (%v)", int(status.Signal), status.Signal)
	}
	return int32(status.Code), fmt.Sprintf("exited with code %d", status.Code)
}
