package leader

import (
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// originalsCleanup has a host delete the files that the outputs of a removed job have kept in live bases for a resume.
// It is stored with the removal, until it has ended.
type originalsCleanup struct {
	request *gangpb.DeliverOutputRequest
	task    hostTask
	isDone  bool
}

func (j *job) hasLiveBase() bool {
	return j.GetSpec().GetHasLiveWorkingDirectory() || slices.ContainsFunc(j.GetSpec().GetRoots(), (*gangpb.Root).GetHasLiveBase)
}

// requestCleanup precedes the removal of j, and returns the value of statepb.Change.Cleanup for that.
func (d *deliverer) requestCleanup(j *job) *gangpb.Job {
	keepsOriginals := j.hasLiveBase() && j.GetState() != stateSucceeded && j.GetCheckpoint().GetId() > 0
	if !keepsOriginals && j.GetOutputDelivery().GetApplied() == nil {
		return nil
	}
	view := buildCleanupRequest(j).GetJob()
	d.addCleanup(view)
	return view
}

func (d *deliverer) addCleanup(view *gangpb.Job) {
	d.cleanups = append(d.cleanups, &originalsCleanup{
		request: &gangpb.DeliverOutputRequest{Job: view, DiscardsOriginals: true}, task: hostTask{queue: "cleanup of " + view.GetOwner().GetName()},
	})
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
	d.cleanups = slices.DeleteFunc(d.cleanups, func(cleanup *originalsCleanup) bool {
		if cleanup.isDone {
			d.core.record(&statepb.Change{EndedCleanup: cleanup.request.GetJob().GetId()})
		}
		return cleanup.isDone
	})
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
