package fsclient

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// minRangeLeaseBytes is the size below which scattered writes to a shared file go to the server. Each
	// would cost an extent, and each host would store nearly every page.
	minRangeLeaseBytes = 64
	// maxUnreportedExtentCount is the number of a file's extents that one request reports.
	maxUnreportedExtentCount = 1024
	// maxAnnouncedCount is the number of objects that one request announces.
	maxAnnouncedCount = 1 << 14
)

// fileWrite is a guest's write. data is valid only while its FUSE request is handled.
type fileWrite struct {
	mount, inode uint64
	offset       uint64
	isAppend     bool
	isWriteback  bool
	// hasAppendLock is set if the mount holds the server's lock on appends.
	hasAppendLock bool
	// isForServer keeps the write out of the volume.
	isForServer bool
	time        int64
	data        []byte
	prediction  writePrediction
}

// localFile is a client's state of a file that it writes to its volume. connection.mu guards all but writeMu.
type localFile struct {
	// writeMu orders the writes to the volume and their effects on the other fields.
	writeMu sync.Mutex
	// leasedRanges may be written without an exclusive lease.
	leasedRanges extentmap.Map
	// owned are ranges whose current contents are in the volume. Both end with the lease.
	owned extentmap.Map
	// unreported are the writes that the server does not know. They need no timer: only a recall or a
	// request of this client can reveal the file, and either reports all writes first.
	unreported extentmap.Map
	lastMount  uint64
	lastTime   int64
	// writerCount is the number of writes that rely on a lease and are not in unreported yet.
	// afterWrites runs, with connection.mu held, once it is 0.
	writerCount int
	afterWrites []func()
	// changeCount is the number of requests without a response that may change the file's size or contents.
	// Until they are answered, the lease's attributes may be outdated.
	changeCount int
	// longAppendCount is the number of this host's mounts that hold or await the server's lock on appends.
	longAppendCount int
}

func (c *connection) getLocalFileLocked(inode uint64) *localFile {
	if c.localFiles[inode] == nil {
		c.localFiles[inode] = &localFile{}
	}
	return c.localFiles[inode]
}

// trimLocalFileLocked forgets a file that has no state.
func (c *connection) trimLocalFileLocked(inode uint64) {
	if file := c.localFiles[inode]; file != nil && file.writerCount+file.changeCount+file.longAppendCount+len(file.leasedRanges)+len(file.owned)+len(file.unreported) == 0 {
		delete(c.localFiles, inode)
	}
}

// runAfterWritesLocked runs action once the writes to inode that have begun are reported.
func (c *connection) runAfterWritesLocked(inode uint64, action func()) {
	if file := c.localFiles[inode]; file != nil && file.writerCount > 0 {
		file.afterWrites = append(file.afterWrites, action)
	} else {
		action()
	}
}

// dropLeaseLocked ends everything that the client knows about inode because of a lease.
func (c *connection) dropLeaseLocked(inode uint64) {
	c.leases.dropLease(inode)
	if file := c.localFiles[inode]; file != nil {
		file.leasedRanges, file.owned = nil, nil
		c.trimLocalFileLocked(inode)
	}
}

// findLeasedOffsetLocked returns the offset of write, and whether a lease covers it.
func (c *connection) findLeasedOffsetLocked(write fileWrite) (offset uint64, isLeased bool) {
	if leased := c.leases.inodes[write.inode]; leased != nil && leased.isExclusive {
		return wire.GetWriteOffset(write.offset, write.isAppend, len(write.data), leased.attributes.Size)
	}
	file := c.localFiles[write.inode]
	return write.offset, file != nil && !write.isAppend && file.leasedRanges.FindOwner(write.offset, write.offset+uint64(len(write.data))) != 0
}

