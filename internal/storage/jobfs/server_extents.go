package jobfs

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// maxFileExtentCount keeps the answer to any read within one frame. Writes to a file that has more
	// extents go to the server, which needs none for its own data.
	maxFileExtentCount = 1 << 18
	// maxLeasedRangeCount is the number of leased ranges of one file above which all are recalled.
	maxLeasedRangeCount = 1 << 18
)

// objectUse is what the server knows about an object that a file refers to.
type objectUse struct {
	extentCount int
	// holder is nil after a restart, until a client announces the object.
	holder *session
}

// AssignExtents applies changes to the extent map of node. It leaves the objects that lose their last
// extent in node.objects, and returns their IDs.
func (t *Tree) AssignExtents(node *Inode, changes extentmap.Map) (unusedIDs []uint64) {
	first, last, replacement := node.Extents.Overlay(changes)
	for _, added := range replacement {
		if node.objects == nil {
			node.objects = map[uint64]*objectUse{}
		}
		if node.objects[added.Owner] == nil {
			node.objects[added.Owner] = &objectUse{}
		}
		node.objects[added.Owner].extentCount++
	}
	for _, removed := range node.Extents[first:last] {
		use := node.objects[removed.Owner]
		if use.extentCount--; use.extentCount == 0 {
			unusedIDs = append(unusedIDs, removed.Owner)
		}
	}
	t.metadataBytes += (len(replacement) - (last - first)) * extentCostBytes
	node.Extents = slices.Replace(node.Extents, first, last, replacement...)
	return unusedIDs
}

// assignExtents applies changes, whose objects are in the volume of writer, and releases the objects
// that they displace.
func (s *Server) assignExtents(node *Inode, changes extentmap.Map, writer *session) {
	for _, id := range s.tree.AssignExtents(node, changes) {
		if holder := node.objects[id].holder; holder != nil {
			s.reportUnusedObject(holder, fsvolume.ObjectKey{Inode: node.number, ID: id})
		}
		delete(node.objects, id)
	}
	for _, change := range changes {
		if change.Owner != 0 {
			node.objects[change.Owner].holder = writer
		}
	}
}

// reportUnusedObject lets holder delete an object, unless it has written to it again meanwhile. The report
// waits for the end of a snapshot, which may refer to the object before the holder has taken its own.
func (s *Server) reportUnusedObject(holder *session, key fsvolume.ObjectKey) {
	if s.snapshot != nil {
		s.snapshot.unusedObjects[key] = holder
		return
	}
	holder.queue.Push(&jobfspb.Response{UnusedObject: key.Encode(), LastReceivedId: holder.lastReceivedID}, nil)
}

func (s *Server) hasExtentCapacity(node *Inode) bool {
	return len(node.Extents) < maxFileExtentCount && s.tree.hasCapacity()
}

func (s *Server) recordAnnouncement(holder *session, announcement *jobfspb.Announcement) {
	holder.volumeAddress = announcement.Address
	for _, key := range announcement.Objects {
		if node := s.tree.Inodes[key.Inode]; node != nil && node.objects[key.Id] != nil {
			node.objects[key.Id].holder = holder
		} else {
			s.reportUnusedObject(holder, fsvolume.ObjectKey{Inode: key.Inode, ID: key.Id})
		}
	}
}

// recordWrites applies writes that a client has stored in its volume under a lease.
func (s *Server) recordWrites(c *call, record *jobfspb.WriteRecord) error {
	written, err := extentmap.Decode(record.Extents, dirformat.MaxFileSize)
	if err != nil || len(written) == 0 {
		return err
	}
	node := c.node
	if node == nil {
		for _, id := range record.Extents.Objects {
			s.reportUnusedObject(c.session, fsvolume.ObjectKey{Inode: c.request.Inode, ID: id})
		}
		return nil
	}
	if !dirformat.IsRegular(node.Mode) {
		return fmt.Errorf("a client wrote to inode %d, which has mode %#o", node.number, node.Mode)
	}
	if c.mount == nil {
		c.mount = &attachment{} // The last writer's mount was closed during its write.
	}
	start, end := written.GetBounds()
	previousSize := node.size
	node.size = max(node.size, end)
	s.markContentsChanged(c, node, start, end, previousSize, record.Time)
	s.assignExtents(node, written, c.session)
	if !s.hasExtentCapacity(node) {
		c.session.queue.Push(&jobfspb.Response{Recall: &jobfspb.Recall{Inode: node.number}}, nil)
	}
	return nil
}

