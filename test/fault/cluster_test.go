package fault

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const (
	managerCount = 3
	streamPort   = 7411
	// serverPort receives the messages of job scripts, on the address of the bridge.
	serverPort = 7500
)

// settings describe the hosts and managers of a cluster.
type settings struct {
	hostCount, slotCount int
	reservedMemory       string
	// stagingMemories apply to the hosts in turn.
	stagingMemories []string
	// maxStoreBytes is that of Usage.
	diskBytes, maxStoreBytes int64
	evictionTimeout          time.Duration
	// commitsOnlyAtSync keeps ext4 from making changes durable periodically, or at a rename.
	commitsOnlyAtSync bool
	// hasRacks gives each host a rack, and its name as a label.
	hasRacks bool
	// limit applies to the user of all jobs, unless it is zero.
	limit Resources
}

func getDefaultSettings() settings {
	return settings{hostCount: 5, slotCount: 2, reservedMemory: "512MiB", stagingMemories: []string{"32MiB"}, diskBytes: 1 << 30, evictionTimeout: *evictionTimeoutFlag}
}

var lastClusterNumber atomic.Int64

// cluster is a set of nodes on one bridge, with a workload, observers and a history.
type cluster struct {
	settings
	t *testing.T
	// name is that of the bridge and of its nftables table.
	name string
	// subnet is the prefix of each address.
	subnet string
	// createdManagerCount includes those that have been removed.
	createdManagerCount int
	// directory is in memory. recordDirectory is on disk, and is kept if the test fails.
	directory, recordDirectory string
	gangPath                   string
	authority                  *pki.Authority
	managers, hosts            []*node
	logs                       *logServer
	history                    *History
	workload                   *Workload
	shapes                     []Shape
	faultKinds                 []faultKind
	// random draws the parameters of a fault. placementRandom draws what depends on the jobs that run at that time.
	random, placementRandom *rand.Rand

	// ctx ends the observers and clients, and tasks waits for them.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// isHistoryKept keeps the history of a test that passes.
	isHistoryKept bool
	// lastCorruptedJob is the highest job number that may have an unrepaired corrupted copy.
	lastCorruptedJob int
	// stepFaultIndex is the position in the walk through all step faults.
	stepFaultIndex int
	// hasHungJob is set once a scenario has waited waitTimeout for its job.
	hasHungJob bool
	// observedRankCount counts the processes whose first step an observer knows.
	observedRankCount atomic.Int64

	mu sync.Mutex
	// lastSteps has the newest step of each job's rank 0.
	lastSteps map[int]Record
	// firstJobSteps has the newest step of each rank of the job with the number scenarioJob.
	firstJobSteps map[int]int
}

// startCluster starts the nodes and observers. It submits no job.
func startCluster(t *testing.T, gangPath string, seed uint64, shapes []Shape) *cluster {
	return startCustomCluster(t, gangPath, seed, shapes, getDefaultSettings())
}

func startClusterWithWait(t *testing.T, gangPath string, seed uint64, shapes []Shape, evictionTimeout time.Duration) *cluster {
	custom := getDefaultSettings()
	custom.evictionTimeout = evictionTimeout
	return startCustomCluster(t, gangPath, seed, shapes, custom)
}

