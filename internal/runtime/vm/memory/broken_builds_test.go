package memory

import (
	"bytes"
	"os/exec"
	"regexp"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mutation"
)

// wrongPagePattern matches the failure of fixture.verify.
var wrongPagePattern = regexp.MustCompile(`page 0x[0-9a-f]+ of mapping .* starts with`)

// TestBrokenBuildsAreCaught makes a build for the defect of each fast path, and requires that the path's test finds a wrong page.
func TestBrokenBuildsAreCaught(t *testing.T) {
	if err := CheckDirtyTracking(); err != nil {
		t.Skip(err)
	}
	const directory = "internal/runtime/vm/memory/"
	for name, defect := range map[string]mutation.Substitution{
		"TestBlackoutReadsADeliveredPageThatWasWrittenAndProtectedAgain": {File: directory + "series.go", Old: "reduce(b.delivered)", New: "b.delivered"},
		"TestCaptureCopiesOnlyWhatHasChangedSinceItWasPrestaged":         {File: directory + "prestaging.go", Old: "valid.contains(b.pages)", New: "valid.overlaps(b.pages.getBounds())"},
		"TestCollapseOfProtectedChunksKeepsOnlyUnchangedOnesClean": {
			File: directory + "stable_huge_pages.go", Old: "isRead && hash == expected", New: "isRead || hash == expected",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlayPath, err := mutation.WriteOverlay(t.TempDir(), []mutation.Substitution{defect})
			check(t, err)
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-v", "-run", "^"+name+"$").CombinedOutput()
			if bytes.Contains(output, []byte("--- SKIP: "+name)) {
				t.Skipf("the machine cannot run the test:\n%s", output)
			}
			if !wrongPagePattern.Match(output) {
				t.Errorf("the test found no wrong page:\n%s", output)
			}
		})
	}
}
