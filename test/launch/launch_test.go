// Package launch checks, through the gang command, that what a job's scripts start and leave behind
// ends up as under mpirun, or is reported.
package launch

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestMain(m *testing.M) {
	os.Exit(testcluster.RunTests(m))
}

type fixture struct{ *testcluster.Cluster }

var jobCommands = []string{"run", "batch"}

func (f fixture) start(t *testing.T, directory string, arguments ...string) *testcluster.Process {
	t.Helper()
	return testcluster.Must(f.Start(t.Context(), directory, arguments...))(t)
}

func expectFile(t *testing.T, directory, name, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(filepath.Join(directory, name)); string(actual) != expected {
		t.Errorf("%s has %q (error: %v), expected %q", name, actual, err, expected)
	}
}

func compile(t *testing.T, source string, command ...string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	compiler := exec.Command(command[0], append(command[1:], "-x", "c", "-", "-o", filepath.Join(directory, "model"))...)
	compiler.Stdin = strings.NewReader(source)
	if output, err := compiler.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", compiler, err, output)
	}
	return directory
}

func TestLaunch(t *testing.T) {
	f := fixture{testcluster.New(t, testcluster.Options{HostCount: 3, ReservedCPUCount: 4})}
	for name, check := range map[string]func(*testing.T){
		"BackgroundWriterIsCheckpointedAndFinishes": f.checkBackgroundWriter,
		"MonitorSeesTheEndOfItsScript":              f.checkMonitor,
		"StaticProgramFailsIfItsWriterIsKilled":     f.checkStaticProgram,
		"RanksDoNotRunAsSeparateJobs":               f.checkSeparateWorlds,
		"RootMountIsRefused":                        f.checkRootMount,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); check(t) })
	}
	for _, command := range jobCommands {
		t.Run(command+"/WritersOutlastTheScript", func(t *testing.T) { t.Parallel(); f.checkSlowWriters(t, command) })
		t.Run(command+"/LeftoversAreNamed", func(t *testing.T) { t.Parallel(); f.checkLeftovers(t, command) })
		t.Run(command+"/UmaskApplies", func(t *testing.T) { t.Parallel(); f.checkUmask(t, command) })
	}
}

func (f fixture) checkBackgroundWriter(t *testing.T) {
	directory, gate := t.TempDir(), t.TempDir()
	script := `(while kill -0 $$ 2>/dev/null; do sleep 0.05; done; echo first; echo orphaned >&2
		until [ -e $0/open ]; do sleep 0.05; done; echo second) > records.txt &`
	job := f.start(t, directory, "run", "--name", "writer", "--mount", gate, "--", "sh", "-c", "exec 2>&1; "+script, gate)
	testcluster.MustSucceed(t, job.WaitForStdout(t.Context(), "orphaned"))
	for _, arguments := range [][]string{{"checkpoint", "writer"}, {"migrate", "writer", "0"}, {"restart", "writer"}} {
		testcluster.Must(f.Run(t.Context(), arguments...))(t)
	}
	testcluster.MustSucceed(t, os.WriteFile(filepath.Join(gate, "open"), nil, 0o644))
	testcluster.Must(job.WaitForSuccess())(t)
	expectFile(t, directory, "records.txt", "first\nsecond\n")
}

func (f fixture) checkMonitor(t *testing.T) {
	job := f.start(t, t.TempDir(), "run", "--", "bash", "-c", `(tail --pid=$$ -s 0.05 -f /dev/null; echo ended) & printf 'main '`)
	if result := job.Wait(); result.ExitCode != 0 || result.Stdout != "main ended\n" {
		t.Errorf("the result is %+v, expected success and the line \"main ended\"", result)
	}
}

func (f fixture) checkSlowWriters(t *testing.T, command string) {
	for name, script := range map[string]string{
		"attached": `(sleep 12; echo done > late.txt) &`,
		"detached": `(sleep 12; echo done) > late.txt 2>&1 &`,
		"busy":     `(timeout 12 sh -c 'while :; do :; done'; echo done > late.txt) >/dev/null 2>&1 &`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			if result := f.start(t, directory, command, "--", "sh", "-c", script).Wait(); result.ExitCode != 0 || strings.Contains(result.Stderr, "warning") {
				t.Errorf("the result is %+v, expected success without a warning", result)
			}
			expectFile(t, directory, "late.txt", "done\n")
		})
	}
}

