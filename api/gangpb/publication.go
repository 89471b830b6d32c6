package gangpb

import "time"

// MaxPublicationBlockTime is the unpaused time for which published files wait for an earlier one that the job has opened again and is overwriting.
// A job may keep it open until its end, so it is then published as it is.
const MaxPublicationBlockTime = 30 * time.Second

// MayPublish reports whether files of the job are written after each commit: its published paths, and all once it has connected to the outside.
func (x *Job) MayPublish() bool {
	spec := x.GetSpec()
	return (len(spec.GetOutputIdentities()) > 0 || spec.GetIsPublishedByClient()) &&
		len(spec.GetPublishedPaths())+len(spec.GetPublishedLogs())+len(x.ListOutboundDestinations()) > 0
}

// NeedsPublication is false for a resumed job until its next commit, because its directory has a later state.
func (x *Job) NeedsPublication() bool {
	return x.GetCheckpoint().GetId() > x.GetPublication().GetCheckpointId() && x.MayPublish() && !x.GetState().IsFinal() && !x.GetRetainedCheckpoint().IsOutput()
}

// IsPublishedByClient reports whether the job's publications are left to a client, because no host writes its files.
func (x *Job) IsPublishedByClient() bool {
	return x.MayPublish() && len(x.GetSpec().GetOutputIdentities()) == 0
}

// PublishesOpenFiles reports whether files of the job's checkpoint have waited long enough for one that is being overwritten.
func (x *Job) PublishesOpenFiles() bool {
	since := x.GetPublication().GetBlockedUnpausedTime()
	return since != nil && x.GetCheckpoint().GetTimeAccount().GetUnpausedTime()-since.AsDuration() >= MaxPublicationBlockTime
}
