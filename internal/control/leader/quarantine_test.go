package leader_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// reportHealth lasts until the host's session ends.
func (h *harness) reportHealth(name string, health *gangpb.HostHealth) {
	h.t.Helper()
	h.check(h.core.Report(name, h.agents[name].session, &gangpb.HostReport{Health: health}))
	h.flush()
}

func (h *harness) reportFault(name string, kind gangpb.HostFaultKind) {
	h.t.Helper()
	h.reportHealth(name, &gangpb.HostHealth{DiskId: name, Faults: []*gangpb.HostFault{{Kind: kind, Reason: "the reason"}}})
}

func (h *harness) expectQuarantined(expected ...string) {
	h.t.Helper()
	var actual []string
	for _, host := range h.core.ListHosts() {
		if host.GetState() == gangpb.HostState_HOST_STATE_QUARANTINED {
			actual = append(actual, host.GetDescription().GetName())
		}
	}
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		h.t.Fatalf("hosts %v are quarantined, expected %v", actual, expected)
	}
}

// findRequest returns the oldest outstanding call with a request of type Request.
func findRequest[Request any](h *harness) (call leader.Call, request Request) {
	h.t.Helper()
	for _, call := range h.calls {
		if request, matches := call.Request.(Request); matches {
			return call, request
		}
	}
	h.t.Fatalf("no call has a request of type %T: %v", request, h.calls)
	return call, request
}

func (h *harness) completeCall(call leader.Call, result leader.CallResult) {
	h.completeCalls(func(other leader.Call) (leader.CallResult, bool) { return result, other.ID == call.ID })
	h.flush()
}

// findPeerHost returns a host that has ranks of the job, and not its coordinator.
func findPeerHost(job *gangpb.Job) string {
	return listHosts(job)[slices.IndexFunc(listHosts(job), func(name string) bool { return name != job.GetCoordinator() })]
}

func TestFailedHealthCheckQuarantinesAcrossAFailoverUntilItPasses(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(3))
	faulty := findPeerHost(job)
	h.reportFault(faulty, gangpb.FaultHealthCheck)
	h.advance(3 * time.Second)
	h.expectQuarantined(faulty)
	if _, request := findRequest[*gangpb.MigrateRequest](h); job.FindRankHost(request.GetRanks()[0]) != faulty {
		t.Errorf("the leader moves ranks %v, expected those of host %s", request.GetRanks(), faulty)
	}
	if other := h.submit(newSpec(4)); slices.Contains(listHosts(other), faulty) || len(other.GetRanks()) == 0 {
		t.Errorf("a new job has the hosts %v, expected some without %s", listHosts(other), faulty)
	}
	h.failOver()
	h.advance(leader.TickInterval)
	h.reportFault(faulty, gangpb.FaultHealthCheck)
	h.advance(time.Minute)
	h.expectQuarantined(faulty)
	h.reportHealth(faulty, &gangpb.HostHealth{})
	h.advance(6 * time.Second)
	h.expectQuarantined()
	h.expectEventCount(gangpb.EventHostQuarantined, 1)
	h.expectEventCount(gangpb.EventHostReleased, 1)
}

func TestProbationDoublesWithEachQuarantine(t *testing.T) {
	h := newHarness(t, 4)
	for _, probation := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second} {
		h.reportFault("host-1", gangpb.FaultHealthCheck)
		h.advance(3 * time.Second)
		h.reportHealth("host-1", &gangpb.HostHealth{})
		h.advance(probation - 1500*time.Millisecond)
		h.expectQuarantined("host-1")
		h.advance(2 * time.Second)
		h.expectQuarantined()
	}
}

func TestFaultOnEveryHostQuarantinesNone(t *testing.T) {
	for _, kind := range []gangpb.HostFaultKind{gangpb.FaultHealthCheck, gangpb.FaultDiskStalled} {
		h := newHarness(t, 8)
		for _, name := range h.names {
			h.reportFault(name, kind)
			h.advance(100 * time.Millisecond)
		}
		h.advance(time.Minute)
		h.expectEventCount(gangpb.EventHostQuarantined, 0)
	}
}

