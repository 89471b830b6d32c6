package worker

import (
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
)

// ListPendingCopies returns Report.PendingCopies of an incarnation that is assigned to this host.
func (h *Host) ListPendingCopies(target *gangpb.JobIncarnation) []*workerpb.PendingCopy {
	j, _, _ := h.findOrCreateJob(target)
	return j.replicas.Load().listPendingCopies()
}

// GetDirectoryServer returns the job directory of a job that this host coordinates.
func (h *Host) GetDirectoryServer(jobID string) *jobfs.Server {
	_, shared := h.findShared(jobID)
	return shared.files
}
