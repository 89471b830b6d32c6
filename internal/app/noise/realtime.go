package noise

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// realtimeBurst is how long a real-time worker computes, and then how long it sleeps.
const realtimeBurst = 2 * time.Millisecond

// loadCPUInRealtime takes half of cpu from all work of normal priority, whatever its weight.
func loadCPUInRealtime(ctx context.Context, cpu int, work *atomic.Uint64) error {
	runtime.LockOSThread() // The thread ends with the goroutine, and its settings with it.
	var set unix.CPUSet
	set.Set(cpu)
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("set affinity to CPU %d: %w", cpu, err)
	}
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		return fmt.Errorf("set SCHED_FIFO, which needs CAP_SYS_NICE: %w", err)
	}
	const iterationsPerCheck = 10_000
	state, iterationCount := uint64(1), 0
	for ctx.Err() == nil {
		for start := time.Now(); time.Since(start) < realtimeBurst; iterationCount += iterationsPerCheck {
			state = advanceGenerator(state, iterationsPerCheck)
		}
		work.Add(uint64(iterationCount / iterationsPerUnit))
		iterationCount %= iterationsPerUnit
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(realtimeBurst))), nil) // After EINTR, the next burst starts early.
	}
	runtime.KeepAlive(state)
	return nil
}
