package jobfs

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// serveRead answers a read on its own goroutine, because the image may be on another host.
func (s *Server) serveRead(c *call, request *jobfspb.Range) {
	session := c.session
	if session.readSlots.Acquire(session.ctx, 1) != nil {
		return
	}
	defer session.readSlots.Release(1)
	if session.queue.WaitForCapacity(session.ctx) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	var data *wire.Buffer
	storedExtents, err := s.locateRead(c, request)
	if len(storedExtents) == 0 && err == nil && c.node.Base != nil && !c.node.isRunningProgram() {
		data, err = s.readBaseFile(c, request)
	} else if len(storedExtents) > 0 {
		sharedExtents := slices.DeleteFunc(c.node.Extents.Clip(storedExtents.GetBounds()), func(part extentmap.Extent) bool { return !isSharedInput(part.Owner) })
		finishRead := s.storage.beginRead(c.node.Slot, storedExtents, sharedExtents)
		s.mu.Unlock()
		data, err = finishRead()
		s.mu.Lock()
	}
	s.completeLocked(c, err, data)
}

// locateRead tells the client which parts of a read are in volumes, and returns the other parts.
func (s *Server) locateRead(c *call, request *jobfspb.Range) (extentmap.Map, error) {
	node := c.node
	switch {
	case s.tree.Inodes[node.number] == nil:
		return nil, wire.GuestError(unix.ESTALE)
	case !dirformat.IsRegular(node.Mode) || request.Length > wire.MaxPayloadSize:
		return nil, wire.GuestError(unix.EINVAL)
	}
	if err := prepareRead(c, node); err != nil {
		return nil, err
	}
	if !request.IsForMapping {
		if err := collectMappedChanges(c); err != nil {
			return nil, err
		}
	}
	// The response carries no lease, because a recall could overtake it while the image is read.
	c.response.Inode = &jobfspb.InodeState{Attributes: node.getAttributes()}
	if node.Base != nil && !node.isRunningProgram() {
		return nil, s.holdBaseFile(c, node)
	}
	start, end := wire.ClipRead(request.Offset, uint64(request.Length), node.size)
	inVolumes := slices.DeleteFunc(node.Extents.Clip(start, end), func(part extentmap.Extent) bool { return isSharedInput(part.Owner) })
	if len(inVolumes) > 0 {
		c.response.Extents = inVolumes.Encode()
		c.response.VolumeAddresses = node.listVolumeAddresses(c.response.Extents.Objects)
	}
	return inVolumes.ListGaps(start, end), nil
}

// writeFile stores a write that no lease could cover.
func (s *Server) writeFile(c *call, write *jobfspb.Write) error {
	node, data := c.node, c.payload.Bytes()
	if !dirformat.IsRegular(node.Mode) {
		return wire.GuestError(unix.EINVAL)
	}
	if err := s.copyFromBase(c, node); err != nil {
		return err
	}
	if write.Append {
		if err := waitForAppendLock(c); err != nil {
			return err
		}
	}
	if err := prepareChange(c, node); err != nil {
		return err
	}
	offset, isWithinLimit := wire.GetWriteOffset(write.Offset, write.Append, len(data), node.size)
	if !isWithinLimit {
		return wire.GuestError(unix.EFBIG)
	}
	parts := extentmap.Map{{Start: offset, End: offset + uint64(len(data))}}
	if write.IsWriteback {
		var err error
		if parts, err = checkWriteback(c, offset, parts[0].End); errors.Is(err, ErrMappingConflict) {
			return s.rejectCall(c, err, nil)
		} else if err != nil {
			return err
		}
	}
	if write.Append {
		node.beginAppends()
	}
	for _, part := range parts {
		previousSize := node.size
		node.size = max(node.size, part.End)
		s.markContentsChanged(c, node, part.Start, part.End, previousSize, write.Time)
		s.assignExtents(node, extentmap.Map{{Start: part.Start, End: part.End}}, nil)
		if part.End-part.Start == uint64(len(data)) {
			s.storage.writeAt(node.Slot, c.payload, offset)
			c.payload = nil
		} else {
			s.storage.writeAt(node.Slot, wire.Append(nil, data[part.Start-offset:part.End-offset]), part.Start)
		}
	}
	c.response.Inode, c.response.WriteOffset = s.grantLease(c, node, jobfspb.Lease_LEASE_EXCLUSIVE), offset
	return nil
}

