package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// symptomKinds are what the other hosts of a job see of a host's failure, often before the leader does.
var symptomKinds = []gangpb.CauseKind{gangpb.CauseConnectionLost, gangpb.CauseHostUnreachable, gangpb.CauseHostError, gangpb.CauseUnexplainedKill}

// publishCause drops a cause that no longer applies to the job's state, and adds it to the events that it explains.
func (j *job) publishCause(events []*gangpb.Event) {
	// A batch job that was withdrawn from its host keeps the cause while it is queued.
	isWithdrawn := j.GetState() == stateQueued && !j.saved.GetJob().GetState().IsFinal()
	if state := j.GetState(); state != stateRecovering && state != stateFailed && state != stateCanceled && !isWithdrawn {
		j.Cause = nil
	}
	for _, event := range events {
		if event.GetType() == gangpb.EventJobRestarted || event.GetType() == gangpb.EventJobEnded {
			event.Cause = proto.CloneOf(j.GetCause())
		}
	}
}

// explainRestarts names the failure of h as the cause of the pending restarts that its symptoms led to.
func (c *Core) explainRestarts(h *host, reason string) {
	for _, j := range c.jobs {
		if j.GetState() == stateRecovering && slices.Contains(symptomKinds, j.GetCause().GetKind()) && slices.Contains(j.record.GetPreviousHosts(), h.name) {
			j.Reason, j.Cause = reason, &gangpb.Cause{Kind: gangpb.CauseHostFailed, Host: h.name}
			c.saveJob(j)
		}
	}
}

// buildLossCause returns the cause for the loss of the image of checkpoint that has this name.
func buildLossCause(checkpoint *gangpb.Checkpoint, name imageName) *gangpb.Cause {
	if name <= firstVolumeImage {
		name = directoryImage
	}
	image, isShared := map[imageName]string{directoryImage: gangpb.ImageDirectory, logsImage: gangpb.ImageLogs, hostFilesImage: gangpb.ImageHostFiles}[name]
	if !isShared {
		image = gangpb.FormatRankImage(int(name))
	}
	return &gangpb.Cause{Kind: gangpb.CauseImageLost, Image: image, CheckpointId: checkpoint.GetId()}
}
