package jobfs

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// An exclusive lock on a whole file, and SQLite's lock for a write transaction, need a claim for the file's path. It lasts until what
// the job has changed under the lock is published. A call that waits for it can be interrupted, like any wait for a lock.

const (
	sqlitePendingByte  = dirformat.SQLitePendingByte
	sqliteReservedByte = dirformat.SQLiteReservedByte
	// minClaimDuration spares a job that takes a lock repeatedly most calls to the arbiter.
	minClaimDuration = 200 * time.Millisecond
	// A call that does not wait for a lock still waits that long for another job to release it, because a claim outlasts its lock.
	busyTimeout       = 2 * minClaimDuration
	sqliteBusyTimeout = time.Minute
	// A transaction waits for another job's open one for sqliteReadTimeout, and then none does for sqliteReadPeriod.
	sqliteReadTimeout = time.Second
	sqliteReadPeriod  = 10 * time.Second
	// restoredLockTimeout lets another job finish with a lock that this one has in its checkpoint.
	restoredLockTimeout = 2 * time.Second
	minClaimPollDelay   = 10 * time.Millisecond
	maxClaimPollDelay   = 250 * time.Millisecond
	waiterPollPeriod    = 500 * time.Millisecond
	// guardedFileSweepCount is the step in the size of lockClaim.guardedFiles at which closed files leave it.
	guardedFileSweepCount = 1 << 10
)

// lockClaim exists while the job has, awaits or is ending the claim for a path.
type lockClaim struct {
	truePath string
	// nodes are the files that have or had the path, and whose locks need the claim.
	nodes map[*Inode]struct{}
	// isDenied is set while the waiters learn of a denial, and isBusy if another job then holds the lock.
	isGranted, isDenied, isBusy bool
	// mayEnd means that the claim ends with the job's last lock, which closes unused.
	mayEnd bool
	unused chan struct{}
	// lingers is set if the claim lasts for minClaimDuration.
	lingers bool
	// guardedFiles have been written since the last unlock, while the job held the lock.
	guardedFiles map[*Inode]struct{}
}

// sharedLockProgress belongs to a call.
type sharedLockProgress struct {
	// mayProceed means that the call has the claim, or needs none.
	mayProceed bool
	// hasQueried is set by queryLockClaim, and hasRefreshed by refreshLockedFile.
	hasQueried, hasOtherClaim, hasRefreshed bool
	// followsInterrupt means that the owner's previous request was a wait that a signal has ended.
	followsInterrupt bool
	// wasDenied means that another job had the claim during the call.
	wasDenied bool
	// waitTime is when the call began to wait for the claim.
	waitTime time.Time
}

func (l heldLock) needsClaim() bool {
	return l.kind == jobfspb.Lock_TYPE_EXCLUSIVE && (l.isFlock || l.start == 0 && l.end >= math.MaxInt64 || l.start <= sqliteReservedByte && l.start >= sqlitePendingByte && l.end >= sqliteReservedByte)
}

func (l heldLock) beginsSQLiteTransaction() bool {
	return l.kind == jobfspb.Lock_TYPE_SHARED && l.start == sqlitePendingByte && l.end == sqlitePendingByte
}

func (l heldLock) isSQLiteLock() bool {
	return l.start == sqlitePendingByte || l.start == sqliteReservedByte
}

func (n *Inode) hasClaimedLock() bool {
	return slices.ContainsFunc(n.getSharing().locks, heldLock.needsClaim)
}

func (l *lockClaim) isUsed() bool {
	for node := range l.nodes {
		if node.hasClaimedLock() {
			return true
		}
	}
	return false
}

func (l *lockClaim) hasWaiters() bool {
	for node := range l.nodes {
		if len(node.sharing.lockWaiters) > 0 {
			return true
		}
	}
	return false
}

