package vm

import "testing"

func TestMigrationSurvivesRemappingDuringPrecopy(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "remapping.c"))
	r.waitForStep()
	for range 40 {
		if !r.migrate(func() {}) {
			break
		}
	}
	r.expectOutput("done\n")
}
