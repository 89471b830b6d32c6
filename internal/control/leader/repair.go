package leader

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const (
	// maxCopyCount and maxCopyCountPerHost bound the outstanding repairs, in the cluster and for
	// each source or destination, so that repair leaves bandwidth to checkpoints and ranks.
	maxCopyCount        = 64
	maxCopyCountPerHost = 2
	// maxHolderCount bounds the holders of one image, those that are down included.
	maxHolderCount = 4

	repairRetryDelay = time.Second
	// rackRepairDelay is how long a recovering job waits before it gets a third copy only for another rack.
	rackRepairDelay = 10 * time.Second
	// failedCopyAvoidance is how long repairs prefer other hosts after one failed to take a copy.
	failedCopyAvoidance = 30 * time.Second
	// A copy may take minCopyTimeout plus its size at minCopyBytesPerSecond. That is only a backstop, and less
	// than a pre-empted repair gets: its destination ends a copy that does not advance.
	minCopyTimeout        = time.Minute
	minCopyBytesPerSecond = 256 << 10
)

// repairer keeps requiredCopyCount intact copies of each image, by repair, salvage and verification.
type repairer struct {
	*termClock
	*hostSet
	*jobSet
	*callTable
	core   repairCore
	copies copyList
	// uncountedHosts are those whose copies did not count at the newest repairImages.
	uncountedHosts []string
}

// repairCore is the part of Core that a repairer uses. It cannot change the state of a job or host.
type repairCore interface {
	buildCluster(include func(*host) bool) *scheduler.Cluster
	isAwaited(name string) bool

	removeHolder(j *job, name string, matches func(*gangpb.SavedImage) bool)
	withdrawSurplusCopy(j *job, name string, image *gangpb.SavedImage)
	markHostVerified(h *host)
	saveJob(j *job, events ...*gangpb.Event)
}

// imageCopy is an outstanding repair or verification.
type imageCopy struct {
	call  CallID
	job   *job
	image imageKey
	// hosts are the destination and then the sources.
	hosts []string
	// stores is indexed like hosts.
	stores []storeInstance
	// isUrgent marks the copy for a planned restart.
	isUrgent bool
	// replacesHolder marks a repair of an image that had too few holders. It ends if one of those returns.
	replacesHolder bool
}

// findImage returns nil if the job no longer needs the image.
func (i *imageCopy) findImage() *gangpb.SavedImage {
	return findImage(i.image.findCheckpoint(i.job.Job), i.image.name)
}

// copyList holds the outstanding repairs and verifications, oldest first.
type copyList []*imageCopy

func (l copyList) contains(j *job, key imageKey) bool {
	return slices.ContainsFunc(l, func(other *imageCopy) bool { return other.job == j && other.image == key })
}

// listBusyHosts returns the hosts that take part in as many copies as they may.
func (l copyList) listBusyHosts() []string {
	var busy []string
	counts := map[string]int{}
	for _, pending := range l {
		for _, name := range pending.hosts {
			if counts[name]++; counts[name] == maxCopyCountPerHost {
				busy = append(busy, name)
			}
		}
	}
	return busy
}

