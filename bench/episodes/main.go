// Command episodes injects seeded noise into a job on a local cluster, and reports how soon the
// right rank is named and the step time restored. docs/performance.md describes the method.
//
// Each run is saved in the directory, and the report covers all runs there. So several instances
// with different seeds and CPUs can run side by side. A local run also saves the detector's input,
// which --detector replays.
//
// On separate machines, whose clocks must agree, start one instance on each host with the same
// flags, one scenario, one --mitigation, a --start and its own --host. Give all but one of them
// --noise-only. With --job-status, they put CPU noise on single ranks of a job that is running already.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

type options struct {
	gang, workload, directory                string
	seed                                     uint64
	duration, episodeDuration, gap, interval time.Duration
	detector                                 string
	// The rest is set on separate machines.
	host, jobStatusPath string
	ranksPerHost        int
	startSecond         int64
	isNoiseOnly         bool
}

// getPath returns the common prefix of a recording's files.
func (o options) getPath(r recording) string {
	return filepath.Join(o.directory, fmt.Sprintf("%s-%s-%d", r.Scenario, r.Mitigation, r.Seed))
}

func main() {
	harness.RunLoadIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "episodes:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context) error {
	if len(os.Args) == 3 && os.Args[1] == neighborArgument {
		return runNeighborJob(ctx, os.Args[2])
	}
	var o options
	flag.StringVar(&o.gang, "gang", "bin/gang", "`path` of the binary under test")
	flag.StringVar(&o.workload, "workload", "bin/workload", "`path` of the program in ./workload")
	flag.StringVar(&o.directory, "directory", "build/episodes", "`directory` for the cluster and the recordings, on a disk")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the episodes")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of each run")
	flag.DurationVar(&o.episodeDuration, "episode-duration", 4*time.Second, "length of the noise")
	flag.DurationVar(&o.gap, "gap", 2500*time.Millisecond, "least time between episodes")
	flag.DurationVar(&o.interval, "checkpoint-interval", time.Minute, "checkpoint interval of the job")
	flag.StringVar(&o.detector, "detector", "", fmt.Sprintf("report what this `name` of %v detects in the traces of the runs", slices.Sorted(maps.Keys(detectors))))
	flag.StringVar(&o.host, "host", "", "use the cluster in $GANG_CONFIG, and generate only the noise of the host with this `name`")
	flag.Int64Var(&o.startSecond, "start", 0, "with --host: Unix time in `seconds` at which the job is submitted")
	flag.IntVar(&o.ranksPerHost, "reserved-cpus", 1, "with --host: `count` of each host's reserved CPUs")
	flag.BoolVar(&o.isNoiseOnly, "noise-only", false, "with --host: another instance runs and records the job")
	flag.StringVar(&o.jobStatusPath, "job-status", "", "with --host: absolute `path` of the output of gang status --json, for a job with mitigation off")
	names := flag.String("scenarios", strings.Join(slices.Sorted(maps.Keys(scenarios)), ","),
		"comma-separated `list`, in which the suffix "+commoditySuffix+" makes the noise a batch job; empty only prints the report")
	mitigations := flag.String("mitigation", "auto,off", "comma-separated `list` of the settings with which each scenario runs")
	tracePath := flag.String("trace", "", "only print the remedies that the product would start on the trace at this `path`")
	flag.Parse()

	if *tracePath != "" {
		return printDecisions(*tracePath)
	}
	if err := harness.EnterDirectory(&o.directory, &o.gang, &o.workload); err != nil {
		return err
	}
	if err := runScenarios(ctx, o, harness.SplitList(*names), harness.SplitList(*mitigations)); err != nil {
		return err
	}
	recordings, err := readRecordings(o.directory, o.detector)
	if err != nil {
		return err
	}
	return writeReport(os.Stdout, recordings)
}

func runScenarios(ctx context.Context, o options, names, mitigations []string) error {
	for _, name := range names {
		if _, exists := findScenario(name); !exists {
			return fmt.Errorf("--scenarios has %q, expected one of %v", name, slices.Sorted(maps.Keys(scenarios)))
		}
		for _, mitigation := range mitigations {
			record, err := recordScenario(ctx, o, name, mitigation)
			if err != nil {
				return fmt.Errorf("scenario %s with mitigation %s: %w", name, mitigation, err)
			}
			if o.isNoiseOnly {
				continue
			}
			contents, err := json.Marshal(record)
			if err != nil {
				return err
			}
			if err := atomicfile.Write(o.getPath(record)+".json", contents); err != nil {
				return err
			}
		}
	}
	return nil
}

// readRecordings returns the recordings in directory. If detector is not empty, its detections
// replace the recorded ones.
func readRecordings(directory, detector string) ([]recording, error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.json")) // The pattern is valid.
	recordings := make([]recording, len(paths))
	for index, path := range paths {
		err := readJSON(path, &recordings[index])
		if err == nil && detector != "" {
			err = recordings[index].replay(strings.TrimSuffix(path, ".json")+traceDirectorySuffix, detector)
		}
		if err != nil {
			return nil, fmt.Errorf("read recording %s: %w", path, err)
		}
	}
	return recordings, nil
}

func readJSON(path string, result any) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(contents, result)
}
