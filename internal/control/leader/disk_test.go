package leader_test

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

const imageBytes = 8 << 30

// diskHarness has hosts with one slot for a rank of imageBytes, whose disks report the images of the jobs' checkpoints.
type diskHarness struct {
	*harness
	diskBytes map[string]uint64
}

func newDiskHarness(t testingT, hostCount int) *diskHarness {
	h := &diskHarness{newHarness(t, hostCount), map[string]uint64{}}
	for _, name := range h.names {
		h.restart(name, false)
		h.agents[name].description.ReservedCpuCount, h.agents[name].description.ReservedMemoryBytes, h.diskBytes[name] = 1, imageBytes, 4*imageBytes
	}
	h.advance(leader.TickInterval)
	h.reportDisks()
	return h
}

// reportDisks also lets the leader act on the reports.
func (h *diskHarness) reportDisks() {
	for _, name := range h.names {
		storedBytes, freeBytes := map[string]uint64{}, h.diskBytes[name]
		for id, record := range h.stored.jobs {
			storedBytes[id] = 0
			for _, image := range record.GetJob().ListImages() {
				if holdsCopy(image, name) {
					storedBytes[id], freeBytes = storedBytes[id]+image.GetSizeBytes(), freeBytes-image.GetSizeBytes()
				}
			}
		}
		a := h.agents[name]
		if a.load = (&gangpb.HostLoad{StoreFreeBytes: freeBytes, IsDiskFull: freeBytes == 0, DiskReserveBytes: imageBytes / 8}); a.session != 0 {
			h.check(h.core.Report(name, a.session, &gangpb.HostReport{Load: a.load, StoredBytes: storedBytes}))
		}
	}
	h.advance(1100 * time.Millisecond)
}

func holdsCopy(image *gangpb.SavedImage, name string) bool {
	return slices.ContainsFunc(image.GetHolders(), func(holder *gangpb.Holder) bool { return holder.GetHost() == name })
}

func (h *diskHarness) setDiskBytes(name string, byteCount uint64) {
	h.diskBytes[name] = byteCount
	h.reportDisks()
}

func newLargeSpec(rankCount uint32) *gangpb.JobSpec {
	spec := newSpec(rankCount)
	spec.MemoryBytesPerRank = imageBytes
	return spec
}

// commitImages commits a cut in which each rank's image has imageBytes, and changeBytes of them are new.
func (h *diskHarness) commitImages(job *gangpb.Job, changeBytes uint64, continuation gangpb.Continuation) *gangpb.Job {
	h.t.Helper()
	request, err := h.buildCommit(job)
	h.check(err)
	for _, image := range request.Checkpoint.Ranks {
		image.SizeBytes = imageBytes
		request.Checkpoint.StoredBytes += changeBytes
	}
	request.Continuation = continuation
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	h.reportDisks()
	return h.getJob(job.GetId())
}

// runLargeJob returns a job whose second checkpoint has changed changeBytes of each rank.
func (h *diskHarness) runLargeJob(rankCount uint32, changeBytes uint64) *gangpb.Job {
	h.t.Helper()
	job := h.submit(newLargeSpec(rankCount))
	h.check(h.reportStarted(job))
	return h.commitImages(h.commitImages(job, imageBytes, gangpb.Continuation_CONTINUATION_RUN), changeBytes, gangpb.Continuation_CONTINUATION_RUN)
}

func (h *diskHarness) countCopies(job *gangpb.Job, name string) (count int) {
	for _, image := range h.getJob(job.GetId()).GetCheckpoint().GetRanks() {
		if holdsCopy(image, name) {
			count++
		}
	}
	return count
}

// runBesideSmallDisk returns a job on the first three of four hosts, and the fourth, whose disk is below one image.
func runBesideSmallDisk(t *testing.T) (h *diskHarness, job *gangpb.Job, small string) {
	h, small = newDiskHarness(t, 4), "host-3"
	h.crash(small)
	h.advance(time.Second)
	job = h.runLargeJob(3, imageBytes/2)
	h.restart(small, false)
	h.setDiskBytes(small, imageBytes/2)
	return h, job, small
}

func TestRestartWaitsForADiskThatTakesTheImageAndItsChanges(t *testing.T) {
	h, job, small := runBesideSmallDisk(t)
	h.crash(job.FindRankHost(2))
	h.advance(time.Second)
	for _, diskBytes := range []uint64{imageBytes / 2, imageBytes} {
		h.setDiskBytes(small, diskBytes)
		h.expectJob(job, "recovering", 1, "too little disk space for its images on 1 host")
	}
	h.setDiskBytes(small, imageBytes*3/2)
	h.expectJob(job, "recovering", 2, "")
}

