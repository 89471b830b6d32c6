package fault

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

// scenarioJob is the number of a scenario's first job.
const scenarioJob = 1

var scenarioShape = Shape{RankCount: 3, Seed: 5, StepCount: 250, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second}

// runScenario injects one fault into a cluster that runs one job, and judges the history.
func runScenario(t *testing.T, gangPath string, shape Shape, inject func(*injection)) (*Report, *Exit) {
	return startCluster(t, gangPath, 1, []Shape{shape}).runScenario(inject)
}

func (c *cluster) runScenario(inject func(*injection)) (*Report, *Exit) {
	exits := make(chan *Exit, 1)
	c.tasks.Go(func() {
		exit, err := c.workload.RunJob(c.ctx, c.shapes[0])
		if err != nil {
			c.t.Error(err)
		}
		exits <- exit
	})
	c.waitForStep(scenarioJob, 20)
	c.injectFault("scenario", inject)
	// The checker reports a job that has not ended.
	pollUntil(waitTimeout, func() bool {
		c.startStoppedNodes()
		return len(exits) > 0 || c.hasHungJob
	})
	return c.checkHistory(), <-exits
}

func (i *injection) getScenarioJob() *gangpb.Job {
	return i.workload.ListJobs()[scenarioJob]
}

// getLastRankHost returns the host of the scenario's last rank, and allows restarts on it.
func (i *injection) getLastRankHost() *node {
	ranks := i.getScenarioJob().Ranks
	host := i.getNode(ranks[len(ranks)-1].Host)
	i.allowRestartsOn(host)
	return host
}

// requestOperation reports whether the operation succeeded. A broken build may cause a failure, which the history records.
func (i *injection) requestOperation(name string) bool {
	return i.workload.RequestOperation(i.ctx, Operation{Job: scenarioJob, Name: name}) == nil
}

func (i *injection) waitForMoreSteps(stepCount int) {
	step, _ := i.getLastStep(scenarioJob)
	i.waitForStep(scenarioJob, step+stepCount)
}

// TestLossOfBothCopies requires a job to fail with a reason, rather than run from a mix of
// checkpoints, when one rank's image is gone and the others' images are not.
func TestLossOfBothCopies(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	for name, destroy := range map[string]func(*injection, *node){
		"wiped":     (*injection).replaceDisk,
		"corrupted": (*injection).corruptSegments,
	} {
		t.Run(name, func(t *testing.T) {
			shape := scenarioShape
			shape.Interval = time.Hour
			var suspendedStep int
			var c *cluster
			_, exit := runScenario(t, gangPath, shape, func(i *injection) {
				request := &gangpb.JobRequest{Job: i.getScenarioJob().Id}
				job, err := i.workload.Client.SuspendJob(i.ctx, request)
				requireSuccess(t, err)
				holders := job.Checkpoint.Ranks[shape.RankCount-1].Holders
				for _, holder := range holders {
					// Stopping both first keeps the cluster from repairing one copy from the other.
					i.getNode(holder.Host).kill()
				}
				for _, holder := range holders {
					requireSuccess(t, i.getNode(holder.Host).waitForExit())
					destroy(i, i.getNode(holder.Host))
				}
				c = i.cluster
				suspendedStep, _ = c.getLastStep(scenarioJob)
				c.startStoppedNodes()
				// The job may have failed already.
				_, _ = i.workload.Client.ResumeJob(i.ctx, request)
			})
			if exit.Code <= 0 || !strings.Contains(exit.Stderr, "lost") {
				t.Errorf("gang run exited with code %d and %q, expected a failure that names the lost checkpoint", exit.Code, exit.Stderr)
			}
			if step, _ := c.getLastStep(scenarioJob); step != suspendedStep {
				t.Errorf("the job went from step %d to step %d without the image of its last rank", suspendedStep, step)
			}
		})
	}
}

// TestStepsContinueWithoutManagers requires steps while no manager runs at all, so that no
// election can be what lets them continue.
func TestStepsContinueWithoutManagers(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	shape := scenarioShape
	shape.Interval = time.Hour
	report, _ := runScenario(t, gangPath, shape, func(i *injection) {
		for _, manager := range i.managers {
			manager.kill()
		}
		i.waitForMoreSteps(160)
	})
	requireNoViolations(t, report)
}

// TestCrashOnLimitedLinks has a save, a restore and a repair share the links with the ranks' messages.
func TestCrashOnLimitedLinks(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	var delayedPacketCount int
	report, _ := runScenario(t, gangPath, scenarioShape, func(i *injection) {
		i.limitLinks()
		victim := i.getLastRankHost()
		if !i.requestOperation(OperationCheckpoint) {
			t.Error("the checkpoint failed on limited links")
		}
		i.replaceDisk(victim)
		i.waitForReplacement(victim)
		delayedPacketCount = i.countDelayedPackets()
	})
	requireNoViolations(t, report)
	if delayedPacketCount == 0 {
		t.Error("no packet was delayed, expected that the links limit the traffic")
	}
}

// TestHoldDuringNetlinkExchange has the end of each interval fall where the rank cannot be saved.
func TestHoldDuringNetlinkExchange(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	c := startCluster(t, gangPath, 1, nil)
	programPath := mpitest.FindMPICH(t).Compile(t, "testdata/slow_netlink.c")
	command := exec.Command(gangPath, "run", "--config", c.workload.Client.GetConfigPath(), "-n", "1",
		"--memory-per-rank", "128MiB", "--checkpoint-interval", "500ms", "--", programPath)
	command.Dir = t.TempDir()
	if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "recovering") {
		t.Errorf("gang run returned %v and %q, expected success without a restart", err, output)
	}
}