// findLockedName returns the name under which other jobs lock the regular file node, or nil.
func (t *Tree) findLockedName(node *Inode) (directory *Inode, name string) {
	switch {
	case !dirformat.IsRegular(node.Mode):
	case node.isLostFile():
		jobPath := string(node.live.LostName.JobPath)
		return t.FindDirectory(path.Dir(jobPath)), path.Base(jobPath)
	case len(node.Links) > 0:
		return node.Links[0].Parent, node.Links[0].Name
	}
	return nil, ""
}

// claimLock returns nil once c may take requested, which conflicts with no lock of the job.
func (s *Server) claimLock(c *call, requested heldLock) error {
	sharing := c.node.sharing
	if c.lock.mayProceed || !requested.needsClaim() && !requested.beginsSQLiteTransaction() {
		return nil
	}
	truePath := s.findClaimedPath(s.tree.findLockedName(c.node))
	if truePath == "" {
		return nil
	}
	// SQLite reads before it locks for writing. So if another job writes, it waits now, and finds the claim still there.
	if !requested.needsClaim() && !s.claims.locks[claimLock.computeKey(truePath)].getIsGranted() && !c.lock.hasOtherClaim {
		if c.lock.mayProceed = c.lock.hasQueried || s.isArbiterUnreachable() || time.Now().Before(sharing.queryExpiry); c.lock.mayProceed {
			return nil
		}
		return s.queryLockClaim(c, truePath)
	}
	claim := s.startLockClaim(c.node, truePath)
	claim.lingers = claim.lingers || requested.isSQLiteLock()
	if c.lock.mayProceed = claim.isGranted || s.isArbiterUnreachable(); c.lock.mayProceed {
		return nil
	}
	if c.lock.wasDenied = c.lock.wasDenied || claim.isDenied; c.lock.waitTime.IsZero() {
		c.lock.waitTime = time.Now()
	}
	timeout := busyTimeout
	if requested.isSQLiteLock() {
		timeout = sqliteBusyTimeout
	}
	// A write transaction excludes no reader, and this one may not write.
	if claim.isBusy && !requested.needsClaim() && time.Since(c.lock.waitTime) > sqliteReadTimeout {
		c.lock.mayProceed, sharing.queryExpiry = true, time.Now().Add(sqliteReadPeriod)
		return nil
	}
	// The tracer repeats an interrupted wait as a call that does not wait, and that no cut can interrupt.
	if !c.request.GetSetLock().Wait && (claim.isBusy && time.Since(c.lock.waitTime) > timeout || claim.isDenied && c.lock.followsInterrupt) {
		return wire.GuestError(unix.EAGAIN)
	}
	sharing.lockWaiters = append(sharing.lockWaiters, c)
	return errDeferred
}

func (l *lockClaim) getIsGranted() bool { return l != nil && l.isGranted }

// queryLockClaim sets sharedLockProgress.hasOtherClaim.
func (s *Server) queryLockClaim(c *call, truePath string) error {
	var claimedKeys []uint64
	node, startTime := c.node, time.Now()
	c.lock.hasQueried = true
	return s.startArbiterTask(c, func() {
		claimedKeys, _ = s.config.Arbiter.ListClaimedKeys(s.ctx, []uint64{claimLock.computeKey(truePath)}) // An error means that the incarnation has ended.
	}, func(bool) {
		if c.lock.hasOtherClaim = len(claimedKeys) > 0; !c.lock.hasOtherClaim {
			node.sharing.queryExpiry = startTime.Add(claimQueryLifetime)
		}
	})
}

// startLockClaim returns the claim for truePath, which from now on serves node.
func (s *Server) startLockClaim(node *Inode, truePath string) *lockClaim {
	key := claimLock.computeKey(truePath)
	claim := s.claims.locks[key]
	if claim == nil {
		claim = &lockClaim{truePath: truePath, nodes: map[*Inode]struct{}{}, guardedFiles: map[*Inode]struct{}{}}
		s.claims.locks[key] = claim
		go s.runLockClaim(key, claim)
	}
	claim.nodes[node], node.sharing.lockClaim, node.sharing.hasHadLockClaim = struct{}{}, claim, true
	return claim
}

