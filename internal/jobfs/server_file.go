package jobfs

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/jobfs/wire"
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
	data, imageReads, err := s.readLayers(c, request)
	if len(imageReads) > 0 {
		image, imageReaders := s.backing.Image, s.imageReaders
		imageReaders.Add(1)
		s.mu.Unlock()
		err = blockmap.ReadImage(s.ctx, image, imageReads)
		imageReaders.Done()
		s.mu.Lock()
	}
	s.completeLocked(c, err, data)
}

func (s *Server) readLayers(c *call, request *jobfspb.Range) (*wire.Buffer, []blockmap.ImageRead, error) {
	node := c.node
	switch {
	case s.tree.inodes[node.number] == nil:
		return nil, nil, guestError(unix.ESTALE)
	case !isRegular(node.mode) || request.Length > wire.MaxPayloadSize:
		return nil, nil, guestError(unix.EINVAL)
	}
	if err := prepareRead(c, node); err != nil {
		return nil, nil, err
	}
	if err := collectMappedChanges(c, request); err != nil {
		return nil, nil, err
	}
	// The response carries no lease, because a recall could overtake it while the image is read.
	c.response.Inode = &jobfspb.InodeState{Attributes: node.getAttributes()}
	data := wire.NewBuffer(int(min(uint64(request.Length), node.size-min(node.size, request.Offset))))
	imageReads, err := node.contents.ReadLayers(s.backing.Scratch, data.Bytes(), request.Offset)
	return data, imageReads, err
}

// getWriteOffset returns where a write of length bytes begins in a file of the given size.
func getWriteOffset(requestedOffset uint64, isAppend bool, length int, size uint64) (offset uint64, isWithinLimit bool) {
	offset = requestedOffset
	if isAppend {
		offset = size
	}
	return offset, offset <= MaxFileSize-uint64(length)
}

func (s *Server) writeFile(c *call, write *jobfspb.Write) error {
	node, data := c.node, c.payload.Bytes()
	if !isRegular(node.mode) {
		return guestError(unix.EINVAL)
	}
	// A one-way write is covered by an exclusive lease, and the client has updated its own cache.
	if !c.request.OneWay {
		if err := prepareChange(c, node); err != nil {
			return err
		}
	}
	offset, isWithinLimit := getWriteOffset(write.Offset, write.Append, len(data), node.size)
	if !isWithinLimit {
		return guestError(unix.EFBIG)
	}
	if write.IsWriteback {
		if err := checkWriteback(c.mount, node); err != nil {
			return err
		}
	}
	s.markContentsChanged(c, node, write.Time)
	node.size = max(node.size, offset+uint64(len(data)))
	if err := node.contents.WriteAt(s.ctx, &s.backing, data, offset); err != nil {
		return err
	}
	if !c.request.OneWay {
		c.response.Inode = grantLease(c, node, jobfspb.Lease_LEASE_EXCLUSIVE)
	}
	return nil
}

// markContentsChanged does the accounting for a change of node's contents by c.
func (s *Server) markContentsChanged(c *call, node *inode, now int64) {
	node.version++
	node.markModified(now)
	s.changedFiles[node] = struct{}{}
	invalidateChangedMappings(c, node)
}

func (s *Server) resizeFile(c *call, node *inode, size uint64) error {
	switch {
	case !isRegular(node.mode):
		return guestError(unix.EINVAL)
	case size > MaxFileSize:
		return guestError(unix.EFBIG)
	}
	s.markContentsChanged(c, node, time.Now().UnixNano())
	isShrinking := size < node.size
	node.size = size
	if isShrinking {
		return node.contents.Truncate(s.ctx, &s.backing, size)
	}
	return nil
}

func (s *Server) allocateFile(c *call, size uint64) error {
	if err := prepareChange(c, c.node); err != nil || size <= c.node.size {
		return err
	}
	return s.resizeFile(c, c.node, size)
}

func (s *Server) setAttributes(c *call, change *jobfspb.SetAttributes) error {
	node := c.node
	if !isPermitted(node.mode, change.RequiredAccess, c.mount.isSuperuser) {
		return guestError(unix.EACCES)
	}
	if err := prepareChange(c, node); err != nil {
		return err
	}
	if change.Size != nil {
		if err := s.resizeFile(c, node, *change.Size); err != nil {
			return err
		}
	}
	if change.Mode != nil {
		node.mode = node.mode&unix.S_IFMT | *change.Mode&^unix.S_IFMT
		if node.children != nil {
			node.version++
		}
	}
	if change.AccessTime != nil {
		node.accessTime = *change.AccessTime
	}
	if change.ModificationTime != nil {
		node.modificationTime = *change.ModificationTime
	}
	node.markChanged(time.Now().UnixNano())
	return s.describeInode(c, node)
}
