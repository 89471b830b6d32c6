package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// Each host has one account of disk bytes. Its room is the reported free space, less each job's charge beyond the bytes
// that the same report shows for that job. A kept checkpoint thus counts with its measured size, a save in progress
// does not change the room, and a lost or late report only delays a decision. See journal/disk-account.md.

// diskReleaseTimeout is how long a job that has found a disk full waits for hosts to free its obsolete images, before it counts on them.
const diskReleaseTimeout = 20 * time.Second

// diskCharge is what one job needs on one disk at its peak.
type diskCharge struct {
	// keptBytes are in the job's checkpoints, and keptRankBytes of them in images of ranks.
	keptBytes, keptRankBytes int64
	// repairBytes are in copies in progress.
	repairBytes int64
	// rankBytes and replicaBytes are what cuts add for first and for second copies.
	rankBytes, replicaBytes int64
	replicaCount            int
	// hasRanks is set if the job runs on the host, or did until the failure from which it recovers.
	hasRanks bool
	// isActive is false if the job will store nothing more, so that the report alone counts.
	isActive bool
}

func (c diskCharge) getPeakBytes() int64 {
	if !c.isActive {
		return 0
	}
	return c.keptBytes + c.repairBytes + c.rankBytes + c.replicaBytes
}

// diskEntry is one job's part of an account.
type diskEntry struct {
	diskCharge
	storedBytes int64
}

func (e diskEntry) getPendingBytes() int64 { return max(e.getPeakBytes()-e.storedBytes, 0) }

// getReusableBytes returns what the job has stored or is charged for, beyond its checkpoints and their repairs.
func (e diskEntry) getReusableBytes() int64 {
	return max(max(e.getPeakBytes(), e.storedBytes)-e.keptBytes-e.repairBytes, 0)
}

// diskAccount is the account of one host.
type diskAccount struct {
	// entries is by job ID. The other fields are their sums.
	entries                                                           map[string]diskEntry
	pendingBytes, activeStoredBytes, keptRankBytes, inactiveRankBytes int64
	replicaCount                                                      int
}

func (a *diskAccount) addEntry(entry diskEntry, sign int64) {
	a.pendingBytes += sign * entry.getPendingBytes()
	a.keptRankBytes += sign * entry.keptRankBytes
	a.replicaCount += int(sign) * entry.replicaCount
	if entry.isActive {
		a.activeStoredBytes += sign * entry.storedBytes
	} else {
		a.inactiveRankBytes += sign * entry.keptRankBytes
	}
}

func (a *diskAccount) setEntry(jobID string, entry diskEntry) {
	a.addEntry(a.entries[jobID], -1)
	a.addEntry(entry, +1)
	if a.entries[jobID] = entry; entry == (diskEntry{}) {
		delete(a.entries, jobID)
	}
}

func (a *diskAccount) setCharge(jobID string, charge diskCharge) {
	a.setEntry(jobID, diskEntry{charge, a.entries[jobID].storedBytes})
}

// applyStoredBytes takes gangpb.HostReport.StoredBytes.
func (a *diskAccount) applyStoredBytes(changes map[string]uint64) {
	for jobID, byteCount := range changes {
		a.setEntry(jobID, diskEntry{a.entries[jobID].diskCharge, clampBytes(byteCount)})
	}
}

// clearStoredBytes precedes the first report of a session.
func (a *diskAccount) clearStoredBytes() {
	for _, jobID := range slices.Collect(maps.Keys(a.entries)) {
		a.setEntry(jobID, diskEntry{diskCharge: a.entries[jobID].diskCharge})
	}
}

// clampBytes keeps sums of reported sizes from overflowing.
func clampBytes(byteCount uint64) int64 {
	const maxBytes = 1 << 48
	return int64(min(byteCount, maxBytes))
}

// getDisk returns the balance as of the last refreshDiskCharges.
func (h *host) getDisk() scheduler.Disk {
	freeBytes := clampBytes(h.load.GetStoreFreeBytes())
	return scheduler.Disk{
		IsKnown:         freeBytes > 0 || h.load.GetIsDiskFull(),
		RoomBytes:       freeBytes - h.disk.pendingBytes,
		IdleRoomBytes:   freeBytes + h.disk.activeStoredBytes,
		ImageSpaceBytes: freeBytes + h.disk.keptRankBytes,
		KeptImageBytes:  h.disk.inactiveRankBytes,
		ReserveBytes:    clampBytes(h.load.GetDiskReserveBytes()),
	}
}