// restoreLockClaims follows the loading of the tree.
func (s *Server) restoreLockClaims() {
	for node := range s.lockedInodes {
		if truePath := s.findClaimedPath(s.tree.findLockedName(node)); truePath != "" && node.hasClaimedLock() {
			s.startLockClaim(node, truePath)
			s.claims.guardedChangeCount++
		}
	}
}

func (s *Server) resumeLockWaiters(claim *lockClaim) {
	for node := range claim.nodes {
		s.resumeCalls(&node.sharing.lockWaiters)
	}
}

// runLockClaim takes and ends the claim for as long as the job needs it.
func (s *Server) runLockClaim(key uint64, claim *lockClaim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changeCount := s.claims.guardedChangeCount
	isRestored, startTime := claim.isUsed() && !s.isArbiterUnreachable(), time.Now()
	if claim.isUsed() {
		changeCount-- // The changes under a restored lock are unknown.
	}
	for delay := minClaimPollDelay; s.ctx.Err() == nil && (claim.hasWaiters() || claim.isUsed()); {
		if result := s.requestLockClaim(claim, Claim{Key: key, Sequence: HeldSequence, IsLock: true}); result.IsDenied {
			if claim.isBusy = !result.IsEnding; isRestored && claim.isBusy && time.Since(startTime) > restoredLockTimeout {
				s.tree.addContestedLock(claim.truePath)
				isRestored = false
			}
			claim.isDenied = true
			s.resumeLockWaiters(claim)
			claim.isDenied, claim.isBusy = false, false
			s.sleepUnlocked(delay/2 + rand.N(delay))
			delay = min(2*delay, maxClaimPollDelay)
			continue
		}
		isRestored = false
		s.holdLockClaim(claim)
		if changeCount != s.claims.guardedChangeCount {
			s.requirePublication(s.tree.takeSequence())
		}
		// The next holder may also look for the files that the job had closed before it took the lock.
		if !s.publication.includes(s.publication.lastClose) {
			s.requirePublication(s.publication.lastClose)
		}
		ending := Claim{Key: key, Sequence: s.tree.claimSequence, IsLock: true}
		if s.publication.includes(ending.Sequence) {
			ending.Sequence = 0 // After a resume, the arbiter's sequence is behind.
		}
		changeCount, delay, s.claims.lockEndTime = s.claims.guardedChangeCount, minClaimPollDelay, time.Now()
		if s.claims.watchedSequence = max(s.claims.watchedSequence, ending.Sequence); ending.Sequence > 0 && !s.claims.isWatching {
			s.claims.isWatching = true
			go s.watchEndingLocks()
		}
		s.requestLockClaim(claim, ending)
	}
	delete(s.claims.locks, key)
	for node := range claim.nodes {
		if node.sharing.lockClaim == claim {
			node.sharing.lockClaim = nil
		}
	}
}

// requestLockClaim releases the lock meanwhile.
func (s *Server) requestLockClaim(claim *lockClaim, request Claim) (result ClaimResult) {
	s.callArbiter(func() {
		// An error means that the incarnation has ended.
		if result, _ = s.config.Arbiter.RequestClaim(s.ctx, request); request.Sequence == HeldSequence && !result.IsDenied {
			_ = s.config.Base.Revalidate(s.ctx, "/", claim.truePath) // The examination reports an error.
		}
	}, func() { s.resumeLockWaiters(claim) })
	if result.IsContended {
		s.awaitEndingLocks()
	}
	return result
}

// watchEndingLocks asks for waiters until a cut has been requested or taken for the claims that are ending.
func (s *Server) watchEndingLocks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := &s.publication; ; {
		if s.sleepUnlocked(waiterPollPeriod); s.ctx.Err() != nil || s.claims.watchedSequence <= max(p.awaited, p.publishable, p.published) {
			break
		}
		var own OwnClaims
		// An error means that the incarnation has ended.
		if s.callArbiter(func() { own, _ = s.config.Arbiter.DescribeOwnClaims(s.ctx, nil) }, func() {}); own.IsLockAwaited {
			s.awaitEndingLocks()
		}
	}
	s.claims.isWatching = false
}

