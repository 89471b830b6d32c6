// Package compatibility tests that what users stored with each release opens whole in this one.
//
// A VM image holds a processor's state and its libraries, so it cannot be a committed fixture. The
// tests build each release from the repository's history, and let it write the data.
package compatibility

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const testTimeout = 5 * time.Minute

// releasedCommits lists every release whose formats must open.
var releasedCommits = []string{"31b3b2c", "2bbe24b", "b55ae3e", "2566f39d"}

func TestMain(m *testing.M) { os.Exit(tc.RunTests(m)) }

func runCommand(ctx context.Context, t *testing.T, directory string, words ...string) string {
	t.Helper()
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir, command.Env = directory, append(os.Environ(), "CGO_ENABLED=0")
	return tc.Must(tc.Must(tc.StartProcess(command))(t).WaitForSuccess())(t).Stdout
}

// buildRelease returns the gang executable of commit, which it builds at the first call. It is not safe for concurrent use.
func buildRelease(ctx context.Context, t *testing.T, commit string) string {
	t.Helper()
	binaryPath := filepath.Join(tc.GetSharedDirectory(), commit, "gang")
	if _, err := os.Stat(binaryPath); err == nil {
		return binaryPath
	}
	if err := exec.CommandContext(ctx, "git", "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("the git history lacks commit %s: %v", commit, err)
	}
	directory := t.TempDir()
	runCommand(ctx, t, "../..", "git", "archive", "--output", filepath.Join(directory, "source.tar"), commit)
	runCommand(ctx, t, directory, "tar", "--extract", "--file", "source.tar")
	runCommand(ctx, t, directory, "go", "build", "-trimpath", "-buildvcs=false", "-o", binaryPath, "./cmd/gang")
	return binaryPath
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("-short skips tests that start a cluster")
	}
}

// upgradeScenario stores data on c, which runs a release, calls upgradeCluster, and checks the data.
type upgradeScenario func(ctx context.Context, t *testing.T, c *tc.Cluster, upgradeCluster func())

// runUpgrades runs scenario twice for each of commits: the new manager starts from the release's records, or from its backup.
func runUpgrades(t *testing.T, commits []string, scenario upgradeScenario) {
	for _, commit := range commits {
		binary := buildRelease(t.Context(), t, commit)
		for _, source := range []string{"records", "backup"} {
			t.Run(commit+"/"+source, func(t *testing.T) {
				t.Parallel()
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				c := tc.New(t, tc.Options{Binary: binary, HostCount: 3, ReservedCPUCount: 1})
				scenario(ctx, t, c, func() {
					backupPath := filepath.Join(t.TempDir(), "gang.backup")
					tc.Must(c.Run(ctx, "backup", backupPath))(t)
					tc.MustSucceed(t, c.Down())
					c.Binary = tc.GetTestBinary(t)
					if source == "backup" {
						restoreManager(ctx, t, c, backupPath)
					}
					tc.MustSucceed(t, c.Revive(ctx))
				})
			})
		}
	}
}

func restoreManager(ctx context.Context, t *testing.T, c *tc.Cluster, backupPath string) {
	managerDirectory, authorityDirectory := filepath.Join(c.Directory, "manager-0"), filepath.Join(c.Directory, "authority")
	tc.MustSucceed(t, os.RemoveAll(managerDirectory))
	tc.MustSucceed(t, os.RemoveAll(authorityDirectory))
	tc.Must(c.Run(ctx, "restore", backupPath, "--data-dir", managerDirectory, "--authority-dir", authorityDirectory))(t)
}
