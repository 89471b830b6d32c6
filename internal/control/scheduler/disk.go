package scheduler

import (
	"iter"
	"math"
	"slices"
)

const (
	// minRoomBytes is the least room in which a copy of any size fits.
	minRoomBytes = 16 << 20
	// imagesPerSlot is the number of images that a disk of the documented size holds for each rank of its host.
	imagesPerSlot = 4
	// minDocumentedShare of that size counts as all of it, because files and logs take a part.
	minDocumentedShare = 0.875
)

// Disk is the balance of a host's account of disk bytes. Everything fits on the zero value.
type Disk struct {
	IsKnown bool
	// RoomBytes is the free space less what admitted jobs and planned copies have yet to store. It may be negative.
	RoomBytes int64
	// IdleRoomBytes is the room once those jobs have succeeded.
	IdleRoomBytes int64
	// ImageSpaceBytes is the free space plus the saved images of ranks, and KeptImageBytes those of jobs that do not run.
	ImageSpaceBytes, KeptImageBytes int64
	// ReserveBytes of the room are for the files and logs of running jobs.
	ReserveBytes int64
}

// ImageSize is what one copy of a rank's image takes on a disk.
type ImageSize struct {
	Bytes int64
	// ChangeBytes is what a cut adds until its commit.
	ChangeBytes int64
}

// NewUnmeasuredSize returns the size of an image whose changes no cut has measured.
func NewUnmeasuredSize(imageBytes int64) ImageSize {
	return ImageSize{Bytes: imageBytes, ChangeBytes: imageBytes / 2}
}

// GetPeakBytes returns the size just before a commit.
func (s ImageSize) GetPeakBytes() int64 { return s.Bytes + s.ChangeBytes }

// EstimateImageBytes returns the size of the image of a rank that has only a memory limit. On a disk below the documented
// size, the limit says little, and the estimate is so low that it keeps a job waiting only for jobs that run.
func (d Disk) EstimateImageBytes(memoryBytes, hostMemoryBytes int64) int64 {
	documentedBytes, spaceBytes := imagesPerSlot*float64(max(hostMemoryBytes, 1)), float64(d.ImageSpaceBytes)
	if spaceBytes < minDocumentedShare*documentedBytes {
		spaceBytes -= float64(d.KeptImageBytes)
	}
	return int64(float64(memoryBytes) * min(spaceBytes/documentedBytes, 1))
}

// estimateFreeSlotBytes returns what new ranks in all the host's free slots would need.
func (h *Host) estimateFreeSlotBytes() int64 {
	if h.Used.CPUs >= h.Capacity.CPUs {
		return 0
	}
	return NewUnmeasuredSize(h.Disk.EstimateImageBytes(h.Capacity.MemoryBytes-h.Used.MemoryBytes, h.Capacity.MemoryBytes)).GetPeakBytes()
}

// DiskNeed is what the ranks of a Request need on their hosts' disks. The zero value is nothing.
type DiskNeed struct {
	// IsUnmeasured is set for a job without images.
	IsUnmeasured bool
	// Images is indexed by rank. Request.Holders says which hosts have the Bytes of each already.
	Images []ImageSize
	// GuessedShare is the part of each image's ChangeBytes that no cut has measured. A job that fits nowhere with it starts without.
	GuessedShare float64
	// KeepsPreviousHosts lets a rank that fits nowhere else return to a previous host that has its image, whatever the room.
	KeepsPreviousHosts bool
	// GetCredit, unless it is nil, returns the bytes beyond a host's room that are the job's own.
	GetCredit func(host string) int64
}

// DiskCharges yields the bytes that a job has yet to store on each host. It may be nil.
type DiskCharges iter.Seq2[string, int64]

func (r *Request) getRoom(host *Host) int64 {
	if r.Disk.GetCredit == nil {
		return max(host.Disk.RoomBytes, 0)
	}
	return max(host.Disk.RoomBytes+r.Disk.GetCredit(host.Name), 0)
}

func (r *Request) isHolder(rank int, host string) bool {
	return rank < len(r.Holders) && slices.Contains(r.Holders[rank], host)
}

// computeRankBytes returns what the rank adds to the disk of host.
func (r *Request) computeRankBytes(rank int, host *Host) int64 {
	switch {
	case r.Disk.IsUnmeasured:
		return NewUnmeasuredSize(host.Disk.EstimateImageBytes(r.Demand.MemoryBytes, host.Capacity.MemoryBytes)).GetPeakBytes()
	case len(r.Disk.Images) == 0:
		return 0
	case !r.isHolder(rank, host.Name):
		return r.getImageSizeOnHost(rank, host.Name).GetPeakBytes()
	case r.isLastResort && r.Disk.KeepsPreviousHosts && r.isPreviousHost(rank, host.Name):
		return 0
	}
	return r.getImageSizeOnHost(rank, host.Name).ChangeBytes
}

func (r *Request) isPreviousHost(rank int, host string) bool {
	return rank < len(r.PreviousHosts) && r.PreviousHosts[rank] == host
}

// listRewriteAssumptions returns the values of assumesRewrite to try, in order. A cut soon after another measures few changes,
// and a rank whose changes do not fit on its own disk restarts the job, because the copies there stay until the next commit.
func (r *Request) listRewriteAssumptions() []bool {
	if len(r.Disk.Images) == 0 || len(r.PreviousHosts) == 0 || r.isLastResort {
		return []bool{false}
	}
	return []bool{true, false}
}

