package memory

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// The test of this file applies the operations of journal/unseen-writes.md to the parts of one mapping, which keep merging.

const (
	mergingBytes = 4 * chunkSize
	// A part that has moved away lies awayOffset above its own addresses.
	awayOffset = 2 * mergingBytes
	// readAddress is the buffer of asynchronous reads, which no other operation touches.
	readAddress = arenaStart + 4*mergingBytes

	adviceInstallGuard, adviceRemoveGuard = 102, 103
)

// merger changes a child, whose mappings are writable between its operations.
type merger struct {
	*fixture
	mutator mutator
}

// tryCalls runs a system call on a range once for each last argument. A kernel may lack it, or the range may have a gap.
func (m *merger) tryCalls(number uintptr, address, length uint64, lastArguments ...uint64) {
	for _, argument := range lastArguments {
		_, _ = m.trySyscall(number, address, length, argument)
	}
}

func (m *merger) move(address, length, target, flags uint64) {
	m.runSyscall(unix.SYS_MREMAP, address, length, length, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED|flags, target)
}

// moveAway takes enough of a mapping for a capture to register it there.
func (m *merger) moveAway(mapping Mapping, flags uint64) {
	if size := mapping.End - mapping.Start; mapping.End <= arenaStart+mergingBytes && size >= minTrackedBytes {
		address := mapping.Start + m.mutator.random.Uint64N((size-minTrackedBytes)/pageSize+1)*pageSize
		m.move(address, minTrackedBytes, address+awayOffset, flags)
	}
}

func (m *merger) moveBack() {
	for _, mapping := range m.listMappings() {
		if mapping.Start >= arenaStart+awayOffset && mapping.Start < readAddress {
			m.move(mapping.Start, mapping.End-mapping.Start, mapping.Start-awayOffset, 0)
		}
	}
}

// writeFromOutside stores a word as a debugger or another process does.
func (m *merger) writeFromOutside(address uint64, isForced bool) {
	word := binary.NativeEndian.AppendUint64(nil, m.mutator.random.Uint64())
	if !isForced {
		_, err := unix.ProcessVMWritev(m.process.Pid, []unix.Iovec{{Base: &word[0], Len: 8}}, []unix.RemoteIovec{{Base: uintptr(address), Len: 8}}, 0)
		check(m.t, err)
		return
	}
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", m.process.Pid), os.O_WRONLY, 0)
	check(m.t, err)
	defer file.Close()
	_, _ = file.WriteAt(word, int64(address)) // A kernel may refuse forced writes.
}

func (m *merger) listChangedMappings() []Mapping {
	return slices.DeleteFunc(m.listMappings(), func(mapping Mapping) bool { return mapping.Start >= readAddress })
}

