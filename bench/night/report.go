package main

import (
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// printReport prints the mean goodput last.
func (r runResult) printReport(getReference func(jobIndex int) reference) {
	var goodputs, uncorrectedGoodputs []float64
	var migrationSeconds, curedSeconds, storedBytes float64
	eventCounts := map[string]int{}
	for index, job := range r.jobs {
		ref := getReference(index)
		goodput, uncorrected := ref.getGoodputs(job)
		goodputs, uncorrectedGoodputs = append(goodputs, goodput), append(uncorrectedGoodputs, uncorrected)
		fmt.Printf("job %d: goodput %.4f (uncorrected %.4f), %.1f s against %.1f s, output identical\n",
			index, goodput, uncorrected, job.getWallSeconds(), goodput*job.getWallSeconds())
		lost := r.computeLosses(job, ref)
		fmt.Println("  seconds lost:", lost)
		migrationSeconds, curedSeconds = migrationSeconds+lost[causeMigration], curedSeconds+job.curedSeconds
		for _, event := range job.events {
			eventCounts[event.Type]++
			if event.Type == "checkpoint_committed" {
				storedBytes += event.StoredBytes
			}
		}
	}
	if len(eventCounts) > 0 {
		fmt.Printf("%d checkpoints of %.1f GiB, %d holds, %d stragglers, %d throttles, %d restarts; %d migrations cost %.2f s and cured %.1f s of stall\n",
			eventCounts["checkpoint_committed"], storedBytes/(1<<30), eventCounts["job_held"], eventCounts["straggler_detected"],
			eventCounts["zone_throttled"], eventCounts["job_restarted"], eventCounts["migration_completed"], migrationSeconds, curedSeconds)
	}
	fmt.Printf("without the correction for CPU speed, the mean goodput is %.4f\n", getMean(uncorrectedGoodputs))
	fmt.Printf("analytics %.4f, worst job %.4f, mean goodput %.4f\n", getReceivedShare(r.noise.analytics), slices.Min(goodputs), getMean(goodputs))
}

func getReceivedShare(load harness.LoadResult) float64 {
	if load.RequestedSeconds == 0 {
		return 1
	}
	return load.ReceivedSeconds / load.RequestedSeconds
}

func getMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}