// waitForAppendLock defers c while another mount is in an append that takes several requests.
func waitForAppendLock(c *call) error {
	if sharing := c.node.getSharing(); sharing.appender != nil && sharing.appender != c.mount {
		sharing.appendWaiters = append(sharing.appendWaiters, c)
		return errDeferred
	}
	return nil
}

func lockAppends(c *call) error {
	if err := waitForAppendLock(c); err != nil {
		return err
	}
	if err := prepareRead(c, c.node); err != nil {
		return err
	}
	c.node.sharing.appender = c.mount
	return nil
}

func (s *Server) unlockAppends(mount *attachment, node *Inode) {
	if sharing := node.getSharing(); sharing.appender == mount {
		sharing.appender = nil
		s.resumeCalls(&sharing.appendWaiters)
	}
}

// markContentsChanged does the accounting for a change of [start, end) by c. node has its new size.
func (s *Server) markContentsChanged(c *call, node *Inode, start, end, previousSize uint64, now int64) {
	node.Version++
	node.markModified(now)
	node.endAppends(start < previousSize)
	s.recordContentChange(c, node, start, previousSize)
	invalidateChangedMappings(c, node, start, end)
}

func (s *Server) resizeFile(c *call, node *Inode, size uint64) error {
	switch {
	case !dirformat.IsRegular(node.Mode):
		return wire.GuestError(unix.EINVAL)
	case size > dirformat.MaxFileSize:
		return wire.GuestError(unix.EFBIG)
	}
	if size == 0 {
		s.truncateBaseFile(node)
	}
	node.endAppends(true)
	previousSize := node.size
	s.setFileSize(node, size)
	s.markContentsChanged(c, node, min(size, previousSize), max(size, previousSize), previousSize, time.Now().UnixNano())
	return nil
}

func (s *Server) setFileSize(node *Inode, size uint64) {
	if size < node.size {
		s.assignExtents(node, extentmap.Map{{Start: size, End: node.size}}, nil)
		s.storage.truncate(node.Slot, size)
	}
	node.size = size
}

func (s *Server) allocateFile(c *call, size uint64) error {
	if size > c.node.size {
		if err := s.copyFromBase(c, c.node); err != nil {
			return err
		}
	}
	if err := prepareChange(c, c.node); err != nil || size <= c.node.size {
		return err
	}
	return s.resizeFile(c, c.node, size)
}

func (s *Server) setAttributes(c *call, change *jobfspb.SetAttributes) error {
	node := c.node
	if !dirformat.IsPermitted(node.Mode, change.RequiredAccess, c.mount.isSuperuser) {
		return wire.GuestError(unix.EACCES)
	}
	if node.Mode&dirformat.ModeRestrictions != 0 || change.IsForeignGroup && (node.groupID == nil || *node.groupID != change.GetGroupId()) {
		return wire.GuestError(unix.EPERM)
	}
	if change.Size == nil && !c.request.OneWay {
		if err := s.requireName(c, node); err != nil {
			return err
		}
	}
	if change.Size == nil || *change.Size > 0 {
		if err := s.copyFromBase(c, node); err != nil {
			return err
		}
	}
	if !c.request.OneWay { // Otherwise the client has an exclusive lease, and has updated its own cache.
		if err := prepareChange(c, node, s.getNamespaceOf(node)); err != nil {
			return err
		}
	}
	if change.Size != nil {
		if err := s.resizeFile(c, node, *change.Size); err != nil {
			return err
		}
	}
	if change.Mode != nil {
		s.tree.recordFormerMode(node)
		node.Mode = node.Mode&unix.S_IFMT | *change.Mode&^unix.S_IFMT
	}
	if change.GroupId != nil {
		node.groupID = change.GroupId
	}
	if node.Children != nil && (change.Mode != nil || change.GroupId != nil) {
		node.Version++
	}
	if change.AccessTime != nil {
		node.accessTime = *change.AccessTime
	}
	if change.ModificationTime != nil {
		node.modificationTime = *change.ModificationTime
	}
	s.recordAttributeChange(node)
	if c.request.OneWay {
		node.markChanged(node.modificationTime)
		return nil
	}
	node.markChanged(time.Now().UnixNano())
	return s.describeInode(c, node)
}
