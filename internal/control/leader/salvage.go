package leader

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// A host that is no holder may have blocks of an image: the intact part of a damaged copy, a store that
// has returned, or a copy that is newer than the managers' backup. So an image without a live holder is
// copied from all such hosts together, and it is lost only once they lack a block.

// storeInstance is a store as one agent process has opened it.
type storeInstance struct{ storeID, instanceID string }

func (h *host) getStoreInstance() storeInstance {
	return storeInstance{h.record.GetDescription().GetStoreId(), h.record.GetDescription().GetInstanceId()}
}

func (h *host) storesJob(jobID string) bool {
	_, found := slices.BinarySearch(h.storedJobs, jobID)
	return found
}

// listSalvageSources returns the live hosts that may have blocks of an image without a live holder, its
// lost holders first. It returns nil if they are known to lack a block.
func (r *repairer) listSalvageSources(j *job, key imageKey, image *gangpb.SavedImage) []string {
	storing := r.listHostNames(func(h *host) bool { return h.isLive() && h.storesJob(j.GetId()) })
	sources := slices.DeleteFunc(slices.Clone(storing), func(name string) bool { return !slices.Contains(image.GetLostHolders(), name) })
	if len(image.GetHolders()) == 0 || j.predatesRestore(key.getGeneration()) {
		sources = mergeNames(sources, storing)
	}
	for _, name := range sources {
		if !slices.Contains(j.exhaustedSources[key], r.hostsByName[name].getStoreInstance()) {
			return sources
		}
	}
	return nil
}

// startSalvage starts the repair of an image without a live holder.
func (r *repairer) startSalvage(j *job, key imageKey, image *gangpb.SavedImage) {
	if slices.ContainsFunc(slices.Concat(listHolderHosts(image), image.GetLostHolders()), r.core.isAwaited) {
		return
	}
	sources, busy := r.listSalvageSources(j, key, image), r.copies.listBusyHosts()
	if len(sources) == 0 {
		return
	}
	destination := slices.MinFunc(sources, func(a, b string) int {
		first, second := r.hostsByName[a], r.hostsByName[b]
		return cmp.Or(
			cmp.Compare(max(first.avoidCopiesUntil, r.uptime), max(second.avoidCopiesUntil, r.uptime)),
			scheduler.CompareTrueFirst(first.isSchedulable(), second.isSchedulable()),
		)
	})
	if !slices.Contains(busy, destination) {
		r.startCopy(j, key, image, r.hostsByName[destination], slices.DeleteFunc(sources, func(name string) bool { return name == destination }))
	}
}

// recordMissingBlock follows a copy of image for which no host of pending had some block.
func (r *repairer) recordMissingBlock(pending *imageCopy, image *gangpb.SavedImage) {
	j := pending.job
	if j.exhaustedSources == nil {
		j.exhaustedSources = map[imageKey][]storeInstance{}
	}
	j.exhaustedSources[pending.image] = pending.stores
	for index, name := range pending.hosts {
		if h := r.hostsByName[name]; h != nil && h.getStoreInstance() == pending.stores[index] {
			r.core.removeHolder(j, name, func(other *gangpb.SavedImage) bool { return other == image })
		}
	}
}

// isImageLost reports whether the named image of the job's checkpoint has no holder, and no host that
// is up or may return can complete it.
func (r *repairer) isImageLost(j *job, name imageName) bool {
	image, generation := findImage(j.GetCheckpoint(), name), j.GetCheckpoint().GetGeneration()
	mayReturn := func(h *host) bool {
		return r.core.isAwaited(h.name) || !h.isLive() && slices.Contains(image.GetLostHolders(), h.name)
	}
	return len(image.GetHolders()) == 0 && !slices.ContainsFunc(r.hosts, mayReturn) &&
		len(r.listSalvageSources(j, imageKey{generation.GetIncarnation(), generation.GetOperation(), name}, image)) == 0
}

// isDirectoryLost reports whether isImageLost applies to the job's directory or to one of its volumes.
func (c *Core) isDirectoryLost(j *job) bool {
	for index := range j.GetCheckpoint().GetDirectoryVolumes() {
		if c.repair.isImageLost(j, firstVolumeImage-imageName(index)) {
			return true
		}
	}
	return c.repair.isImageLost(j, directoryImage)
}

// formatAwaitedHolders names the hosts for which a reader of image waits.
func formatAwaitedHolders(image *gangpb.SavedImage) string {
	return cmp.Or(strings.Join(listHolderHosts(image), ", "), strings.Join(image.GetLostHolders(), ", "))
}
