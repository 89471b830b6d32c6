package manager_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
)

func reportMilliseconds(b *testing.B, name string, action func()) {
	start := time.Now()
	action()
	b.ReportMetric(float64(time.Since(start).Microseconds())/1000, name+"-ms")
}

// readUsage returns the process's CPU time and peak resident memory.
func (p *managerProcess) readUsage() (cpuTime time.Duration, peakMebibytes float64) {
	readFields := func(name, separator string) []string {
		data, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.command.Process.Pid, name))
		check(p.t, err)
		_, rest, _ := strings.Cut(string(data), separator)
		return strings.Fields(rest)
	}
	parse := func(field string) float64 {
		value, err := strconv.ParseFloat(field, 64)
		check(p.t, err)
		return value
	}
	const userTimeIndex, clockTick = 11, 10 * time.Millisecond
	stat := readFields("stat", ") ")
	return time.Duration(parse(stat[userTimeIndex])+parse(stat[userTimeIndex+1])) * clockTick, parse(readFields("status", "VmHWM:")[0]) / 1024
}

// BenchmarkNight runs three real managers with 1,200 scripted agents and 40 jobs of 256 ranks.
// Run it with -benchtime 1x.
func BenchmarkNight(b *testing.B) {
	c := startCluster(b, 3)
	c.slotsPerHost = 9
	reportMilliseconds(b, "join", func() { c.startHosts(1200) })
	ids := make([]string, 40)
	forEachJob := func(action func(index int) error) func() {
		return func() {
			var group errgroup.Group
			for index := range ids {
				group.Go(func() error { return action(index) })
			}
			check(b, group.Wait())
		}
	}
	reportMilliseconds(b, "submit-to-running", func() {
		forEachJob(func(index int) (err error) {
			ids[index], err = c.submitJob(c.admin, 256)
			return err
		})()
		for _, id := range ids {
			c.waitForIncarnation(id, 1)
		}
	})
	checkpointAll := forEachJob(func(index int) error {
		_, err := c.admin.CheckpointJob(c.ctx, &gangpb.JobRequest{Job: ids[index]})
		return err
	})
	reportMilliseconds(b, "40-commits", checkpointAll)
	reportMilliseconds(b, "list-hosts", func() { c.waitForHosts(1200) })
	reportMilliseconds(b, "list-jobs", func() {
		_, err := c.admin.ListJobs(c.ctx, &gangpb.ListJobsRequest{})
		check(b, err)
	})

	// Each job commits every 5 s, 120 times as often as by default.
	leading := c.findLeader()
	startTime := time.Now()
	startCPU, _ := leading.readUsage()
	for range 2 {
		checkpointAll()
		time.Sleep(5 * time.Second)
	}
	endCPU, peakMebibytes := leading.readUsage()
	b.ReportMetric(float64(endCPU-startCPU)/float64(time.Since(startTime)), "leader-cores")
	b.ReportMetric(peakMebibytes, "leader-MiB")

	victim := c.getAgent(c.getJob(ids[0]).GetRanks()[100].GetHost())
	reportMilliseconds(b, "crash-to-running", func() {
		victim.crash()
		c.waitForIncarnation(ids[0], 2)
	})
	reportMilliseconds(b, "failover", func() {
		leading.kill()
		c.waitForHosts(1199)
	})
	time.Sleep(5 * time.Second)
	c.expectEventCount(gangpb.EventHostFailed, 1)
	c.expectEventCount(gangpb.EventJobRestarted, 1)
}

// BenchmarkFailover measures from the leader's death until a checkpoint commits.
func BenchmarkFailover(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b, 3)
			c.startHosts(4)
			job, leading := c.runJob(4), c.findLeader()
			reportMilliseconds(b, "commit", func() {
				leading.signal(signal)
				c.saveCheckpoint(job.GetId(), 2)
			})
			leading.kill()
			reportMilliseconds(b, "rejoin", func() { c.startManagers(leading) })
		})
	}
}

// BenchmarkSingleManager measures a manager's start, and the detection of failed hosts.
func BenchmarkSingleManager(b *testing.B) {
	var c *testCluster
	reportMilliseconds(b, "first-start", func() { c = startCluster(b, 1) })
	c.managers[0].kill()
	reportMilliseconds(b, "restart", func() { c.startManagers(c.managers...) })
	c.startHosts(4)
	// The new leader's grace period ends.
	time.Sleep(4 * time.Second)
	reportMilliseconds(b, "detect-crash", func() {
		c.getAgent("host-0").crash()
		c.waitForHosts(3)
	})
	reportMilliseconds(b, "detect-pause", func() {
		c.getAgent("host-1").isPaused.Store(true)
		c.waitForHosts(2)
	})
}
