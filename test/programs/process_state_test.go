package programs

import (
	"testing"

	"github.com/gang-cluster/gang/internal/mpitest"
)

func TestSetUpCallsAreNotInterrupted(t *testing.T) {
	t.Parallel()
	newScenario(t, mpitest.FindMPICH(t), "set_up_calls.c").compareWithMpirun(t)
}
