package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// calibrationStepCount is the length of the quiet mpirun runs before and after a night.
const calibrationStepCount = 600

// reference predicts a job's times under plain mpirun on quiet hosts.
//
// Each virtual CPU of a cloud machine drifts in speed, by more than the night costs. So the prediction
// follows the job's work: the CPU time of the fixed arithmetic in a step. That touches no memory, and
// leaves out the time for which a rank is preempted, frozen or waiting.
type reference struct {
	// launchSeconds is the time before the first step and after the last.
	launchSeconds float64
	// stepSeconds is the mean step of the calibrations, and stepRatio that over their mean work.
	stepSeconds, stepRatio float64
}

func newReference(calibrations ...jobResult) (r reference) {
	count := float64(len(calibrations))
	for _, job := range calibrations {
		r.launchSeconds += job.getLaunchSeconds() / count
		r.stepSeconds += job.steps.GetMeanSeconds() / count
		r.stepRatio += job.steps.GetMeanSeconds() / getMean(job.workSeconds) / count
	}
	return r
}

// selectReference averages two calibrations. If other work disturbed one, which would raise the
// goodput, it uses only the other.
func selectReference(before, after jobResult) reference {
	const maxDisagreement = 1.03
	switch first, second := newReference(before), newReference(after); {
	case first.stepRatio > maxDisagreement*second.stepRatio:
		return second
	case second.stepRatio > maxDisagreement*first.stepRatio:
		return first
	}
	return newReference(before, after)
}

// newOwnReference takes a job's quiet steps for those of mpirun, and its launch as wholly lost.
func (r runResult) newOwnReference(job jobResult) reference {
	var quietSeconds, quietWorkSeconds []float64
	stepSeconds := job.steps.ListSeconds()
	for index, stepCause := range r.listCauses(job) {
		if stepCause == causeQuiet {
			quietSeconds, quietWorkSeconds = append(quietSeconds, stepSeconds[index]), append(quietWorkSeconds, job.workSeconds[index])
		}
	}
	return reference{stepSeconds: getMean(quietSeconds), stepRatio: getMean(quietSeconds) / getMean(quietWorkSeconds)}
}

// getGoodputs returns the job's goodput, and its goodput if the speed of its CPUs is taken as constant.
func (r reference) getGoodputs(job jobResult) (goodput, uncorrected float64) {
	getGoodput := func(stepSeconds float64) float64 {
		return (r.launchSeconds + float64(len(job.workSeconds))*stepSeconds) / job.getWallSeconds()
	}
	return getGoodput(r.stepRatio * getMean(job.workSeconds)), getGoodput(r.stepSeconds)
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
	if b.layout.hasLinks {
		// The ranks cannot all run on this machine's one reserved CPU.
		cpus := b.layout.listHostCPUs(0)
		b.layout.reservedCPUs = slices.Repeat(cpus, b.layout.hostCount)
	}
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
