package jobfs

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// testCPUs binds no thread.
type testCPUs struct {
	isRefusing, failsToBind atomic.Bool
	bindCount, serviceTime  atomic.Int64
}

func (c *testCPUs) AcceptsServiceThread() bool { return !c.isRefusing.Load() }

func (c *testCPUs) BindServiceThread() error {
	if c.bindCount.Add(1); c.failsToBind.Load() {
		return unix.EINVAL
	}
	return nil
}

func (c *testCPUs) AddServiceTime(used time.Duration) { c.serviceTime.Add(int64(used)) }

func TestRequestsAreServedWhetherOrNotTheCallersCPUsAreAvailable(t *testing.T) {
	cpus := &testCPUs{}
	cpus.isRefusing.Store(true)
	mount := startJob(t, t.TempDir()).mountWithConfig(0, MountConfig{CallerCPUs: cpus})
	useFile := func() {
		mount.writeText("file", "text")
		expectEqual(t, "contents", mount.readText("file"), "text")
	}
	for range 100 {
		useFile()
	}
	expectEqual(t, "bindings to refusing CPUs", cpus.bindCount.Load(), 0)

	cpus.isRefusing.Store(false)
	waitUntil(t, "a bound thread has reported its time", func() bool {
		useFile()
		return cpus.bindCount.Load() > 1 && cpus.serviceTime.Load() > 0
	})

	cpus.failsToBind.Store(true)
	bindCount := cpus.bindCount.Load()
	waitUntil(t, "a binding has failed", func() bool {
		useFile()
		return cpus.bindCount.Load() > bindCount
	})
	useFile()
}
