package rank_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

func TestAdviceGivenBetweenCheckpointsSurvivesRestart(t *testing.T) {
	c, ctx := testcluster.New(t, testcluster.Options{HostCount: 2}), t.Context()
	program := filepath.Join(t.TempDir(), "advise")
	if output, err := exec.CommandContext(ctx, "cc", "-o", program, "testdata/advise.c").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	job := testcluster.Must(c.Start(ctx, t.TempDir(), "run", "-n", "1", "--name", "advise", "--", program))(t)
	testcluster.MustSucceed(t, job.WaitForStdout(ctx, "mapped"))
	testcluster.Must(c.Run(ctx, "checkpoint", "advise"))(t)
	testcluster.MustSucceed(t, job.Signal(syscall.SIGUSR1))
	testcluster.MustSucceed(t, job.WaitForStdout(ctx, "advised"))
	testcluster.Must(c.Run(ctx, "checkpoint", "advise"))(t)
	testcluster.Must(c.Run(ctx, "restart", "advise"))(t)
	testcluster.Must(c.WaitForRestart(ctx, "advise", 1))(t)
	testcluster.MustSucceed(t, job.Signal(syscall.SIGUSR1))
	testcluster.Must(job.WaitForSuccess())(t)
}
