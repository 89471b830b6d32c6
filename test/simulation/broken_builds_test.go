package simulation

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mutation"
)

var runsBrokenBuilds = flag.Bool("broken-builds", false, "check that the schedules catch each deliberately broken build")

const (
	leaderDirectory      = "internal/control/leader/"
	coordinatorDirectory = "internal/control/coordinator/"
	guardDirectory       = "internal/protocol/guard/"
	sequencerDirectory   = "internal/host/worker/sequencer/"
)

type brokenBuild struct {
	name string
	// violation is a regular expression for the check that must catch the build.
	violation     string
	substitutions []mutation.Substitution
}

var brokenBuilds = []brokenBuild{
	{"commit with one replica", "P1: .* fewer than two hosts", []mutation.Substitution{
		{File: leaderDirectory + "commit.go", Old: "if len($hosts) < s.countRequiredCopies(", New: "if len($hosts) < 1 && 0 < s.countRequiredCopies("},
		{File: coordinatorDirectory + "save.go", Old: "checkpoint.Ranks[image.Rank] = image.Image",
			New: "checkpoint.Ranks[image.Rank], image.Image.Holders = image.Image, image.Image.Holders[:1]"},
	}},
	{"commit to a wiped store", "P1: .* wiped store", []mutation.Substitution{
		{File: leaderDirectory + "commit.go", Old: "if !s.isCurrentStore(holder) {", New: "if false {"},
	}},
	{"skip incarnation fencing", "P1: .* that is over", []mutation.Substitution{
		{File: leaderDirectory + "job.go", Old: " || j.GetIncarnation() != incarnation.GetIncarnation()", New: ""},
		{File: leaderDirectory + "commit.go", Old: "generation.GetIncarnation() != j.GetIncarnation() || ", New: ""},
	}},
	{"skip the operation fence", "(P[123]|result|overlap):", []mutation.Substitution{
		{File: guardDirectory + "fence.go", Old: "if number > f.newestOperation && f.findOperation(number) < 0 {", New: "if f.findOperation(number) < 0 {"},
		{File: guardDirectory + "fence.go", Old: "case command.Sequence <= f.open[index].sequence:", New: "case false:"},
	}},
	{"release pins before the commit", "P1: .* does not pin", []mutation.Substitution{
		{File: leaderDirectory + "retention.go", Old: "= getRetentionFloor(saved)", New: "= &gangpb.Generation{Incarnation: j.GetIncarnation()}"},
	}},
	{"never release pins", "liveness: .* superseded", []mutation.Substitution{
		{File: leaderDirectory + "retention.go", Old: "= getRetentionFloor(saved)", New: "= nil"},
	}},
	{"never repair", "liveness: .* one copy", []mutation.Substitution{
		{File: leaderDirectory + "core.go", Old: "c.repair.repairImages()", New: ""},
	}},
	{"no hold", "P2:", []mutation.Substitution{
		{File: guardDirectory + "hold.go", Old: "return c.interval - reserve - c.GetWorkAtRisk(now)", New: "return c.interval - reserve"},
	}},
	{"count the hold from the commit", "P2:", []mutation.Substitution{
		{File: guardDirectory + "hold.go", Old: "= c.cutRunTime, 0, 0", New: "= -1, 0, 0"},
		{File: guardDirectory + "hold.go", Old: "return c.getRunTime(now) - c.savedRunTime",
			New: "if c.savedRunTime < 0 { c.savedRunTime = c.getRunTime(now) }; return c.getRunTime(now) - c.savedRunTime"},
	}},
	{"forget the work at risk of a migrated rank", "P2:", []mutation.Substitution{
		{File: guardDirectory + "hold.go", Old: "c.savedRunTime = min(c.savedRunTime, c.getRunTime(now)-sinceSaved)", New: "_ = sinceSaved"},
	}},
	{"forget the work of a migrated rank since the cut that is being saved", "P2:", []mutation.Substitution{
		{File: guardDirectory + "hold.go", Old: "c.cutRunTime = min(c.cutRunTime, c.getRunTime(now)-arriving.GetSincePendingCut().AsDuration())", New: ""},
	}},
	{"pre-copy during a cut's pause", "overlap: ScanMemory", []mutation.Substitution{
		{File: sequencerDirectory + "action.go", Old: `{"ScanMemory", usesRanks}`, New: `{"ScanMemory", usesOwnState}`},
	}},
	{"cut before the previous save has stopped", "overlap: BeginCapture", []mutation.Substitution{
		{File: sequencerDirectory + "task.go", Old: " || slices.ContainsFunc(s.operations, (*operation).isOver)", New: ""},
	}},
	{"cut with a plan from before a migration", "P1: .* fewer than two hosts", []mutation.Substitution{
		{File: coordinatorDirectory + "cut.go", Old: "case c.isSwitchingOver() || c.placementOperation != t.placementOperation:", New: "case c.isSwitchingOver():"},
		{File: leaderDirectory + "commit.go", Old: "if slices.Index(hosts, holder.GetHost()) != index {", New: "if slices.Index(hosts, holder.GetHost()) > index {"},
	}},
	{"cut during a switchover", "liveness", []mutation.Substitution{
		{File: coordinatorDirectory + "cut.go", Old: "case c.isSwitchingOver() || c.placementOperation != t.placementOperation:", New: "case c.placementOperation != t.placementOperation:"},
	}},
	{"resume the source after a committed migration", "P3: .* runs on", []mutation.Substitution{
		{File: coordinatorDirectory + "migration.go", Old: "case m.phase >= migrationPlacing:", New: "case false:"},
	}},
	{"skip the counter check", "P3:", []mutation.Substitution{
		{File: coordinatorDirectory + "cut.go", Old: "err := streamcheck.VerifyResults(captured)", New: "err := streamcheck.VerifyResults(captured[:0])"},
	}},
	{"admit onto migration destinations", "P4:", []mutation.Substitution{
		{File: leaderDirectory + "job.go", Old: "charge(destination, 1)", New: "charge(destination, 0)"},
	}},
	{"attribute a peer's crash to the program", "result: .* lost its peer", []mutation.Substitution{
		{File: coordinatorDirectory + "stop.go", Old: "c.restartAfter(cause)",
			New: "if c.ending.result.Cause.GetKind() == gangpb.CauseRankFailed { c.endWithoutSaving(c.ending.result) } else { c.restartAfter(cause) }"},
	}},
}

