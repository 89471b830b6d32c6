package jobfs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// Above these limits a lock request fails with ENOLCK.
const (
	maxLockCount       = 1 << 16
	maxLockWaiterCount = 1 << 14 // for one inode
)

// maxDeadlockLength is the number of owners in the longest cycle that is detected.
const maxDeadlockLength = 1024

// heldLock is a lock on the inclusive byte range [start, end].
//
// Within one mount the kernel's owner value identifies the holder. That value does not survive a
// restore, so the restored VM names the earlier owners (package lockowner). If the image of either
// lacks them, an inherited lock belongs to the process with the same guest PID, whose next request inherits it.
type heldLock struct {
	kind       jobfspb.Lock_Type
	start, end uint64
	isFlock    bool

	rank, guestPID uint32
	hostPID        uint32      // valid for the mount that requested the lock
	mount          *attachment // nil for a lock from the image
	owner, handle  uint64
}

func newHeldLock(lock *jobfspb.Lock, rank uint32) heldLock {
	return heldLock{
		kind: lock.GetType(), start: lock.GetStart(), end: lock.GetEnd(), isFlock: lock.GetIsFlock(),
		rank: rank, guestPID: lock.GetGuestPid(),
	}
}

func newRequestedLock(mount *attachment, request *jobfspb.LockRequest) heldLock {
	lock := newHeldLock(request.Lock, mount.rank)
	lock.mount, lock.owner, lock.handle, lock.hostPID = mount, request.Owner, request.Handle, request.HostPid
	return lock
}

func (l heldLock) encode() *jobfspb.Lock {
	return &jobfspb.Lock{Type: l.kind, Start: l.start, End: l.end, IsFlock: l.isFlock, GuestPid: l.guestPID}
}

func (l heldLock) hasSameOwner(requested heldLock) bool {
	switch {
	case l.isFlock != requested.isFlock || l.rank != requested.rank:
		return false
	case l.mount == requested.mount:
		return l.owner == requested.owner
	case l.owner != 0 && requested.mount.hasNamedOwners:
		return false
	}
	// Processes share flock locks through inherited descriptors, so any of them may unlock one.
	return l.guestPID == requested.guestPID || l.isFlock && requested.kind == jobfspb.Lock_TYPE_UNLOCKED
}

func (l heldLock) conflictsWith(requested heldLock) bool {
	return requested.kind != jobfspb.Lock_TYPE_UNLOCKED && l.isFlock == requested.isFlock && l.start <= requested.end && requested.start <= l.end &&
		max(l.kind, requested.kind) == jobfspb.Lock_TYPE_EXCLUSIVE && !l.hasSameOwner(requested)
}

func findConflict(locks []heldLock, requested heldLock) (heldLock, bool) {
	for _, lock := range locks {
		if lock.conflictsWith(requested) {
			return lock, true
		}
	}
	return heldLock{}, false
}

// applyLock returns locks with the owner's range replaced by requested, split and merged as in POSIX.
func applyLock(locks []heldLock, requested heldLock) []heldLock {
	result := make([]heldLock, 0, len(locks)+2)
	merged := requested
	for _, lock := range locks {
		if !lock.hasSameOwner(requested) {
			result = append(result, lock)
			continue
		}
		if lock.kind == requested.kind && lock.start <= requested.end+1 && requested.start <= lock.end+1 {
			merged.start, merged.end = min(merged.start, lock.start), max(merged.end, lock.end)
			continue
		}
		if lock.mount != requested.mount {
			lock.mount, lock.owner, lock.handle, lock.hostPID = requested.mount, requested.owner, requested.handle, requested.hostPID
		}
		if before := lock; lock.start < requested.start {
			before.end = min(lock.end, requested.start-1)
			result = append(result, before)
		}
		if after := lock; lock.end > requested.end {
			after.start = max(lock.start, requested.end+1)
			result = append(result, after)
		}
	}
	if requested.kind != jobfspb.Lock_TYPE_UNLOCKED {
		result = append(result, merged)
	}
	return result
}

// storeLocks replaces the locks of node, and retries the requests that wait for them.
func (s *Server) storeLocks(node *Inode, locks []heldLock) {
	sharing := node.getSharing()
	s.lockCount += len(locks) - len(sharing.locks)
	hadClaimedLock := sharing.lockClaim != nil && node.hasClaimedLock()
	if sharing.locks = locks; hadClaimedLock && !node.hasClaimedLock() {
		s.recordUnlock(node)
	}
	s.lockedInodes[node] = struct{}{}
	if len(locks) == 0 {
		delete(s.lockedInodes, node)
	}
	s.updateBaseLocks(node)
	s.resumeCalls(&sharing.lockWaiters)
	if len(sharing.lockVersions) > 1 {
		for _, other := range slices.Collect(maps.Keys(sharing.lockVersions)) {
			if other != node {
				s.resumeCalls(&other.sharing.lockWaiters)
			}
		}
	}
}

