package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	maxFailureCount = 5
	// traceLineCount is the length of the end of a trace that a failure prints.
	traceLineCount = 60
)

var (
	scheduleCount = flag.Uint64("schedules", 2000, "number of schedules, with seeds from 1; each runs with and without the wait for an eviction")
	singleSeed    = flag.Uint64("seed", 0, "run only the schedule with this seed, and log its whole trace")
)

func TestSchedules(t *testing.T) {
	if *singleSeed != 0 {
		s := runSchedule(*singleSeed, true)
		t.Log("\n" + strings.Join(s.trace, "\n"))
		if s.violation != nil {
			t.Fatal(s.violation)
		}
		return
	}
	counts, failedSeeds := runCampaign(*scheduleCount)
	for index, seed := range failedSeeds {
		s := runSchedule(seed, true)
		t.Errorf("seed %d: %v", seed, s.violation)
		if index == 0 {
			t.Logf("the trace ends as follows; -seed %d prints all of it\n%s", seed, strings.Join(s.trace[max(0, len(s.trace)-traceLineCount):], "\n"))
		}
	}
	if t.Failed() {
		return
	}
	var summary strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&summary, "\n%9d %s", counts[kind], kind)
	}
	t.Logf("%d schedules:%s", *scheduleCount, &summary)
	for _, kind := range []string{
		gangpb.EventCheckpointCommitted, gangpb.EventCheckpointAborted, gangpb.EventMigrationCompleted, gangpb.EventMigrationAborted,
		gangpb.EventJobRestarted, gangpb.EventJobHeld, gangpb.EventJobSuspended, gangpb.EventReplicaRepaired, gangpb.EventHostDrained,
		gangpb.EventSaveRedirected, "save after a departure", "presave scan", "migration to several hosts",
	} {
		if counts[kind] == 0 {
			t.Errorf("no schedule had an event of type %s", kind)
		}
	}
}

// runCampaign runs the seeds from 1 to lastSeed with both eviction timeouts, or until maxFailureCount have failed.
func runCampaign(lastSeed uint64) (counts map[string]int, failedSeeds []uint64) {
	// The live heap is tiny, so the default setting would collect all the time.
	defer debug.SetGCPercent(debug.SetGCPercent(1600))
	counts = map[string]int{}
	seedsByNumber := map[uint64]uint64{}
	var mu sync.Mutex
	var numbers atomic.Uint64
	var tasks sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		tasks.Go(func() {
			for number := numbers.Add(1); number <= 2*lastSeed; number = numbers.Add(1) {
				seed := (number+1)/2 + (number+1)%2*otherWaitOffset
				s := runSchedule(seed, false)
				mu.Lock()
				for kind, count := range s.counts {
					counts[kind] += count
				}
				if s.violation != nil {
					seedsByNumber[number] = seed
				}
				if len(seedsByNumber) >= maxFailureCount {
					numbers.Store(2 * lastSeed)
				}
				mu.Unlock()
			}
		})
	}
	tasks.Wait()
	// Which further schedules have run depends on the number of CPUs and on timing.
	for _, number := range slices.Sorted(maps.Keys(seedsByNumber))[:min(len(seedsByNumber), maxFailureCount)] {
		failedSeeds = append(failedSeeds, seedsByNumber[number])
	}
	return counts, failedSeeds
}

func TestSeedDeterminesTrace(t *testing.T) {
	var previous []string
	for seed := range uint64(100) {
		first, second, untraced := runSchedule(seed, true), runSchedule(seed, true), runSchedule(seed, false)
		if !slices.Equal(first.trace, second.trace) {
			t.Fatalf("seed %d gave two traces:\n%s", seed, cmp.Diff(first.trace, second.trace))
		}
		if untraced.lastSequence != first.lastSequence {
			t.Fatalf("seed %d has %d events without tracing, expected %d", seed, untraced.lastSequence, first.lastSequence)
		}
		if slices.Equal(first.trace, previous) {
			t.Fatalf("seeds %d and %d gave the same trace", seed-1, seed)
		}
		previous = first.trace
	}
}