// markDiskChargesStale follows each change of an input of computeDiskCharges.
func (s *jobSet) markDiskChargesStale(j *job) {
	if !j.disk.isStale {
		j.disk.isStale, s.staleDiskJobs = true, append(s.staleDiskJobs, j)
	}
}

// refreshDiskCharges brings all accounts up to date, in time that is linear in the ranks of the jobs that have changed.
func (c *Core) refreshDiskCharges() {
	for _, j := range c.staleDiskJobs {
		var charges map[*host]*diskCharge
		if c.jobsByID[j.GetId()] == j {
			charges = c.computeDiskCharges(j)
		}
		for _, h := range j.disk.hosts {
			if charges[h] == nil {
				h.disk.setCharge(j.GetId(), diskCharge{})
			}
		}
		for h, charge := range charges {
			h.disk.setCharge(j.GetId(), *charge)
		}
		j.disk.hosts, j.disk.isStale = slices.Collect(maps.Keys(charges)), false
	}
	c.staleDiskJobs = nil
}

// listPendingDiskBytes returns what the job has yet to store on each host, in no order.
func (j *job) listPendingDiskBytes() scheduler.DiskCharges {
	return func(yield func(string, int64) bool) {
		for _, h := range j.disk.hosts {
			if !yield(h.name, h.disk.entries[j.GetId()].getPendingBytes()) {
				return
			}
		}
	}
}

// buildDiskNeed returns what a placement of the job needs, in place of what the job is charged for now.
func (c *Core) buildDiskNeed(j *job) scheduler.DiskNeed {
	need := scheduler.DiskNeed{IsUnmeasured: len(j.GetCheckpoint().GetRanks()) == 0 && j.record.ChangeBytes == nil}
	if !need.IsUnmeasured {
		need.Images = j.listImageSizes()
	}
	hasFoundDiskFull := j.GetState() == stateRecovering && !j.isPlaced() && j.GetCause().GetKind() == gangpb.CauseDiskFull
	if j.GetIncarnation() == 0 || hasFoundDiskFull && !c.hasReached(j.waitingSince+diskReleaseTimeout) {
		return need
	}
	if !hasFoundDiskFull {
		need.GuessedShare, need.KeepsPreviousHosts = 1, j.takesCuts()
		if expectedBytes := j.record.GetChangeBytes(); expectedBytes > 0 {
			need.GuessedShare -= float64(j.getMeasuredChangeBytes()) / float64(expectedBytes)
		}
	}
	need.GetCredit = func(name string) int64 {
		account := &c.hostsByName[name].disk
		entry := account.entries[j.GetId()]
		if entry.hasRanks {
			// The job had that room first. Jobs whose estimates overcommit a disk would otherwise wait for each other.
			return entry.getReusableBytes() + account.pendingBytes - entry.getPendingBytes()
		}
		return entry.getReusableBytes()
	}
	return need
}

// releaseReplicaCharges gives cluster the room of the job's second copies, for a new choice of their hosts.
func (c *Core) releaseReplicaCharges(cluster *scheduler.Cluster, j *job) {
	for _, h := range c.hosts {
		if entry, exists := h.disk.entries[j.GetId()]; exists {
			if target := cluster.FindHost(h.name); target != nil {
				target.Disk.RoomBytes += entry.getReusableBytes() - entry.rankBytes
				target.ReplicaCount -= entry.replicaCount
			}
		}
	}
}

// setDiskWaitReason records why the job's save waits for disk space, or that it does not.
func (c *Core) setDiskWaitReason(j *job, reason string) {
	if j.disk.waitReason != reason {
		j.disk.waitReason, j.intactRecord = reason, nil
		c.effects.ChangedJobs = append(c.effects.ChangedJobs, j.GetId())
	}
}

// recordProgressSizes precedes the replacement of the job's progress.
func (c *Core) recordProgressSizes(j *job, progress *gangpb.JobProgress) {
	if !slices.Equal(j.progress.GetRankMemoryMebibytes(), progress.GetRankMemoryMebibytes()) {
		c.markDiskChargesStale(j)
	}
}
