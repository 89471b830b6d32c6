package simulation

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	rankBytes = 8 << 30
	// documentedDiskBytes is the operator guide's size for one slot.
	documentedDiskBytes = 4 * rankBytes
	minFreeBytes        = 16 << 20
	diskInterval        = 5 * time.Second
)

var diskSeedCount = flag.Uint64("disk-seeds", 120, "number of seeds of each scenario with limited disks")

var errNoSpace = errors.Join(store.ErrDiskFull, syscall.ENOSPC)

// imageBlocks are the bytes of a rank's image. All images of one rank share stableBytes.
type imageBlocks struct {
	rankIndex                 int
	stableBytes, changedBytes uint64
}

func (b imageBlocks) getSize() uint64 { return b.stableBytes + b.changedBytes }

// diskSpace limits the bytes of an imageStore, unless capacityBytes is 0.
type diskSpace struct {
	capacityBytes uint64
	// restored holds the image from which each rank has started, which counts until the next commit.
	restored map[*rank]*image
}

func (j *job) getBlocks(rankIndex int) imageBlocks {
	return imageBlocks{rankIndex, j.imageBytes - j.changedBytes, j.changedBytes}
}

// measureJobs returns the bytes of each job in the store with the images of added, and their sum.
func (d *imageStore) measureJobs(added ...*image) (bytesByJob map[string]uint64, usedBytes uint64) {
	type lineage struct {
		job       *job
		rankIndex int
	}
	images, lineages, bytesByJob := map[*image]bool{}, map[lineage]bool{}, map[string]uint64{}
	for _, p := range d.pins {
		added = append(added, p.image)
	}
	for r, restored := range d.restored {
		if !r.isKilled && r.target.job.committed.GetGeneration().Compare(restored.generation) == 0 {
			added = append(added, restored)
		}
	}
	for _, id := range d.jobIDs {
		bytesByJob[id] = 0
	}
	for _, stored := range added {
		var byteCount uint64
		if key := (lineage{stored.job, stored.blocks.rankIndex}); stored.blocks.stableBytes > 0 && !lineages[key] {
			lineages[key], byteCount = true, stored.blocks.stableBytes
		}
		if !images[stored] {
			images[stored], byteCount = true, byteCount+stored.blocks.changedBytes
		}
		bytesByJob[stored.job.id], usedBytes = bytesByJob[stored.job.id]+byteCount, usedBytes+byteCount
	}
	return bytesByJob, usedBytes
}

func (d *imageStore) hasSpace(added *image) bool {
	if d.capacityBytes == 0 {
		return true
	}
	_, usedBytes := d.measureJobs(added)
	return usedBytes <= d.capacityBytes
}

// isSurplus lacks the agent's fence against delayed directives, which schedules with limited disks do not have.
func (d *imageStore) isSurplus(p pin, entry *gangpb.Retention) bool {
	return d.capacityBytes > 0 && slices.ContainsFunc(entry.SurplusReferences, func(reference []byte) bool { return bytes.Equal(reference, p.image.reference) })
}

// storeRestoredImage models that a restore writes the whole image to the local disk.
func (d *imageStore) storeRestoredImage(r *rank, restored *image) error {
	if !d.hasSpace(restored) {
		return errNoSpace
	}
	if d.capacityBytes > 0 {
		d.restored[r] = restored
	}
	return nil
}

// addDiskUsage completes a report of the agent.
func (a *agent) addDiskUsage(report *gangpb.HostReport) {
	if d := a.host.store; d.capacityBytes > 0 {
		bytesByJob, usedBytes := d.measureJobs()
		report.Load.StoreFreeBytes = d.capacityBytes - min(usedBytes, d.capacityBytes)
		report.Load.IsDiskFull = report.Load.StoreFreeBytes < minFreeBytes
		report.StoredBytes = bytesByJob
	}
}