// writeLeased completes write in the volume, if a lease covers it, and returns where its data begins.
func (c *connection) writeLeased(write fileWrite) (uint64, bool) {
	c.mu.Lock()
	if _, isLeased := c.findLeasedOffsetLocked(write); !isLeased || write.isForServer || len(write.data) == 0 {
		c.mu.Unlock()
		return 0, false
	}
	file := c.getLocalFileLocked(write.inode)
	c.mu.Unlock()

	file.writeMu.Lock()
	defer file.writeMu.Unlock()
	c.mu.Lock()
	offset, isLeased := c.findLeasedOffsetLocked(write)
	isLeased = isLeased && file.changeCount == 0 && c.localFiles[write.inode] == file && (!write.isAppend || write.hasAppendLock || file.longAppendCount == 0)
	if isLeased {
		file.writerCount++
	}
	c.mu.Unlock()
	write.offset, write.isAppend = offset, false
	return offset, isLeased && c.writeToVolume(file, write)
}

// writeToVolume requires file.writeMu, and ends one of file.writerCount. After a failure the job restarts.
func (c *connection) writeToVolume(file *localFile, write fileWrite) (isWritten bool) {
	id, previousEnd, err := c.volume.WriteAt(write.inode, write.data, write.offset)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.recordWriteLocked(file, write, id, previousEnd)
	} else {
		c.cancel(err)
	}
	if file.writerCount--; file.writerCount == 0 {
		for _, action := range file.afterWrites {
			action()
		}
		file.afterWrites = nil
		c.trimLocalFileLocked(write.inode)
	}
	return err == nil
}

func (c *connection) recordWriteLocked(file *localFile, write fileWrite, id, previousEnd uint64) {
	written := extentmap.Extent{Start: write.offset, End: write.offset + uint64(len(write.data)), Owner: id}
	_, isLeased := c.findLeasedOffsetLocked(write)
	if leased := c.leases.inodes[write.inode]; leased != nil {
		previous := leased.attributes
		if leased.isExclusive && previousEnd <= previous.Size && file.changeCount == 0 {
			// The hole before the write is zeros in the object too, and including it saves an extent.
			written.Start = min(written.Start, previous.Size)
		}
		// The server counts one version for each report. No block of an unreported version can be cached,
		// because the request for it would have reported the writes.
		version := previous.Version
		if len(file.unreported) == 0 {
			version++
		}
		leased.attributes = &jobfspb.Attributes{
			Inode: previous.Inode, Mode: previous.Mode, GroupId: previous.GroupId, LinkCount: previous.LinkCount, AccessTime: previous.AccessTime,
			Size: max(previous.Size, written.End), Version: version, ModificationTime: write.time, ChangeTime: write.time,
		}
	}
	file.unreported.Assign(written)
	file.lastMount, file.lastTime, c.unreportedFiles[write.inode] = write.mount, write.time, file
	if isLeased {
		file.owned.Assign(written)
	} else {
		file.owned.Assign(extentmap.Extent{Start: written.Start, End: written.End})
	}
	if !isLeased || len(file.unreported) >= maxUnreportedExtentCount {
		c.reportWritesLocked()
	}
}

// reportWritesLocked tells the server about all completed writes to the volume.
func (c *connection) reportWritesLocked() {
	for inode, file := range c.unreportedFiles {
		c.leases.unconfirmedWrites[inode] = c.queueLocked(&jobfspb.Request{Mount: file.lastMount, Inode: inode, Operation: &jobfspb.Request_RecordWrites{
			RecordWrites: &jobfspb.WriteRecord{Extents: file.unreported.Encode(), Time: file.lastTime},
		}}, nil, nil)
		file.unreported = file.unreported[:0]
		delete(c.unreportedFiles, inode)
	}
}

// writeCallback receives the offset at which the data of a write begins, or an error.
type writeCallback func(offset uint64, errno unix.Errno)

func (c *connection) addLongAppends(inode uint64, difference int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.getLocalFileLocked(inode).longAppendCount += difference
	c.trimLocalFileLocked(inode)
}