func startCustomCluster(t *testing.T, gangPath string, seed uint64, shapes []Shape, custom settings) *cluster {
	number := lastClusterNumber.Add(1)
	c := &cluster{t: t, name: fmt.Sprintf("cluster%d", number), gangPath: gangPath, random: rand.New(rand.NewPCG(seed, 0)), lastSteps: map[int]Record{}, firstJobSteps: map[int]int{}}
	c.settings, c.faultKinds = custom, faultKinds
	c.placementRandom = rand.New(rand.NewPCG(0, seed))
	stepperPath, shapes := prepareShapes(t, shapes)
	c.directory, c.shapes = getSharedPath(c.name), shapes
	c.createDirectories(seed)
	subnet := fmt.Sprintf("10.%d.%d.", number/256, number%256)
	requireSuccess(t, runCommand("ip", "link", "add", "name", c.name, "up", "type", "bridge"))
	requireSuccess(t, runCommand("ip", "link", "set", c.name, "address", "02:00:00:00:00:01"))
	requireSuccess(t, runCommand("ip", "address", "add", subnet+"1/24", "dev", c.name))
	t.Cleanup(func() { _ = runCommand("ip", "link", "delete", c.name) })
	c.createNodes(subnet)

	api, err := client.Open(filepath.Join(c.directory, config.ClientFileName))
	requireSuccess(t, err)
	startTime := time.Now()
	c.history, err = OpenHistory(filepath.Join(c.recordDirectory, "history.jsonl"), func() time.Duration { return time.Since(startTime) })
	requireSuccess(t, err)
	c.logs.setHistory(c.history)
	c.logs.appendLine("test", "the history starts at "+startTime.Format(time.RFC3339Nano))
	c.workload = &Workload{History: c.history, Client: api, GangPath: gangPath, StepperPath: stepperPath, Directory: filepath.Join(c.recordDirectory, "jobs")}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	t.Cleanup(func() {
		c.cancel()
		c.tasks.Wait()
		api.Close()
		c.logs.setHistory(nil)
		c.history.Close()
	})
	if slices.ContainsFunc(shapes, Shape.isScript) {
		listener, err := net.Listen("tcp", fmt.Sprintf("%s1:%d", subnet, serverPort))
		requireSuccess(t, err)
		t.Cleanup(func() { listener.Close() })
		c.workload.ServerAddress = fmt.Sprintf("%s1/%d", subnet, serverPort)
		go c.workload.ServeMessages(listener)
	}
	for _, host := range c.hosts {
		observer := &Observer{
			History: c.history, Host: host.name, SlotCount: c.slotCount, MaxStoreBytes: c.maxStoreBytes, StoreDirectory: host.getDiskPath("store"),
			ListProcesses: host.listProcesses, IsPaused: host.isPaused.Load, OnStep: c.recordStep, HasBatchJobs: slices.ContainsFunc(shapes, Shape.isBatch),
			OnFirstSample: c.recordFirstSample,
		}
		c.tasks.Go(func() { observer.Run(c.ctx) })
	}
	c.waitForRecovery()
	if c.limit != (Resources{}) {
		requireSuccess(t, c.runGang("limits", "set", "--default", "--max-reserved-cpus", fmt.Sprint(c.limit.Reserved), "--max-batch-jobs", fmt.Sprint(c.limit.Batch)))
		c.tasks.Go(func() {
			for sleepUnlessStopped(c.ctx, nil, accountPeriod) {
				c.workload.RecordAccount(c.ctx, c.limit)
			}
		})
	}
	return c
}

func (c *cluster) createDirectories(seed uint64) {
	var err error
	c.recordDirectory, err = os.MkdirTemp("", fmt.Sprintf("gang-fault-seed-%d-", seed))
	requireSuccess(c.t, err)
	c.t.Cleanup(func() {
		os.RemoveAll(c.directory)
		if c.t.Failed() || *keepFlag || c.isHistoryKept {
			c.t.Logf("seed %d; the history and the nodes' logs are in %s", seed, c.recordDirectory)
		} else {
			os.RemoveAll(c.recordDirectory)
		}
	})
	c.logs = startLogServer(c.t, filepath.Join(c.directory, "logs"), filepath.Join(c.recordDirectory, "nodes.log"))
}

func (c *cluster) createNodes(subnet string) {
	c.subnet = subnet
	var err error
	c.authority, err = pki.CreateAuthority(c.getAuthorityDirectory())
	requireSuccess(c.t, err)
	var addresses []string
	for range managerCount {
		addresses = append(addresses, c.appendManager().address+":7400")
	}
	requireSuccess(c.t, daemon.WriteAdminConfig(c.authority, c.directory, addresses, 0, 0))
	cpus, err := machine.ListCPUs()
	requireSuccess(c.t, err)
	for index := range c.hostCount {
		n := &node{cluster: c, name: fmt.Sprintf("host-%d", index), role: pki.RoleAgent, address: subnet + strconv.Itoa(20+index)}
		var hostCPUs config.CPUList
		for offset := range max(c.slotCount+1, min(len(cpus), 8)) {
			hostCPUs = append(hostCPUs, cpus[(int(lastClusterNumber.Load())+index*c.slotCount+offset)%len(cpus)])
		}
		n.arguments = []string{
			"agent", "--managers", strings.Join(addresses, ","), "--advertise-host", n.address, "--cpus", hostCPUs.String(), "--shared-cpus",
			"--reserved-cpus", strconv.Itoa(c.slotCount), "--reserved-memory", c.reservedMemory, "--staging-memory", c.stagingMemories[index%len(c.stagingMemories)],
		}
		if c.hasRacks {
			n.arguments = append(n.arguments, "--rack", formatRack(index), "--labels", n.name)
		}
		c.hosts = append(c.hosts, n)
	}
	for _, n := range c.listNodes() {
		n.create()
	}
}

