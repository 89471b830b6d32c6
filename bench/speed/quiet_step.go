package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// A virtual CPU's speed drifts by several percent within seconds. So both jobs of a comparison exist
// at once, and take turns on the same CPUs in time slots.
const (
	slotCount    = 10
	slotDuration = 55 * time.Millisecond
	// slotPeriod leaves time for the last step of each job's slot.
	slotPeriod = 140 * time.Millisecond
	// launchAllowance is the time from starting the jobs until the first slot.
	launchAllowance = 1500 * time.Millisecond
)

func (q *quietBenchmark) measureSteps(ctx context.Context) error {
	program, err := q.compileGuest(ctx, "mpicc"+q.mpiSuffix, "latency")
	for _, ranksPerHost := range []int{1, 2} {
		if err != nil {
			break
		}
		err = q.runWithRankPair(ctx, ranksPerHost, func(ctx context.Context, pair rankPair) error {
			return errors.Join(pair.compareSteps(ctx, program), pair.compareLaunches(ctx, program))
		})
	}
	return err
}

func (p rankPair) compareSteps(ctx context.Context, program string) error {
	var gangTimes, mpirunTimes, ratios []float64
	for launch := range p.launchCount {
		gangTime, mpirunTime, err := p.runInTurns(ctx, program, launch%2 == 0)
		if err != nil {
			return fmt.Errorf("compare steps %s: %w", p.subject, err)
		}
		gangTimes, mpirunTimes, ratios = append(gangTimes, gangTime), append(mpirunTimes, mpirunTime), append(ratios, gangTime/mpirunTime)
	}
	low, high := computeMedianInterval(ratios)
	printFigure(p.subject, "step", "ms", []float64{computeMedian(gangTimes)}, fmt.Sprintf(
		"mpirun %.5g, median ratio %.3f, 95%% interval %.3f-%.3f, range %.3f-%.3f",
		computeMedian(mpirunTimes), computeMedian(ratios), low, high, slices.Min(ratios), slices.Max(ratios)))
	return nil
}

// runInTurns returns the mean step times of one job under gang and one under mpirun.
func (p rankPair) runInTurns(ctx context.Context, program string, isGangFirst bool) (gangTime, mpirunTime float64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	firstSlot := time.Now().Add(launchAllowance)
	start := func(starter guestStarter, isFirst bool) (*guestRun, error) {
		startTime := firstSlot
		if !isFirst {
			startTime = startTime.Add(slotPeriod / 2)
		}
		return starter(ctx, p.getJobDirectory(), []string{
			program, fmt.Sprintf("%.6f", float64(startTime.UnixMicro())/1e6),
			fmt.Sprint(slotDuration.Seconds()), fmt.Sprint(slotPeriod.Seconds()), fmt.Sprint(slotCount),
		})
	}
	gangRun, gangErr := start(p.startUnderGang, isGangFirst)
	mpirunRun, mpirunErr := start(p.startUnderMpirun, !isGangFirst)
	if err := errors.Join(gangErr, mpirunErr); err != nil {
		return 0, 0, err
	}
	// Ending mpirun, or polling for a result, would disturb the slots.
	time.Sleep(time.Until(firstSlot.Add((slotCount + 1) * slotPeriod)))
	mpirunResult, mpirunErr := mpirunRun.waitForResult(ctx)
	gangResult, gangErr := gangRun.waitForResult(ctx)
	return computeAverage(gangResult.printed), computeAverage(mpirunResult.printed), errors.Join(gangErr, mpirunErr)
}

func (p rankPair) compareLaunches(ctx context.Context, program string) error {
	guest := []string{program, "0", "0", "0", "1"}
	var gangTimes, mpirunTimes []float64
	for range p.repeatCount {
		gangResult, gangErr := runGuest(ctx, p.startUnderGang, p.getJobDirectory(), guest)
		mpirunResult, mpirunErr := runGuest(ctx, p.startUnderMpirun, p.getJobDirectory(), guest)
		if err := errors.Join(gangErr, mpirunErr); err != nil {
			return fmt.Errorf("compare launches %s: %w", p.subject, err)
		}
		gangTimes, mpirunTimes = append(gangTimes, gangResult.latency), append(mpirunTimes, mpirunResult.latency)
	}
	printFigure(p.subject, "launch and 2 steps", "ms", gangTimes, formatComparison("mpirun", gangTimes, mpirunTimes))
	return nil
}

func formatComparison(peer string, gangTimes, peerTimes []float64) string {
	return fmt.Sprintf("%s %.4g, ratio of medians %.2f", peer, peerTimes, computeMedian(gangTimes)/computeMedian(peerTimes))
}

func computeAverage(values []float64) (average float64) {
	for _, value := range values {
		average += value / float64(len(values))
	}
	return average
}

// computeMedianInterval returns the order statistics that enclose the true median with 95% confidence.
func computeMedianInterval(values []float64) (low, high float64) {
	sorted, count := slices.Sorted(slices.Values(values)), float64(len(values))
	index := max(0, int((count-1.96*math.Sqrt(count))/2+0.5)-1)
	return sorted[index], sorted[len(sorted)-1-index]
}
