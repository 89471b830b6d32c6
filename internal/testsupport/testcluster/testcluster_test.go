package testcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestMain(m *testing.M) { os.Exit(RunTests(m)) }

func TestKilledHostIsReportedAndRevived(t *testing.T) {
	c, ctx := New(t, Options{HostCount: 2}), t.Context()
	oldPID := Must(c.ListHosts(ctx))(t)[1].AgentPID
	MustSucceed(t, c.KillNode(ctx, "host-1"))
	if event := Must(c.WaitForEvent(ctx, "", gangpb.EventHostFailed, 0))(t); event.Host != "host-1" {
		t.Errorf("failed host is %q, expected host-1", event.Host)
	}
	MustSucceed(t, c.Revive(ctx))
	if host := Must(c.ListHosts(ctx))(t)[1]; host.State != "ready" || host.AgentPID == oldPID {
		t.Errorf("revived host is %+v, expected it ready with a process other than %d", host, oldPID)
	}
}

func TestCompareDirectoriesNamesEachDifference(t *testing.T) {
	actual, expected := t.TempDir(), t.TempDir()
	for path, contents := range map[string]string{
		filepath.Join(actual, "same"): "1", filepath.Join(expected, "same"): "1",
		filepath.Join(actual, "changed"): "1", filepath.Join(expected, "changed"): "2",
		filepath.Join(actual, "extra"): "", filepath.Join(expected, "missing"): "",
	} {
		MustSucceed(t, os.WriteFile(path, []byte(contents), 0o600))
	}
	MustSucceed(t, CompareDirectories(actual, actual))
	err := CompareDirectories(actual, expected)
	if err == nil {
		t.Fatal("no difference found")
	}
	for name, isReported := range map[string]bool{"same": false, "changed": true, "extra": true, "missing": true} {
		if strings.Contains(err.Error(), name+" is ") != isReported {
			t.Errorf("%s is reported: %t, expected %t: %v", name, !isReported, isReported, err)
		}
	}
}

func TestCompareTextFindsTruncation(t *testing.T) {
	MustSucceed(t, CompareText("a\nb\n", "a\nb\n"))
	if err := CompareText("a\n", "a\nb\n"); err == nil || !strings.HasPrefix(err.Error(), "line 2 ") {
		t.Errorf("error is %v, expected one that names line 2", err)
	}
}