// leaseRanges lets a client write the requested range to its volume: under an exclusive lease if it
// alone uses the file, and otherwise under a lease on that range and on the predicted ones that are
// free. A response without extents means that the write must go to the server.
func (s *Server) leaseRanges(c *call, request *jobfspb.RangeRequest) error {
	node, sharing := c.node, c.node.getSharing()
	if !dirformat.IsRegular(node.Mode) || request.Length > dirformat.MaxFileSize || request.Offset > dirformat.MaxFileSize-request.Length {
		return wire.GuestError(unix.EINVAL)
	}
	if err := s.copyFromBase(c, node); err != nil {
		return err
	}
	if hasMapping, _ := sharing.findMappings(); hasMapping || c.mount.isRestoring || sharing.isLogFile || !s.hasExtentCapacity(node) {
		return nil
	}
	required := extentmap.Extent{Start: request.Offset, End: request.Offset + request.Length, Owner: c.session.number}
	// A grant during a recall could keep the calls that wait for it from ever running.
	if sharing.recallCount > 0 || recallRange(c.session, node, required) {
		sharing.leaseWaiters = append(sharing.leaseWaiters, c)
		return errDeferred
	}
	lease, isHolder := sharing.leases[c.session]
	granted := extentmap.Map{required}
	if isAlone := len(sharing.leases) == 0 || isHolder && len(sharing.leases) == 1; isAlone && sharing.appender == nil && !time.Now().Before(sharing.contendedUntil) {
		c.response.Inode = s.grantLease(c, node, jobfspb.Lease_LEASE_EXCLUSIVE)
	} else {
		granted = sharing.listFreeRanges(request, c.session)
		granted.Assign(required)
		sharing.leasedRanges.Assign(granted...)
		lease.hasRanges = true
		sharing.leases[c.session], c.session.leasedInodes[node] = lease, struct{}{}
	}
	c.response.Extents = granted.Encode()
	return nil
}

// recallRange recalls the leases that keep requester from writing required, and reports whether there are any.
func recallRange(requester *session, node *Inode, required extentmap.Extent) (mustWait bool) {
	leasedRanges := node.sharing.leasedRanges
	overlapping := leasedRanges.Clip(required.Start, required.End).GroupByOwner()
	return recallLeases(node, func(holder *session, lease heldLease) bool {
		return len(leasedRanges) > maxLeasedRangeCount ||
			holder != requester && (lease.kind != jobfspb.Lease_LEASE_NONE || overlapping[holder.number] != nil)
	})
}

// listFreeRanges assigns to requester each predicted write, up to the first byte that another session has leased.
func (sharing *sharingState) listFreeRanges(request *jobfspb.RangeRequest, requester *session) (free extentmap.Map) {
	start, length := request.Offset, min(request.PredictedLength, dirformat.MaxFileSize)
	for range min(request.PredictedCount, wire.MaxPredictedCount) {
		end := min(start+length, dirformat.MaxFileSize)
		first, last := sharing.leasedRanges.FindOverlap(start, end)
		for _, leased := range sharing.leasedRanges[first:last] {
			if leased.Owner != requester.number {
				end = leased.Start
				break
			}
		}
		free = free.Add(extentmap.Extent{Start: start, End: end, Owner: requester.number})
		if request.Stride < length || request.Stride >= dirformat.MaxFileSize-start {
			break
		}
		start += request.Stride
	}
	return free
}

// findSoleObject returns the object that holds the whole file if it is in the volume of holder, or else 0.
func (n *Inode) findSoleObject(holder *session) uint64 {
	if id := n.Extents.FindOwner(0, n.size); id != 0 && n.objects[id].holder == holder {
		return id
	}
	return 0
}

func (n *Inode) listVolumeAddresses(ids []uint64) map[uint64]string {
	addresses := map[uint64]string{}
	for _, id := range ids {
		if holder := n.objects[id].holder; holder != nil {
			addresses[id] = holder.volumeAddress
		}
	}
	return addresses
}
