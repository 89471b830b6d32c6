package memory

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var seedCount = flag.Uint64("memory.seeds", 3, "number of seeds for each kernel mode of the randomized test")

const mutatedBytes = 8 * chunkSize

var roundCount = 40

// mutator applies random operations to the first mutatedBytes of a child's arena.
type mutator struct {
	*child
	random *rand.Rand
}

// pickRange returns a part of [start, end), with a length that is uniform in its logarithm.
func (m *mutator) pickRange(start, end uint64) (address, length uint64) {
	pageCount := (end - start) / pageSize
	count := 1 + m.random.Uint64N(min(pageCount, 1<<m.random.IntN(12)))
	return start + m.random.Uint64N(pageCount-count+1)*pageSize, count * pageSize
}

func (m *mutator) mutate() {
	mappings := m.listMappings()
	if len(mappings) == 0 || m.random.IntN(8) == 0 {
		m.createMapping()
		return
	}
	// Picking by address favors large mappings, which are the tracked ones.
	target, _ := m.pickRange(arenaStart, arenaStart+mutatedBytes)
	mapping := mappings[0]
	for _, candidate := range mappings {
		if candidate.Start <= target {
			mapping = candidate
		}
	}
	m.changeMapping(mapping)
}

func (m *mutator) createMapping() {
	address, length := m.pickRange(arenaStart, arenaStart+mutatedBytes)
	switch m.random.IntN(4) {
	case 0:
		m.mapFile(address, min(length, fileSize))
	case 1:
		m.mapAnonymous(address, length)
	default:
		address, length = arenaStart+m.random.Uint64N(7)*chunkSize, 2*chunkSize
		m.mapAnonymous(address, length)
		_, _ = m.trySyscall(unix.SYS_MADVISE, address, length, unix.MADV_HUGEPAGE+m.random.Uint64N(2)) // Or MADV_NOHUGEPAGE.
		m.fill(address, length, m.random.Uint64())
	}
}

func (m *mutator) changeMapping(mapping Mapping) {
	address, length := m.pickRange(mapping.Start, mapping.End)
	switch choice := m.random.IntN(16); {
	case choice == 0:
		m.runSyscall(unix.SYS_MUNMAP, address, length)
	case choice == 1:
		m.runSyscall(unix.SYS_MADVISE, address, length, unix.MADV_DONTNEED)
	case choice == 2:
		m.runSyscall(unix.SYS_MPROTECT, address, length, []uint64{unix.PROT_NONE, unix.PROT_READ}[m.random.IntN(2)])
	case choice == 3: // It fails if the ranges overlap.
		target := arenaStart + m.random.Uint64N((mutatedBytes-length)/pageSize+1)*pageSize
		_, _ = m.trySyscall(unix.SYS_MREMAP, address, length, length, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, target)
	case choice == 4 && !mapping.FileBacked && mapping.End+length <= arenaStart+mutatedBytes: // It fails without a gap.
		_, _ = m.trySyscall(unix.SYS_MREMAP, mapping.Start, mapping.End-mapping.Start, mapping.End-mapping.Start+length, 0)
	case choice == 5: // It fails for small, protected or file ranges.
		_, _ = m.trySyscall(unix.SYS_MADVISE, mapping.Start, mapping.End-mapping.Start, unix.MADV_COLLAPSE)
	case !mapping.Writable:
		m.runSyscall(unix.SYS_MPROTECT, mapping.Start, mapping.End-mapping.Start, readWrite)
	case choice == 6:
		m.runSyscall(unix.SYS_GETRANDOM, address, min(length, 2*pageSize))
	case choice == 7:
		m.fill(address, length, 0)
	default:
		m.store(StoreRequest{Start: address, End: address + length, RunBytes: pageSize, StrideBytes: pageSize << m.random.IntN(7), Value: m.random.Uint64()})
	}
}

// mutateDuring keeps changing the child while work runs.
func (m *mutator) mutateDuring(work func()) {
	var group sync.WaitGroup
	var isDone atomic.Bool
	background := mutator{m.child, rand.New(rand.NewPCG(m.random.Uint64(), 0))}
	group.Go(func() {
		for !isDone.Load() {
			background.mutate()
		}
	})
	defer group.Wait()
	defer isDone.Store(true)
	work()
}

func TestImageEqualsMemoryAfterRandomMutations(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode kernelMode) {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
				t.Parallel()
				runRandomRounds(newFixture(t, mode, seed%3*2*blockSize), rand.New(rand.NewPCG(seed, 0)))
			})
		}
	})
}

func TestImageEqualsMemoryWhileRewrittenChunksAreCollapsed(t *testing.T) {
	skipWithoutCollapse(t, nil)
	for seed := range (*seedCount + 3) / 4 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, withTracking, 2*blockSize)
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					_ = f.tracker.CollapseRewrittenChunks(ctx, isNeverFreed) // A live capture or a changed mapping can end it.
				}
			})
			runRandomRounds(f, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func runRandomRounds(f *fixture, random *rand.Rand) {
	m := &mutator{f.child, random}
	f.mapAnonymous(arenaStart, mutatedBytes)
	f.fill(arenaStart, mutatedBytes, 1)
	for range roundCount {
		for range random.IntN(8) {
			m.mutate()
		}
		options := Options{Live: random.IntN(3) == 0, OmitsPages: random.IntN(3) == 0}
		if random.IntN(4) != 0 {
			options.Freeze = f.visitMappings
		}
		isAccepted := random.IntN(3) != 0
		runCapture := func() {
			snapshot, image := f.capture(options)
			if !options.Live {
				f.verify(snapshot, f.applyOverlay(snapshot, image))
				m.mutate() // The process runs while its snapshot is outstanding.
			}
			if isAccepted {
				f.accept(snapshot, image)
			}
			snapshot.Discard()
		}
		if options.Live {
			m.mutateDuring(runCapture)
		} else {
			runCapture()
		}
	}
	f.checkpoint()
}
