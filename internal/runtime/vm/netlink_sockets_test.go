package vm

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// The guest spends nearly all its time in the kernel, between a request and the end of its reply.
func TestMostCutsInNetlinkExchangesSucceed(t *testing.T) {
	const cutCount = 100
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "netlink.c"))
	r.waitForStep()
	failureCount := 0
	for index := range cutCount {
		time.Sleep(time.Millisecond)
		frozen, err := r.vm.Freeze(r.ctx)
		check(t, err)
		if snapshot, err := frozen.Snapshot(r.ctx, sparsetest.NewWriter(r.image)); isTransient(err) {
			failureCount++
		} else {
			check(t, err)
			snapshot.Discard()
		}
		check(t, frozen.Resume())
		if index%20 == 0 {
			r.restart()
		}
	}
	if t.Logf("%d of %d cuts failed", failureCount, cutCount); failureCount > cutCount/3 {
		t.Errorf("expected at most %d failed cuts", cutCount/3)
	}
	r.expectOutput("done\n")
}
