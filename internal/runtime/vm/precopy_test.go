package vm

import "testing"

func TestMigrationSurvivesRemappingDuringPrecopy(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*rank, func()) bool{"migrate": (*rank).migrate, "move with a feed": (*rank).moveWithFeed} {
		t.Run(name, func(t *testing.T) {
			r := launchRank(t, newConfig(t), compileGuest(t, "remapping.c"))
			r.waitForStep()
			for range 40 {
				if !move(r, func() {}) {
					break
				}
			}
			r.expectOutput("done\n")
		})
	}
}
