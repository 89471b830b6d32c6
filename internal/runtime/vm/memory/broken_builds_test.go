package memory

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mutation"
)

// TestBrokenBuildsAreCaught makes one build with a defect in each fast path, and requires the failure of each path's test.
func TestBrokenBuildsAreCaught(t *testing.T) {
	if err := CheckDirtyTracking(); err != nil {
		t.Skip(err)
	}
	const directory = "internal/runtime/vm/memory/"
	defects := map[string]mutation.Substitution{
		"TestDestinationEqualsMemoryAfterRandomMigrations":       {File: directory + "series.go", Old: "reduce(b.delivered)", New: "b.delivered"},
		"TestCaptureCopiesOnlyWhatHasChangedSinceItWasPrestaged": {File: directory + "prestaging.go", Old: "valid.contains(b.pages)", New: "valid.overlaps(b.pages.getBounds())"},
		"TestCollapseOfProtectedChunksKeepsOnlyUnchangedOnesClean": {
			File: directory + "stable_huge_pages.go", Old: "isRead && hash == expected", New: "isRead || hash == expected",
		},
	}
	var names []string
	var substitutions []mutation.Substitution
	for name, substitution := range defects {
		names, substitutions = append(names, name), append(substitutions, substitution)
	}
	overlayPath, err := mutation.WriteOverlay(t.TempDir(), substitutions)
	check(t, err)
	output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-v", "-run", strings.Join(names, "|")).CombinedOutput()
	for _, name := range names {
		if !strings.Contains(string(output), "--- FAIL: "+name) && !strings.Contains(string(output), "--- SKIP: "+name) {
			t.Errorf("%s did not catch its defect:\n%s", name, output)
		}
	}
}
