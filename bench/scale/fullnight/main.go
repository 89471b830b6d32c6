// Command fullnight simulates a night in virtual time. The scheduler, the straggler detector and its
// cost model are the product's. Ranks, noise, disks, links and the order of a job's operations are
// modelled. docs/performance.md has the assumptions and the results.
package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

type settings struct {
	costs
	seed                                                  uint64
	hostCount, slotCount, jobCount, rankCount, crashCount int
	outageCount, grayFailureCount                         int
	duration, interval, episodeGap                        time.Duration
	rankBytes, dirtyShare                                 float64
	linkBytesPerSecond, diskBytesPerSecond                float64
	mitigates, isSpread, isCPUNoiseOnly                   bool
}

func main() {
	s := &settings{costs: defaultCosts}
	command := &cobra.Command{
		Use: "fullnight", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(*cobra.Command, []string) error {
			n, err := newNight(s)
			if err == nil {
				err = n.run()
			}
			if err == nil {
				n.printReport()
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&s.seed, "seed", 1, "seed of the noise and the crashes")
	flags.IntVar(&s.hostCount, "hosts", 1200, "number of hosts")
	flags.IntVar(&s.slotCount, "slots", 9, "ranks that fit on a host")
	flags.IntVar(&s.jobCount, "jobs", 40, "number of jobs")
	flags.IntVar(&s.rankCount, "ranks", 256, "ranks of each job")
	flags.IntVar(&s.crashCount, "crashes", 3, "number of host crashes")
	flags.IntVar(&s.outageCount, "outages", 20, "number of times that a host is cut off, mostly for seconds")
	flags.IntVar(&s.grayFailureCount, "gray-failures", 3, "number of lossy links and hung disks")
	flags.DurationVar(&s.duration, "duration", 10*time.Hour, "undisturbed running time of each job")
	flags.DurationVar(&s.interval, "interval", 10*time.Minute, "checkpoint interval")
	flags.DurationVar(&s.episodeGap, "episode-gap", 40*time.Minute, "mean time between noise episodes, for each job")
	flags.Float64Var(&s.rankBytes, "rank-bytes", 8e9, "memory of a rank")
	flags.Float64Var(&s.dirtyShare, "dirty-share", 0.42, "share of that memory that keeps changing")
	flags.Float64Var(&s.linkBytesPerSecond, "link", 1.25e9, "bytes per second of a host's link, each way")
	flags.Float64Var(&s.diskBytesPerSecond, "disk", 1e9, "bytes per second that a host's disk reads or writes")
	flags.BoolVar(&s.isSpread, "spread", false, "start each job on as many hosts as possible, instead of as few")
	flags.BoolVar(&s.isCPUNoiseOnly, "cpu-noise-only", false, "let every episode take a rank's CPU, as those of the night benchmark do")
	flags.BoolVar(&s.mitigates, "mitigation", true, "re-pin, throttle and migrate")
	s.addFlags(flags)
	if command.Execute() != nil {
		os.Exit(1)
	}
}

func (n *night) printReport() {
	var goodputs []float64
	var meanGoodput float64
	var losses [lossCount]float64
	for _, j := range n.jobs {
		goodput := n.duration.Seconds() / j.endTime.Seconds()
		goodputs, meanGoodput = append(goodputs, goodput), meanGoodput+goodput/float64(n.jobCount)
		for cause, seconds := range j.lostSeconds {
			losses[cause] += 100 * seconds / j.endTime.Seconds() / float64(n.jobCount)
		}
	}
	var peaks [resourceCount]float64
	for _, h := range n.hosts {
		for r := range resourceCount {
			peaks[r] = max(peaks[r], h.peakBytes[r], h.periodBytes[r])
		}
	}
	fmt.Printf("modelled goodput: mean %.4f, worst job %.4f\n", meanGoodput, slices.Min(goodputs))
	fmt.Printf("lost time: noise %.2f%%, pauses of cuts %.2f%%, saves and pre-copies %.2f%%, holds %.2f%%, re-pins %.2f%%, blackouts %.2f%%, restarts %.2f%%, outages and gray failures %.2f%%\n",
		losses[lossNoise], losses[lossCut], losses[lossTransfer], losses[lossHold], losses[lossRepin], losses[lossMigration], losses[lossRestart], losses[lossFault])
	fmt.Printf("%d cuts, %d re-pins, %d migrations and %d aborted ones, %d restarts; the batch jobs got %.0f%% of their demand\n",
		n.cutCount, n.repinCount, n.migrationCount, n.abortedMigrationCount, n.restartCount, 100*(1-n.throttledTime.Seconds()/max(1, n.commodityTime.Seconds())))
	fmt.Printf("busiest host in one interval: disk %.0f MB/s, link in %.0f MB/s, link out %.0f MB/s\n",
		peaks[disk]/n.interval.Seconds()/1e6, peaks[linkIn]/n.interval.Seconds()/1e6, peaks[linkOut]/n.interval.Seconds()/1e6)
}
