package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// quietBenchmark holds the settings of the commands that measure undisturbed jobs.
type quietBenchmark struct {
	*benchmark
	launchCount      int
	largeRankCount   int
	networkDirectory string
	filePattern      string
	fileRunFlags     []string
}

func (b *benchmark) newQuietCommand() *cobra.Command {
	q := &quietBenchmark{benchmark: b}
	parent := &cobra.Command{Use: "quiet", Short: "Measure jobs that nothing disturbs"}
	flags := parent.PersistentFlags()
	flags.IntVar(&q.launchCount, "launches", 30, "pairs of jobs that the step command compares")
	flags.IntVar(&q.largeRankCount, "ranks", 256, "ranks of the large command")
	flags.StringVar(&q.networkDirectory, "network-directory", "", "a directory of a network file system, in which the files command also runs mpirun")
	flags.StringVar(&q.filePattern, "cases", "", "a regular expression that selects cases of the files command")
	flags.StringSliceVar(&q.fileRunFlags, "run-flags", nil, "further flags of gang run for a pair of ranks, such as --publish=.")
	parent.AddCommand(
		b.newMeasuringCommand("step", "Compare step time and launch time with mpirun", q.measureSteps),
		b.newMeasuringCommand("files", "Compare the job directory with mpirun on the page cache", q.measureFiles),
		b.newMeasuringCommand("large", "Launch, checkpoint and restart many ranks, and let all write files", q.measureLargeJob),
	)
	return parent
}

// rankPair starts jobs of 2 ranks on the same 2 CPUs, under gang or under mpirun over TCP.
type rankPair struct {
	*quietBenchmark
	cluster  *testcluster.Cluster
	rankCPUs []string
	// subject describes the placement.
	subject string
}

// runWithRankPair calls run with a new cluster of 2 hosts, each with one CPU besides those of ranksPerHost ranks.
func (q *quietBenchmark) runWithRankPair(ctx context.Context, ranksPerHost int, run func(context.Context, rankPair) error) error {
	options := testcluster.Options{HostCount: 2, HostCPUCount: ranksPerHost + 1, ReservedCPUCount: ranksPerHost}
	return q.runOnCluster(ctx, options, func(cluster *testcluster.Cluster) (err error) {
		pair := rankPair{quietBenchmark: q, cluster: cluster, subject: map[int]string{1: "across hosts", 2: "within a host"}[ranksPerHost]}
		if pair.rankCPUs, err = q.findRankCPUs(ctx, cluster); err != nil {
			return err
		}
		return run(ctx, pair)
	})
}

// findRankCPUs returns the CPUs that a job of 2 ranks gets on the idle cluster.
func (b *benchmark) findRankCPUs(ctx context.Context, cluster *testcluster.Cluster) (cpus []string, err error) {
	job, err := cluster.Start(ctx, b.getJobDirectory(), "run", "-n", "2", "--name", jobName, "--", "sleep", "600")
	if err != nil {
		return nil, err
	}
	status, statusErr := cluster.WaitForState(ctx, jobName, "running")
	hosts, hostsErr := cluster.ListHosts(ctx)
	if err := errors.Join(statusErr, hostsErr, job.Signal(syscall.SIGTERM)); err != nil {
		return nil, err
	}
	job.Wait()
	for _, host := range hosts {
		if slices.ContainsFunc(status.Ranks, func(rank testcluster.Rank) bool { return rank.Host == host.Name }) {
			for _, cpu := range host.CPUs[:host.Reserved.CPUsTotal] {
				cpus = append(cpus, strconv.Itoa(cpu))
			}
		}
	}
	if len(cpus) != 2 {
		return nil, fmt.Errorf("the job's hosts reserve CPUs %v, expected 2", cpus)
	}
	return cpus, nil
}

// guestRun is a started job whose rank 0 prints "seconds" and its measurements on one line.
type guestRun struct {
	process   *testcluster.Process
	startTime time.Time
	clock     firstWriteClock
	// isMpirun jobs are ended after that line, because MPICH 4.0.2 can hang in MPI_Finalize over TCP.
	isMpirun bool
}

// guestResult holds the times that a guest printed, and how long after its start it did, in milliseconds.
type guestResult struct {
	printed []float64
	latency float64
	// endTime is the time from then until the command exited, or 0 under mpirun.
	endTime float64
}

func startUnderGang(ctx context.Context, cluster *testcluster.Cluster, directory string, arguments ...string) (*guestRun, error) {
	return startGuest(cluster.NewCommand(ctx, append([]string{"run", "--mitigation", "off"}, arguments...)...), directory, false)
}

func (p rankPair) startUnderGang(ctx context.Context, directory string, guest []string) (*guestRun, error) {
	return startUnderGang(ctx, p.cluster, directory, slices.Concat(p.fileRunFlags, []string{"-n", "2", "--"}, guest)...)
}

func (p rankPair) startUnderMpirun(ctx context.Context, directory string, guest []string) (*guestRun, error) {
	arguments := []string{"--cpu-list", config.CPUList(p.cpus).String(), "mpirun" + p.mpiSuffix, "-n", "2", "-bind-to", "user:" + strings.Join(p.rankCPUs, ",")}
	command := exec.CommandContext(ctx, "taskset", append(arguments, guest...)...)
	command.Env = slices.Concat(os.Environ(), mpitest.ListTCPEnvironment(), []string{"MPIR_CVAR_CH4_NETMOD=ofi"})
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return startGuest(command, directory, true)
}

func startGuest(command *exec.Cmd, directory string, isMpirun bool) (run *guestRun, err error) {
	run = &guestRun{startTime: time.Now(), clock: make(firstWriteClock, 1), isMpirun: isMpirun}
	command.Dir, command.Stdout = directory, run.clock
	run.process, err = testcluster.StartProcess(command)
	return run, err
}

// waitForResult also waits for the job's end.
func (r *guestRun) waitForResult(ctx context.Context) (result guestResult, err error) {
	if err := r.process.WaitForStdout(ctx, "\n"); err != nil {
		return result, err
	}
	result.latency = 1e3 * (<-r.clock).Sub(r.startTime).Seconds()
	line, _, _ := strings.Cut(r.process.GetStdout(), "\n")
	for word := range strings.FieldsSeq(strings.TrimPrefix(line, "seconds")) {
		seconds, parseErr := strconv.ParseFloat(word, 64)
		result.printed, err = append(result.printed, 1e3*seconds), errors.Join(err, parseErr)
	}
	if r.isMpirun {
		_ = r.process.Signal(syscall.SIGTERM) // It may have exited.
		r.process.Wait()
		return result, err
	}
	_, exitErr := r.process.WaitForSuccess()
	result.endTime = 1e3*time.Since(r.startTime).Seconds() - result.latency
	return result, errors.Join(err, exitErr)
}

// guestStarter is startUnderGang or startUnderMpirun of a rankPair.
type guestStarter func(ctx context.Context, directory string, guest []string) (*guestRun, error)

func runGuest(ctx context.Context, start guestStarter, directory string, guest []string) (guestResult, error) {
	run, err := start(ctx, directory, guest)
	if err != nil {
		return guestResult{}, err
	}
	return run.waitForResult(ctx)
}

// firstWriteClock is an io.Writer that records when it is first written to.
type firstWriteClock chan time.Time

func (c firstWriteClock) Write(data []byte) (int, error) {
	select {
	case c <- time.Now():
	default:
	}
	return len(data), nil
}

func computeMedian(values []float64) float64 {
	return harness.GetQuantile(values, 0.5)
}
