package zone

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

const (
	// JoinFileName is a file in the state directory that lists cgroup.procs files, one a line. A
	// process of another scheduler joins the commodity zone by writing its PID to each of them.
	JoinFileName = "commodity-cgroups"
	// recordFileName lists the directories that RemoveLeftovers removes, one a line.
	recordFileName = "cgroups"

	slotPrefix   = "slot-"
	sharedPrefix = "shared-"
	poolPrefix   = "pool-"
	batchPrefix  = "batch-"
	externalName = "external"

	removalTimeout = 5 * time.Second
	// minCommodityBytes is left to the commodity zone even if the reserved zone claims all memory.
	minCommodityBytes = 512 << 20
	// The kernel, the agent and the system's services keep one part in systemMemoryDivisor of the
	// machine's memory, and at least minSystemBytes.
	systemMemoryDivisor = 32
	minSystemBytes      = 512 << 20
)

// cgroupTree is a host's cgroups, beneath the agent's own:
//
//	gang-HOST-HASH-reserved/slot-N
//	gang-HOST-HASH-reserved/pool-N/slot-N
//	gang-HOST-HASH-reserved/shared-N
//	gang-HOST-HASH-commodity/batch-N-ID
//	gang-HOST-HASH-commodity/external
//
// HASH is of the state directory, so the hosts of several local clusters do not collide.
type cgroupTree struct {
	reserved, commodity, external cgroup
	// commodityBytes is the commodity zone's memory limit.
	commodityBytes uint64
	// The results of configuring the commodity zone.
	cpusErr, weightErr, memoryErr error
	// The results of configuring the reserved zone.
	raisedWeightErr, protectionErr error
}

func getGroupName(config Config, zone string) string {
	absolute, _ := filepath.Abs(config.StateDirectory) // Fails only without a working directory.
	return fmt.Sprintf("gang-%s-%08x-%s", url.PathEscape(config.Name), uint32(xxh3.HashString(absolute)), zone)
}

func createCgroupTree(config Config, layout cpuLayout, own cgroup) (*cgroupTree, error) {
	// In v1, ranks stay in the agent's blkio cgroup, and in its cpu cgroup if they share CPUs.
	controllers := []controller{controllerAccounting, controllerCPUSet, controllerMemory, controllerPIDs}
	exclusiveErr := layout.checkExclusive()
	if exclusiveErr == nil {
		controllers = append(controllers, controllerCPU)
	}
	reserved := own.selectControllers(controllers...).getChild(getGroupName(config, "reserved"))
	commodity := own.getChild(getGroupName(config, "commodity"))
	var directories []string
	for _, h := range slices.Concat(reserved, commodity) {
		directories = append(directories, h.directory)
	}
	if len(own) > 0 && own[0].isUnified {
		directories = append(directories, filepath.Join(own[0].directory, agentsLeaf))
	}
	if err := ignoreFullDisk(config, recordDirectories(config.StateDirectory, directories...)); err != nil {
		return nil, err
	}

	machineBytes := uint64(findNumber(readSetting("/proc/meminfo"), "MemTotal:")) << 10
	tree := &cgroupTree{commodityBytes: computeCommodityBytes(config, machineBytes)}
	var reservedErr, commodityErr error
	tree.reserved, reservedErr = reserved.create()
	tree.commodity, commodityErr = commodity.create()
	err := errors.Join(reservedErr, commodityErr, tree.reserved.delegateControllers(), tree.commodity.delegateControllers())
	if err != nil {
		config.Logger.Info("some cgroup controllers are not available", "error", err)
	}
	// On shared CPUs, ranks that poll with a raised weight would starve the agent for which they wait.
	if tree.raisedWeightErr = exclusiveErr; exclusiveErr == nil {
		tree.raisedWeightErr = cmp.Or(tree.reserved.setCPUWeight(maxCPUCount), tree.reserved.checkAncestors(controllerCPU, "cpu.shares", "cpu.weight"))
	}
	_ = tree.reserved.setCPUWeight(len(toSet(layout.reserved))) // It only refines the isolation.
	tree.protectionErr = tree.protectReservedMemory(config.ReservedMemoryBytes)
	tree.cpusErr = tree.commodity.setCPUs(layout.commodity)
	tree.weightErr = tree.commodity.setIdleCPUWeight()
	tree.memoryErr = tree.commodity.limitMemory(tree.commodityBytes)

	if tree.external, err = tree.commodity.getChild(externalName).create(); err != nil {
		return nil, err
	}
	var joinList strings.Builder
	for _, h := range tree.external {
		joinList.WriteString(filepath.Join(h.directory, "cgroup.procs") + "\n")
	}
	return tree, ignoreFullDisk(config, atomicfile.Write(filepath.Join(config.StateDirectory, JoinFileName), []byte(joinList.String())))
}

// ignoreFullDisk lets an agent start on a full disk, where it must serve its copies and delete those of removed jobs.
func ignoreFullDisk(config Config, err error) error {
	if !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) {
		return err
	}
	config.Logger.Warn("cannot record the zones' cgroups until the agent's next start", "error", err)
	return nil
}

// computeCommodityBytes returns what is left when the reserved zone and staging memory are full.
func computeCommodityBytes(config Config, machineBytes uint64) uint64 {
	claimedBytes := config.ReservedMemoryBytes + config.StagingMemoryBytes + max(machineBytes/systemMemoryDivisor, minSystemBytes)
	return max(machineBytes-min(machineBytes, claimedBytes), minCommodityBytes)
}

