package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// restoredFactor times the quiet step is a step that counts as undisturbed.
const restoredFactor = 1.05

var remedyEvents = []string{"rank_repinned", "zone_throttled", "migration_started"}

// jobReport prints what each disturbance cost one job. Times count from its first step.
type jobReport struct {
	run          runResult
	job          jobResult
	quietSeconds float64
	shape        shape
	roofline     roofline
}

func (r jobReport) getOffset(instant time.Time) float64 { return instant.Sub(r.run.origin).Seconds() }

func (r jobReport) print(jobIndex int) {
	steps, quiet := r.job.steps, r.run.listQuietSeconds(r.job)
	fmt.Printf("\n%s, job %d: first step after %.1f s, %d steps in %.1f s, mean %.1f ms; %d quiet steps, mean %.1f ms, median %.1f ms\n",
		r.run.name, jobIndex, steps[0].Sub(r.job.submit).Seconds(), len(steps)-1, steps[len(steps)-1].Sub(steps[0]).Seconds(),
		1000*steps.GetMeanSeconds(), len(quiet), 1000*computeMean(quiet), 1000*harness.GetQuantile(quiet, 0.5))
	for _, save := range listOperations(r.job.events, saveEvents) {
		r.printSave(save)
	}
	for _, e := range r.run.episodes {
		if e.HadRanks && e.Start.Before(steps[len(steps)-1]) {
			r.printEpisode(e)
		}
	}
	for _, move := range listOperations(r.job.events, moveEvents) {
		fmt.Printf("  move at %.1f s: %s after %.1f s, blackout %.2f s, predicted cost %.2f s, lost %.2f s\n", r.getOffset(move.start.Time), move.end.Type,
			move.end.Time.Sub(move.start.Time).Seconds(), move.end.BlackoutSeconds, max(move.start.PredictedSeconds, move.end.PredictedSeconds), r.computeLoss(move))
	}
	for _, recovery := range listOperations(r.job.events, recoveryEvents) {
		r.printRecovery(recovery)
	}
	if !r.run.isPlainMPI {
		r.printProductView()
	}
}

func (r jobReport) computeLoss(o operation) float64 {
	return r.job.computeExcessSeconds(timeRange{o.start.Time, o.end.Time}, r.quietSeconds)
}

func (r jobReport) printSave(save operation) {
	seconds, lostSeconds := save.end.Time.Sub(save.start.Time).Seconds(), r.computeLoss(save)
	if save.end.Type != "checkpoint_committed" {
		fmt.Printf("  save at %.1f s: %s after %.1f s, lost %.2f s: %s\n", r.getOffset(save.start.Time), save.end.Type, seconds, lostSeconds, save.end.Message)
		return
	}
	hostCount := min(r.shape.hostCount, r.shape.rankCount)
	rate := save.end.StoredBytes / float64(hostCount) / seconds
	fmt.Printf("  save at %.1f s: %.1f s, pause %.2f s, lost %.2f s (the pause + %.1f%% of the save), %.0f MiB/s a host (%.0f%% of the roofline)%s\n",
		r.getOffset(save.start.Time), seconds, save.end.PauseSeconds, lostSeconds, 100*(lostSeconds-save.end.PauseSeconds)/seconds,
		rate/mebibyte, 100*rate/r.roofline.getSaveRate(), r.describeOverlap(save))
}

// describeOverlap marks a save whose steps were also disturbed by something else, or had not begun.
func (r jobReport) describeOverlap(save operation) string {
	first, _ := slices.BinarySearchFunc(r.job.steps, save.start.Time, time.Time.Compare)
	last, _ := slices.BinarySearchFunc(r.job.steps, save.end.Time, time.Time.Compare)
	if first == 0 || last == len(r.job.steps) {
		return ", partly outside the steps"
	}
	if slices.ContainsFunc(r.run.listDisturbances(r.job), func(other timeRange) bool {
		return !other.start.Equal(save.start.Time) && other.start.Before(r.job.steps[last]) && r.job.steps[first-1].Before(other.end)
	}) {
		return ", with another disturbance"
	}
	return ""
}

