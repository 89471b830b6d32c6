package web

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestJobViewDescribesOutput(t *testing.T) {
	const canceled, succeeded = gangpb.JobState_JOB_STATE_CANCELED, gangpb.JobState_JOB_STATE_SUCCEEDED
	saved := &gangpb.Checkpoint{Id: 2}
	failed := &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_FAILED, Reason: "no directory"}
	for expected, job := range map[string]*gangpb.Job{
		"":                          {State: gangpb.JobState_JOB_STATE_FAILED},
		"written":                   {State: canceled, Checkpoint: saved, OutputDelivery: &gangpb.OutputDelivery{State: gangpb.DeliveryState_DELIVERY_STATE_WRITTEN}},
		"not fetched: no directory": {State: canceled, Checkpoint: saved, OutputDelivery: failed},
		"lost":                      {State: succeeded, Checkpoint: saved, HasUnfetchedOutput: true, IsOutputLost: true, OutputDelivery: failed},
		"written: result is in result.job-output": {State: succeeded, Checkpoint: saved, HasUnfetchedOutput: true, OutputDelivery: &gangpb.OutputDelivery{
			State: gangpb.DeliveryState_DELIVERY_STATE_WRITTEN, Warnings: []string{"result is in result.job-output"},
		}},
		"fetched": {State: succeeded, Checkpoint: saved, OutputDelivery: failed},
	} {
		job.Incarnation = 1
		if actual := new(server).newJobView(job).Output; actual != expected {
			t.Errorf("the output of %v is %q, expected %q", job, actual, expected)
		}
	}
}

func TestJobViewShowsEndingWaitingAndResumption(t *testing.T) {
	s := new(server)
	if view := s.newJobView(&gangpb.Job{State: gangpb.JobState_JOB_STATE_RUNNING, StopRequest: &gangpb.JobResult{}}); view.State != "ending" {
		t.Errorf("a job with a stop request is %s, expected ending", view.State)
	}
	if view := s.newJobView(&gangpb.Job{RequeueTime: timestamppb.New(time.UnixMilli(7))}); view.WaitMilliseconds != 7 {
		t.Errorf("a resumed job has waited since %d, expected 7", view.WaitMilliseconds)
	}
	for kind, expected := range map[gangpb.CauseKind]string{
		gangpb.CauseTimeLimit: "gang resume j1 --time-limit DURATION", gangpb.CauseDependencyFailed: "", gangpb.CauseCanceled: "gang resume j1",
	} {
		if view := s.newJobView(&gangpb.Job{Id: "j1", IsResumable: true, Cause: &gangpb.Cause{Kind: kind}}); view.ResumeCommand != expected {
			t.Errorf("the command after %v is %q, expected %q", kind, view.ResumeCommand, expected)
		}
	}
}

func TestJobThatEndsWithItsHostIsAnIncident(t *testing.T) {
	var log eventLog
	_ = log.add(&gangpb.Event{Type: gangpb.EventJobEnded, Job: "lost", Cause: &gangpb.Cause{Kind: gangpb.CauseHostFailed}})
	_ = log.add(&gangpb.Event{Type: gangpb.EventJobEnded, Job: "short"})
	_ = log.add(&gangpb.Event{Type: gangpb.EventCheckpointAborted, Job: "short", Labels: map[string]string{gangpb.LabelJobEnded: "true"}})
	if events, _ := log.listIncidents(10); len(events) != 1 || events[0].Job != "lost" {
		t.Errorf("the incidents are %v, expected only the end of job lost", events)
	}
}

func TestBrowserListsOldOutputAndEndsStragglerBands(t *testing.T) {
	cluster := newFakeCluster()
	cluster.jobs = []*gangpb.Job{{
		Id: "b1", State: gangpb.JobState_JOB_STATE_SUCCEEDED, EndTime: timestamppb.New(time.Now().Add(-48 * time.Hour)), HasUnfetchedOutput: true,
		Incarnation: 1, Checkpoint: &gangpb.Checkpoint{Id: 1}, Spec: &gangpb.JobSpec{Name: "old-report", Kind: gangpb.JobKind_JOB_KIND_BATCH},
	}}
	page := startBrowser(t).MustPage(<-startDashboard(t, cluster))
	expectText(t, page, ".tiles", "1 with output to fetch")
	expectText(t, page, "#jobs", "old-report")
	endTime := page.MustEval(`async () => (await import(new URL("job_page.js", document.querySelector("script").src))).listStragglers([
		{type: "job_suspended", time_milliseconds: 2}, {type: "straggler_detected", rank: 0, time_milliseconds: 1}], 9)[0].endTime`).Int()
	if endTime != 2 {
		t.Errorf("the band ends at %d, expected 2, the time of the suspension", endTime)
	}
}

func TestReturnOfAFailedHostIsAnIncident(t *testing.T) {
	var log eventLog
	for index, eventType := range []string{gangpb.EventHostJoined, gangpb.EventHostFailed, gangpb.EventHostJoined} {
		_ = log.add(&gangpb.Event{Type: eventType, Host: "host-1", Time: timestamppb.New(time.Unix(int64(90*index), 0))})
	}
	if events, _ := log.listIncidents(10); len(events) != 2 || events[0].Message != "host host-1 returned after 1m30s" {
		t.Errorf("the incidents are %v, expected the failure and a return after 1m30s", events)
	}
}

func TestBrowserShowsWhyAJobEndsOnNarrowScreens(t *testing.T) {
	cluster := newFakeCluster()
	cluster.jobs = []*gangpb.Job{{
		Id: "j0123456789", State: gangpb.JobState_JOB_STATE_RUNNING, StopRequest: &gangpb.JobResult{Reason: "canceled by root"},
		Incarnation: 1, Spec: &gangpb.JobSpec{Name: "atlantic-forecast", Programs: []*gangpb.Program{{RankCount: 1}}},
	}}
	page := startBrowser(t).MustPage(<-startDashboard(t, cluster))
	expectText(t, page, "#jobs", "canceled by root")
	expectText(t, page, ".tiles", "1 rank,")
	expectNoOverflow(t, page, "jobs")
}
