package fault

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/testsupport/mutation"
)

var brokenFlag = flag.Bool("broken", false, "run TestBrokenBuilds, which builds gang once for each defect")

const (
	// firstGate is the step in which a job waits for its fault.
	firstGate = 30
	// snapshotDelayName is a file in the shared directory. While it exists, one defect delays its snapshot.
	snapshotDelayName = "snapshot-delay"
)

// defect is a deliberate bug, with a fault that exposes it and the promise that it breaks.
type defect struct {
	name          string
	substitutions []mutation.Substitution
	inject        func(*injection)
	promise       Promise
	// prepare, unless it is nil, changes the cluster before the job starts.
	prepare func(*cluster)
}

var defects = []defect{
	{"commit with one replica", []mutation.Substitution{
		{File: "internal/host/worker/saver.go", Old: "write(ctx, replica.address)", New: `write(ctx, "")`},
		{File: "internal/host/worker/saver.go", Old: `if request.replica.name != "" {`, New: `if request.replica.name != "" && request.generation.Incarnation == 0 {`},
		{File: "internal/control/leader/commit.go", Old: "if len($hosts) < s.countRequiredCopies(", New: "if len($hosts) < 1 && 0 < s.countRequiredCopies("},
		{File: "internal/app/agent/agent_service.go", Old: "func (s *agentService) CopyImage(", New: "func (s *agentService) UnusedCopyImage("},
	}, func(i *injection) {
		i.commitCheckpoint()
		i.replaceDisk(i.getLastRankHost())
	}, PromiseSaved, nil},

	{"commit without fsync", []mutation.Substitution{
		{File: "internal/storage/store/vfs/os.go", Old: "unix.Fdatasync(f.descriptor)", New: "nil"},
		{File: "internal/storage/store/vfs/os.go", Old: "return directory.Sync()", New: "return nil"},
		// The fsync of any other file, such as a record copy, would commit the journal of the host's disk.
		{File: "internal/base/atomicfile/atomicfile.go", Old: "temporary.Sync()", New: "syncUnlessAgent(temporary)"},
		{File: "internal/base/atomicfile/atomicfile.go", Old: "directory.Sync(), directory.Close()) }", New: `syncUnlessAgent(directory), directory.Close()) }
			func syncUnlessAgent(file *os.File) error { if os.Args[1] == "agent" { return nil }; return file.Sync() }`},
	}, cutPowerAfterCommit, PromiseOutput, nil},

	{"direct writes store zeros", []mutation.Substitution{
		{File: "internal/storage/store/vfs/os.go", Old: "length, err = f.WriteAt(data, offset)", New: "length, err = f.WriteAt(make([]byte, len(data)), offset)"},
		// An early first cut could leave every image too small for direct writes.
		{File: "internal/storage/store/segment.go", Old: "len(runs) == 1 && len(data) >= minWritebackBytes", New: "len(runs) == 1"},
		// A scrub would abort every checkpoint, and the held job would wait for the test's timeout.
		{File: "internal/storage/store/pin.go", Old: "own.scrub(ctx)", New: "error(nil)"},
	}, cutPowerAfterCommit, PromiseOutput, nil},

	{"drop in-flight bytes", []mutation.Substitution{
		{File: "internal/runtime/vnet/capture.go", Old: "counters.CapturedBytes = uint64(len(saved.Inbound))", New: "counters.CapturedBytes, saved.Inbound = uint64(len(saved.Inbound)), nil"},
	}, func(i *injection) {
		for step := firstGate + gateInterval; step <= firstGate+3*gateInterval; step += gateInterval {
			// After a failure the job hangs, and further requests would only wait for their timeouts.
			if !i.requestOperation(OperationCheckpoint) || !i.requestOperation(OperationRestart) {
				return
			}
			i.openGatesBefore(step)
			if !i.waitForJob(func() bool { return i.hasCompletedStep(step - 1) }) {
				return
			}
		}
	}, PromiseOutput, nil},

	{"forget dirty pages on abort", []mutation.Substitution{
		{File: "internal/runtime/vm/memory/snapshot.go", Old: "Discard() { s.finish(false) }", New: "Discard() { s.finish(true) }"},
	}, func(i *injection) {
		i.commitCheckpoint()
		i.runToGate(100)
		i.abortSaveOn(i.getLastRankHost())
		i.commitCheckpoint()
		i.requestOperation(OperationRestart)
	}, PromiseOutput, (*cluster).separateScratchFromStores},

	{"no hold", []mutation.Substitution{
		{File: "internal/protocol/guard/hold.go", Old: "return c.interval - reserve - c.GetWorkAtRisk(now)", New: "return c.interval - reserve"},
		{File: "internal/protocol/guard/hold.go", Old: "if !c.IsRunning() || c.interval == math.MaxInt64 {", New: "if true {"},
	}, func(i *injection) {
		i.managers[0].kill()
		i.managers[1].kill()
		// These steps take twice the interval.
		i.openGatesBefore(firstGate + 170)
		i.waitForJob(func() bool { return i.hasCompletedStep(firstGate+169) || i.isHeld() })
		i.getLastRankHost().kill()
		i.waitForNodes()
	}, PromiseLostWork, func(c *cluster) { c.shapes[0].Interval = scenarioShape.Interval }},

	{"job directory not rolled back", []mutation.Substitution{
		{File: "internal/host/worker/cut.go", Old: `"slices"`, New: `"os"; "slices"; "time"`},
		{File: "internal/host/worker/cut.go", Old: `saver.startSharedImage("job directory",`, New: `j.shared.directoryImages.discard()
			for path := os.Getenv("` + sharedDirectoryVariable + `") + "/` + snapshotDelayName + `"; ; time.Sleep(10 * time.Millisecond) {
				if _, err := os.Stat(path); err != nil { break }
			}
			j.shared.directoryImages.snapshot, _ = j.shared.files.Snapshot()
			saver.startSharedImage("job directory",`},
	}, restartAfterStepsDuringSave, PromiseOutput, nil},

	{"replayed output printed twice", []mutation.Substitution{
		{File: "internal/storage/joblog/printer.go", Old: "data, hasDiverged := p.streams[key].skipReplayed(data, reportRevision)", New: "data, hasDiverged, _ := data, false, reportRevision"},
	}, restartAfterMoreSteps, PromiseOutput, nil},

	{"restart from the input", []mutation.Substitution{
		{File: "internal/host/worker/start.go", Old: "if len(description.Checkpoint.GetRanks()) == 0 {", New: "if true {"},
		{File: "internal/host/worker/shared.go", Old: "description.Checkpoint.GetLogs(); saved != nil", New: "description.Checkpoint.GetLogs(); false"},
	}, restartAfterMoreSteps, PromiseSaved, nil},

	{"huge page moved in part", []mutation.Substitution{
		{File: "internal/runtime/vm/restore_huge_pages.go", Old: "source+offset, part.Length,", New: "source+offset, part.Length/2,"},
		// A move that fails, or that the kernel or its huge page mode rules out, would otherwise be loaded again correctly.
		{File: "internal/runtime/vm/restore_huge_pages.go", Old: "move.GetError() != nil", New: "move == nil"},
		{File: "internal/runtime/vm/restore_huge_pages.go", Old: "handshake.GetError() != nil || advice.GetError() != nil", New: "handshake == advice"},
		{File: "internal/runtime/vm/memory/huge_page_area.go", Old: "len(full) == 0 || !probeScanFeatures().hasScan || !canUseHugePages()", New: "len(full) == 0"},
	}, restartAfterMoreSteps, PromiseOutput, nil},

	{"one slot too many", []mutation.Substitution{
		{File: "internal/app/daemon/agent.go", Old: "int(a.ReservedCPUCount),\n", New: "int(a.ReservedCPUCount) + 1,\n"},
	}, func(*injection) {}, PromiseCapacity, nil},

	{"restart after a short pause", []mutation.Substitution{
		{File: "internal/control/coordinator/liveness.go", Old: "c.updateOutage()", New: `for host, state := range c.hosts {
			if c.detector.uptime-state.reportUptime > 600*time.Millisecond {
				c.reportBrokenLinks("host "+host+" did not answer", host, c.job.Coordinator, []string{host})
				return
			}
		}`},
	}, func(i *injection) {
		_, job := i.pickRunningJob()
		victim := i.getNode(slices.DeleteFunc(ListJobHosts(job), func(host string) bool { return host == job.Coordinator })[0])
		outageCount, endTime := i.logs.countEvents(gangpb.EventOutageStarted), time.Now().Add(2500*time.Millisecond)
		victim.setFrozen(true)
		defer victim.setFrozen(false)
		i.waitForJob(func() bool {
			current := i.getScenarioJob()
			return current.GetState() != job.State || current.GetIncarnation() != job.Incarnation ||
				i.logs.countEvents(gangpb.EventOutageStarted) > outageCount && time.Now().After(endTime)
		})
	}, PromiseIsolation, nil},
}

