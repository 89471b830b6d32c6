package scheduler

import (
	"cmp"
	"math"
	"slices"
)

// maxReplicaHostCount bounds the hosts to which one host sends the images of one job. Each costs several connections, so
// one host for each of 128 images would connect all pairs of hosts. See journal/wide-jobs.md.
const maxReplicaHostCount = 10

// DiskFit says how well a disk takes a copy. The values go from the worst to the best.
type DiskFit int

// The values of DiskFit.
const (
	DoesNotFit DiskFit = iota
	// FitsNextCut means that the room takes the copy, but not also its later changes and the ranks of the free slots.
	FitsNextCut
	FitsLaterCuts
)

// ReplicaRequest describes an image that needs another copy.
type ReplicaRequest struct {
	// SourceRack is the rack of the first copy.
	SourceRack string
	Size       ImageSize
	// Holders have HeldBytes of the image already, or have been charged for them.
	Holders   []string
	HeldBytes int64
	// MinFit excludes the hosts on which the copy fits worse.
	MinFit DiskFit
	// LeavesReserve keeps the copy out of Disk.ReserveBytes.
	LeavesReserve bool
	// IsInactive is set if no cut follows, so that the copy goes to the host with the most room.
	IsInactive bool
	// ExcludedHosts are never selected.
	ExcludedHosts []string
	// AvoidHosts are selected only if there is no other host.
	AvoidHosts []string
	// PreferredHosts have most of the image's blocks already, best first.
	PreferredHosts []string
	// RequiredHost, if the cluster has it, is selected whatever the other fields say.
	RequiredHost string
}

// replicaGroup is images of one source whose copies go to one host.
type replicaGroup struct {
	// ReplicaRequest has their total size, and the HeldBytes of preferred.
	ReplicaRequest
	imageCount      int
	preferred, host *Host
	// ignoresLaterCuts is set if the group is charged only for its next cut.
	ignoresLaterCuts bool
	// requiresOtherRack excludes the hosts in SourceRack, and those without FitsLaterCuts.
	requiresOtherRack bool
}

func (c *Cluster) newReplicaGroup(request ReplicaRequest) *replicaGroup {
	group := &replicaGroup{ReplicaRequest: request, preferred: c.findPreferredReplica(request)}
	group.Size, group.HeldBytes = ImageSize{}, 0
	return group
}

func (g *replicaGroup) addImage(request ReplicaRequest) {
	g.imageCount++
	g.Size = ImageSize{g.Size.Bytes + request.Size.Bytes, g.Size.ChangeBytes + request.Size.ChangeBytes}
	if g.preferred != nil && slices.Contains(request.Holders, g.preferred.Name) {
		g.HeldBytes += request.HeldBytes
	}
}

func (g *replicaGroup) getHeldBytes(host *Host) int64 {
	if host == g.preferred {
		return g.HeldBytes
	}
	return 0
}

// computeMissingBytes returns what host has yet to store for the next cut, and at the peak of later ones.
func (g *replicaGroup) computeMissingBytes(host *Host) (nextBytes, peakBytes int64) {
	heldBytes := g.getHeldBytes(host)
	peakBytes = max(g.Size.GetPeakBytes()-heldBytes, 0)
	if nextBytes = min(g.Size.Bytes-heldBytes+min(g.Size.ChangeBytes, heldBytes), peakBytes); g.ignoresLaterCuts {
		return nextBytes, nextBytes
	}
	return nextBytes, peakBytes
}

func (g *replicaGroup) computeFit(host *Host) DiskFit {
	roomBytes := host.Disk.RoomBytes
	if g.LeavesReserve {
		roomBytes -= host.Disk.ReserveBytes
	}
	switch nextBytes, peakBytes := g.computeMissingBytes(host); {
	case !host.Disk.IsKnown || g.getHeldBytes(host) > 0 && peakBytes == 0:
		return FitsLaterCuts
	case roomBytes < max(nextBytes, minRoomBytes):
		return DoesNotFit
	case g.ignoresLaterCuts || roomBytes >= peakBytes+host.estimateFreeSlotBytes():
		return FitsLaterCuts
	}
	return FitsNextCut
}

// The costs of a replica host. Each outweighs any sum of the later ones.
const (
	avoidedCost  = 1 << 62
	misfitCost   = 1 << 60
	sameRackCost = 1 << 59
	copyCost     = 1 << 24
)

