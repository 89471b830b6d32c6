package leader

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// diskReportDelay is the time within which a host's reports show what it has stored.
const diskReportDelay = 3 * time.Second

// jobDisks is a job's state in the hosts' accounts of disk bytes.
type jobDisks struct {
	// hosts have a charge of the job, in no order.
	hosts   []*host
	isStale bool
	// reportedAt is the uptime by which the reports show the job's newest repair, or 0 after that.
	reportedAt time.Duration
	// lacksRepairRoom is set if the newest repairImages found no disk for one of the job's copies.
	lacksRepairRoom bool
	waitReason      string
}

// takesCuts reports whether the job stores images now, or will once it has recovered. A job that has found a disk
// full must find its room again.
func (j *job) takesCuts() bool {
	return !j.isBatch() && (j.isPlaced() || j.GetState() == stateRecovering && j.GetCause().GetKind() != gangpb.CauseDiskFull)
}

// listImageSizes returns the measured size of each VM's next image: that of its last, or its memory if that is more.
func (j *job) listImageSizes() []scheduler.ImageSize {
	sizes, vmSize := make([]scheduler.ImageSize, j.GetSpec().CountVMs()), j.GetSpec().GetVMSize()
	for rank, mebibytes := range j.progress.GetRankMemoryMebibytes() {
		if rank/vmSize < len(sizes) {
			sizes[rank/vmSize].Bytes += int64(mebibytes) << 20
		}
	}
	var totalBytes float64
	for index := range sizes {
		sizes[index] = scheduler.NewUnmeasuredSize(max(sizes[index].Bytes, clampBytes(findImage(j.GetCheckpoint(), imageName(index)).GetSizeBytes())))
		totalBytes += float64(sizes[index].Bytes)
	}
	if j.record.ChangeBytes == nil {
		return sizes
	}
	for index := range sizes {
		share := 1 / float64(len(sizes))
		if totalBytes > 0 {
			share = float64(sizes[index].Bytes) / totalBytes
		}
		sizes[index].ChangeBytes = int64(share * float64(j.record.GetChangeBytes()))
	}
	return sizes
}

// estimateChangeBytes returns the changes of an image of the job's checkpoint that has imageBytes.
func (j *job) estimateChangeBytes(imageBytes int64) int64 {
	if j.record.ChangeBytes == nil {
		return scheduler.NewUnmeasuredSize(imageBytes).ChangeBytes
	}
	return min(imageBytes, clampBytes(j.record.GetChangeBytes())/int64(j.GetSpec().CountVMs()))
}

// estimateImageSizes is listImageSizes, but until the first cut an image is as large as its VM's limit permits on rankHosts.
func (c *Core) estimateImageSizes(j *job, rankHosts []string) []scheduler.ImageSize {
	sizes := j.listImageSizes()
	if len(j.GetCheckpoint().GetRanks()) > 0 {
		return sizes
	}
	memoryBytes := j.getDemand().MemoryBytes
	for index, name := range rankHosts {
		if h := c.hostsByName[name]; h != nil {
			if estimate := h.getDisk().EstimateImageBytes(memoryBytes, int64(h.record.GetDescription().GetReservedMemoryBytes())); estimate > sizes[index].Bytes {
				sizes[index] = scheduler.NewUnmeasuredSize(estimate)
			}
		}
	}
	return sizes
}

func sumRankImageBytes(checkpoint *gangpb.Checkpoint) (totalBytes uint64) {
	for _, image := range checkpoint.GetRanks() {
		totalBytes += image.GetSizeBytes()
	}
	return totalBytes
}

// measureChanges precedes the commit of next. A cut that mostly saves growth measures nothing, and one soon after
// another only halves the expectation.
func (j *job) measureChanges(next *gangpb.Checkpoint) {
	previousBytes, nextBytes := sumRankImageBytes(j.GetCheckpoint()), sumRankImageBytes(next)
	if nextBytes == 0 {
		return
	}
	if 2*previousBytes < nextBytes {
		j.record.ChangeBytes = nil
		return
	}
	expectedBytes := uint64(scheduler.NewUnmeasuredSize(clampBytes(nextBytes)).ChangeBytes)
	if j.record.ChangeBytes != nil {
		expectedBytes = j.record.GetChangeBytes()
	}
	j.record.ChangeBytes = proto.Uint64(min(max(next.GetStoredBytes(), expectedBytes/2), nextBytes))
}

// recordFullDisk precedes a restart for the full disk of the named host. The job's changes are then taken to
// exceed the space that it had there, up to whole images, so it does not return to as little.
func (c *Core) recordFullDisk(j *job, name string) {
	const excessFactor = 1.25
	h := c.hostsByName[name]
	if h == nil || j.isBatch() {
		return
	}
	c.refreshDiskCharges()
	spaceBytes := clampBytes(h.load.GetStoreFreeBytes())
	if entry := h.disk.entries[j.GetId()]; j.GetState() == stateRunning {
		// The aborted cuts had that space. A restore may have begun before the release of an earlier checkpoint.
		spaceBytes += max(entry.storedBytes-entry.keptBytes, 0)
	}
	var hostBytes, missingBytes, totalBytes, changeBytes int64
	for index, size := range j.listImageSizes() {
		totalBytes, changeBytes = totalBytes+size.Bytes, changeBytes+size.ChangeBytes
		if j.GetRanks()[index].GetHost() != name {
			continue
		}
		hostBytes += size.Bytes
		if image := findImage(j.GetCheckpoint(), imageName(index)); !isHolder(image, name) {
			missingBytes += clampBytes(image.GetSizeBytes())
		}
	}
	if hostBytes > 0 {
		ratio := min((excessFactor*float64(spaceBytes)-float64(missingBytes))/float64(hostBytes), 1)
		j.record.ChangeBytes = proto.Uint64(uint64(max(changeBytes, int64(ratio*float64(totalBytes)))))
	}
}

