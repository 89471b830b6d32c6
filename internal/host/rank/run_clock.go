package rank

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/runclock"
)

// clockRelay passes the advances of the coordinator's clock on to a group's ranks. A host that is cut off gets none.
type clockRelay struct {
	stop func()

	mu    sync.Mutex
	ranks map[*Rank]bool
}

func (c *clockRelay) start(shared *sharedClient) {
	ctx, cancel := context.WithCancel(context.Background())
	c.stop, c.ranks = cancel, map[*Rank]bool{}
	var previousTime time.Time
	var previous time.Duration
	go shared.watchUnpausedTime(ctx, func(unpausedTime time.Duration) {
		now := time.Now()
		if !previousTime.IsZero() {
			c.advance(max(unpausedTime-previous, 0), now.Sub(previousTime))
		}
		previous, previousTime = unpausedTime, now
	})
}

func (c *clockRelay) addRank(r *Rank) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ranks[r] = true
}

func (c *clockRelay) removeRank(r *Rank) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.ranks, r)
}

// advance takes the time that has passed since the previous message, on the coordinator's clock and on the wall clock.
func (c *clockRelay) advance(unpausedTime, wallTime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.ranks {
		if r.getMachine() == nil {
			continue
		}
		reading := r.clock.advance(unpausedTime, wallTime, r.mount.GetWaitTime())
		if page := r.members[0].timing; page != nil {
			page.SetRunClock(reading)
		}
	}
}

// maxMessageGap is the most wall time that one message of the coordinator's host stands for.
const maxMessageGap = 500 * time.Millisecond

// vmClock is the clock of one VM.
type vmClock struct {
	// isAwaitingExit is set while a pause waits for the processes that have outlived the main one. They cannot be frozen,
	// and the coordinator's clock stands still until they have ended.
	isAwaitingExit atomic.Bool

	mu            sync.Mutex
	reading       runclock.Reading
	directoryWait time.Duration
}

// advance takes the arguments of clockRelay.advance, and the VM's total wait for the job directory.
func (c *vmClock) advance(unpausedTime, wallTime, directoryWait time.Duration) runclock.Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isAwaitingExit.Load() {
		unpausedTime = min(wallTime, maxMessageGap)
	}
	c.reading.Unpaused += unpausedTime
	c.reading.Unblocked += max(unpausedTime-(directoryWait-c.directoryWait), 0)
	c.directoryWait = directoryWait
	return c.reading
}

// ReadRunClock implements worker.RunClockReader.
func (r *Rank) ReadRunClock() (runclock.Reading, bool) {
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	return r.clock.reading, true
}

// getRunClockPath returns the path at which the guest reads the clock. A batch job has none.
func (r *Rank) getRunClockPath() string {
	if r.getSpec().IsBatch() {
		return ""
	}
	return guest.GetTimingPath(0)
}
