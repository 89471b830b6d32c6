package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
	"github.com/gang-cluster/gang/internal/host/mpienv"
)

const (
	firstStepText = "step 0 time"
	lastLineText  = "done:"
	// unlimitedStepCount is for a run that is cut off.
	unlimitedStepCount = 999_999_999
	// pinScript runs the model on the next of the CPUs in $NIGHT_CPUS, which the rank's proxy sets.
	pinScript = `exec taskset --cpu-list "$(echo "$NIGHT_CPUS" | cut -d , -f $((PMI_RANK - NIGHT_FIRST_RANK + 1)))" "$@"`
)

var controlPortPattern = regexp.MustCompile(`--control-port \S+:(\d+)`)

// rankRange is the part of a job on one host.
type rankRange struct {
	nodeIndex, firstRank, firstSlot, rankCount int
}

// listRankRanges fills the hosts in order, job after job.
func (s shape) listRankRanges(jobIndex int) (ranges []rankRange) {
	slotCount := s.countRanksPerHost()
	for rank := 0; rank < s.rankCount; {
		position := jobIndex*s.rankCount + rank
		count := min(slotCount-position%slotCount, s.rankCount-rank)
		ranges = append(ranges, rankRange{1 + position/slotCount, rank, position % slotCount, count})
		rank += count
	}
	return ranges
}

// plainJob is a job's mpiexec, on node 0.
type plainJob struct {
	launcher       *exec.Cmd
	stdout, stderr *jobOutput
	// ctx ends when the launcher does.
	ctx    context.Context
	submit time.Time
}

// runUnderMPI runs batch jobs like all other noise, unless the mode has static cpusets.
func (n *node) runUnderMPI(ctx context.Context, run runSpec) (result runResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobs, ports, err := n.startLaunchers(ctx, run)
	if err == nil {
		ports, err = nodes.BroadcastValue(n.peers, ports)
	}
	if err != nil {
		return result, err
	}
	stopProxies, err := n.startProxies(run, ports)
	defer stopProxies()
	for _, job := range jobs {
		err = errors.Join(err, job.waitForText(job.stderr, firstStepText))
	}
	if err != nil {
		return result, err
	}
	s := schedule{Origin: time.Now()}
	for nodeIndex := 1; nodeIndex < n.countNodes(); nodeIndex++ {
		s.NodeIndexes = append(s.NodeIndexes, nodeIndex)
	}
	if s, err = nodes.BroadcastValue(n.peers, s); err != nil {
		return result, err
	}
	runLoad := runOutsideLoad
	if run.hasStaticCPUSets {
		runLoad = n.runLoadInStaticCPUSets
	}
	running := n.startNoise(ctx, run.mode, s, runLoad)
	result = runResult{runSpec: run, origin: s.Origin}
	if result.jobs, err = n.waitForPlainJobs(ctx, run, jobs); err != nil {
		return result, err
	}
	result.episodes, err = n.finishNoise(running)
	return result, err
}

func (j plainJob) waitForText(output *jobOutput, text string) error {
	if err := output.waitForText(j.ctx, text); err != nil {
		return fmt.Errorf("mpiexec: %w: %s%s", err, harness.GetTail([]byte(j.stdout.String())), harness.GetTail([]byte(j.stderr.String())))
	}
	return nil
}

