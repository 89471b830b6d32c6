package vnet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	guestlibrary "github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

const probeSource = "testdata/mpi_probe.c"

// selectNetmod returns the setting by which an implementation selects its network module, if any.
func selectNetmod(mpi mpitest.Implementation) []string {
	return slices.DeleteFunc(slices.Clone(mpi.Environment), func(setting string) bool { return !strings.HasPrefix(setting, "MPIR_CVAR_CH4_NETMOD=") })
}

func runPlainMPI(t testing.TB, mpi mpitest.Implementation, rankCount int, arguments ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), mpiTimeout)
	defer cancel()
	library := t.TempDir()
	checkNoError(t, guestlibrary.GetLibraries().Install(library))
	// Without the guest library, MPICH 4.0.2 can hang in MPI_Finalize over TCP.
	preload := []string{"env", "LD_PRELOAD=" + filepath.Join(library, guestlibrary.PreloadLibraryName)}
	output, err := mpi.NewCommand(ctx, t, rankCount, append(preload, arguments...)...).Output()
	checkNoError(t, err)
	return string(output)
}

func expectOutput(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Errorf("output is\n%s\nexpected\n%s", actual, expected)
	}
}

// maxInterruptionCount fails a job that makes no progress. It usually ends within 40 interruptions.
const maxInterruptionCount = 500

// readCPUTime returns the CPU time of a process's main thread, and whether that thread wants a CPU.
func readCPUTime(pid int) (cpuTime time.Duration, isRunnable bool) {
	schedstat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, err := fmt.Sscan(string(schedstat), &cpuTime)
	return cpuTime, err == nil && strings.Contains(string(status), "\nState:\tR")
}