// computeHostCost returns the part of the cost of host that does not depend on its load.
func (g *replicaGroup) computeHostCost(host *Host) (cost int64, isEligible bool) {
	fit := g.computeFit(host)
	switch {
	case fit == DoesNotFit:
		cost = 3 * misfitCost
	case host.HasSlowTransfers && 2*g.getHeldBytes(host) <= g.Size.Bytes:
		// A copy that is there already leaves only if its own transfer is slow.
		cost = 2 * misfitCost
	case fit == FitsNextCut:
		cost = misfitCost
	}
	if host.Rack == g.SourceRack {
		cost += sameRackCost
	}
	return cost, fit >= g.MinFit && (!g.requiresOtherRack || host.Rack != g.SourceRack && fit == FitsLaterCuts)
}

// charge adds the group's copies to its host if sign is +1, and subtracts them if sign is -1.
func (g *replicaGroup) charge(sign int) {
	if g.host != nil {
		_, peakBytes := g.computeMissingBytes(g.host)
		g.host.ReplicaCount += sign * g.imageCount
		g.host.Disk.RoomBytes -= int64(sign) * peakBytes
	}
}

func (g *replicaGroup) moveTo(host *Host) {
	g.charge(-1)
	g.host = host
	g.charge(+1)
}

func (g *replicaGroup) isOvercommitted() bool {
	return g.host != nil && g.host.Disk.IsKnown && g.host.Disk.RoomBytes < 0
}

func (g *replicaGroup) mayMoveTo(host *Host) bool {
	return g.RequiredHost == "" && !slices.Contains(g.ExcludedHosts, host.Name) && !slices.Contains(g.AvoidHosts, host.Name)
}

// SelectReplica returns the host for the copy and charges it, or returns nil. A disk with room matters most, then another
// rack, and then a host that is not slow. Among equals it keeps a preferred host, so that transfers stay incremental. Otherwise
// it spreads copies over hosts, first over those with free CPUs, where a lost rank can restart from the local copy.
func (c *Cluster) SelectReplica(request ReplicaRequest) *Host {
	group := c.newReplicaGroup(request)
	group.addImage(request)
	c.selectGroupReplica(group)
	return group.host
}

func (c *Cluster) selectGroupReplica(group *replicaGroup) {
	group.host = nil
	maxCost := int64(math.MaxInt64)
	if group.preferred != nil {
		if cost, isEligible := group.computeHostCost(group.preferred); isEligible {
			group.host, maxCost = group.preferred, cost
		}
	}
	if required := c.FindHost(group.RequiredHost); group.RequiredHost != "" && required != nil {
		group.host, maxCost = required, 0
	}
	if maxCost > 0 {
		group.host = cmp.Or(c.findLeastLoadedReplica(group, maxCost), group.host)
		if group.host != nil && group.host.Rack == group.SourceRack {
			group.host = cmp.Or(c.findReplicaInOtherRack(*group), group.host)
		}
	}
	group.charge(+1)
}

// findReplicaInOtherRack returns a host with FitsLaterCuts outside group.SourceRack, or nil. The host may be slow, which costs
// only time, whereas the failure of a rack with both copies loses the checkpoint.
func (c *Cluster) findReplicaInOtherRack(group replicaGroup) *Host {
	group.requiresOtherRack = true
	if group.preferred != nil {
		if _, isEligible := group.computeHostCost(group.preferred); isEligible {
			return group.preferred
		}
	}
	return c.findLeastLoadedReplica(&group, avoidedCost)
}

// findLeastLoadedReplica returns a host whose cost without its load is below maxCost, or nil. It runs for each group
// and host, so it compares integers, and searches the request's lists only for a new best host.
func (c *Cluster) findLeastLoadedReplica(group *replicaGroup, maxCost int64) (best *Host) {
	bestCost := int64(math.MaxInt64)
	for index := range c.hosts {
		host := &c.hosts[index]
		loadCost := int64(host.ReplicaCount)*copyCost - (host.Capacity.CPUs - host.Used.CPUs)
		if group.IsInactive && host.Disk.IsKnown {
			loadCost = -host.Disk.RoomBytes
		}
		if loadCost >= bestCost {
			continue
		}
		cost, isEligible := group.computeHostCost(host)
		if !isEligible || cost >= maxCost || cost+loadCost >= bestCost {
			continue
		}
		if slices.Contains(group.AvoidHosts, host.Name) {
			cost += avoidedCost
		}
		if cost < maxCost && cost+loadCost < bestCost && !slices.Contains(group.ExcludedHosts, host.Name) {
			best, bestCost = host, cost+loadCost
		}
	}
	return best
}

