package vm

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// phaseTimer reports the median duration of each phase of a benchmark.
type phaseTimer map[string][]time.Duration

func (p phaseTimer) measure(b *testing.B, phase string, run func() error) {
	start := time.Now()
	check(b, run())
	p[phase] = append(p[phase], time.Since(start))
}

func (p phaseTimer) report(b *testing.B) {
	for phase, durations := range p {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, phase+"-ms")
	}
	b.ReportMetric(0, "ns/op")
}

// measureSnapshot returns the frozen VM after saving it in r.image.
func (p phaseTimer) measureSnapshot(b *testing.B, r *rank) (frozen *Frozen) {
	var snapshot *Snapshot
	writer := sparsetest.NewWriter(r.image)
	p.measure(b, "freeze", func() (err error) { frozen, err = r.vm.Freeze(r.ctx); return err })
	p.measure(b, "list", func() (err error) { _, err = frozen.ListExternalFiles(); return err })
	p.measure(b, "snapshot", func() (err error) { snapshot, err = frozen.Snapshot(r.ctx, writer); return err })
	r.accept(snapshot, writer)
	return frozen
}

// runWithSockets runs a benchmark on a guest with two threads and little memory.
func runWithSockets(b *testing.B, iterate func(*testing.B, phaseTimer, *rank, socketSet, socketSet)) {
	for _, count := range []int{8, maxSocketCount} {
		b.Run(fmt.Sprintf("sockets=%d", count), func(b *testing.B) {
			r, current, _ := launchEchoRank(b, count)
			next, timer := createSockets(b, count), phaseTimer{}
			for b.Loop() {
				iterate(b, timer, r, current, next)
				current, next = next, current
			}
			timer.report(b)
		})
	}
}

func BenchmarkCheckpoint(b *testing.B) {
	runWithSockets(b, func(b *testing.B, timer phaseTimer, r *rank, _, _ socketSet) {
		timer.measure(b, "resume", timer.measureSnapshot(b, r).Resume)
	})
}

func BenchmarkReplaceFiles(b *testing.B) {
	runWithSockets(b, func(b *testing.B, timer phaseTimer, r *rank, current, next socketSet) {
		frozen, err := r.vm.Freeze(r.ctx)
		check(b, err)
		files := current.mapTo(b, next)
		timer.measure(b, "replace", func() error { return frozen.ReplaceFiles(r.ctx, files) })
		check(b, frozen.Resume())
	})
}

func BenchmarkMigration(b *testing.B) {
	runWithSockets(b, func(b *testing.B, timer phaseTimer, r *rank, current, next socketSet) {
		var restoration *Restoration
		timer.measure(b, "prepare", func() error { restoration = r.prepareRestore(); return nil })
		writer := sparsetest.NewWriter(r.image)
		snapshot, err := r.vm.Precopy(r.ctx, writer)
		check(b, err)
		r.accept(snapshot, writer)
		timer.measure(b, "first-load", func() error { return restoration.Load(r.ctx, r.image, nil) })
		previous, source := r.image, r.vm
		timer.measureSnapshot(b, r)
		changes := listChanges(b, previous, r.image)
		maps.Copy(r.files, current.mapTo(b, next))
		timer.measure(b, "final-load", func() error { return restoration.Load(r.ctx, r.image, changes) })
		timer.measure(b, "finish-and-resume", func() error { r.finishRestore(restoration); return nil })
		source.Kill()
	})
}
