package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// slowHostPeriod is how long a host that was the slow end of a copy gets other copies and ranks only as a last resort.
const slowHostPeriod = time.Hour

func (c *Core) recordSlowHosts(names []string) {
	for _, name := range names {
		if h := c.hostsByName[name]; h != nil {
			h.slowTransfersUntil = c.uptime + slowHostPeriod
		}
	}
}

func (c *Core) listSlowHosts() []string {
	return c.listHostNames(func(h *host) bool { return c.uptime < h.slowTransfersUntil })
}

// buildReplicaCluster returns the hosts that can hold second copies, and those of them that should not.
func (c *Core) buildReplicaCluster() (cluster *scheduler.Cluster, avoidHosts []string) {
	// A host that is only between sessions stays a holder, so that a failover costs no full transfer.
	return c.buildCluster(func(h *host) bool { return !h.isDown() }),
		c.listHostNames(func(h *host) bool { return !h.isDown() && (!h.isInService() || h.isSilent()) })
}

// selectReplicas returns the second holder for each entry of sources.
func (c *Core) selectReplicas(j *job, sources, avoidHosts []string) ([]string, error) {
	return c.selectCutReplicas(j, sources, avoidHosts, nil, nil)
}

// selectCutReplicas is selectReplicas for a cut. currentReplicas is that of gangpb.PlanCheckpointRequest.
// It selects a disk without room if no other has any, because the sizes are estimates, and the store refuses what does not fit.
func (c *Core) selectCutReplicas(j *job, sources, avoidHosts, currentReplicas []string, substitutes map[string]string) ([]string, error) {
	cluster, unfitHosts := c.buildReplicaCluster()
	c.releaseReplicaCharges(cluster, j)
	avoidHosts = slices.Concat(avoidHosts, unfitHosts)
	rankCount := len(sources) - 1
	sizes, requests := c.estimateImageSizes(j, sources[:rankCount]), make([]scheduler.ReplicaRequest, len(sources))
	for index, source := range sources {
		image, size := j.GetCheckpoint().GetDirectory(), scheduler.ImageSize{Bytes: clampBytes(j.GetCheckpoint().GetDirectory().GetSizeBytes())}
		if index < rankCount {
			image, size = findImage(j.GetCheckpoint(), imageName(index)), sizes[index]
		}
		holders := listHolderHosts(image)
		requests[index] = scheduler.ReplicaRequest{
			SourceRack:     c.getRack(cmp.Or(substitutes[source], source)),
			Size:           size,
			Holders:        holders,
			HeldBytes:      clampBytes(image.GetSizeBytes()),
			ExcludedHosts:  []string{source},
			AvoidHosts:     append(slices.Clip(avoidHosts), j.listUnreachablePeers(source)...),
			PreferredHosts: holders,
		}
		if substitute := substitutes[source]; substitute != "" {
			requests[index].ExcludedHosts = []string{source, substitute}
		}
		if len(j.replicas) == len(sources) {
			requests[index].PreferredHosts = append(holders, j.replicas[index])
		}
		if len(currentReplicas) == len(sources) {
			if h := c.hostsByName[currentReplicas[index]]; h != nil && !h.isUnresponsive() && !slices.Contains(requests[index].ExcludedHosts, h.name) {
				requests[index].RequiredHost = h.name
			}
		}
	}
	// The directory comes last, so that it does not count as a host's share of the ranks' images.
	replicas := make([]string, len(sources))
	for index, replica := range append(cluster.SelectReplicas(requests[:rankCount]), cluster.SelectReplica(requests[rankCount])) {
		if replica == nil {
			return nil, status.Errorf(codes.Aborted, "plan checkpoint of job %s: no host other than %s is up to hold a second copy", j.GetId(), sources[index])
		}
		replicas[index] = replica.Name
	}
	return replicas, nil
}

// selectSubstitutes returns gangpb.CheckpointPlan.Substitutes. A writer gets none unless two hosts with sound disks are up.
func (c *Core) selectSubstitutes(j *job, sources, avoidHosts []string) map[string]string {
	if c.findHostName(sources, (*host).avoidsDisk) == "" {
		return nil
	}
	cluster, unfitHosts := c.buildReplicaCluster()
	faultyHosts := c.listHostNames((*host).avoidsDisk)
	if len(c.listHostNames(func(h *host) bool { return !h.isDown() && !h.avoidsDisk() })) < requiredCopyCount {
		return nil
	}
	substitutes, sizes := map[string]string{}, j.listImageSizes()
	for _, writer := range faultyHosts {
		request := scheduler.ReplicaRequest{ExcludedHosts: faultyHosts, AvoidHosts: slices.Concat(avoidHosts, unfitHosts, j.listUnreachablePeers(writer))}
		for index, source := range sources {
			image := j.GetCheckpoint().GetDirectory()
			if source != writer {
				continue
			} else if index < len(sizes) {
				image, request.Size.Bytes = findImage(j.GetCheckpoint(), imageName(index)), request.Size.Bytes+sizes[index].Bytes
			}
			// An earlier substitute, or a repair of the faulty disk's copy, has most of the blocks.
			request.PreferredHosts = append(request.PreferredHosts, listHolderHosts(image)...)
		}
		if slices.Contains(sources, writer) {
			substitutes[writer] = cluster.SelectReplica(request).Name
		}
	}
	return substitutes
}