func (s *Server) removeLocks(node *Inode, isRemoved func(heldLock) bool) {
	if locks := node.getSharing().locks; slices.ContainsFunc(locks, isRemoved) {
		s.storeLocks(node, slices.DeleteFunc(slices.Clone(locks), isRemoved))
	}
}

// setLock grants no other lock of a file while its first one is deferred, because that may still move the descriptors to a newer version.
func (s *Server) setLock(c *call, request *jobfspb.LockRequest) error {
	sharing := c.node.getSharing()
	if first := sharing.firstLockCall; first != nil && first != c && len(sharing.locks) > 0 && request.GetLock().GetType() != jobfspb.Lock_TYPE_UNLOCKED {
		sharing.lockWaiters = append(sharing.lockWaiters, c)
		return errDeferred
	}
	err := s.executeLockRequest(c, request)
	if sharing.firstLockCall == c && !errors.Is(err, errDeferred) {
		sharing.firstLockCall = nil
		s.resumeCalls(&sharing.lockWaiters)
	}
	return err
}

func (s *Server) executeLockRequest(c *call, request *jobfspb.LockRequest) error {
	requested, sharing := newRequestedLock(c.mount, request), c.node.getSharing()
	if sharing.interruptedOwners[request.Owner] {
		c.lock.followsInterrupt = true
		delete(sharing.interruptedOwners, request.Owner)
	}
	if requested.kind != jobfspb.Lock_TYPE_UNLOCKED {
		s.recordLockVersion(c.node)
	}
	conflict, hasConflict := findVersionConflict(c.node, requested)
	if !hasConflict {
		if err := s.claimLock(c, requested); err != nil {
			return err
		}
		c.isFirstLock = c.isFirstLock || len(sharing.locks) == 0 && requested.kind != jobfspb.Lock_TYPE_UNLOCKED
		locks := applyLock(sharing.locks, requested)
		if len(locks) > len(sharing.locks) && s.lockCount >= maxLockCount {
			return wire.GuestError(unix.ENOLCK)
		}
		if c.isFirstLock || requested.needsClaim() {
			s.beginLockedSection(c.node)
		}
		if c.isFirstLock {
			sharing.firstLockCall = c
		}
		// The lock is held while the call is deferred, so that a cancellation need not find it.
		if s.storeLocks(c.node, locks); c.isFirstLock {
			if err := s.refreshLockedFile(c); err != nil {
				return err
			}
			if requested.beginsSQLiteTransaction() && s.hasNewerInode(c.node) {
				return s.refuseLock(c, requested, unix.EIO)
			}
			if err := s.refreshGuardedFiles(c); err != nil {
				return err
			}
			return s.recordLockedDescriptors(c)
		} else if requested.start == sqliteReservedByte && requested.needsClaim() {
			return s.checkTransaction(c, requested)
		}
		return nil
	}
	if requested.isFlock {
		// As in Linux, a conversion first drops the old lock, so that two conversions cannot deadlock.
		if isOwn := func(lock heldLock) bool { return lock.hasSameOwner(requested) }; slices.ContainsFunc(sharing.locks, isOwn) {
			s.removeLocks(c.node, isOwn)
			return s.executeLockRequest(c, request)
		}
	}
	switch {
	case !request.Wait:
		return cmp.Or(probeHolders(c, requested), error(wire.GuestError(unix.EAGAIN)))
	case request.DetectsDeadlock && isDeadlock(requested, conflict):
		return wire.GuestError(unix.EDEADLK)
	case len(sharing.lockWaiters) >= maxLockWaiterCount:
		return wire.GuestError(unix.ENOLCK)
	}
	sharing.lockWaiters = append(sharing.lockWaiters, c)
	if _, isListed := c.mount.lockWaits[c]; request.DetectsDeadlock && !isListed {
		maps.DeleteFunc(c.mount.lockWaits, func(waiter *call, _ struct{}) bool { return waiter.isApplied })
		c.mount.lockWaits[c] = struct{}{}
	}
	return errDeferred
}

// isDeadlock reports whether the owner of conflict waits, directly or through other owners, for that of requested.
func isDeadlock(requested, conflict heldLock) bool {
	for range maxDeadlockLength {
		var isWaiting bool
		if conflict, isWaiting = findAwaitedLock(conflict); !isWaiting {
			return false
		}
		if conflict.hasSameOwner(requested) {
			return true
		}
	}
	return false
}

