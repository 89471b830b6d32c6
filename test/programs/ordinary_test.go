package programs

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

func TestNamedPipes(t *testing.T) {
	t.Parallel()
	mpi := mpitest.FindMPICH(t)
	program := mpi.Compile(t, "testdata/component.c")
	scenario{mpi: mpi, arguments: []string{"./start.sh"}, prepare: func(root tree) {
		root.copyFile("run/model", program)
		for _, name := range []string{"stream.0", "stream.1", "stream.2", "stream.3", "removed"} {
			MustSucceed(t, unix.Mkfifo(root.getPath("run/"+name), 0o640))
		}
		root.writeText("run/start.sh", `#!/bin/bash
set -e
mkfifo "kept.$PMI_RANK" "unlinked.$PMI_RANK" "late.$PMI_RANK"
exec 20<>"kept.$PMI_RANK" 21<>"unlinked.$PMI_RANK"
rm -f "unlinked.$PMI_RANK" removed
[ -p /dev/fd/21 ]
echo first >&20; echo second >&21
cat "late.$PMI_RANK" >"late.$PMI_RANK.txt" &
tee "log.$PMI_RANK" <"stream.$PMI_RANK" &
./model >"stream.$PMI_RANK"
read -r -u 20 first; read -r -u 21 second
echo "$first $second" >"late.$PMI_RANK"
wait
`)
	}}.compareWithMpirun(t)
}

func TestCShellWrapperWithLatin1Text(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, filepath.Join(t.TempDir(), "Troms\xf8")}
	root.copyFile("Malm\xf6/bin/model", mpitest.FindMPICH(t).Compile(t, "testdata/component.c"))
	root.writeText("Malm\xf6/site.csh", "setenv TOP $SITE\n")
	root.writeText("run/d\xe9but.csh", "#!/bin/tcsh -f\n# Cr\xe9\xe9 en 1998\nsource $SITE/site.csh\nset model = $TOP/bin/model\nif (-x $model) $model\necho $RIVER > $1\n")
	job := startInteractiveJob(ctx, t, cluster, root, scenario{
		arguments: []string{"./d\xe9but.csh", "G\xe4vle"}, environment: []string{"RIVER=Rh\xf4ne", "SITE=$ROOT/Malm\xf6", "LC_ALL=C"},
	})
	Must(io.WriteString(job.stdin, "0\n"))(t)
	MustSucceed(t, job.WaitForStdout(ctx, "step 0"))
	for _, operation := range []string{"checkpoint", "restart", "migrate 0"} {
		MustSucceed(t, runOperation(ctx, cluster, operation))
	}
	MustSucceed(t, job.stdin.Close())
	Must(job.WaitForSuccess())(t)
	MustSucceed(t, CompareText(string(Must(os.ReadFile(root.getPath("run/G\xe4vle")))(t)), "Rh\xf4ne\n"))
}

// interactiveJob is a job of one rank whose standard input the test writes.
type interactiveJob struct {
	*Process
	stdin io.WriteCloser
}

func startInteractiveJob(ctx context.Context, t *testing.T, cluster *Cluster, root tree, s scenario) interactiveJob {
	command := cluster.NewCommand(ctx, append([]string{"run", "--name", jobName, "-n", "1"}, s.arguments...)...)
	s.configureCommand(command, root)
	stdin := Must(command.StdinPipe())(t)
	return interactiveJob{Must(StartProcess(command))(t), stdin}
}

func TestHomeDirectoryIsWritableAndSaved(t *testing.T) {
	t.Parallel()
	t.Run("shared", func(t *testing.T) { checkHomeDirectory(t, false) })
	t.Run("private", func(t *testing.T) { checkHomeDirectory(t, true) })
}

