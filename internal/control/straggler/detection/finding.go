package detection

import (
	"fmt"
	"time"
)

// MinStallShare is the share of its time that a rank must cost the job to be a straggler. A 20%
// slowdown costs 0.167.
const MinStallShare = 0.08

// Cause is what slows a rank.
type Cause string

// The causes, from the most direct evidence to the least.
const (
	// CauseCPU: the rank waits for its CPU.
	CauseCPU Cause = "cpu"
	// CauseIO: the rank sleeps longer outside MPI for the same bytes, and the host's disk queues are longer.
	CauseIO Cause = "io"
	// CauseMemory: the rank computes more slowly, and its memory probe is slower too.
	CauseMemory Cause = "memory"
	// CauseSlowHost: the rank computes more slowly than its peers, and so do its host's speed probes.
	CauseSlowHost Cause = "slow-host"
	// CauseCommodity: the job slowed down as the commodity zone became busy. That can be a
	// coincidence, which only a throttle can rule out.
	CauseCommodity Cause = "commodity"
	// CauseNeighbor: the job slowed down as other programs made the host's CPUs without ranks busy.
	CauseNeighbor Cause = "neighbor"
)

var causeDescriptions = map[Cause]string{
	CauseCPU:       "other work takes its CPU",
	CauseIO:        "it waits for the host's disk",
	CauseMemory:    "the host's memory is slow",
	CauseSlowHost:  "the host is slower than the job's other hosts",
	CauseCommodity: "it slowed down as the commodity zone became busy",
	CauseNeighbor:  "it slowed down as the host's other CPUs became busy",
}

// Finding is a rank that loses time to a neighbor.
type Finding struct {
	Rank  int
	Host  string
	Cause Cause
	// Onset is when the loss began, if the finding is new.
	Onset time.Time
	// LostShare is the share of time that the rank loses, and StallShare the share that the job
	// loses because of it. The difference is time that the rank would have spent waiting.
	LostShare, StallShare float64
	// IsOngoing: the noise has not ended as of the newest sample.
	IsOngoing   bool
	IsDedicated bool
	// IsUpperBound: the rank's timing does not show its slack, so StallShare may be too high.
	IsUpperBound bool
	// HasVisibleSource: the host's counters show the work that causes the loss.
	HasVisibleSource bool

	rates usage
	// probeRatio is the time of a memory probe relative to the rank's history.
	probeRatio float64
}

// IsStraggler reports whether the rank slows the job.
func (f Finding) IsStraggler() bool { return f.StallShare >= MinStallShare }

// GetSlowdown returns the increase in step time, where 0.2 is 20% longer.
func (f Finding) GetSlowdown() float64 { return f.StallShare / max(1-f.StallShare, 0.001) }

func (f Finding) String() string {
	return fmt.Sprintf("rank %d on %s slows the job by %.0f%%: %s", f.Rank, f.Host, 100*f.GetSlowdown(), causeDescriptions[f.Cause])
}

// GetEvidence returns the numbers of an event about f.
func (f Finding) GetEvidence() map[string]float64 {
	return map[string]float64{
		"slowdown_ratio":     1 + f.GetSlowdown(),
		"lost_time_ratio":    f.LostShare,
		"mpi_time_ratio":     f.rates[insideMPI],
		"run_delay_ratio":    f.rates[runDelay],
		"steal_ratio":        f.rates[steal],
		"disk_queue_length":  f.rates[diskQueue],
		"commodity_cpus":     f.rates[commodityCPU],
		"neighbor_cpus":      max(0, f.rates[neighborCPU]),
		"memory_probe_ratio": f.probeRatio,
	}
}
