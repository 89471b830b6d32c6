package step

import (
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/host/step/launcher"
	"github.com/gang-cluster/gang/internal/host/step/slots"
)

func TestStepEndsIfATaskSkipsMPIInit(t *testing.T) {
	for _, isExitFirst := range []bool{false, true} {
		o := outcome{step: &launcher.Step{Dialect: launcher.Slurm}, report: func(string) {}}
		events := []func(){o.addBarrier, func() { o.addExit(1, &taskExit{}) }}
		if isExitFirst {
			slices.Reverse(events)
		}
		if events[0](); o.isEnding {
			t.Errorf("with isExitFirst %v, the step ended after one event", isExitFirst)
		}
		if events[1](); !o.isEnding || o.exitCode != 1 {
			t.Errorf("with isExitFirst %v, the outcome is %+v, expected a failure", isExitFirst, o)
		}
	}
}

func TestLabelsStartEachLineOnce(t *testing.T) {
	var output strings.Builder
	stream := outputStream{destination: &output, label: "0: ", isLineBuffered: true}
	for _, text := range []string{"a", "b\nc", "\n\nd"} {
		if err := stream.write([]byte(text)); err != nil || !strings.HasSuffix("\n"+output.String(), "\n") {
			t.Fatalf("after %q the output is %q, %v, expected whole lines", text, output.String(), err)
		}
	}
	if err := stream.flush(); err != nil || output.String() != "0: ab\n0: c\n0: \n0: d" {
		t.Errorf("the output is %q, %v", output.String(), err)
	}
}

func TestTasksIgnoreAnotherNetworkAndAnotherRank(t *testing.T) {
	allocation := Allocation{Layout: slots.Layout{SlotCount: 6, SlotsPerNode: 2, CPUsPerSlot: 1}, NetworkSettings: []string{"OMPI_MCA_osc=sm"}}
	step := &launcher.Step{Programs: []launcher.Program{{TaskCount: 4, Environment: []string{
		"UCX_TLS=rc", "OMPI_COMM_WORLD_RANK=9", "GANG_TIMING_PAGE=/.gang/timing", "LD_PRELOAD=own.so:/.gang/lib/libgang.so", "OMP_NUM_THREADS=3",
	}}}}
	// The nodes have 2, 1 and 1 tasks, which the guest libraries cannot describe.
	spec := newPlacedStep(step, leaseReply{TaskSlots: []int{0, 1, 2, 4}}, allocation, nil).buildTaskSpecs(processAttributes{})[1]
	for _, expected := range []string{
		"UCX_TLS=tcp,self", "OMPI_MCA_osc=sm", "OMPI_COMM_WORLD_RANK=1", "GANG_TIMING_PAGE=/.gang/timing-1",
		"LD_PRELOAD=own.so:/.gang/lib/libgang.so", "OMP_NUM_THREADS=3", "MPI_LOCALNRANKS=1",
	} {
		if !slices.Contains(spec.Environment, expected) {
			t.Errorf("the environment lacks %s: %q", expected, spec.Environment)
		}
	}
}
