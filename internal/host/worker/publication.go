package worker

import (
	"context"
	"path"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
)

var publicationDemands = map[jobfs.PublicationDemand]workerpb.PublicationDemand{
	jobfs.DemandChanged: workerpb.PublicationDemand_PUBLICATION_DEMAND_CHANGED,
	jobfs.DemandAwaited: workerpb.PublicationDemand_PUBLICATION_DEMAND_AWAITED,
}

// GetPublishedPaths returns the job paths that spec publishes. There are none unless hosts write its output.
func GetPublishedPaths(spec *gangpb.JobSpec) jobfs.PublishedPaths {
	if len(spec.GetOutputIdentities()) == 0 {
		return jobfs.PublishedPaths{}
	}
	paths := jobfs.NewPublishedPaths(spec.GetWorkingDirectory(), spec.GetPublishedPaths(), spec.GetPublishedLogs())
	paths.HasSeparateOutput = spec.GetOutputDirectory() != "" && path.Clean(spec.GetOutputDirectory()) != path.Clean(spec.GetWorkingDirectory())
	return paths
}

// RecordPublications takes the records of the jobs that this host coordinates.
func (h *Host) RecordPublications(records []*gangpb.Job) {
	for _, record := range records {
		if !record.MayPublish() {
			continue
		}
		if j, _, _ := h.findOrCreateJob(&gangpb.JobIncarnation{JobId: record.Id, Incarnation: record.Incarnation}); j != nil {
			j.mu.Lock()
			j.publishedJob = record
			j.applyPublicationLocked(record)
			j.mu.Unlock()
		}
	}
}

// applyPublicationLocked tells the job directory, if it is open, what record and publishedJob say is published.
func (j *job) applyPublicationLocked(record *gangpb.Job) {
	if j.shared != nil {
		newest := record.GetPublication()
		if other := j.publishedJob.GetPublication(); other.GetSequence() > newest.GetSequence() {
			newest = other
		}
		j.shared.files.RecordPublication(newest.GetSequence(), jobfs.UnwrittenVersions{Paths: newest.GetUnwrittenPaths(), Sequence: newest.GetUnwrittenSequence()})
	}
}

// waitForPublication returns once the files that the job closed before the call are at their paths. It returns at
// once if no host writes the job's files.
func (j *job) waitForPublication(ctx context.Context, shared *sharedState) error {
	return shared.files.WaitForPublication(ctx, func() { wake(j.reportDue) })
}
