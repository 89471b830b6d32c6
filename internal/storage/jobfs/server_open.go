package jobfs

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// replacedInodeLifetime is how long a file outlives its last name. A rank that has looked up the name
// can then still open it, as on a local file system.
const replacedInodeLifetime = time.Second

// attachment is the server's state of one Mount.
type attachment struct {
	session     *session
	id          uint64
	rank        uint32
	isSuperuser bool
	isRestoring bool
	// isBeingKilled is set by Mount.PrepareKill.
	isBeingKilled bool
	// hasNamedOwners is set once the restored VM has named an owner of inherited locks.
	hasNamedOwners bool
	openInodes     map[*Inode]struct{}
	commands       map[uint64]pendingCommand // by ID
	lastCommandID  uint64
	// renamedDirectories were renamed while the mount was restoring.
	renamedDirectories map[*Inode]struct{}
	// lockWaits contains at least the mount's waiting lock requests with LockRequest.DetectsDeadlock.
	lockWaits map[*call]struct{}
}

// openState is one mount's use of an inode.
type openState struct {
	handleCount, writerCount int
	// These accumulate the fields of jobfspb.Mapping.
	isMapped, isMappedWritable, hasCachedPages bool
	// isOutdated is set if the contents changed while the mount was restoring.
	isOutdated bool
}

type replacedInode struct {
	node   *Inode
	expiry time.Time
}

func (s *Server) attachMount(c *call, attach *jobfspb.Attach) error {
	if attach.ProtocolVersion != wire.ProtocolVersion || c.mount != nil {
		c.response.Failure = fmt.Sprintf("mount %d with protocol version %d refused: expected a new mount with version %d",
			c.request.Mount, attach.ProtocolVersion, wire.ProtocolVersion)
		return nil
	}
	c.session.mounts[c.request.Mount] = &attachment{
		session: c.session, id: c.request.Mount, rank: attach.Rank,
		isSuperuser: attach.IsSuperuser, isRestoring: attach.IsRestoring, openInodes: map[*Inode]struct{}{},
		commands: map[uint64]pendingCommand{}, renamedDirectories: map[*Inode]struct{}{}, lockWaits: map[*call]struct{}{},
	}
	c.response.LockedInodes, c.response.TracksCloses = s.listLockedInodes(attach.Rank), s.publication.isTracking
	return nil
}

func (s *Server) detachMount(session *session, id uint64, keepState bool) {
	mount := session.mounts[id]
	delete(session.mounts, id)
	for node := range mount.openInodes {
		if keepState {
			s.addInheritedOpen(node, mount.rank)
		}
		s.removeLocks(node, func(lock heldLock) bool { return !keepState && lock.mount == mount })
		s.resumeCalls(&node.sharing.lockWaiters) // Ends the mount's own waits.
		s.closeInode(mount, node)
	}
	s.cancelCommands(mount)
}

func (s *Server) addInheritedOpen(node *Inode, rank uint32) {
	if sharing := node.getSharing(); !slices.Contains(sharing.inheritedRanks, rank) {
		sharing.inheritedRanks = append(sharing.inheritedRanks, rank)
		s.inheritedOpens[rank] = append(s.inheritedOpens[rank], node)
	}
}

// dropUnclaimedState drops the locks and unlinked files that mount inherited and has not reopened.
func (s *Server) dropUnclaimedState(mount *attachment) {
	for _, node := range slices.Collect(maps.Keys(s.lockedInodes)) {
		if node.sharing.opens[mount] == nil {
			s.removeLocks(node, func(lock heldLock) bool { return lock.rank == mount.rank })
		}
	}
	nodes := s.inheritedOpens[mount.rank]
	delete(s.inheritedOpens, mount.rank)
	for _, node := range nodes {
		node.sharing.inheritedRanks = slices.DeleteFunc(node.sharing.inheritedRanks, func(rank uint32) bool { return rank == mount.rank })
		s.deleteIfUnused(node)
	}
}

func (sharing *sharingState) listOpenRanks() []uint32 {
	ranks := slices.Clone(sharing.inheritedRanks)
	for mount := range sharing.opens {
		ranks = append(ranks, mount.rank)
	}
	slices.Sort(ranks)
	return slices.Compact(ranks)
}

func (s *Server) openInode(c *call, node *Inode, open *jobfspb.Open) error {
	// The client has checked a one-way request against its lease, and has already answered the guest.
	if !c.request.OneWay {
		if err := s.prepareOpen(c, node, open); err != nil {
			return err
		}
	}
	if c.request.OneWay {
		_ = s.holdBaseFile(nil, node) // No call waits for the result.
	}
	sharing := node.getSharing()
	if sharing.openTime = time.Now(); sharing.opens[c.mount] == nil {
		sharing.opens[c.mount] = &openState{}
		c.mount.openInodes[node] = struct{}{}
	}
	if sharing.opens[c.mount].handleCount++; open.IsWritable {
		s.recordWritableOpen(c.mount, node)
	}
	if open.RequiredAccess&unix.R_OK != 0 && !open.Truncate {
		s.recordLockedRead(node)
	}
	return nil
}

