package launch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestBatchFilesSurviveTheirHost(t *testing.T) {
	t.Parallel()
	f, directory := fixture{testcluster.New(t, testcluster.Options{HostCount: 3})}, t.TempDir()
	for name, contents := range map[string]string{"report.sh": "#!/bin/sh\nsort depths > sorted; rm stale; echo sorted\n", "depths": "9\n3\n", "stale": ""} {
		testcluster.MustSucceed(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o755))
	}
	testcluster.Must(f.start(t, directory, "batch", "--detach", "--name", "report", "--host", "host-1", "./report.sh").WaitForSuccess())(t)
	testcluster.Must(f.WaitForState(t.Context(), "report", "succeeded"))(t)
	testcluster.MustSucceed(t, f.KillNode(t.Context(), "host-1"))
	if log := testcluster.Must(f.Run(t.Context(), "logs", "report"))(t); log != "sorted\n" {
		t.Errorf("the log is %q, expected the line sorted", log)
	}
	testcluster.Must(f.Run(t.Context(), "wait", "report"))(t)
	expectFile(t, directory, "sorted", "3\n9\n")
	if _, err := os.Stat(filepath.Join(directory, "stale")); err == nil {
		t.Error("the file that the job removed still exists")
	}
}

func TestBatchJobOnOneHostKeepsItsFilesAtTheTimeLimit(t *testing.T) {
	t.Parallel()
	f, directory := fixture{testcluster.New(t, testcluster.Options{HostCount: 1})}, t.TempDir()
	script := `trap 'echo partial > result; exit' TERM; sleep 600 & wait`
	if result := f.start(t, directory, "batch", "--time-limit", "5s", "--", "sh", "-c", script).Wait(); result.ExitCode != 124 {
		t.Errorf("the result is %+v, expected exit code 124", result)
	}
	expectFile(t, directory, "result", "partial\n")
}

func TestNoJobFillsAHostsDisk(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("small disks need root")
	}
	t.Parallel()
	root := filepath.Join(t.TempDir(), "cluster")
	for _, host := range []string{"host-0", "host-1"} {
		path := filepath.Join(root, host)
		testcluster.MustSucceed(t, os.MkdirAll(path, 0o700))
		testcluster.MustSucceed(t, unix.Mount("tmpfs", path, "tmpfs", 0, "size=256m"))
		t.Cleanup(func() { _ = unix.Unmount(path, unix.MNT_DETACH) })
	}
	f, directory := fixture{testcluster.New(t, testcluster.Options{HostCount: 2, ReservedCPUCount: 4, Directory: root})}, t.TempDir()
	gate := t.TempDir()
	script := `echo started; until [ -e $0/open ]; do seq 1000 >> history; echo step; sleep 0.02; done; echo complete > result`
	model := f.start(t, directory, "run", "--name", "model", "--checkpoint-interval", "2s", "--mount", gate, "--", "sh", "-c", script, gate)
	testcluster.MustSucceed(t, model.WaitForStdout(t.Context(), "started"))
	host := testcluster.Must(f.GetHostOfRank(t.Context(), "model", 0))(t).Name
	for _, flood := range []string{"base64 /dev/urandom", "cat /dev/urandom > flood"} {
		for _, command := range [][]string{{"batch", "--host", host}, {"run"}} {
			arguments := append(command, "--detach", "--name", "flood", "--", "sh", "-c", flood)
			id := strings.TrimSpace(testcluster.Must(f.start(t, t.TempDir(), arguments...).WaitForSuccess())(t).Stdout)
			status := testcluster.Must(f.WaitForStatus(t.Context(), id, func(s testcluster.Status) bool { return s.State == "failed" || s.Incarnation > 1 }))(t)
			if events := testcluster.Must(f.Run(t.Context(), "events", "--job", id))(t); !strings.Contains(events, "are needed to save it and for other jobs") {
				t.Errorf("%v is %s with the events:\n%sexpected the disk limit as the cause", arguments, status.State, events)
			}
			_, _ = f.Run(t.Context(), "cancel", id) // It fails if the job has ended.
			testcluster.Must(f.WaitForStatus(t.Context(), id, func(s testcluster.Status) bool { return s.State == "failed" || s.State == "canceled" }))(t)
			testcluster.Must(f.Run(t.Context(), "remove", id))(t)
		}
	}
	testcluster.MustSucceed(t, os.WriteFile(filepath.Join(gate, "open"), nil, 0o644))
	testcluster.Must(model.WaitForSuccess())(t)
	expectFile(t, directory, "result", "complete\n")
	if status := testcluster.Must(f.GetStatus(t.Context(), "model"))(t); status.Incarnation != 1 {
		t.Errorf("the model ended in incarnation %d, expected 1", status.Incarnation)
	}
}