// runAfterInterruption lets the job run for up to 19 units. Each rank gets that much CPU time unless it
// sleeps or exits, so a busy machine does not starve the job.
func (j *mpiJob) runAfterInterruption(round int, unit time.Duration) {
	if round >= maxInterruptionCount {
		j.t.Fatalf("the job has not ended after %d interruptions", round)
	}
	duration, startTimes := time.Duration(round%20)*unit, map[int]time.Duration{}
	for _, r := range j.ranks {
		startTimes[r.vm.GetPID()], _ = readCPUTime(r.vm.GetPID())
	}
	time.Sleep(duration)
	for pid, startTime := range startTimes {
		for cpuTime, isRunnable := readCPUTime(pid); isRunnable && cpuTime < startTime+duration; cpuTime, isRunnable = readCPUTime(pid) {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestMPI(t *testing.T) {
	t.Parallel()
	for _, mpi := range mpitest.ListImplementations(t) {
		if mpi.Name == "mpich5-ucx" { // Package mpienv selects OFI where a build has both.
			continue
		}
		t.Run(mpi.Name, func(t *testing.T) {
			t.Parallel()
			probe := mpi.Compile(t, probeSource)
			start := func(t *testing.T, arguments ...string) *mpiJob {
				return startMPIJob(newNetwork(t, 2, 0, 0, 1, 1), nil, arguments...)
			}
			t.Run("reductions_equal_mpirun", func(t *testing.T) {
				expectOutput(t, start(t, probe, "reductions").wait(), runPlainMPI(t, mpi, 4, probe, "reductions"))
			})
			t.Run("appnum", func(t *testing.T) {
				expectOutput(t, start(t, probe, "appnum").wait(), "appnum sum 6\n")
			})
			t.Run("spawn_is_refused", func(t *testing.T) {
				if output := start(t, probe, "refusals").wait(); !strings.Contains(output, "lookup failed 1 spawn failed 1\n") {
					t.Errorf("output is %q, expected both calls to fail", output)
				}
			})
			t.Run("abort", func(t *testing.T) {
				select {
				case exitCode := <-start(t, probe, "abort").abortedWith:
					if exitCode != 42 {
						t.Errorf("OnAbort got exit code %d, expected 42", exitCode)
					}
				case <-time.After(testTimeout):
					t.Error("OnAbort was not called")
				}
			})
			arguments := []string{filepath.Join(mpi.BuildExamples(t), "message_check"), "--rounds", "12", "--pause-ms", "5", "--burst-kib", "2048"}
			expected := start(t, arguments...).wait()
			t.Run("reconnected_from_start_to_exit", func(t *testing.T) {
				job := start(t, arguments...)
				for round := 0; job.capture(Scope{}) != nil; round++ {
					job.reconnectStreams()
					job.runAfterInterruption(round, time.Millisecond)
				}
				t.Logf("%d reconnections", job.operation)
				expectOutput(t, job.wait(), expected)
			})
			t.Run("moved_from_start_to_exit", func(t *testing.T) {
				job := start(t, arguments...)
				for round := 0; job.tryMigrate(round%4, 1-job.hostIndexes[round%4]); round++ {
					job.runAfterInterruption(round, 2*time.Millisecond)
				}
				t.Logf("%d moves", job.operation)
				expectOutput(t, job.wait(), expected)
			})
		})
	}
}

func TestOpenMPI(t *testing.T) {
	t.Parallel()
	const compiler = "mpicc.openmpi"
	probe := filepath.Join(t.TempDir(), "probe")
	if output, err := exec.Command(compiler, "-o", probe, probeSource).CombinedOutput(); err != nil {
		t.Skipf("%s is not usable: %v\n%s", compiler, err, output)
	}
	if output := startMPIJob(newNetwork(t, 2, 0, 0, 1, 1), nil, probe, "appnum").wait(); output != "appnum sum 6\n" {
		t.Errorf("output is %q", output)
	}
}

// BenchmarkMPIOneWayTime compares both transports with mpirun over loopback TCP.
func BenchmarkMPIOneWayTime(b *testing.B) {
	mpi := mpitest.FindMPICH(b)
	probe := mpi.Compile(b, probeSource)
	for _, load := range [][2]string{{"8", "50000"}, {"1048576", "1000"}} {
		arguments := []string{probe, "pingpong", load[0], load[1]}
		spinning := []string{"GANG_TIMING_PAGE="}
		for name, run := range map[string]func(b *testing.B) string{
			"mpirun": func(b *testing.B) string { return runPlainMPI(b, mpi, 2, arguments...) },
			"remote": func(b *testing.B) string { return startMPIJob(newNetwork(b, 2, 0, 1), spinning, arguments...).wait() },
			"local":  func(b *testing.B) string { return startMPIJob(newNetwork(b, 1, 0, 0), spinning, arguments...).wait() },
		} {
			b.Run(load[0]+"B/"+name, func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(must(strconv.ParseFloat(strings.TrimSpace(run(b)), 64)), "µs/message")
				}
			})
		}
	}
}

func spreadRanks(rankCount, hostCount int) []int {
	hostIndexes := make([]int, rankCount)
	for rank := range hostIndexes {
		hostIndexes[rank] = rank * hostCount / rankCount
	}
	return hostIndexes
}

// BenchmarkMPIJob measures launch, MPI_Init, one cut and one reconnection of all streams.
// All eight hosts share this process's descriptor limit.
func BenchmarkMPIJob(b *testing.B) {
	for _, mpi := range mpitest.ListImplementations(b) {
		probe := mpi.Compile(b, probeSource)
		for _, rankCount := range []int{16, 64, 256} {
			b.Run(fmt.Sprintf("%s/%d", mpi.Name, rankCount), func(b *testing.B) {
				for b.Loop() {
					measureJob(b, newNetwork(b, 8, spreadRanks(rankCount, 8)...), selectNetmod(mpi), probe)
				}
			})
		}
	}
}

func measureJob(b *testing.B, n *network, environment []string, probe string) {
	start := time.Now()
	reportLap := func(unit string) {
		b.ReportMetric(float64(time.Since(start).Milliseconds()), unit)
		start = time.Now()
	}
	job := startMPIJob(n, environment, probe, "sleep")
	reportLap("launch-ms")
	for _, r := range job.ranks {
		for !isSleeping(r.vm.GetPID()) {
			time.Sleep(time.Millisecond)
		}
	}
	reportLap("init-ms")
	endCount := 0
	for _, state := range job.capture(Scope{}) {
		endCount += len(state.Streams)
	}
	reportLap("cut-ms")
	job.reconnectStreams()
	reportLap("reconnect-ms")
	b.ReportMetric(float64(endCount/2), "streams")
	for _, r := range job.ranks {
		checkNoError(b, r.vm.Signal(unix.SIGUSR2))
	}
	job.wait()
	reportLap("finalize-ms")
}

// isSleeping reports whether the probe has changed its name, which it does after MPI_Init.
func isSleeping(pid int) bool {
	return string(must(os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)))) == "sleeping\n"
}
