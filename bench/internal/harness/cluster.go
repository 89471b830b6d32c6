// Package harness is what the night and episodes benchmarks share: a cluster that is driven only
// through the command line of the binary under test, calibrated noise, and the model's step times.
package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	startTimeout = 5 * time.Minute
)

// Cluster is a cluster of the binary under test.
type Cluster struct {
	Binary string
	// Directory is the data directory of a local cluster, or "" for the cluster in $GANG_CONFIG.
	Directory string
}

// Host is an element of `gang hosts --json`. Its reserved CPUs come first.
type Host struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	AgentPID int    `json:"agent_pid"`
	CPUs     []int  `json:"cpus"`
}

// Job is the result of `gang status --json`.
type Job struct {
	ID    string `json:"id"`
	State string `json:"state"`
	Ranks []struct {
		Host string `json:"host"`
		PID  int    `json:"pid"`
	} `json:"ranks"`
	Goodput     float64            `json:"goodput"`
	LostSeconds map[string]float64 `json:"lost_seconds"`
}

// Event is a line of `gang events --json`.
type Event struct {
	Time             time.Time `json:"time"`
	Type             string    `json:"type"`
	Job              string    `json:"job"`
	Rank             int       `json:"rank"`
	Host             string    `json:"host"`
	Source           string    `json:"source"`
	Message          string    `json:"message"`
	DurationSeconds  float64   `json:"duration_seconds"`
	BlackoutSeconds  float64   `json:"blackout_seconds"`
	PredictedSeconds float64   `json:"predicted_cost_seconds"`
	PauseSeconds     float64   `json:"pause_seconds"`
	StoredBytes      float64   `json:"stored_bytes"`
	PresaveSeconds   float64   `json:"presave_seconds"`
	RecoveryTimes
}

// RecoveryTimes are the fields of a job_recovered event.
type RecoveryTimes struct {
	OpenSeconds     float64 `json:"open_seconds"`
	PrepareSeconds  float64 `json:"prepare_seconds"`
	ConnectSeconds  float64 `json:"connect_seconds"`
	SlowestHost     string  `json:"slowest_host"`
	TeardownSeconds float64 `json:"teardown_seconds"`
	SetupSeconds    float64 `json:"setup_seconds"`
	LoadSeconds     float64 `json:"load_seconds"`
	ImageBytes      float64 `json:"image_bytes"`
	KeptBytes       float64 `json:"kept_bytes"`
}

// GetStartTime returns the start of the operation that the event ends.
func (e Event) GetStartTime() time.Time {
	return e.Time.Add(-time.Duration(e.DurationSeconds * float64(time.Second)))
}

// Start starts hostCount hosts that divide the CPUs of this process. After an error, call Stop.
func (c Cluster) Start(ctx context.Context, hostCount, hostCPUCount, reservedCPUCount int) error {
	_, err := c.Run(ctx, "up", "--data-dir", c.Directory, "--hosts", strconv.Itoa(hostCount),
		"--host-cpus", strconv.Itoa(hostCPUCount), "--reserved-cpus", strconv.Itoa(reservedCPUCount))
	return err
}

// Stop stops the cluster and removes its directory.
func (c Cluster) Stop() error {
	if _, err := c.Run(context.Background(), "down", "--data-dir", c.Directory); err != nil {
		return err
	}
	return os.RemoveAll(c.Directory)
}

// NewCommand returns a gang command for this cluster.
func (c Cluster) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.Binary, arguments...)
	if c.Directory != "" {
		command.Env = append(os.Environ(), "GANG_CONFIG="+filepath.Join(c.Directory, "client.yaml"))
	}
	return command
}

// Run runs a gang command and returns its stdout.
func (c Cluster) Run(ctx context.Context, arguments ...string) ([]byte, error) {
	return runCommand(c.NewCommand(ctx, arguments...))
}

func runCommand(command *exec.Cmd) ([]byte, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout, nil
}

// ListHosts returns the hosts by name.
func (c Cluster) ListHosts(ctx context.Context) (map[string]Host, error) {
	output, err := c.Run(ctx, "hosts", "--json")
	if err != nil {
		return nil, err
	}
	var list []Host
	if err := json.Unmarshal(output, &list); err != nil {
		return nil, fmt.Errorf("parse gang hosts: %w", err)
	}
	hosts := map[string]Host{}
	for _, host := range list {
		hosts[host.Name] = host
	}
	return hosts, nil
}

// GetJob returns the job's status.
func (c Cluster) GetJob(ctx context.Context, name string) (job Job, err error) {
	output, err := c.Run(ctx, "status", name, "--json")
	if err != nil {
		return job, err
	}
	err = json.Unmarshal(output, &job)
	return job, err
}

// WaitUntilRunning returns the job's status as soon as its state is running.
func (c Cluster) WaitUntilRunning(ctx context.Context, name string) (Job, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		job, err := c.GetJob(ctx, name)
		if err == nil && job.State == "running" {
			return job, nil
		}
		if !SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return job, fmt.Errorf("job %s has state %q, expected running: %w", name, job.State, errors.Join(err, ctx.Err()))
		}
	}
}

// SaveEvents writes all events to path and returns them.
func (c Cluster) SaveEvents(ctx context.Context, path string) ([]Event, error) {
	output, err := c.Run(ctx, "events", "--json")
	if err != nil {
		return nil, err
	}
	var events []Event
	for line := range bytes.Lines(output) {
		var event Event
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, fmt.Errorf("parse event %q: %w", line, err)
		}
		events = append(events, event)
	}
	return events, os.WriteFile(path, output, 0o644)
}

// SleepUntil reports whether deadline came before the end of ctx.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(deadline)):
		return true
	}
}
