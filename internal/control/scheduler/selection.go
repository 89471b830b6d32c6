package scheduler

import (
	"cmp"
	"slices"
)

// MigrationRequest describes ranks that move together.
type MigrationRequest struct {
	RankCount     int
	Demand        Resources
	CPUClass      string
	ExcludedHosts []string
	HostNeeds
	// MaxNoise excludes the hosts whose Noise, slowness and HiddenLoss add up to more, unless it is 0.
	MaxNoise float64
	// Holders have copies of the ranks' images, so a move to them transfers less.
	Holders []string
	// RankSize is the mean of the ranks' images. A host has the Bytes of one for each time that it is among Holders.
	RankSize ImageSize
}

// ComputeDiskBytes returns what the ranks add to the disk of host.
func (r *MigrationRequest) ComputeDiskBytes(host *Host) int64 {
	missingCount := r.RankCount
	for _, name := range r.Holders {
		if name == host.Name {
			missingCount--
		}
	}
	return int64(max(missingCount, 0))*r.RankSize.Bytes + int64(r.RankCount)*r.RankSize.ChangeBytes
}

// HasDiskRoom reports whether the disk of host takes the ranks.
func (r *MigrationRequest) HasDiskRoom(host *Host) bool {
	return !host.Disk.IsKnown || r.ComputeDiskBytes(host) <= max(host.Disk.RoomBytes, 0)
}

// SelectDestination returns the quietest host with room for all the ranks, or nil. Among equal ones it
// takes the fullest, because cache and I/O noise make all ranks of a host move, to an empty one.
func (c *Cluster) SelectDestination(request MigrationRequest) *Host {
	isEligible := func(host *Host) bool {
		return host.CPUClass == request.CPUClass && request.permits(host) && host.CountFreeSlots(request.Demand) >= request.RankCount &&
			!slices.Contains(request.ExcludedHosts, host.Name) && (request.MaxNoise == 0 || host.isQuietEnough(request.MaxNoise)) && request.HasDiskRoom(host)
	}
	return c.selectBest(isEligible, func(a, b *Host) int {
		return cmp.Or(
			CompareTrueFirst(!a.IsDiskLow, !b.IsDiskLow),
			compareNoise(a, b),
			request.compareDrains(a, b),
			cmp.Compare(a.Batch.JobCount, b.Batch.JobCount),
			CompareTrueFirst(!a.hasBusyNeighbor(), !b.hasBusyNeighbor()),
			CompareTrueFirst(slices.Contains(request.Holders, a.Name), slices.Contains(request.Holders, b.Name)),
			cmp.Compare(b.Used.CPUs, a.Used.CPUs),
		)
	})
}

// SelectDestinations returns a host for each rank, or nil. It uses as many as it can, up to maxHostCount or 1.
func (c *Cluster) SelectDestinations(request MigrationRequest, maxHostCount int) (destinations []string) {
	for hostCount := min(max(maxHostCount, 1), request.RankCount); hostCount > 0 && destinations == nil; hostCount-- {
		destinations = c.spreadRanks(request, hostCount)
	}
	if destinations == nil && maxHostCount > 1 {
		return c.packRanks(request, maxHostCount)
	}
	return destinations
}

// packRanks returns a destination for each rank in the largest shares that fit, on up to hostCount hosts, or nil.
func (c *Cluster) packRanks(request MigrationRequest, hostCount int) (destinations []string) {
	rankCount := request.RankCount
	for request.RankCount > 0 && hostCount > 0 {
		selected := c.SelectDestination(request)
		if selected == nil {
			request.RankCount--
			continue
		}
		request.ExcludedHosts = append(slices.Clip(request.ExcludedHosts), selected.Name)
		destinations = append(destinations, slices.Repeat([]string{selected.Name}, request.RankCount)...)
		request.RankCount, hostCount = min(request.RankCount, rankCount-len(destinations)), hostCount-1
	}
	if len(destinations) < rankCount {
		return nil
	}
	return destinations
}

// spreadRanks returns a destination for each rank in even shares on hostCount hosts, or nil.
func (c *Cluster) spreadRanks(request MigrationRequest, hostCount int) (destinations []string) {
	rankCount := request.RankCount
	for ; hostCount > 0; hostCount-- {
		remainingCount := rankCount - len(destinations)
		request.RankCount = (remainingCount + hostCount - 1) / hostCount
		selected := c.SelectDestination(request)
		if selected == nil {
			return nil
		}
		request.ExcludedHosts = append(slices.Clip(request.ExcludedHosts), selected.Name)
		destinations = append(destinations, slices.Repeat([]string{selected.Name}, request.RankCount)...)
	}
	return destinations
}
