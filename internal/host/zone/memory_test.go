package zone

import (
	"fmt"
	"testing"
)

func TestCommodityZoneLeavesStagingAndSystemMemory(t *testing.T) {
	const gibibyte = 1 << 30
	config := Config{ReservedMemoryBytes: 64 * gibibyte, StagingMemoryBytes: 32 * gibibyte}
	for machineBytes, expected := range map[uint64]uint64{128 * gibibyte: 28 * gibibyte, 96 * gibibyte: minCommodityBytes} {
		if actual := computeCommodityBytes(config, machineBytes); actual != expected {
			t.Errorf("commodity zone has %d of %d bytes, expected %d", actual, machineBytes, expected)
		}
	}
}

func TestBatchJobsAreKilledFirstWhenTheMachineIsOutOfMemory(t *testing.T) {
	group, err := mustOpen(t, newConfig(t), nil).NewBatchGroup("job")
	if err != nil {
		t.Fatal(err)
	}
	command := startScript(t, "sleep 600", group.Attach)
	if actual := readSetting(fmt.Sprintf("/proc/%d/oom_score_adj", command.Process.Pid)); actual != "1000" {
		t.Errorf("oom_score_adj is %q, expected 1000", actual)
	}
}
