package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// createNextRelease copies gang with a change to its guest library, on which checkpoints depend most.
// The library's last byte belongs to its section headers, which the loader does not read.
func createNextRelease(t *testing.T) string {
	executable, library := testcluster.Must(os.ReadFile(testcluster.GetTestBinary(t)))(t), guest.GetLibraries().Preload
	offset := bytes.Index(executable, library)
	if offset < 0 {
		t.Fatal("the executable does not contain the guest library")
	}
	executable[offset+len(library)-1] ^= 1
	// Another process writes the file, because one that this process forks meanwhile would keep it busy.
	source, path := filepath.Join(t.TempDir(), "contents"), filepath.Join(t.TempDir(), "gang")
	testcluster.MustSucceed(t, os.WriteFile(source, executable, 0o755))
	runProgram(t, "cp", source, path)
	return path
}

// TestRollingUpgradeLosesNoWork follows the operator guide. It starts from $GANG_TEST_PREVIOUS_BINARY
// if that names an older release.
func TestRollingUpgradeLosesNoWork(t *testing.T) {
	t.Parallel()
	const managerCount, hostCount = 3, 4
	c := testcluster.New(t, testcluster.Options{Binary: os.Getenv("GANG_TEST_PREVIOUS_BINARY"), ManagerCount: managerCount, HostCount: hostCount, ReservedCPUCount: 1})
	program, nextRelease := newModel(t, 800), createNextRelease(t)
	ctx := newContext(t)
	program.submit(ctx, t, c, "suspended")
	testcluster.Must(c.Run(ctx, "suspend", "suspended"))(t)
	program.submit(ctx, t, c, "running")

	c.Binary = nextRelease
	upgradeNode := func(name string) {
		testcluster.MustSucceed(t, c.KillNode(ctx, name))
		testcluster.MustSucceed(t, c.Revive(ctx))
		if actual := testcluster.Must(os.Readlink(fmt.Sprintf("/proc/%d/exe", testcluster.Must(c.GetNodePID(name))(t))))(t); actual != nextRelease {
			t.Fatalf("%s runs %s, expected %s", name, actual, nextRelease)
		}
	}
	for index := range managerCount {
		upgradeNode(fmt.Sprint("manager-", index))
	}
	for index := range hostCount {
		host := fmt.Sprint("host-", index)
		testcluster.Must(c.Run(ctx, "drain", host))(t)
		upgradeNode(host)
		testcluster.Must(c.Run(ctx, "undrain", host))(t)
	}
	testcluster.Must(c.Run(ctx, "resume", "suspended"))(t)

	for _, name := range []string{"running", "suspended"} {
		program.finish(ctx, t, c, name)
		var status struct {
			LostSeconds map[string]float64 `json:"lost_seconds"`
		}
		testcluster.MustSucceed(t, json.Unmarshal([]byte(testcluster.Must(c.Run(ctx, "status", "--json", name))(t)), &status))
		if seconds, isKnown := status.LostSeconds["rollback"]; !isKnown || seconds != 0 {
			t.Errorf("job %s lost %v, expected no rollback", name, status.LostSeconds)
		}
	}
	for _, event := range testcluster.FilterEvents(testcluster.Must(c.ListEvents(ctx, ""))(t), "job_restarted") {
		expectSubstring(t, event.Message, "no work lost")
	}
}
