package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// agentTimes holds the CPU times of the large rank's agent, and of the other agents together.
type agentTimes struct{ sender, receivers time.Duration }

// recordAgentTimes does nothing for a cluster of separate machines.
func (r *memoryRun) recordAgentTimes(ctx context.Context) error {
	if r.clusterDirectory != "" {
		return nil
	}
	status, statusErr := r.cluster.GetStatus(ctx, jobName)
	hosts, hostsErr := r.cluster.ListHosts(ctx)
	if err := errors.Join(statusErr, hostsErr); err != nil {
		return err
	}
	var times agentTimes
	for _, host := range hosts {
		used, err := readProcessCPUTime(host.AgentPID)
		if err != nil {
			return err
		}
		if host.Name == status.Ranks[0].Host {
			times.sender = used
		} else {
			times.receivers += used
		}
	}
	r.agentTimes = append(r.agentTimes, times)
	return nil
}

func readProcessCPUTime(pid int) (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid.
	var used unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &used); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return time.Duration(used.Nano()), nil
}

// printAgentTimes charges a checkpoint with all that the agents did until the next one, such as the collection of garbage.
func (r *memoryRun) printAgentTimes() {
	var sender, receivers []float64
	for index := 1; index < len(r.agentTimes); index++ {
		before, after := r.agentTimes[index-1], r.agentTimes[index]
		getCost := func(used time.Duration) float64 {
			return math.Round(100*used.Seconds()*1024*mebibyte/float64(r.saved[index-1].StoredBytes)) / 100
		}
		sender, receivers = append(sender, getCost(after.sender-before.sender)), append(receivers, getCost(after.receivers-before.receivers))
	}
	r.printFigure("sender's CPU time", "s/GiB", sender, "")
	r.printFigure("receivers' CPU time", "s/GiB", receivers, "")
}
