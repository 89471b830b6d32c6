// Command night measures goodput from outside the product: ocean models under noise, checkpoints and
// a silent host failure, alternated with plain MPI. docs/performance.md describes the method.
//
// One instance runs on each node, with the same flags but for --node. Node 0 has the manager, the
// clients and mpiexec, and the others are hosts. The instances exchange only addresses, times and
// results. Without --control, the nodes are network namespaces of this machine.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// options are the same on all nodes.
type options struct {
	shape
	workload workload
	// noiseKinds is empty for all kinds.
	noiseKinds []string
	// episodeDuration is the median length of an episode of calibrated noise.
	episodeDuration        time.Duration
	runs                   []runSpec
	model, mpiexec         string
	dataDirectory, results string
	seed                   uint64
	// stepCount is the length of every complete run. If it is 0, the first run determines it.
	stepCount int
	// referenceDuration is the length of a run in the mode "quiet".
	referenceDuration time.Duration
	// baselineDuration, if not 0, is the length of a run of plain MPI under calibrated noise.
	baselineDuration time.Duration
	// tablePath, if not empty, is the CSV file to which each run adds a row.
	tablePath            string
	fileSizes            string
	requestsCheckpoints  bool
	failsDuringSave      bool
	batchHostFlag        string
	agentFlags, runFlags []string
	modelFlags           []string

	nodeIndex      int
	controlAddress string
	sharesCPUs     bool
}

func main() {
	harness.RunLoadIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	o, err := parseOptions(os.Args[1:])
	if err == nil {
		err = runInstance(ctx, o)
	}
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintf(os.Stderr, "night: node %d: %v\n", o.nodeIndex, err)
		os.Exit(1)
	}
}

func runInstance(ctx context.Context, o options) error {
	switch {
	case o.controlAddress == "":
		return runLocalNetwork(ctx)
	case os.Getenv(localNetworkVariable) != "" && o.nodeIndex == 0:
		return runLocalNodes(ctx, o)
	}
	return runNode(ctx, o)
}

func parseOptions(arguments []string) (o options, err error) {
	flags := flag.NewFlagSet("night", flag.ContinueOnError)
	shapeName := flags.String("shape", "local", "local, dense, small, wide, deep or full; it sets the defaults of the flags that describe jobs and hosts")
	o.addFlags(flags)
	workloadName := flags.String("workload", "mixed", "what bounds a step: mixed, memory, latency or bandwidth")
	noiseKinds := flags.String("noise-kinds", "", "keep only the episodes of this comma-separated `list` of kinds, as the report names them")
	gang := flags.String("gang", "bin/gang", "`path` of the binary under test")
	runList := flags.String("runs", "night,mpirun", runsUsage)
	flags.StringVar(&o.model, "model", "build/examples/shallow_water", "`path` of the model")
	flags.StringVar(&o.mpiexec, "mpiexec", "mpiexec.mpich", "MPICH's `launcher`; hydra_pmi_proxy must be on the PATH")
	flags.StringVar(&o.dataDirectory, "directory", "build/night/data", "`directory` for the nodes' data, on the disk to measure")
	flags.StringVar(&o.results, "results", "build/night", "`directory` for logs, events and step times")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of the noise and the failure")
	flags.DurationVar(&o.referenceDuration, "reference-duration", 20*time.Second, "length of each run in the mode quiet")
	flags.DurationVar(&o.baselineDuration, "baseline-duration", 0, "end plain MPI under calibrated noise after this long, and compress the noise of --duration into it")
	flags.StringVar(&o.tablePath, "table", "", "append a row for each run to this CSV `file`, which ./bench/plot reads")
	flags.DurationVar(&o.episodeDuration, "episode-duration", 30*time.Second, "median length of an episode of calibrated noise")
	flags.IntVar(&o.stepCount, "steps", 0, "`number` of steps (default: as many as plain MPI takes in --duration)")
	flags.BoolVar(&o.failsDuringSave, "fail-during-save", false, "delay the failure until a checkpoint is being saved")
	flags.BoolVar(&o.requestsCheckpoints, "request-checkpoints", false, "before the failure, request a checkpoint at the first step, and the one of --fail-during-save")
	flags.StringVar(&o.batchHostFlag, "batch-host-flag", "", "`flag` that gives a batch job its planned host: start-host or host (default: gang places it)")
	flags.StringVar(&o.fileSizes, "file-mib", "8,256", "in the mode files: comma-separated `list` of the MiB that each rank writes")
	agentFlags := flags.String("agent-flags", "", "further `flags` of gang agent")
	runFlags := flags.String("run-flags", "", "further `flags` of gang run")
	modelFlags := flags.String("model-flags", "", "further `flags` of the model")
	flags.StringVar(&o.controlAddress, "control", "", "on separate machines: the name or `address` of node 0")
	flags.IntVar(&o.nodeIndex, "node", 0, "on separate machines: this machine's `index`, from 0 to the number of hosts and spares")
	flags.BoolVar(&o.sharesCPUs, "shared-cpus", false, "this node shares its CPUs with others, so its figures mean little")

	// The second pass lets flags override the shape, wherever they stand.
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	var isKnown bool
	if o.shape, isKnown = shapes[*shapeName]; !isKnown {
		return o, fmt.Errorf("--shape is %q, expected local, dense, small, wide, deep or full", *shapeName)
	}
	if err := errors.Join(flags.Parse(arguments), o.validate()); err != nil {
		return o, err
	}
	if o.workload, isKnown = workloads[*workloadName]; !isKnown {
		return o, fmt.Errorf("--workload is %q, expected mixed, memory, latency or bandwidth", *workloadName)
	}
	if o.episodeDuration <= 0 {
		return o, fmt.Errorf("--episode-duration is %s, expected a positive duration", o.episodeDuration)
	}
	o.noiseKinds = harness.SplitList(*noiseKinds)
	for _, kind := range o.noiseKinds {
		if !harness.IsKnownKind(kind) {
			return o, fmt.Errorf("--noise-kinds has the unknown kind %q", kind)
		}
	}
	o.agentFlags, o.runFlags, o.modelFlags = strings.Fields(*agentFlags), strings.Fields(*runFlags), strings.Fields(*modelFlags)
	if o.runs, err = parseRuns(*runList, *gang, o.workload); err != nil {
		return o, err
	}
	for index := range o.runs {
		o.runs[index].limitDuration(o.referenceDuration, o.baselineDuration)
	}
	for _, path := range []*string{&o.model, &o.dataDirectory, &o.results, &o.tablePath} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return o, err
		}
	}
	return o, nil
}
