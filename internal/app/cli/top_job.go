package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/timeline"
)

const (
	// topSpan gives one character to each second.
	topSpan        = time.Minute
	maxTopRowCount = 16
)

var (
	heatCharacters = []rune("·░▒▓█")
	stepCharacters = []rune("▁▂▃▄▅▆▇█")
	// markers are in rising order of precedence.
	markers = []struct {
		eventType string
		character rune
	}{
		{gangpb.EventCheckpointCommitted, 'c'}, {gangpb.EventStragglerDetected, 's'}, {gangpb.EventZoneThrottled, 't'},
		{gangpb.EventMigrationCompleted, 'm'}, {gangpb.EventJobRestarted, 'r'},
	}
)

// jobTopView is the result of `gang top JOB`.
type jobTopView struct {
	Job      jobView      `json:"job"`
	Timeline []columnView `json:"timeline"`

	// startTime is that of the first character of each chart.
	startTime   time.Time
	timelineErr error
	events      []*gangpb.Event
}

type columnView struct {
	Time        time.Time `json:"time"`
	StepSeconds float64   `json:"step_seconds"`
	// ComputePercents is indexed by rank, with -1 for unknown.
	ComputePercents []int `json:"compute_percents"`
}

func fetchJobTop(ctx context.Context, cluster *client.Client, idOrName string) (view, error) {
	job, err := cluster.GetJob(ctx, &gangpb.JobRequest{Job: idOrName})
	if err != nil {
		return nil, err
	}
	v := &jobTopView{Job: newJobView(job), Timeline: []columnView{}, startTime: time.Now().Truncate(time.Second).Add(-topSpan)}
	history, err := cluster.GetTimeline(ctx, job, topSpan, v.startTime)
	v.timelineErr = err
	for _, column := range history.GetColumns() {
		percents := make([]int, len(column.GetComputePercents()))
		for rank, percent := range column.GetComputePercents() {
			if percents[rank] = int(percent); percent == timeline.UnknownPercent {
				percents[rank] = -1
			}
		}
		v.Timeline = append(v.Timeline, columnView{column.GetStartTime().AsTime(), column.GetStepSeconds(), percents})
	}
	return v, cluster.ReadEvents(ctx, job.GetId(), false, func(event *gangpb.Event) error {
		v.events = append(v.events, event)
		return nil
	})
}

func (v *jobTopView) writeText(output io.Writer, _ bool) error {
	fields := newTable(output)
	fields.addField("Job", fmt.Sprintf("%s (%s), %s", v.Job.Name, v.Job.ID, v.Job.State))
	fields.addField("Note", cmp.Or(v.Job.formatReason(), v.Job.job.GetProgress().GetMitigation()))
	fields.addField("Step time", v.Job.formatStepTime())
	fields.addField("Work at risk", v.Job.formatWorkAtRisk())
	fields.addField("Goodput", v.Job.formatGoodput())
	fields.addField("Time lost", v.Job.formatLosses())
	fields.addField("No timings", status.Convert(v.timelineErr).Message())
	if err := fields.flush(); err != nil || len(v.Timeline) == 0 {
		return err
	}
	fmt.Fprintf(output, "\nThe last minute. Time outside MPI, from 0 to 100%%: %s. Events: checkpoint, straggler, throttle, move, restart.\n", string(heatCharacters))
	rows := newTable(output)
	v.addStepRows(rows)
	v.addHeatRows(rows)
	return rows.flush()
}

// chartRow has one character for each second from a start time.
type chartRow struct {
	startTime  time.Time
	characters []rune
}

func (v *jobTopView) newChartRow() chartRow {
	return chartRow{v.startTime, slices.Repeat([]rune{' '}, int(topSpan/time.Second))}
}

func (r chartRow) setCharacter(moment time.Time, character rune) {
	if offset := moment.Sub(r.startTime); offset >= 0 && offset < topSpan {
		r.characters[offset/time.Second] = character
	}
}

// selectCharacter maps a share from 0 to 1 onto scale.
func selectCharacter(scale []rune, share float64) rune {
	return scale[min(int(share*float64(len(scale))), len(scale)-1)]
}

func (v *jobTopView) addStepRows(rows table) {
	longest := slices.MaxFunc(v.Timeline, func(a, b columnView) int { return cmp.Compare(a.StepSeconds, b.StepSeconds) }).StepSeconds
	steps, events := v.newChartRow(), v.newChartRow()
	for _, column := range v.Timeline {
		if column.StepSeconds > 0 {
			steps.setCharacter(column.Time, selectCharacter(stepCharacters, column.StepSeconds/longest))
		}
	}
	for _, marker := range markers {
		for _, event := range v.events {
			if event.GetType() == marker.eventType {
				events.setCharacter(event.GetTime().AsTime(), marker.character)
			}
		}
	}
	rows.addRow("events", string(events.characters))
	rows.addRow("step time", string(steps.characters), "up to "+formatDuration(time.Duration(longest*float64(time.Second))))
}

// addHeatRows shows the highest value of a row's ranks, so that one straggler stays visible.
func (v *jobTopView) addHeatRows(rows table) {
	for ranks := range slices.Chunk(v.Job.Ranks, max(1, (len(v.Job.Ranks)+maxTopRowCount-1)/maxTopRowCount)) {
		first, last := ranks[0], ranks[len(ranks)-1]
		row := v.newChartRow()
		for _, column := range v.Timeline {
			if percent := slices.Max(column.ComputePercents[first.Rank : last.Rank+1]); percent >= 0 {
				row.setCharacter(column.Time, selectCharacter(heatCharacters, float64(percent)/100))
			}
		}
		label := strings.Join(slices.Compact([]string{strconv.Itoa(first.Rank), strconv.Itoa(last.Rank)}), "-")
		rows.addRow("rank "+label, string(row.characters), strings.Join(slices.Compact([]string{first.Host, last.Host}), " ... "))
	}
}

func (v jobView) formatGoodput() string {
	if v.Goodput == nil {
		return ""
	}
	return fmt.Sprintf("%.1f%%", 100**v.Goodput)
}

func (v jobView) formatLosses() string {
	var clauses []string
	for _, loss := range v.job.GetTimeAccount().ListLosses() {
		if loss.Seconds > 0 {
			clauses = append(clauses, loss.Cause+" "+formatDuration(time.Duration(loss.Seconds*float64(time.Second))))
		}
	}
	return strings.Join(clauses, ", ")
}
