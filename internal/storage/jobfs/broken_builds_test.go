package jobfs

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mutation"
)

var runsBrokenBuilds = flag.Bool("broken-builds", false, "compile each defect of TestBrokenFastPathsAreCaught, and run its test")

func TestBrokenFastPathsAreCaught(t *testing.T) {
	if *runsBrokenBuilds && os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	const directory = "internal/storage/jobfs/"
	for _, defect := range []struct {
		name, testName string
		substitution   mutation.Substitution
	}{
		{"a delegation outlasts an arrival", "TestDelegatedLiveDirectoryShowsArrivalsAndKeepsSharedLogs",
			mutation.Substitution{File: directory + "server_base.go", Old: "endDelegation(directory)\nlastInode", New: "lastInode"}},
		{"a snapshot frees later writes", "TestWriteDuringASaveOutlastsIt",
			mutation.Substitution{File: directory + "fsvolume/snapshot.go", Old: "frozen.replaceLayers(s.generation,", New: "frozen.replaceLayers(s.generation+1,"}},
		{"a batch is not synced", "TestOutputIsDurableBeforeItIsReported",
			mutation.Substitution{File: directory + "transfer/apply_sync.go", Old: "syncs.Go(func() error { return syncAndClose(file) })", New: "syncs.Go(file.Close)"}},
	} {
		t.Run(defect.name, func(t *testing.T) {
			overlayPath := Must(mutation.WriteOverlay(t.TempDir(), []mutation.Substitution{defect.substitution}))
			if !*runsBrokenBuilds {
				return
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlayPath, "-run", defect.testName+"$").CombinedOutput()
			if !bytes.Contains(output, []byte("--- FAIL: "+defect.testName)) {
				t.Errorf("%s does not fail:\n%s", defect.testName, output)
			}
		})
	}
}
