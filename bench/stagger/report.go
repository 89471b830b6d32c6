package main

import (
	"fmt"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// job is one job of the benchmark. All but its first two fields are set when it has ended.
type job struct {
	name          string
	rankMebibytes int
	id, stdout    string
	steps         harness.Steps
}

// summary describes the checkpoints of one or more jobs.
type summary struct {
	holdCount int
	// cutSeconds has the time from freeze to commit of each checkpoint.
	cutSeconds []float64
	// maxAge is the longest time from one cut, or from the start, to the next cut's commit.
	maxAge      time.Duration
	storedBytes float64
	// stalledSeconds is the time of the steps that took over stallFactor times the median.
	stalledSeconds, runSeconds float64
}

const stallFactor = 3

func (s *summary) addJob(j job, events []harness.Event) {
	var savedTime, cutTime time.Time
	for _, event := range events {
		switch {
		case event.Job != j.id:
		case event.Type == "job_started":
			savedTime = event.Time
		case event.Type == "job_held":
			s.holdCount++
		case event.Type == "checkpoint_started":
			cutTime = event.Time
		case event.Type == "checkpoint_committed" && !cutTime.IsZero():
			s.cutSeconds = append(s.cutSeconds, event.Time.Sub(cutTime).Seconds())
			s.maxAge, s.storedBytes = max(s.maxAge, event.Time.Sub(savedTime)), s.storedBytes+event.StoredBytes
			savedTime, cutTime = cutTime, time.Time{}
		}
	}
	stepSeconds := j.steps.ListSeconds()
	median := harness.GetQuantile(stepSeconds, 0.5)
	for _, seconds := range stepSeconds {
		if s.runSeconds += seconds; seconds > stallFactor*median {
			s.stalledSeconds += seconds - median
		}
	}
}

func (s summary) String() string {
	return fmt.Sprintf("%d holds, at most %.1f s from a cut to the next commit, %d checkpoints of %.2f GiB that took %.1f s (median) and %.1f s (longest), stalled for %.2f%%",
		s.holdCount, s.maxAge.Seconds(), len(s.cutSeconds), s.storedBytes/(1<<30),
		harness.GetQuantile(s.cutSeconds, 0.5), harness.GetQuantile(s.cutSeconds, 1), 100*s.stalledSeconds/s.runSeconds)
}

func (b *benchmark) printReport(jobs []job, events []harness.Event) {
	var total summary
	for index, j := range jobs {
		var own summary
		own.addJob(j, events)
		total.addJob(j, events)
		fmt.Printf("job %d, %d MiB a rank: %s\n", index, j.rankMebibytes, own)
	}
	fmt.Printf("%d jobs with an interval of %s: %s\n", len(jobs), b.interval, total)
}
