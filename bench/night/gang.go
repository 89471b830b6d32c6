package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
)

// gangNode is a node in one run of the binary under test.
type gangNode struct {
	*node
	nodes.Member
	run runSpec
}

func (n *node) listAgentFlags() (flags []string) {
	if n.reservedMemory != "" {
		flags = append(flags, "--reserved-memory", n.reservedMemory)
	}
	if n.sharesCPUs {
		flags = append(flags, "--shared-cpus", "--reserved-cpus", strconv.Itoa(n.countRanksPerHost()))
	}
	return append(flags, n.agentFlags...)
}

func getJobName(jobIndex int) string { return fmt.Sprint("ocean-", jobIndex) }

func (n *node) runUnderGang(ctx context.Context, run runSpec) (result runResult, err error) {
	g := &gangNode{node: n, run: run}
	g.Member = nodes.Member{Peers: n.peers, Directory: filepath.Join(n.dataDirectory, run.name), LogPrefix: n.getResultPath(run, ""), AgentFlags: n.listAgentFlags()}
	g.Client = harness.Cluster{Binary: run.binary, Directory: filepath.Join(g.Directory, "manager")}
	defer func() { err = errors.Join(err, g.Stop()) }()
	if n.isControl() && os.Getenv(localNetworkVariable) != "" {
		// The manager's node would have a disk of its own. Beside the saves of all hosts, its syncs take seconds.
		if g.Client.Directory, err = os.MkdirTemp("/dev/shm", "night-manager-"); err != nil {
			return result, err
		}
	}
	if err := g.Start(ctx); err != nil {
		return result, err
	}
	if run.measuresFiles {
		return result, errors.Join(g.runFileJob(ctx), n.peers.WaitForAll())
	}
	result = runResult{runSpec: run}
	err = g.runJobs(ctx, &result)
	if n.isControl() {
		events, eventsError := g.Client.SaveEvents(context.WithoutCancel(ctx), n.getResultPath(run, "events.json"))
		for index := range result.jobs {
			result.jobs[index].events = selectJobEvents(events, result.jobs[index].status.ID)
		}
		err = errors.Join(err, eventsError)
	}
	if err == nil {
		err = n.peers.WaitForAll()
	}
	return result, err
}

func (g *gangNode) runJobs(ctx context.Context, result *runResult) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobs, jobContext := errgroup.WithContext(ctx)
	var s schedule
	if g.isControl() {
		result.jobs = make([]jobResult, g.jobCount)
		outputs := make([]*jobOutput, g.jobCount)
		for index := range outputs {
			outputs[index] = newJobOutput()
			jobs.Go(func() error { return g.runJob(jobContext, index, outputs[index], &result.jobs[index]) })
		}
		if s, err = g.createSchedule(jobContext, outputs, result.jobs); err != nil {
			return err
		}
	}
	if s, err = nodes.BroadcastValue(g.peers, s); err != nil {
		return err
	}
	result.origin = s.Origin
	var running *noise
	if g.run.isFaultSequence {
		sequence := faultSequence{gangNode: g, schedule: s}
		err = sequence.run(ctx, jobContext)
		running, result.failure = sequence.noise, sequence.failure
	} else if running = g.startNoise(ctx, g.run.mode, s, g.runLoad); g.run.hasFailure {
		result.failure, err = g.injectFailure(ctx, s.Origin)
	}
	if err != nil {
		return errors.Join(err, context.Cause(jobContext))
	}
	if err := jobs.Wait(); err != nil {
		return err
	}
	result.episodes, err = g.finishNoise(running)
	return err
}

