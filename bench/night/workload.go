package main

import (
	"fmt"
	"strconv"
)

// workload selects what bounds a step of the model.
type workload struct {
	// arithmeticShare scales the shape's arithmeticMilliseconds.
	arithmeticShare float64
	// Each solver iteration has two Allreduces and a halo exchange.
	solverIterationCount int
	// sweepMebibytes is the most memory that a step rewrites.
	sweepMebibytes int
	// transposeMebibytes of each rank pass an Alltoall in every step.
	transposeMebibytes int
	// imbalancePercent is extra arithmetic that moves across the ranks.
	imbalancePercent int
	// lightCoverage and heavyCoverage should leave plain MPI a goodput of 0.75 to 0.85 and of 0.45 to 0.55 in
	// the shape dense. See journal/noise-benchmark.md.
	lightCoverage, heavyCoverage float64
}

var workloads = map[string]workload{
	"mixed":     {arithmeticShare: 1, solverIterationCount: 4, sweepMebibytes: 128, lightCoverage: 0.17, heavyCoverage: 0.52},
	"memory":    {arithmeticShare: 0.25, solverIterationCount: 4, sweepMebibytes: 512, imbalancePercent: 100, lightCoverage: 0.24, heavyCoverage: 0.78},
	"latency":   {arithmeticShare: 0.25, solverIterationCount: 47, sweepMebibytes: 4, imbalancePercent: 50, lightCoverage: 0.12, heavyCoverage: 0.33},
	"bandwidth": {arithmeticShare: 3, solverIterationCount: 4, sweepMebibytes: 128, transposeMebibytes: 8, lightCoverage: 0.17, heavyCoverage: 0.52},
}

func (o options) listModelArguments(stepCount int) []string {
	w := o.workload
	return append([]string{
		"--steps", strconv.Itoa(stepCount), "--step-ms", fmt.Sprintf("%.2f", w.arithmeticShare*float64(o.arithmeticMilliseconds)),
		"--solver-iterations", strconv.Itoa(w.solverIterationCount), "--imbalance-percent", strconv.Itoa(w.imbalancePercent),
		"--memory-mib", strconv.Itoa(o.rankMebibytes), "--dirty-percent", strconv.Itoa(o.dirtyPercent), "--sweep-mib", strconv.Itoa(w.sweepMebibytes),
		"--transpose-mib", strconv.Itoa(w.transposeMebibytes), "--history-interval", "0", "--timestamps",
	}, o.modelFlags...)
}