func (t *cgroupTree) protectReservedMemory(bytes uint64) error {
	if err := t.reserved.protectMemory(bytes); err != nil {
		return err
	}
	if _, isUnified := t.reserved.getPath(controllerMemory, "", ""); !isUnified {
		return errors.New("cgroup v1 has only a soft limit")
	}
	return t.reserved.checkAncestors(controllerMemory, "", "memory.low")
}

// recordDirectories adds directories to those that RemoveLeftovers removes.
func recordDirectories(stateDirectory string, directories ...string) error {
	all := append(readRecordedDirectories(stateDirectory), directories...)
	return atomicfile.Write(filepath.Join(stateDirectory, recordFileName), []byte(strings.Join(all, "\n")))
}

func readRecordedDirectories(stateDirectory string) []string {
	lines := strings.Split(readSetting(filepath.Join(stateDirectory, recordFileName)), "\n")
	return slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(filepath.Base(line), "gang-") })
}

// RemoveLeftovers removes the cgroups of an agent that no longer runs, and kills the processes in
// its slots and batch groups. It lifts its throttles of neighbor cgroups. stateDirectory is that agent's Config.StateDirectory.
func RemoveLeftovers(stateDirectory string) error {
	limitsErr := restoreRecordedLimits(stateDirectory)
	return errors.Join(limitsErr, removeRecordedCgroups(stateDirectory))
}

func removeRecordedCgroups(stateDirectory string) error {
	var err error
	var roots, leaves []string
	for _, directory := range readRecordedDirectories(stateDirectory) {
		if filepath.Base(directory) != agentsLeaf {
			roots = append(roots, directory)
		} else if !slices.Contains(leaves, directory) {
			leaves = append(leaves, directory)
		}
	}
	for _, root := range roots {
		for _, directory := range listDirectories(root) {
			if isOwnedGroup(directory) {
				killMembers(directory)
			}
		}
	}
	for _, root := range roots {
		err = errors.Join(err, removeCgroup(root))
	}
	if err != nil {
		return fmt.Errorf("remove cgroups recorded in %s: %w", stateDirectory, err)
	}
	for _, name := range []string{JoinFileName, recordFileName} {
		if removeErr := os.Remove(filepath.Join(stateDirectory, name)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	// The leaf stays recorded while it holds the caller or other nodes, for a call after they have exited.
	leaves = slices.DeleteFunc(leaves, func(leaf string) bool { return !errors.Is(unix.Rmdir(leaf), unix.EBUSY) })
	if len(leaves) > 0 {
		err = errors.Join(err, recordDirectories(stateDirectory, leaves...))
	}
	return err
}

// ReleaseOwnCgroup is RemoveLeftovers, after which the dead agent's own v2 cgroup accepts a process again.
// It does not while it has controllers enabled for its children, and systemd cannot remove it and start
// over while a process of another scheduler is in it.
func ReleaseOwnCgroup(stateDirectory string) error {
	recorded := readRecordedDirectories(stateDirectory)
	if err := RemoveLeftovers(stateDirectory); err != nil {
		return err
	}
	index := slices.IndexFunc(recorded, func(directory string) bool { return filepath.Base(directory) == agentsLeaf })
	if index < 0 {
		return nil
	}
	own := filepath.Dir(recorded[index])
	if _, err := os.Stat(filepath.Join(own, "cgroup.type")); err != nil {
		return nil //nolint:nilerr // It is gone, or it is the root, which always accepts processes.
	}
	path := filepath.Join(own, "cgroup.subtree_control")
	if controllers := strings.Fields(readSetting(path)); len(controllers) > 0 {
		return writeSetting(path, "-"+strings.Join(controllers, " -"))
	}
	return nil
}

// isOwnedGroup reports whether the agent started every process in the cgroup at directory.
func isOwnedGroup(directory string) bool {
	name := filepath.Base(directory)
	return strings.HasPrefix(name, slotPrefix) || strings.HasPrefix(name, sharedPrefix) || strings.HasPrefix(name, batchPrefix)
}

func killMembers(directory string) {
	signalProcesses(listMembers(directory), unix.SIGKILL)
}

func signalProcesses(pids []int, signal unix.Signal) {
	for _, pid := range pids {
		_ = unix.Kill(pid, signal) // The process may have exited.
	}
}

// removeCgroup removes root and its descendants. It kills the agent's processes, and moves others
// to the agent's own cgroup.
func removeCgroup(root string) error {
	// An empty cgroup goes at once. So does a resctrl group, whose subdirectories cannot be removed.
	if unix.Rmdir(root) == nil {
		return nil
	}
	deadline := time.Now().Add(removalTimeout)
	for _, directory := range listDirectories(root) {
		for delay := time.Millisecond; ; delay = min(2*delay, 100*time.Millisecond) {
			err := unix.Rmdir(directory)
			if err == nil || errors.Is(err, unix.ENOENT) {
				break
			}
			if !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
				return &fs.PathError{Op: "remove cgroup", Path: directory, Err: err}
			}
			if isOwnedGroup(directory) {
				killMembers(directory)
			} else {
				evictMembers(directory, filepath.Dir(root))
			}
			time.Sleep(delay)
		}
	}
	return nil
}

// evictMembers also continues the processes, which a killed agent may have left stopped.
func evictMembers(directory, ownDirectory string) {
	members := listMembers(directory)
	for _, pid := range members {
		if addMember(ownDirectory, pid) != nil {
			_ = addMember(filepath.Join(ownDirectory, agentsLeaf), pid) // The caller tries again.
		}
	}
	signalProcesses(members, unix.SIGCONT)
}
