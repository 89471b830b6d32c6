package memory

import (
	"fmt"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// sweepModel rewrites its first hotCount chunks in each step, and one of the sweptCount chunks behind them. The others are stable.
type sweepModel struct {
	*fixture
	hotCount, sweptCount uint64
	stepTime             time.Duration
	isTimed              bool
	stepCount            uint64
	now, nextStepTime    time.Time
}

const sweepModelChunkCount = 12

func (m *sweepModel) start(t *testing.T) {
	m.fixture, m.now = newFixture(t, withTracking, 3*sweepModelChunkCount*blockSize), time.Now()
	m.nextStepTime = m.now.Add(m.stepTime)
	m.mapAnonymous(arenaStart, sweepModelChunkCount*chunkSize)
	m.fill(arenaStart, sweepModelChunkCount*chunkSize, 1)
}

func (m *sweepModel) buildOptions() Options {
	options := Options{Live: true, OmitsPages: true, Freeze: m.visitMappings}
	options.GetStepTime = func() (time.Duration, bool) {
		if m.isTimed {
			return m.stepTime, true
		}
		return 0, false
	}
	return options
}

func (m *sweepModel) advanceTime(duration time.Duration) {
	for m.now = m.now.Add(duration); !m.now.Before(m.nextStepTime); m.nextStepTime = m.nextStepTime.Add(m.stepTime) {
		if m.hotCount > 0 {
			m.fill(arenaStart, m.hotCount*chunkSize, m.stepCount+3)
		}
		m.fill(arenaStart+(m.hotCount+m.stepCount%m.sweptCount)*chunkSize, chunkSize, m.stepCount+3)
		m.stepCount++
	}
}

func runSweepModels(t *testing.T, test func(*testing.T, *sweepModel)) {
	for _, m := range []sweepModel{
		{sweptCount: 8, stepTime: 50 * time.Millisecond, isTimed: true},
		{sweptCount: 8, stepTime: 750 * time.Millisecond, isTimed: true},
		{sweptCount: 8, stepTime: 750 * time.Millisecond},
		{sweptCount: 6, hotCount: 3, stepTime: 750 * time.Millisecond, isTimed: true},
		{sweptCount: 6, hotCount: 3, stepTime: 1500 * time.Millisecond},
		{sweptCount: 6, stepTime: 5 * time.Second, isTimed: true},
	} {
		t.Run(fmt.Sprintf("step=%v,hot=%d,timed=%t", m.stepTime, m.hotCount, m.isTimed), func(t *testing.T) {
			t.Parallel()
			m.start(t)
			test(t, &m)
		})
	}
}

func TestObservationLastsForOneSweepAtAnyStepTime(t *testing.T) {
	runSweepModels(t, func(t *testing.T, m *sweepModel) {
		options := m.buildOptions()
		options.IsPresave = true
		first, err := m.tracker.Capture(t.Context(), m.listMappings(), options)
		check(t, err)
		for o := first.newObserver(m.now); !o.isFinished(m.now); o.poll(m.now) {
			m.advanceTime(observerPollInterval)
		}
		first.Discard()
		if maxStepCount := max(m.sweptCount+idleStepCount+1, uint64(minRewrittenTime/m.stepTime)); m.stepCount > maxStepCount {
			t.Errorf("the observation lasted %d steps, expected at most %d", m.stepCount, maxStepCount)
		}
		snapshot, image := m.capture(options)
		m.accept(snapshot, image)
		if expected := (sweepModelChunkCount - m.hotCount - m.sweptCount) * chunkSize; snapshot.GetChangedBytes() != expected {
			t.Errorf("the presave copied %d bytes, expected the %d stable ones", snapshot.GetChangedBytes(), expected)
		}
	})
}

func TestFollowerLastsForOneSweepAtAnyStepTime(t *testing.T) {
	runSweepModels(t, func(t *testing.T, m *sweepModel) {
		m.checkpoint()
		m.fill(arenaStart, sweepModelChunkCount*chunkSize, 2)
		d := m.beginMigration()
		snapshot := d.receiveImage(m.buildOptions())
		snapshot.FollowWrites(0)
		follower := snapshot.feed.follower
		for follower.poll(m.now); !follower.isFinished(m.now); follower.poll(m.now) {
			batch, err := follower.takeBatch(t.Context(), sweepModelChunkCount*chunkSize)
			check(t, err)
			d.readPages(snapshot, batch)
			m.advanceTime(m.stepTime / 10)
		}
		// Only the next sweep shows that the last chunks are never written.
		if maxBytes, blackoutBytes := (sweepModelChunkCount-m.sweptCount+2)*chunkSize, d.finish(); blackoutBytes > maxBytes {
			t.Errorf("the blackout after %d steps read %d bytes, expected at most %d", m.stepCount, blackoutBytes, maxBytes)
		}
	})
}

func TestWaitForASweepIsBoundedByItsGain(t *testing.T) {
	const sweptCount = sweepModelChunkCount
	for name, test := range map[string]struct{ stepTime, savedTime, expected time.Duration }{
		"steps longer than the timeout": {8 * time.Second, 300 * time.Millisecond, 0},
		"sweep longer than the timeout": {time.Second, 500 * time.Millisecond, 4 * time.Second},
		"move of 3 GB at 130 MiB/s":     {2 * time.Second, 22 * time.Second, sweptCount * 2 * time.Second},
		"cut of 3 GB":                   {2 * time.Second, estimateTransferTime(3e9), sweptCount * 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &sweepModel{sweptCount: sweptCount, stepTime: test.stepTime, isTimed: true}
			m.start(t)
			m.checkpoint()
			m.fill(arenaStart, sweptCount*chunkSize, 2)
			d := m.beginMigration()
			snapshot := d.receiveImage(m.buildOptions())
			snapshot.FollowWrites(test.savedTime)
			follower, startTime := snapshot.feed.follower, m.now
			for follower.poll(m.now); !follower.isFinished(m.now); follower.poll(m.now) {
				batch, err := follower.takeBatch(t.Context(), sweptCount*chunkSize)
				check(t, err)
				d.readPages(snapshot, batch)
				m.advanceTime(m.stepTime / 10)
			}
			if waitTime := m.now.Sub(startTime); waitTime < test.expected || waitTime > test.expected+m.stepTime/10 {
				t.Errorf("the follower waited for %v, expected %v", waitTime, test.expected)
			}
			d.finish()
		})
	}
}

