package fusedev

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
)

const (
	// Two requests within maxBurstGap start a thread on the callers' CPUs. It exits after callerThreadTimeout without a request.
	maxBurstGap         = 10 * time.Millisecond
	callerThreadTimeout = 250 * time.Millisecond
	// bindPeriod is how often that thread renews its affinity and reports its CPU time.
	bindPeriod = 5 * time.Millisecond
	// bindBackoff is how long no thread is started after one could not be bound.
	bindBackoff = 2 * time.Second
)

// CallerCPUs are those of the processes that use a mount.
type CallerCPUs interface {
	// AcceptsServiceThread reports whether a thread of this process may run on them now.
	AcceptsServiceThread() bool
	// BindServiceThread moves the calling thread there.
	BindServiceThread() error
	// AddServiceTime takes the CPU time that such a thread has used.
	AddServiceTime(used time.Duration)
}

// prefersCallerCPUs reports whether a request that has just arrived is part of a burst that a thread on the callers' CPUs should serve.
func (d *Device) prefersCallerCPUs() bool {
	now, previous := time.Now(), d.burst.lastWakeTime
	d.burst.lastWakeTime = now
	return d.callerCPUs != nil && now.Sub(previous) < maxBurstGap && now.After(d.burst.unboundUntil) && d.callerCPUs.AcceptsServiceThread()
}

// handleOnCallerCPUs returns at the end of a burst. A caller sleeps while it waits, so its CPU is free, and switching between
// two threads there is several times faster than waking another CPU.
func (d *Device) handleOnCallerCPUs() error {
	result := make(chan error, 1)
	osthread.StartDisposableThread(func() { result <- d.serveOnBoundThread() })
	return <-result
}

func (d *Device) serveOnBoundThread() error {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer messageBuffers.Put(buffer)
	reportedTime := readThreadCPUTime()
	reportTime := func() {
		previous := reportedTime
		reportedTime = readThreadCPUTime()
		d.callerCPUs.AddServiceTime(reportedTime - previous)
	}
	defer reportTime()
	descriptors := []unix.PollFd{{Fd: int32(d.descriptor), Events: unix.POLLIN}, {Fd: int32(d.closeEvent), Events: unix.POLLIN}}
	for bindTime := (time.Time{}); !d.isClosed.Load(); {
		if time.Since(bindTime) > bindPeriod {
			if reportTime(); !d.callerCPUs.AcceptsServiceThread() {
				return nil
			}
			if bindTime = time.Now(); d.callerCPUs.BindServiceThread() != nil {
				d.burst.unboundUntil = bindTime.Add(bindBackoff)
				return nil //nolint:nilerr // The requests are served on this process's own CPUs.
			}
		}
		if count, err := unix.Poll(descriptors, int(callerThreadTimeout.Milliseconds())); count == 0 && err == nil {
			return nil
		}
		if err := d.handleNext(buffer); !errors.Is(err, unix.EAGAIN) && !isTransientReadError(err) {
			return err
		}
	}
	return nil
}

func readThreadCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It cannot fail for the calling thread.
	return time.Duration(used.Nano())
}
