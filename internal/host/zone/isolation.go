package zone

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/api/gangpb"
)

// probeIsolation tries each mechanism, selects those that the throttle uses, and describes all.
func (z *Zones) probeIsolation(resctrlDirectory string) []*gangpb.Isolation {
	reserved, commodity := z.cgroups.reserved, z.cgroups.external
	// A slot that never has a process shows what later slots will get.
	trial := processGroup{cgroup: reserved.getChild(slotPrefix + "trial")}
	_, createErr := trial.cgroup.create()
	cpusErr := errors.Join(createErr, trial.cgroup.setCPUs(toSet(z.home.reserved)))
	memoryErr := trial.cgroup.limitMemory(1 << 30)
	tasksErr := trial.cgroup.limitTasks(maxTasksPerGroup)
	_ = trial.remove() // Close removes it otherwise.
	partitionErr := cmp.Or(z.home.checkExclusive(), cpusErr, z.cgroups.cpusErr)
	if partitionErr == nil {
		partitionErr = z.partition.probe(reserved, toSet(z.home.reserved))
	}

	quotaErr := cmp.Or(commodity.limitCPU(1), commodity.removeCPULimit())
	z.hasQuota = quotaErr == nil
	disks := listDisks()
	ioErr := cmp.Or(commodity.limitIO(disks, nominalDiskBytesPerSecond, nominalDiskBytesPerSecond/bytesPerOperation), commodity.limitIO(disks, 0, 0))
	if ioErr == nil && len(disks) == 0 {
		ioErr = errors.New("the machine has no writable disk")
	}
	if ioErr == nil {
		z.limitedDisks = disks
	}
	cacheDetail, cacheErr := createCachePartition(resctrlDirectory, z.config, z.home)
	if cacheErr == nil {
		z.cacheDirectory = filepath.Join(resctrlDirectory, getGroupName(z.config, "commodity"))
	}

	cpuDetail := fmt.Sprintf("reserved CPUs %s, commodity CPUs %s", formatCPUs(toSet(z.home.reserved)), formatCPUs(z.home.commodity))
	return []*gangpb.Isolation{
		describeCgroups(commodity),
		describe("exclusive-cores", z.home.checkExclusive(), cpuDetail, "batch jobs run at idle priority"),
		describe("cpuset", cmp.Or(cpusErr, z.cgroups.cpusErr), cpuDetail, "CPU affinity applies, which a process can change"),
		describe("whole-cores", z.checkWholeCores(), "no other work is assigned to an SMT sibling of a reserved CPU", "work on a sibling slows a rank"),
		describe("cpu-partition", partitionErr, "while ranks run, no other process can use the reserved CPUs", "other programs can run on the reserved CPUs"),
		describe("cpu-weight", z.cgroups.raisedWeightErr, "a rank outweighs work that competes for its CPU", "other programs get a fair share of a rank's CPU"),
		describe("cpu-priority", z.cgroups.weightErr, "the commodity zone has the lowest CPU weight", "batch jobs run with SCHED_IDLE"),
		describe("cpu-quota", quotaErr, "a throttle sets a CPU quota", "a throttle uses SIGSTOP and SIGCONT"),
		describe("memory-limit", cmp.Or(memoryErr, z.cgroups.memoryErr),
			"each slot has its reservation, and the commodity zone "+humanize.IBytes(z.cgroups.commodityBytes), "memory is reserved but not limited"),
		describe("memory-protection", z.cgroups.protectionErr, "the ranks' pages are reclaimed last", "other programs can evict the ranks' file pages"),
		describe("numa-local", z.checkLocalMemory(), "a rank's memory is on the NUMA node of its CPUs", "a rank can run from remote memory"),
		describe("pids-limit", tasksErr, fmt.Sprintf("%d tasks for each slot and batch job", maxTasksPerGroup), "tasks are not limited"),
		describe("io-limit", ioErr, "a throttle limits disks "+strings.Join(disks, ", "), "batch jobs have idle I/O priority"),
		describe("cache-partition", cacheErr, cacheDetail, "the zones share the cache"),
	}
}

func (l cpuLayout) checkExclusive() error {
	switch {
	case !l.isDedicated:
		return errors.New("ranks share cores")
	case l.zonesOverlap:
		return errors.New("all CPUs are reserved, so batch jobs and the agent share them with ranks")
	}
	return nil
}

func (z *Zones) checkWholeCores() error {
	for _, cpu := range z.home.reserved {
		if z.topology.hasForeignSibling[cpu] || z.topology.sharesCore(cpu, z.home.commodity) {
			return cmp.Or(z.home.checkExclusive(), fmt.Errorf("CPU %d has a sibling outside the reserved zone", cpu))
		}
	}
	return z.home.checkExclusive()
}

func (z *Zones) checkLocalMemory() error {
	if len(z.topology.machineNodes) > 1 && !z.home.isDedicated {
		return z.home.checkExclusive()
	}
	return z.topology.checkPageMigration()
}

func describeCgroups(group cgroup) *gangpb.Isolation {
	if len(group) == 0 {
		return describe("cgroups", errors.New("the agent cannot create cgroups"), "", "other schedulers cannot join the commodity zone")
	}
	if !group[0].isUnified {
		return describe("cgroups", nil, "v1", "")
	}
	if len(group[0].controllers) == 1 {
		return describe("cgroups", nil, "v2 without controllers: start the agent in a cgroup of its own, with Delegate=yes", "")
	}
	return describe("cgroups", nil, "v2", "")
}

// describe reports a mechanism as in force, or gives the reason why not and what applies instead.
func describe(name string, err error, detail, fallback string) *gangpb.Isolation {
	if err != nil {
		detail = strings.ReplaceAll(err.Error(), "\n", ", ") + "; " + fallback
	}
	return &gangpb.Isolation{Name: name, InForce: err == nil, Detail: detail}
}
