package fault

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

const (
	// longOutageDuration exceeds the grace period of 30 s and the time limit of limitedShape, but not the eviction timeout.
	longOutageDuration = 33 * time.Second
	// terminatingName is the process name of a rank of testdata/stepper.c in its grace period.
	terminatingName = "terminating"
)

// Both jobs need two hosts, so no rank makes a step while the hosts are silent.
var (
	canceledShape = Shape{RankCount: 3, Seed: 71, StepCount: 20000, StepDuration: 50 * time.Millisecond, Interval: 10 * time.Minute, RunsUntilStopped: true}
	limitedShape  = Shape{RankCount: 3, Seed: 72, StepCount: 20000, StepDuration: 50 * time.Millisecond, Interval: 10 * time.Minute, RunsUntilStopped: true, TimeLimit: 18 * time.Second}
)

// overtakingShapes keep six slots full and the queue occupied. The small jobs end at different times.
var overtakingShapes = []Shape{
	{RankCount: 4, Seed: 73, StepCount: 240, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
	{RankCount: 1, Seed: 74, StepCount: 90, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
	{RankCount: 1, Seed: 75, StepCount: 130, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
	{RankCount: 1, Seed: 76, StepCount: 170, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
	{RankCount: 1, Seed: 77, StepCount: 210, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second},
}

func startSmallCluster(t *testing.T, gangPath string, shapes []Shape) *cluster {
	custom := getDefaultSettings()
	custom.hostCount, custom.evictionTimeout = 3, liveness.DefaultEvictionTimeout
	return startCustomCluster(t, gangPath, 1, shapes, custom)
}

// repeatFault injects a fault until it has taken place.
func (c *cluster) repeatFault(kind string, inject func(*injection)) {
	if !pollUntil(repetitionTimeout, func() bool { return !c.injectFault(kind, inject).IsMissed }) {
		c.t.Fatalf("no attempt at the fault %q took place within %v", kind, repetitionTimeout)
	}
}

// TestOutageStopsTheTimers silences all hosts while one job is in its grace period, and another below its time limit.
func TestOutageStopsTheTimers(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	c := startSmallCluster(t, gangPath, []Shape{canceledShape, limitedShape})
	c.repeatFault("outage in a grace period", (*injection).silenceHostsInGracePeriod)
	report := c.checkHistory()
	requireNoViolations(t, report)
	t.Logf("\n%v", report)
}

// startJob returns the job's number once it has made a step, and a channel that is closed at its exit.
func (c *cluster) startJob(shape Shape) (number int, exited <-chan struct{}) {
	number, done := int(c.workload.lastJobNumber.Load())+1, make(chan struct{})
	c.tasks.Go(func() {
		defer close(done)
		if _, err := c.workload.RunJob(c.ctx, shape); err != nil {
			c.t.Error(err)
		}
	})
	c.waitForStep(number, 1)
	return number, done
}

func (c *cluster) hasTerminatingRank() bool {
	return slices.ContainsFunc(c.hosts, func(host *node) bool {
		return slices.ContainsFunc(host.listProcesses(), func(pid int) bool {
			name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
			return string(name) == terminatingName+"\n"
		})
	})
}

// silenceHostsInGracePeriod returns once both jobs have ended. It is missed if one is ending too early for the outage.
func (i *injection) silenceHostsInGracePeriod() {
	canceledJob, canceledExit := i.startJob(i.shapes[0])
	limitedJob, limitedExit := i.startJob(i.shapes[1])
	// The reply waits for the job's end, and may time out in the outage. The history has it.
	i.tasks.Go(func() { _ = i.workload.RequestOperation(i.ctx, Operation{Job: canceledJob, Name: OperationCancel}) })
	requireSuccess(i.t, waitUntil("SIGTERM", func() bool { return i.hasTerminatingRank() || i.hasJobEnded(canceledJob) }))

	i.record.Time = i.history.GetTime()
	i.allowRestartsOn(i.hosts...)
	heal := i.dropPackets(formatPartition(i.hosts, i.listNodes(), ""))
	silence := &Period{StartTime: i.history.GetTime()}
	i.record.Fault.IsMissed = !i.hasTerminatingRank() || i.hasJobEnded(limitedJob) || i.workload.ListJobs()[limitedJob].GetStopRequest() != nil
	if !i.record.Fault.IsMissed {
		time.Sleep(longOutageDuration)
	}
	silence.EndTime, i.record.Fault.Silence = i.history.GetTime(), silence
	heal()
	i.waitForNodes()
	i.record.Fault.EndTime = i.history.GetTime()
	i.waitForExits(canceledExit, limitedExit)
}

// waitForExits returns after waitTimeout at the latest. The checker reports a job that has not ended.
func (c *cluster) waitForExits(exits ...<-chan struct{}) {
	timeout := time.After(waitTimeout)
	for _, exited := range exits {
		select {
		case <-exited:
		case <-timeout:
			return
		}
	}
}

// TestQueueDoesNotOvertakeAWaitingJob silences a host with two ranks of a job, on a full cluster whose slots become free one at a time.
func TestQueueDoesNotOvertakeAWaitingJob(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	c := startSmallCluster(t, gangPath, overtakingShapes)
	c.repeatFault("partition on a full cluster", (*injection).isolateHostOfFullCluster)
	report := c.checkHistory()
	requireNoViolations(t, report)
	t.Logf("\n%v", report)
}

// isolateHostOfFullCluster returns once all jobs have ended. It is missed if the large job ends first.
func (i *injection) isolateHostOfFullCluster() {
	number, exited := i.startJob(i.shapes[0])
	stop, stopped := make(chan struct{}), make(chan struct{})
	i.tasks.Go(func() {
		defer close(stopped)
		if err := i.workload.RunLoad(i.ctx, i.shapes[1:], nil, stop); err != nil {
			i.t.Error(err)
		}
	})
	defer i.waitForExits(exited, stopped)
	defer close(stop)
	var job *gangpb.Job
	requireSuccess(i.t, waitUntil("a full cluster with a queue", func() bool {
		jobs := i.workload.ListJobs()
		job = jobs[number]
		return i.hasJobEnded(number) || job.GetState() == gangpb.JobState_JOB_STATE_RUNNING && i.findFreeHost("", 1) == "" && len(jobs) == len(i.shapes)
	}))
	// Four ranks on three hosts fill at least one.
	hosts := listVMHosts(job)
	index := slices.IndexFunc(hosts, func(host string) bool { return slices.Contains(hosts[slices.Index(hosts, host)+1:], host) })
	if i.record.Fault.IsMissed = index < 0; i.record.Fault.IsMissed {
		return
	}
	victim := i.getNode(hosts[index])
	i.record.Time = i.history.GetTime()
	i.allowRestartsOn(victim)
	heal := i.isolateNode(victim)
	// The checker reports a job that has waited for waitTimeout.
	pollUntil(waitTimeout, func() bool { return i.listStalledJobs(i.record.Time, victim.name)[number] == nil })
	i.record.Fault.IsMissed = i.hasJobEnded(number)
	heal()
	i.record.Fault.EndTime = i.history.GetTime()
}