// replaceReplicas answers the replacements of request, and charges the hosts that it returns.
func (c *Core) replaceReplicas(j *job, request *gangpb.PlanCheckpointRequest) *gangpb.CheckpointPlan {
	cluster, unfitHosts := c.buildReplicaCluster()
	slowHosts := c.listSlowHosts()
	sizes, replicas := j.listImageSizes(), slices.Clone(j.replicas)
	if len(replicas) == 0 {
		// An earlier leader has planned the cut.
		replicas = make([]string, len(sizes)+1)
	}
	plan := &gangpb.CheckpointPlan{Replacements: make([]string, len(request.GetReplacements()))}
	for position, replacement := range request.GetReplacements() {
		writer, index := replacement.GetWriter(), -1
		choice := scheduler.ReplicaRequest{
			SourceRack:    c.getRack(writer),
			MinFit:        scheduler.FitsNextCut,
			ExcludedHosts: slices.Concat([]string{writer}, replacement.GetExcludedHosts(), request.GetAvoidHosts(), unfitHosts),
			AvoidHosts:    j.listUnreachablePeers(writer),
		}
		if replacement.Rank != nil && int(replacement.GetRank()) < len(sizes) {
			index = int(replacement.GetRank())
			image := findImage(j.GetCheckpoint(), imageName(index))
			choice.Size, choice.Holders, choice.HeldBytes = sizes[index], listHolderHosts(image), clampBytes(image.GetSizeBytes())
			choice.PreferredHosts = choice.Holders
		} else if writer == j.GetCoordinator() {
			index = len(sizes)
		}
		// The image of a presave lacks the memory that keeps changing.
		choice.Size.Bytes = max(choice.Size.Bytes, clampBytes(replacement.GetSizeBytes()))
		if replacement.GetIsOptional() {
			choice.MinFit, choice.ExcludedHosts = scheduler.FitsLaterCuts, append(choice.ExcludedHosts, slowHosts...)
		}
		var selected *scheduler.Host
		if former := c.hostsByName[replacement.GetFormerHost()]; former != nil && !former.isAbsent() && former.name != writer {
			selected = cluster.FindHost(former.name)
		} else if replacement.GetFormerHost() == "" || !replacement.GetIsOptional() {
			selected = c.selectReplacement(cluster, choice, replacement)
		}
		if selected != nil {
			if plan.Replacements[position] = selected.Name; index >= 0 {
				replicas[index] = selected.Name
			}
		} else if choice.MinFit = scheduler.DoesNotFit; !replacement.GetIsOptional() && cluster.Clone().SelectReplica(choice) != nil {
			c.setDiskWaitReason(j, fmt.Sprintf("no host has the disk space for a second copy of %s from host %s", humanize.IBytes(uint64(choice.Size.Bytes)), writer))
		}
	}
	if !j.isBatch() {
		c.setReplicas(j, replicas)
	}
	plan.Addresses = c.collectAddresses(plan.Replacements)
	return plan
}

// selectReplacement takes a host in the writer's rack only if no other rack has room, because the rack's failure would take both
// copies. A copy that is merely slow never moves into that rack.
func (c *Core) selectReplacement(cluster *scheduler.Cluster, choice scheduler.ReplicaRequest, replacement *gangpb.ReplicaReplacement) *scheduler.Host {
	isInWritersRack := func(h *host) bool { return c.getRack(h.name) == choice.SourceRack }
	elsewhere := choice
	elsewhere.ExcludedHosts = slices.Concat(choice.ExcludedHosts, choice.AvoidHosts, c.listHostNames(isInWritersRack))
	selected := cluster.SelectReplica(elsewhere)
	isElsewhere := c.findHostName(replacement.GetExcludedHosts(), func(h *host) bool { return !isInWritersRack(h) }) != ""
	if selected != nil || replacement.GetIsOptional() && isElsewhere {
		return selected
	}
	return cluster.SelectReplica(choice)
}

func (c *Core) setReplicas(j *job, replicas []string) {
	if !slices.Equal(j.replicas, replicas) {
		c.markDiskChargesStale(j)
	}
	j.replicas = replicas
}