func TestDrainWaitsForADiskThatTakesTheImage(t *testing.T) {
	for rank := range uint32(3) {
		h, job, small := runBesideSmallDisk(t)
		isStep := func(call leader.Call) bool {
			_, isMove := call.Request.(*gangpb.MigrateRequest)
			_, isHandover := call.Request.(*gangpb.CheckpointRequest)
			return isMove || isHandover
		}
		h.check(h.core.SetDraining(job.FindRankHost(rank), true))
		h.advance(2 * time.Second)
		if h.expectJob(job, "running", 1, "disk space"); slices.ContainsFunc(h.calls, isStep) {
			t.Fatalf("the calls are %v, expected no move of rank %d", h.calls, rank)
		}
		if h.setDiskBytes(small, 4*imageBytes); !slices.ContainsFunc(h.calls, isStep) {
			t.Errorf("the calls are %v, expected a move of rank %d", h.calls, rank)
		}
	}
}

func TestRequestedMoveToASmallDiskIsRefused(t *testing.T) {
	h, job, small := runBesideSmallDisk(t)
	request := &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: &gangpb.Migration{Operation: 100, Ranks: []uint32{1}, Destination: small}}
	if _, err := h.core.ReserveMigration(job.GetCoordinator(), request); err == nil {
		t.Errorf("the move to %s was reserved, expected a refusal", small)
	}
}

func TestRepairLeavesTheRoomOfARunningJob(t *testing.T) {
	h := newDiskHarness(t, 4)
	h.crash("host-2")
	h.crash("host-3")
	h.advance(time.Second)
	kept := h.commitImages(h.runLargeJob(1, 0), 0, gangpb.Continuation_CONTINUATION_SUSPEND)
	h.restart("host-2", false)
	h.restart("host-3", false)
	h.diskBytes["host-0"], h.diskBytes["host-1"] = imageBytes, imageBytes
	h.advance(time.Second)
	h.reportDisks()
	// Each of the other two disks has two images free, which the running job's next cut needs.
	h.runLargeJob(2, imageBytes)
	h.check(h.core.SetDraining("host-0", true))
	countCopies := func() int {
		for range 5 {
			h.completeCopies()
			h.reportDisks()
		}
		return h.countCopies(kept, "host-2") + h.countCopies(kept, "host-3")
	}
	for _, step := range []struct {
		diskBytes     uint64
		expectedCount int
	}{{4 * imageBytes, 0}, {5 * imageBytes, 0}, {5*imageBytes + imageBytes/8, 1}} {
		if h.setDiskBytes("host-3", step.diskBytes); countCopies() != step.expectedCount {
			t.Fatalf("a disk of %d bytes got %d copies, expected %d", step.diskBytes, countCopies(), step.expectedCount)
		}
		if step.expectedCount == 0 {
			h.expectJob(kept, "suspended", 1, "no other host has the disk space")
		}
	}
}

func TestRepairsAfterTwoCrashesLeaveRoomForWholeImages(t *testing.T) {
	h := newDiskHarness(t, 9)
	spares := h.names[6:]
	for _, name := range spares {
		h.crash(name)
	}
	h.advance(time.Second)
	job := h.runLargeJob(6, imageBytes)
	for _, name := range spares {
		h.restart(name, false)
	}
	for _, name := range []string{"host-4", "host-5"} {
		h.reportDisks()
		h.crash(name)
		for range 5 {
			h.reportDisks()
			h.completeCopies()
		}
		h.check(h.reportStarted(h.getJob(job.GetId())))
	}
	job = h.commitImages(h.expectJob(job, "running", 3, ""), imageBytes, gangpb.Continuation_CONTINUATION_RUN)
	for _, name := range h.names {
		if count := h.countCopies(job, name); count > 2 {
			t.Errorf("%s has %d images, expected at most 2", name, count)
		}
	}
}

func TestSmallRackGetsOnlyTheCopiesThatFit(t *testing.T) {
	h := newDiskHarness(t, 9)
	h.restart("host-8", false)
	h.agents["host-8"].description.Rack = "small"
	h.reportDisks()
	job := h.runLargeJob(9, imageBytes)
	if count := h.countCopies(job, "host-8"); count != 2 {
		t.Errorf("the only host of its rack has %d images, expected its own and one copy", count)
	}
}

