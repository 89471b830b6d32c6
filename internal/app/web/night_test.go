package web

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	nightDuration = 10 * time.Hour
	longJobName   = "north-atlantic-storm-surge-ensemble-member-with-revised-bathymetry"
)

// newMorningCluster has a finished night: every job's only restart came in its first minute, before
// 1,800 checkpoints and 60 stragglers. One job failed, and 205 batch jobs ended after it.
func newMorningCluster() *fakeCluster {
	c, now := newFakeCluster(), time.Now()
	start := now.Add(-nightDuration - time.Hour)
	c.jobs, c.events = c.jobs[:fakeJobCount], nil
	for _, job := range c.jobs {
		finishJob(job, start)
		c.events = append(c.events, listNightEvents(job.Id, start)...)
	}
	c.jobs[7].State, c.jobs[7].ExitCode, c.jobs[7].Reason, c.jobs[7].HasUnfetchedOutput = gangpb.JobState_JOB_STATE_FAILED, 3, "rank 12 exited with code 3", true
	slices.SortStableFunc(c.events, func(a, b *gangpb.Event) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	for index := range 205 {
		c.jobs = append(c.jobs, &gangpb.Job{
			Id: fmt.Sprint("b", index), State: gangpb.JobState_JOB_STATE_SUCCEEDED, EndTime: timestamppb.New(now),
			Spec: &gangpb.JobSpec{Name: fmt.Sprint("report-", index), Kind: gangpb.JobKind_JOB_KIND_BATCH},
		})
	}
	c.jobs[7].Checkpoint = &gangpb.Checkpoint{Id: 1}
	c.jobs[7].Spec.After = []*gangpb.Dependency{{Job: "b3"}}
	addJob := func(id string, state gangpb.JobState, progress *gangpb.JobProgress) {
		c.jobs = append(c.jobs, &gangpb.Job{
			Id: id, State: state, Owner: &gangpb.Owner{Name: "grace"}, SubmitTime: timestamppb.New(start), Progress: progress,
			Spec: &gangpb.JobSpec{Name: longJobName, MitigationDisabled: true, Programs: []*gangpb.Program{{RankCount: 4}}},
		})
	}
	addJob("resumed", gangpb.JobState_JOB_STATE_QUEUED, nil)
	addJob("suspended", gangpb.JobState_JOB_STATE_SUSPENDED, nil)
	c.jobs[len(c.jobs)-1].StartTime = timestamppb.New(now.Add(-time.Hour))
	addJob("held", gangpb.JobState_JOB_STATE_RUNNING, &gangpb.JobProgress{Held: true})
	c.events = append(c.events, &gangpb.Event{Time: timestamppb.New(now.Add(-20 * time.Minute)), Type: gangpb.EventJobResumed, Job: "resumed"})
	for _, host := range c.hosts[:12] {
		host.State = gangpb.HostState_HOST_STATE_DRAINED
	}
	return c
}

func finishJob(job *gangpb.Job, start time.Time) {
	job.State, job.Ranks, job.Progress = gangpb.JobState_JOB_STATE_SUCCEEDED, nil, nil
	job.SubmitTime, job.StartTime, job.EndTime = timestamppb.New(start), timestamppb.New(start), timestamppb.New(start.Add(nightDuration))
	job.Spec.Programs[0].Path, job.Spec.Programs[0].Arguments = "./ocean", []string{"./ocean", "north sea.nml"}
	job.StepHistory = &gangpb.StepHistory{StartTime: job.StartTime, ColumnDuration: durationpb.New(nightDuration / 200)}
	for index := range 200 {
		job.StepHistory.StepSeconds = append(job.StepHistory.StepSeconds, 0.05+float32(index%37/36)/50)
	}
}

func listNightEvents(jobID string, start time.Time) (events []*gangpb.Event) {
	addEvent := func(elapsed time.Duration, eventType string, rank *uint32, message string) {
		events = append(events, &gangpb.Event{Time: timestamppb.New(start.Add(elapsed)), Type: eventType, Job: jobID, Rank: rank, Message: message})
	}
	addEvent(time.Minute, gangpb.EventJobRestarted, nil, "restarted from checkpoint 2: host host-17 failed")
	for elapsed := 20 * time.Second; elapsed < nightDuration; elapsed += 20 * time.Second {
		addEvent(elapsed, gangpb.EventCheckpointCommitted, nil, "checkpoint saved")
		if rank := uint32(elapsed/time.Minute) * 7 % fakeRankCount; elapsed%(10*time.Minute) == 0 {
			addEvent(elapsed, gangpb.EventStragglerDetected, &rank, fmt.Sprintf("rank %d is slow", rank))
			addEvent(elapsed+2*time.Second, gangpb.EventStragglerEnded, &rank, fmt.Sprintf("rank %d has recovered", rank))
		}
	}
	return events
}

func selectChoice(page *rod.Page, label string) {
	page.MustElementR(".choice button", "^"+label+"$").MustClick()
}

func TestBrowserShowsTheNightInTheMorning(t *testing.T) {
	cluster := newMorningCluster()
	page := startBrowser(t).MustPage().MustSetViewport(1440, 900, 1, false).MustNavigate(<-startDashboard(t, cluster))

	for _, text := range []string{"1 failed", "244 succeeded", "1 with output to fetch", "40 restarts", "Active jobs14 ranks, 1 queued, 1 suspended"} {
		expectText(t, page, ".tiles", text)
	}
	expectText(t, page, "#jobs tbody tr:first-child", "rank 12 exited with code 3; 1 restart, 59 stragglers; output not fetched")
	expectText(t, page, "#jobs", "held until a checkpoint is saved")
	expectText(t, page, "#jobs", "mitigation is off")
	if text := page.MustElement("#jobs").MustText(); strings.Count(text, "report-") != 1 || !strings.Contains(text, "report-3") {
		t.Errorf("the jobs are %q, expected report-3, which is in a chain, as the only batch job", text)
	}
	expectText(t, page, "#queue", longJobName+"resumedgrace4020 min")
	expectText(t, page, "#events", "host host-17 failed")
	expectText(t, page, "#hosts tbody tr:first-child", "host-17")
	saveScreenshot(page, "morning")

	selectChoice(page, "Batch")
	expectText(t, page, "#jobs", "200 of 205 are shown")
	selectChoice(page, "Failed")
	page.MustElement(`#jobs a[href="#job=j7"]`).MustClick()
	expectText(t, page, "#note.failed", "rank 12 exited with code 3")
	expectText(t, page, `#details a[href="#job=b3"]`, "b3")
	expectText(t, page, "#details", "./ocean 'north sea.nml'")
	expectText(t, page, "#details", "ended "+cluster.jobs[7].EndTime.AsTime().Local().Format(time.DateTime))
	expectText(t, page, "#events", "host host-17 failed")
	saveScreenshot(page, "finished-job")
	selectChoice(page, "All")
	expectText(t, page, "#events", "1,000 of")
	page.MustSetViewport(390, 800, 1, false).MustWait(`() => document.querySelector("canvas").width < 390`)
	if width := page.MustEval(`() => document.documentElement.scrollWidth`).Int(); width > 390 {
		t.Errorf("the page is %d px wide, expected at most 390", width)
	}
	saveScreenshot(page, "narrow")

	page.MustEval(`() => history.back()`)
	expectText(t, page, `.choice [aria-pressed="true"]`, "Failed")
	page.MustElement(`input[aria-label="Search jobs"]`).MustInput("report-204")
	expectText(t, page, "#jobs", "No jobs.")
	selectChoice(page, "Last 24 h")
	expectText(t, page, "#jobs tbody tr:only-child", "b204")
	page.MustEval(`() => { location.hash = "job=none"; }`)
	page.MustElementR("#error", "does not exist")
	if title := page.MustInfo().Title; title != "gang" {
		t.Errorf("the title of a job that does not exist is %q, expected gang", title)
	}
}

func TestBrowserWarnsOfOldFigures(t *testing.T) {
	cluster := newFakeCluster()
	loginURL := <-startDashboard(t, cluster)
	page := startBrowser(t).MustPage(loginURL)
	expectText(t, page, "#jobs", "ocean-0")

	cluster.isDown.Store(true)
	page.MustElementR("#error", "no manager runs. This page keeps trying")
	cluster.isDown.Store(false)
	page.MustElement("#error[hidden]")

	// A paused request is never answered, as behind a tunnel that hangs.
	baseURL, _, _ := strings.Cut(loginURL, "#")
	if err := (proto.FetchEnable{Patterns: []*proto.FetchRequestPattern{{URLPattern: baseURL + "api/*"}}}).Call(page); err != nil {
		t.Fatal(err)
	}
	page.MustElementR("#error:not([hidden])", "does not answer")
}
