package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
)

// spareJoinDelay keeps the spare hosts out of the first placement.
const spareJoinDelay = 10 * time.Second

// separateMachines describes a night in which each host is a machine. One instance of the benchmark
// runs on each, with the host's agent, its outside noise and its crash. Another runs the jobs on the
// cluster in $GANG_CONFIG. They share only their flags and the time.
type separateMachines struct {
	hostCount, hostIndex     int
	startUnixSeconds         int64
	managers, token, address string
	storageBandwidth         string
}

func (m *separateMachines) addFlags() {
	flag.IntVar(&m.hostCount, "machines", 0, "run one mode on this `number` of separate machines; every instance needs the same value, --start, --seed, --duration and --modes")
	flag.Int64Var(&m.startUnixSeconds, "start", 0, "with --machines: the Unix `time` at which the jobs start")
	flag.IntVar(&m.hostIndex, "host", -1, "with --machines: be the host with this `index` until interrupted, instead of running the jobs")
	flag.StringVar(&m.managers, "managers", "", "with --host: `addresses` of the managers")
	flag.StringVar(&m.token, "join-token", "", "with --host: a `token` from gang token")
	flag.StringVar(&m.address, "address", "", "with --host: the `name` at which the other machines reach this one")
	flag.StringVar(&m.storageBandwidth, "storage-bandwidth", "", "with --host: the agent's flag of that name, for a link that does not report its `speed`")
}

func (m *separateMachines) getOrigin() time.Time { return time.Unix(m.startUnixSeconds, 0) }

func (b *benchmark) runOnSeparateMachines(ctx context.Context, names []string) error {
	if len(names) != 1 || modes[names[0]].usesMPIRun || time.Until(b.machines.getOrigin()) < 0 {
		return fmt.Errorf("--modes is %v and --start is %v, expected one mode that uses gang and a future time", names, b.machines.getOrigin())
	}
	if b.machines.hostIndex >= 0 {
		return b.serveHost(ctx, names[0])
	}
	r := &gangRun{benchmark: b, name: names[0], client: harness.Cluster{Binary: b.gang}}
	harness.SleepUntil(ctx, b.machines.getOrigin())
	result, err := r.run(ctx)
	if err == nil {
		err = b.verifyOutput(ctx, result)
	}
	if err != nil {
		return err
	}
	fmt.Println("the reference is each job's own quiet steps, because mpirun cannot reach the other machines")
	result.printReport(func(jobIndex int) reference { return result.newOwnReference(result.jobs[jobIndex]) })
	return nil
}

func (b *benchmark) serveHost(ctx context.Context, name string) (err error) {
	m := b.machines
	if m.hostIndex >= m.hostCount {
		return fmt.Errorf("--host is %d, expected less than --machines, %d", m.hostIndex, m.hostCount)
	}
	c := newCluster(b.gang, filepath.Join(b.directory, name), b.layout)
	c.managers, c.token, c.address = m.managers, m.token, m.address
	if m.storageBandwidth != "" {
		c.agentFlags = []string{"--storage-bandwidth", m.storageBandwidth}
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	var episodes []episode
	for _, e := range b.listEpisodes(name) {
		if e.HostIndex == m.hostIndex && !e.IsCommodity {
			episodes = append(episodes, e)
		}
	}
	noise := startNoise(ctx, episodes, m.getOrigin(), b.runOnReservedCPU)
	err = b.runAgent(ctx, c, modes[name].hasCrash && m.hostIndex == b.plan.findCrashHost(b.layout))
	result, noiseError := noise.stop()
	fmt.Printf("outside noise got %.4f of its CPU time\n", getReceivedShare(result.outside))
	return errors.Join(err, noiseError)
}

// runAgent returns when ctx ends.
func (b *benchmark) runAgent(ctx context.Context, c *cluster, crashes bool) error {
	index, origin := b.machines.hostIndex, b.machines.getOrigin()
	if index >= b.layout.jobCount*b.layout.rankCount {
		harness.SleepUntil(ctx, origin.Add(spareJoinDelay))
	}
	if err := c.startAgent(index); err != nil {
		return err
	}
	if crashes && harness.SleepUntil(ctx, origin.Add(b.plan.crash.Time)) {
		c.agents[index].stop(syscall.SIGKILL)
		harness.SleepUntil(ctx, time.Now().Add(nightplan.RebootTime))
		if err := c.startAgent(index); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}
