package vm

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func TestProcessesOfAPresaveShareOneFreeze(t *testing.T) {
	t.Parallel()
	const processCount = 8
	var freezeCount atomic.Int64
	config := newConfig(t)
	config.BeginFreeze, config.EndFreeze = func() { freezeCount.Add(1) }, func() {}
	r := launchRank(t, config, "/bin/sh", "-c", "exec 3<&0; for index in 1 2 3 4 5 6 7; do read line <&3 & done; echo waiting; wait")
	r.waitForStep()
	r.checkpoint() // It attaches the trackers.
	freezeCount.Store(0)

	var snapshot *Snapshot
	var err error
	writer, ended := sparsetest.NewWriter(r.image), make(chan struct{})
	r.vm.freezeMu.Lock()
	go func() {
		defer close(ended)
		snapshot, err = r.vm.Presave(r.ctx, writer)
	}()
	for pendingCount := 0; pendingCount < processCount && r.ctx.Err() == nil; {
		select {
		case <-ended:
			r.vm.freezeMu.Unlock()
			check(t, err)
			t.Skip("the kernel has no dirty tracking, so a presave needs no freeze")
		case <-time.After(time.Millisecond):
		}
		pendingCount = 0
		for range r.vm.sharedFreeze.pending.Range {
			pendingCount++
		}
	}
	r.vm.freezeMu.Unlock()
	<-ended
	check(t, err)
	r.accept(snapshot, writer)
	if actual := freezeCount.Load(); actual != 1 {
		t.Errorf("a presave of %d processes froze the VM %d times, expected 1", processCount, actual)
	}
}