// findAwaitedLock returns a lock for which the owner of held waits.
func findAwaitedLock(held heldLock) (heldLock, bool) {
	if held.mount == nil {
		return heldLock{}, false
	}
	for waiter := range held.mount.lockWaits {
		if request := waiter.request.GetSetLock(); !waiter.isApplied && request.Owner == held.owner {
			return findConflict(waiter.node.sharing.locks, newRequestedLock(held.mount, request))
		}
	}
	return heldLock{}, false
}

// probeHolders probes the ranks whose locks conflict with requested. An inherited lock names no live mount.
func probeHolders(c *call, requested heldLock) error {
	isHolder := map[uint32]bool{}
	for _, lock := range c.node.getSharing().locks {
		if lock.conflictsWith(requested) {
			isHolder[lock.rank] = true
		}
	}
	return probeMounts(c, func(mount *attachment, _ *openState) bool { return isHolder[mount.rank] })
}

func (s *Server) getLock(c *call, request *jobfspb.LockRequest) error {
	if request.InheritedOwner != 0 {
		transferLocks(c, request)
		return nil
	}
	requested := newRequestedLock(c.mount, request)
	conflict, hasConflict := findConflict(c.node.getSharing().locks, requested)
	if !hasConflict {
		return nil
	}
	if c.response.ConflictingLock = conflict.encode(); conflict.mount == c.mount {
		c.response.HolderHostPid = conflict.hostPID
	}
	return probeHolders(c, requested)
}

// transferLocks transfers the locks of request.InheritedOwner on an earlier mount to request.Owner.
func transferLocks(c *call, request *jobfspb.LockRequest) {
	c.mount.hasNamedOwners = true
	locks := c.node.getSharing().locks
	for index, lock := range locks {
		if lock.rank == c.mount.rank && lock.mount != c.mount && lock.owner == request.InheritedOwner {
			locks[index].mount, locks[index].owner, locks[index].handle, locks[index].hostPID = c.mount, request.Owner, request.Handle, request.HostPid
		}
	}
}

func (s *Server) releaseProcessLocks(c *call, request *jobfspb.LockRequest) {
	if requested := newRequestedLock(c.mount, request); !c.mount.isRestoring {
		s.removeLocks(c.node, func(lock heldLock) bool { return lock.hasSameOwner(requested) })
	}
}

// cancelLockWait does nothing if the lock has been granted, because that response is on its way.
func (s *Server) cancelLockWait(c *call, requestID uint64) {
	sharing := c.node.getSharing()
	index := slices.IndexFunc(sharing.lockWaiters, func(waiter *call) bool {
		return waiter.session == c.session && waiter.request.Id == requestID
	})
	if index >= 0 {
		if request := sharing.lockWaiters[index].request.GetSetLock(); request.Wait && s.config.Arbiter != nil {
			if sharing.interruptedOwners == nil || len(sharing.interruptedOwners) >= maxLockWaiterCount {
				sharing.interruptedOwners = map[uint64]bool{}
			}
			sharing.interruptedOwners[request.Owner] = true
		}
		s.completeLocked(sharing.lockWaiters[index], wire.GuestError(unix.EINTR), nil)
		sharing.lockWaiters = slices.Delete(sharing.lockWaiters, index, index+1)
	}
}

func (s *Server) listLockedInodes(rank uint32) []uint64 {
	var numbers []uint64
	for node := range s.lockedInodes {
		if slices.ContainsFunc(node.sharing.locks, func(lock heldLock) bool { return lock.rank == rank }) {
			numbers = append(numbers, node.number)
		}
	}
	return numbers
}

func (s *Server) encodeLocks() []*jobfspb.HeldLock {
	var saved []*jobfspb.HeldLock
	for node := range s.lockedInodes {
		for _, lock := range node.sharing.locks {
			saved = append(saved, &jobfspb.HeldLock{Inode: node.number, Rank: lock.rank, Lock: lock.encode(), Owner: lock.owner})
		}
	}
	return saved
}

func (s *Server) restoreLocks(saved []*jobfspb.HeldLock) error {
	for _, held := range saved {
		node := s.tree.Inodes[held.Inode]
		if node == nil {
			return fmt.Errorf("load job directory: %w: rank %d has a lock on missing inode %d", dirformat.ErrInvalidImage, held.Rank, held.Inode)
		}
		lock := newHeldLock(held.Lock, held.Rank)
		lock.owner = held.Owner
		s.storeLocks(node, append(node.getSharing().locks, lock))
	}
	return nil
}
