package memory

import (
	"errors"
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

func TestImageEqualsMemoryAfterRandomRefreshes(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, withTracking, 2*mutatedBytes), rand.New(rand.NewPCG(seed, 3))
			m := &mutator{f.child, random}
			f.mapAnonymous(arenaStart, mutatedBytes)
			f.fill(arenaStart, mutatedBytes, 1)
			for range roundCount / 8 {
				f.tracker.policy.chunks = map[uint64]chunk{}
				for address := uint64(arenaStart); address < arenaStart+mutatedBytes; address += chunkSize {
					f.tracker.policy.chunks[address] = chunk{mode: chunkIsSampled, rewriteTime: time.Now().Add(time.Hour)}
				}
				options := Options{Live: true, OmitsPages: true, IsPresave: true, Prestages: true, Pool: f.pool, Freeze: f.visitMappings}
				scanned, err := f.tracker.Capture(t.Context(), f.listMappings(), options)
				check(t, err)
				scanned.FollowWrites(0)
				scanned.Discard()
				r, now := &refresher{snapshot: scanned, follower: scanned.feed.follower}, time.Now()
				for range 30 {
					if now = now.Add(time.Duration(1+random.IntN(3)) * feedInterval); random.IntN(8) == 0 {
						m.mutate()
					}
					address := arenaStart + random.Uint64N(mutatedBytes/chunkSize)*chunkSize
					for _, extent := range listWritableExtents(f.listMappings()).intersect(pageSet{{Offset: address, Length: chunkSize}}) {
						f.fill(extent.Offset, extent.Length, random.Uint64())
					}
					if err := r.refresh(t.Context(), now); err != nil && !errors.Is(err, ErrPoolExhausted) {
						t.Fatal(err)
					}
				}
				f.checkpoint()
			}
		})
	}
}