// appendManager does not create the node.
func (c *cluster) appendManager() *node {
	n := &node{cluster: c, name: fmt.Sprintf("manager-%d", c.createdManagerCount), role: pki.RoleManager, address: c.subnet + strconv.Itoa(100+c.createdManagerCount)}
	c.managers = append(c.managers, n)
	c.createdManagerCount++
	c.configureManagers()
	return n
}

// configureManagers sets the arguments of each manager's next start.
func (c *cluster) configureManagers() {
	var peers []string
	for _, n := range c.managers {
		peers = append(peers, n.formatPeer())
	}
	for _, n := range c.managers {
		n.arguments = []string{"manager", "--peers", strings.Join(peers, ","), "--authority-dir", c.getAuthorityDirectory()}
		if c.evictionTimeout != liveness.DefaultEvictionTimeout {
			n.arguments = append(n.arguments, "--eviction-timeout", c.evictionTimeout.String())
		}
		if slices.ContainsFunc(c.shapes, Shape.isScript) {
			n.arguments = append(n.arguments, "--outbound-networks", fmt.Sprintf("%s1:%d", c.subnet, serverPort))
		}
	}
}

func (n *node) formatPeer() string { return n.name + "=" + n.address + ":7401" }

func (c *cluster) getAuthorityDirectory() string { return filepath.Join(c.directory, "authority") }

func (c *cluster) listNodes() []*node {
	return slices.Concat(c.managers, c.hosts)
}

func (c *cluster) getNode(name string) *node {
	nodes := c.listNodes()
	return nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.name == name })]
}

func (c *cluster) recordStep(step Step) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if step.Job == scenarioJob {
		c.firstJobSteps[step.Rank] = step.Current
	}
	if step.Rank == 0 {
		c.lastSteps[step.Job] = Record{Time: c.history.GetTime(), Step: &step}
	}
}

// recordFirstSample covers a process that has reached a gate before its observer saw it, and so has no step to record.
func (c *cluster) recordFirstSample(step Step) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if step.Job == scenarioJob {
		c.firstJobSteps[step.Rank] = step.Current
	}
	c.observedRankCount.Add(1)
}

// getLastStep returns the newest step of a job's rank 0, and its time.
func (c *cluster) getLastStep(job int) (step int, stepTime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if record := c.lastSteps[job]; record.Step != nil {
		return record.Step.Current, record.Time
	}
	return 0, 0
}

// pickRunningJob waits until a job runs, and returns a random one.
func (c *cluster) pickRunningJob() (number int, job *gangpb.Job) {
	requireSuccess(c.t, waitUntil("a running job", func() bool {
		number, job = c.workload.PickRunningJob(c.placementRandom)
		return job != nil
	}))
	return number, job
}

// listStalledJobs returns the started jobs that have not just made a step away from avoidedHosts, by job number.
func (c *cluster) listStalledJobs(since time.Duration, avoidedHosts ...string) map[int]*gangpb.Job {
	jobs := c.workload.ListJobs()
	maps.DeleteFunc(jobs, func(number int, job *gangpb.Job) bool {
		_, stepTime := c.getLastStep(number)
		isOnAvoidedHost := slices.ContainsFunc(ListJobHosts(job), func(host string) bool { return slices.Contains(avoidedHosts, host) })
		isAdvancing := job.State == gangpb.JobState_JOB_STATE_RUNNING && !isOnAvoidedHost && stepTime >= max(since, c.history.GetTime()-time.Second)
		return job.Incarnation == 0 || job.State.IsFinal() || isAdvancing
	})
	return jobs
}

