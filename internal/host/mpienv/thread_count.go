package mpienv

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// Under Slurm, a script has OMP_NUM_THREADS only if its user has set that. Here it has a default, which must not pass for the
// user's choice in a step or job with another number of CPUs.

const (
	threadCountVariable = "OMP_NUM_THREADS"
	// defaultThreadCountVariable has the value of threadCountVariable, if that began as a default.
	defaultThreadCountVariable = "GANG_DEFAULT_THREAD_COUNT"
	// maxScriptBytes bounds what is searched of each file.
	maxScriptBytes = 4 << 20
)

var threadCountAssignment = regexp.MustCompile(`(^|[^${\w])` + threadCountVariable + `=|setenv\s+` + threadCountVariable + `|['"]` + threadCountVariable + `['"]\]\s*=[^=]`)

// MarkDefaultThreadCount returns defaults with a record of their thread count, unless the user's environment replaces that.
func MarkDefaultThreadCount(defaults, user []string) []string {
	if value, isSet := findValue(defaults, threadCountVariable); isSet {
		if _, isReplaced := findValue(user, threadCountVariable); !isReplaced {
			return append(defaults, defaultThreadCountVariable+"="+value)
		}
	}
	return defaults
}

// RemoveDefaultThreadCount takes this process's environment, and returns it without a default thread count, for a step or job with cpuCount.
// An assignment of the default's own value leaves no trace there, so the scripts that have started this process are searched for one.
func RemoveDefaultThreadCount(environment []string, cpuCount int) []string {
	value, _ := findValue(environment, threadCountVariable)
	defaultValue, isMarked := findValue(environment, defaultThreadCountVariable)
	isDefault := isMarked && value == defaultValue && (value == strconv.Itoa(cpuCount) || !isAssignedByAncestor())
	return slices.DeleteFunc(slices.Clone(environment), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return name == defaultThreadCountVariable || isDefault && name == threadCountVariable
	})
}

func findValue(environment []string, name string) (value string, isSet bool) {
	for _, entry := range environment {
		if value, isSet = strings.CutPrefix(entry, name+"="); isSet {
			return value, true
		}
	}
	return "", false
}

// isAssignedByAncestor searches the arguments of each ancestor, and the files that its first ones name.
func isAssignedByAncestor() bool {
	const scriptArgumentCount = 4
	for pid := os.Getppid(); pid > 1; {
		directory := "/proc/" + strconv.Itoa(pid)
		commandLine, _ := os.ReadFile(directory + "/cmdline") // The process may have exited.
		for index, argument := range strings.Split(string(commandLine), "\x00") {
			if threadCountAssignment.MatchString(argument) {
				return true
			}
			if !filepath.IsAbs(argument) {
				argument = directory + "/cwd/" + argument
			}
			if index > 0 && index < scriptArgumentCount && hasAssignment(argument) {
				return true
			}
		}
		stat, _ := proctree.ReadStat(pid)
		pid = stat.ParentPID
	}
	return false
}

func hasAssignment(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxScriptBytes {
		return false
	}
	text, _ := os.ReadFile(path) // An unreadable file is no script that runs.
	return bytes.Contains(text, []byte(threadCountVariable)) && threadCountAssignment.Match(text)
}