func (m *merger) applyOperation() {
	random, mappings := m.mutator.random, m.listChangedMappings()
	mapping := mappings[random.IntN(len(mappings))]
	address, length := m.mutator.pickRange(mapping.Start, min(mapping.End, mapping.Start+mergingBytes))
	length = min(length, chunkSize/8) // Larger changes would make the policy unprotect their chunks.
	operations := []func(){
		func() { m.moveAway(mapping, 0) },
		func() { m.moveAway(mapping, 0) },
		func() { m.moveAway(mapping, unix.MREMAP_DONTUNMAP) },
		m.moveBack, m.moveBack, m.moveBack,
		func() { m.mapAnonymous(address, length) },
		func() { // It shrinks and grows in place.
			m.runSyscall(unix.SYS_MREMAP, address, length, pageSize, 0)
			m.runSyscall(unix.SYS_MREMAP, address, pageSize, length, 0)
		},
		func() {
			m.runSyscall(unix.SYS_MPROTECT, address, length, unix.PROT_READ)
			m.writeFromOutside(address, true)
			m.runSyscall(unix.SYS_MPROTECT, address, length, readWrite)
		},
		func() { m.writeFromOutside(address, false) },
		func() { m.tryCalls(unix.SYS_MPROTECT, address, length, unix.PROT_NONE, readWrite) },
		func() { m.tryCalls(unix.SYS_MADVISE, address, length, unix.MADV_DONTFORK, unix.MADV_DOFORK) },
		func() { m.tryCalls(unix.SYS_MADVISE, address, length, unix.MADV_FREE, unix.MADV_PAGEOUT) },
		func() { m.tryCalls(unix.SYS_MADVISE, address, length, unix.MADV_DONTNEED, unix.MADV_POPULATE_READ) },
		func() { m.tryCalls(unix.SYS_MADVISE, address, length, unix.MADV_DONTNEED, unix.MADV_POPULATE_WRITE) },
		func() { m.tryCalls(unix.SYS_MADVISE, address, length, adviceInstallGuard, adviceRemoveGuard) },
		func() { m.tryCalls(unix.SYS_MADVISE, mapping.Start, mapping.End-mapping.Start, unix.MADV_COLLAPSE) },
		func() {
			m.tryCalls(unix.SYS_MLOCK, address, length, 0)
			m.tryCalls(unix.SYS_MUNLOCK, address, length, 0)
		},
		func() { m.runSyscall(unix.SYS_PREAD64, fileDescriptor, address, length, 0) },
		func() { check(m.t, m.client.Call("ChildService.Fork", struct{}{}, new(int))) },
	}
	operations[random.IntN(len(operations))]()
}

// change applies some operations, and then writes the same few pages of each chunk as every time.
func (m *merger) change() {
	for range m.mutator.random.IntN(4) {
		m.applyOperation()
	}
	const stride = chunkSize / 8
	value := m.mutator.random.Uint64()
	for _, mapping := range m.listChangedMappings() {
		m.store(StoreRequest{Start: (mapping.Start + stride - 1) / stride * stride, End: mapping.End, RunBytes: pageSize, StrideBytes: stride, Value: value})
	}
}

// copyLive overlaps every second copy of the running child with an asynchronous read.
func (m *merger) copyLive(copyMemory func()) {
	if m.mutator.random.IntN(2) == 0 {
		defer m.beginAsynchronousRead(readAddress)(m.mutator.random.Uint64())
	}
	copyMemory()
}

func (m *merger) runRound() {
	switch m.change(); m.mutator.random.IntN(8) {
	case 0:
		m.copyLive(m.startTracking)
	case 1:
		m.copyLive(func() { m.presave(m.change) })
	case 2:
		m.copyLive(m.prestage)
	case 3:
		_ = m.tracker.CollapseStableChunks(m.t.Context(), isNeverFreed, m.visitMappings) // It needs root and free huge pages.
	case 4:
		d := m.beginMigration()
		for range 2 {
			m.copyLive(func() { d.runRound(false, nil) })
			m.change()
		}
		d.finish()
		m.tracker.EndMigration()
	}
	m.change()
	m.checkpoint()
}

func TestImageEqualsMemoryAfterRandomMovesAndMerges(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			mode := withTracking
			if CheckDirtyTracking() != nil {
				mode = withScanOnly // It reads the pagemap on a kernel without PAGEMAP_SCAN.
			}
			f := newFixture(t, mode, 4*blockSize)
			m := &merger{f, mutator{f.child, rand.New(rand.NewPCG(seed, 3))}}
			f.mapAnonymous(readAddress, minTrackedBytes)
			// New mappings fragment the parts for good, so the test begins anew now and then.
			for range max(1, roundCount/8) {
				f.runSyscall(unix.SYS_MUNMAP, arenaStart, readAddress-arenaStart)
				f.mapAnonymous(arenaStart, mergingBytes)
				f.fill(arenaStart, mergingBytes, 1)
				f.tracker.policy = policy{}
				f.startTracking()
				for range 6 {
					m.runRound()
				}
			}
		})
	}
}
