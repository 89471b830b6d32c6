package scheduler

import (
	"cmp"
	"slices"
)

// maxReplicaHostCount bounds the hosts to which one host sends the images of one job. Each costs several connections, so
// one host for each of 128 images would connect all pairs of hosts. See journal/wide-jobs.md.
const maxReplicaHostCount = 10

// ReplicaRequest describes an image that needs another copy.
type ReplicaRequest struct {
	// SourceRack is the rack of the first copy.
	SourceRack string
	SizeBytes  uint64
	// ExcludedHosts are never selected.
	ExcludedHosts []string
	// AvoidHosts are selected only if there is no other host.
	AvoidHosts []string
	// PreferredHosts have most of the image's blocks already, best first.
	PreferredHosts []string
}

// replicaGroup is images of one source whose copies go to one host.
type replicaGroup struct {
	// ReplicaRequest has their total size.
	ReplicaRequest
	imageCount int
	host       *Host
}

// SelectReplica returns the host for the copy and raises its ReplicaCount, or returns nil. It keeps
// a preferred host so that transfers stay incremental, unless that is in the source's rack and another
// rack can take the copy. Otherwise it spreads copies over hosts in
// other racks, first over those with free CPUs, where a lost rank can restart from the local copy.
func (c *Cluster) SelectReplica(request ReplicaRequest) *Host {
	return c.selectGroupReplica(request, 1)
}

func (c *Cluster) selectGroupReplica(request ReplicaRequest, imageCount int) *Host {
	host := c.findPreferredReplica(request)
	if preferred := host; host == nil || host.Rack == request.SourceRack {
		host = c.findLeastLoadedReplica(request)
		if preferred != nil && (host.Rack == request.SourceRack || !host.hasSpace(request.SizeBytes)) {
			host = preferred
		}
	}
	if host != nil {
		host.ReplicaCount += imageCount
	}
	return host
}

func (h *Host) hasSpace(sizeBytes uint64) bool {
	return h.StoreFreeBytes == 0 || h.StoreFreeBytes > sizeBytes
}

// findLeastLoadedReplica runs for each group and host, so it compares integers, and searches the request's lists only for a new best host.
func (c *Cluster) findLeastLoadedReplica(request ReplicaRequest) (best *Host) {
	const avoidedCost, fullCost, sameRackCost, copyCost = 1 << 61, 1 << 60, 1 << 59, 1 << 24
	var bestCost int64
	for index := range c.hosts {
		host := &c.hosts[index]
		cost := int64(host.ReplicaCount)*copyCost - (host.Capacity.CPUs - host.Used.CPUs)
		if best != nil && cost >= bestCost {
			continue
		}
		if host.Rack == request.SourceRack {
			cost += sameRackCost
		}
		if !host.hasSpace(request.SizeBytes) {
			cost += fullCost
		}
		if (best == nil || cost < bestCost) && slices.Contains(request.AvoidHosts, host.Name) {
			cost += avoidedCost
		}
		if (best == nil || cost < bestCost) && !slices.Contains(request.ExcludedHosts, host.Name) {
			best, bestCost = host, cost
		}
	}
	return best
}

// SelectReplicas is SelectReplica for the images of one checkpoint. The first of a request's ExcludedHosts is its source,
// and the requests of one source differ only in SizeBytes and PreferredHosts. The result for a request that no host can serve is nil.
func (c *Cluster) SelectReplicas(requests []ReplicaRequest) []*Host {
	groups, groupIndexes := c.groupReplicaRequests(requests)
	for _, group := range groups {
		group.host = c.selectGroupReplica(group.ReplicaRequest, group.imageCount)
	}
	// A host that seemed free may be preferred by later requests, and the host with the fewest copies may be the source
	// of the last ones. Earlier requests then select again, because the disk of another host has no space for more than its share.
	for _, group := range groups {
		if previous := group.host; previous != nil && c.findPreferredReplica(group.ReplicaRequest) == nil {
			previous.ReplicaCount -= group.imageCount
			if other := c.selectGroupReplica(group.ReplicaRequest, group.imageCount); other.ReplicaCount < previous.ReplicaCount+group.imageCount {
				group.host = other
			} else {
				other.ReplicaCount -= group.imageCount
				previous.ReplicaCount += group.imageCount
			}
		}
	}
	hosts := make([]*Host, len(requests))
	for index, groupIndex := range groupIndexes {
		hosts[index] = groups[groupIndex].host
	}
	return hosts
}

// groupReplicaRequests returns the groups, and the index of each request's. The requests of a group have the same preferred host, or none.
func (c *Cluster) groupReplicaRequests(requests []ReplicaRequest) (groups []*replicaGroup, groupIndexes []int) {
	type groupKey struct {
		source    string
		preferred *Host
	}
	imageCounts, openGroups := map[string]int{}, map[groupKey]int{}
	for _, request := range requests {
		imageCounts[request.ExcludedHosts[0]]++
	}
	for _, request := range requests {
		key := groupKey{request.ExcludedHosts[0], c.findPreferredReplica(request)}
		index, isOpen := openGroups[key]
		if !isOpen || groups[index].imageCount*maxReplicaHostCount >= imageCounts[key.source] {
			index, openGroups[key] = len(groups), len(groups)
			groups = append(groups, &replicaGroup{ReplicaRequest: request})
		} else {
			groups[index].SizeBytes += request.SizeBytes
		}
		groups[index].imageCount++
		groupIndexes = append(groupIndexes, index)
	}
	return groups, groupIndexes
}

func (c *Cluster) findPreferredReplica(request ReplicaRequest) *Host {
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
