package fault

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
)

const rackCount = 3

// maintenanceShapes fill all but one slot, so that most drains evict a job.
var maintenanceShapes = []Shape{
	{RankCount: 3, Seed: 1, StepCount: 500, StepDuration: 25 * time.Millisecond, Interval: 10 * time.Second, Hosts: []string{"host-0", "host-1", "host-2", "host-3"}},
	{RankCount: 4, Seed: 12, StepCount: 250, StepDuration: 40 * time.Millisecond, Interval: 3 * time.Second, HasLargeFiles: true},
	{RankCount: 2, Seed: 42, StepCount: 240, StepDuration: 25 * time.Millisecond, Interval: 20 * time.Second, Launch: LaunchSbatch},
	{RankCount: 1, Seed: 51, StepCount: 500, StepDuration: 25 * time.Millisecond, Interval: time.Hour, Launch: LaunchBatch, HasLargeFiles: true, Hosts: []string{"host-1", "host-2", "host-4"}},
}

var urgentShape = Shape{RankCount: 6, Seed: 61, StepCount: 60, StepDuration: 25 * time.Millisecond, Interval: 2 * time.Second, Priority: 1}

var maintenanceKinds = []faultKind{
	{"rack drain, then empty disks", 2, false, (*injection).drainAndWipeRack},
	{"rack drain with a crash", 2, false, (*injection).crashDuringDrain},
	{"agent stop", 2, false, (*injection).stopAgent},
	{"suspension", 1, false, (*injection).suspendJob},
	{"cancellation", 2, false, (*injection).cancelJob},
	{"cancellation with a crash", 2, false, (*injection).crashDuringCancellation},
	{"manager replacement", 3, false, (*injection).replaceManager},
	{"preemption", 1, false, (*injection).preemptJobs},
}

func formatRack(hostIndex int) string { return fmt.Sprintf("rack-%d", hostIndex%rackCount) }

