package vm

import (
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// markAsForeign changes a byte of padding in the ELF header of the saved vDSO.
func markAsForeign(state *vmpb.State) { state.Vdso[15]++ }

func (r *rank) editState(edit func(*vmpb.State)) {
	r.t.Helper()
	state, err := readState(r.ctx, r.image)
	check(r.t, err)
	edit(state)
	writer := sparsetest.NewWriter(r.image)
	check(r.t, writeState(r.ctx, writer, state))
	r.image = writer.Finish()
}

func (r *rank) findVDSO() uint64 {
	r.t.Helper()
	mappings, err := procfs.ReadMappings(r.vm.GetPID())
	check(r.t, err)
	return mappings[slices.IndexFunc(mappings, func(mapping procfs.Mapping) bool { return mapping.Path == vdsoName })].Start
}

// The data pages of the saved vDSO become zeros, so its own code would return wrong times.
func TestClocksWorkUnderAnotherKernel(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "clocks.c"))
	r.waitForStep()
	for generation := range 12 {
		previous := r.findVDSO()
		r.freezeAndSave()
		r.vm.Kill()
		r.editState(markAsForeign)
		restoration := r.prepareRestore()
		check(t, restoration.Load(r.ctx, r.image, nil))
		r.finishRestore(restoration)
		if r.findVDSO() == previous {
			t.Fatalf("the vDSO of generation %d is still at %#x", generation, previous)
		}
		if generation%4 == 0 {
			r.migrate(func() {})
		}
		r.releaseStep()
		r.waitForStep()
	}
	r.expectOutput("done\n")
}

func TestFreeRangeIsNotBelowStack(t *testing.T) {
	mappings := []*vmpb.Mapping{
		{Start: 0x1000000, End: 0x1001000},
		{Start: 0x7000000, End: 0x7001000},
		{Start: 0x7002000, End: 0x7003000},
		{Start: 0x9000000, End: 0x9001000, Flags: []string{flagGrowsDown}},
		{Start: 0x9001000, End: 0x9003000},
		{Start: 0xa000000, End: 0xa001000},
	}
	if start, found := findFreeRange(mappings, 0x9001000, 0x8000); !found || start != 0x6ff8000 {
		t.Errorf("findFreeRange = %#x, %v, expected 0x6ff8000", start, found)
	}
}