// commitCheckpoint returns once the cluster has confirmed a checkpoint, or the job has ended. A broken build may notice
// its own damage and abort a cut, after which a fault would find no checkpoint to expose.
func (i *injection) commitCheckpoint() {
	requireSuccess(i.t, waitUntil("a confirmed checkpoint", func() bool { return i.getScenarioJob() == nil || i.requestOperation(OperationCheckpoint) }))
}

// waitForJob reports whether condition came true before the scenario's job ended, and within waitTimeout.
// After that timeout the job counts as hung, which the checker reports.
func (i *injection) waitForJob(condition func() bool) (isTrue bool) {
	if !pollUntil(waitTimeout, func() bool { isTrue = condition(); return isTrue || i.getScenarioJob() == nil }) {
		i.hasHungJob = true
	}
	return isTrue
}

// isHeld requires both a reported hold and 4 s without a step, because that hold may have ended.
func (i *injection) isHeld() bool {
	_, stepTime := i.getLastStep(scenarioJob)
	return i.logs.countEvents(gangpb.EventJobHeld) > 0 && i.history.GetTime()-max(i.record.Time, stepTime) > 4*time.Second
}

// abortSaveOn keeps the disk of victim full until a requested cut has been aborted.
func (i *injection) abortSaveOn(victim *node) {
	var isAborted atomic.Bool
	i.logs.setTrigger(func(record logRecord) { isAborted.CompareAndSwap(false, record.Event == gangpb.EventCheckpointAborted) })
	defer i.logs.setTrigger(nil)
	defer fillDisk(victim)()
	i.tasks.Go(func() { i.requestOperation(OperationCheckpoint) })
	requireSuccess(i.t, waitUntil("an aborted cut", isAborted.Load))
}

