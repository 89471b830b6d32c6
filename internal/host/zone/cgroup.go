package zone

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var errNoController = errors.New("the cgroup controller is not available to the agent")

const (
	// quotaPeriod is far below a step, so that a throttled job slows all steps alike. A small quota needs
	// a longer period, because Linux grants at least minQuota in each.
	quotaPeriod = 10 * time.Millisecond
	minQuota    = time.Millisecond

	// The highest CPU weights that Linux accepts.
	maxLegacyWeight  = 262144
	maxUnifiedWeight = 10000
)

// cgroup is one group, as a directory in each hierarchy. It hides the differences between v1 and
// v2. Without cgroups it is empty. A setter reads its value back, so nil means "in force".
type cgroup []hierarchy

// selectControllers returns the hierarchies of g that have one of the controllers.
func (g cgroup) selectControllers(controllers ...controller) cgroup {
	return slices.DeleteFunc(slices.Clone(g), func(h hierarchy) bool {
		return !slices.ContainsFunc(controllers, func(c controller) bool { return slices.Contains(h.controllers, c) })
	})
}

// getChild returns the child of that name, without creating it.
func (g cgroup) getChild(name string) cgroup {
	child := slices.Clone(g)
	for index := range child {
		child[index].directory = filepath.Join(child[index].directory, name)
	}
	return child
}

// create returns the hierarchies in which g could be created.
func (g cgroup) create() (created cgroup, err error) {
	for _, h := range g {
		if mkdirErr := os.Mkdir(h.directory, 0o755); mkdirErr != nil && !errors.Is(mkdirErr, fs.ErrExist) {
			err = errors.Join(err, mkdirErr)
			continue
		}
		created = append(created, h)
		if !h.isUnified && slices.Contains(h.controllers, controllerCPUSet) {
			// A v1 cpuset accepts no process until it has CPUs and memory nodes.
			for _, file := range []string{"cpuset.cpus", "cpuset.mems"} {
				inherited := readSetting(filepath.Join(filepath.Dir(h.directory), file))
				err = errors.Join(err, writeSetting(filepath.Join(h.directory, file), inherited))
			}
		}
	}
	return created, err
}

// delegateControllers makes the controllers of a v2 cgroup available to its children.
func (g cgroup) delegateControllers() (err error) {
	for _, h := range g {
		for _, c := range h.controllers {
			if h.isUnified && c != controllerAccounting {
				err = errors.Join(err, writeSetting(filepath.Join(h.directory, "cgroup.subtree_control"), "+"+c.getUnifiedName()))
			}
		}
	}
	return err
}

func (g cgroup) attach(pid int) error {
	for _, h := range g {
		if err := addMember(h.directory, pid); err != nil {
			return err
		}
	}
	return nil
}

// setting is a value for one control file.
type setting struct{ file, value string }

// apply writes and verifies the setting for the version of the hierarchy that has controller c.
func (g cgroup) apply(c controller, legacy, unified setting) error {
	selected := g.selectControllers(c)
	if len(selected) == 0 {
		return errNoController
	}
	s := legacy
	if selected[0].isUnified {
		s = unified
	}
	return s.writeAndVerify(selected[0].directory)
}

func (s setting) writeAndVerify(directory string) error {
	path := filepath.Join(directory, s.file)
	if err := writeSetting(path, s.value); err != nil {
		return err
	}
	if actual := readSetting(path); actual != s.value {
		return fmt.Errorf("%s is %q, expected %q", path, actual, s.value)
	}
	return nil
}

// read returns the contents of the file for the version of the hierarchy that has controller c.
func (g cgroup) read(c controller, legacyFile, unifiedFile string) (contents string, isUnified bool) {
	path, isUnified := g.getPath(c, legacyFile, unifiedFile)
	return readSetting(path), isUnified
}

// getPath returns "" if g lacks the controller.
func (g cgroup) getPath(c controller, legacyFile, unifiedFile string) (path string, isUnified bool) {
	for _, h := range g.selectControllers(c) {
		if h.isUnified {
			return filepath.Join(h.directory, unifiedFile), true
		}
		path = filepath.Join(h.directory, legacyFile)
	}
	return path, false
}

func (g cgroup) has(c controller) bool { return len(g.selectControllers(c)) > 0 }

