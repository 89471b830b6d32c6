// Command episodes injects seeded noise into a job on a local cluster, and reports how soon the
// right rank is named and the step time restored. docs/performance.md describes the method.
//
// Each run is saved in the directory, and the report covers all runs there. So several instances
// with different seeds and CPUs can run side by side.
//
// On separate machines, whose clocks must agree, start one instance on each host with the same
// --seed, --duration and --start, one scenario, one --mitigation and its own --host. Give all but
// one of them --noise-only.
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
	"github.com/gang-cluster/gang/internal/atomicfile"
)

type options struct {
	gang, model, directory string
	seed                   uint64
	duration, interval     time.Duration
	// The rest is set on separate machines.
	host        string
	startSecond int64
	isNoiseOnly bool
}

// getPath returns the common prefix of a recording's files.
func (o options) getPath(r recording) string {
	return filepath.Join(o.directory, fmt.Sprintf("%s-%s-%d", r.Scenario, r.Mitigation, r.Seed))
}

func main() {
	harness.RunLoadIfRequested()
	var o options
	flag.StringVar(&o.gang, "gang", "bin/gang", "`path` of the binary under test")
	flag.StringVar(&o.model, "model", "build/examples/shallow_water", "`path` of the model")
	flag.StringVar(&o.directory, "directory", "build/episodes", "`directory` for the cluster and the recordings")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the episodes")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of each run")
	flag.DurationVar(&o.interval, "checkpoint-interval", time.Minute, "checkpoint interval of the job")
	flag.StringVar(&o.host, "host", "", "use the cluster in $GANG_CONFIG, and generate only the noise of the host with this `name`")
	flag.Int64Var(&o.startSecond, "start", 0, "with --host: Unix time in `seconds` at which the job is submitted")
	flag.BoolVar(&o.isNoiseOnly, "noise-only", false, "with --host: another instance runs and records the job")
	names := flag.String("scenarios", strings.Join(slices.Sorted(maps.Keys(scenarios)), ","), "comma-separated `list`; empty only prints the report")
	mitigations := flag.String("mitigation", "auto,off", "comma-separated `list` of the settings with which each scenario runs")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runScenarios(ctx, o, harness.SplitList(*names), harness.SplitList(*mitigations))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "episodes:", err)
		os.Exit(1)
	}
}

func runScenarios(ctx context.Context, o options, names, mitigations []string) error {
	if err := harness.EnterDirectory(&o.directory, &o.gang, &o.model); err != nil {
		return err
	}
	for _, name := range names {
		if _, exists := scenarios[name]; !exists {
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
	recordings, err := readRecordings()
	if err != nil {
		return err
	}
	return writeReport(os.Stdout, recordings)
}

// readRecordings returns the recordings in the working directory.
func readRecordings() ([]recording, error) {
	paths, _ := filepath.Glob("*.json") // The pattern is valid.
	recordings := make([]recording, len(paths))
	for index, path := range paths {
		contents, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(contents, &recordings[index])
		}
		if err != nil {
			return nil, fmt.Errorf("read recording %s: %w", path, err)
		}
	}
	return recordings, nil
}