func TestObservationOfLittleMemoryDoesNotWaitForSlowSteps(t *testing.T) {
	m := &sweepModel{sweptCount: sweepModelChunkCount, stepTime: time.Hour, isTimed: true}
	m.start(t)
	options := m.buildOptions()
	options.IsPresave = true
	first, err := m.tracker.Capture(t.Context(), m.listMappings(), options)
	check(t, err)
	defer first.Discard()
	deadline := time.Now().Add(time.Minute)
	if first.ObserveSweep(t.Context(), deadline); !time.Now().Before(deadline) {
		t.Error("the observation lasted until its deadline")
	}
}

func TestRefresherKeepsPrestagedPagesCurrentForFurtherSweeps(t *testing.T) {
	m := &sweepModel{sweptCount: sweepModelChunkCount, stepTime: 750 * time.Millisecond, isTimed: true}
	m.start(t)
	m.checkpoint()
	m.fill(arenaStart, sweepModelChunkCount*chunkSize, 2)
	options := m.buildOptions()
	options.IsPresave, options.Prestages, options.Pool = true, true, m.pool
	scanned, err := m.tracker.Capture(t.Context(), m.listMappings(), options)
	check(t, err)
	scanned.FollowWrites(0)
	scanned.Discard()
	r, faultingStepCount := &refresher{snapshot: scanned, follower: scanned.feed.follower}, 0
	for m.stepCount < sweepModelChunkCount*5/2 {
		check(t, r.refresh(t.Context(), m.now))
		if m.advanceTime(m.stepTime / 10); r.follower.isRewriting {
			faultingStepCount++
		}
	}
	snapshot, image := m.capture(Options{})
	m.verify(snapshot, image)
	if minBytes := uint64(sweepModelChunkCount-4) * chunkSize; snapshot.GetPrestagedBytes() < minBytes || faultingStepCount != 1 {
		t.Errorf("%d bytes were prestaged and %d steps wrote to protected chunks, expected at least %d and 1", snapshot.GetPrestagedBytes(), faultingStepCount, minBytes)
	}
}

func TestScanWithinASweepTakesNoChangingChunkForStable(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 2*chunkSize)
	f.fill(arenaStart, 2*chunkSize, 1)
	f.presave(func() { f.fill(arenaStart, chunkSize*3/8, 2) })
	f.tracker.recordSweep(sweepHistory{duration: time.Hour})
	if presavedBytes := f.presave(func() {}); presavedBytes != 0 {
		t.Errorf("a presave within the sweep copied %d bytes, expected 0", presavedBytes)
	}
}

func TestLimitedPresaveLeavesTheRestToTheCut(t *testing.T) {
	f := newFixture(t, withTracking, 4*blockSize)
	f.mapAnonymous(arenaStart, 4*chunkSize)
	f.fill(arenaStart, 4*chunkSize, 1)
	f.checkpoint()
	snapshot, err := f.tracker.Capture(t.Context(), f.listMappings(), Options{Live: true, OmitsPages: true, IsPresave: true, Freeze: f.visitMappings})
	check(t, err)
	snapshot.OmitPagesBeyond(3 * chunkSize)
	writer := sparsetest.NewWriter(f.base)
	check(t, snapshot.WriteTo(t.Context(), writer))
	if f.accept(snapshot, writer.Finish()); snapshot.GetChangedBytes() != 3*chunkSize {
		t.Errorf("the presave copied %d bytes, expected %d", snapshot.GetChangedBytes(), 3*chunkSize)
	}
	expectChangedBytes(t, f, chunkSize)
}

func TestFollowerOfAnAbortedMigrationConfirmsNoPage(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, chunkSize)
	f.fill(arenaStart, chunkSize, 1)
	f.checkpoint()
	f.fill(arenaStart, chunkSize, 2)
	aborted := f.beginMigration().receiveImage(Options{Live: true, Freeze: f.visitMappings})
	aborted.FollowWrites(0)
	follower, now := aborted.feed.follower, time.Now()
	follower.poll(now)
	clear(f.tracker.policy.chunks)
	d := f.beginMigration()
	if fedBytes := d.runRound(false, nil); fedBytes != chunkSize {
		t.Fatalf("the feed listed %d bytes, expected %d", fedBytes, chunkSize)
	}
	f.fill(arenaStart, chunkSize, 3)
	follower.poll(now.Add(time.Millisecond))
	if _, err := follower.takeBatch(t.Context(), chunkSize); err == nil {
		t.Error("the follower of the aborted migration took a batch")
	}
	d.finish()
}
