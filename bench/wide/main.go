// Command wide times the launch, cuts, a move and restarts of one wide job of tiny ranks. It needs root, and the
// directory that bundle.sh writes. docs/performance.md has the method and the results.
//
// Without --control, the hosts share this machine's CPUs. With it, one instance runs on each machine, with the
// same flags but for --node, and one host also loses power. bench/phases reads the agents' logs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/machine"
)

// rankMebibytes leaves a machine of 32 GiB with 120 ranks enough staging memory for all of them.
const rankMebibytes = 160

type options struct {
	rankCount, ranksPerHost, ranksPerVM int
	binary, model                       string
	dataDirectory, results              string
	recordsProfiles                     bool

	controlAddress       string
	nodeIndex, nodeCount int
	downtime             time.Duration
}

func main() {
	executable, _ := os.Executable() // The flags can name the files.
	bundle := filepath.Dir(executable)
	var o options
	flag.IntVar(&o.rankCount, "ranks", 1024, "`number` of ranks")
	flag.IntVar(&o.ranksPerHost, "ranks-per-host", 32, "`number` of ranks that a host takes")
	flag.IntVar(&o.ranksPerVM, "ranks-per-vm", 1, "`number` of ranks in a VM")
	flag.StringVar(&o.binary, "gang", filepath.Join(bundle, "gang"), "`path` of the binary under test")
	flag.StringVar(&o.model, "model", filepath.Join(bundle, "model"), "`path` of the model, the same on all machines")
	flag.StringVar(&o.dataDirectory, "directory", "build/wide-data", "`directory` for the nodes' data")
	flag.StringVar(&o.results, "results", "build/wide-results", "`directory` for logs, events and profiles")
	flag.BoolVar(&o.recordsProfiles, "profiles", false, "record each phase with perf, on node 0")
	flag.StringVar(&o.controlAddress, "control", "", "on separate machines: the name or `address` of node 0")
	flag.IntVar(&o.nodeIndex, "node", 0, "on separate machines: this machine's `index`")
	flag.IntVar(&o.nodeCount, "nodes", 0, "on separate machines: their `number`, with node 0, which is no host, and at least one spare host")
	flag.DurationVar(&o.downtime, "downtime", 90*time.Second, "on separate machines: how long the host is without power")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runInstance(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "wide: node %d: %v\n", o.nodeIndex, err)
		os.Exit(1)
	}
}

func runInstance(ctx context.Context, o options) (err error) {
	if min(o.rankCount, o.ranksPerHost, o.ranksPerVM) < 1 {
		return fmt.Errorf("--ranks, --ranks-per-host and --ranks-per-vm are %d, %d and %d, expected positive numbers", o.rankCount, o.ranksPerHost, o.ranksPerVM)
	}
	o.dataDirectory = filepath.Join(o.dataDirectory, fmt.Sprint("node-", o.nodeIndex))
	if err := errors.Join(os.RemoveAll(o.dataDirectory), os.MkdirAll(o.results, 0o755), harness.EnterDirectory(&o.dataDirectory, &o.binary, &o.model, &o.results)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.dataDirectory)) }()
	b := &benchmark{options: o, client: harness.Cluster{Binary: o.binary, Directory: filepath.Join(o.dataDirectory, "cluster")}}
	if b.cpus, err = machine.ListCPUs(); err != nil {
		return err
	}
	if o.controlAddress == "" {
		return b.runOnOneMachine(ctx)
	}
	return b.runOnSeparateMachines(ctx)
}

func (b *benchmark) runOnOneMachine(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, b.client.Stop()) }()
	if err := b.client.Start(ctx, b.rankCount*11/(10*b.ranksPerHost)+2, b.ranksPerHost+1, b.ranksPerHost); err != nil {
		return err
	}
	return b.measureJob(ctx)
}

func (b *benchmark) runOnSeparateMachines(ctx context.Context) (err error) {
	if minCount := (b.rankCount+b.ranksPerHost-1)/b.ranksPerHost + 2; b.nodeCount < minCount {
		return fmt.Errorf("--nodes is %d, expected at least %d", b.nodeCount, minCount)
	}
	if b.peers, err = nodes.Join(ctx, b.controlAddress, b.nodeIndex, b.nodeCount); err != nil {
		return err
	}
	member := &nodes.Member{
		Peers: b.peers, Client: b.client, Directory: filepath.Join(b.dataDirectory, "host"), LogPrefix: b.results + "/",
		AgentFlags: b.listAgentFlags(),
	}
	defer func() { err = errors.Join(err, member.Stop()) }()
	if err := errors.Join(b.reportClockOffset(), member.Start(ctx)); err != nil {
		return err
	}
	if b.nodeIndex != 0 {
		return errors.Join(b.awaitPowerLoss(ctx, member), b.peers.WaitForAll())
	}
	if err = b.measureJob(ctx); !b.hasNamedVictim {
		_, broadcastError := nodes.BroadcastValue(b.peers, "")
		err = errors.Join(err, broadcastError)
	}
	return errors.Join(err, member.WaitUntilHostsReady(ctx), b.peers.WaitForAll())
}

// listAgentFlags repeats the machine's CPUs, as `gang up` does, so that it takes more ranks than it has CPUs.
func (b *benchmark) listAgentFlags() []string {
	cpus := config.CPUList(slices.Repeat(b.cpus, b.ranksPerHost/len(b.cpus)+1))
	return []string{
		"--log-level", "debug", "--log-format", "json", "--shared-cpus", "--cpus", cpus.String(),
		"--reserved-cpus", strconv.Itoa(b.ranksPerHost), "--reserved-memory", fmt.Sprint(b.ranksPerHost*rankMebibytes, "MiB"),
	}
}

// reportClockOffset bounds the error of times that different machines have taken.
func (b *benchmark) reportClockOffset() error {
	if err := b.peers.WaitForAll(); err != nil {
		return err
	}
	times, err := nodes.GatherValues(b.peers, time.Now())
	if err != nil || b.nodeIndex != 0 {
		return err
	}
	var maxOffset time.Duration
	for _, instant := range times {
		maxOffset = max(maxOffset, instant.Sub(times[0]).Abs())
	}
	fmt.Printf("%d machines; the largest clock offset, with the delay of a message, is %.3f s\n", len(times), maxOffset.Seconds())
	return nil
}

func (b *benchmark) awaitPowerLoss(ctx context.Context, member *nodes.Member) error {
	victim, err := nodes.BroadcastValue(b.peers, "")
	if err != nil || victim != nodes.GetHostName(b.nodeIndex) {
		return err
	}
	err = member.LosePower()
	harness.SleepUntil(ctx, time.Now().Add(b.downtime))
	return errors.Join(err, member.Reboot())
}