func (r jobReport) printEpisode(e episodeResult) {
	origin, within := "outside", timeRange{e.Start, e.End}
	if e.IsCommodity {
		origin = "batch"
	}
	lostSeconds, seconds := r.job.computeExcessSeconds(within, r.quietSeconds), e.End.Sub(e.Start).Seconds()
	fmt.Printf("  noise at %.1f s: %s %s %.1f on %s for %.0f s, lost %.2f s", r.getOffset(e.Start), origin, e.Kind, e.Slowdown, e.Host, seconds, lostSeconds)
	for _, types := range [][]string{{"straggler_detected"}, remedyEvents} {
		index := slices.IndexFunc(r.job.events, func(event harness.Event) bool {
			return slices.Contains(types, event.Type) && event.Time.After(e.Start) && event.Time.Before(e.End)
		})
		if index >= 0 {
			fmt.Printf(", %s after %.1f s", r.job.events[index].Type, r.job.events[index].Time.Sub(e.Start).Seconds())
		}
	}
	if restoreTime, isRestored := r.job.findRestoreTime(within, restoredFactor*r.quietSeconds); isRestored {
		fmt.Printf(", within 5%% after %.1f s", restoreTime.Sub(e.Start).Seconds())
	}
	if e.IsCommodity && e.IsComplete && !e.LoadStart.IsZero() {
		fmt.Printf("; it started after %.1f s and got %.0f%% of its demand", e.LoadStart.Sub(e.Start).Seconds(), 100*e.ReceivedSeconds/(e.GetShare()*seconds))
	}
	fmt.Println()
}

// printRecovery finds the gap in the surviving history: its first step preceded the cut, and its last followed the restart.
func (r jobReport) printRecovery(recovery operation) {
	index, _ := slices.BinarySearchFunc(r.job.steps, recovery.start.Time, time.Time.Compare)
	if index == 0 || index == len(r.job.steps) {
		fmt.Printf("  restart at %.1f s, outside the steps: %s\n", r.getOffset(recovery.start.Time), recovery.start.Message)
		return
	}
	fmt.Printf("  restart at %.1f s: lost %.1f s", r.getOffset(recovery.start.Time), r.computeLoss(recovery))
	if failure := r.run.failure; failure.Time.After(r.job.steps[index-1]) && failure.Time.Before(recovery.start.Time) {
		hostBytes := float64(r.shape.countRanksPerHost() * r.shape.rankMebibytes * mebibyte)
		fmt.Printf("; %s failed with %.1f s at risk, was noticed after %.1f s, and steps advanced after %.1f s (T is %.1f s)", failure.Host,
			failure.Time.Sub(r.job.steps[index-1]).Seconds(), recovery.start.Time.Sub(failure.Time).Seconds(),
			r.job.steps[index].Sub(failure.Time).Seconds(), hostBytes/r.roofline.LinkRate)
	} else {
		fmt.Print(" WITHOUT A FAULT")
	}
	fmt.Printf(": %s\n", recovery.start.Message)
	if times := recovery.end.RecoveryTimes; times.SlowestHost != "" {
		fmt.Printf("    open %.2f s, prepare %.2f s, connect %.2f s; slowest %s: teardown %.2f s, setup %.2f s, load %.2f s; %.0f of %.0f MiB kept in memory\n",
			times.OpenSeconds, times.PrepareSeconds, times.ConnectSeconds, times.SlowestHost, times.TeardownSeconds, times.SetupSeconds, times.LoadSeconds,
			times.KeptBytes/mebibyte, times.ImageBytes/mebibyte)
	}
}

func (r jobReport) printProductView() {
	counts := map[string]int{}
	for _, event := range r.job.events {
		counts[event.Type]++
	}
	var words []string
	for _, cause := range slices.Sorted(maps.Keys(r.job.status.LostSeconds)) {
		words = append(words, fmt.Sprintf("%s %.1f", cause, r.job.status.LostSeconds[cause]))
	}
	fmt.Printf("  reported: goodput %.3f, lost seconds: %s\n", r.job.status.Goodput, strings.Join(words, ", "))
	fmt.Printf("  events: %d holds, %d stragglers, %d re-pins, %d throttles, %d moved ranks\n",
		counts["job_held"], counts["straggler_detected"], counts["rank_repinned"], counts["zone_throttled"], counts["migration_completed"])
}
