package fault

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

const minWorkAtRisk = time.Minute

// The jobs of the rounds with outages take no checkpoint after their first. They run on three of five hosts.
var (
	outageShape  = Shape{RankCount: 5, Seed: 21, StepCount: 2200, StepDuration: 50 * time.Millisecond, Interval: time.Hour}
	failureShape = Shape{RankCount: 5, Seed: 22, StepCount: 1400, StepDuration: 50 * time.Millisecond, Interval: time.Hour}
)

// outage is a fault in progress that concerns one job with minWorkAtRisk.
type outage struct {
	*injection
	number int
	// coordinator and peers have the job's ranks.
	coordinator *node
	peers       []*node
}

type outageKind struct {
	name   string
	inject func(*outage)
}

// outageKinds end as soon as the cluster has noticed them. No host is silent often enough for a quarantine.
// The last two extend the timeouts.
var outageKinds = []outageKind{
	{"short host partition", func(o *outage) {
		defer o.isolateNode(o.peers[0])()
		o.waitForPause(o.peers[0])
		o.waitForSuspicion(o.peers[0])
	}},
	{"short host pause", func(o *outage) {
		o.peers[1].setFrozen(true)
		defer o.peers[1].setFrozen(false)
		o.waitForPause(o.peers[1])
	}},
	{"short one-way partition of a link", func(o *outage) {
		defer o.dropPackets(formatDropRule(o.peers[:1], o.peers[1:], ""))()
		o.waitForPause(o.peers...)
	}},
	{"short partition of the coordinator's rack", func(o *outage) {
		rack := []*node{o.coordinator, excludeNodes(o.hosts, append(o.peers, o.coordinator)...)[0]}
		defer o.dropPackets(formatPartition(rack, excludeNodes(o.listNodes(), rack...), ""))()
		o.allowRestartsOn(rack...)
		o.waitForSuspicion(o.coordinator)
	}},
	{"peer without managers", func(o *outage) { o.separateFromManagers(o.peers[1]) }},
	{"coordinator without managers", func(o *outage) { o.separateFromManagers(o.coordinator) }},
	{"leader without hosts", func(o *outage) {
		defer o.dropPackets(formatPartition([]*node{o.getLeader()}, o.hosts, ""))()
		o.waitForNewLeader()
		o.waitForJobs(o.history.GetTime())
	}},
	{"short outage of the network", func(o *outage) {
		defer o.dropPackets(formatDropRule(o.listNodes(), o.listNodes(), ""))()
		o.allowRestartsOn(o.hosts...)
		// No leader is left to confirm it.
		time.Sleep(3 * liveness.DefaultTimeout)
	}},
}

var silentFailureKind = outageKind{"silent failure after a wait", func(o *outage) {
	defer o.isolateNode(o.peers[0])()
	o.allowRestartsOn(o.peers[0])
	o.cutPower(o.peers[0])
	o.waitForReplacement(o.peers[0])
}}

// TestOutages requires that a job with a minute of work at risk rolls back only once it has waited for as long.
func TestOutages(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	t.Run("hosts return", func(t *testing.T) {
		t.Parallel()
		c := startClusterWithWait(t, gangPath, 1, []Shape{outageShape}, liveness.DefaultEvictionTimeout)
		c.runOutageRound(outageKinds, []string{OperationMigrate, OperationCheckpoint, OperationRestart})
	})
	t.Run("a host fails", func(t *testing.T) {
		t.Parallel()
		c := startClusterWithWait(t, gangPath, 1, []Shape{failureShape}, 20*time.Second)
		c.runOutageRound([]outageKind{silentFailureKind}, nil)
	})
}

func (c *cluster) runOutageRound(kinds []outageKind, operations []string) {
	stop := c.startLoad(c.shapes, nil)
	var names []string
	for _, kind := range kinds {
		names = append(names, kind.name)
		// A job may end before it has noticed the fault.
		for c.injectOutage(kind).IsMissed {
		}
	}
	for _, name := range operations {
		c.requireOperation(name)
	}
	report := stop()
	report.RequireCounts(names, operations)
	requireNoViolations(c.t, report)
	c.t.Logf("\n%v", report)
}

// injectOutage returns once the cluster has recovered.
func (c *cluster) injectOutage(kind outageKind) *Fault {
	number, job := c.waitForWorkAtRisk()
	// The job's successor would have no work at risk, and so no reason to wait.
	defer c.workload.PauseSubmissions()()
	if c.hasJobEnded(number) {
		return &Fault{Kind: kind.name, IsMissed: true}
	}
	o := &outage{number: number, coordinator: c.getNode(job.Coordinator)}
	for _, name := range ListJobHosts(job) {
		if name != job.Coordinator {
			o.peers = append(o.peers, c.getNode(name))
		}
	}
	defer c.waitForRecovery()
	return c.injectFault(kind.name, func(i *injection) {
		o.injection, i.record.Fault.MinWait = i, min(minWorkAtRisk, c.evictionTimeout)
		kind.inject(o)
		if len(i.record.Fault.StalledJobs) > 0 && o.hasNoStepLeft() {
			i.record.Fault.StalledJobs = nil
		}
		i.record.Fault.IsMissed = c.hasJobEnded(number)
	})
}

func (c *cluster) hasJobEnded(number int) bool {
	return c.workload.ListJobs()[number] == nil
}

// hasNoStepLeft waits for the job's next step or its end. Without managers, a job that has completed appears to be running.
func (o *outage) hasNoStepLeft() bool {
	_, lastStepTime := o.getLastStep(o.number)
	hasStepped := func() bool {
		_, stepTime := o.getLastStep(o.number)
		return stepTime > lastStepTime
	}
	return pollUntil(waitTimeout, func() bool { return hasStepped() || o.hasJobEnded(o.number) }) && !hasStepped()
}

// fetchJob returns nil if the job is unknown or no leader answers. Unlike a followed job, the result has current progress.
func (c *cluster) fetchJob(number int) *gangpb.Job {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	job, _ := c.workload.Client.GetJob(ctx, &gangpb.JobRequest{Job: fmt.Sprintf("job-%d", number)})
	return job
}

func (c *cluster) waitForWorkAtRisk() (number int, job *gangpb.Job) {
	isFound := pollUntil(repetitionTimeout, func() bool {
		time.Sleep(100 * time.Millisecond)
		number, _ = c.pickRunningJob()
		job = c.fetchJob(number)
		return job.GetProgress().GetWorkAtRisk().AsDuration() >= minWorkAtRisk && job.GetProgress().GetOutage() == nil
	})
	if !isFound {
		c.t.Fatalf("no job had %v of work at risk within %v", minWorkAtRisk, repetitionTimeout)
	}
	return number, job
}

// waitForPause returns once the job's coordinator reports an outage, or the job has ended. It allows restarts on victims.
func (o *outage) waitForPause(victims ...*node) {
	o.allowRestartsOn(victims...)
	requireSuccess(o.t, waitUntil("the job's pause", func() bool {
		return o.fetchJob(o.number).GetProgress().GetOutage() != nil || o.hasJobEnded(o.number)
	}))
}

// separateFromManagers allows no restart, and requires steps while the host is suspected.
func (o *outage) separateFromManagers(victim *node) {
	defer o.dropPackets(formatPartition([]*node{victim}, o.managers, ""))()
	o.waitForSuspicion(victim)
	o.waitForJobs(o.history.GetTime() + time.Second)
}
