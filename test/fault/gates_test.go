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

// runToGate returns once the scenario's job has completed the steps before step.
func (c *cluster) runToGate(step int) {
	c.openGatesBefore(step)
	c.waitForStep(scenarioJob, step-1)
}
