package fault

import (
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

var auditFlag = flag.Duration("audit", 0, "`duration` for which each round of TestAudit begins faults")

// auditPositionCount exceeds the faults of a round, so that no two seeds share any.
const auditPositionCount = 1000

// auditRound is a load that the campaign lacks, with the cluster and the faults for it.
type auditRound struct {
	name     string
	settings settings
	shapes   []Shape
	kinds    []faultKind
	// maxOperationGap is Workload.MaxOperationGap.
	maxOperationGap time.Duration
}

// largeSettings have hosts whose staging memory takes a rank's changes, and hosts that need a presave.
var largeSettings = settings{
	hostCount: 4, slotCount: 1, reservedMemory: "2560MiB", stagingMemories: []string{"1280MiB", "32MiB"},
	diskBytes: 12 << 30, maxStoreBytes: 9 << 30, evictionTimeout: liveness.DefaultTimeout,
}

// wideSettings spread a job over so many hosts that its coordinator gets one without ranks.
var wideSettings = settings{
	hostCount: 20, slotCount: 6, reservedMemory: "1GiB", stagingMemories: []string{"32MiB"},
	diskBytes: 2 << 30, maxStoreBytes: 1 << 30, evictionTimeout: liveness.DefaultTimeout,
}

var scriptShapes = []Shape{
	{RankCount: 3, Seed: 41, StepCount: 320, StepDuration: 25 * time.Millisecond, Interval: 3 * time.Second, Launch: LaunchSbatch},
	{RankCount: 2, Seed: 42, StepCount: 240, StepDuration: 25 * time.Millisecond, Interval: 20 * time.Second, Launch: LaunchPublishingScript},
	{RankCount: 2, Seed: 43, StepCount: 200, StepDuration: 40 * time.Millisecond, Interval: 2 * time.Second, Launch: LaunchScript},
	{RankCount: 1, Seed: 44, StepCount: 320, StepDuration: 25 * time.Millisecond, Interval: time.Hour, Launch: LaunchBatchScript},
}

var batchShapes = []Shape{
	CampaignShapes[0],
	{RankCount: 1, Seed: 51, StepCount: 500, StepDuration: 25 * time.Millisecond, Interval: time.Hour, Launch: LaunchBatch, HasLargeFiles: true},
	{RankCount: 1, Seed: 52, StepCount: 200, StepDuration: 25 * time.Millisecond, Interval: time.Hour, Launch: LaunchBatch, MemoryMiB: 48, ChangingPercent: 50},
	{RankCount: 1, Seed: 53, StepCount: 40, StepDuration: 25 * time.Millisecond, Interval: time.Hour, Launch: LaunchBatch},
}

func listAuditRounds() []auditRound {
	largeKinds := slices.Concat(listLongStepKinds(), selectKinds("^(host power loss|second crash.*|agent stop|suspension)$"), grayFaultKinds[2:])
	// The checkpoints of a script also hold a shell and the servers of its slots.
	scriptSettings := getDefaultSettings()
	scriptSettings.maxStoreBytes = 512 << 20
	waitingSettings, rackSettings, limitSettings := scriptSettings, scriptSettings, scriptSettings
	limitSettings.limit = Resources{Reserved: 6, Batch: 2}
	rackSettings.hasRacks = true
	waitingSettings.evictionTimeout = 8 * time.Second
	defaultTimeoutSettings := getDefaultSettings()
	defaultTimeoutSettings.evictionTimeout = liveness.DefaultEvictionTimeout
	return []auditRound{
		{"changing memory", largeSettings, []Shape{
			{RankCount: 2, Seed: 31, StepCount: 480, StepDuration: 50 * time.Millisecond, Interval: 20 * time.Second, MemoryMiB: 1280, ChangingPercent: 90},
		}, largeKinds, 30 * time.Second},
		{"stable memory", largeSettings, []Shape{
			{RankCount: 2, Seed: 32, StepCount: 480, StepDuration: 50 * time.Millisecond, Interval: 20 * time.Second, MemoryMiB: 2048, ChangingPercent: 25},
		}, largeKinds, 30 * time.Second},
		{"wide", wideSettings, []Shape{
			{RankCount: 102, Seed: 33, StepCount: 220, StepDuration: 100 * time.Millisecond, Interval: 20 * time.Second},
		}, faultKinds, 15 * time.Second},
		{"scripts", scriptSettings, scriptShapes, slices.Concat(faultKinds, selectKinds("cancellation|suspension")), 0},
		{"scripts with outages", waitingSettings, scriptShapes, slices.Concat(selectKinds(recoveryKindPattern), briefOutageKinds), 0},
		{"batch", scriptSettings, batchShapes, faultKinds, 0},
		{"maintenance", rackSettings, maintenanceShapes, selectKinds("^(agent crash|host power loss|leader .*|rack .*|agent stop|suspension|cancellation.*|preemption)$"), 0},
		{"limits and managers", limitSettings, slices.Concat(CampaignShapes[1:], batchShapes), selectKinds("leader|manager |quorum|power loss|^agent crash$|suspension|preemption"), 0},
		{"campaign", getDefaultSettings(), CampaignShapes, faultKinds, 0},
		{"campaign with default timeouts", defaultTimeoutSettings, CampaignShapes, slices.Concat(faultKinds, grayFaultKinds), 0},
	}
}

// briefOutageKinds end at a random time, before or after the jobs' wait.
var briefOutageKinds = []faultKind{
	{"brief partition", 3, false, func(i *injection) {
		defer i.isolateNode(i.pickVictim())()
		i.sleepUpTo(6 * time.Second)
	}},
	{"brief outage of the network", 1, false, func(i *injection) {
		defer i.dropPackets(formatDropRule(i.listNodes(), i.listNodes(), ""))()
		i.allowRestartsOn(i.hosts...)
		i.sleepUpTo(6 * time.Second)
	}},
}

func selectKinds(pattern string) []faultKind {
	return slices.DeleteFunc(slices.Concat(faultKinds, maintenanceKinds), func(kind faultKind) bool { return !regexp.MustCompile(pattern).MatchString(kind.name) })
}

// TestAudit injects faults under large ranks, a wide job, job scripts and batch jobs. Its rounds are limited by
// time instead of a number of faults.
func TestAudit(t *testing.T) {
	if *auditFlag == 0 {
		t.Skip("select with -audit")
	}
	gangPath := getGangPath(t)
	// Clients keep the addresses of added managers there.
	requireSuccess(t, os.Setenv("XDG_STATE_HOME", getSharedPath("state")))
	addReport := collectReports(t)
	for index, round := range listAuditRounds() {
		t.Run(round.name, func(t *testing.T) {
			t.Parallel()
			seed := *seedFlag + uint64(index)
			c := startCustomCluster(t, gangPath, seed, round.shapes, round.settings)
			c.faultKinds, c.workload.MaxOperationGap = round.kinds, round.maxOperationGap
			addReport(t, c.runAuditRound(seed))
		})
	}
}

func (c *cluster) runAuditRound(seed uint64) *Report {
	stop := c.startLoad(c.shapes, rand.New(rand.NewPCG(seed, 1)))
	stopRequeueing := func() {}
	if slices.ContainsFunc(c.shapes, Shape.isScript) {
		stopRequeueing = c.startRequeueingJobs()
	}
	for index, deadline := 0, time.Now().Add(*auditFlag); time.Now().Before(deadline); index++ {
		// Faults follow each other faster than a large job commits, so it would otherwise always restart from its input.
		if _, job := c.pickRunningJob(); index%3 == 0 || job.Checkpoint.GetId() == 0 {
			c.requireOperation(OperationCheckpoint)
		}
		c.injectPlannedFault(int(seed)*auditPositionCount + index)
	}
	stopRequeueing()
	return stop()
}
