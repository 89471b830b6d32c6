package leader

import (
	"bytes"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A cut pins its images before its commit. Hosts release those pins as soon as the stored record
// proves that the cut cannot commit, because the next cut may need their space.

// recordAbortedCut fences the cuts of the placed incarnation up to request.AbortedOperation, unless that is 0.
func (c *Core) recordAbortedCut(j *job, request *gangpb.PlanCheckpointRequest) {
	aborted := &gangpb.Generation{Incarnation: j.GetIncarnation(), Operation: request.GetAbortedOperation()}
	if aborted.GetOperation() == 0 || aborted.Compare(j.record.GetAbortedGeneration()) <= 0 {
		return
	}
	j.record.AbortedGeneration = aborted
	// Several checkpoints may share images.
	if request.GetWasDiskFull() && len(j.ListCheckpoints()) == 1 {
		c.dropSurplusCopies(j)
	}
	c.saveJob(j)
}

// dropSurplusCopies gives up the copies that repairs made for holders that have returned, or before a restart elsewhere. The caller saves the job.
func (c *Core) dropSurplusCopies(j *job) {
	for key, image := range iterateJobImages(j.Job) {
		reliable := slices.DeleteFunc(c.repair.listCountedHolders(image), func(name string) bool {
			return !c.isHostLive(name) || j.verifications[heldCopy{key, name}].isRequired
		})
		if len(reliable) <= requiredCopyCount || c.repair.copies.contains(j, key) {
			continue
		}
		// The rank's host needs its blocks anyway. The second copy is in another rack, if one is.
		slices.SortStableFunc(reliable, func(a, b string) int {
			return scheduler.CompareTrueFirst(a == j.findRestoredHost(key), b == j.findRestoredHost(key))
		})
		slices.SortStableFunc(reliable[1:], func(a, b string) int {
			return scheduler.CompareTrueFirst(c.getRack(a) != c.getRack(reliable[0]), c.getRack(b) != c.getRack(reliable[0]))
		})
		for _, name := range reliable[requiredCopyCount:] {
			image.Holders = slices.DeleteFunc(image.Holders, func(holder *gangpb.Holder) bool { return holder.GetHost() == name })
			j.record.SurplusCopies = append(j.record.SurplusCopies, &statepb.SurplusCopy{Host: name, Reference: image.GetReference()})
		}
	}
}

// withdrawSurplusCopy precedes a copy of image to the named host.
func (c *Core) withdrawSurplusCopy(j *job, name string, image *gangpb.SavedImage) {
	matches := func(surplus *statepb.SurplusCopy) bool {
		return surplus.GetHost() == name && bytes.Equal(surplus.GetReference(), image.GetReference())
	}
	if slices.ContainsFunc(j.record.GetSurplusCopies(), matches) {
		j.record.SurplusCopies = slices.DeleteFunc(j.record.SurplusCopies, matches)
		c.saveJob(j)
	}
}

// describeReleases sets the fields of retention that release pins above the floor on the named host.
func describeReleases(retention *gangpb.Retention, record *statepb.JobRecord, name string) {
	retention.Abandoned, retention.AbortedGeneration = listAbandonedGenerations(record), record.GetAbortedGeneration()
	for _, surplus := range record.GetSurplusCopies() {
		if surplus.GetHost() == name {
			retention.SurplusReferences = append(retention.SurplusReferences, surplus.GetReference())
		}
	}
}

// getCommitFloor returns the lowest generation that the job of record may still commit.
func getCommitFloor(record *statepb.JobRecord) *gangpb.Generation {
	incarnation, aborted := record.GetJob().GetIncarnation(), record.GetAbortedGeneration()
	switch {
	case incarnation == record.GetRestoredIncarnation():
		// The job has not run, and may still commit an input.
		return nil
	case !holdsHosts(record.GetJob()):
		return &gangpb.Generation{Incarnation: incarnation + 1}
	case aborted.GetIncarnation() == incarnation:
		return &gangpb.Generation{Incarnation: incarnation, Operation: aborted.GetOperation() + 1}
	default:
		return &gangpb.Generation{Incarnation: incarnation}
	}
}

// listAbandonedGenerations returns the value of gangpb.Retention.Abandoned for record.
func listAbandonedGenerations(record *statepb.JobRecord) (ranges []*gangpb.GenerationRange) {
	bounds := []*gangpb.Generation{getRetentionFloor(record.GetJob())}
	for _, checkpoint := range record.GetJob().ListCheckpoints() {
		bounds = append(bounds, checkpoint.GetGeneration())
	}
	addRange := func(after, before *gangpb.Generation) {
		if after.Compare(before) < 0 {
			ranges = append(ranges, &gangpb.GenerationRange{After: after, Before: before})
		}
	}
	slices.SortFunc(bounds, (*gangpb.Generation).Compare)
	for index, bound := range bounds[1:] {
		addRange(bounds[index], bound)
	}
	// The generations between a backup and its restore may have an output that a host has yet to report.
	bounds = append(bounds, &gangpb.Generation{Incarnation: record.GetRestoredIncarnation()})
	addRange(slices.MaxFunc(bounds, (*gangpb.Generation).Compare), getCommitFloor(record))
	return ranges
}
