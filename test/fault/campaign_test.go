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
)

var (
	seedFlag              = flag.Uint64("seed", 1, "seed of the campaign's first round; each further round adds 1")
	roundCountFlag        = flag.Int("rounds", 1, "rounds of the campaign, each on a new cluster; -parallel limits how many run at once")
	limitedRoundCountFlag = flag.Int("limited-rounds", 0, "further rounds, in which the hosts' links have -link-rate")
	fileRoundCountFlag    = flag.Int("file-rounds", 1, "further rounds, whose jobs write large and shared files")
	linkRateFlag          = flag.Int("link-rate", 200, "rate of a limited link, in `Mbit/s`")
	roundFaultsFlag       = flag.Int("faults", 8, "faults in each round")
	reportFlag            = flag.String("report", "", "`file` that receives the campaign's report as JSON")
	lightFlag             = flag.Bool("light", false, "run two jobs and no random operations, so that recovery times include nothing else; -kind defaults to the faults of one host or link")
	keepFlag              = flag.Bool("keep", false, "keep the history and logs of a test that passes")
	kindFlag              = flag.String("kind", "", "inject only the kinds of faults that match this `regexp`")
)

// recoveryKindPattern matches the kinds of faults for which the recovery time has a target.
const recoveryKindPattern = `^(agent (crash|pause)|host (pause.*|power loss)|(full|one-way) partition|partition .*)$`

// TestCampaign injects seeded faults into loaded clusters. A seed fixes the sequence of faults, but
// not their timing.
func TestCampaign(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	var mu sync.Mutex
	total := Check(nil)
	t.Cleanup(func() {
		t.Logf("all rounds:\n%v", total)
		if *reportFlag != "" {
			contents, err := json.Marshal(total)
			requireSuccess(t, errors.Join(err, os.WriteFile(*reportFlag, contents, 0o644)))
		}
	})
	for round := range *roundCountFlag + *limitedRoundCountFlag + *fileRoundCountFlag {
		seed, shapes, hasLimitedLinks := *seedFlag+uint64(round), CampaignShapes, round >= *roundCountFlag
		if round >= *roundCountFlag+*limitedRoundCountFlag {
			shapes, hasLimitedLinks = FileShapes, false
		}
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			report := runRound(t, gangPath, seed, shapes, hasLimitedLinks)
			requireNoViolations(t, report)
			t.Logf("\n%v", report)
			mu.Lock()
			defer mu.Unlock()
			total.Add(report)
		})
	}
}

// listRoundKinds returns a shuffled cycle of the fault kinds.
func listRoundKinds(random *rand.Rand) (kinds []faultKind) {
	pattern := *kindFlag
	if pattern == "" && *lightFlag {
		pattern = recoveryKindPattern
	}
	for _, kind := range faultKinds {
		if regexp.MustCompile(pattern).MatchString(kind.name) {
			kinds = append(kinds, slices.Repeat([]faultKind{kind}, kind.weight)...)
		}
	}
	random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	return kinds
}

func runRound(t *testing.T, gangPath string, seed uint64, shapes []Shape, hasLimitedLinks bool) *Report {
	c := startCluster(t, gangPath, seed, shapes)
	if hasLimitedLinks {
		c.limitLinks()
	}
	c.stepFaultCount = int(seed) * *roundFaultsFlag
	stop, loadResult := make(chan struct{}), make(chan error, 1)
	shapes, operations := c.shapes, rand.New(rand.NewPCG(seed, 1))
	if *lightFlag {
		shapes, operations = shapes[:2], nil
	}
	c.tasks.Go(func() { loadResult <- c.workload.RunLoad(c.ctx, shapes, operations, stop) })
	c.waitForStep(1, 1)

	kinds := listRoundKinds(c.random)
	for faultCount := 0; faultCount < *roundFaultsFlag; kinds = append(kinds[1:], kinds[0]) {
		time.Sleep(time.Duration(c.random.Int64N(int64(time.Second))))
		if kind := kinds[0]; (!kind.destroysCopies || c.mayDestroyCopies()) && c.injectFault(kind.name, kind.inject) {
			faultCount++
		}
		c.waitForRecovery()
	}

	close(stop)
	select {
	case err := <-loadResult:
		requireSuccess(t, err)
		c.waitForEmptyStores()
	case <-time.After(2 * waitTimeout):
		c.dumpState()
	}
	return c.checkHistory()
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
