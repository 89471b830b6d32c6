package fsclient

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
)

// copyPrograms create their destination with O_EXCL only so that they overwrite nothing unseen. Two equal copies are no conflict, unlike
// two equal lock files, and nothing but the caller tells them apart. See journal/bug-array-tasks-copy-same-file.md.
var copyPrograms = []string{"cp", "install", "tar", "gzip", "bzip2", "bunzip2", "xz", "unxz"}

// isCopyProgram reports whether the thread runs one of copyPrograms.
func isCopyProgram(threadID uint32) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", threadID)) // An unknown program may be taking a lock.
	return slices.Contains(copyPrograms, strings.TrimSuffix(string(name), "\n"))
}

// acceptsExistingDirectory reports whether the thread runs `mkdir -p`, whose result does not depend on who has created the directory.
func acceptsExistingDirectory(threadID uint32) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", threadID)) // An unknown program may need its mkdir to succeed.
	arguments := strings.Split(string(text), "\x00")
	return path.Base(arguments[0]) == "mkdir" && slices.ContainsFunc(arguments, func(argument string) bool {
		return argument == "--parents" || strings.HasPrefix(argument, "-") && !strings.HasPrefix(argument, "--") && strings.Contains(argument, "p")
	})
}
