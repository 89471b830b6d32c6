package programs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

// The reference has nodes too, so the sums must be equal to the last bit.
func TestRanksInOneVMFormANode(t *testing.T) {
	forEachMPI(t, "mpich mpich5 openmpi openmpi5", func(t *testing.T, mpi mpitest.Implementation) {
		s := newScenario(t, mpi, "nodes.c", "-lm")
		s.ranksPerVM, s.arguments = 3, strings.Fields("-n 2 ./model : -n 3 ./model")
		s.compareWithMpirun(t)
	})
}

func TestCommunicationWithinAndBetweenVMs(t *testing.T) {
	forEachMPI(t, "mpich", func(t *testing.T, mpi mpitest.Implementation) {
		s := newScenario(t, mpi, "communication.c", "-pthread")
		s.ranksPerVM = 2
		s.compareWithMpirun(t)
	})
}

func TestEachRankOfAVMEndsByItself(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	for _, test := range []struct {
		name, script     string
		expectedExitCode int
		expectedText     string
	}{
		{"exit code", "exit 7", 7, "rank 4 exited with code 7"},
		{"signal", "kill -SEGV $$", 139, "rank 4 was killed by signal 11"},
		{"memory limit", "head -c 200M /dev/zero | tail", 137, "rank 4 exited with code 137: it exceeded its memory limit of 64 MiB"},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			script := fmt.Sprintf(`if [ $PMI_RANK = 4 ]; then %s; else sleep 1000; fi`, test.script)
			arguments := append(strings.Fields("run -n 6 -ppn 3 --memory-per-rank 64MiB sh -c"), script)
			result := Must(cluster.Start(ctx, t.TempDir(), arguments...))(t).Wait()
			if result.ExitCode != test.expectedExitCode || !strings.Contains(result.Stderr, test.expectedText) {
				t.Errorf("exit code is %d and standard error is %q, expected %d and %q", result.ExitCode, result.Stderr, test.expectedExitCode, test.expectedText)
			}
		})
	}
}

func TestVMThatExceedsEveryHostIsRefused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	result := Must(newCluster(t).Start(ctx, t.TempDir(), strings.Fields("run -n 10 --ranks-per-vm 5 true")...))(t).Wait()
	const expected = "placeable ranks: 0 of 10, in VMs that each need 5 CPUs on one host"
	if result.ExitCode != 3 || !strings.Contains(result.Stderr, expected) {
		t.Errorf("exit code is %d and standard error is %q, expected 3 and %q", result.ExitCode, result.Stderr, expected)
	}
}

// Rank 1 exits at once, and the others when they get SIGUSR1.
const signalScript = `trap 'echo signaled; exit 0' USR1
echo "local rank $MPI_LOCALRANKID of $MPI_LOCALNRANKS on $(hostname)"
[ $PMI_RANK = 1 ] && exit
while :; do sleep 0.05; done 2>/dev/null`

func TestRanksOfAVMKeepTheirIdentities(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	arguments := append(strings.Fields("run --name model -n 4 --ntasks-per-node 3 --label sh -c"), signalScript)
	job := Must(cluster.Start(ctx, t.TempDir(), arguments...))(t)
	for rank := range 4 {
		MustSucceed(t, job.WaitForStdout(ctx, fmt.Sprintf("[%d] local", rank)))
	}
	before := Must(cluster.WaitForState(ctx, jobName, "running"))(t).Ranks
	MustSucceed(t, runOperation(ctx, cluster, "migrate 2"))
	after := Must(cluster.GetStatus(ctx, jobName))(t).Ranks
	if len(after) != 4 || after[0].Host == before[0].Host || after[1].Host != after[0].Host || after[2].Host != after[0].Host || after[3] != before[3] {
		t.Fatalf("the ranks are %v after a move of rank 2 from %v, expected ranks 0 to 2 together on another host", after, before)
	}
	for _, rank := range []int{0, 2} {
		environment := Must(os.ReadFile(filepath.Join("/proc", fmt.Sprint(after[rank].PID), "environ")))(t)
		if expected := fmt.Sprintf("PMI_RANK=%d\x00", rank); !strings.Contains(string(environment), expected) {
			t.Errorf("the environment of the process of rank %d lacks %q", rank, expected)
		}
	}
	for _, operation := range []string{"suspend", "resume"} {
		MustSucceed(t, runOperation(ctx, cluster, operation))
	}
	status := Must(cluster.WaitForState(ctx, jobName, "running"))(t)
	MustSucceed(t, unix.Kill(status.Ranks[2].PID, syscall.SIGKILL))
	Must(cluster.WaitForRestart(ctx, jobName, status.Incarnation))(t)
	MustSucceed(t, runOperation(ctx, cluster, "signal USR1"))
	lines := slices.Sorted(strings.Lines(Must(job.WaitForSuccess())(t).Stdout))
	MustSucceed(t, CompareText(strings.Join(lines, ""), `[0] local rank 0 of 3 on rank-0
[0] signaled
[1] local rank 1 of 3 on rank-0
[2] local rank 2 of 3 on rank-0
[2] signaled
[3] local rank 0 of 1 on rank-3
[3] signaled
`))
}
