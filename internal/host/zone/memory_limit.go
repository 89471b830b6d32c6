package zone

import (
	"os"
	"path/filepath"
)

// GetAgentMemoryBytes returns the machine's memory, or the lowest limit of the caller's cgroup and its ancestors if that is less.
func GetAgentMemoryBytes() uint64 {
	limitBytes := findNumber(readSetting("/proc/meminfo"), "MemTotal:") << 10
	memberships, _ := os.ReadFile("/proc/self/cgroup") // Missing on a kernel without cgroups.
	for _, h := range parseHierarchies(string(memberships), readSetting("/proc/self/mountinfo")) {
		for directory := h.directory; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
			for _, name := range []string{"memory.limit_in_bytes", "memory.max"} {
				if value := parseNumber(readSetting(filepath.Join(directory, name))); value > 0 {
					limitBytes = min(limitBytes, value)
				}
			}
		}
	}
	return uint64(limitBytes)
}