// runGang runs a command of the administrator.
func (c *cluster) runGang(arguments ...string) error {
	ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
	defer cancel()
	output, err := c.workload.NewCommand(ctx, arguments...).CombinedOutput()
	c.logs.appendLine("test", fmt.Sprintf("%v: gang %s returned %v and %q", c.history.GetTime(), strings.Join(arguments, " "), err, output))
	if err != nil {
		return fmt.Errorf("gang %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// runLossless runs an operation that may restart the jobs on hosts, but must lose no work. In half of the cases the leader crashes in it.
func (i *injection) runLossless(hosts []*node, operation func()) {
	i.allowRestartsOn(hosts...)
	i.record.Fault.IsLossless = true
	crashed := make(chan struct{})
	if i.random.IntN(2) == 0 {
		i.record.Fault.Detail = "with a crash of the leader"
		time.AfterFunc(time.Duration(i.random.Int64N(int64(2*time.Second))), func() {
			i.getLeader().kill()
			close(crashed)
		})
	} else {
		close(crashed)
	}
	operation()
	<-crashed
	i.waitForRecovery()
}

func (i *injection) pickRack() (name string, hosts []*node) {
	name = formatRack(i.random.IntN(rackCount))
	return name, slices.DeleteFunc(slices.Clone(i.hosts), func(n *node) bool { return formatRack(slices.Index(i.hosts, n)) != name })
}

// drainAndWipeRack is not marked as a fault that destroys copies, because no checkpoint may need those of a drained host.
func (i *injection) drainAndWipeRack() {
	rack, hosts := i.pickRack()
	i.runLossless(hosts, func() {
		requireSuccess(i.t, i.runGang("drain", "--rack", rack, "--evict-after", "2s"))
		for _, host := range hosts {
			i.replaceDisk(host)
		}
		i.record.Fault.DestroysCopies = false
		i.startStoppedNodes()
		requireSuccess(i.t, i.runGang("undrain", "--rack", rack))
	})
}

// crashDuringDrain crashes any host, and restarts it, because the drain may need its copies.
func (i *injection) crashDuringDrain() {
	rack, hosts := i.pickRack()
	i.allowRestartsOn(hosts...)
	results := make(chan error, 1)
	i.tasks.Go(func() { results <- i.runGang("drain", "--rack", rack, "--evict-after", "2s") })
	i.sleepUpTo(2 * time.Second)
	i.pickVictim().kill()
	i.sleepUpTo(2 * time.Second)
	i.startStoppedNodes()
	requireSuccess(i.t, <-results)
	requireSuccess(i.t, i.runGang("undrain", "--rack", rack))
}

func (i *injection) stopAgent() {
	victim := i.pickNode(i.hosts)
	i.runLossless([]*node{victim}, func() {
		victim.sendSignal(syscall.SIGTERM)
		requireSuccess(i.t, victim.waitForExit())
	})
}

// replaceManager adds a manager and removes a random one. During each change any manager may crash, and returns at once.
func (i *injection) replaceManager() {
	added := i.appendManager()
	added.create()
	added.start()
	i.changeManagers(managerCount+1, "add", added.formatPeer())
	removed := i.pickNode(i.managers)
	i.changeManagers(managerCount, "remove", removed.name)
	i.managers = excludeNodes(i.managers, removed)
	i.configureManagers()
	// It may stay up, and must then do no harm.
	if i.random.IntN(2) == 0 {
		removed.kill()
	}
}

// changeManagers repeats a command until it has succeeded, or the leader lists voterCount managers that are all up.
func (i *injection) changeManagers(voterCount int, arguments ...string) {
	results := make(chan error, 1)
	i.tasks.Go(func() {
		results <- waitUntil(fmt.Sprintf("gang managers %v", arguments), func() bool {
			return i.runGang(append([]string{"managers"}, arguments...)...) == nil || i.hasVoters(voterCount)
		})
	})
	i.sleepUpTo(time.Second)
	if victim := i.pickNode(i.managers); i.random.IntN(3) > 0 {
		victim.kill()
		victim.start()
	}
	requireSuccess(i.t, <-results)
	requireSuccess(i.t, waitUntil(fmt.Sprintf("%d voting managers", voterCount), func() bool { return i.hasVoters(voterCount) }))
}

func (c *cluster) hasVoters(count int) bool {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	response, _ := c.workload.Client.ListManagers(ctx, &emptypb.Empty{})
	return len(response.GetManagers()) == count && !slices.ContainsFunc(response.GetManagers(), func(manager *gangpb.ManagerStatus) bool {
		return manager.State != gangpb.ManagerState_MANAGER_STATE_FOLLOWER && manager.State != gangpb.ManagerState_MANAGER_STATE_LEADER
	})
}

func (i *injection) suspendJob() {
	_, job := i.pickRunningJob()
	i.runLossless(i.hosts, func() {
		// The job may end first. A suspension that the command did not confirm is resumed all the same.
		i.record.Fault.IsMissed = i.runGang("suspend", job.Id) != nil
		if err := i.runGang("resume", job.Id); !i.record.Fault.IsMissed {
			requireSuccess(i.t, err)
		}
	})
}

// cancelJob returns once the workload has resumed the job, or the job has succeeded.
func (i *injection) cancelJob() {
	number, job := i.pickRunningJob()
	i.runLossless(i.hosts, func() { i.cancelAndResume(number, job) })
	// A batch job takes no checkpoint at its cancellation.
	i.record.Fault.IsLossless = !job.Spec.IsBatch()
}

func (i *injection) crashDuringCancellation() {
	number, job := i.pickRunningJob()
	i.allowRestartsOn(i.hosts...)
	hosts := ListJobHosts(job)
	victim := i.getNode(hosts[i.random.IntN(len(hosts))])
	defer time.AfterFunc(time.Duration(i.random.Int64N(int64(400*time.Millisecond))), victim.kill).Stop()
	i.cancelAndResume(number, job)
}

func (i *injection) cancelAndResume(number int, job *gangpb.Job) {
	i.record.Fault.CanceledJob = number
	i.workload.ResumeAfterCancellation(number)
	i.record.Fault.IsMissed = i.runGang("cancel", job.Id) != nil
	requireSuccess(i.t, waitUntil("the resumption of "+job.Spec.Name, func() bool {
		i.startStoppedNodes()
		_, isPending := i.workload.canceledJobs.Load(number)
		current := i.workload.ListJobs()[number]
		return current == nil || !isPending && current.State == gangpb.JobState_JOB_STATE_RUNNING
	}))
}

func (i *injection) preemptJobs() {
	_, shapes := prepareShapes(i.t, []Shape{urgentShape})
	i.runLossless(i.hosts, func() {
		ctx, cancel := context.WithTimeout(i.ctx, waitTimeout)
		defer cancel()
		_, err := i.workload.RunJob(ctx, shapes[0])
		requireSuccess(i.t, err)
	})
}