func TestFaultThatSpreadsReleasesItsFirstHosts(t *testing.T) {
	h := newHarness(t, 40)
	for index, name := range h.names[:5] {
		h.reportFault(name, gangpb.FaultHealthCheck)
		h.advance(3 * time.Second)
		h.expectQuarantined(slices.Clone(h.names[:(index+1)%5])...)
	}
}

func TestFaultsOfSeveralKindsShareOneLimit(t *testing.T) {
	h := newHarness(t, 4)
	h.reportFault("host-0", gangpb.FaultDiskFailed)
	h.reportFault("host-1", gangpb.FaultDiskStalled)
	h.reportFault("host-2", gangpb.FaultHealthCheck)
	h.advance(time.Minute)
	h.expectQuarantined("host-0", "host-1")
}

func TestStallOfADiskThatHostsShareQuarantinesNone(t *testing.T) {
	h := newHarness(t, 4)
	for _, name := range h.names {
		h.reportHealth(name, &gangpb.HostHealth{DiskId: "host-0"})
	}
	h.reportFault("host-0", gangpb.FaultDiskStalled)
	h.advance(time.Minute)
	h.expectEventCount(gangpb.EventHostQuarantined, 0)
}

func (h *harness) causeOutage(names ...string) {
	for _, name := range names {
		h.agents[name].state = agentPaused
	}
	h.advance(4 * time.Second)
	for _, name := range names {
		h.agents[name].state = agentRunning
	}
	h.advance(5 * time.Second)
}

func TestFlappingHostIsQuarantinedUntilItIsStableOrNeeded(t *testing.T) {
	h := newHarness(t, 4)
	causeFlapping := func() {
		for range 3 {
			h.expectQuarantined()
			h.causeOutage("host-2")
		}
		h.expectQuarantined("host-2")
	}
	causeFlapping()
	h.advance(4 * time.Minute)
	h.expectQuarantined("host-2")
	h.advance(time.Minute)
	causeFlapping()
	job := h.submit(newSpec(4 * slotsPerHost))
	h.expectJob(job, "starting", 1, "")
	h.expectQuarantined()
}

func TestOutagesOfManyHostsQuarantineNone(t *testing.T) {
	h := newHarness(t, 6)
	for round := range 10 {
		h.causeOutage("host-0", h.names[1+round%5])
	}
	h.expectEventCount(gangpb.EventHostQuarantined, 0)
}

func TestFaultyDiskTakesNoCopiesAndItsOwnAreRepaired(t *testing.T) {
	h := newHarness(t, 6)
	job := h.run(newSpec(2))
	faulty := job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost()
	h.reportFault(faulty, gangpb.FaultDiskFailed)
	if !h.agents[faulty].directive.GetHealth().GetAvoidsDisk() {
		t.Errorf("the directive of host %s does not avoid its disk", faulty)
	}
	findRequest[*gangpb.CopyImageRequest](h)
	for _, image := range h.commit(job).GetCheckpoint().ListImages() {
		if image.GetHolders()[1].GetHost() == faulty {
			t.Errorf("host %s has a second copy of the next checkpoint", faulty)
		}
	}
	for range 20 {
		response, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newSpec(1)})
		if h.check(err); slices.Contains(response.GetUploadHosts(), faulty) {
			t.Fatalf("the upload hosts are %v, expected none to be %s", response.GetUploadHosts(), faulty)
		}
	}
}

func TestJobThatCannotLeaveAHungDiskRestartsElsewhere(t *testing.T) {
	const wait = 15 * time.Second
	for _, selectHost := range []func(*gangpb.Job) string{(*gangpb.Job).GetCoordinator, findPeerHost} {
		h := newHarness(t, 5)
		job := h.run(newSpec(3))
		h.reportFault(selectHost(job), gangpb.FaultDiskStalled)
		h.advance(wait)
		h.expectJob(job, "running", 1, "")
		h.advance(2 * time.Second)
		if restarted := h.expectJob(job, "recovering", 2, "could not leave it: the reason"); slices.Contains(listHosts(restarted), selectHost(job)) {
			t.Errorf("the job restarted on %v, expected no rank on %s", listHosts(restarted), selectHost(job))
		}
	}
}

