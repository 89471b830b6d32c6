package leader_test

import (
	"context"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/control/leader"
)

// newWideHarness returns hosts with slotCount slots each.
func newWideHarness(t testingT, hostCount int, slotCount uint32) *harness {
	h := newHarness(t, hostCount)
	for _, name := range h.names {
		h.restart(name, false)
		h.agents[name].description.ReservedCpuCount = slotCount
	}
	h.advance(leader.TickInterval)
	return h
}

func TestWidestJobCommitsARecordThatIsLinearInItsRanks(t *testing.T) {
	const slotCount, maxBytesPerRank = 128, 64
	h := newWideHarness(t, leader.MaxRankCount/slotCount+2, slotCount)
	_, err := h.trySubmit(newSpec(leader.MaxRankCount + 1))
	h.expectCode(err, codes.ResourceExhausted)
	job := h.commit(h.run(newSpec(leader.MaxRankCount)))
	h.failOver()
	record, err := h.core.GetRecord(job.GetId())
	h.check(err)
	if size, imageCount := proto.Size(record), len(record.GetJob().GetCheckpoint().GetRanks()); imageCount != leader.MaxRankCount || size > imageCount*maxBytesPerRank {
		t.Errorf("the record has %d images and %d bytes, expected %d with at most %d bytes each", imageCount, size, leader.MaxRankCount, maxBytesPerRank)
	}
}

// BenchmarkNinetyThousandRanks reports the time in Core for one job of 8,192 ranks beside 80 of 1,024, on 5,000 hosts.
func BenchmarkNinetyThousandRanks(b *testing.B) {
	const hostCount, rackSize = 5000, 40
	h := newWideHarness(b, hostCount, 20)
	for index, name := range h.names {
		h.restart(name, false)
		h.agents[name].description.Rack = strconv.Itoa(index / rackSize)
	}
	h.advance(leader.TickInterval)
	measure := func(name string, run func()) {
		startTime := time.Now()
		pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { run() })
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), name+"-ms")
	}
	var ids []string
	measure("placement", func() {
		for _, rankCount := range append([]uint32{8192}, slices.Repeat([]uint32{1024}, 80)...) {
			id, err := h.trySubmit(newSpec(rankCount))
			h.check(err)
			ids = append(ids, id)
			h.core.Flush()
		}
	})
	for _, name := range []string{"first-commits", "commits"} {
		measure(name, func() {
			for _, id := range ids {
				h.check(h.reportStarted(h.getJob(id)))
				request, err := h.buildCommit(h.getJob(id))
				h.check(err)
				h.check(h.core.CommitCheckpoint(h.getJob(id).GetCoordinator(), request))
				h.core.Flush()
			}
		})
	}
	measure("reads", func() { _, _ = h.core.ListHosts(), h.core.ListJobs(false) })
	advance := func(duration time.Duration) {
		for range duration / leader.TickInterval {
			h.now = h.now.Add(leader.TickInterval)
			h.core.Tick(h.now)
			for _, name := range h.names {
				h.report(name)
			}
			h.core.Flush()
		}
	}
	measure("ten-idle-seconds", func() { advance(10 * time.Second) })
	for _, name := range h.names[:rackSize] {
		h.agents[name].state = agentPaused
	}
	measure("ten-seconds-without-a-rack", func() { advance(10 * time.Second) })
}