func (g cgroup) setCPUs(set []int) error {
	s := setting{"cpuset.cpus", formatCPUs(set)}
	if err := g.apply(controllerCPUSet, s, s); err != nil {
		return err
	}
	// In v2, CPUs that the parent lacks are accepted and have no effect.
	if effective, _ := g.read(controllerCPUSet, "cpuset.cpus", "cpuset.cpus.effective"); effective != s.value {
		return fmt.Errorf("effective CPUs are %q, expected %q", effective, s.value)
	}
	return nil
}

// limitMemory also turns swapping off, where the kernel can swap.
func (g cgroup) limitMemory(bytes uint64) error {
	pageBytes := uint64(os.Getpagesize())
	value := strconv.FormatUint(bytes/pageBytes*pageBytes, 10)
	g.disableSwap()
	return g.apply(controllerMemory, setting{"memory.limit_in_bytes", value}, setting{"memory.max", value})
}

func (g cgroup) disableSwap() {
	_ = g.apply(controllerMemory, setting{"memory.swappiness", "0"}, setting{"memory.swap.max", "0"}) // The kernel may be unable to swap.
}

// protectMemory shields that many bytes from reclaim that other cgroups cause.
func (g cgroup) protectMemory(bytes uint64) error {
	pageBytes := uint64(os.Getpagesize())
	value := strconv.FormatUint(bytes/pageBytes*pageBytes, 10)
	return g.apply(controllerMemory, setting{"memory.soft_limit_in_bytes", value}, setting{"memory.low", value})
}

func (g cgroup) limitTasks(count int) error {
	s := setting{"pids.max", strconv.Itoa(count)}
	return g.apply(controllerPIDs, s, s)
}

// setCPUWeight gives the group the weight of processCount ordinary processes, or the highest that Linux accepts.
func (g cgroup) setCPUWeight(processCount int) error {
	legacy, unified := min(1024*max(1, processCount), maxLegacyWeight), min(100*max(1, processCount), maxUnifiedWeight)
	return g.apply(controllerCPU, setting{"cpu.shares", strconv.Itoa(legacy)}, setting{"cpu.weight", strconv.Itoa(unified)})
}

// checkAncestors returns an error if the file of an ancestor of g, other than the root of the hierarchy,
// has less than the file of g. A weight or a protection holds only as far up as the ancestors repeat it.
func (g cgroup) checkAncestors(c controller, legacyFile, unifiedFile string) error {
	path, isUnified := g.getPath(c, legacyFile, unifiedFile)
	if path == "" {
		return errNoController
	}
	expected := parseNumber(readSetting(path))
	for directory := filepath.Dir(filepath.Dir(path)); ; directory = filepath.Dir(directory) {
		ancestor := filepath.Join(directory, filepath.Base(path))
		actual := readSetting(ancestor)
		// The root has no such file in v2, and is the only cgroup with a release agent in v1.
		if actual == "" || !isUnified && unix.Access(filepath.Join(directory, "release_agent"), unix.F_OK) == nil {
			return nil
		}
		if actual != "max" && parseNumber(actual) < expected {
			return fmt.Errorf("%s is %s, expected at least %d", ancestor, actual, expected)
		}
	}
}

// setIdleCPUWeight makes the group yield to its siblings. Linux has cpu.idle since 5.15.
func (g cgroup) setIdleCPUWeight() error {
	if idle := (setting{"cpu.idle", "1"}); g.apply(controllerCPU, idle, idle) == nil {
		return nil
	}
	return g.apply(controllerCPU, setting{"cpu.shares", "2"}, setting{"cpu.weight", "1"})
}

// limitCPU limits the group to the time of cpuCount CPUs, which is at least minThrottledCPUs.
func (g cgroup) limitCPU(cpuCount float64) error {
	periodMicroseconds := max(float64(quotaPeriod.Microseconds()), float64(minQuota.Microseconds())/cpuCount)
	period, quota := strconv.Itoa(int(periodMicroseconds)), strconv.Itoa(int(math.Ceil(cpuCount*periodMicroseconds)))
	unified := setting{"cpu.max", quota + " " + period}
	return cmp.Or(
		g.apply(controllerCPU, setting{"cpu.cfs_period_us", period}, unified),
		g.apply(controllerCPU, setting{"cpu.cfs_quota_us", quota}, unified))
}

func (g cgroup) removeCPULimit() error {
	period := strconv.FormatInt(quotaPeriod.Microseconds(), 10)
	return g.apply(controllerCPU, setting{"cpu.cfs_quota_us", "-1"}, setting{"cpu.max", "max " + period})
}

