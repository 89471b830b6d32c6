// Package machine reports the resources and kernel features of the local machine.
package machine

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ListCPUs returns the CPUs that this process may run on.
func ListCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	cpus := make([]int, 0, set.Count())
	for cpu := 0; len(cpus) < cap(cpus); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// GetMemoryBytes returns the size of physical memory.
func GetMemoryBytes() (uint64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return 0, fmt.Errorf("get memory size: %w", err)
	}
	return info.Totalram * uint64(info.Unit), nil
}

// GetDefaultReservedCPUCount returns the reserved zone's share of a host's CPUs: three quarters,
// leaving at least one for other work unless there is only one.
func GetDefaultReservedCPUCount(cpuCount int) int {
	return max(1, cpuCount-max(1, cpuCount/4))
}

// GetDefaultReservedMemory returns the ranks' share of a host's memory: half, in whole MiB.
// Staging memory takes half as much again by default, which leaves a quarter for other work.
func GetDefaultReservedMemory(memoryBytes uint64) uint64 {
	return (memoryBytes / 2) &^ (1<<20 - 1)
}

// GetDefaultStagingMemory returns half of reservedBytes, or less if the system would keep under an eighth of
// memoryBytes. A smaller pool only lengthens pauses, while a host without memory loses its ranks.
func GetDefaultStagingMemory(memoryBytes, reservedBytes uint64) uint64 {
	usableBytes := memoryBytes - memoryBytes/8
	if reservedBytes > memoryBytes {
		return reservedBytes / 2 // The reservation is not a bound, as on a local cluster.
	}
	return min(reservedBytes/2, max(usableBytes-min(reservedBytes, usableBytes), reservedBytes/16)) &^ (1<<20 - 1)
}

// IsPrivileged reports whether this process has the capabilities that an agent needs.
func IsPrivileged() bool {
	var data [2]unix.CapUserData
	if unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &data[0]) != nil {
		return false
	}
	const required = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_SYS_PTRACE
	return data[0].Effective&required == required
}
