package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// calibrationStepCount is the length of the quiet mpirun runs before and after a night.
const calibrationStepCount = 600

// control measures the machine's speed, which can drift by more than the night costs. It is one
// rank of the model under mpirun, on a CPU of its own. It only computes in registers, so that the
// night's cache and disk load cannot slow it and thereby raise the goodput.
type control struct {
	daemon  daemon
	logPath string
}

func (b *benchmark) startControl(ctx context.Context) (*control, error) {
	directory, err := b.createOutputDirectory("control", 0)
	if err != nil {
		return nil, err
	}
	c := &control{logPath: filepath.Join(directory, "stderr")}
	c.daemon, err = startDaemon(b.newMPIRunCommand(ctx, []int{b.layout.controlCPU}, directory, []string{
		"--steps", "999999999", "--step-ms", "50", "--memory-mib", "1", "--dirty-percent", "1",
		"--report-interval", "0", "--history-interval", "0", "--timestamps",
	}), c.logPath)
	if err != nil {
		return nil, err
	}
	if err := retryUntilSuccess(ctx, func() error { _, err := c.readSteps(); return err }); err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *control) readSteps() (harness.Steps, error) {
	log, err := os.ReadFile(c.logPath)
	steps := harness.ParseSteps(string(log))
	if err == nil && (len(steps) == 0 || time.Since(steps[len(steps)-1]) > stopTimeout) {
		err = fmt.Errorf("the control has stopped after %d steps: %s", len(steps), harness.GetTail(log))
	}
	return steps, err
}

func (c *control) stop() { c.daemon.stop(syscall.SIGTERM) }

// reference predicts a job's times under plain mpirun on quiet hosts.
type reference struct {
	control harness.Steps
	// launchSeconds is the time before the first step and after the last.
	launchSeconds float64
	// stepSeconds is the mean step of the calibrations, and stepRatio that over the control's.
	stepSeconds, stepRatio float64
}

func newReference(control harness.Steps, calibrations ...jobResult) reference {
	r := reference{control: control}
	count := float64(len(calibrations))
	for _, job := range calibrations {
		first, last := job.steps[0], job.steps[len(job.steps)-1]
		r.launchSeconds += (job.getWallSeconds() - last.Sub(first).Seconds()) / count
		r.stepSeconds += job.steps.GetMeanSeconds() / count
		r.stepRatio += job.steps.GetMeanSeconds() / control.GetRange(first, last).GetMeanSeconds() / count
	}
	return r
}

// predictStepSeconds returns the mean step at the speed that the machine had from start to end.
func (r reference) predictStepSeconds(start, end time.Time) float64 {
	return r.stepRatio * r.control.GetRange(start, end).GetMeanSeconds()
}

// getGoodputs returns the job's goodput, and its goodput if the machine's speed is taken as constant.
func (r reference) getGoodputs(job jobResult, stepCount int) (goodput, uncorrected float64) {
	getGoodput := func(stepSeconds float64) float64 {
		return (r.launchSeconds + float64(stepCount)*stepSeconds) / job.getWallSeconds()
	}
	return getGoodput(r.predictStepSeconds(job.start, job.end)), getGoodput(r.stepSeconds)
}

// getExpectedDigests returns each job's output under plain mpirun. It is kept for later runs of the
// same model with the same options, and does not depend on the machine.
func (b *benchmark) getExpectedDigests(ctx context.Context) (expected []digests, err error) {
	key, err := os.ReadFile(b.model)
	if err != nil {
		return nil, err
	}
	stepCount := countSteps(b.duration)
	key = fmt.Append(key, b.layout.jobCount, b.layout.rankCount, b.layout.listModelArguments(0, stepCount))
	path := filepath.Join(b.directory, "expected-"+computeDigest(key)[:12]+".json")
	if contents, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		return expected, errors.Join(err, json.Unmarshal(contents, &expected))
	}
	fmt.Println("running plain mpirun to create", path)
	result, err := b.runUnderMPIRun(ctx, "expected", stepCount, nil)
	if err != nil {
		return nil, err
	}
	for _, job := range result.jobs {
		expected = append(expected, job.digests)
	}
	contents, err := json.Marshal(expected)
	if err != nil {
		return nil, err
	}
	return expected, os.WriteFile(path, contents, 0o644)
}