func TestJobWithNoOtherHostsWaitsForItsDisk(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(3 * slotsPerHost))
	h.reportFault(findPeerHost(job), gangpb.FaultDiskStalled)
	h.advance(5 * time.Minute)
	h.expectJob(job, "running", 1, "the move off the quarantined host")
	h.commit(job)
}

func TestNoCutIsPlannedWhileRanksLeaveAFaultyDisk(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(3))
	h.reportFault(findPeerHost(job), gangpb.FaultDiskFailed)
	_, request := findRequest[*gangpb.MigrateRequest](h)
	_, err := h.core.ReserveMigration(job.GetCoordinator(), &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: &gangpb.Migration{Operation: 1 << 20, Ranks: request.GetRanks()}})
	h.check(err)
	_, err = h.buildCommit(job)
	h.expectCode(err, codes.Aborted)
}

const mountPath = "/data/forcing"

// failForMount has the job's coordinator lack mountPath. All hosts then answer the survey.
func (h *harness) failForMount(job *gangpb.Job, isLacking func(name string) bool) {
	h.t.Helper()
	cause := &gangpb.Cause{Kind: gangpb.CauseHostError, Host: job.GetCoordinator(), MissingPath: mountPath}
	h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), Reason: "no such mount", Cause: cause}))
	h.advance(time.Second)
	for _, name := range h.names {
		if watched := h.agents[name].directive.GetHealth().GetWatchedPaths(); !slices.Equal(watched, []string{mountPath}) {
			h.t.Fatalf("host %s watches %v, expected %s", name, watched, mountPath)
		}
		h.reportHealth(name, &gangpb.HostHealth{PathPresence: map[string]bool{mountPath: !isLacking(name)}})
	}
	h.advance(time.Second)
}

func listSpecsWithMount() []*gangpb.JobSpec {
	specs := []*gangpb.JobSpec{newSpec(1), newBatchSpec("")}
	for _, spec := range specs {
		spec.Mounts = []string{mountPath}
	}
	return specs
}

func TestHostThatLacksACommonMountIsQuarantinedAndItsJobStartsElsewhere(t *testing.T) {
	for _, spec := range listSpecsWithMount() {
		h := newHarness(t, 3)
		job := h.submit(spec)
		faulty := job.GetCoordinator()
		h.failForMount(job, func(name string) bool { return name == faulty })
		h.expectQuarantined(faulty)
		if h.expectJob(job, "recovering", 2, "").GetCoordinator() == faulty {
			t.Errorf("the job started on host %s again", faulty)
		}
		h.failOver()
		h.advance(leader.TickInterval)
		for _, name := range h.names {
			h.reportHealth(name, &gangpb.HostHealth{PathPresence: map[string]bool{mountPath: name != faulty}})
		}
		h.advance(time.Minute)
		h.expectEventCount(gangpb.EventHostReleased, 0)
		h.reportHealth(faulty, &gangpb.HostHealth{PathPresence: map[string]bool{mountPath: true}})
		h.advance(2 * time.Second)
		h.expectQuarantined()
	}
}

func TestMountThatFewHostsHaveFailsOnlyItsJob(t *testing.T) {
	for _, spec := range listSpecsWithMount() {
		h := newHarness(t, 4)
		job := h.submit(spec)
		owner := h.names[slices.IndexFunc(h.names, func(name string) bool { return name != job.GetCoordinator() })]
		h.failForMount(job, func(name string) bool { return name != owner })
		h.expectJob(job, "failed", 1, "no such mount")
		h.expectEventCount(gangpb.EventHostQuarantined, 0)
		if watched := h.agents[owner].directive.GetHealth().GetWatchedPaths(); len(watched) > 0 {
			t.Errorf("hosts still watch %v", watched)
		}
	}
}