// repairImages starts copies of the images that have too few holders that are up and not draining.
// A holder that is down stays listed, because its copy counts again when it returns.
func (r *repairer) repairImages() {
	r.cancelObsoleteCopies()
	r.fetchStandbyImages()
	getTargets := sync.OnceValue(func() repairTargets {
		cluster := r.core.buildCluster((*host).isSchedulable)
		return repairTargets{cluster, cluster.FindMaxCopyBytes(), r.listHostNames(func(h *host) bool { return r.uptime < h.avoidCopiesUntil })}
	})
	hasSeveralRacks := r.spansRacks(r.listHostNames((*host).isSchedulable))
	if uncounted := r.listHostNames(func(h *host) bool { return !r.isHostCounted(h) }); !slices.Equal(uncounted, r.uncountedHosts) {
		r.uncountedHosts = uncounted
		for _, j := range r.jobs {
			j.intactRecord = nil
		}
	}
	for _, j := range r.jobs {
		if j.disk.reportedAt != 0 && r.hasReached(j.disk.reportedAt) {
			j.disk.reportedAt = 0
			r.markDiskChargesStale(j)
		}
		if j.intactRecord == j.saved {
			continue
		}
		j.disk.lacksRepairRoom = false
		isIntact := j.isPlaced()
		for key, image := range iterateJobImages(j.saved.GetJob()) {
			if len(r.copies) >= maxCopyCount {
				return
			}
			// The next checkpoint of a job that runs, or is about to, gets two racks from its plan.
			isDue := r.needsRepair(image) || hasSeveralRacks && !j.isPlaced() && r.isInOneRack(image) &&
				(!j.takesCuts() || r.hasReached(j.waitingSince+rackRepairDelay))
			unlistedHost := r.findUnlistedHolder(j, key, image)
			switch {
			case !isDue && unlistedHost == nil || !r.hasReached(j.repairAt) || r.copies.contains(j, key) || r.findStandbyHost(j, key, image) != nil:
			case isDue:
				r.startRepair(getTargets(), j, key, image)
			case !slices.Contains(r.copies.listBusyHosts(), unlistedHost.name):
				r.startCopy(j, key, image, unlistedHost, r.listLiveHolders(image))
			}
			isIntact = isIntact && !isDue && unlistedHost == nil
		}
		if j.intactRecord = nil; isIntact {
			j.intactRecord = j.saved
		}
	}
}

// findRestoredHost returns the host that has restored the image with key and still runs its rank, or "".
func (j *job) findRestoredHost(key imageKey) string {
	if key.name < 0 || j.GetState() != stateRunning || key.incarnation == j.GetIncarnation() || j.record.GetCommittedMigrationOperation() > 0 ||
		key.findCheckpoint(j.Job) != j.GetCheckpoint() {
		return ""
	}
	return j.GetRanks()[key.name].GetHost()
}

// findUnlistedHolder returns the host that has restored image without holding it, if the job lacks disk space, or else nil.
// A pin there takes no space, and makes another copy surplus.
func (r *repairer) findUnlistedHolder(j *job, key imageKey, image *gangpb.SavedImage) *host {
	if j.disk.waitReason == "" {
		return nil
	}
	if h := r.hostsByName[j.findRestoredHost(key)]; h != nil && h.isLive() && r.isHostCounted(h) && !isHolder(image, h.name) {
		return h
	}
	return nil
}

// isCounted reports whether holder counts toward requiredCopyCount.
func (r *repairer) isCounted(holder *gangpb.Holder) bool {
	return r.isHostCounted(r.hostsByName[holder.GetHost()])
}

func (r *repairer) isHostCounted(h *host) bool {
	return !h.isDraining() && !h.avoidsDisk() && (!h.isAbsent() || r.core.isAwaited(h.name))
}

func (r *repairer) listCountedHolders(image *gangpb.SavedImage) []string {
	names := make([]string, 0, maxHolderCount)
	for _, holder := range image.GetHolders() {
		if r.isCounted(holder) {
			names = append(names, holder.GetHost())
		}
	}
	return names
}

func (r *repairer) needsRepair(image *gangpb.SavedImage) bool {
	return len(r.listCountedHolders(image)) < requiredCopyCount
}

func (r *repairer) isInOneRack(image *gangpb.SavedImage) bool {
	return !r.spansRacks(r.listCountedHolders(image))
}

