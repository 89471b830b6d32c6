package gangpb

import "time"

// MaxPublicationBlockTime is how long published files wait for an earlier one that the job has opened again and is overwriting.
// A job may keep it open until its end, so it is then published as it is.
const MaxPublicationBlockTime = 30 * time.Second

// MayPublish reports whether hosts write files of the job after each commit: its published paths, and all once it has connected to the outside.
func (x *Job) MayPublish() bool {
	spec := x.GetSpec()
	return spec.GetKind() == JobKind_JOB_KIND_MPI && len(spec.GetOutputIdentities()) > 0 &&
		len(spec.GetPublishedPaths())+len(spec.GetPublishedLogs())+len(x.ListOutboundDestinations()) > 0
}
