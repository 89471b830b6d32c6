package guest

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

const jobTimeout = 45 * time.Second

func installLibraries(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	if err := GetLibraries().Install(directory); err != nil {
		t.Fatal(err)
	}
	return directory
}

func runCommand(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", command, err, stdout, &stderr)
	}
	return string(stdout)
}

// newTimedJob returns an mpirun command whose ranks have the library and a timing page each. A
// shell stays the parent of each MPI process, as a wrapper script does.
func newTimedJob(t testing.TB, mpi mpitest.Implementation, rankCount int, dedicatedCPUs bool, arguments ...string) (*exec.Cmd, []*TimingPage) {
	t.Helper()
	directory := installLibraries(t)
	var pages []*TimingPage
	for rank := range rankCount {
		page, err := CreateTimingPage(filepath.Join(directory, strconv.Itoa(rank)), dedicatedCPUs)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(page.Close)
		pages = append(pages, page)
	}
	script := fmt.Sprintf(`LD_PRELOAD=%s/%s %s=%[1]s/$PMI_RANK "$@"; exit`, directory, PreloadLibraryName, TimingPathVariable)
	ctx, cancel := context.WithTimeout(t.Context(), jobTimeout)
	t.Cleanup(cancel)
	return mpi.NewCommand(ctx, t, rankCount, append([]string{"sh", "-c", script, "sh"}, arguments...)...), pages
}

func forEachImplementation(t *testing.T, test func(t *testing.T, mpi mpitest.Implementation)) {
	for _, mpi := range mpitest.ListImplementations(t) {
		t.Run(mpi.Name, func(t *testing.T) {
			t.Parallel()
			test(t, mpi)
		})
	}
}

// sampleUntil starts job, and returns the first samples of which condition is true.
func sampleUntil(t *testing.T, job *exec.Cmd, pages []*TimingPage, condition func([]*stragglerpb.RankSample) bool) []*stragglerpb.RankSample {
	t.Helper()
	if job.Process == nil {
		if err := job.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = job.Wait() }) // The test's context has ended it.
	}
	for deadline := time.Now().Add(jobTimeout); ; time.Sleep(20 * time.Millisecond) {
		var samples []*stragglerpb.RankSample
		for _, page := range pages {
			samples = append(samples, page.Sample(job.Process.Pid))
		}
		if condition(samples) {
			return samples
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout; the last samples are %v", samples)
		}
	}
}

// shortenSpin makes ranks on dedicated CPUs block within a wait of 50 ms.
func shortenSpin(t *testing.T, pages []*TimingPage) {
	for _, page := range pages {
		if _, err := page.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(2*time.Millisecond)), 0); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRankOnDedicatedCPUsPollsThroughAShortWait(t *testing.T) {
	mpi := mpitest.FindMPICH(t)
	job, pages := newTimedJob(t, mpi, 2, true, mpi.Compile(t, "testdata/wait.c"), "100000", "20")
	sampleUntil(t, job, pages, func(samples []*stragglerpb.RankSample) bool {
		return samples[0].CallCount >= 20 && 4*samples[0].BlockedNanoseconds < samples[0].MpiNanoseconds
	})
}

func TestWaitingRankBlocksInsideMPI(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		job, pages := newTimedJob(t, mpi, 2, true, mpi.Compile(t, "testdata/wait.c"), "100000", "50")
		shortenSpin(t, pages)
		// Load on the machine delays these conditions, but cannot make a wrong library meet them.
		sampleUntil(t, job, pages, func(samples []*stragglerpb.RankSample) bool {
			waiter, sleeper := samples[0], samples[1]
			return sleeper.CallCount >= 10 && sleeper.StepCount >= sleeper.CallCount-2 && sleeper.StepCount <= sleeper.CallCount &&
				2*sleeper.MpiNanoseconds < sleeper.ElapsedNanoseconds && 2*waiter.BlockedNanoseconds > waiter.ElapsedNanoseconds &&
				waiter.CpuNanoseconds > 0 && 2*waiter.CpuNanoseconds < waiter.ElapsedNanoseconds
		})
	})
}

