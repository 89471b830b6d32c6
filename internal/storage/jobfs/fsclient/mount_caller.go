package fsclient

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
)

// copyPrograms use O_EXCL and mkdir only so that they overwrite nothing unseen. Two equal copies are no conflict, unlike two equal
// lock files, and nothing but the caller tells them apart. See journal/bug-array-tasks-copy-same-file.md.
var copyPrograms = []string{"cp", "install", "tar", "gzip", "bzip2", "bunzip2", "xz", "unxz"}

// isCreationNoLock reports whether the thread runs one of copyPrograms, or `mkdir -p`.
func isCreationNoLock(threadID uint32) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", threadID)) // An unknown program may be taking a lock.
	arguments := strings.Split(string(text), "\x00")
	if program := path.Base(arguments[0]); program != "mkdir" {
		return slices.Contains(copyPrograms, program)
	}
	return slices.ContainsFunc(arguments, func(argument string) bool {
		return argument == "--parents" || strings.HasPrefix(argument, "-") && !strings.HasPrefix(argument, "--") && strings.Contains(argument, "p")
	})
}
