package fault

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

const defaultRoundFaultCount = 18

var (
	seedFlag              = flag.Uint64("seed", 1, "seed of the campaign's first round, from 1; each further round adds 1")
	roundCountFlag        = flag.Int("rounds", 1, "rounds of the campaign, each on a new cluster; -parallel limits how many run at once")
	limitedRoundCountFlag = flag.Int("limited-rounds", 0, "further rounds, in which the hosts' links have -link-rate")
	fileRoundCountFlag    = flag.Int("file-rounds", 1, "further rounds, whose jobs write large and shared files")
	linkRateFlag          = flag.Int("link-rate", 200, "rate of a limited link, in `Mbit/s`")
	roundFaultsFlag       = flag.Int("faults", defaultRoundFaultCount, "faults in each round")
	reportFlag            = flag.String("report", "", "`file` that receives the campaign's report as JSON")
	lightFlag             = flag.Bool("light", false, "run two jobs and no random operations, so that recovery times include nothing else; -kind defaults to the faults of one host or link")
	keepFlag              = flag.Bool("keep", false, "keep the history and logs of a test that passes")
	evictionTimeoutFlag   = flag.Duration("eviction-timeout", liveness.DefaultTimeout, "the managers' setting in the tests that set none; the default turns the wait off, and a released executable needs 1m")
	kindFlag              = flag.String("kind", "", "inject only the kinds of faults that match this `regexp`")
)

// recoveryKindPattern matches the kinds of faults for which the recovery time has a target.
const recoveryKindPattern = `^(agent (crash|pause)|host (pause.*|power loss)|(full|one-way) partition|partition .*)$`

// repetitionTimeout bounds the attempts at one fault or operation. Each job of a round ends many times within it.
const repetitionTimeout = 4 * waitTimeout

// roundOperations follow the faults of a round in turn.
var roundOperations = []string{OperationCheckpoint, OperationMigrate, OperationRestart}

// TestCampaign injects seeded faults into loaded clusters. A seed fixes the sequence of faults, but
// not their timing.
func TestCampaign(t *testing.T) {
	if *seedFlag == 0 {
		t.Fatal("-seed is 0, expected at least 1")
	}
	gangPath := getGangPath(t)
	t.Parallel()
	addReport := collectReports(t)
	for round := range *roundCountFlag + *limitedRoundCountFlag + *fileRoundCountFlag {
		seed, shapes, hasLimitedLinks := *seedFlag+uint64(round), CampaignShapes, round >= *roundCountFlag
		if round >= *roundCountFlag+*limitedRoundCountFlag {
			shapes, hasLimitedLinks = FileShapes, false
		}
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, gangPath, seed, shapes)
			if hasLimitedLinks {
				c.limitLinks()
			}
			addReport(t, c.runRound(seed, *roundFaultsFlag))
		})
	}
}

// collectReports logs the sum of the rounds' reports at the end of t. addReport fails a round that has violations.
func collectReports(t *testing.T) (addReport func(*testing.T, *Report)) {
	var mu sync.Mutex
	total := Check(nil)
	t.Cleanup(func() {
		t.Logf("all rounds:\n%v", total)
		if *reportFlag != "" {
			contents, err := json.Marshal(total)
			requireSuccess(t, errors.Join(err, os.WriteFile(*reportFlag, contents, 0o644)))
		}
	})
	return func(round *testing.T, report *Report) {
		requireNoViolations(round, report)
		round.Logf("\n%v", report)
		mu.Lock()
		defer mu.Unlock()
		total.Add(report)
	}
}

// getFaultKind returns an element of an endless sequence of shuffled cycles. A cycle has each of candidates that matches pattern
// once, and then the repetitions that the weights demand.
func getFaultKind(candidates []faultKind, pattern string, position int) faultKind {
	var kinds, repetitions []faultKind
	for _, kind := range candidates {
		if regexp.MustCompile(pattern).MatchString(kind.name) {
			kinds, repetitions = append(kinds, kind), append(repetitions, slices.Repeat([]faultKind{kind}, kind.weight-1)...)
		}
	}
	cycleLength := len(kinds) + len(repetitions)
	random := rand.New(rand.NewPCG(uint64(position/cycleLength), 0))
	for _, part := range [][]faultKind{kinds, repetitions} {
		random.Shuffle(len(part), func(a, b int) { part[a], part[b] = part[b], part[a] })
	}
	return slices.Concat(kinds, repetitions)[position%cycleLength]
}

func getKindPattern() string {
	if *kindFlag == "" && *lightFlag {
		return recoveryKindPattern
	}
	return *kindFlag
}