// waitForPlainJobs does not wait for MPI_Finalize, in which MPICH 4.0 can hang over TCP.
func (n *node) waitForPlainJobs(ctx context.Context, run runSpec, jobs []plainJob) (results []jobResult, err error) {
	if run.isTruncated && len(jobs) > 0 {
		harness.SleepUntil(ctx, time.Now().Add(run.maxDuration))
	}
	for index, job := range jobs {
		if run.isTruncated {
			err = job.waitForText(job.stderr, "step 2 time")
		} else { // Either stream can end first.
			err = errors.Join(job.waitForText(job.stdout, lastLineText), job.waitForText(job.stderr, fmt.Sprintf("step %d time", n.stepCount)))
		}
		if err != nil {
			return nil, err
		}
		_, stdout, _ := strings.Cut(job.stdout.String(), "HYDRA_LAUNCH_END\n")
		result := jobResult{submit: job.submit, stdout: stdout}
		for _, ranks := range n.listRankRanges(index) {
			result.firstHosts = append(result.firstHosts, slices.Repeat([]string{nodes.GetHostName(ranks.nodeIndex)}, ranks.rankCount)...)
		}
		results = append(results, result)
		if results[index].steps, err = n.recordSteps(run, index, job.stderr.String()); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (n *node) startLaunchers(ctx context.Context, run runSpec) (jobs []plainJob, ports []string, err error) {
	stepCount := n.stepCount
	if run.isTruncated {
		stepCount = unlimitedStepCount
	}
	for jobIndex := 0; n.isControl() && jobIndex < n.jobCount; jobIndex++ {
		var hosts []string
		for _, ranks := range n.listRankRanges(jobIndex) {
			hosts = append(hosts, nodes.JoinAddress(n.peers.Addresses[ranks.nodeIndex], ranks.rankCount))
		}
		job := plainJob{stdout: newJobOutput(), stderr: newJobOutput(), submit: time.Now()}
		job.launcher = exec.CommandContext(ctx, n.mpiexec, slices.Concat([]string{
			"-launcher", "manual", "-localhost", n.peers.Addresses[0], "-hosts", strings.Join(hosts, ","), "-n", strconv.Itoa(n.rankCount), "-genvnone",
			"sh", "-c", `cd "$NIGHT_DIRECTORY" && ` + pinScript, "sh", n.model,
		}, n.listModelArguments(stepCount))...)
		job.launcher.Dir, job.launcher.Stdout, job.launcher.Stderr = "/", job.stdout, job.stderr
		if err := job.launcher.Start(); err != nil {
			return nil, nil, err
		}
		var cancel context.CancelCauseFunc
		job.ctx, cancel = context.WithCancelCause(ctx)
		go func() { cancel(job.launcher.Wait()) }()
		if err := job.waitForText(job.stdout, "HYDRA_LAUNCH_END"); err != nil {
			return nil, nil, err
		}
		jobs, ports = append(jobs, job), append(ports, controlPortPattern.FindStringSubmatch(job.stdout.String())[1])
	}
	return jobs, ports, nil
}

// startProxies starts this host's part of each job, as mpiexec would through ssh.
func (n *node) startProxies(run runSpec, ports []string) (stop func(), err error) {
	var proxies []nodes.Daemon
	stop = func() {
		for _, proxy := range proxies {
			proxy.Stop(syscall.SIGKILL)
		}
	}
	for jobIndex, port := range ports {
		for proxyID, ranks := range n.listRankRanges(jobIndex) {
			if ranks.nodeIndex != n.nodeIndex {
				continue
			}
			// The PID namespace ends the ranks with their proxy.
			command := exec.Command("hydra_pmi_proxy", "--control-port", n.peers.Addresses[0]+":"+port, "--rmk", "user", "--launcher", "manual", "--demux", "poll",
				"--pgid", "0", "--retries", "10", "--usize", "-2", "--pmi-port", "0", "--gpus-per-proc", "-2", "--proxy-id", strconv.Itoa(proxyID))
			command = exec.Command("unshare", append([]string{"--pid", "--fork", "--kill-child", "--mount-proc"}, command.Args...)...)
			if command.Env, err = n.listProxyEnvironment(ranks); err != nil {
				return stop, err
			}
			proxy, err := nodes.StartDaemon(command, n.getResultPath(run, nodes.GetHostName(n.nodeIndex)+".log"))
			if proxies = append(proxies, proxy); err != nil {
				return stop, err
			}
		}
	}
	return stop, nil
}

// listProxyEnvironment has the MPI settings of a rank under gang.
func (n *node) listProxyEnvironment(ranks rankRange) ([]string, error) {
	device, deviceError := findInterface(n.peers.Addresses[n.nodeIndex])
	directory, directoryError := os.MkdirTemp(n.dataDirectory, "job-")
	var cpus []string
	for index := range ranks.rankCount {
		cpus = append(cpus, strconv.Itoa(n.cpus[(ranks.firstSlot+index)%len(n.cpus)]))
	}
	environment := append(os.Environ(), "NIGHT_CPUS="+strings.Join(cpus, ","), "NIGHT_FIRST_RANK="+strconv.Itoa(ranks.firstRank), "NIGHT_DIRECTORY="+directory)
	for _, setting := range mpienv.BuildEnvironment(mpienv.Config{}) {
		if prefix, _, _ := strings.Cut(setting, "_"); slices.Contains([]string{"MPIR", "UCX", "FI", "HWLOC"}, prefix) {
			environment = append(environment, strings.Replace(setting, "=eth0", "="+device, 1))
		}
	}
	if n.ranksPerVM > 1 {
		environment = append(environment, "MPIR_CVAR_NOLOCAL=0", "UCX_TLS=tcp,self,sm")
	}
	return environment, errors.Join(deviceError, directoryError)
}

func findInterface(address string) (string, error) {
	interfaces, err := net.Interfaces()
	for _, candidate := range interfaces {
		networks, _ := candidate.Addrs()
		if slices.ContainsFunc(networks, func(network net.Addr) bool { return strings.HasPrefix(network.String(), address+"/") }) {
			return candidate.Name, nil
		}
	}
	return "", errors.Join(fmt.Errorf("no interface has address %s", address), err)
}
