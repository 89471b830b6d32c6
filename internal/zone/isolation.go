package zone

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/api/gangpb"
)

// probeIsolation tries each mechanism, selects those that the throttle uses, and describes all.
func (z *Zones) probeIsolation(resctrlDirectory string) []*gangpb.Isolation {
	reserved, commodity := z.cgroups.reserved, z.cgroups.commodity
	// A slot that never has a process shows what later slots will get.
	trial := processGroup{cgroup: reserved.getChild(slotPrefix + "trial")}
	_, createErr := trial.cgroup.create()
	cpusErr := errors.Join(createErr, trial.cgroup.setCPUs(toSet(z.layout.reserved)))
	memoryErr := trial.cgroup.limitMemory(1 << 30)
	tasksErr := trial.cgroup.limitTasks(maxTasksPerGroup)
	_ = trial.remove() // Close removes it otherwise.

	quotaErr := cmp.Or(commodity.limitCPU(1), commodity.removeCPULimit())
	z.throttle.hasQuota = quotaErr == nil
	disks := listDisks()
	ioErr := cmp.Or(commodity.limitIO(disks, fullBytesPerSecond, fullOperationsPerSecond), commodity.limitIO(disks, 0, 0))
	if ioErr == nil && len(disks) == 0 {
		ioErr = errors.New("the machine has no writable disk")
	}
	if ioErr == nil {
		z.throttle.disks = disks
	}
	cacheDetail, cacheErr := createCachePartition(resctrlDirectory, z.config, z.layout)

	cpuDetail := fmt.Sprintf("reserved CPUs %s, commodity CPUs %s", formatCPUs(toSet(z.layout.reserved)), formatCPUs(z.layout.commodity))
	return []*gangpb.Isolation{
		describeCgroups(commodity),
		describe("exclusive-cores", z.layout.checkExclusive(), cpuDetail, "batch jobs run at idle priority"),
		describe("cpuset", cmp.Or(cpusErr, z.cgroups.cpusErr), cpuDetail, "CPU affinity applies, which a process can change"),
		describe("cpu-priority", z.cgroups.weightErr, "the commodity zone has the lowest CPU weight", "batch jobs run with SCHED_IDLE"),
		describe("cpu-quota", quotaErr, "a throttle sets a CPU quota", "a throttle uses SIGSTOP and SIGCONT"),
		describe("memory-limit", cmp.Or(memoryErr, z.cgroups.memoryErr),
			"each slot has its reservation, and the commodity zone "+humanize.IBytes(z.cgroups.commodityBytes), "memory is reserved but not limited"),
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
