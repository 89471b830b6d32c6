package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// digests maps "stdout" and the name of each output file to its SHA-256.
type digests map[string]string

// placement gives the host index of each rank from start on.
type placement struct {
	start       time.Time
	hostIndexes []int
}

// jobResult is one finished job.
type jobResult struct {
	start, end time.Time
	steps      harness.Steps
	// workSeconds[i] belongs to the step that ends at steps[i+1].
	workSeconds []float64
	digests     digests
	// events and placements are in order of time.
	events     []harness.Event
	placements []placement
	// curedSeconds is the stall that the job's migrations avoided.
	curedSeconds float64
}

// runResult is one run of all jobs.
type runResult struct {
	// origin is the time from which the episodes count.
	origin   time.Time
	episodes []episode
	jobs     []jobResult
	noise    noiseResult
}

func (b *benchmark) newRunResult(episodes []episode) runResult {
	result := runResult{origin: time.Now(), episodes: episodes, jobs: make([]jobResult, b.layout.jobCount)}
	for index := range result.jobs {
		result.jobs[index].placements = []placement{{hostIndexes: b.layout.listInitialHosts(index)}}
	}
	return result
}

func (j jobResult) getWallSeconds() float64 { return j.end.Sub(j.start).Seconds() }

// getLaunchSeconds returns the time before the first step and after the last.
func (j jobResult) getLaunchSeconds() float64 {
	return j.getWallSeconds() - j.steps[len(j.steps)-1].Sub(j.steps[0]).Seconds()
}

// findHosts returns the host index of each rank at instant.
func (j jobResult) findHosts(instant time.Time) []int {
	for _, p := range slices.Backward(j.placements[1:]) {
		if !p.start.After(instant) {
			return p.hostIndexes
		}
	}
	return j.placements[0].hostIndexes
}

// readOutput sets the steps and the digests, and keeps stderr beside outputDirectory.
func (j *jobResult) readOutput(stdout, stderr []byte, outputDirectory string) error {
	if err := os.WriteFile(outputDirectory+".stderr", stderr, 0o644); err != nil {
		return err
	}
	j.steps, j.digests = harness.ParseSteps(string(stderr)), digests{"stdout": computeDigest(stdout)}
	j.workSeconds = harness.ParseWorkSeconds(string(stderr))
	entries, err := os.ReadDir(outputDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		contents, err := os.ReadFile(filepath.Join(outputDirectory, entry.Name()))
		if err != nil {
			return err
		}
		j.digests[entry.Name()] = computeDigest(contents)
	}
	return nil
}

func computeDigest(contents []byte) string {
	digest := sha256.Sum256(contents)
	return hex.EncodeToString(digest[:])
}

// verifyOutput returns an error unless every job wrote the expected bytes, and reported each step once.
func (r runResult) verifyOutput(expected []digests, stepCount int) error {
	for index, job := range r.jobs {
		if len(job.workSeconds) != stepCount {
			return fmt.Errorf("job %d reported %d steps, expected %d", index, len(job.workSeconds), stepCount)
		}
		if !maps.Equal(job.digests, expected[index]) {
			return fmt.Errorf("job %d has digests %v, expected those of plain mpirun, %v", index, job.digests, expected[index])
		}
	}
	return nil
}
