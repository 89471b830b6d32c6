package programs

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

func TestFailuresNameTheirCause(t *testing.T) {
	t.Parallel()
	cluster, mpi := newCluster(t), mpitest.FindMPICH(t)
	library := mpi.Compile(t, "testdata/density.c", "-shared", "-fPIC", "-Wl,-soname,libdensity.so")
	unlinkedProgram := mpi.Compile(t, "testdata/component.c", "-DUSE_LIBRARY", library)
	for _, test := range []struct {
		name, script  string
		expectedTexts []string
	}{
		{"missing library", "exec ./model", []string{"libdensity.so: cannot open shared object file", "rank 0 exited with code 127"}},
		{"write outside the job directory", "echo 1 >../result", []string{"../result: Read-only file system", "rank 0 exited"}},
		{"state that cannot be saved", "exec 5</proc/self/ns/net; sleep 200", []string{"rank 0", "cannot checkpoint a file of type net:"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			root := tree{t, t.TempDir()}
			root.copyFile("run/model", unlinkedProgram)
			result := Must(cluster.Start(ctx, root.getPath("run"), "run", "-n", "1", "--checkpoint-interval", "5s", "sh", "-c", test.script))(t).Wait()
			for _, text := range test.expectedTexts {
				if result.ExitCode == 0 || !strings.Contains(result.Stderr, text) {
					t.Errorf("exit code is %d and standard error is %q, expected a failure with %q", result.ExitCode, result.Stderr, text)
				}
			}
		})
	}
}

func TestOpenMPI5WithoutGuestLibraryFails(t *testing.T) {
	t.Parallel()
	program := mpitest.FindOpenMPI5(t).Compile(t, "testdata/component.c")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, t.TempDir()}
	root.copyFile("model", program)
	cluster := newCluster(t)
	// With a rank count above 1, the library stays in LD_PRELOAD, and fails the job itself.
	for rankCount, expected := range map[string]string{"0": "libgang.so-in-LD_PRELOAD", "2": "PMI_FD"} {
		result := Must(cluster.Start(ctx, root.directory, "run", "-n", "2", "env", "GANG_RANK_COUNT="+rankCount, "env", "-u", "PMI_FD", "-u", "LD_PRELOAD", "./model"))(t).Wait()
		if result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
			t.Errorf("exit code is %d and standard error is %q, expected a failure with %q", result.ExitCode, result.Stderr, expected)
		}
	}
}

func TestMigrationIsRepeatedUntilStateCanBeSaved(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, t.TempDir()}
	root.copyFile("model", mpitest.FindMPICH(t).Compile(t, "testdata/netlink.c"))
	process := Must(cluster.Start(ctx, root.directory, "run", "--name", jobName, "-n", "1", "./model"))(t)
	MustSucceed(t, process.WaitForStdout(ctx, "started"))
	Must(cluster.WaitForEvent(ctx, jobName, gangpb.EventCheckpointCommitted, 0))(t)
	MustSucceed(t, process.Signal(syscall.SIGUSR1))
	MustSucceed(t, process.WaitForStdout(ctx, "opened"))
	_, err := cluster.Run(ctx, "migrate", jobName, "0")
	aborts := FilterEvents(Must(cluster.ListEvents(ctx, jobName))(t), gangpb.EventMigrationAborted)
	if err == nil || !strings.Contains(err.Error(), "netlink socket") || len(aborts) < 2 {
		t.Errorf("error is %v after %d attempts, expected several attempts and an error that names the netlink socket", err, len(aborts))
	}
	MustSucceed(t, process.Signal(syscall.SIGUSR1))
	MustSucceed(t, process.WaitForStdout(ctx, "closed"))
	MustSucceed(t, runOperation(ctx, cluster, "migrate 0"))
}

func TestRestartAfterTheUserReplacedFiles(t *testing.T) {
	t.Parallel()
	cluster, mpi := newCluster(t), mpitest.FindMPICH(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, t.TempDir()}
	root.copyFile("lib/libdensity.so", mpi.Compile(t, "testdata/density.c", "-shared", "-fPIC"))
	root.copyFile("run/model", mpi.Compile(t, "testdata/component.c", "-DUSE_LIBRARY", "-L"+root.getPath("lib"), "-ldensity", "-Wl,-rpath,"+root.getPath("lib")))
	command := cluster.NewCommand(ctx, "run", "--name", jobName, "-n", "2", "./model")
	command.Dir = root.getPath("run")
	stdin := Must(command.StdinPipe())(t)
	process := Must(StartProcess(command))(t)
	runStep := func(step string) {
		Must(stdin.Write([]byte(step + "\n")))(t)
		MustSucceed(t, process.WaitForStdout(ctx, "step "+step))
	}
	runStep("0")
	Must(cluster.Run(ctx, "checkpoint", jobName))(t)

	// The job has its own copy of the input directory.
	MustSucceed(t, os.Remove(root.getPath("run/model")))
	Must(cluster.Run(ctx, "restart", jobName))(t)
	runStep("1")

	// Its checkpoint has a copy of the mounted library.
	MustSucceed(t, os.Remove(root.getPath("lib/libdensity.so")))
	root.copyFile("lib/libdensity.so", mpi.Compile(t, "testdata/density.c", "-shared", "-fPIC", "-O0"))
	Must(cluster.Run(ctx, "restart", jobName))(t)
	runStep("2")

	// A migration's destination gets it from the source, and a later checkpoint inherits it.
	for _, operation := range []string{"migrate 0", "migrate 1", "checkpoint", "restart"} {
		MustSucceed(t, runOperation(ctx, cluster, operation))
	}
	runStep("3")
	MustSucceed(t, stdin.Close())
	Must(process.WaitForSuccess())(t)
}
