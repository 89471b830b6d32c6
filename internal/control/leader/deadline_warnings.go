package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const (
	// deadlineCheckInterval is the period of the predictions.
	deadlineCheckInterval = 2 * time.Second
	// A job is warned again only after its predicted end has been deadlineMargin before its deadline.
	deadlineMargin = time.Minute
	// maxPredictedQueueLength bounds the work of one prediction. Later jobs wait at least as long as the last of these.
	maxPredictedQueueLength = 128
)

// endPredictor assumes that each job uses its time limit, and that one without a limit may end now. Its durations begin now.
type endPredictor struct {
	core       *Core
	queueWaits map[*job]time.Duration
	endDelays  map[*job]time.Duration
}

// warnOfDeadlines records an event for each job that has become likely to end after its deadline.
func (c *Core) warnOfDeadlines() {
	if c.uptime < c.deadlineCheckAt {
		return
	}
	c.deadlineCheckAt = c.uptime + deadlineCheckInterval
	predictor := &endPredictor{core: c, endDelays: map[*job]time.Duration{}}
	for _, j := range c.jobs {
		deadline := j.GetSpec().GetDeadline()
		if deadline == nil || j.GetState().IsFinal() || j.GetState() == stateUploading {
			continue
		}
		endTime := c.now.Add(predictor.predictEndDelay(j))
		switch lateness := endTime.Sub(deadline.AsTime()); {
		case lateness > 0 && !j.GetIsDeadlineAtRisk():
			j.IsDeadlineAtRisk = true
			remaining, _ := c.getRemainingTime(j)
			wait := endTime.Sub(c.now) - remaining
			c.saveJob(j, &gangpb.Event{
				Type: gangpb.EventDeadlineAtRisk,
				Message: fmt.Sprintf("%s may end %v after its deadline of %s: it waits for up to %v, and may then run for %v",
					j.formatReference(), lateness.Round(time.Second), deadline.AsTime().Format(time.RFC3339), wait.Round(time.Second), remaining.Round(time.Second)),
				Numbers: map[string]float64{"late_seconds": lateness.Seconds(), "wait_seconds": wait.Seconds(), "remaining_seconds": remaining.Seconds()},
			})
		case lateness < -deadlineMargin && j.GetIsDeadlineAtRisk():
			j.IsDeadlineAtRisk = false
			c.saveJob(j)
		}
	}
}

func (p *endPredictor) predictEndDelay(j *job) time.Duration {
	if j == nil || j.GetState().IsFinal() {
		return 0
	}
	if _, isKnown := p.endDelays[j]; !isKnown {
		remaining, _ := p.core.getRemainingTime(j)
		p.endDelays[j] = min(p.predictStartDelay(j)+remaining, 100*MaxDuration)
	}
	return p.endDelays[j]
}

func (p *endPredictor) predictStartDelay(j *job) (delay time.Duration) {
	if j.isPlaced() {
		return 0
	}
	if begin := j.GetSpec().GetBeginTime(); begin != nil {
		delay = min(max(begin.AsTime().Sub(p.core.now), 0), MaxDuration)
	}
	for _, dependency := range j.GetSpec().GetAfter() {
		if j.GetAwaitsDependencies() && dependency.GetCondition() != conditionStarted {
			delay = max(delay, p.predictEndDelay(p.core.jobsByID[dependency.GetJob()]))
		}
	}
	if !j.waitsForSlots() {
		return delay
	}
	if p.queueWaits == nil {
		p.queueWaits = p.core.predictQueueWaits()
	}
	return p.queueWaits[j]
}

func (j *job) waitsForSlots() bool {
	return !j.isBatch() && j.getWaitCause() == gangpb.WaitCause_WAIT_CAUSE_RESOURCES
}

// predictQueueWaits starts the jobs that wait for slots in their order, each as soon as time limits have freed enough.
func (c *Core) predictQueueWaits() map[*job]time.Duration {
	queue := slices.DeleteFunc(slices.Clone(c.jobs), func(j *job) bool { return !j.waitsForSlots() })
	slices.SortStableFunc(queue, c.comparePriorities)
	cluster, running, waits := c.buildCluster((*host).isSchedulable), c.listTimeLimitedJobs(), map[*job]time.Duration{}
	var wait time.Duration
	for index, j := range queue {
		if waits[j] = wait; index >= maxPredictedQueueLength {
			continue
		}
		slices.SortStableFunc(running, func(a, b scheduler.RunningJob) int { return cmp.Compare(a.RemainingTime, b.RemainingTime) })
		request := c.buildRequest(j)
		hosts, err := cluster.Place(request)
		for ; err != nil && len(running) > 0; running = running[1:] {
			cluster.ReleaseJob(running[0].Hosts, running[0].Demand, running[0].DiskCharges)
			wait = max(wait, running[0].RemainingTime)
			hosts, err = cluster.Place(request)
		}
		if waits[j] = wait; err == nil {
			remaining, _ := c.getRemainingTime(j)
			cluster.Reserve(hosts, request.Demand)
			running = append(running, scheduler.RunningJob{Hosts: hosts, Demand: request.Demand, RemainingTime: wait + remaining})
		}
	}
	return waits
}