func (g *gangNode) listRunArguments(jobIndex int) []string {
	arguments := []string{"run", "-n", strconv.Itoa(g.rankCount), "--name", getJobName(jobIndex), "--memory-per-rank", g.getMemoryLimit()}
	if g.run.hasOnlyZones {
		arguments = append(arguments, "--mitigation", "off", "--checkpoint-interval", "24h")
	} else if g.interval > 0 {
		arguments = append(arguments, "--checkpoint-interval", g.interval.String())
	}
	if g.ranksPerVM > 1 {
		arguments = append(arguments, "--ranks-per-vm", strconv.Itoa(g.ranksPerVM))
	}
	modelArguments := g.listModelArguments(g.stepCount)
	if g.run.isFaultSequence {
		modelArguments = append(g.listModelArguments(unlimitedStepCount), "--stop-at-signal")
	}
	return slices.Concat(arguments, g.runFlags, []string{"--", g.model}, modelArguments)
}

// runJob takes the step times from the job's log, which holds only the history that survived.
func (g *gangNode) runJob(ctx context.Context, jobIndex int, stderr *jobOutput, result *jobResult) (err error) {
	name := getJobName(jobIndex)
	command := g.Client.NewCommand(ctx, g.listRunArguments(jobIndex)...)
	if command.Dir, err = os.MkdirTemp(g.Directory, name); err != nil {
		return err
	}
	command.Stderr, result.submit = stderr, time.Now()
	err = command.Run()
	// Unlike the log, this has the steps that were rolled back.
	if err := errors.Join(err, os.WriteFile(g.getResultPath(g.run, name+"-all.steps"), []byte(stderr.String()), 0o644)); err != nil {
		return fmt.Errorf("job %s: %w: %s", name, err, harness.GetTail([]byte(stderr.String())))
	}
	logs, logged := g.Client.NewCommand(ctx, "logs", name), newJobOutput()
	logs.Stderr = logged
	stdout, logsError := logs.Output()
	logFile, fileError := os.ReadFile(filepath.Join(command.Dir, "model.log"))
	if err := errors.Join(logsError, fileError); err != nil {
		return fmt.Errorf("job %s: %w", name, err)
	}
	if result.stdout = string(stdout); result.stdout != string(logFile) {
		return fmt.Errorf("job %s wrote a model.log that differs from its standard output", name)
	}
	if result.steps, err = g.recordSteps(g.run, jobIndex, logged.String()); err != nil {
		return err
	}
	// A rollback to a cut before the first step repeats that too, which must not hide the lost time.
	result.steps[0] = harness.ParseSteps(stderr.String())[0]
	result.status, err = g.Client.GetJob(ctx, name)
	return err
}

// createSchedule orders the hosts by the first placement, so that a rank meets the same noise in
// every mode until it moves.
func (g *gangNode) createSchedule(ctx context.Context, outputs []*jobOutput, results []jobResult) (s schedule, err error) {
	rankCounts := map[string]int{}
	for index, stderr := range outputs {
		if err := stderr.waitForText(ctx, firstStepText); err != nil {
			return s, err
		}
		job, err := g.Client.WaitUntilRunning(ctx, getJobName(index))
		if err != nil {
			return s, err
		}
		for _, rank := range job.Ranks {
			rankCounts[rank.Host]++
			results[index].firstHosts = append(results[index].firstHosts, rank.Host)
		}
	}
	for nodeIndex := 1; nodeIndex < g.countNodes(); nodeIndex++ {
		s.NodeIndexes = append(s.NodeIndexes, nodeIndex)
	}
	slices.SortStableFunc(s.NodeIndexes, func(a, b int) int {
		return cmp.Compare(rankCounts[nodes.GetHostName(b)], rankCounts[nodes.GetHostName(a)])
	})
	s.Origin = time.Now()
	return s, nil
}

func (g *gangNode) runLoad(ctx context.Context, e episode, load harness.Load) (harness.LoadResult, error) {
	if !e.IsCommodity {
		return load.RunApart(ctx)
	}
	var flags []string
	if g.batchHostFlag != "" {
		flags = []string{"--" + g.batchHostFlag, nodes.GetHostName(g.nodeIndex)}
	}
	result, err := g.Client.RunBatch(ctx, load, flags...)
	if err != nil && ctx.Err() == nil {
		// The host failure can end a batch job. All of its work counts as lost.
		fmt.Printf("a batch job on %s failed: %v\n", nodes.GetHostName(g.nodeIndex), err)
	}
	return result, nil
}
