package jobfs

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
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
	mount := StartJob(t, t.TempDir()).MountWithConfig(0, fsclient.MountConfig{CallerCPUs: cpus})
	useFile := func() {
		mount.WriteText("file", "text")
		ExpectEqual(t, "contents", mount.ReadText("file"), "text")
	}
	for range 100 {
		useFile()
	}
	ExpectEqual(t, "bindings to refusing CPUs", cpus.bindCount.Load(), 0)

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
