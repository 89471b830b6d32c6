package testcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// ErrJobEnded means that a job reached a final state before the awaited condition held.
var ErrJobEnded = errors.New("the job has ended")

// Status is the output of `gang status --json`.
type Status struct {
	ID          string      `json:"id"`
	Name        string      `json:"name"`
	State       string      `json:"state"`
	Incarnation uint64      `json:"incarnation"`
	Ranks       []Rank      `json:"ranks"`
	Checkpoint  *Checkpoint `json:"checkpoint"`
	Reason      string      `json:"reason"`
	Coordinator string      `json:"coordinator"`
	ExitCode    *int        `json:"exit_code"`
}

// HasEnded reports whether the job's state is final.
func (s Status) HasEnded() bool {
	return s.State == "succeeded" || s.State == "failed" || s.State == "canceled"
}

// Rank is the placement of a rank.
type Rank struct {
	Rank int    `json:"rank"`
	Host string `json:"host"`
	PID  int    `json:"pid"`
}

// Checkpoint is a job's newest saved checkpoint.
type Checkpoint struct {
	ID           uint64    `json:"id"`
	StoredBytes  uint64    `json:"stored_bytes"`
	PauseSeconds float64   `json:"pause_seconds"`
	CutTime      time.Time `json:"cut_time"`
	CommitTime   time.Time `json:"commit_time"`
	Hosts        []string  `json:"hosts"`
}

// Host is an element of `gang hosts --json`.
type Host struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	AgentPID int    `json:"agent_pid"`
	CPUs     []int  `json:"cpus"`
	// CommodityShare is below 1 during a throttle.
	CommodityShare float64 `json:"commodity_share"`
	Reserved       struct {
		CPUsTotal        int    `json:"cpus_total"`
		CPUsUsed         int    `json:"cpus_used"`
		MemoryBytesTotal uint64 `json:"memory_bytes_total"`
		MemoryBytesUsed  uint64 `json:"memory_bytes_used"`
	} `json:"reserved"`
}

// Event is a line of `gang events --json`.
type Event struct {
	Time     time.Time `json:"time"`
	Type     string    `json:"type"`
	Job      string    `json:"job"`
	Rank     *int      `json:"rank"`
	Host     string    `json:"host"`
	Message  string    `json:"message"`
	Sequence uint64    `json:"sequence"`
	// Numbers and Labels hold all numeric and all string fields by key, such as pause_seconds.
	Numbers map[string]float64 `json:"-"`
	Labels  map[string]string  `json:"-"`
}

// ParseEvent parses one line of `gang events --json`.
func ParseEvent(line string) (Event, error) {
	event := Event{Numbers: map[string]float64{}, Labels: map[string]string{}}
	var fields map[string]any
	for _, target := range []any{&event, &fields} {
		if err := json.Unmarshal([]byte(line), target); err != nil {
			return event, fmt.Errorf("parse event %q: %w", line, err)
		}
	}
	for key, field := range fields {
		switch value := field.(type) {
		case float64:
			event.Numbers[key] = value
		case string:
			event.Labels[key] = value
		}
	}
	return event, nil
}

// FilterEvents returns the events of one type.
func FilterEvents(events []Event, eventType string) []Event {
	return slices.DeleteFunc(slices.Clone(events), func(event Event) bool { return event.Type != eventType })
}

func runJSON[T any](ctx context.Context, c *Cluster, arguments ...string) (value T, err error) {
	output, err := c.Run(ctx, append(arguments, "--json")...)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal([]byte(output), &value); err != nil {
		return value, fmt.Errorf("parse the output of gang %v: %w", arguments, err)
	}
	return value, nil
}

// GetStatus returns the status of job, which is an ID or a name.
func (c *Cluster) GetStatus(ctx context.Context, job string) (Status, error) {
	return runJSON[Status](ctx, c, "status", job)
}

// ListJobs returns the status of all jobs.
func (c *Cluster) ListJobs(ctx context.Context) ([]Status, error) {
	return runJSON[[]Status](ctx, c, "jobs")
}

// ListHosts returns all hosts, in the order of their numbers.
func (c *Cluster) ListHosts(ctx context.Context) ([]Host, error) {
	return runJSON[[]Host](ctx, c, "hosts")
}

// ListEvents returns the events of job, or all events if job is empty.
func (c *Cluster) ListEvents(ctx context.Context, job string) ([]Event, error) {
	output, err := c.Run(ctx, "events", "--json", "--job="+job)
	if err != nil {
		return nil, err
	}
	var events []Event
	for line := range strings.Lines(output) {
		event, err := ParseEvent(line)
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}

// WaitForStatus returns the first status of job that matches. It waits for a job that does not
// exist yet and for a leader, and fails if the job ends without a match.
func (c *Cluster) WaitForStatus(ctx context.Context, job string, matches func(Status) bool) (Status, error) {
	var status Status
	var queryErr error
	err := WaitUntil(ctx, "job "+job+" has the expected status", func() (bool, error) {
		current, err := c.GetStatus(ctx, job)
		if ctx.Err() == nil {
			status, queryErr = current, err
		}
		isMatch := err == nil && matches(current)
		if !isMatch && current.HasEnded() {
			return false, ErrJobEnded
		}
		return isMatch, nil
	})
	if err != nil && queryErr != nil {
		return status, fmt.Errorf("%w; last query: %w", err, queryErr)
	}
	if err != nil {
		return status, fmt.Errorf("%w; state %s, incarnation %d, reason %q", err, status.State, status.Incarnation, status.Reason)
	}
	return status, nil
}

// WaitForState is WaitForStatus for a state, such as "running".
func (c *Cluster) WaitForState(ctx context.Context, job, state string) (Status, error) {
	return c.WaitForStatus(ctx, job, func(status Status) bool { return status.State == state })
}

// WaitForRestart returns when job runs in an incarnation after previousIncarnation.
func (c *Cluster) WaitForRestart(ctx context.Context, job string, previousIncarnation uint64) (Status, error) {
	return c.WaitForStatus(ctx, job, func(status Status) bool {
		return status.State == "running" && status.Incarnation > previousIncarnation
	})
}

// WaitForEvent returns the first event of eventType with a sequence above afterSequence. If job is
// not empty, it considers only that job's events, and fails if the job ends first.
func (c *Cluster) WaitForEvent(ctx context.Context, job, eventType string, afterSequence uint64) (Event, error) {
	var found Event
	err := WaitUntil(ctx, "event "+eventType+" occurs", func() (bool, error) {
		events, _ := c.ListEvents(ctx, job) // The job or a leader may not exist yet.
		for _, event := range events {
			if event.Type == eventType && event.Sequence > afterSequence {
				found = event
				return true, nil
			}
		}
		if ended := FilterEvents(events, gangpb.EventJobEnded); job != "" && len(ended) > 0 {
			return false, fmt.Errorf("%w: %s", ErrJobEnded, ended[0].Message)
		}
		return false, nil
	})
	return found, err
}
