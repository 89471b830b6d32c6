package jobfs

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// contentionPeriod is how long after a recall an inode is served without leases on the whole
// of it. Hosts that use one file or directory together then pay no recall for each operation.
const contentionPeriod = 200 * time.Millisecond

// sharingState is how clients currently use an inode.
type sharingState struct {
	leases map[*session]heldLease
	// leasedRanges assigns ranges to the numbers of the sessions that may write them.
	leasedRanges extentmap.Map
	// leaseWaiters are executed again when no recall is outstanding.
	leaseWaiters   []*call
	recallCount    int
	contendedUntil time.Time

	// creator has created the last creationCount files of a directory, since its last delegation.
	creator       *session
	creationCount int

	opens map[*attachment]*openState
	// inheritedRanks had the inode open in a mount that no longer exists.
	inheritedRanks []uint32
	isReplaced     bool
	// closeSequence is that of the latest close of a descriptor after a change.
	closeSequence uint64
	// publishedSequence is that of the publication after which watchPublishedFiles last selected the file.
	// isSuperseded means that the file has lost its last name to someone else's version.
	publishedSequence uint64
	isSuperseded      bool
	// markedChangeTime is the change time at which the published file last had the mark of the job.
	markedChangeTime int64
	// isLogFile is set by OpenLogFile.
	isLogFile bool

	locks       []heldLock
	lockWaiters []*call
	// firstLockCall has its lock in locks, and is not answered yet. openTime is that of the newest open.
	firstLockCall *call
	openTime      time.Time
	// interruptedOwners have had no lock request since an interrupted wait.
	interruptedOwners map[uint64]bool
	// lockClaim may be nil. Until queryExpiry, a transaction of SQLite does not ask for another job's claim.
	lockClaim       *lockClaim
	queryExpiry     time.Time
	hasHadLockClaim bool
	// isEmptiedUnderLock is the result of isGuardedTruncation for the newest change of the contents.
	isEmptiedUnderLock bool
	// lockVersions is set by recordLockVersion.
	lockVersions lockVersions

	// pipeUses is set for a named pipe, by rank.
	pipeUses map[uint32]pipeUse

	// appender, if set, is the only mount that may append.
	appender      *attachment
	appendWaiters []*call
}

type heldLease struct {
	// kind is the lease on the whole inode, if any.
	kind       jobfspb.Lease
	hasRanges  bool
	isRecalled bool
}

func (l heldLease) permitsWrites() bool {
	return l.kind == jobfspb.Lease_LEASE_EXCLUSIVE || l.hasRanges
}

func (n *Inode) getSharing() *sharingState {
	if n.sharing == nil {
		n.sharing = &sharingState{leases: map[*session]heldLease{}, opens: map[*attachment]*openState{}}
	}
	return n.sharing
}

// recallLeases recalls the leases on node for which isConflicting is true, and reports whether there are any.
func recallLeases(node *Inode, isConflicting func(*session, heldLease) bool) (mustWait bool) {
	sharing := node.getSharing()
	for holder, lease := range sharing.leases {
		if !isConflicting(holder, lease) {
			continue
		}
		mustWait = true
		if !lease.isRecalled {
			lease.isRecalled = true
			sharing.leases[holder] = lease
			sharing.recallCount++
			holder.queue.Push(&jobfspb.Response{Recall: &jobfspb.Recall{Inode: node.number, NeedsAcknowledgement: true}}, nil)
		}
	}
	return mustWait
}

// prepareRead defers c while another client may have unreported writes to node.
func prepareRead(c *call, node *Inode) error {
	if recallLeases(node, func(holder *session, lease heldLease) bool { return holder != c.session && lease.permitsWrites() }) {
		node.sharing.leaseWaiters = append(node.sharing.leaseWaiters, c)
		return errDeferred
	}
	return nil
}

// prepareChange defers c while another client caches one of nodes, which may contain nil. Otherwise
// it invalidates the requester's own cache; that recall precedes the response, so nothing waits for it.
func prepareChange(c *call, nodes ...*Inode) error {
	var awaited *Inode
	for _, node := range nodes {
		if node != nil && recallLeases(node, func(holder *session, _ heldLease) bool { return holder != c.session }) {
			awaited = node
		}
	}
	if awaited != nil {
		awaited.sharing.leaseWaiters = append(awaited.sharing.leaseWaiters, c)
		return errDeferred
	}
	for _, node := range nodes {
		if _, isLeased := c.session.leasedInodes[node]; !isLeased {
			continue
		}
		c.session.queue.Push(&jobfspb.Response{Recall: &jobfspb.Recall{Inode: node.number}}, nil)
		// One-way requests may be in flight. The lease stays recorded, so that a recall waits for them.
	}
	return nil
}

// endLease records that session has dropped its lease on node.
func (s *Server) endLease(session *session, node *Inode) {
	sharing := node.getSharing()
	lease := sharing.leases[session]
	delete(sharing.leases, session)
	delete(session.leasedInodes, node)
	if lease.hasRanges {
		sharing.leasedRanges = slices.DeleteFunc(sharing.leasedRanges, func(leased extentmap.Extent) bool { return leased.Owner == session.number })
	}
	if !lease.isRecalled {
		return
	}
	sharing.contendedUntil = time.Now().Add(contentionPeriod)
	if sharing.recallCount--; sharing.recallCount == 0 {
		// Range requests go last, or each call after one would have to recall it again.
		var rangeRequests []*call
		sharing.leaseWaiters = slices.DeleteFunc(sharing.leaseWaiters, func(c *call) bool {
			if c.request.GetLeaseRanges() != nil {
				rangeRequests = append(rangeRequests, c)
			}
			return c.request.GetLeaseRanges() != nil
		})
		sharing.leaseWaiters = append(sharing.leaseWaiters, rangeRequests...)
		s.resumeCalls(&sharing.leaseWaiters)
	}
}

// grantLease returns the state of node with a lease of the given kind, unless node is contended.
// The caller has called prepareRead for a shared lease, or prepareChange for an exclusive one.
//
// A restoring mount gets no lease, so that the job does not depend on the destination of a
// migration before it commits.
func (s *Server) grantLease(c *call, node *Inode, kind jobfspb.Lease) *jobfspb.InodeState {
	state := &jobfspb.InodeState{Attributes: node.getAttributes()}
	sharing := node.getSharing()
	state.Attributes.IsPublished = node.isPublishedVersion()
	if c.mount.isRestoring || sharing.isLogFile || sharing.recallCount > 0 || time.Now().Before(sharing.contendedUntil) {
		return state
	}
	var hasMapping bool
	hasMapping, state.HasWritableMapping = sharing.findMappings()
	maxKind := jobfspb.Lease_LEASE_EXCLUSIVE
	if hasMapping || !s.hasExtentCapacity(node) || sharing.appender != nil && sharing.appender.session != c.session {
		maxKind = jobfspb.Lease_LEASE_SHARED
	}
	lease := sharing.leases[c.session]
	lease.kind = max(min(kind, maxKind), lease.kind)
	sharing.leases[c.session], c.session.leasedInodes[node] = lease, struct{}{}
	state.Lease, state.SoleObject = min(lease.kind, maxKind), node.findSoleObject(c.session)
	return state
}

// describeInode answers c with the state of node.
func (s *Server) describeInode(c *call, node *Inode) error {
	if err := prepareRead(c, node); err != nil {
		return err
	}
	c.response.Inode = s.grantLease(c, node, jobfspb.Lease_LEASE_SHARED)
	return nil
}
