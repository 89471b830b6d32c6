package fault

import (
	"os"
	"path/filepath"
	"strconv"
)

// gateInterval is GATE_INTERVAL of testdata/stepper.c.
const gateInterval = 10

// addGates stops the scenario's job in each gateInterval-th step from firstClosedStep on, with messages in flight, until
// the test opens that gate. However slow the test is, the job is then at a known step, and has not ended.
func (c *cluster) addGates(firstClosedStep int) {
	c.shapes[0].GateDirectory = filepath.Join(c.directory, "gates")
	requireSuccess(c.t, os.Mkdir(c.shapes[0].GateDirectory, 0o755))
	c.openGatesBefore(firstClosedStep)
}

func (c *cluster) openGatesBefore(step int) {
	for gate := gateInterval; gate < step; gate += gateInterval {
		requireSuccess(c.t, os.WriteFile(filepath.Join(c.shapes[0].GateDirectory, strconv.Itoa(gate)), nil, 0o644))
	}
}

// closeGates stops the job at its next gate, also after a rollback.
func (c *cluster) closeGates() {
	paths, err := filepath.Glob(filepath.Join(c.shapes[0].GateDirectory, "*"))
	requireSuccess(c.t, err)
	for _, path := range paths {
		requireSuccess(c.t, os.Remove(path))
	}
}

// hasCompletedStep reports whether every rank of the scenario's job has completed step.
func (c *cluster) hasCompletedStep(step int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for rank := range c.shapes[0].RankCount {
		if c.firstJobSteps[rank] < step {
			return false
		}
	}
	return true
}

// runToGate returns once every rank of the scenario's job has completed the steps before step.
func (c *cluster) runToGate(step int) {
	c.openGatesBefore(step)
	requireSuccess(c.t, waitUntil("the gate of step "+strconv.Itoa(step), func() bool { return c.hasCompletedStep(step - 1) }))
}
