// Package launcher translates the command lines of mpirun, mpiexec and srun into a step.
package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/base/hostlist"
	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// HostPrefix and the number of its first slot name a node.
const HostPrefix = "rank-"

// maxCount bounds every count on a command line.
const maxCount = 1 << 16

// Dialect selects the options of a launcher, and its reaction to a failed task.
type Dialect int

// The dialects. Hydra is the launcher of MPICH and of the libraries derived from it.
const (
	Hydra Dialect = iota
	OpenMPI4
	OpenMPI5
	Slurm
)

// FindDialect takes the name by which a launcher was called, and the path of its executable.
func FindDialect(name, executable string) (Dialect, error) {
	name, _, _ = strings.Cut(name, ".")
	switch file := filepath.Base(executable); {
	case name == "srun":
		return Slurm, nil
	case name == "aprun" || name == "jsrun":
		return 0, errors.New("this launcher is not supported; use srun, mpirun or mpiexec")
	case strings.HasPrefix(file, "mpiexec."):
		return Hydra, nil
	case file == "orterun":
		return OpenMPI4, nil
	default:
		return OpenMPI5, nil
	}
}

// The values of Step.InputTask that are not the number of a task.
const (
	AllTasks = -1
	NoTask   = -2
)

// Program is a command for consecutive tasks.
type Program struct {
	Arguments []string
	TaskCount int
	// Directory is absolute.
	Directory   string
	Environment []string
	// SearchPath is where Arguments[0] is looked for, before Directory.
	SearchPath string
	// Index is MPI_APPNUM.
	Index int
}

// Step is what a command line asks for.
type Step struct {
	Dialect  Dialect
	Programs []Program
	Request  slots.Request
	// KeepsJobCounts leaves the variables with the numbers of tasks and nodes as the launcher has them.
	KeepsJobCounts bool
	// Reply, if set, is printed instead of running anything.
	Reply string

	InputTask int
	// InputPath replaces the launcher's standard input.
	InputPath string
	// Streams describes standard output and error.
	Streams        [2]Stream
	IsLineBuffered bool
	AppendsOutput  bool

	// EndsAtFailure kills the other tasks when one exits with a code other than 0, and EndsAtSignal when one is killed.
	EndsAtFailure, EndsAtSignal bool
	Timeout                     time.Duration
}

// Stream says where one output stream of the tasks goes.
type Stream struct {
	// Path and Label are patterns in srun's syntax. Without Path, the stream goes to Descriptor of the launcher.
	Path, Label string
	Descriptor  int
}

// Caller is the context of a command line.
type Caller struct {
	Layout      slots.Layout
	Directory   string
	Environment []string
	ReadFile    func(path string) ([]byte, error)
}

// Parse returns the step that arguments, without the launcher's name, ask for. It fits caller.Layout.
func Parse(dialect Dialect, arguments []string, caller Caller) (*Step, error) {
	step := &Step{Dialect: dialect, Streams: [2]Stream{{Descriptor: 1}, {Descriptor: 2}}}
	parse := parseMpirun
	if dialect == Slurm {
		parse = parseSrun
	}
	if err := parse(step, arguments, caller); err != nil || step.Reply != "" {
		return step, err
	}
	if step.InputTask >= step.Request.TaskCount {
		return nil, fmt.Errorf("standard input is for task %d, but the step has %d tasks", step.InputTask, step.Request.TaskCount)
	}
	return step, caller.Layout.Validate(step.Request)
}

// DefaultSearchPath applies if PATH is not set.
const DefaultSearchPath = "/usr/local/bin:/usr/bin:/bin"

func (c Caller) getSearchPath() string {
	return cmp.Or(GetVariable(c.Environment, "PATH"), DefaultSearchPath)
}

// GetVariable returns the value of name in environment, or "".
func GetVariable(environment []string, name string) string {
	value, _ := findVariable(environment, name)
	return value
}

func findVariable(environment []string, name string) (value string, found bool) {
	for _, entry := range environment {
		if value, found = strings.CutPrefix(entry, name+"="); found {
			return value, true
		}
	}
	return "", false
}

// SetVariables returns environment with the NAME=VALUE entries in place of those with the same names.
func SetVariables(environment []string, entries ...string) []string {
	environment = slices.Clone(environment)
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry, "=")
		environment = append(slices.DeleteFunc(environment, func(existing string) bool { return strings.HasPrefix(existing, name+"=") }), entry)
	}
	return environment
}

// resolveEntries gives each item that is only a name the caller's value, and omits it if there is none.
func (c Caller) resolveEntries(items ...string) (entries []string) {
	for _, item := range items {
		if strings.Contains(item, "=") {
			entries = append(entries, item)
		} else if value, found := findVariable(c.Environment, item); found {
			entries = append(entries, item+"="+value)
		}
	}
	return entries
}

// resolvePath keeps "..", which may follow a symbolic link.
func resolvePath(directory, path string) string {
	switch {
	case path == "":
		return directory
	case filepath.IsAbs(path):
		return path
	default:
		return directory + "/" + path
	}
}

// readLines returns the lines of a file that are neither blank nor comments.
func (c Caller) readLines(path string) (lines []string, err error) {
	contents, err := c.ReadFile(resolvePath(c.Directory, path))
	for line := range strings.Lines(strings.TrimPrefix(string(contents), "\ufeff")) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	return lines, err
}

func parseCount(text string) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maxCount {
		return 0, fmt.Errorf("%q is not a number from 1 to %d", text, maxCount)
	}
	return count, nil
}

// parseInputTask reports whether text selects the tasks that get standard input.
func parseInputTask(text string) (task int, ok bool) {
	switch text {
	case "all":
		return AllTasks, true
	case "none":
		return NoTask, true
	}
	task, err := strconv.Atoi(text)
	return task, err == nil && task >= 0
}

// FormatNodes returns the host list of nodes.
func FormatNodes(layout slots.Layout, nodes []int) string {
	firstSlots := make([]int, len(nodes))
	for index, node := range nodes {
		firstSlots[index] = node * layout.SlotsPerNode
	}
	return hostlist.Format(HostPrefix, firstSlots)
}

func (c Caller) findNode(name string) (int, error) {
	if name == "localhost" || name == "127.0.0.1" {
		return 0, nil
	}
	number, hasPrefix := strings.CutPrefix(name, HostPrefix)
	slot, err := strconv.Atoi(number)
	if !hasPrefix || err != nil || slot < 0 || slot >= c.Layout.SlotCount || slot%c.Layout.SlotsPerNode != 0 {
		return 0, fmt.Errorf("%q is not a node of the job, which has %s", name, FormatNodes(c.Layout, c.Layout.ListNodes()))
	}
	return slot / c.Layout.SlotsPerNode, nil
}

func sortNodes(nodes []int) []int { return slices.Compact(slices.Sorted(slices.Values(nodes))) }
