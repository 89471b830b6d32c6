package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// jobResult is one finished job.
type jobResult struct {
	WallSeconds       float64
	MedianStepSeconds float64
	// Digests maps "stdout" and the name of each output file to its SHA-256.
	Digests map[string]string
}

// runResult is one run of all jobs.
type runResult struct {
	jobs      []jobResult
	analytics harness.LoadResult
	// eventCounts is by event type.
	eventCounts map[string]int
	// The job time lost from the start to the end of each migration, and the stall that they cured.
	migrationSeconds, curedSeconds float64
}

func newJobResult(wallSeconds float64, stdout []byte, steps harness.Steps, outputDirectory string) (jobResult, error) {
	result := jobResult{
		WallSeconds: wallSeconds, MedianStepSeconds: harness.GetQuantile(steps.ListSeconds(), 0.5),
		Digests: map[string]string{"stdout": computeDigest(stdout)},
	}
	entries, err := os.ReadDir(outputDirectory)
	if err != nil {
		return result, err
	}
	for _, entry := range entries {
		contents, err := os.ReadFile(filepath.Join(outputDirectory, entry.Name()))
		if err != nil {
			return result, err
		}
		result.Digests[entry.Name()] = computeDigest(contents)
	}
	return result, nil
}

func computeDigest(contents []byte) string {
	digest := sha256.Sum256(contents)
	return hex.EncodeToString(digest[:])
}

// verifyOutput returns an error unless every job wrote the same bytes as in reference.
func (r runResult) verifyOutput(reference []jobResult) error {
	for index, job := range r.jobs {
		if !maps.Equal(job.Digests, reference[index].Digests) {
			return fmt.Errorf("job %d has digests %v, expected those of plain mpirun, %v", index, job.Digests, reference[index].Digests)
		}
	}
	return nil
}

func (r runResult) printReport(reference []jobResult) {
	var goodputs []float64
	var sum float64
	for index, job := range r.jobs {
		expected := reference[index]
		goodput := expected.WallSeconds / job.WallSeconds
		goodputs, sum = append(goodputs, goodput), sum+goodput
		fmt.Printf("job %d: goodput %.4f, %.1f s against %.1f s, median step %.2f ms against %.2f ms, output identical\n",
			index, goodput, job.WallSeconds, expected.WallSeconds, 1000*job.MedianStepSeconds, 1000*expected.MedianStepSeconds)
	}
	if r.eventCounts != nil {
		fmt.Printf("%d checkpoints, %d stragglers, %d throttles, %d restarts; %d migrations cost %.2f s and cured %.1f s of stall\n",
			r.eventCounts["checkpoint_committed"], r.eventCounts["straggler_detected"], r.eventCounts["zone_throttled"],
			r.eventCounts["job_restarted"], r.eventCounts["migration_completed"], r.migrationSeconds, r.curedSeconds)
	}
	analytics := 1.0
	if r.analytics.RequestedSeconds > 0 {
		analytics = r.analytics.ReceivedSeconds / r.analytics.RequestedSeconds
	}
	fmt.Printf("goodput mean %.4f worst %.4f analytics %.4f\n", sum/float64(len(goodputs)), slices.Min(goodputs), analytics)
}