// newDiskScenario returns a job whose ranks fill their memory limit, on disks of the documented size. The hosts are in one
// rack, in two of equal size, or all but one in the same.
func newDiskScenario(seed uint64, rankCount int) *scenario {
	s := &scenario{simulation: newSimulation(seed, maxHostCount, noWait, true)}
	s.rates, s.slotsPerHost, s.maxDiskTime, s.hostMemoryBytes = faultRates{}, 1, 20*time.Millisecond, rankBytes
	racks := drawElement(&s.engine, []string{"aaaaaa", "ababab", "aaaaab", "baaaaa"})
	for index, h := range s.hosts {
		h.rack, h.store.diskSpace = racks[index:index+1], diskSpace{documentedDiskBytes, map[*rank]*image{}}
	}
	s.runFor(warmupPeriod)
	s.job = s.submitLargeJob(rankCount)
	return s
}

func (s *scenario) submitLargeJob(rankCount int) *job {
	j := &job{
		name: fmt.Sprintf("job-%d", len(s.jobs)), owner: admin, rankCount: rankCount, interval: diskInterval, coordinatedIncarnations: map[uint64]bool{},
		imageBytes: rankBytes, changedBytes: drawElement(&s.engine, []uint64{rankBytes / 10, rankBytes * 2 / 5, rankBytes}),
	}
	j.setStepCount(int(40 * diskInterval / stepPeriod))
	s.jobs = append(s.jobs, j)
	s.tracef("%s has %d ranks, each of which changes %d of %d bytes", j.name, rankCount, j.changedBytes, j.imageBytes)
	s.submitJob(j)
	return j
}

// runUntilCommits requires three more checkpoints of the job, with restartCount restarts in all.
func (s *scenario) runUntilCommits(restartCount int) {
	const commitCount = 3
	lastID := s.job.committed.GetId() + commitCount
	s.runUntil("the commits", (commitCount+3)*diskInterval, func() bool { return s.job.committed.GetId() >= lastID })
	if count := s.counts[gangpb.EventJobRestarted]; count > restartCount {
		s.reportViolation("disks: the job restarted %d times, expected at most %d", count, restartCount)
	}
}

func (s *scenario) drawRankHost() *host {
	return s.hostsByName[s.job.stored.Ranks[s.random.IntN(s.job.rankCount)].Host]
}

func runDiskScenarios(t *testing.T, script func(seed uint64) *scenario) {
	t.Parallel()
	for seed := range *diskSeedCount {
		if s := script(seed); s.violation != nil && t.Failed() {
			t.Errorf("seed %d: %v", seed, s.violation)
		} else if s.violation != nil {
			t.Errorf("seed %d: %v\n%s", seed, s.violation, strings.Join(s.trace, "\n"))
		}
	}
}

func TestCutsCommitWhileEachRankHasADiskOfTheDocumentedSize(t *testing.T) {
	runDiskScenarios(t, func(seed uint64) *scenario {
		s := newDiskScenario(seed, 3+int(seed%4))
		s.runUntilCommits(0)
		for lostCount := 1; lostCount <= maxHostCount-s.job.rankCount && s.violation == nil; lostCount++ {
			if h := s.drawRankHost(); s.drawBool(0.7) {
				s.crashHost(h, s.drawBool(0.5), forever)
			} else {
				s.runOnLeader(func(core *leader.Core) { _ = core.SetDraining(h.name, true) })
			}
			s.runUntilCommits(lostCount)
		}
		return s
	})
}

func TestJobWaitsUntilAnotherDiskHasRoom(t *testing.T) {
	runDiskScenarios(t, func(seed uint64) *scenario {
		s := newDiskScenario(seed, maxHostCount-1)
		s.runUntilCommits(0)
		spare := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return s.findRankIndex(h) < 0 })]
		_, usedBytes := spare.store.measureJobs()
		spare.store.capacityBytes = usedBytes + rankBytes/20
		s.runUntilCommits(0)
		if h := s.drawRankHost(); s.drawBool(0.5) {
			s.crashHost(h, false, forever)
		} else {
			s.runOnLeader(func(core *leader.Core) { _ = core.SetDraining(h.name, true) })
		}
		s.runFor(12 * diskInterval)
		spare.store.capacityBytes = documentedDiskBytes
		// A restore may begin before its host has released the previous checkpoint, which costs a restart but no work.
		s.runUntilCommits(2)
		return s
	})
}