func (s *Server) prepareOpen(c *call, node *Inode, open *jobfspb.Open) error {
	if !dirformat.IsPermitted(node.Mode, open.RequiredAccess, c.mount.isSuperuser) {
		return wire.GuestError(unix.EACCES)
	}
	if node.getSharing().isSuperseded && (open.IsWritable || open.Truncate) {
		return wire.GuestError(unix.ESTALE) // The kernel resolves the path again.
	}
	if err := s.rejoinLockedFile(c, node); err != nil {
		return err
	}
	// The kernel repeats an open after ESTALE, but not the fstat with which opendir follows it.
	if node.Children != nil && node.isBaseOnly() {
		if err := s.updateBaseAttributes(c, node); err != nil {
			return err
		}
	}
	if !open.Truncate || !dirformat.IsRegular(node.Mode) {
		if err := s.holdBaseFile(c, node); err != nil {
			return err
		}
		if open.RequiredAccess&unix.X_OK != 0 {
			if err := s.saveProgram(c, node); err != nil {
				return err
			}
		}
		if node.Base.isOpen() && open.RequiredAccess&unix.R_OK != 0 && !node.live.GetWasRead() {
			node.updateLiveState(func(live *jobfspb.LiveState) { live.WasRead = true })
		}
		return s.describeInode(c, node)
	}
	if err := s.prepareContentChange(c, node); err != nil {
		return err
	}
	if err := prepareChange(c, node); err != nil {
		return err
	}
	if err := s.resizeFile(c, node, 0); err != nil {
		return err
	}
	c.response.Inode = s.grantLease(c, node, jobfspb.Lease_LEASE_EXCLUSIVE)
	return nil
}

func (s *Server) releaseHandle(c *call, handle uint64) {
	open := c.node.getSharing().opens[c.mount]
	if open == nil {
		return
	}
	if open.handleCount--; c.request.ReleasesWriter {
		s.releaseWriter(c.mount, c.node)
	}
	isLast := open.handleCount == 0
	if !c.mount.isRestoring {
		s.removeLocks(c.node, func(lock heldLock) bool {
			return lock.mount == c.mount && lock.handle == handle || isLast && lock.rank == c.mount.rank
		})
	}
	if isLast {
		s.closeInode(c.mount, c.node)
	}
}

func (s *Server) closeInode(mount *attachment, node *Inode) {
	delete(node.sharing.opens, mount)
	delete(mount.openInodes, node)
	s.unlockAppends(mount, node)
	s.deleteIfUnused(node)
}

// deleteIfUnused deletes an inode that has no name and is open nowhere.
func (s *Server) deleteIfUnused(node *Inode) {
	sharing := node.getSharing()
	if len(sharing.opens) > 0 || len(sharing.inheritedRanks) > 0 {
		return
	}
	if node.releaseBaseFile(); !node.isUnlinked() || sharing.isReplaced || s.tree.Inodes[node.number] == nil {
		return
	}
	s.tree.deleteInode(node)
	s.removeLocks(node, func(heldLock) bool { return true })
	for holder := range sharing.leases {
		holder.queue.Push(&jobfspb.Response{Recall: &jobfspb.Recall{Inode: node.number}}, nil)
		s.endLease(holder, node)
	}
	if dirformat.IsRegular(node.Mode) {
		s.discardBaseContents(node)
		s.setFileSize(node, 0)
	}
}

// retainReplacedInode keeps node for replacedInodeLifetime.
func (s *Server) retainReplacedInode(node *Inode) {
	if sharing := node.getSharing(); node.isUnlinked() && !sharing.isReplaced {
		sharing.isReplaced = true
		s.replacedInodes = append(s.replacedInodes, replacedInode{node, time.Now().Add(replacedInodeLifetime)})
		time.AfterFunc(replacedInodeLifetime, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.failure == nil {
				s.expireReplacedInodes(time.Now())
			}
		})
	}
}

func (s *Server) expireReplacedInodes(now time.Time) {
	for len(s.replacedInodes) > 0 && !s.replacedInodes[0].expiry.After(now) {
		node := s.replacedInodes[0].node
		s.replacedInodes = s.replacedInodes[1:]
		node.sharing.isReplaced = false
		s.deleteIfUnused(node)
	}
}