// listRepairedImages returns the job's part of gangpb.HostDirective.RepairedImages for the host reader.
func (c *Core) listRepairedImages(j *job, reader string) (repaired []*gangpb.ImageSources) {
	checkpoint := j.saved.GetJob().GetCheckpoint()
	images := append(checkpoint.ListDirectoryImages(), checkpoint.GetLogs(), checkpoint.GetHostFiles())
	if reader == j.GetCoordinator() {
		for _, input := range c.listSharedInputs(j) {
			images = append(images, input.GetImage())
		}
	}
	for _, image := range images {
		if len(image.GetHolders())+len(image.GetLostHolders()) <= requiredCopyCount {
			continue
		}
		sources := &gangpb.ImageSources{Reference: image.GetReference()}
		for _, name := range listHolderHosts(image) {
			if h := c.hostsByName[name]; name != reader && !h.isDown() {
				sources.Addresses = append(sources.Addresses, h.getAddress().GetControl())
			}
		}
		repaired = append(repaired, sources)
	}
	return repaired
}

func (r *repairer) cancelObsoleteCopies() {
	isUp := func(name string) bool { return r.hostsByName[name] != nil && !r.hostsByName[name].isAbsent() }
	r.cancelCopies(func(pending *imageCopy) bool {
		image, sources := pending.findImage(), pending.hosts[1:]
		isUseful := r.jobsByID[pending.job.GetId()] != nil && image != nil && (!pending.replacesHolder || r.needsRepair(image))
		return !isUseful || !isUp(pending.hosts[0]) || len(sources) > 0 && !slices.ContainsFunc(sources, isUp)
	})
}

func (r *repairer) cancelCopies(matches func(*imageCopy) bool) {
	r.copies = slices.DeleteFunc(r.copies, func(pending *imageCopy) bool {
		if matches(pending) {
			r.cancelCall(&pending.call)
			r.markDiskChargesStale(pending.job)
		}
		return pending.call == 0
	})
}

// repairTargets is where the repairs of one pass can go.
type repairTargets struct {
	cluster      *scheduler.Cluster
	maxCopyBytes int64
	avoidHosts   []string
}

func (r *repairer) startRepair(targets repairTargets, j *job, key imageKey, image *gangpb.SavedImage) {
	holders, sources := listHolderHosts(image), r.listLiveHolders(image)
	if len(sources) == 0 {
		r.startSalvage(j, key, image)
		return
	}
	busy := r.copies.listBusyHosts()
	if !slices.ContainsFunc(sources, func(name string) bool { return !slices.Contains(busy, name) }) {
		return
	}
	request := scheduler.ReplicaRequest{
		SourceRack:    r.getRack(append(r.listCountedHolders(image), sources...)[0]),
		Size:          scheduler.ImageSize{Bytes: clampBytes(image.GetSizeBytes())},
		MinFit:        scheduler.FitsNextCut,
		LeavesReserve: true,
		IsInactive:    !j.takesCuts(),
		ExcludedHosts: slices.Concat(holders, busy),
		AvoidHosts:    targets.avoidHosts,
	}
	if !r.needsRepair(image) {
		request.MinFit = scheduler.FitsLaterCuts
	}
	if j.takesCuts() && key.name >= 0 {
		request.Size.ChangeBytes = j.estimateChangeBytes(request.Size.Bytes)
	}
	// The host that uses the image now has fetched its blocks already.
	if j.isPlaced() && key.name >= 0 {
		request.PreferredHosts = []string{j.GetRanks()[key.name].GetHost()}
		if j.takesCuts() && key.findCheckpoint(j.Job) == j.GetCheckpoint() {
			request.Holders, request.HeldBytes = request.PreferredHosts, request.Size.GetPeakBytes()
		}
	} else if j.isPlaced() {
		request.PreferredHosts = []string{j.GetCoordinator()}
	}
	var selected *scheduler.Host
	if request.Size.Bytes <= targets.maxCopyBytes || len(request.Holders) > 0 && !slices.Contains(holders, request.Holders[0]) {
		selected = targets.cluster.SelectReplica(request)
	}
	if selected == nil {
		j.disk.lacksRepairRoom = j.disk.lacksRepairRoom || len(busy) == 0
	} else if r.needsRepair(image) || selected.Rack != request.SourceRack && !slices.Contains(request.AvoidHosts, selected.Name) {
		r.startCopy(j, key, image, r.hostsByName[selected.Name], sources).replacesHolder = r.needsRepair(image)
	}
}