// limitIO limits reads and writes on each disk, given as "MAJOR:MINOR". Zeros remove the limits.
func (g cgroup) limitIO(disks []string, bytesPerSecond, operationsPerSecond int) error {
	selected := g.selectControllers(controllerIO)
	if len(selected) == 0 {
		return errNoController
	}
	for _, disk := range disks {
		for _, s := range listIOSettings(selected[0].isUnified, disk, bytesPerSecond, operationsPerSecond) {
			path := filepath.Join(selected[0].directory, s.file)
			if err := writeSetting(path, s.value); err != nil {
				return err
			}
			// The file has a line for each limited disk.
			if actual := readSetting(path); bytesPerSecond > 0 && !slices.Contains(strings.Split(actual, "\n"), s.value) {
				return fmt.Errorf("%s is %q, expected a line %q", path, actual, s.value)
			}
		}
	}
	return nil
}

func listIOSettings(isUnified bool, disk string, bytesPerSecond, operationsPerSecond int) []setting {
	bytes, operations := strconv.Itoa(bytesPerSecond), strconv.Itoa(operationsPerSecond)
	if !isUnified {
		return []setting{
			{"blkio.throttle.read_bps_device", disk + " " + bytes},
			{"blkio.throttle.write_bps_device", disk + " " + bytes},
			{"blkio.throttle.read_iops_device", disk + " " + operations},
			{"blkio.throttle.write_iops_device", disk + " " + operations},
		}
	}
	if bytesPerSecond == 0 {
		bytes, operations = "max", "max"
	}
	return []setting{{"io.max", fmt.Sprintf("%s rbps=%s wbps=%[2]s riops=%s wiops=%[3]s", disk, bytes, operations)}}
}

// getCPUTime includes descendants and processes that have exited. counter belongs to g alone.
func (g cgroup) getCPUTime(counter *counterFile) time.Duration {
	path, isUnified := g.getPath(controllerAccounting, "cpuacct.usage", "cpu.stat")
	contents := counter.read(path)
	if isUnified {
		return time.Duration(findNumber(contents, "usage_usec")) * time.Microsecond
	}
	return time.Duration(parseNumber(contents))
}

// getDiskBytes returns the bytes that g has read from and written to disks. counter belongs to g alone.
func (g cgroup) getDiskBytes(counter *counterFile, disks []string) int64 {
	path, _ := g.getPath(controllerIO, "blkio.throttle.io_service_bytes", "io.stat")
	return parseDiskBytes(counter.read(path), disks)
}

// parseDiskBytes sums lines such as "8:0 Total 5" of v1, or "8:0 rbytes=2 wbytes=3 rios=1" of v2.
func parseDiskBytes(text string, disks []string) (total int64) {
	for line := range strings.Lines(text) {
		if disk, counters, _ := strings.Cut(strings.ReplaceAll(line, "=", " "), " "); slices.Contains(disks, disk) {
			total += findNumber(counters, "Total") + findNumber(counters, "rbytes") + findNumber(counters, "wbytes")
		}
	}
	return total
}

func (g cgroup) countOOMKills() int64 {
	contents, _ := g.read(controllerMemory, "memory.oom_control", "memory.events")
	return findNumber(contents, "oom_kill")
}

// hasReachedMemoryLimit reports whether an allocation has met the limit of g itself.
func (g cgroup) hasReachedMemoryLimit() bool {
	contents, _ := g.read(controllerMemory, "memory.failcnt", "memory.events")
	return parseNumber(contents) > 0 || findNumber(contents, "oom") > 0
}

// listProcesses returns the members of g and of its descendants.
func (g cgroup) listProcesses() []int {
	var pids []int
	for _, h := range g.selectControllers(controllerAccounting) {
		for _, directory := range listDirectories(h.directory) {
			pids = append(pids, listMembers(directory)...)
		}
	}
	return pids
}

// listDirectories returns root and the directories below it, each child before its parent.
func listDirectories(root string) []string {
	entries, err := os.ReadDir(root)
	if err != nil {
		return nil
	}
	var directories []string
	for _, entry := range entries {
		if entry.IsDir() {
			directories = append(directories, listDirectories(filepath.Join(root, entry.Name()))...)
		}
	}
	return append(directories, root)
}
