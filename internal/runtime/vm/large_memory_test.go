package vm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The layout of large_memory.c.
const (
	largeMemoryStart = 1<<40 + 5*sparse.PageSize
	largeMemoryBytes = 40 * memory.HugePageSize
	hotBytes         = 6 * memory.HugePageSize
	stableBytes      = 20 * memory.HugePageSize
	stableStart      = largeMemoryStart + largeMemoryBytes - stableBytes
)

// observedImage calls observe after each read of an image.
type observedImage struct {
	sparse.Reader
	observe func(contents []byte, offset uint64)
}

func (i observedImage) ReadAt(ctx context.Context, buffer []byte, offset uint64) error {
	err := i.Reader.ReadAt(ctx, buffer, offset)
	i.observe(buffer, offset)
	return err
}

func launchLargeMemory(t *testing.T, seed int, poolBytes uint64) *rank {
	config := newConfig(t)
	var err error
	config.Pool, err = memory.NewPool(poolBytes)
	check(t, err)
	r := launchRank(t, config, compileGuest(t, "large_memory.c"), strconv.Itoa(seed))
	r.waitForStep()
	return r
}

func (r *rank) runStep() string {
	r.releaseStep()
	return r.waitForStep()
}

// rollBack restores r.image. It returns how many bytes of large_memory.c's mapping the predecessor has supplied,
// and how many anonymous bytes it has freed meanwhile.
func (r *rank) rollBack(t *testing.T) (keptBytes uint64, freedBytes int) {
	frozen, err := r.vm.Freeze(r.ctx)
	check(r.t, err)
	freedBytes = int(measureAnonymousBytes(t, r.vm.sandbox.GetInitPID()))
	kept := frozen.KeepPages(r.ctx, r.image, func(ctx context.Context, page []byte, offset uint64) bool {
		saved := make([]byte, len(page))
		return r.image.ReadAt(ctx, saved, offset) == nil && bytes.Equal(saved, page)
	})
	defer kept.Release()
	freedBytes -= int(measureAnonymousBytes(t, r.vm.sandbox.GetInitPID()))
	r.vm.Kill()
	var total atomic.Uint64
	restoration := r.prepareRestore()
	check(r.t, restoration.Load(r.ctx, observedImage{r.image, func(contents []byte, offset uint64) {
		copied := make([]byte, len(contents))
		if offset%sparse.RegionSize-largeMemoryStart >= largeMemoryBytes || !kept.CopyTo(copied, offset) {
			return
		}
		for start := 0; start < len(contents); start += sparse.PageSize {
			if bytes.Equal(copied[start:][:sparse.PageSize], contents[start:][:sparse.PageSize]) {
				total.Add(sparse.PageSize)
			}
		}
	}}, nil))
	r.finishRestore(restoration)
	return total.Load(), freedBytes
}

func TestLargeMemoryEqualsAnUndisturbedRun(t *testing.T) {
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			reference, r := launchLargeMemory(t, seed, 0), launchLargeMemory(t, seed, uint64(seed)*hotBytes)
			expectStep := func() {
				if actual, expected := r.runStep(), reference.runStep(); actual != expected {
					t.Fatalf("the guest printed %q, expected %q", actual, expected)
				}
			}
			operations := []func(){
				func() { r.checkpoint() }, func() { r.restart() }, func() { r.migrate(expectStep) }, func() { r.moveDirectly(expectStep) },
				func() { r.checkpoint(); r.runStep(); r.rollBack(t) },
			}
			for _, index := range rand.New(rand.NewPCG(uint64(seed), 0)).Perm(2 * len(operations)) {
				operations[index%len(operations)]()
				expectStep()
			}
			r.expectOutput(reference.finish())
		})
	}
}

func TestRollbackKeepsMoreThanTheStagingMemory(t *testing.T) {
	t.Parallel()
	r := launchLargeMemory(t, 1, 2*hotBytes)
	r.checkpoint()
	keptBytes, freedBytes := r.rollBack(t)
	// The chunks at the two ends are too small for temporary memory.
	if keptBytes < largeMemoryBytes-2*memory.HugePageSize || freedBytes < largeMemoryBytes-2*hotBytes-2*memory.HugePageSize {
		t.Errorf("%d of %d bytes were kept, and the predecessor freed %d, with %d of staging memory", keptBytes, largeMemoryBytes, freedBytes, 2*hotBytes)
	}
}

