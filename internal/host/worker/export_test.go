package worker

import "github.com/gang-cluster/gang/internal/storage/jobfs"

// GetDirectoryServer returns the job directory of a job that this host coordinates.
func (h *Host) GetDirectoryServer(jobID string) *jobfs.Server {
	_, shared := h.findShared(jobID)
	return shared.files
}