func TestCopyLeavesAHolderWithoutRoomForItsChangesAndItsFreeSlot(t *testing.T) {
	h := newDiskHarness(t, 3)
	job := h.runLargeJob(1, imageBytes/2)
	replica := job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost()
	for _, step := range []struct {
		diskBytes     uint64
		expectedCount int
	}{{imageBytes * 5 / 2, 1}, {imageBytes * 9 / 4, 0}} {
		h.setDiskBytes(replica, step.diskBytes)
		if job = h.commitImages(job, imageBytes/2, gangpb.Continuation_CONTINUATION_RUN); h.countCopies(job, replica) != step.expectedCount {
			t.Errorf("a disk of %d bytes has %d copies, expected %d", step.diskBytes, h.countCopies(job, replica), step.expectedCount)
		}
	}
}

func TestNewJobWaitsForKeptCheckpoints(t *testing.T) {
	h := newDiskHarness(t, 2)
	kept := h.commitImages(h.runLargeJob(2, 0), 0, gangpb.Continuation_CONTINUATION_SUSPEND)
	job := h.submit(newLargeSpec(2))
	h.reportDisks()
	h.expectJob(job, "queued", 0, "too little disk space")
	h.check(h.core.CancelJob(admin, kept.GetId()))
	h.reportDisks()
	h.expectJob(job, "queued", 0, "too little disk space")
	h.check(h.core.RemoveJob(admin, kept.GetId()))
	h.flush()
	for _, name := range h.names {
		h.check(h.core.Report(name, h.agents[name].session, &gangpb.HostReport{StoredBytes: map[string]uint64{kept.GetId(): 0}}))
	}
	h.reportDisks()
	h.expectJob(job, "starting", 1, "")
}

func TestMemoryLimitAloneKeepsNoJobOffAnEmptyDisk(t *testing.T) {
	h := newDiskHarness(t, 2)
	h.diskBytes["host-0"] = imageBytes / 100
	h.setDiskBytes("host-1", imageBytes/10)
	h.expectJob(h.submit(newLargeSpec(2)), "starting", 1, "")
}

func TestJobDoesNotReturnToTheDiskThatItFoundFull(t *testing.T) {
	h := newDiskHarness(t, 2)
	job := h.runLargeJob(2, imageBytes/4)
	h.setDiskBytes("host-1", imageBytes*5/2)
	cause := &gangpb.Cause{Kind: gangpb.CauseDiskFull, Host: "host-1"}
	h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), Cause: cause, SuspectHosts: []string{"host-1"}}))
	h.flush()
	h.failOver()
	h.advance(time.Second / 2)
	h.reportDisks()
	h.expectJob(job, "recovering", 1, "too little disk space for its images on 1 host")
	h.setDiskBytes("host-1", 3*imageBytes)
	h.expectJob(job, "recovering", 2, "")
}

func TestReplacementsShareTheRoomOfADisk(t *testing.T) {
	h, job, small := runBesideSmallDisk(t)
	replace := func(isOptional bool) []string {
		request := &gangpb.PlanCheckpointRequest{Job: getFence(job)}
		for rank := range uint32(2) {
			request.Replacements = append(request.Replacements, &gangpb.ReplicaReplacement{
				Writer: job.FindRankHost(rank), Rank: proto.Uint32(rank), SizeBytes: imageBytes, ExcludedHosts: listHosts(job), IsOptional: isOptional,
			})
		}
		plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), request)
		h.check(err)
		return plan.GetReplacements()
	}
	h.setDiskBytes(small, imageBytes-1)
	if actual := replace(false); !slices.Equal(actual, []string{"", ""}) {
		t.Errorf("the replacements are %q, expected none on a disk that lacks one byte", actual)
	}
	h, job, small = runBesideSmallDisk(t)
	h.setDiskBytes(small, 4*imageBytes)
	if actual := replace(true); actual[0] != small {
		t.Errorf("the optional replacements are %q, expected %s first on a disk with room", actual, small)
	}
	h, job, small = runBesideSmallDisk(t)
	h.setDiskBytes(small, imageBytes)
	if actual := replace(true); !slices.Equal(actual, []string{"", ""}) || h.getJob(job.GetId()).GetReason() != "" {
		t.Errorf("the optional replacements are %q, expected none without room for the changes, and no reason", actual)
	}
	if actual := replace(false); !slices.Equal(actual, []string{small, ""}) {
		t.Errorf("the replacements are %q, expected %s for only the first", actual, small)
	}
	h.expectJob(job, "running", 1, "no host has the disk space for a second copy of 8.0 GiB")
	current := []string{small, "", "", ""}
	plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), CurrentReplicas: current, AvoidHosts: []string{small}})
	if h.check(err); plan.GetRankReplicas()[0] != small {
		t.Errorf("the next plan has the replicas %v, expected %s first", plan.GetRankReplicas(), small)
	}
	if job = h.commitImages(job, 0, gangpb.Continuation_CONTINUATION_RUN); job.GetReason() != "" {
		t.Errorf("the reason after the commit is %q, expected none", job.GetReason())
	}
}

