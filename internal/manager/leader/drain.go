package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/scheduler"
	"github.com/gang-cluster/gang/internal/state/statepb"
)

const (
	drainRetryDelay  = time.Second
	drainCallTimeout = 30 * time.Minute
)

// SetDraining starts or ends the drain of a host.
func (c *Core) SetDraining(name string, isDraining bool) error {
	h, err := c.findHost(name)
	if err != nil || h.isDraining() == isDraining {
		return err
	}
	drain := statepb.Drain_DRAIN_NONE
	if isDraining {
		drain = statepb.Drain_DRAIN_IN_PROGRESS
		remainingCount := len(c.listHostNames(func(other *host) bool { return other != h && !other.isDraining() }))
		if remainingCount < requiredCopyCount && c.holdsImage(h, func(*gangpb.SavedImage) bool { return true }) {
			return status.Errorf(codes.FailedPrecondition, "cannot drain host %s: checkpoints need %d hosts; remaining hosts: %d", name, requiredCopyCount, remainingCount)
		}
	}
	c.updateHost(h, func(record *statepb.HostRecord) { record.Drain = drain })
	return nil
}

// GetDrain returns how far the drain of a host has come, whether or not the host is up.
func (c *Core) GetDrain(name string) (statepb.Drain, error) {
	h, err := c.findHost(name)
	if err != nil {
		return statepb.Drain_DRAIN_NONE, err
	}
	return h.record.GetDrain(), nil
}

// drainHosts moves work off draining hosts. Their copies are replaced by repairImages.
func (c *Core) drainHosts() {
	for _, j := range c.jobs {
		if j.GetState() == stateRunning && !j.isBatch() && j.drainCall == 0 && c.hasReached(j.drainAt) {
			c.evacuateJob(j)
		}
	}
	for _, h := range c.hosts {
		if h.record.GetDrain() == statepb.Drain_DRAIN_IN_PROGRESS && len(h.jobs) == 0 && !c.holdsNeededCopy(h) {
			c.updateHost(h, func(record *statepb.HostRecord) { record.Drain = statepb.Drain_DRAIN_COMPLETE },
				&gangpb.Event{Type: gangpb.EventHostDrained, Host: h.name, Message: fmt.Sprintf("host %s is drained", h.name)})
		}
	}
}

// holdsNeededCopy reports whether the host holds an image that lacks its copies elsewhere.
func (c *Core) holdsNeededCopy(h *host) bool {
	return c.holdsImage(h, c.needsRepair)
}

func (c *Core) holdsImage(h *host, matches func(*gangpb.SavedImage) bool) bool {
	isOnHost := func(holder *gangpb.Holder) bool { return holder.GetHost() == h.name }
	for _, j := range c.jobs {
		for _, image := range iterateImages(j.GetCheckpoint()) {
			if slices.ContainsFunc(image.GetHolders(), isOnHost) && matches(image) {
				return true
			}
		}
	}
	return false
}

// evacuateJob starts the job's next step away from draining hosts, if it needs one.
func (c *Core) evacuateJob(j *job) {
	coordinator := c.hostsByName[j.GetCoordinator()]
	source := coordinator
	for _, placement := range j.GetRanks() {
		if !source.isDraining() {
			source = c.hostsByName[placement.GetHost()]
		}
	}
	if !source.isDraining() {
		c.setWaitReason(j, "")
		return
	}
	var request proto.Message
	var err error
	if source == coordinator {
		request, err = c.planHandover(j)
	} else {
		request, err = c.planEvacuation(j, source.name)
	}
	wait := func(err error) {
		c.setWaitReason(j, fmt.Sprintf("the drain of host %s waits: %s", source.name, status.Convert(err).Message()))
		j.drainAt = c.uptime + drainRetryDelay
	}
	if err != nil {
		wait(err)
		return
	}
	j.drainCall = c.startCall(coordinator, request, drainCallTimeout, func(result CallResult) {
		j.drainCall = 0
		if result.Err != nil {
			wait(result.Err)
		}
		c.requestReconcile()
	})
}

// planHandover returns the request that restarts the job from a fresh cut, if the job fits without
// the draining hosts.
func (c *Core) planHandover(j *job) (*gangpb.CheckpointRequest, error) {
	cluster := c.buildCluster((*host).isSchedulable)
	if reason := checkHostCount(cluster); reason != "" {
		return nil, errors.New(reason)
	}
	// Jobs that are leaving already will take the same free slots, so one goes at a time.
	if index := slices.IndexFunc(c.jobs, func(other *job) bool { return other.drainCall != 0 }); index >= 0 {
		return nil, fmt.Errorf("job %s goes first", c.jobs[index].GetId())
	}
	cluster.Release(listRankHosts(j.Job), j.getDemand())
	request := scheduler.Request{RankCount: len(j.GetRanks()), Demand: j.getDemand(), CPUClass: proto.String(j.record.GetCpuClass())}
	if _, err := cluster.Place(request); err != nil {
		return nil, err
	}
	return &gangpb.CheckpointRequest{Job: j.buildFence(), Continuation: gangpb.Continuation_CONTINUATION_RESTART}, nil
}

// planEvacuation returns the request that moves as many ranks from source as one host takes.
func (c *Core) planEvacuation(j *job, source string) (*gangpb.MigrateRequest, error) {
	var ranks []uint32
	for rank, placement := range j.GetRanks() {
		if placement.GetHost() == source {
			ranks = append(ranks, uint32(rank))
		}
	}
	for {
		_, err := c.selectDestination(j, ranks, "", nil)
		if err == nil {
			return &gangpb.MigrateRequest{Job: j.buildFence(), Ranks: ranks}, nil
		}
		if ranks = ranks[:len(ranks)-1]; len(ranks) == 0 {
			return nil, err
		}
	}
}
