package fault

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var brokenFlag = flag.Bool("broken", false, "run TestBrokenBuilds, which builds gang once for each defect")

// substitution replaces text, which must occur once, in a source file.
type substitution struct{ path, text, replacement string }

// defect is a deliberate bug, with a fault that exposes it and the promise that it breaks.
type defect struct {
	name          string
	substitutions []substitution
	inject        func(*injection)
	promise       Promise
}

var defects = []defect{
	{"commit with one replica", []substitution{
		{"internal/worker/cut.go", "images.writeSnapshot(ctx, address)", `images.writeSnapshot(ctx, "")`},
		{"internal/worker/cut.go", "if replicaStoreID, err = image.Replicate(", "if generation.Incarnation > 0 { return nil }; if replicaStoreID, err = image.Replicate("},
		{"internal/worker/cut.go", "StoreId: replicaStoreID}},", "StoreId: replicaStoreID}}[:1+min(len(replicaStoreID), 1)],"},
		{"internal/manager/leader/commit.go", "len(hosts) < requiredCopyCount", "len(hosts) < 1"},
		{"internal/agent/agent_service.go", "func (s *agentService) CopyImage(", "func (s *agentService) copyImage("},
	}, func(i *injection) {
		i.requestOperation(OperationCheckpoint)
		i.replaceDisk(i.getLastRankHost())
	}, PromiseOutput},

	{"commit without fsync", []substitution{
		{"internal/store/vfs/os.go", "unix.Fdatasync(f.descriptor)", "nil"},
		{"internal/store/vfs/os.go", "return directory.Sync()", "return nil"},
	}, func(i *injection) {
		i.requestOperation(OperationCheckpoint)
		i.cutPower(i.listNodes()...)
		i.blameHosts(i.hosts...)
	}, PromiseOutput},

	{"drop in-flight bytes", []substitution{
		{"internal/vnet/capture.go", "counters.CapturedBytes = uint64(len(saved.Inbound))", "counters.CapturedBytes, saved.Inbound = uint64(len(saved.Inbound)), nil"},
	}, func(i *injection) {
		for range 3 {
			i.requestOperation(OperationCheckpoint)
			i.requestOperation(OperationRestart)
			time.Sleep(300 * time.Millisecond)
		}
	}, PromiseOutput},

	{"forget dirty pages on abort", []substitution{
		{"internal/vm/memory/snapshot.go", "Discard() { s.finish(false) }", "Discard() { s.finish(true) }"},
	}, func(i *injection) {
		i.requestOperation(OperationCheckpoint)
		i.waitForMoreSteps(10)
		i.requestOperation(OperationCheckpoint)
		release := fillDisk(i.getLastRankHost())
		time.Sleep(2500 * time.Millisecond)
		release()
		i.requestOperation(OperationCheckpoint)
		i.requestOperation(OperationRestart)
	}, PromiseOutput},

	{"no hold", []substitution{
		{"internal/worker/guard/hold.go", "return c.interval - reserve - c.GetWorkAtRisk(now)", "return c.interval - reserve"},
	}, func(i *injection) {
		i.managers[0].kill()
		i.managers[1].kill()
		time.Sleep(4 * time.Second)
		i.getLastRankHost().kill()
	}, PromiseLostWork},

	{"job directory not rolled back", []substitution{
		{"internal/worker/cut.go", "replica := step.Plan.DirectoryReplica", `j.shared.directoryImages.discard()
			time.Sleep(300 * time.Millisecond)
			j.shared.directoryImages.snapshot, _ = j.shared.files.Snapshot()
			replica := step.Plan.DirectoryReplica`},
	}, restartAfterMoreSteps, PromiseOutput},

	{"replayed output printed twice", []substitution{
		{"internal/joblog/printer.go", "stream.replaying = stream.printed != position{}", "stream.replaying = false"},
	}, restartAfterMoreSteps, PromiseOutput},

	{"restart from the input", []substitution{
		{"internal/worker/start.go", "isRestored := len(description.Checkpoint.GetRanks()) > 0", "isRestored := false"},
		{"internal/worker/shared.go", "description.Checkpoint.GetLogs(); saved != nil", "description.Checkpoint.GetLogs(); false"},
	}, restartAfterMoreSteps, PromiseSaved},

	{"one slot too many", []substitution{
		{"internal/daemon/agent.go", "int(a.ReservedCPUCount),\n", "int(a.ReservedCPUCount) + 1,\n"},
	}, func(*injection) {}, PromiseCapacity},

	{"restart after a short pause", []substitution{
		{"internal/coordinator/liveness.go", "silenceTimeout = 3 * time.Second", "silenceTimeout = 600 * time.Millisecond"},
	}, func(i *injection) {
		job := i.getScenarioJob()
		i.pauseBriefly(i.getNode(slices.DeleteFunc(ListJobHosts(job), func(host string) bool { return host == job.Coordinator })[0]))
	}, PromiseIsolation},
}

func restartAfterMoreSteps(i *injection) {
	i.requestOperation(OperationCheckpoint)
	i.waitForMoreSteps(20)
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
				report, _ := runScenario(t, gangPath, scenarioShape, d.inject)
				requireNoViolations(t, report)
			})
			t.Run("broken", func(t *testing.T) {
				report, _ := runScenario(t, buildWithDefect(t, d), scenarioShape, d.inject)
				index := slices.IndexFunc(report.Violations, func(v Violation) bool { return v.Promise == d.promise })
				if index < 0 {
					t.Fatalf("the violations are %v, expected one of %s", report.Violations, d.promise)
				}
				t.Logf("caught: %v", report.Violations[index])
			})
		})
	}
}

// buildWithDefect uses an overlay, so the source tree stays unchanged.
func buildWithDefect(t *testing.T, d defect) string {
	directory := t.TempDir()
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for _, s := range d.substitutions {
		path, err := filepath.Abs(filepath.Join("..", "..", s.path))
		requireSuccess(t, err)
		source, isChanged := overlay.Replace[path]
		if !isChanged {
			source, overlay.Replace[path] = path, filepath.Join(directory, strings.ReplaceAll(s.path, "/", "_"))
		}
		contents, err := os.ReadFile(source)
		requireSuccess(t, err)
		if count := strings.Count(string(contents), s.text); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once", s.path, s.text, count)
		}
		requireSuccess(t, os.WriteFile(overlay.Replace[path], []byte(strings.Replace(string(contents), s.text, s.replacement, 1)), 0o644))
	}
	contents, err := json.Marshal(overlay)
	requireSuccess(t, err)
	overlayPath, gangPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "gang")
	requireSuccess(t, os.WriteFile(overlayPath, contents, 0o644))
	requireSuccess(t, buildGang(gangPath, "-overlay", overlayPath))
	return gangPath
}
