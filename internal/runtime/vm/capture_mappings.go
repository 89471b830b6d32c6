package vm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// VmFlags that mmap or mlock reproduces.
const (
	flagGrowsDown     = "gd"
	flagNoReserve     = "nr"
	flagMayWrite      = "mw"
	flagLocked        = "lo"
	flagLockedOnFault = "lf"
)

// adviceByFlag holds the VmFlags that madvise reproduces.
var adviceByFlag = map[string]uint64{
	"hg": unix.MADV_HUGEPAGE, "nh": unix.MADV_NOHUGEPAGE, "dc": unix.MADV_DONTFORK, "wf": unix.MADV_WIPEONFORK,
	"dd": unix.MADV_DONTDUMP, "mg": unix.MADV_MERGEABLE, "sr": unix.MADV_SEQUENTIAL, "rr": unix.MADV_RANDOM,
}

var unsupportedMappingFlags = map[string]string{
	"io": "device memory", "pf": "device memory", "ht": "hugetlb pages", "sl": "a seal", "ss": "a shadow stack",
}

// heapEndIndex is the index of brk in Process.memory_layout.
const heapEndIndex = 5

func isKernelMapping(mapping procfs.Mapping) bool {
	return mapping.Path == vdsoName || strings.HasPrefix(mapping.Path, "[vvar")
}

func isWorkArea(mapping procfs.Mapping) bool {
	return mapping.Start == ptrace.WorkAreaStart && mapping.End == ptrace.WorkAreaEnd
}

// getAnonymousName returns the name that PR_SET_VMA_ANON_NAME has set, if any.
func getAnonymousName(mapping procfs.Mapping) string {
	if kind, name, _ := strings.Cut(mapping.Path, ":"); kind == "[anon" || kind == "[anon_shmem" {
		return strings.TrimSuffix(name, "]")
	}
	return ""
}

// isAnonymous includes private mappings of /dev/zero, which have no file behind their pages.
func isAnonymous(mapping procfs.Mapping) bool {
	return mapping.Inode == 0 && !mapping.IsShared || mapping.Path == "/dev/zero"
}

// listAnonymousExtents returns one extent for each private anonymous mapping.
func listAnonymousExtents(mappings []procfs.Mapping) (extents []sparse.Extent) {
	for _, mapping := range mappings {
		if isAnonymous(mapping) && !mapping.IsShared && !isKernelMapping(mapping) {
			extents = append(extents, newExtent(mapping.Start, mapping.End))
		}
	}
	return extents
}

func (p *capturedProcess) readAddressSpace(stat proctree.Stat) error {
	if p.saved.SharesMemory {
		return nil
	}
	read := procfs.ReadMappings
	if len(p.threads) == 0 {
		read = procfs.ReadMappingsWithFlags // A running process waits for nothing, and its layout changes.
	}
	mappings, err := read(p.pid)
	if err != nil {
		return err
	}
	for _, mapping := range mappings {
		isOutOfOrder := len(p.mappings) > 0 && mapping.Start < p.mappings[len(p.mappings)-1].End // Only while it runs.
		switch {
		case isWorkArea(mapping) || isOutOfOrder || mapping.Path == "[vsyscall]":
		case mapping.Start < reservedRangeEnd && mapping.End > ptrace.WorkAreaStart || mapping.End > addressSpaceEnd:
			return newReservedRangeError(p.saved.Pid)
		default:
			p.mappings = append(p.mappings, mapping)
		}
	}
	vector, err := procfs.ReadFile(p.pid, "auxv")
	p.saved.AuxiliaryVector = []byte(vector)
	if stat.EnvironmentEnd != 0 && stat.CodeEnd != 0 { // They are 0 in the middle of execve.
		p.saved.MemoryLayout = []uint64{
			stat.CodeStart, stat.CodeEnd, stat.DataStart, stat.DataEnd, stat.HeapStart, heapEndIndex: stat.HeapStart,
			stat.StackStart, stat.ArgumentsStart, stat.ArgumentsEnd, stat.EnvironmentStart, stat.EnvironmentEnd,
		}
	}
	return err
}

func listTrackedMappings(mappings []procfs.Mapping) []memory.Mapping {
	var tracked []memory.Mapping
	for _, mapping := range mappings {
		if !isKernelMapping(mapping) {
			tracked = append(tracked, memory.Mapping{
				Start: mapping.Start, End: mapping.End, FileBacked: !isAnonymous(mapping), IsShared: mapping.IsShared,
				Readable: mapping.Protection&unix.PROT_READ != 0, Writable: mapping.Protection&unix.PROT_WRITE != 0,
			})
		}
	}
	return tracked
}

// captureAddressSpace saves the executable and the mappings, without their flags.
func (c *capture) captureAddressSpace(ctx context.Context, p *capturedProcess) (err error) {
	if p.saved.Executable, err = c.files.describeLink(ctx, p.pid, "exe"); err != nil {
		return err
	}
	for _, mapping := range p.mappings {
		saved := &vmpb.Mapping{
			Start: mapping.Start, End: mapping.End, Protection: mapping.Protection, IsShared: mapping.IsShared, AnonymousName: getAnonymousName(mapping),
		}
		switch {
		case isKernelMapping(mapping):
			saved.KernelName = mapping.Path
		case isAnonymous(mapping):
		default:
			saved.FileOffset = mapping.Offset
			if saved.File, err = c.files.describeMappedFile(ctx, p.pid, mapping); err != nil {
				return fmt.Errorf("mapping at %#x of process %d: %w", mapping.Start, p.saved.Pid, err)
			}
			if saved.File == nil {
				continue
			}
		}
		p.saved.Mappings = append(p.saved.Mappings, saved)
	}
	if c.snapshot.state.IsPrecopy {
		return nil
	}
	return p.captureMemoryPolicies()
}

// addMappingFlags copies the flags from a separate reading of the mappings.
func (p *capturedProcess) addMappingFlags(flagged []procfs.Mapping) error {
	if index := slices.IndexFunc(flagged, isWorkArea); index >= 0 {
		p.saved.FutureLockFlags = getFutureLockFlags(flagged[index].Flags)
	}
	for _, saved := range p.saved.Mappings {
		index, _ := slices.BinarySearchFunc(flagged, saved.Start, func(mapping procfs.Mapping, address uint64) int {
			return cmp.Compare(mapping.End-1, address)
		})
		if index == len(flagged) {
			return fmt.Errorf("the mapping at %#x of process %d is missing from smaps", saved.Start, p.saved.Pid)
		}
		if saved.KernelName != "" {
			continue
		}
		if flagged[index].ProtectionKey != 0 && saved.Protection != unix.PROT_EXEC {
			return newUnsupportedError("the mapping at %#x of process %d, which has a protection key", saved.Start, p.saved.Pid)
		}
		for _, flag := range flagged[index].Flags {
			if feature, found := unsupportedMappingFlags[flag]; found {
				return newUnsupportedError("the mapping at %#x of process %d, which has %s", saved.Start, p.saved.Pid, feature)
			}
			_, isAdvice := adviceByFlag[flag]
			if isAdvice || flag == flagGrowsDown || flag == flagNoReserve || flag == flagLocked || flag == flagLockedOnFault || flag == flagMayWrite && saved.IsShared {
				saved.Flags = append(saved.Flags, flag)
			}
		}
	}
	return nil
}
