package web

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// newSlurmJob returns a running job whose program is the wrapper of sbatch.
func newSlurmJob(number uint64, array *gangpb.ArrayTask) *gangpb.Job {
	return &gangpb.Job{
		Id: fmt.Sprint("j5", number), Number: number, State: gangpb.JobState_JOB_STATE_RUNNING, Incarnation: 1, StartTime: timestamppb.Now(),
		Spec: &gangpb.JobSpec{
			Name: "member", Slurm: &gangpb.SlurmJob{Command: "/home/ada/member.sh", Array: array},
			Programs: []*gangpb.Program{{RankCount: 1, Path: "/bin/sh", Arguments: []string{"sh", "-c", "wrapper"}}},
		},
	}
}

func TestBrowserFindsJobsByNumberAndListsHeldOnes(t *testing.T) {
	cluster, held := newFakeCluster(), newSlurmJob(15, nil)
	held.State, held.StartTime = gangpb.JobState_JOB_STATE_SUSPENDED, nil
	cluster.jobs = []*gangpb.Job{newSlurmJob(5, &gangpb.ArrayTask{JobNumber: 5}), newSlurmJob(6, &gangpb.ArrayTask{JobNumber: 5, Index: 1}), newSlurmJob(7, nil), held}
	page := startBrowser(t).MustPage(<-startDashboard(t, cluster))
	expectText(t, page, "#queue", "held before its start; `scontrol release`")
	expectText(t, page, ".tiles", "1 queued, 0 suspended")
	for search, expected := range map[string]string{"5_1": "6 (5_1) member", "5": "5 (5_0) member,6 (5_1) member", "7": "7 member", "15": "15 member"} {
		page.MustElement(`input[aria-label="Search jobs"]`).MustSelectAllText().MustInput(search)
		page.MustWait(`(expected) => [...document.querySelectorAll("#jobs a")].map((link) => link.textContent).join() === expected`, expected)
	}
}

func TestBrowserShowsTheScriptAndRiskOfABatchJob(t *testing.T) {
	cluster, job := newFakeCluster(), newSlurmJob(5, nil)
	job.Spec.Kind, job.Progress = gangpb.JobKind_JOB_KIND_BATCH, &gangpb.JobProgress{WorkAtRisk: durationpb.New(42 * time.Second)}
	cluster.jobs = []*gangpb.Job{job}
	cluster.events = []*gangpb.Event{
		{Type: gangpb.EventJobRestarted, Job: job.Id, Message: "restart"}, {Type: gangpb.EventOutputPublished, Job: job.Id}, {Type: gangpb.EventReplicaRepaired, Job: job.Id},
	}
	page := startBrowser(t).MustPage(<-startDashboard(t, cluster))
	selectChoice(page, "Batch")
	page.MustElement("#jobs a").MustClick()
	expectText(t, page, "#details", "Command/home/ada/member.sh")
	expectText(t, page, ".tiles", "Work at risk42 s")
	if page.MustElement("#account").MustVisible() {
		t.Error("the page has a table of lost time, expected none for a job without a time account")
	}
	expectText(t, page, "#events", "job restarted")
	if text := page.MustElement("#events").MustText(); strings.Contains(text, "published") || strings.Contains(text, "repaired") {
		t.Errorf("the incidents are %q, expected only the restart", text)
	}
}

func TestBrowserShowsThePauseOfAnOutage(t *testing.T) {
	cluster, job := newFakeCluster(), newSlurmJob(5, nil)
	job.Reason, job.Progress = "host-3 is silent", &gangpb.JobProgress{Outage: &gangpb.Outage{Duration: durationpb.New(12 * time.Second)}}
	cluster.jobs = []*gangpb.Job{job}
	page := startBrowser(t).MustPage(<-startDashboard(t, cluster))
	expectText(t, page, "#jobs .badge", "paused")
	expectText(t, page, "#jobs", "paused for 12 s: host-3 is silent")
}

func TestStalledJobIsResumedFromBeforeItsStall(t *testing.T) {
	job := &gangpb.Job{Id: "j1", IsResumable: true, Cause: &gangpb.Cause{Kind: gangpb.CauseStalled}, PreStallCheckpoint: &gangpb.Checkpoint{Id: 1}}
	if actual, expected := buildResumeCommand(job), "gang resume j1 --before-stall"; actual != expected {
		t.Errorf("the command is %q, expected %q", actual, expected)
	}
}
