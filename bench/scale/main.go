// Command scale runs real managers, agents, stores and coordinators over real sockets, with
// modelled VMs, and prints what the control plane costs. It needs root. docs/performance.md has the
// method and the results.
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	rankMemoryBytes = 8 << 30
	runTimeout      = 10 * time.Minute
)

type settings struct {
	managerHost, agentHost, authorityDirectory          string
	localRackCount, agentBasePort                       int
	gangPath, directory                                 string
	hostCount, rackSize, slotCount, jobCount, rankCount int
	wideRankCount                                       int
	phases                                              []string
	outageDuration, soakDuration                        time.Duration
	stepDuration, interval                              time.Duration
}

func main() {
	s, rackIndex := &settings{}, -1
	command := &cobra.Command{
		Use: "scale", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if rackIndex >= 0 {
				return runRack(command.Context(), s, rackIndex)
			}
			return runBenchmark(command.Context(), s)
		},
	}
	flags := command.Flags()
	flags.StringVar(&s.gangPath, "gang", "bin/gang", "`path` of the gang binary")
	flags.StringVar(&s.directory, "directory", "build/scale", "new `directory` for the nodes' data and logs")
	flags.IntVar(&s.hostCount, "hosts", 1200, "number of hosts")
	flags.IntVar(&s.rackSize, "rack-size", 40, "hosts in a rack, whose agents share a process")
	flags.IntVar(&s.slotCount, "slots", 9, "ranks that fit on a host")
	flags.IntVar(&s.jobCount, "jobs", 40, "number of jobs")
	flags.IntVar(&s.rankCount, "ranks", 256, "ranks of each job")
	flags.IntVar(&s.wideRankCount, "wide-ranks", 0, "ranks of one further job, which the read commands then examine")
	flags.StringSliceVar(&s.phases, "phases", []string{"steady", "reads", "outage", "pause", "crash", "failover"}, "phases that follow the launch; there is also soak")
	flags.DurationVar(&s.outageDuration, "outage", 5*time.Second, "duration of a rack's outage")
	flags.DurationVar(&s.soakDuration, "soak", time.Hour, "duration of the phase soak")
	flags.DurationVar(&s.stepDuration, "step", 50*time.Millisecond, "duration of a step")
	flags.DurationVar(&s.interval, "interval", 30*time.Second, "checkpoint interval, and the period over which usage is measured")
	flags.IntVar(&rackIndex, "rack-index", rackIndex, "run only the agents of this rack")
	flags.IntVar(&s.localRackCount, "local-racks", 0, "racks to start here (default: all); start the others with --rack-index on other machines")
	flags.StringVar(&s.managerHost, "manager-host", "127.77.0.1", "`host` of the machine that runs the benchmark and its managers")
	flags.StringVar(&s.agentHost, "agent-host", "127.77.0.2", "`host` at which this machine's agents listen")
	flags.IntVar(&s.agentBasePort, "agent-base-port", 0, "first of two `ports` for each host of the whole cluster (default: any free ones)")
	flags.StringVar(&s.authorityDirectory, "authority-dir", "build/scale-authority", "`directory` of the certificate authority, which is created if absent")
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, s *settings) error {
	if s.rackSize < 1 || s.hostCount%s.rackSize != 0 {
		return fmt.Errorf("hosts is %d, expected a multiple of rack-size %d", s.hostCount, s.rackSize)
	}
	if err := os.Mkdir(s.directory, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, runTimeout+s.soakDuration)
	defer cancel()
	b := &benchmark{cluster: cluster{settings: s}}
	phasesByName := map[string]func(context.Context) error{
		"steady": b.measureSteadyState, "reads": b.measureReads, "outage": b.measureRackOutage, "pause": b.measureRackPause,
		"crash": b.measureRackCrash, "failover": b.measureFailover, "soak": b.runSoak,
	}
	phases := []func(context.Context) error{b.start, b.measureLaunch}
	for _, name := range s.phases {
		if phases = append(phases, phasesByName[name]); phasesByName[name] == nil {
			return fmt.Errorf("phase %q is not one of %v", name, slices.Sorted(maps.Keys(phasesByName)))
		}
	}
	defer b.stop()
	fmt.Printf("%d hosts, %d jobs of %d ranks and %d further ranks in one, modelled VMs\n", s.hostCount, s.jobCount, s.rankCount, s.wideRankCount)
	for _, phase := range phases {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return nil
}