func (f fixture) checkStaticProgram(t *testing.T) {
	directory := compile(t, "#include <unistd.h>\nint main(void) { if (fork() == 0) sleep(600); }", "cc", "-static")
	if result := f.start(t, directory, "run", "./model").Wait(); result.ExitCode != 1 || !strings.Contains(result.Stderr, `before its background processes`) {
		t.Errorf("the result is %+v, expected exit code 1 and the cause", result)
	}
}

func (f fixture) checkLeftovers(t *testing.T, command string) {
	script := `mkdir /tmp/out; echo 42 > /tmp/out/result; touch /tmp/empty; echo 1 > kept; sleep 600 >/dev/null 2>&1 &`
	result := testcluster.Must(f.start(t, t.TempDir(), command, "--", "sh", "-c", script).WaitForSuccess())(t)
	for _, expected := range []string{`were discarded: "/tmp/out/result";`, `were killed: "sleep";`} {
		if !strings.Contains(result.Stderr, expected) {
			t.Errorf("standard error is %q, expected it to contain %q", result.Stderr, expected)
		}
	}
}

func (f fixture) checkUmask(t *testing.T, command string) {
	directory := t.TempDir()
	client := f.NewCommand(t.Context(), command, "--", "sh", "-c", "umask; mkdir results; echo 1 > results/file")
	shell := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `umask 027; exec "$@"`, "sh"}, client.Args...)...)
	shell.Dir, shell.Env = directory, client.Env
	if output, err := shell.Output(); err != nil || string(output) != "0027\n" {
		t.Errorf("the job printed %q (error: %v), expected the umask 0027", output, err)
	}
	for name, expected := range map[string]os.FileMode{"results": 0o750, "results/file": 0o640} {
		if actual := testcluster.Must(os.Stat(filepath.Join(directory, name)))(t).Mode().Perm(); actual != expected {
			t.Errorf("%s has mode %v, expected %v", name, actual, expected)
		}
	}
}

const worldSource = `#include <mpi.h>
#include <stdio.h>
int main(void) {
  int size;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("size %d\n", size);
  return MPI_Finalize();
}`

func (f fixture) checkSeparateWorlds(t *testing.T) {
	for _, implementation := range []string{"mpich", "openmpi"} {
		directory := compile(t, worldSource, "mpicc."+implementation)
		for script, expected := range map[string]string{
			"mpirun.IMPLEMENTATION -np 2 ./model; true": "started mpirun",
			"env -i mpiexec.IMPLEMENTATION ./model":     "started mpiexec",
			"env -i PATH=$PATH ./model; true":           "a wrapper removed PMI_FD",
		} {
			script = strings.ReplaceAll(script, "IMPLEMENTATION", implementation)
			result := f.start(t, directory, "run", "-n", "2", "--", "sh", "-c", script).Wait()
			if result.ExitCode != 1 || result.Stdout != "" || !strings.Contains(result.Stderr, expected) {
				t.Errorf("%s: %q gave %+v, expected exit code 1, no output and %q", implementation, script, result, expected)
			}
		}
		single := f.start(t, directory, "run", "--", "sh", "-c", "mpirun."+implementation+" -np 2 ./model; true").Wait()
		if implementation == "mpich" && single.Stdout != "size 2\nsize 2\n" || implementation != "mpich" && !strings.Contains(single.Stderr, "cannot run inside a job") {
			t.Errorf("%s: a launcher in a job of one rank gave %+v, expected one run under MPICH and a refusal otherwise", implementation, single)
		}
		script := "mpirun." + implementation + " --version >/dev/null && ./model"
		if result := f.start(t, directory, "run", "-n", "2", "--", "sh", "-c", script).Wait(); result.ExitCode != 0 || result.Stdout != "size 2\nsize 2\n" || strings.Contains(result.Stderr, "warning") {
			t.Errorf("%q gave %+v, expected one job of 2 ranks without a warning", script, result)
		}
	}
}

func (f fixture) checkRootMount(t *testing.T) {
	link := filepath.Join(t.TempDir(), "root")
	testcluster.MustSucceed(t, os.Symlink("/", link))
	for _, path := range []string{"/", "/usr/..", link, "/proc"} {
		if result := f.start(t, t.TempDir(), "run", "--detach", "--mount", path, "true").Wait(); result.ExitCode == 0 || !strings.Contains(result.Stderr, "has its own") {
			t.Errorf("mount %s gave %+v, expected a refusal", path, result)
		}
	}
}
