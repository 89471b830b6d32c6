package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// replacementTimeout ends a fault under which some job cannot be replaced, such as for lack of slots.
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
	{"cluster power loss", 1, false, func(i *injection) { i.cutPower(i.listNodes()...); i.blameHosts(i.hosts...) }},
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
	// isSkipped is set if the fault could not be injected. It is then not recorded or counted.
	isSkipped bool
	// oldLeader led the cluster when the fault began.
	oldLeader string
}

// injectFault injects and records one fault, and reports whether it took place.
func (c *cluster) injectFault(kind string, inject func(*injection)) bool {
	i := &injection{cluster: c, record: Record{Time: c.history.GetTime(), Fault: &Fault{Kind: kind}}, oldLeader: c.logs.getLeader()}
	c.logs.appendLine("test", fmt.Sprintf("%v: %s begins", i.record.Time, kind))
	inject(i)
	i.record.Fault.EndTime = c.history.GetTime()
	c.logs.appendLine("test", fmt.Sprintf("%v: fault ends: %+v, skipped: %t", c.history.GetTime(), *i.record.Fault, i.isSkipped))
	if !i.isSkipped {
		c.history.Append(i.record)
	}
	return !i.isSkipped
}

// mayDestroyCopies reports whether the jobs that may have a corrupted copy have ended. Corruption
// may stay unnoticed for an hour, so no repair can be awaited.
func (c *cluster) mayDestroyCopies() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(c.workload.ListJobs())), func(number int) bool { return number <= c.lastCorruptedJob })
}

// blameHosts allows the jobs on nodes to restart. Managers among nodes allow nothing.
func (i *injection) blameHosts(nodes ...*node) {
	for _, n := range nodes {
		if slices.Contains(i.hosts, n) {
			i.record.Fault.Hosts = append(i.record.Fault.Hosts, n.name)
		}
	}
}

func (i *injection) pickNode(nodes []*node) *node {
	return nodes[i.random.IntN(len(nodes))]
}

// pickVictim returns a random host, and blames it.
func (i *injection) pickVictim() *node {
	victim := i.pickNode(i.hosts)
	i.blameHosts(victim)
	return victim
}

// pickCommunicatingHosts returns two hosts with ranks of one job, if there are such, and blames them.
func (i *injection) pickCommunicatingHosts() (first, second *node) {
	first = i.pickNode(i.hosts)
	second = i.pickNode(excludeNodes(i.hosts, first))
	for range 10 {
		if _, job := i.workload.PickRunningJob(i.random); job != nil && job.Ranks[0].Host != job.Ranks[len(job.Ranks)-1].Host {
			first, second = i.getNode(job.Ranks[0].Host), i.getNode(job.Ranks[len(job.Ranks)-1].Host)
			break
		}
	}
	i.blameHosts(first, second)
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
	since := i.history.GetTime() + 200*time.Millisecond
	pollUntil(replacementTimeout, func() bool { return i.areJobsAdvancing(since, victim.name) })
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

// pauseBriefly blames no host, so any restart is a violation.
func (i *injection) pauseBriefly(victim *node) {
	i.record.Fault.Detail = victim.name
	victim.setFrozen(true)
	time.Sleep(800 * time.Millisecond)
	victim.setFrozen(false)
	time.Sleep(time.Second)
}

// formatDropRule returns an nftables rule that drops the packets from senders to receivers that
// also match condition.
func formatDropRule(senders, receivers []*node, condition string) string {
	formatSet := func(nodes []*node) string {
		var addresses []string
		for _, n := range nodes {
			addresses = append(addresses, n.address)
		}
		return "{" + strings.Join(addresses, ",") + "}"
	}
	return fmt.Sprintf("ip saddr %s ip daddr %s %s drop;", formatSet(senders), formatSet(receivers), condition)
}

func formatPartition(first, second []*node, condition string) string {
	return formatDropRule(first, second, condition) + formatDropRule(second, first, condition)
}

// dropPackets applies rules to the traffic between nodes. Clients still reach every node.
func (c *cluster) dropPackets(rules string) (heal func()) {
	requireSuccess(c.t, runCommand("nft", fmt.Sprintf("table bridge %s { chain forward { type filter hook forward priority 0; %s }; }", c.name, rules)))
	return func() { requireSuccess(c.t, runCommand("nft", "delete table bridge "+c.name)) }
}

func (c *cluster) isolateNode(victim *node) (heal func()) {
	return c.dropPackets(formatPartition([]*node{victim}, excludeNodes(c.listNodes(), victim), ""))
}

func (i *injection) isolateHost() {
	victim := i.pickVictim()
	defer i.isolateNode(victim)()
	i.waitForReplacement(victim)
}

func (i *injection) isolateHostOneWay() {
	victim := i.pickVictim()
	senders, receivers := []*node{victim}, excludeNodes(i.listNodes(), victim)
	if i.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	defer i.dropPackets(formatDropRule(senders, receivers, ""))()
	i.waitForReplacement(victim)
}

func (i *injection) separateHostFromManagers() {
	victim := i.pickVictim()
	defer i.dropPackets(formatPartition([]*node{victim}, i.managers, ""))()
	i.waitForReplacement(victim)
}

// separateHosts leaves every heartbeat to the managers intact.
func (i *injection) separateHosts(conditions ...string) {
	first, second := i.pickCommunicatingHosts()
	var rules string
	for _, condition := range conditions {
		rules += formatPartition([]*node{first}, []*node{second}, condition)
	}
	defer i.dropPackets(rules)()
	since := i.history.GetTime() + time.Second
	pollUntil(replacementTimeout, func() bool { return i.areJobsAdvancing(since) })
}

// separateStreams leaves the heartbeats to coordinators intact too.
func (i *injection) separateStreams() {
	i.separateHosts(fmt.Sprintf("th dport %d", streamPort), fmt.Sprintf("th sport %d", streamPort))
}

func (i *injection) resetStreams() {
	first, second := i.pickCommunicatingHosts()
	first.runInside("ss", "--kill", "--tcp", fmt.Sprintf("dst %s and ( sport = %d or dport = %[2]d )", second.address, streamPort))
	time.Sleep(500 * time.Millisecond)
}

// cutPower discards what the nodes have not synced, and ends their processes.
func (i *injection) cutPower(nodes ...*node) {
	for _, n := range nodes {
		n.setFrozen(true)
	}
	for _, n := range nodes {
		requireSuccess(i.t, n.controlDisk(ioctlShutdown, shutdownWithoutFlush))
		n.kill()
	}
	for _, n := range nodes {
		n.setFrozen(false)
		requireSuccess(i.t, n.waitForExit())
		n.unmountDisk()
		n.mountDisk()
	}
}

// cutHostPower also silences the host, since a machine without power resets no connection.
func (i *injection) cutHostPower() {
	victim := i.pickVictim()
	defer i.isolateNode(victim)()
	i.cutPower(victim)
	i.waitForReplacement(victim)
}

func (i *injection) fillDisk() {
	victim := i.pickVictim()
	defer fillDisk(victim)()
	time.Sleep(time.Second)
	i.sleepUpTo(3 * time.Second)
}

// fillDisk allocates all free space, and keeps allocating what the node frees.
func fillDisk(victim *node) (release func()) {
	filler, err := os.Create(victim.getDiskPath("filler"))
	requireSuccess(victim.cluster.t, err)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for isActive := true; isActive; isActive = sleepUnlessStopped(victim.cluster.ctx, stop, 50*time.Millisecond) {
			// This fails with ENOSPC, and keeps what it allocated until then.
			_ = unix.Fallocate(int(filler.Fd()), 0, 0, diskBytes)
		}
	}()
	return func() {
		close(stop)
		<-stopped
		requireSuccess(victim.cluster.t, errors.Join(filler.Close(), os.Remove(filler.Name())))
	}
}

