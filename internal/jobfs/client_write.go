package jobfs

import (
	"github.com/gang-cluster/gang/internal/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/jobfs/wire"
)

const (
	// maxBatchBytes is the size up to which consecutive writes to a file become one request.
	maxBatchBytes = 64 << 10
	// maxBatchCount bounds the memory of a connection's batches to 4 MiB.
	maxBatchCount = 64
)

// fileWrite is a guest's write. data is valid only while its FUSE request is handled.
type fileWrite struct {
	mount, inode uint64
	offset       uint64
	isAppend     bool
	isWriteback  bool
	time         int64
	data         []byte
}

func (w fileWrite) encode() *jobfspb.Request {
	return &jobfspb.Request{Mount: w.mount, Inode: w.inode, Operation: &jobfspb.Request_Write{Write: &jobfspb.Write{
		Offset: w.offset, Append: w.isAppend, IsWriteback: w.isWriteback, Time: w.time,
	}}}
}

// writeBatch is a one-way write request that later writes can still extend. It needs no timer: only
// a recall or a request of this client can reveal the file, and either sends all batches first.
type writeBatch struct {
	request *jobfspb.Request
	payload *wire.Buffer
}

// extend appends write, if it continues the batch and fits. b may be nil.
func (b *writeBatch) extend(write fileWrite) bool {
	if b == nil || write.isWriteback || write.mount != b.request.Mount {
		return false
	}
	first, length := b.request.GetWrite(), len(b.payload.Bytes())
	isConsecutive := write.isAppend == first.Append && (write.isAppend || write.offset == first.Offset+uint64(length))
	if !isConsecutive || length+len(write.data) > maxBatchBytes {
		return false
	}
	first.Time, b.payload = write.time, wire.Append(b.payload, write.data)
	return true
}

// writeLeased completes write without waiting for the server, if the client has an exclusive lease.
func (c *connection) writeLeased(write fileWrite) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	leased := c.leases.inodes[write.inode]
	if leased == nil || !leased.isExclusive {
		return false
	}
	previous := leased.attributes
	offset, isWithinLimit := getWriteOffset(write.offset, write.isAppend, len(write.data), previous.Size)
	if !isWithinLimit {
		return false
	}
	// The server counts one version for each request. No block of a batch's version can be cached
	// yet, because the request for it would have ended the batch.
	version := previous.Version
	if !c.writeBatches[write.inode].extend(write) {
		version++
		c.beginBatchLocked(write)
	}
	leased.attributes = &jobfspb.Attributes{
		Inode: previous.Inode, Mode: previous.Mode, LinkCount: previous.LinkCount, AccessTime: previous.AccessTime,
		Size: max(previous.Size, offset+uint64(len(write.data))), Version: version,
		ModificationTime: write.time, ChangeTime: write.time,
	}
	return true
}

func (c *connection) beginBatchLocked(write fileWrite) {
	c.sendBatchLocked(write.inode)
	if len(c.writeBatches) >= maxBatchCount {
		c.sendBatchesLocked()
	}
	c.writeBatches[write.inode] = &writeBatch{write.encode(), wire.Append(nil, write.data)}
	if len(write.data) >= maxBatchBytes || write.isWriteback {
		c.sendBatchLocked(write.inode)
	}
}

func (c *connection) sendBatchLocked(inode uint64) {
	if batch, isOpen := c.writeBatches[inode]; isOpen {
		delete(c.writeBatches, inode)
		c.leases.unconfirmedWrites[inode] = c.queueLocked(batch.request, batch.payload, nil)
	}
}

func (c *connection) sendBatchesLocked() {
	for inode := range c.writeBatches {
		c.sendBatchLocked(inode)
	}
}