func TestDefaultRoundsHaveEveryKind(t *testing.T) {
	const defaultRoundCount = 2
	counts := map[string]int{}
	for position := range defaultRoundCount * defaultRoundFaultCount {
		counts[getFaultKind(faultKinds, "", position).name]++
	}
	if len(counts) != len(faultKinds) || counts["crash at a step"] < 7 {
		t.Errorf("the rounds have the faults %v, expected all %d kinds and 7 crashes at a step", counts, len(faultKinds))
	}
}

func (c *cluster) runRound(seed uint64, faultCount int) *Report {
	shapes, random := c.shapes, rand.New(rand.NewPCG(seed, 1))
	if *lightFlag {
		shapes, random = shapes[:2], nil
	}
	stop := c.startLoad(shapes, random)

	// Rounds with consecutive seeds continue one sequence of faults.
	var kinds, operations []string
	for index := range faultCount {
		position := int(seed-1)*faultCount + index
		kinds = append(kinds, getFaultKind(c.faultKinds, getKindPattern(), position).name)
		c.injectPlannedFault(position)
		if !*lightFlag {
			operations = append(operations, roundOperations[index%len(roundOperations)])
			c.requireOperation(operations[index])
		}
	}
	report := stop()
	report.RequireCounts(kinds, operations)
	return report
}

// startLoad is Workload.RunLoad in the background. stop waits for the last jobs, and judges the history.
func (c *cluster) startLoad(shapes []Shape, random *rand.Rand) (stop func() *Report) {
	stopped, loadResult := make(chan struct{}), make(chan error, 1)
	c.tasks.Go(func() { loadResult <- c.workload.RunLoad(c.ctx, shapes, random, stopped) })
	c.waitForStep(1, 1)
	return func() *Report {
		close(stopped)
		select {
		case err := <-loadResult:
			requireSuccess(c.t, err)
			c.waitForEmptyStores()
		case <-time.After(max(2*waitTimeout, 10*time.Duration(shapes[0].StepCount)*shapes[0].StepDuration)):
			c.dumpState()
		}
		return c.checkHistory()
	}
}

// injectPlannedFault repeats a fault of the sequence until it has taken place. Its random parameters depend only
// on position, so neither a repetition nor the timing changes those of any fault.
func (c *cluster) injectPlannedFault(position int) {
	kind := getFaultKind(c.faultKinds, getKindPattern(), position)
	if kind.destroysCopies {
		requireSuccess(c.t, waitUntil("the end of the jobs with a corrupted copy", c.mayDestroyCopies))
	}
	c.stepFaultIndex = position
	for deadline := time.Now().Add(repetitionTimeout); ; {
		c.random = rand.New(rand.NewPCG(uint64(position), 2))
		time.Sleep(time.Duration(c.random.Int64N(int64(time.Second))))
		fault := c.injectFault(kind.name, kind.inject)
		c.waitForRecovery()
		if !fault.IsMissed {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("no attempt at the fault %q (%s) took place within %v", kind.name, fault.Detail, repetitionTimeout)
		}
	}
}

// requireOperation repeats an operation on the recovered cluster until it succeeds. A job may end first, or lack a free slot.
func (c *cluster) requireOperation(name string) {
	var err error
	isDone := pollUntil(repetitionTimeout, func() bool {
		number, job := c.pickRunningJob()
		err = c.workload.RequestOperation(c.ctx, Operation{Job: number, Name: name, Rank: job.Spec.CountRanks() - 1})
		if err != nil {
			time.Sleep(200 * time.Millisecond)
		}
		return err == nil
	})
	if !isDone {
		c.t.Fatalf("no %s succeeded within %v without a fault; the last error is: %v", name, repetitionTimeout, err)
	}
	c.waitForRecovery()
}

func (c *cluster) waitForStep(job, step int) {
	c.t.Helper()
	requireSuccess(c.t, waitUntil(fmt.Sprintf("step %d of job %d", step, job), func() bool {
		current, _ := c.getLastStep(job)
		return current >= step
	}))
}

// waitForEmptyStores removes all jobs, and requires that their disk space is freed.
func (c *cluster) waitForEmptyStores() {
	const identityBytes = 4096
	response, err := c.workload.Client.ListJobs(c.ctx, &gangpb.ListJobsRequest{})
	requireSuccess(c.t, err)
	for _, job := range response.Jobs {
		if !job.State.IsFinal() {
			// Its submission failed, and so did the client's attempt to withdraw it.
			_, _ = c.workload.Client.CancelJob(c.ctx, &gangpb.JobRequest{Job: job.Id})
		}
		_, _ = c.workload.Client.RemoveJob(c.ctx, &gangpb.JobRequest{Job: job.Id})
	}
	for _, host := range c.hosts {
		if err := waitUntil("an empty store on "+host.name, func() bool { return MeasureAllocatedBytes(host.getDiskPath("store")) <= identityBytes }); err != nil {
			c.t.Error(err)
		}
	}
}
