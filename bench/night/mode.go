package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const runsUsage = "comma-separated `list`" + ` of MODE or MODE@BINARY, after a first run in the mode quiet:
  quiet     plain MPI without noise, for --reference-duration
  complete  plain MPI without noise, to the end
  mpirun    plain MPI under the night's noise
  night     gang under noise and a host failure
  noise     gang under noise
  failure   gang under a host failure
  idle      gang with only its checkpoints
  zones     gang under noise, with neither remedies nor periodic checkpoints
  episodes  gang under each kind of noise in turn, from outside and from a batch job
  moves     gang under real-time load on all CPUs of one host after the other
  files     gang running file_speed, from the model's directory, in place of the model`

type noisePattern int

const (
	noNoise noisePattern = iota
	nightNoise
	episodeSeries
	moveSeries
)

// mode is what a run has of the night.
type mode struct {
	isPlainMPI, isTruncated  bool
	noise                    noisePattern
	hasFailure, hasOnlyZones bool
	measuresFiles            bool
}

var modes = map[string]mode{
	"quiet":    {isPlainMPI: true, isTruncated: true},
	"complete": {isPlainMPI: true},
	"mpirun":   {isPlainMPI: true, noise: nightNoise},
	"night":    {noise: nightNoise, hasFailure: true},
	"noise":    {noise: nightNoise},
	"failure":  {hasFailure: true},
	"idle":     {},
	"zones":    {noise: nightNoise, hasOnlyZones: true},
	"files":    {measuresFiles: true},
	"episodes": {noise: episodeSeries},
	"moves":    {noise: moveSeries},
}

// runSpec is one run of all jobs.
type runSpec struct {
	mode
	// name is unique among the runs, and prefixes their files.
	name   string
	binary string
}

func parseRuns(list, defaultBinary string) (runs []runSpec, err error) {
	for index, word := range append([]string{"quiet"}, harness.SplitList(list)...) {
		modeName, binary, _ := strings.Cut(word, "@")
		selected, isKnown := modes[modeName]
		if !isKnown {
			return nil, fmt.Errorf("--runs has the mode %q, expected one of those in --help", modeName)
		}
		run := runSpec{mode: selected, name: fmt.Sprintf("%d-%s", index, modeName)}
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