// brokenWaits are each caught by the scenarios that testPattern selects.
var brokenWaits = []struct {
	testPattern string
	build       brokenBuild
}{
	{"OutageCostsOnly", brokenBuild{"evict at the failure timeout", "needless rollback", []mutation.Substitution{
		{File: leaderDirectory + "eviction.go", Old: "deadline := stoppedAt + wait", New: "deadline := stoppedAt + min(wait, limits.Min)"},
	}}},
	{"WaitEquals", brokenBuild{"never evict", ".* passed without a recovery", []mutation.Substitution{
		{File: leaderDirectory + "core.go", Old: "c.evictSilentHosts()", New: ""},
	}}},
	{"WithoutSpareSlots", brokenBuild{"evict although the restart cannot be placed", "needless rollback", []mutation.Substitution{
		{File: leaderDirectory + "eviction.go", Old: "err := j.wait.standby.err; err != nil {", New: "err := j.wait.standby.err; err != nil && false {"},
	}}},
	{"NoFaultOfTheManagers/managers_from_a_peer", brokenBuild{"evict a host that its coordinator hears", "needless rollback|.* passed without a step", []mutation.Substitution{
		{File: leaderDirectory + "eviction.go", Old: "case hasProgress && coordinator.isLive():", New: "case false:"},
		{File: leaderDirectory + "eviction.go", Old: "if hasProgress {", New: "if hasProgress && false {"},
		{File: leaderDirectory + "indirect_probe.go", Old: "h.liveness.probedAt = c.uptime", New: ""},
	}}},
	{"NoFaultOfTheManagers", brokenBuild{"evict a coordinator that its job reaches", "needless rollback|.* passed without a step", []mutation.Substitution{
		{File: leaderDirectory + "indirect_probe.go", Old: "h.liveness.probedAt = c.uptime", New: ""},
	}}},
	{"CoordinatorPauses", brokenBuild{"let the survivors run", "wait: a rank runs", []mutation.Substitution{
		{File: coordinatorDirectory + "outage.go", Old: "isPaused := c.isInOutage()", New: "isPaused := false"},
	}}},
	{"RanksPause", brokenBuild{"let the ranks of a silent host run", "wait: a rank runs", []mutation.Substitution{
		{File: sequencerDirectory + "hold.go", Old: "= lacksPeer, lacksPeer", New: "= lacksPeer, false"},
	}}},
	{"OutageCostsOnly", brokenBuild{"never resume the survivors", ".* passed without a step", []mutation.Substitution{
		{File: coordinatorDirectory + "outage.go", Old: "sent.isPaused != isPaused ||", New: "isPaused && !sent.isPaused ||"},
	}}},
	{"SpareSlotIsReserved", brokenBuild{"admit onto spare slots", "standby: a new job|P4:", []mutation.Substitution{
		{File: leaderDirectory + "host.go", Old: "h.used.Add(h.spare, 1)", New: "h.used"},
	}}},
	{"MustRestartTakes", brokenBuild{"keep spare slots that a restart has taken", "P4:", []mutation.Substitution{
		{File: leaderDirectory + "standby.go", Old: "if hasFreeSlots(unheld,", New: "if len(waiting) > 0 || hasFreeSlots(unheld,"},
	}}},
	{"FindsItsImages", brokenBuild{"fetch nothing during the wait", "standby: .* has not fetched", []mutation.Substitution{
		{File: leaderDirectory + "standby.go", Old: "if planned == nil ||", New: "if planned == nil || len(planned) > 0 ||"},
	}}},
	{"SchedulesWithLimits", brokenBuild{"charge no time between terms", "usage: .* is off", []mutation.Substitution{
		{File: leaderDirectory + "job.go", Old: "if record.GetUsage() != nil {", New: "if false {"},
	}}},
	{"SchedulesWithLimits", brokenBuild{"forget the limits at a failover", "limits: .* starts with", []mutation.Substitution{
		{File: leaderDirectory + "core.go", Old: "newLimitTable(snapshot.GetLimits())", New: "newLimitTable(nil)"},
	}}},
	{"RepairDoesNotWait", brokenBuild{"repair only after the eviction", ".* passed without two copies", []mutation.Substitution{
		{File: leaderDirectory + "repair.go", Old: "(!h.isAbsent() || r.core", New: "(!h.isDown() || r.core"},
	}}},
}

func TestBrokenBuildsAreCaught(t *testing.T) {
	checkBrokenBuilds(t, brokenBuilds, "-run", "TestSchedules$", "-schedules", "20000")
	for _, wait := range brokenWaits {
		checkBrokenBuilds(t, []brokenBuild{wait.build}, "-run", wait.testPattern)
	}
}

// checkBrokenBuilds runs the tests that testArguments select.
func checkBrokenBuilds(t *testing.T, builds []brokenBuild, testArguments ...string) {
	for _, build := range builds {
		t.Run(build.name, func(t *testing.T) {
			overlayPath, err := mutation.WriteOverlay(t.TempDir(), build.substitutions)
			if err != nil {
				t.Fatal(err)
			}
			if !*runsBrokenBuilds {
				t.Skip("the defect matches the source; compiling it needs -broken-builds")
			}
			// The expected outcome is a failure, so only the output matters.
			output, _ := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-overlay", overlayPath, "."}, testArguments...)...).CombinedOutput()
			caught := regexp.MustCompile(`seed \d+: (` + build.violation + `).*`).Find(output)
			if caught == nil {
				t.Fatalf("no violation matches %q:\n%s", build.violation, output)
			}
			t.Logf("%s", caught)
		})
	}
}