// stallDiskThenCrash blocks all writes of one host for longer than any interval, so that its jobs
// cannot commit, and then crashes it.
func (i *injection) stallDiskThenCrash() {
	victim := i.pickVictim()
	requireSuccess(i.t, victim.controlDisk(ioctlFreeze, 0))
	time.Sleep(4 * time.Second)
	victim.kill()
	requireSuccess(i.t, victim.controlDisk(ioctlThaw, 0))
}

// replaceDisk kills victim and gives it an empty disk.
func (i *injection) replaceDisk(victim *node) {
	victim.kill()
	requireSuccess(i.t, victim.waitForExit())
	victim.unmountDisk()
	victim.formatDisk()
}

// destroyHolderAfterCommit tests P1: the job must resume from the confirmed checkpoint.
func (i *injection) destroyHolderAfterCommit() {
	number, job := i.workload.PickRunningJob(i.random)
	if i.isSkipped = job == nil || i.workload.RequestOperation(i.ctx, Operation{Job: number, Name: OperationCheckpoint}) != nil; i.isSkipped {
		return
	}
	victim := i.getNode(job.Ranks[i.random.IntN(len(job.Ranks))].Host)
	i.record.Time = i.history.GetTime()
	i.blameHosts(victim)
	i.replaceDisk(victim)
}

func (i *injection) wipeLiveStore() {
	victim := i.pickVictim()
	requireSuccess(i.t, waitUntil("the removal of the store", func() bool { return os.RemoveAll(victim.getDiskPath("store")) == nil }))
	// The agent looks at its store once a second.
	time.Sleep(3 * time.Second)
}

// corruptStore damages all of a host's copies, and restarts a job so that they are read.
func (i *injection) corruptStore() {
	i.corruptSegments(i.pickVictim())
	i.lastCorruptedJob = int(i.workload.lastJobNumber.Load())
	if number, job := i.workload.PickRunningJob(i.random); job != nil {
		_ = i.workload.RequestOperation(i.ctx, Operation{Job: number, Name: OperationRestart})
	}
}

// corruptSegments inverts one byte in every 16th stored block.
func (i *injection) corruptSegments(victim *node) {
	const blockBytes = 4096
	_ = filepath.WalkDir(victim.getDiskPath("store"), func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer file.Close()
			for offset, value := int64(0), []byte{0}; filepath.Ext(path) == ".seg"; offset += 16 * blockBytes {
				if offset, err = file.Seek(offset, unix.SEEK_DATA); err != nil {
					break
				}
				position := offset + i.random.Int64N(blockBytes)
				_, _ = file.ReadAt(value, position)
				_, _ = file.WriteAt([]byte{^value[0]}, position)
			}
		}
		return nil
	})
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
}
