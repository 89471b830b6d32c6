package sandbox

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const runningTickInterval = 100 * time.Millisecond

// runningTicker ticks regularly, and tells whether a tracer has stopped the main process.
type runningTicker struct {
	ticker         *time.Ticker // nil unless it is started
	statDescriptor int          // -1 once the main process is reaped
	statBuffer     [64]byte
}

func (t *runningTicker) start(mainPID int) <-chan time.Time {
	t.ticker = time.NewTicker(runningTickInterval)
	t.statDescriptor, _ = unix.Open(procfs.FormatPath(mainPID, "stat"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return t.ticker.C
}

func (t *runningTicker) isStarted() bool { return t.ticker != nil }

func (t *runningTicker) stop() {
	if t.isStarted() {
		t.ticker.Stop()
		unix.Close(t.statDescriptor)
		t.ticker = nil
	}
}

func (t *runningTicker) isMainFrozen() bool {
	count, _ := unix.Pread(t.statDescriptor, t.statBuffer[:], 0)
	stat := t.statBuffer[:max(count, 0)]
	return bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" t"))
}
