package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
	"github.com/gang-cluster/gang/internal/host/machine"
)

// node is this instance's part of the benchmark.
type node struct {
	options
	peers nodes.Group
	cpus  []int
}

func (n *node) isControl() bool { return n.nodeIndex == 0 }

func (n *node) getResultPath(run runSpec, suffix string) string {
	return filepath.Join(n.results, run.name+"-"+suffix)
}

func runNode(ctx context.Context, o options) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := &node{options: o}
	n.dataDirectory = filepath.Join(o.dataDirectory, fmt.Sprint("node-", o.nodeIndex))
	if err := errors.Join(os.RemoveAll(n.dataDirectory), os.MkdirAll(n.results, 0o755), harness.EnterDirectory(&n.dataDirectory)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(n.dataDirectory)) }()
	if n.cpus, err = machine.ListCPUs(); err != nil {
		return err
	}
	if n.peers, err = nodes.Join(ctx, o.controlAddress, o.nodeIndex, o.countNodes()); err != nil {
		return err
	}
	limits, err := n.measureRoofline(ctx)
	if err != nil {
		return fmt.Errorf("measure the links and disks: %w", err)
	}
	return n.runSeries(ctx, &series{shape: n.shape, roofline: limits})
}

func (n *node) runSeries(ctx context.Context, s *series) error {
	if n.isControl() {
		s.printHeader(n.seed)
	}
	for _, run := range n.runs {
		execute := n.runUnderGang
		if run.isPlainMPI {
			execute = n.runUnderMPI
		}
		result, err := execute(ctx, run)
		if err == nil && n.isControl() && !run.measuresFiles {
			err = errors.Join(os.WriteFile(n.getResultPath(run, getJobName(0)+".out"), []byte(result.jobs[0].stdout), 0o644), s.addRun(result))
		}
		if err == nil && (n.stepCount == 0 || run.isFaultSequence) {
			err = n.agreeOnStepCount(result)
		}
		if err != nil {
			return fmt.Errorf("run %s: %w", run.name, err)
		}
	}
	if !n.isControl() {
		return nil
	}
	if s.printSummary(); n.tablePath == "" {
		return nil
	}
	return s.appendToTable(n.tablePath, n.seed)
}

func (n *node) agreeOnStepCount(run runResult) (err error) {
	if n.isControl() && run.isFaultSequence {
		n.stepCount = len(run.jobs[0].steps) - 1
		fmt.Printf("on one machine, %d ranks with these arguments must print %s: %s --defer-memory\n",
			n.rankCount, n.getResultPath(run.runSpec, getJobName(0)+".out"), strings.Join(n.listModelArguments(n.stepCount), " "))
	} else if n.isControl() {
		// The first step of a large rank takes seconds, which would dominate a mean.
		n.stepCount = int(math.Ceil(n.duration.Seconds() / harness.GetQuantile(run.jobs[0].steps.ListSeconds(), 0.5)))
	}
	n.stepCount, err = nodes.BroadcastValue(n.peers, n.stepCount)
	return err
}