func (r *Request) getImageSizeOnHost(rank int, host string) ImageSize {
	size := r.getImageSize(rank)
	if r.assumesRewrite && !r.isPreviousHost(rank, host) {
		size.ChangeBytes = max(size.ChangeBytes, size.Bytes)
	}
	return size
}

func (r *Request) getImageSize(rank int) ImageSize {
	size := r.Disk.Images[rank]
	if r.isLastResort {
		size.ChangeBytes -= int64(r.Disk.GuessedShare * float64(size.ChangeBytes))
	}
	return size
}

// diskSlots bounds the ranks of one request that each disk takes. What a rank needs depends on whether its host has its
// image, so the first bounds are optimistic, and each placement that exceeds a disk's room lowers them.
type diskSlots struct {
	request *Request
	// heldCounts and minImageBytes give the first bounds, and limits the later ones.
	heldCounts    map[string]int
	minImageBytes int64
	limits        map[string]int
}

func newDiskSlots(request *Request) *diskSlots {
	slots := &diskSlots{request: request}
	if len(request.Disk.Images) > 0 {
		slots.heldCounts, slots.minImageBytes = map[string]int{}, math.MaxInt64
		for rank := range request.Disk.Images {
			slots.minImageBytes = min(slots.minImageBytes, request.getImageSize(rank).GetPeakBytes())
		}
		for _, holders := range request.Holders {
			for _, name := range holders {
				slots.heldCounts[name]++
			}
		}
	}
	return slots
}

// count returns the bound for host.
func (s *diskSlots) count(host *Host) int {
	switch {
	case !host.Disk.IsKnown:
		return math.MaxInt32
	case s.limits != nil:
		return s.limits[host.Name]
	case s.request.Disk.IsUnmeasured:
		return countImages(s.request.getRoom(host), s.request.computeRankBytes(0, host))
	}
	return s.heldCounts[host.Name] + countImages(s.request.getRoom(host), s.minImageBytes)
}

func countImages(roomBytes, imageBytes int64) int {
	if imageBytes <= 0 {
		return math.MaxInt32
	}
	return int(min(roomBytes/imageBytes, math.MaxInt32))
}

// accept reports whether placement fits on the disks. If not, it lowers the bounds, and at least one below placement.
func (s *diskSlots) accept(cluster *Cluster, placement []string) bool {
	if len(s.request.Disk.Images) == 0 {
		return true
	}
	usedBytes, fittingCounts, fits := map[string]int64{}, map[string]int{}, true
	var maxDownloadBytes int64
	// The ranks whose images are there get a host's room first.
	for _, isHeld := range []bool{true, false} {
		for rank, name := range placement {
			if s.request.isHolder(rank, name) != isHeld {
				continue
			}
			host := cluster.FindHost(name)
			rankBytes := s.request.computeRankBytes(rank, host)
			hasRoom := !host.Disk.IsKnown || usedBytes[name]+rankBytes <= s.request.getRoom(host)
			if hasRoom {
				usedBytes[name] += rankBytes
				fittingCounts[name]++
			}
			if !isHeld || !hasRoom {
				maxDownloadBytes = max(maxDownloadBytes, s.request.getImageSizeOnHost(rank, name).GetPeakBytes())
			}
			fits = fits && hasRoom
		}
	}
	if fits {
		return true
	}
	limits := make(map[string]int, len(cluster.hosts))
	for index := range cluster.hosts {
		host := &cluster.hosts[index]
		limits[host.Name] = min(s.count(host), fittingCounts[host.Name]+countImages(s.request.getRoom(host)-usedBytes[host.Name], maxDownloadBytes))
	}
	s.limits = limits
	return false
}

// hasRoomForCopies reports whether the disks together take the images of a new job twice. The copies
// of any other job have their hosts already.
func (c *Cluster) hasRoomForCopies(request *Request, placement []string) bool {
	if !request.Disk.IsUnmeasured {
		return true
	}
	var missingBytes int64
	for rank, name := range placement {
		missingBytes += 2 * request.computeRankBytes(rank, c.FindHost(name))
	}
	for index := 0; missingBytes > 0 && index < len(c.hosts); index++ {
		if !c.hosts[index].Disk.IsKnown {
			return true
		}
		missingBytes -= request.getRoom(&c.hosts[index])
	}
	return missingBytes <= 0
}

// ReserveDisks charges what the ranks of request need on the hosts of placement.
func (c *Cluster) ReserveDisks(placement []string, request Request) {
	neededBytes := map[*Host]int64{}
	for rank, name := range placement {
		if host := c.FindHost(name); host != nil {
			neededBytes[host] += request.computeRankBytes(rank, host)
		}
	}
	for host, byteCount := range neededBytes {
		host.Disk.RoomBytes = min(host.Disk.RoomBytes, request.getRoom(host)-byteCount)
	}
}

// ReservePlacement charges the slots and the disks of a placement of request.
func (c *Cluster) ReservePlacement(placement []string, request Request) {
	c.Reserve(placement, request.Demand)
	c.ReserveDisks(placement, request)
}

// ReleaseJob returns what a job frees when it stops, which excludes its checkpoint.
func (c *Cluster) ReleaseJob(hosts []string, demand Resources, charges DiskCharges) {
	c.chargeJob(hosts, demand, charges, -1)
}

func (c *Cluster) chargeJob(hosts []string, demand Resources, charges DiskCharges, sign int) {
	c.charge(hosts, demand, sign)
	if charges == nil {
		return
	}
	for name, byteCount := range charges {
		if host := c.FindHost(name); host != nil {
			host.Disk.RoomBytes -= int64(sign) * byteCount
		}
	}
}
