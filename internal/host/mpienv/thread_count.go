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
	// defaultThreadCountVariable has the value of threadCountVariable, if that began as a default. In a process that assigns
	// the latter with setenv(3) or putenv(3), guest/src/thread_count.c replaces its first digit by 0.
	defaultThreadCountVariable = "GANG_DEFAULT_THREAD_COUNT"
	// maxScriptBytes bounds what is searched of each file.
	maxScriptBytes = 4 << 20
)

var (
	// threadCountAssignment matches every use of the variable but a shell's expansion, so that no form of an assignment is missed.
	threadCountAssignment = regexp.MustCompile(`(^|[^${\w])` + threadCountVariable + `\b`)
	sourceCommand         = regexp.MustCompile(`(?:^|[\s;&|(])(?:source|\.)[ \t]+([^\s;&|)]+)`)
)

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
// An assignment of the default's own value leaves no trace there, so the loaded modules and the scripts that have started this process are searched for the name.
func RemoveDefaultThreadCount(environment []string, cpuCount int) []string {
	value, _ := findValue(environment, threadCountVariable)
	defaultValue, isMarked := findValue(environment, defaultThreadCountVariable)
	isDefault := isMarked && value == defaultValue && (value == strconv.Itoa(cpuCount) || !isAssignedByModule(environment) && !isAssignedByAncestor())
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

// isAssignedByModule searches the files that Environment Modules or Lmod has loaded.
func isAssignedByModule(environment []string) bool {
	paths, _ := findValue(environment, "_LMFILES_")
	return slices.ContainsFunc(filepath.SplitList(paths), scriptSearch{directories: []string{"/"}, isSearched: map[string]bool{}}.searchFile)
}

// isAssignedByAncestor searches the arguments of each ancestor, its script, and the files that these source.
func isAssignedByAncestor() bool {
	const scriptArgumentCount = 4
	for pid := os.Getppid(); pid > 1; {
		process := "/proc/" + strconv.Itoa(pid)
		// The process may have exited.
		commandLine, _ := os.ReadFile(process + "/cmdline")
		environment, _ := os.ReadFile(process + "/environ")
		entries := strings.Split(string(environment), "\x00")
		if marker, _ := findValue(entries, defaultThreadCountVariable); strings.HasPrefix(marker, "0") {
			return true
		}
		initialDirectory, _ := findValue(entries, "PWD")
		search := scriptSearch{directories: []string{process + "/cwd", initialDirectory, os.Getenv("SLURM_SUBMIT_DIR")}, isSearched: map[string]bool{}}
		arguments := strings.Split(string(commandLine), "\x00")
		// bash and dash keep their script open under these descriptors.
		scripts := append([]string{process + "/fd/255", process + "/fd/10"}, arguments[1:min(len(arguments), scriptArgumentCount)]...)
		if search.searchText([]byte(strings.Join(arguments, "\n"))) || slices.ContainsFunc(scripts, search.searchFile) {
			return true
		}
		stat, _ := proctree.ReadStat(pid)
		pid = stat.ParentPID
	}
	return false
}

// scriptSearch looks for threadCountAssignment. It tries a relative path in each of directories.
type scriptSearch struct {
	directories []string
	isSearched  map[string]bool
}

func (s scriptSearch) searchText(text []byte) bool {
	return threadCountAssignment.Match(text) || slices.ContainsFunc(sourceCommand.FindAllSubmatch(text, -1), func(match [][]byte) bool {
		name := os.ExpandEnv(strings.NewReplacer(`"`, "", "'", "", "~/", "$HOME/").Replace(string(match[1])))
		return s.searchFile(name)
	})
}

func (s scriptSearch) searchFile(name string) bool {
	return slices.ContainsFunc(s.directories, func(directory string) bool {
		path := name
		if !filepath.IsAbs(path) {
			path = directory + "/" + name
		}
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxScriptBytes || s.isSearched[path] {
			return false
		}
		s.isSearched[path] = true
		text, _ := os.ReadFile(path) // An unreadable file is no script that runs.
		return !bytes.Contains(text, []byte{0}) && s.searchText(text)
	})
}
