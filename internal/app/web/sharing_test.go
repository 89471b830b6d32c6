package web

import (
	"testing"
	"time"

	"github.com/go-rod/rod"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func expectNoOverflow(t *testing.T, page *rod.Page, ids ...string) {
	t.Helper()
	for _, width := range []int{390, 800, 1280} {
		page.MustSetViewport(width, 800, 1, false)
		for _, id := range ids {
			if excess := page.MustEval(`(id) => { const table = document.getElementById(id); return table.scrollWidth - table.clientWidth; }`, id).Int(); excess > 0 {
				t.Errorf("at a width of %d px, %d px of the table of %s are off the screen, expected none", width, excess, id)
			}
		}
	}
}

func TestBrowserShowsLimitsUsageLabelsAndDrains(t *testing.T) {
	cluster := newFakeCluster()
	cluster.jobs[fakeJobCount].Spec.Priority, cluster.jobs[fakeJobCount].Spec.Constraint = 1000, "bigmem"
	cluster.hosts[900].Description.Labels = []string{"avx512", "bigmem"}
	cluster.hosts[3].Maintenance = &gangpb.Maintenance{Reason: markup, User: "root", StartTime: timestamppb.New(time.Now().Add(time.Hour))}
	cluster.events = []*gangpb.Event{{Type: gangpb.EventHostDrainScheduled, Message: "host host-3 drains from 08:00: new switch"}}
	page := startBrowser(t).MustPage().MustSetViewport(1440, 900, 1, false).MustNavigate(<-startDashboard(t, cluster))

	expectText(t, page, "#limits", "default512 eachunlimited0")
	expectText(t, page, "#limits", "group 1000 in use200 of 200–17")
	expectText(t, page, "#limits", markup+"10,240 of 12,000")
	expectText(t, page, "#usage tbody tr:first-child", "ada1,2002,000,000100,000 (5.0%)")
	expectText(t, page, "#usage", markup+"9,0000–1.5")
	expectText(t, page, "#queue", "1000, limited to 0")
	expectText(t, page, ".tiles", "1 with a drain scheduled")
	expectText(t, page, "#hosts", "drain by root from")
	expectText(t, page, "#hosts", markup)
	expectText(t, page, "#events", "new switch")
	saveScreenshot(page, "sharing")
	expectNoOverflow(t, page, "limits", "usage", "hosts", "events")
	page.MustElement(`input[aria-label="Filter hosts"]`).MustInput("bigmem")
	expectText(t, page, "#hosts tbody tr:only-child", "labels: avx512, bigmem")
	page.MustElement(`#queue a`).MustClick()
	expectText(t, page, "#details", "Constraintbigmem")
}

func TestBrowserCountsTheJobsOfTheLastDay(t *testing.T) {
	cluster := newFakeCluster()
	cluster.jobs = nil
	for _, age := range []time.Duration{23 * time.Hour, 25 * time.Hour} {
		cluster.jobs = append(cluster.jobs, &gangpb.Job{Id: age.String(), State: gangpb.JobState_JOB_STATE_FAILED, EndTime: timestamppb.New(time.Now().Add(-age))})
	}
	page := startBrowser(t).MustPage(<-startDashboard(t, cluster))
	expectText(t, page, ".tiles", "1 failed")
	expectText(t, page, "#jobs tbody tr:only-child", "23h")
	selectChoice(page, "All")
	expectText(t, page, "#jobs", "25h")
}
