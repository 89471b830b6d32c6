package vm

import (
	"slices"
	"sync"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// maxFootprintOverhead is a quarter of the least that a guest of footprint.c could gain.
const maxFootprintOverhead = 4 << 20

// loadPrecopy returns a restoration that has loaded a precopy.
func (r *rank) loadPrecopy() *Restoration {
	restoration, writer := r.prepareRestore(), sparsetest.NewWriter(r.image)
	snapshot, err := r.vm.Precopy(r.ctx, writer)
	check(r.t, err)
	r.accept(snapshot, writer)
	check(r.t, restoration.Load(r.ctx, imageWithFeed{r.image, snapshot}, nil))
	return restoration
}

// loadLastImage follows loadPrecopy, and leaves the VM frozen.
func (r *rank) loadLastImage(restoration *Restoration) {
	previous := r.image
	_, snapshot := r.freezeAndSaveWith((*Frozen).SnapshotForMigration)
	check(r.t, restoration.Load(r.ctx, imageWithFeed{r.image, snapshot}, listChanges(r.t, previous, r.image)))
}

func TestLoadTakesNoMoreMemoryThanTheSavedVM(t *testing.T) {
	t.Parallel()
	// Each runs the guest's first step, and loads its last image.
	loadMove := func(r *rank) *Restoration {
		restoration := r.loadPrecopy()
		r.runStep()
		r.loadLastImage(restoration)
		return restoration
	}
	operations := map[string]func(r *rank) *Restoration{
		"restart": func(r *rank) *Restoration {
			r.runStep()
			r.freezeAndSave()
			restoration := r.prepareRestore()
			check(r.t, restoration.Load(r.ctx, r.image, nil))
			return restoration
		},
		"move through images": loadMove,
		"move with a feed":    func(r *rank) *Restoration { r.vm.ForkBase(); return loadMove(r) },
	}
	for _, kind := range []string{"sparse", "sparse with advice", "freed blocks", "zeros"} {
		for name, load := range operations {
			t.Run(kind+"/"+name, func(t *testing.T) {
				r := launchRank(t, newConfig(t), compileGuest(t, "footprint.c"), kind)
				r.waitForStep()
				restoration := load(r)
				savedBytes := measureAnonymousBytes(t, r.vm.sandbox.GetInitPID())
				if loadedBytes := measureAnonymousBytes(t, restoration.vm.sandbox.GetInitPID()); loadedBytes > savedBytes+maxFootprintOverhead {
					t.Errorf("the loaded VM has %d anonymous bytes, expected about %d", loadedBytes, savedBytes)
				}
				r.vm.Kill()
				r.finishRestore(restoration)
				r.expectOutput("huge page mode 0\n")
			})
		}
	}
}

func TestLoadFreesThePagesOfOneProcessBeforeAnotherGrows(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "footprint.c"), "handover")
	r.waitForStep()
	restoration := r.loadPrecopy()
	r.runStep()
	previous := r.image
	r.freezeAndSave()
	var mu sync.Mutex
	var peakBytes uint64
	measurePeak := func(_ []byte, offset uint64) {
		mu.Lock()
		defer mu.Unlock()
		if offset >= sparse.GetRegion(firstProcessRegion).Offset {
			peakBytes = max(peakBytes, measureAnonymousBytes(t, restoration.vm.sandbox.GetInitPID()))
		}
	}
	check(t, restoration.Load(r.ctx, observedImage{r.image, measurePeak}, listChanges(t, previous, r.image)))
	if savedBytes := measureAnonymousBytes(t, r.vm.sandbox.GetInitPID()); peakBytes == 0 || peakBytes > savedBytes+maxFootprintOverhead {
		t.Errorf("the destination had up to %d anonymous bytes, expected about %d", peakBytes, savedBytes)
	}
	r.vm.Kill()
	r.finishRestore(restoration)
	r.expectOutput("huge page mode 0\n")
}

func TestHugePageAdviceFollowsUncountedChangesOfMappings(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"replaced advice", "moved advice"} {
		config := newConfig(t)
		config.CountFlagChanges = func() uint64 { return 0 }
		r := launchRank(t, config, compileGuest(t, "footprint.c"), kind)
		listAdvised := func() (advised []string) {
			mappings, err := procfs.ReadMappingsWithFlags(r.vm.pid)
			check(t, err)
			for _, mapping := range mappings {
				if mapping.Start == 1<<40 || mapping.Start == 2<<40 {
					advised = append(advised, slices.DeleteFunc(mapping.Flags, func(flag string) bool { return adviceByFlag[flag] == 0 })...)
				}
			}
			return advised
		}
		r.waitForStep()
		r.checkpoint()
		r.runStep()
		expected := listAdvised()
		r.restart()
		if actual := listAdvised(); !slices.Equal(actual, expected) {
			t.Errorf("%s: the restored mapping has the advice %v, expected %v", kind, actual, expected)
		}
	}
}