// FindMaxCopyBytes returns the size of the largest copy that leaves the reserve of some host.
func (c *Cluster) FindMaxCopyBytes() (maxBytes int64) {
	for index := range c.hosts {
		disk := &c.hosts[index].Disk
		if !disk.IsKnown {
			return math.MaxInt64
		}
		maxBytes = max(maxBytes, disk.RoomBytes-disk.ReserveBytes)
	}
	return maxBytes
}

// SelectReplicas is SelectReplica for the images of one checkpoint. The first of a request's ExcludedHosts is its source, and the
// requests of one source differ only in their sizes, Holders, PreferredHosts and RequiredHost. The result for a request that no host can serve is nil.
func (c *Cluster) SelectReplicas(requests []ReplicaRequest) []*Host {
	groups, groupIndexes := c.groupReplicaRequests(requests)
	c.assignGroups(groups)
	if slices.ContainsFunc(groups, (*replicaGroup).isOvercommitted) {
		// One commit frees the previous checkpoint, after which the next plan can do better.
		for _, group := range groups {
			group.moveTo(nil)
			group.ignoresLaterCuts = true
		}
		c.assignGroups(groups)
		c.useRoomOfSources(groups)
	}
	hosts := make([]*Host, len(requests))
	for index, groupIndex := range groupIndexes {
		hosts[index] = groups[groupIndex].host
	}
	return hosts
}

// useRoomOfSources helps a group for which only its own source has room: another group goes there, and leaves it its host.
func (c *Cluster) useRoomOfSources(groups []*replicaGroup) {
	for _, group := range groups {
		source, previous := c.FindHost(group.ExcludedHosts[0]), group.host
		if !group.isOvercommitted() || source == nil || source.Disk.RoomBytes < minRoomBytes {
			continue
		}
		for _, other := range groups {
			target := other.host
			if target == nil || target == previous || other.computeFit(source) == DoesNotFit || !other.mayMoveTo(source) || !group.mayMoveTo(target) {
				continue
			}
			if other.moveTo(source); group.computeFit(target) != DoesNotFit {
				group.moveTo(target)
				break
			}
			other.moveTo(target)
		}
	}
}

func (c *Cluster) assignGroups(groups []*replicaGroup) {
	// The copies that can stay where they are get the room first.
	for _, hasPreferred := range []bool{true, false} {
		for _, group := range groups {
			if (group.preferred != nil) == hasPreferred {
				c.selectGroupReplica(group)
			}
		}
	}
	// The host with the fewest copies may be the source of the last requests. Earlier ones then select
	// again, because the disk of another host has no space for more than its share.
	for _, group := range groups {
		if previous := group.host; previous != nil && group.preferred == nil {
			group.charge(-1)
			if c.selectGroupReplica(group); group.host.ReplicaCount >= previous.ReplicaCount+group.imageCount {
				group.moveTo(previous)
			}
		}
	}
}

// groupReplicaRequests returns the groups, and the index of each request's. The requests of a group have the same preferred host, or none.
func (c *Cluster) groupReplicaRequests(requests []ReplicaRequest) (groups []*replicaGroup, groupIndexes []int) {
	type groupKey struct {
		source    string
		preferred *Host
		required  string
	}
	imageCounts, openGroups := map[string]int{}, map[groupKey]int{}
	for _, request := range requests {
		imageCounts[request.ExcludedHosts[0]]++
	}
	for _, request := range requests {
		key := groupKey{request.ExcludedHosts[0], c.findPreferredReplica(request), request.RequiredHost}
		index, isOpen := openGroups[key]
		if !isOpen || groups[index].imageCount*maxReplicaHostCount >= imageCounts[key.source] {
			index, openGroups[key] = len(groups), len(groups)
			groups = append(groups, c.newReplicaGroup(request))
		}
		groups[index].addImage(request)
		groupIndexes = append(groupIndexes, index)
	}
	return groups, groupIndexes
}

func (c *Cluster) findPreferredReplica(request ReplicaRequest) *Host {
	if required := c.FindHost(request.RequiredHost); request.RequiredHost != "" && required != nil {
		return required
	}
	var best *Host
	for _, name := range request.PreferredHosts {
		host := c.FindHost(name)
		if host == nil || slices.Contains(request.ExcludedHosts, name) || slices.Contains(request.AvoidHosts, name) {
			continue
		}
		if host.Rack != request.SourceRack {
			return host
		}
		best = cmp.Or(best, host)
	}
	return best
}
