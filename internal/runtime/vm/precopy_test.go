package vm

import "testing"

func TestMigrationSurvivesRemappingDuringPrecopy(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "remapping.c"))
	r.waitForStep()
	for index := range 40 {
		if move := []func(func()) bool{r.migrate, r.moveWithFeed}[index%2]; !move(func() {}) {
			break
		}
	}
	r.expectOutput("done\n")
}
