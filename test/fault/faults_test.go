package fault

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// replacementTimeout ends a fault under which some job cannot be replaced, for lack of slots or of its checkpoint's holders.
const replacementTimeout = 10 * time.Second

// faultKind is a way to disturb a cluster. inject returns once the disturbance is removed, except
// that waitForRecovery starts the nodes that are down.
type faultKind struct {
	name string
	// weight is the number of times that the kind occurs in each cycle of a campaign.
	weight int
	// destroysCopies marks a fault that may be injected only while all other copies are intact.
	destroysCopies bool
	inject         func(*injection)
}

var faultKinds = []faultKind{
	{"agent crash", 2, false, (*injection).crashAgent},
	{"agent crash, quick return", 1, false, func(i *injection) { i.pickVictim().kill(); i.sleepUpTo(time.Second) }},
	{"crash at a step", 16, false, func(i *injection) { i.disturbAtStep(i.pickStepFault(), false) }},
	{"pause at a step", 2, false, func(i *injection) { i.disturbAtStep(i.pickStepFault(), true) }},
	{"second crash during recovery", 2, false, (*injection).crashDuringRecovery},
	{"host power loss", 1, false, (*injection).cutHostPower},
	{"cluster power loss", 1, false, (*injection).cutClusterPower},
	{"agent pause", 1, false, (*injection).pauseAgent},
	{"host pause", 1, false, (*injection).pauseHost},
	{"host pause of 0.8 s", 2, false, func(i *injection) { i.pauseBriefly(i.pickNode(i.hosts)) }},
	{"full partition", 1, false, (*injection).isolateHost},
	{"one-way partition", 1, false, (*injection).isolateHostOneWay},
	{"partition between two hosts", 1, false, func(i *injection) { i.separateHosts("") }},
	{"partition of rank streams only", 1, false, (*injection).separateStreams},
	{"partition from the managers", 1, false, (*injection).separateHostFromManagers},
	{"stream reset", 2, false, (*injection).resetStreams},
	{"full disk", 1, false, (*injection).fillDisk},
	{"stalled disk, then a crash", 1, false, (*injection).stallDiskThenCrash},
	{"holder destroyed after a commit", 2, true, (*injection).destroyHolderAfterCommit},
	{"store wiped under its agent", 1, true, (*injection).wipeLiveStore},
	{"corrupted store", 1, true, (*injection).corruptStore},
	{"leader crash", 1, false, func(i *injection) { i.getLeader().kill(); i.waitForNewLeader() }},
	{"leader pause", 1, false, (*injection).pauseLeader},
	{"leader partition", 1, false, (*injection).isolateLeader},
	{"manager with an empty disk", 1, false, (*injection).wipeManager},
	{"manager with an old disk", 1, false, (*injection).revertManager},
	{"quorum loss, then a crash", 1, false, (*injection).loseQuorumThenCrash},
}

// injection is one fault in progress.
type injection struct {
	*cluster
	record Record
	// oldLeader led the cluster when the fault began.
	oldLeader string
}

// injectFault injects and records one fault, and returns its record. The fault ends when inject returns, unless inject has set its end.
func (c *cluster) injectFault(kind string, inject func(*injection)) *Fault {
	i := &injection{cluster: c, record: Record{Time: c.history.GetTime(), Fault: &Fault{Kind: kind}}, oldLeader: c.logs.getLeader()}
	c.logs.appendLine("test", fmt.Sprintf("%v: %s begins", i.record.Time, kind))
	inject(i)
	i.record.Fault.EndTime = cmp.Or(i.record.Fault.EndTime, c.history.GetTime())
	c.logs.appendLine("test", fmt.Sprintf("%v: fault ends: %+v", c.history.GetTime(), *i.record.Fault))
	c.history.Append(i.record)
	return i.record.Fault
}

// mayDestroyCopies reports whether the jobs that may have a corrupted copy have ended. Corruption
// may stay unnoticed for an hour, so no repair can be awaited.
func (c *cluster) mayDestroyCopies() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(c.workload.ListJobs())), func(number int) bool { return number <= c.lastCorruptedJob })
}

// allowRestartsOn allows the jobs on nodes to restart. Managers among nodes allow nothing.
func (i *injection) allowRestartsOn(nodes ...*node) {
	for _, n := range nodes {
		if slices.Contains(i.hosts, n) {
			i.record.Fault.Hosts = append(i.record.Fault.Hosts, n.name)
		}
	}
}

func (i *injection) pickNode(nodes []*node) *node {
	return nodes[i.random.IntN(len(nodes))]
}

// pickVictim returns a random host, and allows restarts on it.
func (i *injection) pickVictim() *node {
	victim := i.pickNode(i.hosts)
	i.allowRestartsOn(victim)
	return victim
}

