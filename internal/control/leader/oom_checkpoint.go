package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A script may go on for any time after the kernel has killed one of its programs at the memory limit, and fail only then.
// It may also tolerate the kill. So the job keeps saving checkpoints, and also keeps the last one from before the kill.

// retainPreOOMCheckpoint precedes the commit of next.
func (j *job) retainPreOOMCheckpoint(next *gangpb.Checkpoint) {
	if next.GetFollowsOomKill() && !j.GetCheckpoint().GetFollowsOomKill() {
		j.PreOomCheckpoint = j.GetCheckpoint()
	}
	if proto.Size(j.GetPreOomCheckpoint())+proto.Size(next) > maxCheckpointBytes {
		j.PreOomCheckpoint = nil // The record would exceed an etcd request.
	}
}

// resumesBeforeOOMKill reports whether the job has failed because of the kill, which its later checkpoints include.
func (j *job) resumesBeforeOOMKill() bool {
	return j.GetCause().GetKind() == gangpb.CauseMemoryLimit && isRestorable(j.GetPreOomCheckpoint())
}

// revertToPreOOMCheckpoint keeps the job's checkpoint ID, as exchangeCheckpoints does.
func (j *job) revertToPreOOMCheckpoint() {
	j.PreOomCheckpoint.Id = j.GetCheckpoint().GetId()
	j.Checkpoint, j.PreOomCheckpoint, j.PreStallCheckpoint = j.GetPreOomCheckpoint(), nil, nil
}