func TestRollbackTakesChangedPagesFromTheLastCapture(t *testing.T) {
	t.Parallel()
	r := launchLargeMemory(t, 1, 2*largeMemoryBytes)
	r.checkpoint()
	r.runStep()
	if keptBytes, _ := r.rollBack(t); keptBytes != largeMemoryBytes {
		t.Errorf("%d bytes were kept, expected %d", keptBytes, largeMemoryBytes)
	}
	if capacity, free := r.config.Pool.CountBytes(); free != capacity {
		t.Errorf("%d bytes of staging memory are free, expected %d", free, capacity)
	}
}

// countHugePageFallbacks returns the number of faults for which the machine had no huge page.
func countHugePageFallbacks(t *testing.T) (count int) {
	statistics, err := os.ReadFile("/proc/vmstat")
	check(t, err)
	for _, match := range regexp.MustCompile(`(?m)^thp_fault_fallback (\d+)`).FindAllSubmatch(statistics, -1) {
		count, _ = strconv.Atoi(string(match[1]))
	}
	return count
}

func skipWithoutHugePages(t *testing.T) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); len(mode) == 0 || bytes.Contains(mode, []byte("[never]")) || memory.CheckDirtyTracking() != nil {
		t.Skip("the kernel has no transparent huge pages, or cannot move them")
	}
}

func (r *rank) countHugePageBytes() int {
	summary, err := procfs.ReadFile(r.vm.pid, "smaps_rollup")
	check(r.t, err)
	kibibytes, _ := strconv.Atoi(regexp.MustCompile(`AnonHugePages: +(\d+)`).FindStringSubmatch(summary)[1])
	return kibibytes << 10
}

func TestLoadGivesHugePagesWithoutAdvice(t *testing.T) {
	t.Parallel()
	skipWithoutHugePages(t)
	for name, operate := range map[string]func(*rank){
		"restart": func(r *rank) { r.restart() }, "move": func(r *rank) { r.migrate(func() {}) }, "direct move": func(r *rank) { r.moveDirectly(func() {}) },
	} {
		r, fallbackCount := launchLargeMemory(t, 1, stagingPoolSize), -countHugePageFallbacks(t)
		operate(r)
		fallbackCount += countHugePageFallbacks(t)
		if actual, expected := r.countHugePageBytes(), largeMemoryBytes-(1+fallbackCount)*memory.HugePageSize; actual < expected {
			t.Errorf("after a %s, %d bytes are in huge pages, expected at least %d", name, actual, expected)
		}
		mappings, err := procfs.ReadMappingsWithFlags(r.vm.pid)
		check(t, err)
		if slices.ContainsFunc(mappings, func(mapping procfs.Mapping) bool { return slices.Contains(mapping.Flags, "hg") }) {
			t.Errorf("after a %s, a mapping has MADV_HUGEPAGE", name)
		}
	}
}

func TestCollapseGivesHugePagesBeforeTheFirstSnapshot(t *testing.T) {
	t.Parallel()
	skipWithoutHugePages(t)
	r := launchLargeMemory(t, 1, 0)
	// A busy machine can outlast the timeout of the collapse's freeze, and then gets none.
	for r.ctx.Err() == nil && r.countHugePageBytes() == 0 {
		if err := r.vm.CollapseHugePages(r.ctx, r.vm.pid); errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EPERM) {
			t.Skip("a collapse needs free huge pages: ", err)
		} else if !errors.Is(err, context.DeadlineExceeded) {
			check(t, err)
		}
	}
	check(t, r.ctx.Err())
}

func TestLoadRepeatsTheRangeOfAFailedMove(t *testing.T) {
	t.Parallel()
	reference, r := launchLargeMemory(t, 1, 0), launchLargeMemory(t, 1, stagingPoolSize)
	r.freezeAndSave()
	r.vm.Kill()
	restoration := r.prepareRestore()
	var once sync.Once
	check(t, restoration.Load(r.ctx, observedImage{r.image, func(_ []byte, offset uint64) {
		if offset%sparse.RegionSize-largeMemoryStart >= largeMemoryBytes {
			return
		}
		// A move fails at a page that is populated.
		once.Do(func() {
			file, err := os.OpenFile(procfs.FormatPath(restoration.GetPID(), "mem"), os.O_RDWR, 0)
			_, writeError := file.WriteAt([]byte{0}, stableStart+stableBytes/2)
			if err := errors.Join(err, writeError, file.Close()); err != nil {
				t.Error(err)
			}
		})
	}}, nil))
	r.finishRestore(restoration)
	r.expectOutput(reference.finish())
}
