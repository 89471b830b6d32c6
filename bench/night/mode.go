package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const runsUsage = "comma-separated `list`" + ` of MODE[:LEVEL][@BINARY], after a first run in the mode quiet:
  quiet     plain MPI without noise, for --reference-duration
  complete  plain MPI without noise, to the end
  mpirun    plain MPI under the night's noise
  cpusets   the same, with the batch jobs confined to the CPUs that have no slot for a rank
  night     gang under noise and a host failure
  noise     gang under noise
  failure   gang under a host failure
  idle      gang with only its checkpoints
  zones     gang under noise, with neither remedies nor periodic checkpoints
  episodes  gang under each kind of noise in turn, from outside and from a batch job
  moves     gang under real-time load on all CPUs of one host after the other
  sequence  gang through a move, an outage and a host failure, one after the other; it ends after them, and sets --steps
  files     gang running file_speed, from the model's directory, in place of the model
LEVEL replaces the night's noise with calibrated noise: light, heavy, or a coverage from 0.01 to 1`

type noisePattern int

const (
	noNoise noisePattern = iota
	nightNoise
	episodeSeries
	moveSeries
	calibratedNoise
	singleEpisode
)

// mode is what a run has of the night.
type mode struct {
	isPlainMPI, isTruncated  bool
	noise                    noisePattern
	hasFailure, hasOnlyZones bool
	measuresFiles            bool
	isFaultSequence          bool
	hasStaticCPUSets         bool
	// noiseCoverage is that of calibratedNoise.
	noiseCoverage float64
	// level is the noise level as given, or "".
	level string
	// maxDuration ends a run with isTruncated.
	maxDuration time.Duration
}

func (m *mode) limitDuration(referenceDuration, baselineDuration time.Duration) {
	if m.isTruncated {
		m.maxDuration = referenceDuration
	} else if m.isPlainMPI && m.noise == calibratedNoise && baselineDuration > 0 {
		m.isTruncated, m.maxDuration = true, baselineDuration
	}
}

func (m mode) getSystem() string {
	switch {
	case m.hasStaticCPUSets:
		return harness.SystemCPUSets
	case m.isPlainMPI:
		return harness.SystemPlainMPI
	}
	return harness.SystemGang
}

// isReference excludes calibrated noise, which leaves too few quiet steps to average a moving imbalance.
func (m mode) isReference() bool { return m.isPlainMPI && m.noise != calibratedNoise }

var modes = map[string]mode{
	"quiet":    {isPlainMPI: true, isTruncated: true},
	"complete": {isPlainMPI: true},
	"mpirun":   {isPlainMPI: true, noise: nightNoise},
	"cpusets":  {isPlainMPI: true, noise: nightNoise, hasStaticCPUSets: true},
	"night":    {noise: nightNoise, hasFailure: true},
	"noise":    {noise: nightNoise},
	"failure":  {hasFailure: true},
	"idle":     {},
	"zones":    {noise: nightNoise, hasOnlyZones: true},
	"files":    {measuresFiles: true},
	"episodes": {noise: episodeSeries},
	"moves":    {noise: moveSeries},
	"sequence": {noise: singleEpisode, isFaultSequence: true},
}

// parseMode parses MODE[:LEVEL].
func parseMode(text string, w workload) (mode, error) {
	name, level, hasLevel := strings.Cut(text, ":")
	selected, isKnown := modes[name]
	switch {
	case !isKnown:
		return mode{}, fmt.Errorf("--runs has the mode %q, expected one of those in --help", name)
	case !hasLevel:
		return selected, nil
	case selected.noise != nightNoise:
		return mode{}, fmt.Errorf("--runs has %q, but the mode %s takes no noise level", text, name)
	}
	coverage, isKnown := map[string]float64{"light": w.lightCoverage, "heavy": w.heavyCoverage}[level]
	if !isKnown {
		coverage, _ = strconv.ParseFloat(level, 64) // The range check rejects the result of an error.
	}
	if isInRange := coverage >= 0.01 && coverage <= 1; !isInRange {
		return mode{}, fmt.Errorf("--runs has the noise level %q, expected light, heavy or a number from 0.01 to 1", level)
	}
	selected.noise, selected.noiseCoverage, selected.level = calibratedNoise, coverage, level
	return selected, nil
}

// runSpec is one run of all jobs.
type runSpec struct {
	mode
	// name is unique among the runs, and prefixes their files.
	name   string
	binary string
}

func parseRuns(list, defaultBinary string, w workload) (runs []runSpec, err error) {
	for index, word := range append([]string{"quiet"}, harness.SplitList(list)...) {
		modeName, binary, _ := strings.Cut(word, "@")
		selected, err := parseMode(modeName, w)
		if err != nil {
			return nil, err
		}
		run := runSpec{mode: selected, name: fmt.Sprintf("%d-%s", index, strings.Replace(modeName, ":", "-", 1))}
		if binary != "" {
			run.name += "-" + filepath.Base(binary)
		}
		if run.binary, err = filepath.Abs(cmp.Or(binary, defaultBinary)); err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	return runs, nil
}