// BenchmarkDiskAccount reports the time in Core for 88 jobs of 1,024 ranks on 1,200 hosts with disks of the documented size.
func BenchmarkDiskAccount(b *testing.B) {
	const hostCount, rackSize, slotCount, jobCount, rankCount = 1200, 40, 80, 88, 1024
	h := newWideHarness(b, hostCount, slotCount)
	for index, name := range h.names {
		h.restart(name, false)
		a := h.agents[name]
		a.description.Rack, a.description.ReservedMemoryBytes = strconv.Itoa(index/rackSize), slotCount*imageBytes
		a.load = &gangpb.HostLoad{StoreFreeBytes: 4 * slotCount * imageBytes}
	}
	h.advance(leader.TickInterval)
	measure := func(name string, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), name+"-ms")
	}
	var jobs []*gangpb.Job
	measure("placement", func() {
		for range jobCount {
			id, err := h.trySubmit(newLargeSpec(rankCount))
			h.check(err)
			h.core.Flush()
			jobs = append(jobs, h.getJob(id))
			h.check(h.reportStarted(h.getJob(id)))
		}
	})
	for _, name := range []string{"first-commits", "commits"} {
		measure(name, func() {
			for _, job := range jobs {
				request, err := h.buildCommit(h.getJob(job.GetId()))
				h.check(err)
				for _, image := range request.Checkpoint.Ranks {
					image.SizeBytes, request.Checkpoint.StoredBytes = imageBytes, request.Checkpoint.StoredBytes+imageBytes*2/5
				}
				h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
				h.core.Flush()
			}
		})
	}
	// In the worst case, each report changes the memory of each job, and a plan follows each round of reports.
	advance := func(secondCount int) {
		for round := range uint32(2 * secondCount) {
			for range 500 * time.Millisecond / leader.TickInterval {
				h.now = h.now.Add(leader.TickInterval)
				h.core.Tick(h.now)
				for _, name := range h.names {
					h.report(name)
				}
				h.core.Flush()
			}
			progress := &gangpb.JobProgress{RankMemoryMebibytes: slices.Repeat([]uint32{imageBytes>>20 - round%2}, rankCount)}
			for _, job := range jobs {
				if a := h.agents[job.GetCoordinator()]; a.state == agentRunning {
					h.check(h.core.Report(job.GetCoordinator(), a.session, &gangpb.HostReport{Progress: map[string]*gangpb.JobProgress{job.GetId(): progress}}))
				}
			}
			last := jobs[jobCount-1]
			_, _ = h.core.PlanCheckpoint(last.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(last)})
		}
	}
	measure("ten-seconds", func() { advance(10) })
	for _, name := range h.names[:rackSize] {
		h.agents[name].state = agentPaused
	}
	measure("ten-seconds-without-a-rack", func() { advance(10) })
}

func TestGuessedChangesKeepNoJobFromContinuing(t *testing.T) {
	for _, continuation := range []gangpb.Continuation{gangpb.Continuation_CONTINUATION_RESTART, gangpb.Continuation_CONTINUATION_SUSPEND} {
		h := newDiskHarness(t, 2)
		h.diskBytes["host-0"] = imageBytes * 9 / 4
		h.setDiskBytes("host-1", imageBytes*9/4)
		job := h.submit(newLargeSpec(2))
		h.check(h.reportStarted(job))
		if job = h.commitImages(job, imageBytes, continuation); continuation == gangpb.Continuation_CONTINUATION_SUSPEND {
			h.check(h.core.ResumeJob(admin, job.GetId()))
			h.reportDisks()
		}
		if job = h.getJob(job.GetId()); job.GetIncarnation() != 2 {
			t.Errorf("the job has incarnation %d after %v (%s), expected 2", job.GetIncarnation(), continuation, job.GetReason())
		}
	}
}

func TestKeptCheckpointBlocksNoJobOnSmallIdleDisks(t *testing.T) {
	h := newDiskHarness(t, 2)
	h.commitImages(h.runLargeJob(2, 0), 0, gangpb.Continuation_CONTINUATION_SUSPEND)
	h.diskBytes["host-0"] = 3 * imageBytes
	h.setDiskBytes("host-1", 3*imageBytes)
	h.expectJob(h.submit(newLargeSpec(2)), "starting", 1, "")
}

