package fsclient

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// maxReadAhead keeps a 10 Gbit/s link with a round trip of 3 ms busy.
	maxReadAhead = 4 << 20
	// mappingReadAhead is fetched after a page fault, because programs touch their code in no order.
	mappingReadAhead = 2 << 20
	// stridedReadAheadCount is the number of blocks that are fetched ahead of reads at a constant distance.
	stridedReadAheadCount = 8
)

// fileRead is a read request of the kernel that holds a transfer slot.
type fileRead struct {
	fusedev.Request
	slots  *semaphore.Weighted
	extent sparse.Extent
	// readAhead is the number of bytes to fetch beyond extent.
	readAhead uint64
	// stride, unless it is 0, is the distance to each of the following reads.
	stride                         uint64
	isForMapping, isHandleReadOnly bool
	// hasIntactBuffer is valid only until the handler returns. It says that no page of the caller's buffer can be dropped.
	hasIntactBuffer bool
}

func (m *Mount) readFile(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.ReadIn](message)
	handle := m.getHandle(input.Fh)
	if handle == nil {
		request.ReplyStatus(unix.EBADF)
		return
	}
	read := fileRead{Request: request, slots: m.readSlots, extent: sparse.Extent{Offset: input.Offset, Length: uint64(input.Size)}, isHandleReadOnly: handle.isReadOnly}
	handle.reads.trackAccess(input.Offset, uint64(input.Size))
	// The distance grows with a sequential run.
	read.readAhead, read.stride = min(maxReadAhead, 8*(input.Offset-handle.reads.runStart)), handle.reads.getRepeatedStride()
	var registered <-chan struct{}
	if read.isForMapping = fusedev.FillsPageCache(input); read.isForMapping {
		read.readAhead, read.slots, registered = mappingReadAhead, m.pageReadSlots, m.registerCachedPages(request.NodeId, handle)
	}
	if (registered == nil || isChannelClosed(registered)) && read.slots.TryAcquire(1) {
		read.hasIntactBuffer = handle.writebacks.IsBufferIntact(request)
		m.serveRead(read)
		return
	}
	go func() {
		if (registered == nil || m.waitUntilClosed(registered)) && read.slots.Acquire(m.ctx, 1) == nil {
			m.serveRead(read)
		}
	}()
}

// serveRead answers read and releases its transfer slot.
func (m *Mount) serveRead(read fileRead) {
	if m.replyFromVolume(read) {
		return
	}
	lease := m.connection.getLease(read.NodeId)
	if lease.attributes == nil && read.isHandleReadOnly {
		m.renewLease(read.Request)
	}
	if lease.attributes.GetBase() != nil {
		read.hasIntactBuffer = false
		go m.readFromBase(read, lease.attributes)
		return
	}
	// Every write outdates all cached blocks of a file, so a handle that is writing bypasses the cache.
	isChanging := lease.isExclusive && !read.isHandleReadOnly || lease.hasWritableMapping && !read.isForMapping
	isAtEnd := read.extent.Offset >= lease.attributes.GetSize() && !lease.hasWritableMapping
	if lease.attributes == nil || isChanging && !isAtEnd {
		m.readFromServer(read)
		return
	}
	read.extent.Length = min(read.extent.Length, lease.attributes.Size-min(lease.attributes.Size, read.extent.Offset))
	m.readFromCache(read, lease.attributes)
}

// replyRead answers read with data.
//
// The kernel has pinned the pages of the caller's buffer. If they belong to a mapping of this mount, a write or an mmap
// can drop them from the page cache meanwhile, and the data with them. So it is first stored through the caller's mapping.
func (m *Mount) replyRead(read fileRead, data []byte) {
	if read.isForMapping || len(data) == 0 || read.hasIntactBuffer || m.writableMappingCount.Load() == 0 {
		read.ReplyBytes(data)
		return
	}
	buffer := wire.Append(nil, data)
	go func() {
		defer buffer.Release()
		read.StoreToMappedBuffer(read.extent.Offset, buffer.Bytes())
		read.ReplyBytes(buffer.Bytes())
	}()
}

