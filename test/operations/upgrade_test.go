package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/internal/testcluster"
)

// buildNextRelease builds gang with another guest library, which is what checkpoints depend on most.
func buildNextRelease(t *testing.T) string {
	directory := t.TempDir()
	original, changed := testcluster.Must(filepath.Abs(repositoryRoot+"/guest/lib/libgang.so"))(t), filepath.Join(directory, "libgang.so")
	testcluster.MustSucceed(t, os.WriteFile(changed, append(testcluster.Must(os.ReadFile(original))(t), "next release"...), 0o644))
	overlay, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "gang")
	testcluster.MustSucceed(t, os.WriteFile(overlay, testcluster.Must(json.Marshal(map[string]map[string]string{"Replace": {original: changed}}))(t), 0o644))
	runProgram(t, "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-buildvcs=false", "-overlay", overlay, "-o", binary, repositoryRoot+"/cmd/gang")
	return binary
}

// TestRollingUpgradeLosesNoWork follows the operator guide. $GANG_TEST_BINARY may name an older release.
func TestRollingUpgradeLosesNoWork(t *testing.T) {
	t.Parallel()
	const managerCount, hostCount = 3, 4
	c := testcluster.New(t, testcluster.Options{ManagerCount: managerCount, HostCount: hostCount, ReservedCPUCount: 1})
	program, nextRelease := newModel(t, 800), buildNextRelease(t)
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
