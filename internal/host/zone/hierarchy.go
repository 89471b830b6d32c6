package zone

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// controller is a cgroup controller, by its name in cgroup v1.
type controller string

const (
	controllerAccounting controller = "cpuacct" // Also lists members. Every v2 cgroup has it.
	controllerCPU        controller = "cpu"
	controllerCPUSet     controller = "cpuset"
	controllerMemory     controller = "memory"
	controllerPIDs       controller = "pids"
	controllerIO         controller = "blkio"
)

var allControllers = []controller{controllerAccounting, controllerCPU, controllerCPUSet, controllerMemory, controllerPIDs, controllerIO}

func (c controller) getUnifiedName() string {
	if c == controllerIO {
		return "io"
	}
	return string(c)
}

// agentsLeaf is the v2 cgroup into which agents move, so that their own can have controllers.
const agentsLeaf = "gang-agents"

// hierarchy is one directory of a mounted cgroup hierarchy, and the controllers in force for it.
type hierarchy struct {
	directory   string
	isUnified   bool
	controllers []controller
}

// findHierarchies returns the agent's own cgroup in each hierarchy that it should use.
func findHierarchies() []hierarchy {
	memberships, _ := os.ReadFile("/proc/self/cgroup") // Missing on a kernel without cgroups.
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	hierarchies := parseHierarchies(string(memberships), string(mounts))
	if legacy := slices.DeleteFunc(slices.Clone(hierarchies), func(h hierarchy) bool { return h.isUnified }); len(legacy) > 0 {
		return legacy
	}
	for index, h := range hierarchies {
		hierarchies[index] = prepareUnifiedHierarchy(h.directory)
	}
	return hierarchies
}

// parseHierarchies joins /proc/self/cgroup with /proc/self/mountinfo. See cgroups(7) and proc(5).
func parseHierarchies(memberships, mounts string) []hierarchy {
	var hierarchies []hierarchy
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) != 3 {
			continue
		}
		h := hierarchy{isUnified: fields[0] == "0"}
		for name := range strings.SplitSeq(fields[1], ",") {
			if slices.Contains(allControllers, controller(name)) {
				h.controllers = append(h.controllers, controller(name))
			}
		}
		if h.isUnified || len(h.controllers) > 0 {
			if h.directory = findMountedDirectory(mounts, h, fields[2]); h.directory != "" {
				hierarchies = append(hierarchies, h)
			}
		}
	}
	return hierarchies
}

// findMountedDirectory returns the directory of the cgroup at path in h, or "" if no mount has it.
func findMountedDirectory(mounts string, h hierarchy, path string) string {
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, source := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(source) < 3 {
			continue
		}
		matches := source[0] == "cgroup2"
		if !h.isUnified {
			matches = source[0] == "cgroup" && slices.Contains(strings.Split(source[2], ","), string(h.controllers[0]))
		}
		if relative, err := filepath.Rel(mount[3], path); matches && err == nil && filepath.IsLocal(relative) {
			return filepath.Join(mount[4], relative)
		}
	}
	return ""
}

// prepareUnifiedHierarchy enables controllers for the children of the agent's v2 cgroup.
//
// Only the root and cgroups without processes can do that. If every process in the cgroup runs this
// program, as under a systemd unit with Delegate=yes, they all move into a leaf. Other programs'
// processes are left alone; the children then still list members and count CPU time.
func prepareUnifiedHierarchy(directory string) hierarchy {
	if filepath.Base(directory) == agentsLeaf {
		directory = filepath.Dir(directory)
	}
	h := hierarchy{directory: directory, isUnified: true, controllers: []controller{controllerAccounting}}
	_, err := os.Stat(filepath.Join(directory, "cgroup.type"))
	if isRoot := err != nil; !isRoot && !moveAgentsToLeaf(directory) {
		return h
	}
	for _, c := range allControllers[1:] {
		// A controller that the parent does not delegate fails here, and is missing below.
		_ = writeSetting(filepath.Join(directory, "cgroup.subtree_control"), "+"+c.getUnifiedName())
		if slices.Contains(strings.Fields(readSetting(filepath.Join(directory, "cgroup.subtree_control"))), c.getUnifiedName()) {
			h.controllers = append(h.controllers, c)
		}
	}
	return h
}

// moveAgentsToLeaf reports whether the cgroup at directory is now without processes.
func moveAgentsToLeaf(directory string) bool {
	ownProgram, _ := os.Readlink("/proc/self/exe")
	// Other nodes of a local cluster may be starting in this cgroup.
	for range 10 {
		members := listMembers(directory)
		if len(members) == 0 {
			return true
		}
		for _, pid := range members {
			program, err := os.Readlink("/proc/" + strconv.Itoa(pid) + "/exe")
			if program != ownProgram && !os.IsNotExist(err) {
				return false
			}
		}
		leaf := filepath.Join(directory, agentsLeaf)
		if os.MkdirAll(leaf, 0o755) != nil {
			return false
		}
		for _, pid := range members {
			_ = addMember(leaf, pid) // The next listing shows whether it moved or exited.
		}
	}
	return false
}

func listMembers(directory string) []int {
	return proctree.ParseIDs(readSetting(filepath.Join(directory, "cgroup.procs")))
}

func addMember(directory string, pid int) error {
	return writeSetting(filepath.Join(directory, "cgroup.procs"), strconv.Itoa(pid))
}

// readSetting returns the trimmed contents of a kernel file, or "" if it cannot be read.
func readSetting(path string) string {
	contents, _ := os.ReadFile(path)
	return strings.TrimSpace(string(contents))
}

func writeSetting(path, value string) error { return os.WriteFile(path, []byte(value), 0o644) }

// findNumber returns the number after the first field equal to key in text, or 0.
func findNumber(text, key string) int64 {
	fields := strings.Fields(text)
	index := slices.Index(fields, key)
	if index < 0 || index+1 == len(fields) {
		return 0
	}
	return parseNumber(fields[index+1])
}

// parseNumber returns 0 if text is not a number.
func parseNumber(text string) int64 {
	number, _ := strconv.ParseInt(text, 10, 64)
	return number
}
