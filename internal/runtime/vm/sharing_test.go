package vm

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

const (
	sharedTableSize = 24 << 20 // TABLE_SIZE in sharing.c
	// maxSharingOverhead covers the rest of the processes' memory.
	maxSharingOverhead = 6 << 20
)

// measureAnonymousBytes returns the anonymous memory of the descendants of pid, with each shared page counted once.
func measureAnonymousBytes(t *testing.T, pid int) (total uint64) {
	children, err := procfs.ListChildren(pid)
	check(t, err)
	for _, child := range children {
		summary, err := procfs.ReadFile(child, "smaps_rollup")
		check(t, err)
		_, field, _ := strings.Cut(summary, "Pss_Anon:")
		var kibibytes uint64
		_, err = fmt.Sscan(field, &kibibytes)
		check(t, err)
		total += kibibytes<<10 + measureAnonymousBytes(t, child)
	}
	return total
}

func TestForkedProcessesKeepSharingPages(t *testing.T) {
	for layout, versionCount := range map[string]uint64{
		"workers": 1, "rewritten": 3, "unmapped": 1, "cousins": 2, "orphans": 2, "file": 1, "huge": 1, "inaccessible": 1,
	} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			r := launchRank(t, newConfig(t), compileGuest(t, "sharing.c"), layout)
			advance := func() { r.releaseStep(); r.waitForStep() }
			r.waitForStep()
			limit := versionCount*sharedTableSize + maxSharingOverhead
			for _, operation := range []struct {
				name string
				run  func() bool
			}{
				{"a migration during which it forks", func() bool { return r.migrate(advance) }},
				{"a checkpoint", r.checkpoint},
				{"a migration", func() bool { return r.migrate(advance) }},
				{"a restart", r.restart},
				{"a second checkpoint", r.checkpoint},
				{"a second restart", r.restart},
			} {
				if !operation.run() {
					t.Fatalf("the guest exited before %s", operation.name)
				}
				advance()
				if actual := measureAnonymousBytes(t, r.vm.sandbox.GetInitPID()); actual > limit {
					t.Fatalf("the guest has %d MiB after %s, expected at most %d", actual>>20, operation.name, limit>>20)
				}
				stored, err := r.image.ListExtents(r.ctx, spanRegions(firstProcessRegion, firstFileRegion))
				check(t, err)
				if actual := countExtentBytes(stored); actual > limit {
					t.Fatalf("the image has %d MiB after %s, expected at most %d", actual>>20, operation.name, limit>>20)
				}
			}
			r.expectOutput("done\n")
		})
	}
}

func TestMigrationKeepsPrecopiedSharedPages(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "sharing.c"), "rewritten")
	r.waitForStep()
	r.releaseStep()
	r.waitForStep()
	restoration, writer := r.prepareRestore(), sparsetest.NewWriter(nil)
	snapshot, err := r.vm.Precopy(r.ctx, writer)
	check(t, err)
	r.accept(snapshot, writer)
	check(t, restoration.Load(r.ctx, r.image, nil))
	const limit = 3*sharedTableSize + maxSharingOverhead
	for side, vm := range map[string]*VM{"source": r.vm, "destination": restoration.vm} {
		if actual := measureAnonymousBytes(t, vm.sandbox.GetInitPID()); actual > limit {
			t.Errorf("the %s has %d MiB after a precopy, expected at most %d", side, actual>>20, limit>>20)
		}
	}
	previous, worker := r.image, restoration.restorers[1]
	r.freezeAndSave()
	check(t, restoration.Load(r.ctx, r.image, listChanges(t, previous, r.image)))
	if restoration.restorers[1] != worker {
		t.Error("the final load created the workers again")
	}
}

func TestTemplatesCoverMappingsOfTheSameMemory(t *testing.T) {
	mappings := []*vmpb.Mapping{
		{Start: 0x1000, End: 0x5000},
		{Start: 0x2000, End: 0x8000, Protection: unix.PROT_READ, Flags: []string{flagNoReserve, flagLocked}},
		{Start: 0x3000, End: 0x4000, File: &vmpb.File{Kind: vmpb.File_KIND_HOST}},
		{Start: 0x9000, End: 0xa000, Flags: []string{flagGrowsDown}},
	}
	templates := buildTemplates(mappings)
	for index, expected := range []bool{true, true, false, true} {
		if actual := hasTemplate(templates, mappings[index]); actual != expected {
			t.Errorf("hasTemplate is %t for mapping %d, expected %t", actual, index, expected)
		}
	}
}

func TestMigrationFreesDiscardedPages(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "sharing.c"), "discarded")
	r.waitForStep()
	r.migrate(func() { r.releaseStep(); r.waitForStep() })
	if actual := measureAnonymousBytes(t, r.vm.sandbox.GetInitPID()); actual > maxSharingOverhead {
		t.Errorf("the guest has %d MiB, expected at most %d", actual>>20, maxSharingOverhead>>20)
	}
}

func TestGuardRegionsFaultOnKernelWithoutThem(t *testing.T) {
	t.Parallel()
	const tableAddress, unknownAdvice = 1 << 40, 9999
	r := launchRank(t, newConfig(t), compileGuest(t, "sharing.c"), "workers")
	r.waitForStep()
	r.checkpoint()
	restoration := r.prepareRestore()
	check(t, restoration.Load(r.ctx, r.image, nil))
	p := restoration.restorers[0]
	p.saved.GuardRegions = encodeExtents([]sparse.Extent{{Offset: tableAddress + sparse.PageSize, Length: sparse.PageSize}})
	var batch ptrace.Batch
	var writes []*ptrace.Call
	for index := range uint64(3) {
		writes = append(writes, batch.Add("write a page", unix.SYS_UNAME, tableAddress+index*sparse.PageSize).AllowFailure())
	}
	check(t, restoration.tracer.Do(func() error { return p.installGuardRegions(unknownAdvice) }))
	check(t, restoration.tracer.Do(func() error { return p.run(&batch) }))
	for index, write := range writes {
		if hasFaulted := write.GetError() != nil; hasFaulted != (index == 1) {
			t.Errorf("the write to page %d returned %v, expected a fault only in page 1", index, write.GetError())
		}
	}
}

func TestImageOfOldestFormatRestores(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), compileGuest(t, "sharing.c"), "workers")
	r.waitForStep()
	_, snapshot := r.freezeAndSaveWith((*Frozen).Snapshot)
	r.vm.Kill()
	writer, restoration := sparsetest.NewWriter(r.image), r.prepareRestore()
	check(t, sparse.WriteMessage(r.ctx, writer, sparse.GetRegion(stateRegion), oldestFormatVersion, snapshot.state))
	check(t, restoration.Load(r.ctx, writer.Finish(), nil))
	r.finishRestore(restoration)
	r.expectOutput("done\n")
}
