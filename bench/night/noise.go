package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
)

// workersPerCPU leaves a rank a third of its CPU.
const workersPerCPU = 2

// schedule is what node 0 announces once all jobs have taken their first step.
type schedule struct {
	Origin time.Time
	// NodeIndexes is by the plan's host index. The hosts with the most ranks come first.
	NodeIndexes []int
}

// episodeResult is an episode as its host saw it.
type episodeResult struct {
	harness.Load
	Host        string
	IsCommodity bool
	// HadRanks is set if a rank ran on the host when the episode began or ended.
	HadRanks bool
	// IsComplete is false if the jobs ended first.
	IsComplete      bool
	ReceivedSeconds float64
	// LoadStart is when the load began, or zero if it failed.
	LoadStart time.Time
}

// loadRunner generates load on this node.
type loadRunner func(context.Context, episode, harness.Load) (harness.LoadResult, error)

func runOutsideLoad(ctx context.Context, _ episode, load harness.Load) (harness.LoadResult, error) {
	return load.RunApart(ctx)
}

// runLoadInStaticCPUSets confines a batch job to the CPUs after the ranks' slots, or to the last CPU if there are none.
func (n *node) runLoadInStaticCPUSets(ctx context.Context, e episode, load harness.Load) (harness.LoadResult, error) {
	if e.IsCommodity {
		cpus := n.cpus[min(n.countRanksPerHost(), len(n.cpus)-1):]
		load.CPU, load.OtherCPUs, load.AllowedCPUs = cpus[0], cpus, cpus
	}
	return load.RunApart(ctx)
}

// noise runs the episodes of this node.
type noise struct {
	cancel context.CancelFunc
	loads  errgroup.Group

	mu      sync.Mutex
	results []episodeResult
}

func (n *node) startNoise(ctx context.Context, m mode, s schedule, runLoad loadRunner) *noise {
	ctx, cancel := context.WithCancel(ctx)
	started := &noise{cancel: cancel}
	for index, e := range n.listEpisodes(m) {
		if s.NodeIndexes[e.HostIndex] != n.nodeIndex {
			continue
		}
		started.loads.Go(func() error {
			load := harness.Load{Kind: e.Kind, Slowdown: e.Slowdown, Start: s.Origin.Add(e.Start), End: s.Origin.Add(e.End)}
			if !harness.SleepUntil(ctx, load.Start) {
				return nil
			}
			rankCPUs := n.listRankCPUs()
			load.CPU, load.OtherCPUs = n.selectNoiseCPUs(rankCPUs, index)
			load.WorkerCount = workersPerCPU * len(n.cpus)
			outcome, err := runLoad(ctx, e, load)
			started.mu.Lock()
			defer started.mu.Unlock()
			started.results = append(started.results, episodeResult{
				Load: load, Host: nodes.GetHostName(n.nodeIndex), IsCommodity: e.IsCommodity, HadRanks: len(rankCPUs)+len(n.listRankCPUs()) > 0,
				IsComplete: ctx.Err() == nil, ReceivedSeconds: outcome.ReceivedSeconds, LoadStart: outcome.Start,
			})
			return err
		})
	}
	return started
}

// selectNoiseCPUs returns the CPU of a rank, and the last quarter of the host's CPUs among those without one.
func (n *node) selectNoiseCPUs(rankCPUs []int, episodeIndex int) (cpu int, otherCPUs []int) {
	otherCPUs = slices.DeleteFunc(slices.Clone(n.cpus), func(cpu int) bool { return slices.Contains(rankCPUs, cpu) })
	if len(otherCPUs) == 0 {
		otherCPUs = n.cpus
	}
	if len(rankCPUs) == 0 {
		rankCPUs = n.cpus[:min(len(n.cpus), n.countRanksPerHost())]
	}
	return rankCPUs[episodeIndex%len(rankCPUs)], otherCPUs[max(0, len(otherCPUs)-max(1, len(n.cpus)/4)):]
}

// listRankCPUs returns those of this node's CPUs on which a process of the model last ran.
func (n *node) listRankCPUs() (cpus []int) {
	const processorField = 36 // It counts from the field after the command.
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		status, _ := os.ReadFile(path) // The process may have ended.
		_, rest, isModel := strings.Cut(string(status), fmt.Sprintf("(%.15s) ", filepath.Base(n.model)))
		if fields := strings.Fields(rest); isModel && len(fields) > processorField {
			if cpu, err := strconv.Atoi(fields[processorField]); err == nil && slices.Contains(n.cpus, cpu) {
				cpus = append(cpus, cpu)
			}
		}
	}
	slices.Sort(cpus)
	return cpus
}

// finishNoise waits until the jobs have ended, and returns the episodes of all nodes by start time.
func (n *node) finishNoise(running *noise) ([]episodeResult, error) {
	err := n.peers.WaitForAll()
	running.cancel()
	if loadError := running.loads.Wait(); err == nil {
		err = loadError
	}
	if err != nil {
		return nil, err
	}
	byNode, err := nodes.GatherValues(n.peers, running.results)
	return slices.SortedFunc(slices.Values(slices.Concat(byNode...)), func(a, b episodeResult) int { return a.Start.Compare(b.Start) }), err
}
