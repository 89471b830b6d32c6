package fusedev

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// busyPollTimeout is how long a Device polls for the next request of a burst. It exceeds the time
	// that two idle virtual CPUs take to wake each other.
	busyPollTimeout = 200 * time.Microsecond
	// maxSmallTransferBytes ends polling. Larger reads and writes need the CPU for their data.
	maxSmallTransferBytes = 16 << 10
	// A yield that takes longer than maxYieldDuration shows that the CPU is contended. A sleeping thread
	// then gets it sooner than a polling one, so polling stops for contentionBackoff.
	maxYieldDuration  = time.Millisecond
	contentionBackoff = 250 * time.Millisecond
)

// isAnyDevicePolling admits one polling Device for each process, which is enough to keep a CPU awake.
var isAnyDevicePolling atomic.Bool

// burstState is what a Device knows about its latest requests.
type burstState struct {
	replyCount          atomic.Uint64
	hasTransferredLarge atomic.Bool

	// Only Serve uses the remaining fields. lastReplyTime is when it last answered a small request at once.
	lastReplyTime, contendedUntil time.Time
	lastWakeTime, unboundUntil    time.Time
}

// handleBurst handles the queued requests, and the rest of a burst on the callers' CPUs. Where it may not use those, it polls for as
// long as each request follows the previous reply within busyPollTimeout. Waking this thread takes most of the time
// of a small call. See journal/job-directory-speed.md.
func (d *Device) handleBurst(epoll int) error {
	isBurst := time.Since(d.burst.lastReplyTime) < busyPollTimeout && time.Now().After(d.burst.contendedUntil)
	if err := d.handleQueuedAndRecordReply(); err != nil {
		return err
	}
	if d.prefersCallerCPUs() {
		return d.withdrawFromPoller(epoll, d.handleOnCallerCPUs)
	}
	if !isBurst || d.burst.lastReplyTime.IsZero() || !isAnyDevicePolling.CompareAndSwap(false, true) {
		return nil
	}
	defer isAnyDevicePolling.Store(false)
	return d.withdrawFromPoller(epoll, func() (err error) {
		for err == nil && time.Since(d.burst.lastReplyTime) < busyPollTimeout && d.burst.yieldCPU() {
			err = d.handleQueuedAndRecordReply()
		}
		return err
	})
}

// withdrawFromPoller runs serve, during which requests do not wake the thread of the runtime's poller.
func (d *Device) withdrawFromPoller(epoll int, serve func() error) error {
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_DEL, d.descriptor, nil); err != nil {
		return err
	}
	return errors.Join(serve(), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, d.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
}

// yieldCPU lets the caller, or the threads that send its data, run if they share this thread's CPU. It
// reports whether polling may continue.
func (b *burstState) yieldCPU() bool {
	startTime := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if time.Since(startTime) <= maxYieldDuration {
		return true
	}
	b.contendedUntil = time.Now().Add(contentionBackoff)
	return false
}

func (d *Device) handleQueuedAndRecordReply() error {
	previousCount := d.burst.replyCount.Load()
	err := d.handleQueued(math.MaxInt)
	if d.burst.hasTransferredLarge.Swap(false) {
		d.burst.lastReplyTime = time.Time{}
	} else if d.burst.replyCount.Load() != previousCount {
		d.burst.lastReplyTime = time.Now()
	}
	return err
}

func (b *burstState) recordTransfer(byteCount int) {
	if byteCount > maxSmallTransferBytes {
		b.hasTransferredLarge.Store(true)
	}
}
