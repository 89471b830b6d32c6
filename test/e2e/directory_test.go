package e2e

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func generateText(seed byte, length int) string {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// measureStoredBytes returns the disk space of all hosts' stores.
func (f *fixture) measureStoredBytes() (byteCount int64) {
	stores, err := filepath.Glob(filepath.Join(f.Directory, "host-*", "store"))
	f.check(err)
	for _, store := range stores {
		// A file that is collected meanwhile does not count.
		_ = filepath.Walk(store, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		})
	}
	return byteCount
}

func (f *fixture) waitForStoredBytes(maxByteCount int64) {
	f.check(tc.WaitUntil(f.ctx, "the stores are small enough", func() (bool, error) { return f.measureStoredBytes() <= maxByteCount, nil }))
}

func TestJobsShareALargeInputAndChangeOnlyTheirOwnView(t *testing.T) {
	t.Parallel()
	const size = 24 << 20
	f, grid := newFixture(t, defaultOptions), generateText(1, size)
	runJob := func(name string, arguments ...string) (directory string) {
		directory = t.TempDir()
		f.check(os.WriteFile(filepath.Join(directory, "grid"), []byte(grid), 0o644))
		f.runIn(directory, append([]string{arguments[0], "-J", name}, arguments[1:]...)...)
		return directory
	}
	patched := runJob("patch", "run", "-n", "2", "sh", "-c", `[ $PMI_RANK = 0 ] || printf %100s x | dd of=grid bs=100 seek=50 conv=notrunc`)
	f.expectFile(filepath.Join(patched, "grid"), grid[:5000]+strings.Repeat(" ", 99)+"x"+grid[5100:])
	renamed := runJob("rename", "batch", "sh", "-c", "mv grid moved; tail -c 1000 moved >tail")
	f.expectFile(filepath.Join(renamed, "moved"), grid)
	f.expectFile(filepath.Join(renamed, "tail"), grid[size-1000:])
	chained := runJob("chain", "run", "--after", "patch", "sh", "-c", "head -c 5100 grid >head")
	f.expectFile(filepath.Join(chained, "head"), grid[:5000]+strings.Repeat(" ", 99)+"x")
	f.run("remove", "chain")
	f.waitForStoredBytes(3 * size)

	f.run("remove", "patch")
	preview := t.TempDir()
	f.run("fetch", "rename", preview)
	f.expectFile(filepath.Join(preview, "moved"), grid)
	f.run("remove", "rename")
	f.waitForStoredBytes(1 << 20)
}

func TestFilesOutliveTheHostThatWroteThem(t *testing.T) {
	t.Parallel()
	f, g := newFixture(t, defaultOptions), gates(t.TempDir())
	const script = `wait_for() { echo "before $1"; until [ -e "$0/$1" ]; do sleep 0.1; done; }
		seq $PMI_RANK 400000 >file.$PMI_RANK; wait_for append; seq 400001 500000 >>file.$PMI_RANK; wait_for compare
		for rank in 0 1 2 3; do seq $rank 500000 | cmp - file.$rank || exit 1; done`
	running := f.start(jobName, workload{rankCount: 4, command: []string{"sh", "-c", script, string(g)}}, "--mount", string(g))
	f.check(running.WaitForStdout(f.ctx, strings.Repeat("before append\n", 4)))
	f.run("checkpoint", jobName)
	g.open(t, "append")
	f.check(running.WaitForStdout(f.ctx, strings.Repeat("before compare\n", 4)))
	status := tc.Must(f.GetStatus(f.ctx, jobName))(t)
	source := ""
	for _, rank := range status.Ranks {
		if rank.Host != status.Coordinator {
			source = rank.Host
		}
	}
	for index, rank := range status.Ranks {
		if rank.Host == source {
			f.run("migrate", jobName, strconv.Itoa(index))
		}
	}
	f.check(f.KillNode(f.ctx, source))
	g.open(t, "compare")
	running.waitForOutput(t)
	if restarts := f.listEvents(jobName, "job_restarted"); len(restarts) > 0 {
		t.Errorf("the job restarted after the loss of %s, which its ranks had left: %v", source, restarts)
	}
	expected := tc.Must(exec.Command("seq", "3", "500000").Output())(t)
	f.expectFile(filepath.Join(running.directory, "file.3"), string(expected))
}
