package vm

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const flagNoHugePages = "nh"

// flagCache keeps a process's VmFlags between snapshots. Only /proc/PID/smaps has them, and it
// visits every resident page, which took longer than the rest of an incremental snapshot.
//
// While the guest makes no call that Config.CountFlagChanges counts, a mapping keeps its flags and a
// new anonymous one has none that affect behavior. An unmap or a move is not counted, so the cache
// is used only for a process without such flags. The others, such as MAP_NORESERVE, may be stale.
//
// MADV_NOHUGEPAGE, which each thread's stack has since Linux 6.7, must not be lost, but is harmless if stale.
// So the cache lasts only while those mappings and the number of threads stay as they are.
type flagCache struct {
	changeCount uint64
	threadCount int
	// mappings is nil if the cache is empty.
	mappings []procfs.Mapping
}

// readMappingFlags returns the mappings of a frozen process with their flags.
func (vm *VM) readMappingFlags(p *capturedProcess) ([]procfs.Mapping, error) {
	if vm.config.CountFlagChanges == nil {
		return procfs.ReadMappingsWithFlags(p.pid)
	}
	changeCount := vm.config.CountFlagChanges()
	if flagged, isCached := p.flagCache.findFlags(p.mappings); isCached && p.flagCache.changeCount == changeCount && p.flagCache.threadCount == len(p.threads) {
		return flagged, nil
	}
	flagged, err := procfs.ReadMappingsWithFlags(p.pid)
	*p.flagCache = flagCache{changeCount: changeCount, threadCount: len(p.threads)}
	if err == nil && !slices.ContainsFunc(flagged, vm.config.hasBehavioralFlags) {
		p.flagCache.mappings = flagged
	}
	return flagged, err
}

// hasBehavioralFlags reports whether a restore with other flags could change what the guest does, or the memory that it takes.
func (c *Config) hasBehavioralFlags(mapping procfs.Mapping) bool {
	// Whether a shared mapping may become writable depends on how its file was opened. The guest library has one in every process.
	isOpenedOneWay := strings.HasPrefix(mapping.Path, "/usr/") || slices.Contains(c.VolatilePaths, mapping.Path)
	if mapping.ProtectionKey != 0 || mapping.IsShared && mapping.Protection&unix.PROT_WRITE == 0 && !isOpenedOneWay {
		return true
	}
	return slices.ContainsFunc(mapping.Flags, func(flag string) bool {
		advice := adviceByFlag[flag]
		return advice == unix.MADV_DONTFORK || advice == unix.MADV_WIPEONFORK || advice == unix.MADV_HUGEPAGE ||
			flag == flagLocked || flag == flagGrowsDown && mapping.Path != "[stack]"
	})
}

// findFlags returns mappings with their flags, unless a file mapping is not in the cache, or one with MADV_NOHUGEPAGE has changed.
func (c *flagCache) findFlags(mappings []procfs.Mapping) (flagged []procfs.Mapping, isCached bool) {
	for _, cached := range c.mappings {
		if slices.Contains(cached.Flags, flagNoHugePages) && !isWorkArea(cached) && !hasMappingWithBounds(mappings, cached) {
			return nil, false
		}
	}
	for _, mapping := range mappings {
		index, _ := slices.BinarySearchFunc(c.mappings, mapping.End-1, func(cached procfs.Mapping, address uint64) int {
			return cmp.Compare(cached.End-1, address)
		})
		// A heap that has grown ends after its cached mapping.
		if index == len(c.mappings) || c.mappings[index].Start >= mapping.End {
			index--
		}
		switch {
		case index >= 0 && isSameMapping(c.mappings[index], mapping):
			mapping.Flags = c.mappings[index].Flags
		case mapping.Inode != 0 || mapping.IsShared || mapping.Path != "" && mapping.Path != "[heap]":
			return nil, false
		}
		flagged = append(flagged, mapping)
	}
	return flagged, c.mappings != nil
}

func hasMappingWithBounds(mappings []procfs.Mapping, expected procfs.Mapping) bool {
	index, isFound := slices.BinarySearchFunc(mappings, expected.Start, func(mapping procfs.Mapping, address uint64) int {
		return cmp.Compare(mapping.Start, address)
	})
	return isFound && mappings[index].End == expected.End
}

// isSameMapping reports whether two mappings overlap and map the same thing in the same way.
func isSameMapping(a, b procfs.Mapping) bool {
	return a.Start < b.End && b.Start < a.End && a.Protection == b.Protection && a.IsShared == b.IsShared &&
		a.Device == b.Device && a.Inode == b.Inode && a.Path == b.Path
}