func cutPowerAfterCommit(i *injection) {
	i.commitCheckpoint()
	i.cutClusterPower()
}

// restartAfterMoreSteps keeps all gates closed until the observers have seen the step at which each rank resumes.
func restartAfterMoreSteps(i *injection) {
	i.runToGate(100)
	i.commitCheckpoint()
	i.runToGate(180)
	i.closeGates()
	expectedCount := i.observedRankCount.Load() + int64(scenarioShape.RankCount)
	if i.requestOperation(OperationRestart) {
		i.waitForJob(func() bool { return i.observedRankCount.Load() >= expectedCount })
	}
}

// restartAfterStepsDuringSave lets the ranks make at least 20 steps after the freeze of a cut, and restarts them from it.
func restartAfterStepsDuringSave(i *injection) {
	const lastGateBeforeCut, lastGate = firstGate + 20, firstGate + 40
	// This checkpoint replaces the early one of the schedule.
	i.commitCheckpoint()
	requireSuccess(i.t, os.WriteFile(getSharedPath(snapshotDelayName), nil, 0o644))
	defer os.Remove(getSharedPath(snapshotDelayName))
	var isSaving atomic.Bool
	i.logs.setTrigger(func(record logRecord) { isSaving.CompareAndSwap(false, strings.HasSuffix(record.Step, "Save")) })
	defer i.logs.setTrigger(nil)
	i.openGatesBefore(lastGateBeforeCut)
	isCommitted := make(chan bool, 1)
	i.tasks.Go(func() { isCommitted <- i.requestOperation(OperationCheckpoint) })
	requireSuccess(i.t, waitUntil("the save", isSaving.Load))
	i.runToGate(lastGate)
	requireSuccess(i.t, os.Remove(getSharedPath(snapshotDelayName)))
	if !<-isCommitted {
		i.commitCheckpoint()
	}
	i.requestOperation(OperationRestart)
}

