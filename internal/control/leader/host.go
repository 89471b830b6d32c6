package leader

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// host is a member of the cluster.
type host struct {
	// issueTimeNanoseconds is that of the current agent's certificate.
	issueTimeNanoseconds int64

	name string
	// state changes only in changeHostState. properties are those of state.
	state      hostState
	properties hostProperties
	// record is replaced, never modified.
	record *statepb.HostRecord
	load   *gangpb.HostLoad
	// storedJobs holds the IDs of the jobs in the host's store, sorted.
	storedJobs []string
	// unreportedJobs holds the IDs of jobs whose record the host must copy, and that storedJobs will have within seconds.
	unreportedJobs []string
	// hasReportedRecords is that of the newest gangpb.HostReport.
	hasReportedRecords bool
	// recordVersions and failedRecordVersions are the sums of those fields of the session's reports.
	recordVersions, failedRecordVersions map[string]uint64
	// duplicateProbe is the outstanding ping that follows another agent's attempt to connect as this host.
	duplicateProbe CallID
	// connectedAt is the uptime at which the newest session began.
	connectedAt time.Duration

	// The ledger, which chargeJob derives from the jobs' records.
	used  scheduler.Resources
	batch scheduler.BatchUsage
	jobs  map[string]*job
	// spare is what the standby plans of waiting jobs reserve beside used.
	spare scheduler.Resources
	disk  diskAccount
	// tasks have an outstanding call to the host.
	tasks []*hostTask
	// stragglers covers this term only.
	stragglers scheduler.StragglerHistory

	// session is 0 while the agent is not connected.
	session  SessionID
	liveness hostLiveness
	health   hostHealth
	// returnedAt is the uptime of the first report after the newest silence, or of the first in this term.
	returnedAt time.Duration
	// directiveAt is the earliest uptime of the session's next directive.
	directiveAt time.Duration
	// endedIncarnations go into every directive, because any one may be lost. The newest is first.
	endedIncarnations []*gangpb.JobIncarnation
	// avoidCopiesUntil is the uptime before which repairs prefer other hosts.
	avoidCopiesUntil time.Duration
	// slowTransfersUntil is the uptime before which the host counts as the slow end of its transfers.
	slowTransfersUntil time.Duration
	// isEvicting is set while the host drains, and the eviction time has passed.
	isEvicting bool
}

func (h *host) getAddress() *gangpb.HostAddress { return h.record.GetDescription().GetAddress() }

func (h *host) listJobs() []*job {
	return slices.SortedFunc(maps.Values(h.jobs), func(a, b *job) int {
		return cmp.Compare(a.record.GetSequence(), b.record.GetSequence())
	})
}

func (c *Core) addHost(record *statepb.HostRecord) *host {
	added := &host{name: record.GetDescription().GetName(), record: record, jobs: map[string]*job{}, disk: diskAccount{entries: map[string]diskEntry{}}}
	added.setState(getInitialHostState(record))
	index, _ := slices.BinarySearchFunc(c.hosts, added, func(a, b *host) int { return cmp.Compare(a.name, b.name) })
	c.hosts = slices.Insert(c.hosts, index, added)
	c.hostsByName[added.name] = added
	return added
}

// updateHost stores a copy of the host's record that update has modified.
func (c *Core) updateHost(h *host, update func(*statepb.HostRecord), events ...*gangpb.Event) {
	h.record = proto.CloneOf(h.record)
	update(h.record)
	c.record(&statepb.Change{Host: h.record}, events...)
	c.requestReconcile()
}

func (c *Core) markHostVerified(h *host) {
	c.updateHost(h, func(record *statepb.HostRecord) { record.NeedsVerification = false })
}

// describeFailure returns the message and the event type for the end of h. That is no failure if the host is drained, or was permitted to stop.
func describeFailure(h *host, cause string) (reason, eventType string) {
	if h.record.GetDrain() == drainComplete {
		return fmt.Sprintf("the drained host %s stopped: %s", h.name, cause), gangpb.EventHostStopped
	}
	if h.health.mayStop {
		return fmt.Sprintf("host %s stopped on request", h.name), gangpb.EventHostStopped
	}
	return fmt.Sprintf("host %s failed: %s", h.name, cause), gangpb.EventHostFailed
}

// failHost marks the host as down.
func (c *Core) failHost(h *host, cause string) {
	reason, eventType := describeFailure(h, cause)
	if eventType == gangpb.EventHostFailed {
		c.hostFailureCount++
	}
	c.markHostDown(h, reason, &gangpb.Event{Type: eventType, Host: h.name, Message: reason})
}

