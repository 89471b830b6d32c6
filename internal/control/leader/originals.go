package leader

import (
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
)

// originalsCleanup has a host delete the files that the outputs of a removed job have kept in live bases for a resume.
// It is not stored, so a change of the leader can leave those hard links.
type originalsCleanup struct {
	request *gangpb.DeliverOutputRequest
	task    hostTask
	isDone  bool
}

func (j *job) hasLiveBase() bool {
	return j.GetSpec().GetHasLiveWorkingDirectory() || slices.ContainsFunc(j.GetSpec().GetRoots(), (*gangpb.Root).GetHasLiveBase)
}

// requestCleanup precedes the removal of j.
func (d *deliverer) requestCleanup(j *job) {
	if j.hasLiveBase() && j.GetState() != stateSucceeded && j.GetCheckpoint().GetId() > 0 || j.GetOutputDelivery().GetApplied() != nil {
		d.cleanups = append(d.cleanups, &originalsCleanup{request: buildCleanupRequest(j), task: hostTask{queue: "cleanup of " + j.GetOwner().GetName()}})
	}
}

func buildCleanupRequest(j *job) *gangpb.DeliverOutputRequest {
	spec := j.GetSpec()
	view := &gangpb.Job{
		Id: j.GetId(), Owner: j.GetOwner(), SubmitTime: j.GetSubmitTime(),
		Spec: &gangpb.JobSpec{WorkingDirectory: spec.GetWorkingDirectory(), OutputDirectory: spec.GetOutputDirectory()},
	}
	return &gangpb.DeliverOutputRequest{Job: view, DiscardsOriginals: true}
}

func (d *deliverer) runCleanups() {
	d.cleanups = slices.DeleteFunc(d.cleanups, func(cleanup *originalsCleanup) bool { return cleanup.isDone })
	for _, cleanup := range d.cleanups {
		task := &cleanup.task
		if !d.tasks.isTaskIdle(task) {
			continue
		}
		switch target := d.tasks.selectTaskHost(task, nil); {
		case target == nil:
			cleanup.isDone = len(task.failedHosts) > 0
		case d.tasks.hasTaskCapacity(target, task):
			d.tasks.startTask(task, target, cleanup.request, func(result CallResult) {
				task.failedHosts = append(task.failedHosts, target.name)
				cleanup.isDone = result.Err == nil || len(task.failedHosts) == maxDeliveryHostCount
			})
		}
	}
}