func TestRankMovesToAHolderOnlyWithRoomForItsChanges(t *testing.T) {
	h := newDiskHarness(t, 2)
	job := h.runLargeJob(1, imageBytes/2)
	replica := job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost()
	for index, diskBytes := range []uint64{imageBytes*3/2 - 1, imageBytes * 3 / 2} {
		h.setDiskBytes(replica, diskBytes)
		request := &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: &gangpb.Migration{Operation: 100, Ranks: []uint32{0}}}
		if _, err := h.core.ReserveMigration(job.GetCoordinator(), request); (err == nil) != (index == 1) {
			t.Errorf("the move to a disk of %d bytes returned %v, expected success only for the larger", diskBytes, err)
		}
	}
}

func TestSlowHostGetsNoNewCopyOrRank(t *testing.T) {
	h := newHarness(t, 8)
	job := h.run(newSpec(8))
	requestPlan := func(request *gangpb.PlanCheckpointRequest) *gangpb.CheckpointPlan {
		request.Job = getFence(job)
		plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), request)
		h.check(err)
		return plan
	}
	slow := requestPlan(&gangpb.PlanCheckpointRequest{}).GetRankReplicas()[0]
	if plan := requestPlan(&gangpb.PlanCheckpointRequest{SlowHosts: []string{slow}}); slices.Contains(plan.GetRankReplicas(), slow) {
		t.Errorf("the replicas are %v, expected none on %s", plan.GetRankReplicas(), slow)
	}
	writer := job.FindRankHost(0)
	if plan := requestPlan(&gangpb.PlanCheckpointRequest{SlowHosts: []string{writer}}); !slices.Contains(plan.GetSlowHosts(), writer) {
		t.Errorf("the plan has the slow hosts %v, expected its writer %s", plan.GetSlowHosts(), writer)
	}
	others := slices.DeleteFunc(slices.Collect(maps.Keys(h.agents)), func(name string) bool { return name == slow })
	for expected, replacement := range map[string]*gangpb.ReplicaReplacement{"": {}, slow: {FormerHost: slow}} {
		replacement.Writer, replacement.Rank, replacement.ExcludedHosts, replacement.IsOptional = job.FindRankHost(0), proto.Uint32(0), others, true
		plan := requestPlan(&gangpb.PlanCheckpointRequest{Replacements: []*gangpb.ReplicaReplacement{replacement}})
		if actual := plan.GetReplacements()[0]; actual != expected {
			t.Errorf("the replacement with the former host %q is %q, expected %q", replacement.GetFormerHost(), actual, expected)
		}
	}
	if hosts := listHosts(h.run(newSpec(8))); slices.Contains(hosts, slow) {
		t.Errorf("the next job runs on %v, expected none of its ranks on %s", hosts, slow)
	}
}

func TestGrowthMovesNoCopyToAnotherHost(t *testing.T) {
	h := newDiskHarness(t, 4)
	for index := range 4 {
		h.setDiskBytes("host-"+strconv.Itoa(index), imageBytes*13/4)
	}
	job := h.submit(newLargeSpec(3))
	h.check(h.reportStarted(job))
	request, err := h.buildCommit(job)
	h.check(err)
	for _, image := range request.Checkpoint.Ranks {
		image.SizeBytes = imageBytes / 2
	}
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	job = h.commitImages(h.getJob(job.GetId()), imageBytes*9/10, gangpb.Continuation_CONTINUATION_RUN)
	h.advance(5 * time.Second)
	plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job)})
	h.check(err)
	for rank, image := range job.GetCheckpoint().GetRanks() {
		if replica := plan.GetRankReplicas()[rank]; !holdsCopy(image, replica) {
			t.Errorf("rank %d has the replica host %s, expected one of %v", rank, replica, image.GetHolders())
		}
	}
}

func TestCutThatSendsAWholeImageStartsEarlier(t *testing.T) {
	h := newDiskHarness(t, 5)
	job := h.runLargeJob(3, imageBytes/4)
	getDelay := func(avoidHosts ...string) time.Duration {
		plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{
			Job: getFence(job), Deadline: durationpb.New(time.Minute), ExpectedDuration: durationpb.New(2 * time.Second), AvoidHosts: avoidHosts,
		})
		h.check(err)
		return plan.GetDelay().AsDuration()
	}
	if usual, early := getDelay(), getDelay(job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost()); early > usual-6*time.Second {
		t.Errorf("the cut starts after %v, expected 6s before the %v of one that sends a quarter", early, usual)
	}
}
