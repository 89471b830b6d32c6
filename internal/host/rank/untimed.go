package rank

import (
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// untimedSearchInterval separates the searches for the MPI process of a rank that writes no timing page.
const untimedSearchInterval = time.Second

// untimedTracker follows the MPI process of a program into which MPI is linked, so that the guest library sees no call.
type untimedTracker struct {
	mu         sync.Mutex
	searchTime time.Time
	// pid is 0 if the rank has no such process. cpuTicks is by process, as of searchTime.
	pid      int
	cpuTicks map[int]int64
	streams  vnet.StreamMeter
}

// selectProcess keeps its process for as long as that uses CPU time, and otherwise takes the busiest since the previous call.
func (t *untimedTracker) selectProcess(cpuTicks map[int]int64) {
	previous := t.cpuTicks
	t.cpuTicks = cpuTicks
	ticks, exists := cpuTicks[t.pid]
	if exists && ticks > previous[t.pid] {
		return
	}
	if !exists {
		t.pid = 0
	}
	var mostTicks int64
	for pid, ticks := range cpuTicks {
		if ticks-previous[pid] > mostTicks {
			t.pid, mostTicks = pid, ticks-previous[pid]
		}
	}
}

// sampleTiming returns the counters of m, whose main process is mainPID.
func (r *Rank) sampleTiming(m *member, mainPID int) *stragglerpb.RankSample {
	sample, t := m.timing.Sample(mainPID), &m.untimed
	if sample.Epoch != 0 {
		return sample
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if now := time.Now(); now.Sub(t.searchTime) >= untimedSearchInterval {
		t.searchTime = now
		if t.selectProcess(r.readUntimedCPUTicks(m, mainPID)); t.pid != 0 {
			t.streams.AddOpenStreams(r.endpoint)
		}
	}
	if t.pid == 0 {
		return sample
	}
	return m.timing.SampleUntimed(t.pid, t.streams.ReadBytes())
}

// readUntimedCPUTicks returns the CPU time of each process of m, or nil if the rank has no stream or its MPI calls are timed.
func (r *Rank) readUntimedCPUTicks(m *member, mainPID int) map[int]int64 {
	if !r.endpoint.HasStreams() {
		return nil
	}
	pids := m.listProcesses(mainPID)
	// A wrapper script goes on after its timed program.
	if m.timing.ReadCallState().CallMark != 0 && !r.getSpec().RunsOnce || slices.ContainsFunc(pids, m.mapsTimingPage) {
		return nil
	}
	cpuTicks := map[int]int64{}
	for _, pid := range pids {
		if stat, err := proctree.ReadStat(pid); err == nil {
			cpuTicks[pid] = stat.CPUTicks
		}
	}
	return cpuTicks
}
