package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func expectFailure(ctx context.Context, t *testing.T, c *testcluster.Cluster, expectedMessage string, arguments ...string) {
	t.Helper()
	_, err := c.Run(ctx, arguments...)
	expectSubstring(t, fmt.Sprint(err), expectedMessage)
}

func TestRevocation(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{HostCount: 3, ReservedCPUCount: 2})
	ctx, program, directory := newContext(t), newModel(t, 100), t.TempDir()
	issueCredentials := func(fileName string) string {
		path := filepath.Join(directory, fileName)
		testcluster.Must(c.Run(ctx, "credentials", "issue", "ada", "--admin", "--uid", "0", "--gid", "0", "--output", path))(t)
		return path
	}
	leaked := issueCredentials("leaked.yaml")
	testcluster.Must(c.Run(ctx, "--config", leaked, "credentials", "renew"))(t)
	program.submit(ctx, t, c, "atlantic")
	follower := testcluster.Must(c.Start(ctx, "", "--config", leaked, "logs", "--follow", "atlantic"))(t)
	testcluster.MustSucceed(t, follower.WaitForStdout(ctx, "\n"))

	expectFailure(ctx, t, c, "their own credentials", "--config", leaked, "credentials", "revoke", "ada")
	testcluster.Must(c.Run(ctx, "credentials", "revoke", "ada"))(t)
	_, err := follower.WaitForSuccess()
	expectSubstring(t, fmt.Sprint(err), "user ada were revoked")
	replacement := issueCredentials("replacement.yaml")

	// The job leaves a revoked host, although its agent runs on.
	status := testcluster.Must(c.GetStatus(ctx, "atlantic"))(t)
	host := status.Ranks[0].Host
	testcluster.Must(c.Run(ctx, "credentials", "revoke", "--host", host))(t)
	testcluster.Must(c.WaitForRestart(ctx, "atlantic", status.Incarnation))(t)

	// Revocations outlast the leader, and do not affect the host's new credentials.
	testcluster.MustSucceed(t, c.KillNode(ctx, "manager-0"))
	testcluster.MustSucceed(t, c.KillNode(ctx, host))
	testcluster.MustSucceed(t, os.RemoveAll(filepath.Join(c.Directory, host, "credentials")))
	testcluster.MustSucceed(t, c.Revive(ctx))
	expectFailure(ctx, t, c, "user ada were revoked", "--config", leaked, "jobs")
	expectFailure(ctx, t, c, "user ada were revoked", "--config", leaked, "credentials", "renew")
	testcluster.Must(c.Run(ctx, "--config", replacement, "jobs"))(t)
	program.finish(ctx, t, c, "atlantic")
}

// TestAuthorityReplacement follows the operator guide. `gang up` issues the nodes' new credentials.
func TestAuthorityReplacement(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{ManagerCount: 3, HostCount: 2})
	ctx, program, oldConfigPath := newContext(t), newModel(t, 100), filepath.Join(t.TempDir(), "client.yaml")
	program.submit(ctx, t, c, "atlantic")
	testcluster.Must(c.Run(ctx, "suspend", "atlantic"))(t)
	testcluster.MustSucceed(t, c.Down())

	testcluster.MustSucceed(t, os.RemoveAll(filepath.Join(c.Directory, "authority")))
	testcluster.MustSucceed(t, os.Rename(c.GetConfigPath(), oldConfigPath))
	testcluster.MustSucceed(t, c.Revive(ctx))
	testcluster.Must(c.Run(ctx, "resume", "atlantic"))(t)
	program.finish(ctx, t, c, "atlantic")
	expectFailure(ctx, t, c, "unknown authority", "--config", oldConfigPath, "jobs")
}