// writeUnleased completes a write that writeLeased has refused, and then calls done on any goroutine.
// If the connection is lost or the volume fails, it never calls done.
func (c *connection) writeUnleased(write fileWrite, done writeCallback) {
	payload := wire.Append(nil, write.data)
	write.data = payload.Bytes()
	_, isWithinLimit := wire.GetWriteOffset(write.offset, false, len(write.data), 0)
	if write.isAppend || write.isForServer || !isWithinLimit || len(write.data) == 0 || max(uint64(len(write.data)), write.prediction.length) < minRangeLeaseBytes {
		c.writeToServer(write, payload, done)
		return
	}
	request := &jobfspb.Request{Mount: write.mount, Inode: write.inode, Operation: &jobfspb.Request_LeaseRanges{LeaseRanges: &jobfspb.RangeRequest{
		Offset: write.offset, Length: uint64(len(write.data)),
		PredictedLength: write.prediction.length, Stride: write.prediction.stride, PredictedCount: write.prediction.count,
	}}}
	c.send(request, nil, func(response *jobfspb.Response, _ []byte) {
		granted, err := extentmap.Decode(response.Extents, dirformat.MaxFileSize)
		if err != nil || len(granted) == 0 {
			c.writeToServer(write, payload, done)
			return
		}
		// The write counts as begun before the next response is read, so that a recall waits for it.
		c.mu.Lock()
		defer c.mu.Unlock()
		file := c.getLocalFileLocked(write.inode)
		if file.writerCount++; response.Inode == nil {
			file.leasedRanges.Assign(granted...)
		}
		go func() {
			defer payload.Release()
			file.writeMu.Lock()
			defer file.writeMu.Unlock()
			if c.writeToVolume(file, write) {
				done(write.offset, 0)
			}
		}()
	})
}

func (c *connection) writeToServer(write fileWrite, payload *wire.Buffer, done writeCallback) {
	request := &jobfspb.Request{Mount: write.mount, Inode: write.inode, Operation: &jobfspb.Request_Write{Write: &jobfspb.Write{
		Offset: write.offset, Append: write.isAppend, IsWriteback: write.isWriteback, Time: write.time,
	}}}
	c.send(request, payload, func(response *jobfspb.Response, _ []byte) { done(response.WriteOffset, unix.Errno(response.Errno)) })
}

// mayChangeContents reports whether request can change the size or the contents of its inode on the server.
func mayChangeContents(request *jobfspb.Request) bool {
	change := request.GetSetAttributes()
	return request.GetWrite() != nil || request.GetAllocate() > 0 || request.GetOpen().GetTruncate() || change != nil && change.Size != nil
}

// recordSoleObjectLocked records the contents that a new lease says are in the volume.
func (c *connection) recordSoleObjectLocked(state *jobfspb.InodeState) {
	inode := state.GetAttributes().GetInode()
	if leased := c.leases.inodes[inode]; state.GetSoleObject() != 0 && leased != nil && leased.attributes == state.Attributes && !state.HasWritableMapping {
		c.getLocalFileLocked(inode).owned = extentmap.Map{{Start: 0, End: state.Attributes.Size, Owner: state.SoleObject}}
	}
}

// deleteUnusedObjectLocked deletes an object, unless a write that the server had not seen may have revived it.
func (c *connection) deleteUnusedObjectLocked(key *jobfspb.ObjectKey, lastReceivedID uint64) {
	file := c.localFiles[key.Inode]
	c.volume.DeleteObject(fsvolume.ObjectKey{Inode: key.Inode, ID: key.Id}, file != nil && file.writerCount > 0 || c.leases.unconfirmedWrites[key.Inode] > lastReceivedID)
}

// announceObjects tells the server that the volume at address has the objects with keys.
func (c *connection) announceObjects(address string, keys []*jobfspb.ObjectKey) {
	batches := slices.Collect(slices.Chunk(keys, maxAnnouncedCount))
	if len(batches) == 0 {
		batches = append(batches, nil)
	}
	for _, batch := range batches {
		c.send(&jobfspb.Request{Operation: &jobfspb.Request_Announce{Announce: &jobfspb.Announcement{Address: address, Objects: batch}}}, nil, nil)
	}
}
