package fault

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

var outageCostsFlag = flag.Bool("outage-costs", false, "run TestOutageCosts, a benchmark; with -gang it also measures a released executable")

// measuredStepCount steps before a fault give the job's pace, and as many new ones after it end the measurement.
const measuredStepCount = 40

// TestOutageCosts logs the time that each fault costs a job with a minute of work at risk, with default timeouts.
func TestOutageCosts(t *testing.T) {
	if !*outageCostsFlag {
		t.Skip("select with -outage-costs")
	}
	gangPath := getGangPath(t)
	kinds := []outageKind{
		{"agent crash", func(o *outage) { o.peers[0].kill(); o.waitForReplacement(o.peers[0]) }},
		silentFailureKind,
	}
	for _, seconds := range []time.Duration{120, 45, 15, 5, 2} {
		kinds = append(kinds, outageKind{fmt.Sprintf("partition of %d s", seconds), func(o *outage) {
			defer o.isolateNode(o.peers[0])()
			time.Sleep(seconds * time.Second)
		}})
	}
	for _, kind := range kinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithWait(t, gangPath, 1, []Shape{failureShape}, liveness.DefaultEvictionTimeout)
			c.tasks.Go(func() { _, _ = c.workload.RunJob(c.ctx, c.shapes[0]) }) // The history has the result.
			fault := c.injectOutage(outageKind{kind.name, func(o *outage) {
				// A release that does not wait is no violation here.
				o.record.Fault.MinWait = 0
				o.allowRestartsOn(o.peers[0])
				kind.inject(o)
			}})
			// The checker reports a job that has not ended.
			pollUntil(repetitionTimeout, func() bool { return len(c.workload.ListJobs()) == 0 })
			report := c.checkHistory()
			requireNoViolations(t, report)
			lostTime, stall := measureCost(c.readHistory(), fault)
			t.Logf("cost of %s: %.1f s lost, %.1f s without a step, %d rollbacks", kind.name, lostTime.Seconds(), stall.Seconds(), report.RollbackCount)
		})
	}
}

// measureCost returns the delay that fault has caused to the steps of rank 0, and their longest gap.
func measureCost(records []Record, fault *Fault) (lostTime, stall time.Duration) {
	job, firstTimes := &jobHistory{}, map[int]time.Duration{}
	var faultTime time.Duration
	var faultStep int
	for _, record := range records {
		if record.Fault != nil && record.Fault.Kind == fault.Kind {
			faultTime, faultStep = record.Time, job.steps[len(job.steps)-1].Step.Current
		} else if record.Step != nil && record.Step.Rank == 0 {
			job.steps = append(job.steps, record)
			for step := record.Step.Current; step > 0 && firstTimes[step] == 0; step-- {
				firstTimes[step] = record.Time
			}
		}
	}
	stall, _ = job.findLongestStall(faultTime, fault.EndTime)
	return firstTimes[faultStep+measuredStepCount] - 2*firstTimes[faultStep] + firstTimes[faultStep-measuredStepCount], stall
}
