package jobfs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/jobfs/wire"
	"github.com/gang-cluster/gang/internal/sparse"
)

const (
	// maxReadAhead keeps a 10 Gbit/s link with a round trip of 3 ms busy.
	maxReadAhead = 4 << 20
	// mappingReadAhead is fetched after a page fault, because programs touch their code in no order.
	mappingReadAhead = 2 << 20
)

func (m *Mount) readFile(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.ReadIn](message)
	handle := m.getHandle(input.Fh)
	if handle == nil {
		request.ReplyStatus(unix.EBADF)
		return
	}
	if m.transferSlots.Acquire(m.ctx, 1) != nil {
		return
	}
	requested := sparse.Extent{Offset: input.Offset, Length: uint64(input.Size)}
	readAhead := handle.trackRead(requested)
	// The kernel names a lock owner in every read except those that fill the page cache.
	if input.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		readAhead = mappingReadAhead
		m.noteMapping(request, handle)
	}
	attributes, isExclusive := m.connection.getLease(request.NodeId)
	if attributes == nil && handle.isReadOnly {
		m.renewLease(request)
	}
	// Every write outdates all cached blocks of a file, so a handle that is writing bypasses the cache.
	if attributes == nil || isExclusive && !handle.isReadOnly {
		m.readFromServer(request, requested)
		return
	}
	requested.Length = min(requested.Length, attributes.Size-min(attributes.Size, requested.Offset))
	m.readFromCache(request, attributes, requested, readAhead)
}

// trackRead returns how many bytes to fetch beyond read. The distance grows with a sequential run.
func (h *fileHandle) trackRead(read sparse.Extent) uint64 {
	if read.Offset != h.runEnd {
		h.runStart = read.Offset
	}
	h.runEnd = read.End()
	return min(maxReadAhead, 8*(read.Offset-h.runStart))
}

func (m *Mount) noteMapping(request fusedev.Request, handle *fileHandle) {
	if !handle.isMappingNoted {
		handle.isMappingNoted = true
		remote := m.newRequest(request)
		remote.Operation = &jobfspb.Request_NoteMapping{NoteMapping: true}
		m.connection.send(remote, nil, nil)
	}
}

// renewLease asks for a lease in the background, for later reads.
func (m *Mount) renewLease(request fusedev.Request) {
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_GetAttributes{GetAttributes: true}
	m.connection.send(remote, nil, func(*jobfspb.Response, []byte) {})
}

func (m *Mount) sendRead(inode uint64, extent sparse.Extent, handler responseHandler) {
	m.connection.send(&jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_Read{
		Read: &jobfspb.Range{Offset: extent.Offset, Length: uint32(extent.Length)},
	}}, nil, handler)
}

// readFromServer answers request and releases its transfer slot.
func (m *Mount) readFromServer(request fusedev.Request, extent sparse.Extent) {
	m.sendRead(request.NodeId, extent, func(response *jobfspb.Response, data []byte) {
		defer m.transferSlots.Release(1)
		if response.Errno != 0 {
			request.ReplyStatus(unix.Errno(response.Errno))
			return
		}
		request.ReplyBytes(data)
	})
}

// readFromCache answers request and releases its transfer slot. extent is within the file.
func (m *Mount) readFromCache(request fusedev.Request, attributes *jobfspb.Attributes, extent sparse.Extent, readAhead uint64) {
	var blocks []*cachedBlock
	end := min(extent.End()+readAhead, attributes.Size)
	for index := extent.Offset / cacheBlockSize; extent.Length > 0 && index*cacheBlockSize < end; index++ {
		block := m.fetchBlock(blockKey{attributes.Inode, attributes.Version, index})
		switch {
		case block == nil:
		case index*cacheBlockSize < extent.End():
			blocks = append(blocks, block)
		default:
			m.connection.blocks.unpinBlock(block)
		}
	}
	if slices.ContainsFunc(blocks, func(block *cachedBlock) bool { return !block.isFilled() }) {
		go m.replyFromBlocks(request, extent, blocks)
	} else {
		m.replyFromBlocks(request, extent, blocks)
	}
}

// fetchBlock returns the pinned block for key, or nil, and requests its contents if nobody has.
func (m *Mount) fetchBlock(key blockKey) *cachedBlock {
	block, isNew := m.connection.blocks.pinBlock(key)
	if isNew {
		m.sendRead(key.inode, sparse.Extent{Offset: key.index * cacheBlockSize, Length: cacheBlockSize}, func(response *jobfspb.Response, data []byte) {
			if response.Errno != 0 || response.Inode.GetAttributes().GetVersion() != key.version {
				data = nil
			}
			m.connection.blocks.fillBlock(block, data)
		})
	}
	return block
}

// replyFromBlocks unpins blocks. It reads from the server if they do not supply all of extent.
func (m *Mount) replyFromBlocks(request fusedev.Request, extent sparse.Extent, blocks []*cachedBlock) {
	buffer := wire.NewBuffer(int(extent.Length))
	defer buffer.Release()
	offset := extent.Offset
	for _, block := range blocks {
		length := min(extent.End()-offset, cacheBlockSize-offset%cacheBlockSize)
		part := buffer.Bytes()[offset-extent.Offset:][:length]
		if block.key.index == offset/cacheBlockSize && m.connection.blocks.readBlock(m.ctx, block, part, offset%cacheBlockSize) {
			offset += length
		}
		m.connection.blocks.unpinBlock(block)
	}
	if offset < extent.End() {
		m.readFromServer(request, extent)
		return
	}
	request.ReplyBytes(buffer.Bytes())
	m.transferSlots.Release(1)
}