func (r *repairer) startCopy(j *job, key imageKey, image *gangpb.SavedImage, destination *host, sources []string) *imageCopy {
	pending := &imageCopy{job: j, image: key, hosts: append([]string{destination.name}, sources...), isUrgent: destination == r.findStandbyHost(j, key, image)}
	available := &gangpb.SavedImage{Reference: image.GetReference(), SizeBytes: image.GetSizeBytes()}
	pending.stores = []storeInstance{destination.getStoreInstance()}
	for _, name := range sources {
		source := r.hostsByName[name].getStoreInstance()
		pending.stores, available.Holders = append(pending.stores, source), append(available.Holders, &gangpb.Holder{Host: name, StoreId: source.storeID})
	}
	message := &gangpb.CopyImageRequest{JobId: j.GetId(), Generation: key.getGeneration(), Image: available, Addresses: r.collectAddresses(sources)}
	message.IsUrgent = pending.isUrgent
	r.core.withdrawSurplusCopy(j, destination.name, image)
	message.IsRestored, message.AbortedGeneration = j.predatesRestore(key.getGeneration()), j.record.GetAbortedGeneration()
	timeout := minCopyTimeout + time.Duration(image.GetSizeBytes()/minCopyBytesPerSecond)*time.Second
	pending.call = r.startCall(destination, message, timeout, func(result CallResult) { r.completeCopy(pending, destination, result) })
	r.copies = append(r.copies, pending)
	r.markDiskChargesStale(j)
	return pending
}

func (r *repairer) completeCopy(pending *imageCopy, destination *host, result CallResult) {
	r.copies = slices.DeleteFunc(r.copies, func(other *imageCopy) bool { return other == pending })
	r.requestReconcile()
	j, image := pending.job, pending.findImage()
	r.markDiskChargesStale(j)
	if r.jobsByID[j.GetId()] == nil || image == nil {
		return
	}
	if status.Code(result.Err) == codes.DataLoss {
		r.recordMissingBlock(pending, image)
		return
	}
	held := heldCopy{pending.image, destination.name}
	if result.Err != nil || result.Holder.GetHost() != destination.name || !r.isCurrentStore(result.Holder) {
		j.repairAt, destination.avoidCopiesUntil = r.uptime+repairRetryDelay, r.uptime+failedCopyAvoidance
		r.delayVerification(j, held)
		return
	}
	j.scheduleVerification(held, verification{dueAt: r.uptime + verificationInterval})
	delete(j.exhaustedSources, pending.image)
	if slices.Contains(listHolderHosts(image), destination.name) {
		return
	}
	if len(image.GetHolders()) >= maxHolderCount {
		isUnusable := func(holder *gangpb.Holder) bool { return !r.hostsByName[holder.GetHost()].isSchedulable() }
		index := max(slices.IndexFunc(image.GetHolders(), isUnusable), 0)
		image.Holders = slices.Delete(image.Holders, index, index+1)
	}
	j.disk.reportedAt = r.uptime + diskReportDelay
	image.Holders = append(image.Holders, proto.CloneOf(result.Holder))
	checkpointID := pending.image.findCheckpoint(j.Job).GetId()
	event := &gangpb.Event{
		Type:    gangpb.EventReplicaRepaired,
		Host:    destination.name,
		Message: fmt.Sprintf("host %s has a new copy of %s of checkpoint %d", destination.name, pending.image.name.format(j.GetSpec()), checkpointID),
		Numbers: map[string]float64{"checkpoint": float64(checkpointID), "size_bytes": float64(image.GetSizeBytes())},
	}
	if pending.image.name >= 0 {
		event.Rank = proto.Uint32(j.GetSpec().ListVMRanks(uint32(pending.image.name))[0])
	}
	r.core.saveJob(j, event)
}
