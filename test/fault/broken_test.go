package fault

import (
	"cmp"
	"flag"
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

// firstGate is the step in which a job waits for its fault.
const firstGate = 30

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
		{File: "internal/host/worker/saver.go", Old: "if replicaStoreID, err = image.Replicate(", New: "if generation.Incarnation > 0 { return nil }; if replicaStoreID, err = image.Replicate("},
		{File: "internal/host/worker/saver.go", Old: "StoreId: replicaStoreID}},", New: "StoreId: replicaStoreID}}[:1+min(len(replicaStoreID), 1)],"},
		{File: "internal/control/leader/commit.go", Old: "if len($hosts) < s.countRequiredCopies(", New: "if len($hosts) < 1 && 0 < s.countRequiredCopies("},
		{File: "internal/app/agent/agent_service.go", Old: "func (s *agentService) CopyImage(", New: "func (s *agentService) UnusedCopyImage("},
	}, func(i *injection) {
		i.commitCheckpoint()
		i.replaceDisk(i.getLastRankHost())
	}, PromiseSaved, nil},

	{"commit without fsync", []mutation.Substitution{
		{File: "internal/storage/store/vfs/os.go", Old: "unix.Fdatasync(f.descriptor)", New: "nil"},
		{File: "internal/storage/store/vfs/os.go", Old: "return directory.Sync()", New: "return nil"},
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
			if !i.isAdvancingTo(step - 1) {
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
		i.isAdvancingTo(firstGate + 169)
		i.getLastRankHost().kill()
		i.waitForNodes()
	}, PromiseLostWork, func(c *cluster) { c.shapes[0].Interval = scenarioShape.Interval }},

	{"job directory not rolled back", []mutation.Substitution{
		{File: "internal/host/worker/cut.go", Old: `"slices"`, New: `"slices"; "time"`},
		{File: "internal/host/worker/cut.go", Old: `saver.startSharedImage("job directory",`, New: `j.shared.directoryImages.discard()
			// Each step adds about 100 bytes to the log.
			for size, end := j.shared.log.GetSize()+2000, time.Now().Add(3*time.Second); !j.stopped && j.shared.log.GetSize() < size && time.Now().Before(end); {
				time.Sleep(10 * time.Millisecond)
			}
			j.shared.directoryImages.snapshot, _ = j.shared.files.Snapshot()
			saver.startSharedImage("job directory",`},
	}, func(i *injection) {
		// The first checkpoint replaces the early one of the schedule. The ranks run during the save of the second.
		i.commitCheckpoint()
		i.openGatesBefore(scenarioShape.StepCount)
		i.commitCheckpoint()
		i.requestOperation(OperationRestart)
	}, PromiseOutput, nil},

	{"replayed output printed twice", []mutation.Substitution{
		{File: "internal/storage/joblog/printer.go", Old: "data, hasDiverged := p.streams[key].skipReplayed(data, reportRevision)", New: "data, hasDiverged, _ := data, false, reportRevision"},
	}, restartAfterMoreSteps, PromiseOutput, nil},

	{"restart from the input", []mutation.Substitution{
		{File: "internal/host/worker/start.go", Old: "if len(description.Checkpoint.GetRanks()) == 0 {", New: "if true {"},
		{File: "internal/host/worker/shared.go", Old: "description.Checkpoint.GetLogs(); saved != nil", New: "description.Checkpoint.GetLogs(); false"},
	}, restartAfterMoreSteps, PromiseSaved, nil},

	{"huge page moved in part", []mutation.Substitution{
		{File: "internal/runtime/vm/restore_huge_pages.go", Old: "source+offset, part.Length,", New: "source+offset, part.Length/2,"},
	}, restartAfterMoreSteps, PromiseOutput, nil},

	{"one slot too many", []mutation.Substitution{
		{File: "internal/app/daemon/agent.go", Old: "int(a.ReservedCPUCount),\n", New: "int(a.ReservedCPUCount) + 1,\n"},
	}, func(*injection) {}, PromiseCapacity, nil},

	{"restart after a short pause", []mutation.Substitution{
		{File: "internal/control/coordinator/liveness.go", Old: "if c.waitsOutSilence() {\n\t\tc.updateOutage()", New: "if false {\n\t\tc.updateOutage()"},
		{File: "internal/control/coordinator/liveness.go", Old: "c.listSilentHosts($timeouts.Failure); len", New: "c.listSilentHosts(600*time.Millisecond); len"},
	}, func(i *injection) {
		job := i.getScenarioJob()
		victim := i.getNode(slices.DeleteFunc(ListJobHosts(job), func(host string) bool { return host == job.Coordinator })[0])
		victim.setFrozen(true)
		defer victim.setFrozen(false)
		pollUntil(2500*time.Millisecond, func() bool { return i.getScenarioJob().GetState() != job.State })
	}, PromiseIsolation, nil},
}

// commitCheckpoint returns once the cluster has confirmed a checkpoint, or the job has ended. A broken build may notice
// its own damage and abort a cut, after which a fault would find no checkpoint to expose.
func (i *injection) commitCheckpoint() {
	requireSuccess(i.t, waitUntil("a confirmed checkpoint", func() bool { return i.getScenarioJob() == nil || i.requestOperation(OperationCheckpoint) }))
}

// isAdvancingTo returns true once the job has completed step, and false once it has stood still for stallTimeout.
func (i *injection) isAdvancingTo(step int) (isReached bool) {
	const stallTimeout = 4 * time.Second
	startTime := i.history.GetTime()
	pollUntil(waitTimeout, func() bool {
		current, stepTime := i.getLastStep(scenarioJob)
		isReached = current >= step
		return isReached || i.history.GetTime()-max(startTime, stepTime) > stallTimeout
	})
	return isReached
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

// restartAfterMoreSteps leaves an observer 2 s to see that the job has gone back behind either gate.
func restartAfterMoreSteps(i *injection) {
	i.runToGate(100)
	i.commitCheckpoint()
	i.runToGate(180)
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
	c := startClusterWithWait(t, gangPath, 1, []Shape{scenarioShape}, liveness.DefaultEvictionTimeout)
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