// waitForRecovery starts the nodes that are down, as a service manager would. It returns when all
// nodes serve, all jobs advance, and every image has two holders again.
func (c *cluster) waitForRecovery() {
	c.t.Helper()
	var blockingReason string
	since := c.history.GetTime() + 100*time.Millisecond
	isRecovered := pollUntil(waitTimeout, func() bool {
		blockingReason = c.findBlockingReason(since)
		return blockingReason == ""
	})
	if !isRecovered {
		c.dumpState()
		c.t.Fatalf("no recovery after %v, at %v: %s", waitTimeout, c.history.GetTime(), blockingReason)
	}
	c.history.Append(Record{IsRecovered: true})
}

func (c *cluster) startStoppedNodes() {
	for _, n := range c.listNodes() {
		if !n.isRunning() || n.isKilled.Load() {
			n.start()
		}
	}
}

// findReadyStores starts the nodes that are down. It returns the store ID of each host, or which nodes do not serve yet.
func (c *cluster) findReadyStores() (storeIDs map[string]string, blockingReason string) {
	c.startStoppedNodes()
	for _, manager := range c.managers {
		if !daemon.IsReady(manager.getDiskPath(".")) {
			return nil, manager.name + " is not ready"
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	response, err := c.workload.Client.ListHosts(ctx, &emptypb.Empty{})
	storeIDs = map[string]string{}
	for _, host := range response.GetHosts() {
		if host.GetQuarantine().GetFault().GetKind() == gangpb.FaultFlapping {
			// Its probation exceeds waitTimeout. A host with any other kind of quarantine must return by itself.
			_, _ = c.workload.Client.UndrainHost(ctx, &gangpb.HostRequest{Host: host.Description.Name})
		}
		if n := c.getNode(host.Description.Name); host.State == gangpb.HostState_HOST_STATE_READY && int(host.Description.AgentPid) == n.process.Pid {
			storeIDs[n.name] = host.Description.StoreId
		}
	}
	if len(storeIDs) < c.hostCount {
		return nil, fmt.Sprintf("the ready hosts are %v (error: %v)", storeIDs, err)
	}
	return storeIDs, ""
}

func (c *cluster) findBlockingReason(since time.Duration) string {
	storeIDs, blockingReason := c.findReadyStores()
	if blockingReason != "" {
		return blockingReason
	}
	for _, job := range c.workload.ListJobs() {
		for _, image := range job.Checkpoint.ListImages() {
			if holders := slices.DeleteFunc(slices.Clone(image.Holders), func(h *gangpb.Holder) bool { return storeIDs[h.Host] != h.StoreId }); len(holders) < 2 {
				return fmt.Sprintf("an image of %s has the intact holders %v", job.Spec.Name, holders)
			}
		}
	}
	if len(c.listStalledJobs(since)) > 0 {
		return "a job makes no steps"
	}
	return ""
}

// dumpState writes the jobs and the nodes' goroutines to the log. It ends the nodes.
func (c *cluster) dumpState() {
	for number, job := range c.workload.ListJobs() {
		step, stepTime := c.getLastStep(number)
		c.t.Logf("job %d (%s): %v, incarnation %d on %v, step %d at %v: %s", number, job.Id, job.State, job.Incarnation, ListJobHosts(job), step, stepTime, job.Reason)
	}
	for _, n := range c.listNodes() {
		c.logs.appendLine("test", "goroutines of "+n.name)
		n.sendSignal(syscall.SIGQUIT)
		pollUntil(2*time.Second, func() bool { return !n.isRunning() })
	}
}

// checkHistory stops the clients and observers, and judges what they recorded.
func (c *cluster) checkHistory() *Report {
	c.cancel()
	c.tasks.Wait()
	records := c.readHistory()
	c.logs.mu.Lock()
	defer c.logs.mu.Unlock()
	if c.logs.hasPanics {
		c.t.Error("a node panicked")
	}
	report := Check(records)
	// Only the allowance for steps in progress accepts such a loss, so it deserves a look.
	c.isHistoryKept = report.MaxLostIntervals > 1
	return report
}

func (c *cluster) readHistory() []Record {
	requireSuccess(c.t, c.history.Flush())
	records, err := ReadHistories(filepath.Join(c.recordDirectory, "history.jsonl"))
	requireSuccess(c.t, err)
	return records
}

func requireNoViolations(t *testing.T, report *Report) {
	t.Helper()
	for _, violation := range report.Violations {
		t.Error(violation)
	}
}