func TestGuestFillsAFreshPage(t *testing.T) {
	mpi := mpitest.FindMPICH(t)
	job, pages := newTimedJob(t, mpi, 2, false, mpi.Compile(t, "testdata/wait.c"), "100000", "200")
	hasProgress := func(samples []*stragglerpb.RankSample) bool { return samples[0].CallCount >= 2 }
	before := sampleUntil(t, job, pages, hasProgress)[0]
	// A restore gives the guest a zero page, most likely while it waits inside a call.
	sampleUntil(t, job, pages, func(samples []*stragglerpb.RankSample) bool {
		_, err := pages[0].file.WriteAt(make([]byte, pageBytes), 0)
		return err == nil && samples[0].Epoch == 0
	})
	after := sampleUntil(t, job, pages, func(samples []*stragglerpb.RankSample) bool {
		return hasProgress(samples) && 2*samples[0].MpiNanoseconds > samples[0].ElapsedNanoseconds
	})[0]
	if after.Epoch == before.Epoch {
		t.Errorf("epoch is still %d, expected a new one", after.Epoch)
	}
}

func checkCallCount(t *testing.T, page *TimingPage, expected uint64) {
	t.Helper()
	if contents := page.readPage().page; contents.CallCount != expected || contents.GuestPID != 0 {
		t.Errorf("the page has %d calls and PID %d, expected %d calls and no PID after MPI_Finalize", contents.CallCount, contents.GuestPID, expected)
	}
}

func TestEachFortranBindingIsCountedOnce(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		for _, binding := range []string{"USE_HEADER", "USE_MODULE", "USE_F08"} {
			t.Run(binding, func(t *testing.T) {
				job, pages := newTimedJob(t, mpi, 1, false, mpi.Compile(t, "testdata/bindings.F90", "-D"+binding))
				runCommand(t, job)
				checkCallCount(t, pages[0], 3000)
			})
		}
	})
}

func TestMPILoadedWithLocalScopeIsTimed(t *testing.T) {
	mpi := mpitest.FindMPICH(t)
	loader := filepath.Join(t.TempDir(), "loader")
	runCommand(t, exec.Command("cc", "-o", loader, "testdata/local_loader.c"))
	job, pages := newTimedJob(t, mpi, 2, false, loader, mpi.Compile(t, "testdata/wait.c", "-shared", "-fPIC"), "5", "1")
	runCommand(t, job)
	checkCallCount(t, pages[0], 5)
}

// Without the library, MPICH 4.0.2 hangs in MPI_Finalize in nearly every run of this size.
func TestOversubscribedJobFinalizes(t *testing.T) {
	mpi := mpitest.FindMPICH(t)
	job, _ := newTimedJob(t, mpi, 24, false, mpi.BuildExamples(t)+"/shallow_water", "--steps", "2", "--step-ms", "0", "--memory-mib", "0")
	if output := runCommand(t, job); !strings.Contains(output, "done:") {
		t.Errorf("output is %q, expected the last line", output)
	}
}

func TestThreadsOfOneRankDoNotBlockEachOther(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		if mpi.Name == "mpich5-ucx" {
			t.Skip("MPICH 5.0.2 over UCX's TCP transport hangs in receives from MPI_ANY_SOURCE, also without the library")
		}
		program := mpi.Compile(t, "../examples/message_check/message_check.c", "-pthread")
		job, _ := newTimedJob(t, mpi, 2, false, program, "--threads", "2", "--child", "--rounds", "8", "--burst-kib", "256")
		if output := runCommand(t, job); !strings.Contains(output, "passed") {
			t.Errorf("output is %q, expected a pass", output)
		}
	})
}

func TestShellIsUnaffected(t *testing.T) {
	command := exec.Command("sh", "-c", "echo one two | { read first second; echo $second; } | cat")
	command.Env = append(os.Environ(), "LD_PRELOAD="+filepath.Join(installLibraries(t), PreloadLibraryName), TimingPathVariable+"=/nonexistent")
	if output, err := command.CombinedOutput(); err != nil || string(output) != "two\n" {
		t.Errorf("output is %q with error %v, expected \"two\"", output, err)
	}
}