func checkHomeDirectory(t *testing.T, isPrivate bool) {
	environment, savedPath := []string{"HOME=$ROOT"}, "plots/level.txt"
	if isPrivate {
		environment, savedPath = append(environment, "GANG_UPLOAD_ROOTS=1"), "run/gang-home/rank-0/"+savedPath
	}
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, t.TempDir()}
	root.writeText("run/start.sh", `#!/bin/sh
set -e
mkdir -p ~/.cache ~/plots
echo cached >~/.cache/font; echo setting >~/.modelrc; echo temporary >/var/tmp/work
exec 9>~/plots/level.txt
echo before >&9; echo started
read -r line
echo "$line" >&9; cat ~/.cache/font /var/tmp/work
`)
	job := startInteractiveJob(ctx, t, cluster, root, scenario{arguments: []string{"./start.sh"}, environment: environment})
	MustSucceed(t, job.WaitForStdout(ctx, "started"))
	for _, operation := range []string{"migrate 0", "checkpoint", "restart"} {
		MustSucceed(t, runOperation(ctx, cluster, operation))
	}
	Must(io.WriteString(job.stdin, "after\n"))(t)
	result := Must(job.WaitForSuccess())(t)
	MustSucceed(t, CompareText(result.Stdout, "started\ncached\ntemporary\n"))
	MustSucceed(t, CompareText(string(Must(os.ReadFile(root.getPath(savedPath)))(t)), "before\nafter\n"))
	for text, isExpected := range map[string]bool{"/var/tmp/work": true, ".modelrc": true, "under gang-home/rank-0": isPrivate, ".cache": false} {
		if strings.Contains(result.Stderr, text) != isExpected {
			t.Errorf("standard error is %q; expected it to contain %q: %v", result.Stderr, text, isExpected)
		}
	}
}

func TestScratchFileMayExceedMemoryLimit(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, t.TempDir()}
	root.copyFile("run/model", mpitest.FindMPICH(t).Compile(t, "testdata/scratch.f90"))
	job := startInteractiveJob(ctx, t, cluster, root, scenario{arguments: []string{"--memory-per-rank", "96MiB", "./model"}})
	Must(io.WriteString(job.stdin, "1\n"))(t)
	MustSucceed(t, job.WaitForStdout(ctx, "sum 125000"))
	for _, operation := range []string{"checkpoint", "restart"} {
		MustSucceed(t, runOperation(ctx, cluster, operation))
	}
	Must(io.WriteString(job.stdin, "160\n"))(t)
	MustSucceed(t, job.stdin.Close())
	MustSucceed(t, CompareText(Must(job.WaitForSuccess())(t).Stdout, "sum 125000\nsum 20000000\n"))
	if entries := Must(os.ReadDir(root.getPath("run")))(t); len(entries) != 1 {
		t.Errorf("the output directory has %v, expected only the program", entries)
	}
}

func TestCoreFileLimitIsThatOfTheShell(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, t.TempDir()}
	root.writeText("run/crash.sh", "#!/bin/sh\nulimit -c\nkill -ABRT $$\n")
	job := startInteractiveJob(ctx, t, cluster, root, scenario{arguments: []string{"./crash.sh"}, shellSetup: "ulimit -c 100000"})
	if result := job.Wait(); result.ExitCode != 128+int(unix.SIGABRT) || result.Stdout != "100000\n" {
		t.Errorf("result is %+v, expected SIGABRT and a limit of 100000 blocks", result)
	}
	// Any other pattern names a path or a handler of the host.
	if string(Must(os.ReadFile("/proc/sys/kernel/core_pattern"))(t)) == "core\n" {
		names := Must(os.ReadDir(root.getPath("run")))(t)
		if contents, _ := os.ReadFile(root.getPath("run/" + names[0].Name())); !strings.HasPrefix(string(contents), "\x7fELF") {
			t.Errorf("the output directory has %v, expected a core file", names)
		}
	}
}

func TestSecondMPIProgramWorksOrNamesSteps(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	runTwice := func(mpi mpitest.Implementation) Result {
		root := tree{t, t.TempDir()}
		root.copyFile("model", mpi.Compile(t, "testdata/component.c"))
		return Must(cluster.Start(ctx, root.directory, "run", "-n", "6", "sh", "-c", "echo 1 | ./model; echo 2 | ./model; exit 0"))(t).Wait()
	}
	if result := runTwice(mpitest.FindMPICH(t)); result.ExitCode == 0 || !strings.Contains(result.Stderr, "--once") {
		t.Errorf("result under MPICH is %+v, expected a failure that names --once", result)
	}
	if result := runTwice(mpitest.FindOpenMPI(t)); result.ExitCode != 0 || strings.Count(result.Stdout, "step") != 2 {
		t.Errorf("result under Open MPI is %+v, expected one step of each program", result)
	}
}
