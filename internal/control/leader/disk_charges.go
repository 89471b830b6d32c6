package leader

import (
	"cmp"
	"maps"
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

// measureChanges precedes the commit of next. Growth is no change, and a cut that mostly saves growth measures nothing.
// One soon after another only halves the expectation.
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
	grownBytes := min(nextBytes-min(nextBytes, previousBytes), next.GetStoredBytes())
	j.record.ChangeBytes = proto.Uint64(min(max(next.GetStoredBytes()-grownBytes, expectedBytes/2), nextBytes))
}

// getMeasuredChangeBytes returns the part of the expected changes that the job's last cut has shown.
func (j *job) getMeasuredChangeBytes() uint64 {
	return min(j.record.GetChangeBytes(), j.GetCheckpoint().GetStoredBytes())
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
	var hostBytes, missingBytes, totalBytes int64
	for index, size := range j.listImageSizes() {
		totalBytes += size.Bytes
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
		j.record.ChangeBytes = proto.Uint64(max(j.getMeasuredChangeBytes(), uint64(max(ratio, 0)*float64(totalBytes))))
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
	chargeReplica := func(name string, byteCount int64) {
		charge := set.getCharge(name)
		charge.replicaBytes, charge.replicaCount = charge.replicaBytes+byteCount, charge.replicaCount+1
	}
	for index, rankHost := range rankHosts {
		repairHost := repairHosts[imageName(index)]
		set.getCharge(rankHost).rankBytes += j.computeMissingBytes(index, sizes[index], rankHost, repairHost)
		if replica := c.findChargedReplica(j, index, rankHost, repairHost); replica != "" {
			chargeReplica(replica, j.computeMissingBytes(index, sizes[index], replica, repairHost))
		}
	}
	chargeReplica(j.getPlannedReplica(len(rankHosts)), 0)
	for position, destination := range j.GetMigration().ListDestinations() {
		index := int(j.GetMigration().GetRanks()[position])
		if repairHost := repairHosts[imageName(index)]; destination != c.findChargedReplica(j, index, rankHosts[index], repairHost) {
			set.getCharge(destination).rankBytes += j.computeMissingBytes(index, sizes[index], destination, repairHost)
		}
	}
}

// computeMissingBytes returns what cuts add to the named host for the VM with this index. repairHost is receiving its image.
func (j *job) computeMissingBytes(index int, size scheduler.ImageSize, name, repairHost string) int64 {
	if image := findImage(j.GetCheckpoint(), imageName(index)); isHolder(image, name) || name == repairHost {
		return size.GetPeakBytes() - clampBytes(image.GetSizeBytes())
	}
	return size.GetPeakBytes()
}

// findChargedReplica returns the likely host of the next second copy of the VM with this index, or "".
func (c *Core) findChargedReplica(j *job, index int, rankHost, repairHost string) string {
	candidates := append(make([]string, 0, 2+maxHolderCount), j.getPlannedReplica(index), repairHost)
	for _, holder := range findImage(j.GetCheckpoint(), imageName(index)).GetHolders() {
		candidates = append(candidates, holder.GetHost())
	}
	return c.findHostName(candidates, func(h *host) bool { return h.name != rankHost && !h.isAbsent() })
}

// listMovedDiskCharges returns the charges that a move of ranks may replace: those of their second copies, which
// leave a host to which the rank moves, and those of the job's present migration.
func (c *Core) listMovedDiskCharges(j *job, ranks []uint32) scheduler.DiskCharges {
	sizes, bytesByHost := j.listImageSizes(), map[string]int64{}
	findReplica := func(rank uint32) string { return c.findChargedReplica(j, int(rank), j.GetRanks()[rank].GetHost(), "") }
	for _, rank := range ranks {
		replica := findReplica(rank)
		bytesByHost[replica] += j.computeMissingBytes(int(rank), sizes[rank], replica, "")
	}
	for position, destination := range j.GetMigration().ListDestinations() {
		if rank := j.GetMigration().GetRanks()[position]; destination != findReplica(rank) {
			bytesByHost[destination] += j.computeMissingBytes(int(rank), sizes[rank], destination, "")
		}
	}
	return scheduler.DiskCharges(maps.All(bytesByHost))
}

// getPlannedReplica returns the entry of j.replicas with this index, or "".
func (j *job) getPlannedReplica(index int) string {
	if index >= len(j.replicas) {
		return ""
	}
	return j.replicas[index]
}
