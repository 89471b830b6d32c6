package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const smallDiskBytes = 200 << 20

// mountSmallDisks returns a data directory in which each host has a file system of its own.
func mountSmallDisks(t *testing.T, hostCount int) string {
	if os.Geteuid() != 0 {
		t.Skip("mounting a tmpfs needs root")
	}
	directory := t.TempDir()
	for index := range hostCount {
		path := filepath.Join(directory, fmt.Sprintf("host-%d", index))
		tc.MustSucceed(t, errors.Join(os.Mkdir(path, 0o700), unix.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%d", smallDiskBytes))))
		t.Cleanup(func() { tc.MustSucceed(t, unix.Unmount(path, unix.MNT_DETACH)) })
	}
	return directory
}

// keepDiskFull takes the free space of a small disk, also what the agent frees, until done reports true.
func (f *fixture) keepDiskFull(directory string, isDone func() (bool, error)) {
	filler := tc.Must(os.Create(filepath.Join(directory, "filler")))(f.t)
	defer filler.Close()
	block := make([]byte, 1<<20)
	f.check(tc.WaitUntil(f.ctx, "the job copes with the full disk", func() (bool, error) {
		for {
			if _, err := filler.Write(block); errors.Is(err, unix.ENOSPC) {
				return isDone()
			} else if err != nil {
				return false, err
			}
		}
	}))
}

func TestJobLeavesAFullDisk(t *testing.T) {
	t.Parallel()
	// Each rank writes until the gate opens, and then prints whether its file has every line once.
	const script = `count=0; until [ -e "$0/exit" ]; do seq 2000 >> history$PMI_RANK; count=$((count + 1)); echo step >&2; sleep 0.05; done
		[ "$(wc -l < history$PMI_RANK)" = $((count * 2000)) ] && echo complete`
	for role, maxRestartCount := range map[string]int{"coordinator": 1, "rank": 1, "replica": 0} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			options := tc.Options{HostCount: 5, HostCPUCount: 2, ReservedCPUCount: 1, ReservedMemory: "2GiB", CPUs: <-cpuSets}
			t.Cleanup(func() { cpuSets <- options.CPUs })
			options.Directory = mountSmallDisks(t, options.HostCount)
			f, g := &fixture{Cluster: tc.New(t, options), t: t, ctx: t.Context()}, gates(t.TempDir())
			w := workload{rankCount: 2, command: []string{"sh", "-c", script, string(g)}}
			job := f.start(jobName, w, "--mount", string(g), "--checkpoint-interval", "2s", "--mitigation", "off")
			before := tc.Must(f.WaitForStatus(f.ctx, jobName, func(status tc.Status) bool { return status.Checkpoint != nil }))(t)
			full := before.Checkpoint.Hosts[slices.IndexFunc(before.Checkpoint.Hosts, func(host string) bool { return getRole(before, host) == role })]

			f.keepDiskFull(filepath.Join(options.Directory, full), func() (bool, error) {
				status, err := f.GetStatus(f.ctx, jobName)
				return err != nil || status.HasEnded() || getRole(status, full) == "none", err
			})
			g.open(t, "exit")
			f.check(tc.CompareText(job.waitForOutput(t), strings.Repeat("complete\n", w.rankCount)))
			restarts := f.listEvents(jobName, gangpb.EventJobRestarted)
			if len(restarts) > maxRestartCount || len(restarts) > 0 && (restarts[0].Labels["cause"] != "disk_full" || restarts[0].Labels["cause_host"] != full) {
				t.Errorf("restarts are %v, expected at most %d, for the disk of %s", restarts, maxRestartCount, full)
			}
		})
	}
}

// getRole returns what host does for a job that has a checkpoint.
func getRole(status tc.Status, host string) string {
	switch {
	case host == status.Coordinator:
		return "coordinator"
	case slices.ContainsFunc(status.Ranks, func(rank tc.Rank) bool { return rank.Host == host }):
		return "rank"
	case slices.Contains(status.Checkpoint.Hosts, host):
		return "replica"
	default:
		return "none"
	}
}
