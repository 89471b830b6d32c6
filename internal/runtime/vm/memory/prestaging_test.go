package memory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func (f *fixture) prestage() {
	options := Options{Live: true, OmitsPages: true, IsPresave: true, Prestages: true, Pool: f.pool, Freeze: f.visitMappings}
	snapshot, err := f.tracker.Capture(f.t.Context(), f.listMappings(), options)
	check(f.t, err)
	defer snapshot.Discard()
	check(f.t, snapshot.Prestage(f.t.Context(), time.Now().Add(minFollowTimeout)))
}

func TestCaptureCopiesOnlyWhatHasChangedSinceItWasPrestaged(t *testing.T) {
	f := newFixture(t, withTracking, 4*blockSize)
	f.mapAnonymous(arenaStart, 4*chunkSize)
	f.fill(arenaStart, 4*chunkSize, 1)
	f.checkpoint()
	f.prestage()
	f.fill(arenaStart+chunkSize, pageSize, 2)
	snapshot, image := f.capture(Options{})
	f.verify(snapshot, image)
	if prestagedBytes := snapshot.GetPrestagedBytes(); prestagedBytes != 3*chunkSize || snapshot.GetChangedBytes() != 4*chunkSize {
		t.Errorf("%d of %d bytes were prestaged, expected %d of %d", prestagedBytes, snapshot.GetChangedBytes(), 3*chunkSize, 4*chunkSize)
	}
	f.accept(snapshot, image)
	expectChangedBytes(t, f, 0)
}

func TestImageEqualsMemoryAfterRandomPrestaging(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, withTracking, (4+seed%3*4)*blockSize), rand.New(rand.NewPCG(seed, 2))
			m := &mutator{f.child, random}
			f.mapAnonymous(arenaStart, mutatedBytes)
			f.fill(arenaStart, mutatedBytes, 1)
			for range roundCount / 4 {
				m.mutateDuring(f.prestage)
				for range random.IntN(8) {
					m.mutate()
				}
				if random.IntN(4) == 0 {
					f.tracker.DropPrestaged()
				} else if random.IntN(4) != 0 {
					f.checkpoint()
				}
			}
			f.checkpoint()
			if capacity, free := f.pool.CountBytes(); free != capacity {
				t.Errorf("%d bytes of the pool are free, expected %d", free, capacity)
			}
		})
	}
}