// TestBrokenBuilds shows that the checks can fail: each scenario must pass with the unmodified
// executable, and break its promise with the defect.
func TestBrokenBuilds(t *testing.T) {
	if !*brokenFlag {
		t.Skip("select with -broken")
	}
	gangPath := getGangPath(t)
	for _, d := range defects {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			t.Run("unmodified", func(t *testing.T) {
				requireNoViolations(t, d.runScenario(t, gangPath))
			})
			t.Run("broken", func(t *testing.T) {
				report := d.runScenario(t, d.prepareExecutable(t))
				index := slices.IndexFunc(report.Violations, func(v Violation) bool { return v.Promise == d.promise })
				if index < 0 {
					t.Fatalf("the violations are %v, expected one of %s", report.Violations, d.promise)
				}
				t.Logf("caught: %v", report.Violations[index])
			})
		})
	}
}

// runScenario leaves nothing to the machine's speed: gates hold the job, no periodic cut replaces the one that a
// fault needs, and no host is evicted for being slow.
func (d defect) runScenario(t *testing.T, gangPath string) *Report {
	custom := getDefaultSettings()
	custom.evictionTimeout, custom.commitsOnlyAtSync = liveness.DefaultEvictionTimeout, true
	c := startCustomCluster(t, gangPath, 1, []Shape{scenarioShape}, custom)
	c.shapes[0].Interval = time.Hour
	c.addGates(firstGate)
	if d.prepare != nil {
		d.prepare(c)
	}
	report, _ := c.runScenario(func(i *injection) {
		i.runToGate(firstGate)
		d.inject(i)
		i.openGatesBefore(scenarioShape.StepCount + 1)
	})
	return report
}

func (d defect) getPath(directory string) string {
	return filepath.Join(directory, "broken", strings.ReplaceAll(d.name, " ", "-"))
}

func (d defect) build(t *testing.T, path string) {
	overlayPath, err := mutation.WriteOverlay(t.TempDir(), d.substitutions)
	requireSuccess(t, err)
	requireSuccess(t, buildCommand("cmd/gang", path, "-overlay", overlayPath, "-ldflags=-s -w"))
}

// prepareExecutable returns the path of an executable with the defect.
func (d defect) prepareExecutable(t *testing.T) string {
	path, err := filepath.Abs(d.getPath(cmp.Or(*preparedFlag, t.TempDir())))
	requireSuccess(t, err)
	if *preparedFlag == "" {
		d.build(t, path)
	}
	return path
}

// TestDefectsMatchTheSource finds a substitution that the code has outgrown, without building it.
func TestDefectsMatchTheSource(t *testing.T) {
	if *preparedFlag != "" {
		t.Skip("needs the source")
	}
	for _, d := range defects {
		if _, err := mutation.WriteOverlay(t.TempDir(), d.substitutions); err != nil {
			t.Errorf("%s: %v", d.name, err)
		}
	}
}
