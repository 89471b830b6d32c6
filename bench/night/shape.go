package main

import (
	"flag"
	"fmt"
	"time"
)

// shape describes the jobs and the hosts.
type shape struct {
	jobCount, rankCount, ranksPerVM int
	// hostCount hosts have room for all ranks, and spareCount more stay free.
	hostCount, spareCount int
	rankMebibytes         int
	dirtyPercent          int
	// arithmeticMilliseconds is the part of a step that is bound neither by memory nor by messages.
	arithmeticMilliseconds int
	duration               time.Duration
	// interval is 0 for the product's default.
	interval time.Duration
	// reservedMemory, if not empty, is what a host offers to ranks.
	reservedMemory string
	// linkRate and sharedLinkRate apply on one machine. They are in the syntax of tc, or "none" or empty for no limit.
	linkRate, sharedLinkRate string
	// slowLinkRate replaces linkRate for what the last host receives.
	slowLinkRate string
}

var shapes = map[string]shape{
	"local": {jobCount: 1, rankCount: 6, ranksPerVM: 1, hostCount: 2, spareCount: 1, rankMebibytes: 128, dirtyPercent: 100,
		arithmeticMilliseconds: 20, duration: 2 * time.Minute, interval: time.Minute, reservedMemory: "4GiB", sharedLinkRate: "2gbit"},
	"dense": {jobCount: 1, rankCount: 18, ranksPerVM: 1, hostCount: 3, spareCount: 1, rankMebibytes: 768, dirtyPercent: 40,
		arithmeticMilliseconds: 20, duration: 12 * time.Minute, reservedMemory: "8GiB", linkRate: "10gbit"},
	"small": {jobCount: 1, rankCount: 24, ranksPerVM: 1, hostCount: 4, spareCount: 2, rankMebibytes: 128, dirtyPercent: 100,
		arithmeticMilliseconds: 20, duration: 15 * time.Minute, interval: time.Minute},
	"wide": {jobCount: 1, rankCount: 256, ranksPerVM: 1, hostCount: 43, spareCount: 5, rankMebibytes: 128, dirtyPercent: 100,
		arithmeticMilliseconds: 20, duration: 15 * time.Minute, interval: time.Minute},
	"deep": {jobCount: 1, rankCount: 4, ranksPerVM: 1, hostCount: 4, spareCount: 2, rankMebibytes: 7168, dirtyPercent: 40,
		arithmeticMilliseconds: 20, duration: 15 * time.Minute, reservedMemory: "9GiB"},
	"full": {jobCount: 1, rankCount: 256, ranksPerVM: 1, hostCount: 256, spareCount: 5, rankMebibytes: 7630, dirtyPercent: 40,
		arithmeticMilliseconds: 20, duration: 15 * time.Minute, reservedMemory: "9GiB"},
}

func (s *shape) addFlags(flags *flag.FlagSet) {
	flags.IntVar(&s.jobCount, "jobs", 0, "`number` of jobs")
	flags.IntVar(&s.rankCount, "ranks", 0, "`number` of ranks of each job")
	flags.IntVar(&s.ranksPerVM, "ranks-per-vm", 0, "`number` of ranks in a VM; above 1, plain MPI uses shared memory")
	flags.IntVar(&s.hostCount, "hosts", 0, "`number` of hosts that the ranks need")
	flags.IntVar(&s.spareCount, "spares", 0, "`number` of further hosts")
	flags.IntVar(&s.rankMebibytes, "rank-mib", 0, "memory of each rank in `MiB`")
	flags.IntVar(&s.dirtyPercent, "dirty-percent", 0, "`percentage` of that memory that keeps changing")
	flags.IntVar(&s.arithmeticMilliseconds, "step-ms", 0, "`milliseconds` of arithmetic in a step of the workload mixed; the others have a quarter")
	flags.DurationVar(&s.duration, "duration", 0, "length of a job on quiet hosts")
	flags.DurationVar(&s.interval, "interval", 0, "checkpoint interval; 0 selects the product's default")
	flags.StringVar(&s.reservedMemory, "reserved-memory", "", "the agents' flag of that name")
	flags.StringVar(&s.sharedLinkRate, "shared-link", "", "on one machine: `rate` of the one FIFO queue that all traffic passes, or none")
	flags.StringVar(&s.slowLinkRate, "slow-link", "", "on one machine: `rate` at which the last host receives")
	flags.StringVar(&s.linkRate, "link", "", "on one machine: `rate` of each host's own link in each direction, or none")
}

func (s shape) validate() error {
	if min(s.jobCount, s.rankCount, s.ranksPerVM) < 1 || s.hostCount < 2 || s.spareCount < 0 || s.duration < time.Second {
		return fmt.Errorf("the shape is %+v, expected positive counts, at least 2 hosts and at least 1s", s)
	}
	return nil
}

func isLimited(rate string) bool { return rate != "" && rate != "none" }

// countNodes includes node 0, which is no host.
func (s shape) countNodes() int { return 1 + s.hostCount + s.spareCount }

func (s shape) countRanksPerHost() int {
	return (s.jobCount*s.rankCount + s.hostCount - 1) / s.hostCount
}

func (s shape) getMemoryLimit() string {
	return fmt.Sprintf("%dMiB", s.rankMebibytes+max(384, s.rankMebibytes/7))
}