// measureLinks answers each measurement with what measure returns for its two ends, for duration. It returns their number.
func (h *harness) measureLinks(duration time.Duration, measure func(ends []string) *gangpb.LinkMeasurement) (measurementCount int) {
	for end := h.now.Add(duration); h.now.Before(end); h.advance(250 * time.Millisecond) {
		h.completeCalls(func(call leader.Call) (leader.CallResult, bool) {
			request, isMeasurement := call.Request.(*gangpb.MeasureLinkRequest)
			if !isMeasurement {
				return leader.CallResult{}, false
			}
			measurementCount++
			return leader.CallResult{Link: measure([]string{call.Address, request.GetAddress()})}, true
		})
	}
	return measurementCount
}

func TestLinkIsQuarantinedOnlyIfItsMeasurementIsWorseThanOthers(t *testing.T) {
	good := &gangpb.LinkMeasurement{BytesPerSecond: 100e6, IsNetworkLimited: true}
	lossyPath, slowPath := &gangpb.StreamPath{Peer: "host-2", LossRatio: 0.05}, &gangpb.StreamPath{Peer: "host-2", BusyRatio: 0.4, BytesPerSecond: 10e6}
	for name, test := range map[string]struct {
		path            *gangpb.StreamPath
		measured, other *gangpb.LinkMeasurement
		isFaulty        bool
	}{
		"lossy":           {lossyPath, &gangpb.LinkMeasurement{BytesPerSecond: 90e6, LossRatio: 0.01}, good, true},
		"slow":            {slowPath, &gangpb.LinkMeasurement{BytesPerSecond: 10e6, IsNetworkLimited: true}, good, true},
		"the job's fault": {slowPath, good, good, false},
		"busy CPUs":       {slowPath, &gangpb.LinkMeasurement{BytesPerSecond: 10e6}, good, false},
		"filled by saves": {lossyPath, &gangpb.LinkMeasurement{BytesPerSecond: 100e6, OtherBytesPerSecond: 90e6, LossRatio: 0.02, IsNetworkLimited: true}, good, false},
		"all links lossy": {lossyPath, &gangpb.LinkMeasurement{BytesPerSecond: 10e6, LossRatio: 0.05}, &gangpb.LinkMeasurement{BytesPerSecond: 12e6, LossRatio: 0.04}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			measure := func(ends []string) *gangpb.LinkMeasurement {
				if slices.Contains(ends, "host-2") {
					return test.measured
				}
				return test.other
			}
			h.reportHealth("host-0", &gangpb.HostHealth{StreamPaths: []*gangpb.StreamPath{{Peer: "host-1", BusyRatio: 0.04, BytesPerSecond: 100e6}}})
			if count := h.measureLinks(time.Minute, measure); count > 0 {
				t.Fatalf("%d measurements without a bad path, expected none", count)
			}
			h.reportHealth("host-1", &gangpb.HostHealth{StreamPaths: []*gangpb.StreamPath{test.path}})
			if h.measureLinks(10*time.Second, measure); !test.isFaulty {
				if count := h.measureLinks(10*time.Minute, measure); count > 50 {
					t.Errorf("%d measurements in ten minutes, expected at most 50", count)
				}
				h.expectEventCount(gangpb.EventHostQuarantined, 0)
				// Worse paths do not wait for the next examination.
				h.reportHealth("host-1", &gangpb.HostHealth{StreamPaths: []*gangpb.StreamPath{{Peer: "host-2", LossRatio: 0.2}}})
				test.measured, test.other = &gangpb.LinkMeasurement{LossRatio: 0.2}, good
				h.measureLinks(10*time.Second, measure)
				h.expectQuarantined("host-2")
				return
			}
			h.expectQuarantined("host-2")
			h.failOver()
			h.measureLinks(2*time.Minute, measure)
			h.expectEventCount(gangpb.EventHostQuarantined, 1)
			h.expectQuarantined("host-2")
			h.measureLinks(30*time.Second, func([]string) *gangpb.LinkMeasurement { return good })
			h.expectQuarantined()
		})
	}
}

func (h *harness) expectStopPermission(name string, expected bool) {
	h.t.Helper()
	if actual := h.agents[name].directive.GetHealth().GetMayStop(); actual != expected {
		h.t.Fatalf("may_stop of host %s is %t, expected %t", name, actual, expected)
	}
}