func TestVariablesMayHaveTheNamesOfLibraryFunctions(t *testing.T) {
	directory := installLibraries(t)
	library, program := filepath.Join(directory, "libvariables.so"), filepath.Join(directory, "variables")
	runCommand(t, exec.Command("cc", "-w", "-DLIBRARY", "-shared", "-fPIC", "-o", library, "testdata/variables.c"))
	runCommand(t, exec.Command("cc", "-w", "-o", program, "testdata/variables.c", library))
	command := exec.Command(program)
	command.Env = []string{"LD_PRELOAD=" + filepath.Join(directory, PreloadLibraryName)}
	if actual, expected := runCommand(t, command), "11 6 15\n"; actual != expected {
		t.Errorf("output is %q, expected %q", actual, expected)
	}
}

func TestPMIClientWorksWithMpirun(t *testing.T) {
	mpi, directory := mpitest.FindMPICH(t), installLibraries(t)
	program := filepath.Join(directory, "client")
	runCommand(t, exec.Command("cc", "-o", program, "testdata/pmi_client.c", filepath.Join(directory, pmiLibraryName)))
	if output, expected := runCommand(t, mpi.NewCommand(t.Context(), t, 3, program)), "application 0: value of 1\n"; output != expected {
		t.Errorf("output is %q, expected %q", output, expected)
	}
}

// Debian's mpi4py uses Open MPI, which here gets its PMI server from MPICH's mpirun.
func TestOpenMPIAndPythonUseBothLibraries(t *testing.T) {
	const python = "/usr/bin/python3"
	if err := exec.Command(python, "-c", "import mpi4py").Run(); err != nil {
		t.Skipf("mpi4py is not installed: %v", err)
	}
	const program = `
import time
from mpi4py import MPI
while True:
    time.sleep(0.05 * MPI.COMM_WORLD.rank)
    assert MPI.COMM_WORLD.allreduce(1) == 2`
	job, pages := newTimedJob(t, mpitest.FindMPICH(t), 2, true, python, "-c", program)
	shortenSpin(t, pages)
	job.Env = append(job.Env, "FLUX_JOB_ID=1", "FLUX_PMI_LIBRARY_PATH="+filepath.Join(installLibraries(t), pmiLibraryName),
		"OMPI_MCA_pml=ob1", "OMPI_MCA_btl=tcp,self", "OMPI_MCA_btl_tcp_if_include=lo", "TMPDIR="+t.TempDir())
	sampleUntil(t, job, pages, func(samples []*stragglerpb.RankSample) bool {
		return samples[1].StepCount >= 10 && 2*samples[0].BlockedNanoseconds > samples[0].ElapsedNanoseconds
	})
}

func TestLibrariesNeedOnlyLibc(t *testing.T) {
	for _, name := range []string{PreloadLibraryName, pmiLibraryName} {
		file, err := elf.Open(filepath.Join("lib", name))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if needed, err := file.ImportedLibraries(); err != nil || !slices.Equal(needed, []string{"libc.so.6"}) {
			t.Errorf("%s needs %v with error %v, expected libc.so.6 only", name, needed, err)
		}
	}
}

func TestCommittedLibrariesMatchTheirSources(t *testing.T) {
	const referenceCompiler = "Debian 12.2.0"
	if version, _ := exec.Command("cc", "--version").Output(); !strings.Contains(string(version), referenceCompiler) {
		t.Skipf("cc is not %s, which built the committed libraries", referenceCompiler)
	}
	built, installed := t.TempDir(), installLibraries(t)
	runCommand(t, exec.Command("make", "-C", "src", "OUTPUT_DIRECTORY="+built))
	for _, name := range []string{PreloadLibraryName, pmiLibraryName} {
		runCommand(t, exec.Command("cmp", filepath.Join(built, name), filepath.Join(installed, name)))
	}
}

func BenchmarkCallCost(b *testing.B) {
	mpi := mpitest.FindMPICH(b)
	program := mpi.Compile(b, "testdata/call_cost.c")
	measure := func(job *exec.Cmd) float64 {
		nanoseconds, err := strconv.ParseFloat(strings.TrimSpace(runCommand(b, job)), 64)
		if err != nil {
			b.Fatal(err)
		}
		return nanoseconds
	}
	for b.Loop() {
		timed, _ := newTimedJob(b, mpi, 1, true, program)
		b.ReportMetric(measure(mpi.NewCommand(b.Context(), b, 1, program)), "plain-ns/call")
		b.ReportMetric(measure(timed), "timed-ns/call")
	}
}