// recordNewInstance records that the host's agent process was replaced, and its VMs are gone. That is
// no failure of the host if the whole cluster was stopped.
func (c *Core) recordNewInstance(h *host) {
	if !h.liveness.isConfirmed && c.isColdStart() {
		c.markHostDown(h, fmt.Sprintf("the agent of host %s restarted while no manager was leading", h.name))
	} else {
		c.failHost(h, "its agent restarted")
	}
}

// markHostDown stores the host's jobs first, so that no stored state has a job on a host that is down.
func (c *Core) markHostDown(h *host, reason string, events ...*gangpb.Event) {
	c.cancelCall(&h.liveness.ping)
	c.cancelCall(&h.liveness.probe)
	c.cancelCall(&h.duplicateProbe)
	c.explainRestarts(h, reason)
	for _, j := range h.listJobs() {
		if j.runsOn(h.name) {
			c.interruptJob(j, &gangpb.Cause{Kind: gangpb.CauseHostFailed, Host: h.name}, reason, nil)
		} else {
			j.Migration = nil
			c.saveJob(j)
		}
	}
	c.changeHostState(h, triggerEvict, events...)
}

// RemoveHost implements gangpb.ClusterServer.RemoveHost.
func (c *Core) RemoveHost(name string) error {
	h, err := c.findHost(name)
	if err != nil {
		return err
	}
	if h.isSuspected() {
		c.failHost(h, "an administrator removed it")
	}
	if !h.isDown() {
		return status.Errorf(codes.FailedPrecondition, "host %s is not down: drain it and stop its agent first", name)
	}
	c.forgetCopiesOn(name)
	c.hosts = slices.DeleteFunc(c.hosts, func(other *host) bool { return other == h })
	delete(c.hostsByName, name)
	c.undoneRestore.forgetHost(name)
	c.record(&statepb.Change{RemovedHost: name})
	return nil
}

// buildCluster returns the hosts that include selects, as the scheduler sees them.
func (c *Core) buildCluster(include func(*host) bool) *scheduler.Cluster {
	c.refreshDiskCharges()
	hosts := make([]scheduler.Host, 0, len(c.hosts))
	for _, h := range c.hosts {
		if !include(h) {
			continue
		}
		description := h.record.GetDescription()
		hosts = append(hosts, scheduler.Host{
			Name:     h.name,
			Rack:     description.GetRack(),
			CPUClass: description.GetCpuClass(),
			CPUs:     getCPUSet(description),
			Labels:   description.GetLabels(),
			Capacity: scheduler.Resources{
				CPUs:                  int64(description.GetReservedCpuCount()),
				MemoryBytes:           int64(description.GetReservedMemoryBytes()),
				StorageBytesPerSecond: int64(description.GetStorageBytesPerSecond()),
			},
			Used:                 h.used.Add(h.spare, 1),
			Noise:                h.load.GetNoise(),
			AverageNoise:         h.load.GetAverageNoise(),
			EpisodeCount:         h.stragglers.CountEpisodes(c.now),
			SinceStraggler:       h.stragglers.GetTimeSinceStraggler(c.now),
			HiddenLoss:           h.stragglers.GetHiddenLoss(),
			NeighborCPUs:         h.load.GetNeighborCpus(),
			DiskQueueLength:      h.load.GetDiskQueueLength(),
			Speed:                scheduler.Speed{Compute: h.load.GetComputeSpeed(), MemoryBytesPerSecond: h.load.GetMemoryBytesPerSecond()},
			CommodityCPUCount:    len(description.GetCpus()) - int(description.GetReservedCpuCount()),
			IsThrottled:          h.load.GetCommodityShare() > 0 && h.load.GetCommodityShare() < 1,
			Batch:                h.batch,
			BatchDirectoryBytes:  int64(min(description.GetBatchDirectoryBytes(), maxHostCapacity)),
			CommodityMemoryBytes: int64(min(description.GetCommodityMemoryBytes(), maxHostCapacity)),
			DrainDelay:           c.getDrainDelay(h),
			ReplicaCount:         h.disk.replicaCount,
			HasSlowTransfers:     c.uptime < h.slowTransfersUntil,
			IsDiskLow:            h.load.GetIsDiskLow(),
			Disk:                 h.getDisk(),
		})
	}
	return scheduler.NewCluster(hosts)
}

func getCPUSet(description *gangpb.HostDescription) scheduler.CPUSet {
	machine, _, err := net.SplitHostPort(description.GetAddress().GetControl())
	if err != nil || len(description.GetCpus()) == 0 {
		return scheduler.CPUSet{}
	}
	return scheduler.CPUSet{Machine: machine, FirstCPU: description.GetCpus()[0]}
}
