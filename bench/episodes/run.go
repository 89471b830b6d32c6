package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/host/machine"
)

// warmUpTime covers the job's start and its first checkpoint.
const warmUpTime = 8 * time.Second

// recording is one run of a scenario.
type recording struct {
	Scenario, Mitigation string
	Seed                 uint64
	JobID                string
	Start, End           time.Time
	Injections           []injection
	Steps                harness.Steps
	Events               []harness.Event
	Stdout               string
}

// runner runs a scenario once.
type runner struct {
	options
	scenario scenario
	cluster  harness.Cluster
	hosts    map[string]harness.Host
	jobName  string
	// attachedJob is the contents of options.jobStatusPath, or nil.
	attachedJob *harness.Job
}

func recordScenario(ctx context.Context, o options, name, mitigation string) (record recording, err error) {
	record = recording{Scenario: name, Mitigation: mitigation, Seed: o.seed}
	r := &runner{options: o, cluster: harness.Cluster{Binary: o.gang}, jobName: fmt.Sprint("episodes-", o.startSecond)}
	r.scenario, _ = findScenario(name)
	if r.scenario.kind != harness.KindCPU {
		if err := createInput(o.getInputPath()); err != nil {
			return record, err
		}
	}
	submitTime := time.Unix(o.startSecond, 0)
	if o.host == "" {
		r.cluster.Directory, r.ranksPerHost = o.getPath(record)+"-cluster", r.scenario.ranksPerHost
		defer func() { err = errors.Join(err, r.cluster.Stop()) }()
		if err := r.startCluster(ctx, o.getPath(record)+traceDirectorySuffix); err != nil {
			return record, err
		}
		submitTime = time.Now()
	} else if time.Until(submitTime) < 0 {
		return record, fmt.Errorf("--start is %d, expected a time in the future", o.startSecond)
	}
	harness.SleepUntil(ctx, submitTime)
	if err := r.findHosts(ctx); err != nil {
		return record, err
	}
	record.Start = submitTime.Add(warmUpTime)
	switch {
	case o.isNoiseOnly:
		return record, r.injectEpisodes(ctx, &record)
	case r.attachedJob != nil:
		err = r.observeJob(ctx, &record)
	default:
		err = r.runJob(ctx, &record)
	}
	if err != nil {
		return record, err
	}
	events, err := r.cluster.SaveEvents(ctx, o.getPath(record)+".events")
	record.Events = slices.DeleteFunc(events, func(event harness.Event) bool { return event.Job != record.JobID })
	return record, err
}

func (r *runner) startCluster(ctx context.Context, traceDirectory string) error {
	cpus, err := machine.ListCPUs()
	if err != nil {
		return err
	}
	hostCount := r.scenario.countHosts()
	if len(cpus) < hostCount*r.ranksPerHost {
		return fmt.Errorf("%d CPUs are available, expected at least %d", len(cpus), hostCount*r.ranksPerHost)
	}
	if err := errors.Join(os.RemoveAll(traceDirectory), os.Mkdir(traceDirectory, 0o755), os.Setenv("GANG_TRACE_DIRECTORY", traceDirectory)); err != nil {
		return err
	}
	return r.cluster.Start(ctx, hostCount, len(cpus)/hostCount, r.ranksPerHost)
}

// findHosts does not ask the cluster about an attached job, so that its hosts need no credentials.
func (r *runner) findHosts(ctx context.Context) (err error) {
	if r.jobStatusPath == "" {
		r.hosts, err = r.cluster.ListHosts(ctx)
		return err
	}
	return readJSON(r.jobStatusPath, &r.attachedJob)
}

func (r *runner) getJob(ctx context.Context) (harness.Job, error) {
	if r.attachedJob != nil {
		return *r.attachedJob, nil
	}
	return r.cluster.WaitUntilRunning(ctx, r.jobName)
}

// observeJob records the attached job, whose ranks must not move.
func (r *runner) observeJob(ctx context.Context, record *recording) error {
	record.JobID = r.attachedJob.ID
	if err := r.injectEpisodes(ctx, record); err != nil {
		return err
	}
	output, err := r.cluster.NewCommand(ctx, "logs", record.JobID).CombinedOutput()
	record.Steps = harness.ParseSteps(string(output))
	return err
}

// runJob runs the workload for as long as the episodes last.
func (r *runner) runJob(ctx context.Context, record *recording) error {
	flags := []string{"run", "-n", strconv.Itoa(r.scenario.rankCount), "--name", r.jobName, "--mitigation", record.Mitigation, "--checkpoint-interval", r.interval.String()}
	if r.scenario.kind == harness.KindIO {
		flags = append(flags, "--mount", r.getInputPath())
	}
	var stdout, stderr bytes.Buffer
	command := r.cluster.NewCommand(ctx, slices.Concat(flags, []string{"--", r.workload, "--input", r.getInputPath()}, strings.Fields(r.scenario.workloadArguments))...)
	command.Dir, command.Stdout, command.Stderr = r.getPath(*record)+"-input", &stdout, &stderr
	if err := os.MkdirAll(command.Dir, 0o755); err != nil {
		return err
	}
	defer os.RemoveAll(command.Dir)
	if err := command.Start(); err != nil {
		return err
	}
	job, err := r.getJob(ctx)
	if record.JobID = job.ID; err == nil {
		err = r.injectEpisodes(ctx, record)
	}
	_, cancelError := r.cluster.Run(context.WithoutCancel(ctx), "cancel", r.jobName)
	if cancelError != nil {
		_ = command.Process.Kill() // It may have exited.
	}
	_ = command.Wait() // A canceled job has a nonzero exit code.
	record.Stdout, record.Steps = stdout.String(), harness.ParseSteps(stderr.String())
	if err = errors.Join(err, cancelError); err != nil {
		return fmt.Errorf("%w; the job's stderr ends with %q", err, stderr.String()[max(0, stderr.Len()-500):])
	}
	return nil
}

func (o options) getInputPath() string { return filepath.Join(o.directory, "input.dat") }
