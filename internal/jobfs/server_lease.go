package jobfs

import (
	"time"

	"github.com/gang-cluster/gang/internal/jobfs/jobfspb"
)

// contentionPeriod is how long after a recall an inode is served without leases. Hosts that write
// one file or directory together then pay one round trip per operation, and no recall.
const contentionPeriod = 200 * time.Millisecond

// sharingState is how clients currently use an inode.
type sharingState struct {
	leases map[*session]heldLease
	// leaseWaiters are executed again when no recall is outstanding.
	leaseWaiters   []*call
	recallCount    int
	contendedUntil time.Time

	opens map[*attachment]*openState
	// inheritedRanks had the inode open in a mount that no longer exists.
	inheritedRanks []uint32
	isReplaced     bool

	locks       []heldLock
	lockWaiters []*call
}

type heldLease struct {
	kind       jobfspb.Lease
	isRecalled bool
}

func (n *inode) getSharing() *sharingState {
	if n.sharing == nil {
		n.sharing = &sharingState{leases: map[*session]heldLease{}, opens: map[*attachment]*openState{}}
	}
	return n.sharing
}

// recallLeases recalls the other sessions' leases that are at least as strong as weakest, and
// reports whether there are any.
func recallLeases(requester *session, node *inode, weakest jobfspb.Lease) (mustWait bool) {
	sharing := node.getSharing()
	for holder, lease := range sharing.leases {
		if holder == requester || lease.kind < weakest {
			continue
		}
		mustWait = true
		if !lease.isRecalled {
			sharing.leases[holder] = heldLease{kind: lease.kind, isRecalled: true}
			sharing.recallCount++
			holder.queue.Push(&jobfspb.Response{Recall: &jobfspb.Recall{Inode: node.number, NeedsAcknowledgement: true}}, nil)
		}
	}
	return mustWait
}

// prepareRead defers c while another client may have writes to node in flight.
func prepareRead(c *call, node *inode) error {
	if recallLeases(c.session, node, jobfspb.Lease_LEASE_EXCLUSIVE) {
		node.sharing.leaseWaiters = append(node.sharing.leaseWaiters, c)
		return errDeferred
	}
	return nil
}

// prepareChange defers c while another client caches one of nodes, which may contain nil. Otherwise
// it invalidates the requester's own cache; that recall precedes the response, so nothing waits for it.
func prepareChange(c *call, nodes ...*inode) error {
	var awaited *inode
	for _, node := range nodes {
		if node != nil && recallLeases(c.session, node, jobfspb.Lease_LEASE_SHARED) {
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
func (s *Server) endLease(session *session, node *inode) {
	sharing := node.getSharing()
	lease := sharing.leases[session]
	delete(sharing.leases, session)
	delete(session.leasedInodes, node)
	if !lease.isRecalled {
		return
	}
	sharing.contendedUntil = time.Now().Add(contentionPeriod)
	if sharing.recallCount--; sharing.recallCount == 0 {
		s.resumeCalls(&sharing.leaseWaiters)
	}
}

// grantLease returns the state of node with a lease of the given kind, unless node is contended.
// The caller has called prepareRead for a shared lease, or prepareChange for an exclusive one.
//
// A restoring mount gets no lease, so that the job does not depend on the destination of a
// migration before it commits.
func grantLease(c *call, node *inode, kind jobfspb.Lease) *jobfspb.InodeState {
	state := &jobfspb.InodeState{Attributes: node.getAttributes()}
	sharing := node.getSharing()
	if c.mount.isRestoring || sharing.recallCount > 0 || time.Now().Before(sharing.contendedUntil) {
		return state
	}
	state.Lease = max(kind, sharing.leases[c.session].kind)
	sharing.leases[c.session] = heldLease{kind: state.Lease}
	c.session.leasedInodes[node] = struct{}{}
	var hasMapping bool
	if hasMapping, state.HasWritableMapping = sharing.findMappings(); hasMapping {
		state.Lease = jobfspb.Lease_LEASE_SHARED
	}
	return state
}

// describeInode answers c with the state of node.
func (s *Server) describeInode(c *call, node *inode) error {
	if err := prepareRead(c, node); err != nil {
		return err
	}
	c.response.Inode = grantLease(c, node, jobfspb.Lease_LEASE_SHARED)
	return nil
}