// chargeSet collects the charges of one job.
type chargeSet struct {
	*hostSet
	charges  map[*host]*diskCharge
	isActive bool
}

// getCharge returns a value without effect for a name that is no host's.
func (s *chargeSet) getCharge(name string) *diskCharge {
	h := s.hostsByName[name]
	if h == nil {
		return &diskCharge{}
	}
	charge := s.charges[h]
	if charge == nil {
		charge = &diskCharge{isActive: s.isActive}
		s.charges[h] = charge
	}
	return charge
}

// computeDiskCharges derives the job's charges from its record, its plan of replicas, its standby and its repairs.
func (c *Core) computeDiskCharges(j *job) map[*host]*diskCharge {
	set := &chargeSet{hostSet: &c.hostSet, charges: make(map[*host]*diskCharge, len(j.disk.hosts)), isActive: j.takesCuts() || j.disk.reportedAt != 0}
	// repairHosts has the destination of each copy of an image of the job's checkpoint.
	repairHosts := map[imageName]string{}
	for _, pending := range c.repair.copies {
		if pending.job != j || pending.isUrgent {
			continue
		}
		if image, destination := pending.findImage(), pending.hosts[0]; image != nil && !isHolder(image, destination) {
			charge := set.getCharge(destination)
			charge.isActive, charge.repairBytes = true, charge.repairBytes+clampBytes(image.GetSizeBytes())
			if pending.image.findCheckpoint(j.Job) == j.GetCheckpoint() {
				repairHosts[pending.image.name] = destination
			}
		}
	}
	set.chargeCheckpoints(j)
	if j.takesCuts() {
		c.chargeCuts(set, j, repairHosts)
	}
	return set.charges
}

func isHolder(image *gangpb.SavedImage, name string) bool {
	return slices.ContainsFunc(image.GetHolders(), func(holder *gangpb.Holder) bool { return holder.GetHost() == name })
}

// chargeCheckpoints takes the images of one name on one host to share the blocks of the smaller.
func (s *chargeSet) chargeCheckpoints(j *job) {
	checkpoints := j.ListCheckpoints()
	for index, checkpoint := range checkpoints {
		for name, image := range iterateImages(checkpoint) {
			for _, holder := range image.GetHolders() {
				byteCount := clampBytes(image.GetSizeBytes())
				for _, other := range checkpoints[:index] {
					if shared := findImage(other, name); isHolder(shared, holder.GetHost()) {
						byteCount = max(byteCount-clampBytes(shared.GetSizeBytes()), 0)
					}
				}
				charge := s.getCharge(holder.GetHost())
				if charge.keptBytes += byteCount; name >= 0 {
					charge.keptRankBytes += byteCount
				}
			}
		}
	}
}

// chargeCuts charges the hosts that the next cuts write to. Without a plan, they keep the present holders.
func (c *Core) chargeCuts(set *chargeSet, j *job, repairHosts map[imageName]string) {
	rankHosts := slices.Clone(j.record.GetPreviousHosts())
	if j.isPlaced() {
		rankHosts = listRankHosts(j.Job)
	}
	for index, name := range rankHosts {
		set.getCharge(name).hasRanks = true
		rankHosts[index] = cmp.Or(j.getPlannedHost(imageName(index)), name)
	}
	sizes := c.estimateImageSizes(j, rankHosts)
	getMissingBytes := func(index int, name string) int64 {
		image := findImage(j.GetCheckpoint(), imageName(index))
		if isHolder(image, name) || repairHosts[imageName(index)] == name {
			return sizes[index].GetPeakBytes() - clampBytes(image.GetSizeBytes())
		}
		return sizes[index].GetPeakBytes()
	}
	chargeReplica := func(name string, byteCount int64) {
		charge := set.getCharge(name)
		charge.replicaBytes, charge.replicaCount = charge.replicaBytes+byteCount, charge.replicaCount+1
	}
	var candidates []string
	for index, rankHost := range rankHosts {
		set.getCharge(rankHost).rankBytes += getMissingBytes(index, rankHost)
		candidates = append(candidates[:0], j.getPlannedReplica(index), repairHosts[imageName(index)])
		for _, holder := range findImage(j.GetCheckpoint(), imageName(index)).GetHolders() {
			candidates = append(candidates, holder.GetHost())
		}
		if replica := c.findHostName(candidates, func(h *host) bool { return h.name != rankHost && !h.isAbsent() }); replica != "" {
			chargeReplica(replica, getMissingBytes(index, replica))
		}
	}
	chargeReplica(j.getPlannedReplica(len(rankHosts)), 0)
	for position, destination := range j.GetMigration().ListDestinations() {
		if index := int(j.GetMigration().GetRanks()[position]); destination != j.getPlannedReplica(index) {
			set.getCharge(destination).rankBytes += getMissingBytes(index, destination)
		}
	}
}

// getPlannedReplica returns the entry of j.replicas with this index, or "".
func (j *job) getPlannedReplica(index int) string {
	if index >= len(j.replicas) {
		return ""
	}
	return j.replicas[index]
}