// pickCommunicatingHosts returns two hosts with ranks of one job, if there are such, and allows restarts on them.
func (i *injection) pickCommunicatingHosts() (first, second *node) {
	first = i.pickNode(i.hosts)
	second = i.pickNode(excludeNodes(i.hosts, first))
	for range 10 {
		if _, job := i.pickRunningJob(); job.Ranks[0].Host != job.Ranks[len(job.Ranks)-1].Host {
			first, second = i.getNode(job.Ranks[0].Host), i.getNode(job.Ranks[len(job.Ranks)-1].Host)
			break
		}
	}
	i.allowRestartsOn(first, second)
	return first, second
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func (i *injection) getLeader() *node {
	return i.getNode(i.oldLeader)
}

func (i *injection) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(i.random.Int64N(int64(limit))))
}

// waitForReplacement returns once all jobs advance without the given host.
func (i *injection) waitForReplacement(victim *node) {
	i.waitForJobs(i.history.GetTime()+200*time.Millisecond, victim.name)
}

// waitForJobs keeps the fault until every job has made a step after since, away from avoidedHosts. It records the jobs
// that have neither done so within waitTimeout nor reported that they wait for a host.
func (i *injection) waitForJobs(since time.Duration, avoidedHosts ...string) {
	if pollUntil(replacementTimeout, func() bool { return len(i.listStalledJobs(since, avoidedHosts...)) == 0 }) {
		return
	}
	pollUntil(waitTimeout-replacementTimeout, func() bool {
		jobs := i.listStalledJobs(since, avoidedHosts...)
		maps.DeleteFunc(jobs, func(_ int, job *gangpb.Job) bool { return waitPattern.MatchString(job.Reason) })
		i.record.Fault.StalledJobs = slices.Sorted(maps.Keys(jobs))
		return len(jobs) == 0
	})
}

// waitForNodes ends a fault that has left no leader. No job can restart before the nodes are back and have elected one.
func (i *injection) waitForNodes() {
	requireSuccess(i.t, waitUntil("a leader to which all hosts are ready", func() bool {
		_, blockingReason := i.findReadyStores()
		return blockingReason == ""
	}))
}

func (i *injection) waitForNewLeader() {
	requireSuccess(i.t, waitUntil("a new leader", func() bool { return i.logs.getLeader() != i.oldLeader }))
}

func (i *injection) crashAgent() {
	victim := i.pickVictim()
	victim.kill()
	i.waitForReplacement(victim)
}

func (i *injection) pauseAgent() {
	victim := i.pickVictim()
	victim.isPaused.Store(true)
	defer victim.isPaused.Store(false)
	victim.sendSignal(syscall.SIGSTOP)
	i.waitForReplacement(victim)
	victim.sendSignal(syscall.SIGCONT)
}

func (i *injection) pauseHost() {
	victim := i.pickVictim()
	victim.setFrozen(true)
	i.waitForReplacement(victim)
	victim.setFrozen(false)
}

// pauseBriefly allows restarts on no host, so any restart is a violation.
func (i *injection) pauseBriefly(victim *node) {
	i.record.Fault.Detail = victim.name
	victim.setFrozen(true)
	time.Sleep(800 * time.Millisecond)
	victim.setFrozen(false)
	time.Sleep(time.Second)
}

func (i *injection) pauseLeader() {
	i.getLeader().setFrozen(true)
	i.waitForNewLeader()
	i.sleepUpTo(time.Second)
	i.getLeader().setFrozen(false)
}

func (i *injection) isolateLeader() {
	others := i.listNodes()
	if i.random.IntN(2) == 0 {
		// The agents still reach the deposed leader.
		others = i.managers
	}
	defer i.dropPackets(formatPartition([]*node{i.getLeader()}, excludeNodes(others, i.getLeader()), ""))()
	i.waitForNewLeader()
	i.sleepUpTo(2 * time.Second)
}

func (i *injection) wipeManager() {
	victim := i.pickNode(i.managers)
	i.record.Fault.Detail = victim.name
	i.replaceDisk(victim)
}

// revertManager returns a manager with a disk that lacks the last seconds of commits, and crashes
// the leader at once, so that the old disk would decide an election if it could vote.
func (i *injection) revertManager() {
	victim := i.pickNode(excludeNodes(i.managers, i.getLeader()))
	i.record.Fault.Detail = victim.name
	requireSuccess(i.t, victim.controlDisk(ioctlFreeze, 0))
	err := runCommand("cp", "--sparse=always", victim.getPath("disk.img"), victim.getPath("old.img"))
	requireSuccess(i.t, errors.Join(err, victim.controlDisk(ioctlThaw, 0)))
	time.Sleep(2 * time.Second)
	victim.kill()
	requireSuccess(i.t, victim.waitForExit())
	victim.unmountDisk()
	requireSuccess(i.t, os.Rename(victim.getPath("old.img"), victim.getPath("disk.img")))
	victim.mountDisk()
	victim.start()
	i.sleepUpTo(time.Second)
	i.getLeader().kill()
}

// loseQuorumThenCrash keeps all jobs from committing for longer than any interval, and then
// crashes a host.
func (i *injection) loseQuorumThenCrash() {
	paused := excludeNodes(i.managers, i.pickNode(i.managers))
	for _, manager := range paused {
		manager.setFrozen(true)
	}
	time.Sleep(4 * time.Second)
	i.pickVictim().kill()
	for _, manager := range paused {
		manager.setFrozen(false)
	}
	i.waitForNodes()
}
