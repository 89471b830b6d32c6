package memory

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

var benchmarkSizes = []uint64{64 << 20, 1 << 30, 8 << 30}

func reportPerGiB(b *testing.B, total time.Duration, size uint64, unit string) {
	b.ReportMetric(total.Seconds()*1e3/float64(b.N)/(float64(size)/(1<<30)), unit+"-ms/GiB")
}

func runForEachArray(b *testing.B, run func(b *testing.B, size, advice uint64)) {
	for _, size := range benchmarkSizes {
		b.Run(fmt.Sprintf("size=%dMiB/pages=small", size>>20), func(b *testing.B) { run(b, size, unix.MADV_NOHUGEPAGE) })
		b.Run(fmt.Sprintf("size=%dMiB/pages=huge", size>>20), func(b *testing.B) { run(b, size, unix.MADV_HUGEPAGE) })
	}
}

// BenchmarkCopy is the roofline: a copy between huge pages of one process.
func BenchmarkCopy(b *testing.B) {
	const size = 1 << 30
	pool, err := NewPool(2 * size)
	check(b, err)
	pool.Populate(b.Context(), 2*size)
	for b.Loop() {
		check(b, runInParallel(b.Context(), countCopyWorkers(), size/blockSize, func(_ context.Context, index int) error {
			copy(pool.free[index][:], pool.free[size/blockSize+index][:])
			return nil
		}))
	}
	reportPerGiB(b, b.Elapsed(), size, "copy")
}

// BenchmarkCapture reports the time that a process loses to a checkpoint in the steady state: the
// pause, plus the slowdown of its next write pass. The dirty pages are spread evenly, in runs of
// 64 KiB. "first" is the pause of the first capture, which copies everything.
func BenchmarkCapture(b *testing.B) {
	runForEachArray(b, func(b *testing.B, size, advice uint64) {
		for _, percent := range []uint64{1, 10, 20, 40, 100} {
			b.Run(fmt.Sprintf("dirty=%d%%", percent), func(b *testing.B) { measureCapture(b, size, advice, percent) })
		}
	})
}

func measureCapture(b *testing.B, size, advice, dirtyPercent uint64) {
	const runBytes, warmUpCount = 64 << 10, 4
	f := newFixture(b, withTracking, size+size/16)
	f.pool.Populate(b.Context(), size+size/16)
	f.mapAnonymous(arenaStart, size)
	f.runSyscall(unix.SYS_MADVISE, arenaStart, size, advice)
	f.fill(arenaStart, size, 1)
	pass := StoreRequest{Start: arenaStart, End: arenaStart + size, RunBytes: runBytes, StrideBytes: runBytes * 100 / dirtyPercent, Value: 1}
	mappings, options := f.listMappings(), Options{Pool: f.pool}
	runInterval := func() (pause, slowdown time.Duration) {
		start := time.Now()
		snapshot, err := f.tracker.Capture(b.Context(), mappings, options)
		pause = time.Since(start)
		check(b, err)
		snapshot.Accept()
		pass.Value++
		disturbed := f.store(pass)
		return pause, disturbed - f.store(pass)
	}
	firstPause, _ := runInterval()
	for range warmUpCount {
		runInterval()
	}
	var totalPause, totalSlowdown time.Duration
	for b.Loop() {
		pause, slowdown := runInterval()
		totalPause, totalSlowdown = totalPause+pause, totalSlowdown+slowdown
	}
	reportPerGiB(b, firstPause*time.Duration(b.N), size, "first")
	reportPerGiB(b, totalPause, size, "pause")
	reportPerGiB(b, totalPause+totalSlowdown, size, "lost")
}

// freeReader is an image that costs nothing to read.
type freeReader struct{ sparse.Reader }

func (freeReader) ReadAt(context.Context, []byte, uint64) error { return nil }

// BenchmarkLoad fills a new mapping, so it includes the allocation of pages.
func BenchmarkLoad(b *testing.B) {
	runForEachArray(b, func(b *testing.B, size, advice uint64) {
		child := startChild(b)
		for b.Loop() {
			b.StopTimer()
			child.mapAnonymous(arenaStart, size)
			child.runSyscall(unix.SYS_MADVISE, arenaStart, size, advice)
			b.StartTimer()
			check(b, Load(b.Context(), child.process.Pid, testRegion, freeReader{}, []sparse.Extent{{Offset: arenaStart, Length: size}}))
		}
		reportPerGiB(b, b.Elapsed(), size, "load")
	})
}
