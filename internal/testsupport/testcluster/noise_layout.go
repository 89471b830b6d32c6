package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const idleSamplePeriod = 300 * time.Millisecond

// NoiseLayout is a cluster in which each rank has its own host and CPU, so that noise on one host
// slows one rank. Two hosts are spare.
type NoiseLayout struct {
	Options   Options
	RankCount int
}

// SelectNoiseLayout fits a NoiseLayout to the most idle CPUs of this machine. With fewer than four
// CPUs, the spare hosts share those of the ranks.
func SelectNoiseLayout() (NoiseLayout, error) {
	cpus, err := listCPUsByIdleTime()
	if err != nil {
		return NoiseLayout{}, err
	}
	layout := NoiseLayout{RankCount: 2, Options: Options{HostCount: 4, HostCPUCount: 1, ReservedCPUCount: 1}}
	switch {
	case len(cpus) >= 16:
		layout.RankCount, layout.Options.HostCount, layout.Options.HostCPUCount = 4, 6, 2
	case len(cpus) >= 8:
		layout.Options.HostCPUCount = 2
	}
	layout.Options.CPUs = slices.Sorted(slices.Values(cpus[:min(len(cpus), layout.Options.HostCount*layout.Options.HostCPUCount)]))
	return layout, nil
}

// BuildNoiseCommand returns a command line for noise on all CPUs of host, which only a migration escapes.
// Where real-time priority is refused, the agent usually cannot raise its ranks' CPU weight either.
func BuildNoiseCommand(binary string, host Host) []string {
	cpus := config.CPUList(host.CPUs).String()
	if exec.Command("chrt", "--fifo", "1", "true").Run() == nil {
		return []string{binary, "noise", "cpu", "--realtime-cpus", cpus, "--duration", "0"}
	}
	return []string{"taskset", "-c", cpus, binary, "noise", "cpu", "--threads", strconv.Itoa(4 * len(host.CPUs)), "--duration", "0"}
}

// listCPUsByIdleTime returns the CPUs that this process may use, the most idle first.
func listCPUsByIdleTime() ([]int, error) {
	cpus, err := machine.ListCPUs()
	if err != nil {
		return nil, err
	}
	before := readIdleTicks()
	time.Sleep(idleSamplePeriod)
	after := readIdleTicks()
	slices.SortStableFunc(cpus, func(a, b int) int { return cmp.Compare(after[b]-before[b], after[a]-before[a]) })
	return cpus, nil
}

// readIdleTicks returns what can be read of each CPU's idle time.
func readIdleTicks() map[int]int64 {
	contents, _ := os.ReadFile("/proc/stat")
	_, perCPULines, _ := strings.Cut(string(contents), "\n")
	ticks := map[int]int64{}
	for line := range strings.Lines(perCPULines) {
		var cpu int
		var user, nice, system, idle int64
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d", &cpu, &user, &nice, &system, &idle); err == nil {
			ticks[cpu] = idle
		}
	}
	return ticks
}

// GetHostOfRank returns the host of a rank, once job is running.
func (c *Cluster) GetHostOfRank(ctx context.Context, job string, rank int) (Host, error) {
	status, err := c.WaitForState(ctx, job, "running")
	if err != nil {
		return Host{}, err
	}
	hosts, err := c.ListHosts(ctx)
	for _, host := range hosts {
		if host.Name == status.Ranks[rank].Host {
			return host, nil
		}
	}
	return Host{}, cmp.Or(err, fmt.Errorf("%s, the host of rank %d, is not listed", status.Ranks[rank].Host, rank))
}