func TestStopWithoutFreeSlotsWaitsForACut(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(3 * slotsPerHost))
	stopping := findPeerHost(job)
	h.reportHealth(stopping, &gangpb.HostHealth{IsStopping: true})
	h.advance(time.Minute)
	h.expectStopPermission(stopping, false)
	commit, err := h.buildCommit(job)
	h.check(err)
	_, request := findRequest[*gangpb.CheckpointRequest](h)
	commit.Continuation = request.GetContinuation()
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), commit))
	h.advance(time.Second)
	h.expectStopPermission(stopping, true)
	h.expectJob(job, "recovering", 1, "no work lost")
	h.crash(stopping)
	h.advance(time.Second)
	h.restart(stopping, false)
	h.advance(time.Second)
	h.expectJob(job, "recovering", 2, "")
	h.expectStopPermission(stopping, false)
	h.expectEventCount(gangpb.EventHostFailed, 0)
	h.expectEventCount(gangpb.EventHostStopped, 1)
}

func TestOnlyMovesWithATimeoutAreUrgent(t *testing.T) {
	for name, test := range map[string]struct {
		report   func(h *harness, host string)
		isUrgent bool
	}{
		"stop":         {func(h *harness, host string) { h.reportHealth(host, &gangpb.HostHealth{IsStopping: true}) }, true},
		"rescue":       {func(h *harness, host string) { h.reportFault(host, gangpb.FaultDiskFailed) }, true},
		"health check": {func(h *harness, host string) { h.reportFault(host, gangpb.FaultHealthCheck) }, false},
	} {
		h := newHarness(t, 5)
		test.report(h, findPeerHost(h.run(newSpec(3))))
		h.advance(3 * time.Second)
		if _, request := findRequest[*gangpb.MigrateRequest](h); request.GetIsUrgent() != test.isUrgent {
			t.Errorf("%s: is_urgent is %t, expected %t", name, request.GetIsUrgent(), test.isUrgent)
		}
	}
}

func TestStopFallsBackFromAMoveToCutsUntilOneCommits(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(3))
	stopping := findPeerHost(job)
	h.reportHealth(stopping, &gangpb.HostHealth{IsStopping: true})
	call, _ := findRequest[*gangpb.MigrateRequest](h)
	for range 4 {
		h.expectStopPermission(stopping, false)
		h.completeCall(call, leader.CallResult{Err: errors.New("the rank cannot be saved")})
		h.advance(2 * time.Second)
		call, _ = findRequest[*gangpb.CheckpointRequest](h)
	}
	h.advance(9 * time.Minute)
	h.expectStopPermission(stopping, false)
	commit, err := h.buildCommit(job)
	h.check(err)
	commit.Continuation = gangpb.Continuation_CONTINUATION_RESTART
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), commit))
	h.advance(time.Second)
	h.expectStopPermission(stopping, true)
}

func TestIdleHostStopsAtOnceUnlessTheLastCutOfAnotherNeedsIt(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	idle := slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return name == job.GetCoordinator() })
	h.reportHealth(idle[0], &gangpb.HostHealth{IsStopping: true})
	h.expectStopPermission(idle[0], true)
	h.reportHealth(job.GetCoordinator(), &gangpb.HostHealth{IsStopping: true})
	h.reportHealth(idle[1], &gangpb.HostHealth{IsStopping: true})
	h.expectStopPermission(idle[1], false)
}

func TestStopWaitsForHostsThatAreOnlySuspected(t *testing.T) {
	h := newHarness(t, 3)
	stopping := h.startBatchJob(newBatchSpec("")).GetCoordinator()
	for name, a := range h.agents {
		if name != stopping {
			a.state = agentPaused
		}
	}
	h.advance(30 * time.Second)
	h.reportHealth(stopping, &gangpb.HostHealth{IsStopping: true})
	h.expectStopPermission(stopping, false)
	h.advance(2 * time.Minute)
	h.expectStopPermission(stopping, true)
}
