// Package guestprogram has what the agent and the launchers inside a job share about starting a program. It imports
// only the standard library, so that a launcher runs before the initializers of gRPC and etcd.
package guestprogram

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Exit codes of a program that cannot start, as in a shell.
const (
	ExitCannotExecute = 126
	ExitNotFound      = 127
)

// GetLaunchExitCode returns the exit code for the error with which a program could not be executed.
func GetLaunchExitCode(err error) int32 {
	if errors.Is(err, fs.ErrNotExist) {
		return ExitNotFound
	}
	return ExitCannotExecute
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
		case !strings.HasPrefix(name, "PMI_") && name != "GANG_RANK_COUNT":
			merged[index] = name + "=" + value
		}
	}
	return merged
}