// awaitEndingLocks follows the finding that another job waits, which must not take until the next early cut.
func (s *Server) awaitEndingLocks() {
	if p := &s.publication; p.awaited < s.claims.watchedSequence {
		p.awaited = s.claims.watchedSequence
		s.config.Arbiter.RequestCut()
	}
}

// holdLockClaim returns once the granted claim is no longer used. It releases the lock meanwhile.
func (s *Server) holdLockClaim(claim *lockClaim) {
	claim.isGranted, claim.unused = true, make(chan struct{})
	if s.resumeLockWaiters(claim); claim.lingers || time.Since(s.claims.lockEndTime) < minClaimDuration {
		s.sleepUnlocked(minClaimDuration)
	}
	claim.mayEnd = true
	claim.endIfUnused()
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-claim.unused:
	case <-s.ctx.Done():
	}
}

func (l *lockClaim) endIfUnused() {
	if l.mayEnd && !l.isUsed() {
		l.isGranted, l.mayEnd = false, false
		close(l.unused)
	}
}

func (s *Server) sleepUnlocked(duration time.Duration) {
	s.mu.Unlock()
	defer s.mu.Lock()
	_ = retry.Sleep(s.ctx, duration) // The caller checks the context.
}

// recordUnlock follows the end of the last lock of node that needs a claim. As on NFS, that flushes the file. The next holder
// must also see what the job has written under the lock to files that stay open.
func (s *Server) recordUnlock(node *Inode) {
	claim := node.sharing.lockClaim
	if claim == nil {
		return
	}
	compareChanges := func(first, second *Inode) int {
		return cmp.Compare(first.closeState.changeSequence, second.closeState.changeSequence)
	}
	for _, guarded := range slices.SortedFunc(maps.Keys(claim.guardedFiles), compareChanges) {
		if node.mayGuardOtherFiles() && (guarded == node || !guarded.hasClaimedLock()) {
			s.recordSync(guarded)
		}
	}
	clear(claim.guardedFiles)
	s.recordSync(node)
	claim.endIfUnused()
}

// isGuardedTruncation reports whether c has emptied node under a lock. The unlock must complete that even if the file was empty, or
// the next lock would apply it to another job's version. An open counts only under the file's own lock, because it may precede a wait for that.
func (s *Server) isGuardedTruncation(c *call, node *Inode) bool {
	if node.size > 0 {
		return false
	}
	for _, claim := range s.claims.locks {
		if claim.isUsed() && (c.request.GetSetAttributes() != nil || node.hasClaimedLock()) {
			return true
		}
	}
	return false
}

// recordGuardedChange follows a change in directory.
func (s *Server) recordGuardedChange(directory *Inode) {
	for _, claim := range s.claims.locks {
		if directory.Base != nil && claim.isUsed() {
			s.claims.guardedChangeCount++
			return
		}
	}
}

// recordGuardedWrite follows a write to node. Even an append counts, because the next holder may test the file's size.
func (s *Server) recordGuardedWrite(node *Inode) {
	if len(s.claims.locks) == 0 || len(node.Links) == 0 || isLogEntry(node.Links[0], s.config.PublishedPaths.Logs) {
		return
	}
	s.recordGuardedChange(node.getParent())
	for _, claim := range s.claims.locks {
		if node.getParent().Base != nil && claim.isUsed() {
			if len(claim.guardedFiles)%guardedFileSweepCount == guardedFileSweepCount-1 {
				maps.DeleteFunc(claim.guardedFiles, func(other *Inode, _ struct{}) bool { return !other.closeState.isOpen })
			}
			claim.guardedFiles[node] = struct{}{}
		}
	}
}

// recordSavedLocks precedes a snapshot. A restart from it has the job's locks again, so their claims must last until a later one.
func (s *Server) recordSavedLocks() {
	for _, claim := range s.claims.locks {
		if claim.isUsed() {
			s.claims.guardedChangeCount++
		}
	}
}