// replyFromVolume answers read and releases its transfer slot, if this host has written all of it.
func (m *Mount) replyFromVolume(read fileRead) (isAnswered bool) {
	if !m.connection.ownsOffset(read.NodeId, read.extent.Offset) {
		return false
	}
	buffer := wire.NewBuffer(int(read.extent.Length))
	defer buffer.Release()
	length, isRead := m.connection.readOwned(read.NodeId, buffer.Bytes(), read.extent.Offset)
	if isRead {
		m.replyRead(read, buffer.Bytes()[:length])
		read.slots.Release(1)
	}
	return isRead
}

// renewLease asks for a lease in the background, for later reads.
func (m *Mount) renewLease(request fusedev.Request) {
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_GetAttributes{GetAttributes: true}
	m.connection.send(remote, nil, func(*jobfspb.Response, []byte) {})
}

func (m *Mount) sendRead(inode uint64, extent sparse.Extent, isForMapping bool, handler responseHandler) {
	m.connection.read(remoteRead{mount: m.id, inode: inode, extent: extent, isForMapping: isForMapping}, handler)
}

// readFromServer answers read and releases its transfer slot.
func (m *Mount) readFromServer(read fileRead) {
	read.hasIntactBuffer = false
	m.sendRead(read.NodeId, read.extent, read.isForMapping, func(response *jobfspb.Response, data []byte) {
		defer read.slots.Release(1)
		if response.Errno != 0 {
			read.ReplyStatus(unix.Errno(response.Errno))
			return
		}
		m.replyRead(read, data)
	})
}

// readFromCache answers read and releases its transfer slot. Its extent is within the file.
func (m *Mount) readFromCache(read fileRead, attributes *jobfspb.Attributes) {
	extent := read.extent
	var blocks []*cachedBlock
	end := min(extent.End()+read.readAhead, attributes.Size)
	for index := extent.Offset / cacheBlockSize; extent.Length > 0 && index*cacheBlockSize < end; index++ {
		block := m.fetchBlock(blockKey{attributes.Inode, attributes.Version, index, attributes.ModificationTime})
		switch {
		case block == nil:
		case index*cacheBlockSize < extent.End():
			blocks = append(blocks, block)
		default:
			m.connection.blocks.unpinBlock(block)
		}
	}
	m.fetchStridedBlocks(read, attributes)
	if slices.ContainsFunc(blocks, func(block *cachedBlock) bool { return !block.isFilled() }) {
		read.hasIntactBuffer = false
		go m.replyFromBlocks(read, blocks)
	} else {
		m.replyFromBlocks(read, blocks)
	}
}

func (m *Mount) fetchStridedBlocks(read fileRead, attributes *jobfspb.Attributes) {
	if read.stride == 0 || read.stride >= attributes.Size {
		return
	}
	for count := range uint64(stridedReadAheadCount) {
		if offset := read.extent.Offset + (count+1)*max(read.stride, cacheBlockSize); offset < attributes.Size {
			if block := m.fetchBlock(blockKey{attributes.Inode, attributes.Version, offset / cacheBlockSize, attributes.ModificationTime}); block != nil {
				m.connection.blocks.unpinBlock(block)
			}
		}
	}
}

// fetchBlock returns the pinned block for key, or nil, and requests its contents if nobody has.
func (m *Mount) fetchBlock(key blockKey) *cachedBlock {
	block, isNew := m.connection.blocks.pinBlock(key)
	if isNew {
		// A page fault may wait for the block.
		m.sendRead(key.inode, sparse.Extent{Offset: key.index * cacheBlockSize, Length: cacheBlockSize}, true, func(response *jobfspb.Response, data []byte) {
			if response.Errno != 0 || response.Inode.GetAttributes().GetVersion() != key.version {
				data = nil
			}
			m.connection.blocks.fillBlock(block, data)
		})
	}
	return block
}

// replyFromBlocks unpins blocks. It reads from the server if they do not supply all of read.
func (m *Mount) replyFromBlocks(read fileRead, blocks []*cachedBlock) {
	extent := read.extent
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
		m.readFromServer(read)
		return
	}
	m.replyRead(read, buffer.Bytes())
	read.slots.Release(1)
}
