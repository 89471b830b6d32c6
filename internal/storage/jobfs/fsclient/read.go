package fsclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// A read starts over after readRetryDelay if an object has moved or its host does not answer. After
	// readRetryPeriod of such failures, or transport.MaxOutage of silence, the job restarts.
	readRetryDelay  = 20 * time.Millisecond
	readRetryPeriod = time.Minute
)

// readOwned reads without the server, if a lease guarantees that the range is in this host's volume.
func (c *connection) readOwned(inode uint64, buffer []byte, offset uint64) (length int, isRead bool) {
	c.mu.Lock()
	start, end := offset, offset+uint64(len(buffer))
	if leased := c.leases.inodes[inode]; leased != nil {
		start, end = wire.ClipRead(offset, uint64(len(buffer)), leased.attributes.Size)
	}
	var id uint64
	if file := c.localFiles[inode]; file != nil {
		id = file.owned.FindOwner(start, end)
	}
	c.mu.Unlock()
	return int(end - start), id != 0 && c.volume.ReadAt(fsvolume.ObjectKey{Inode: inode, ID: id}, buffer[:end-start], start) == nil
}

// ownsOffset reports whether readOwned is likely to serve the byte at offset.
func (c *connection) ownsOffset(inode, offset uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.localFiles[inode]
	return file != nil && file.owned.FindOwner(offset, offset+1) != 0
}

// remoteRead is a read that the server must locate.
type remoteRead struct {
	mount, inode uint64
	extent       sparse.Extent
	// isForMapping is set if a page fault may wait for the read.
	isForMapping bool
	// firstFailureTime and firstSilenceTime begin the current series of each kind of error, or are zero.
	firstFailureTime, firstSilenceTime time.Time
}

// read asks the server for a range, and completes the answer from the volumes that hold parts of it.
// handler may run on any goroutine.
func (c *connection) read(read remoteRead, handler responseHandler) {
	request := &jobfspb.Request{Mount: read.mount, Inode: read.inode, Operation: &jobfspb.Request_Read{
		Read: &jobfspb.Range{Offset: read.extent.Offset, Length: uint32(read.extent.Length), IsForMapping: read.isForMapping},
	}}
	c.send(request, nil, func(response *jobfspb.Response, data []byte) {
		if response.Extents == nil {
			handler(response, data)
			return
		}
		go c.completeRead(read, response, wire.Append(nil, data), handler)
	})
}

func (c *connection) completeRead(read remoteRead, response *jobfspb.Response, serverData *wire.Buffer, handler responseHandler) {
	defer serverData.Release()
	c.volumeReadCount.Add(1)
	defer c.volumeReadCount.Add(-1)
	start, end := wire.ClipRead(read.extent.Offset, read.extent.Length, response.Inode.GetAttributes().GetSize())
	buffer := wire.NewBuffer(int(end - start))
	defer buffer.Release()
	extents, err := extentmap.Decode(response.Extents, end)
	if err == nil {
		extents = extents.Clip(start, end)
		extents.ListGaps(start, end).Scatter(buffer.Bytes(), start, serverData.Bytes())
		err = c.readFromVolumes(read.inode, extents, response.VolumeAddresses, buffer.Bytes(), start)
	}
	firstErrorTime, retryPeriod := &read.firstFailureTime, readRetryPeriod
	if isSilence(err) {
		read.firstFailureTime, firstErrorTime, retryPeriod = time.Time{}, &read.firstSilenceTime, transport.MaxOutage
	}
	switch {
	case err == nil:
		handler(response, buffer.Bytes())
	case firstErrorTime.IsZero():
		*firstErrorTime = time.Now()
		c.read(read, handler)
	case time.Since(*firstErrorTime) >= retryPeriod:
		c.fail(fmt.Errorf("read inode %d for %v: %w", read.inode, retryPeriod, err))
	case retry.Sleep(c.ctx, readRetryDelay) == nil:
		c.read(read, handler)
	}
}

// isSilence reports whether err is what an outage causes. The coordinator decides how long to wait for that.
func isSilence(err error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && networkError.Timeout() || errors.Is(err, unix.EHOSTUNREACH) || errors.Is(err, unix.ENETUNREACH) || errors.As(err, new(*net.DNSError))
}

// readFromVolumes fills the extents of buffer, which starts at offset.
func (c *connection) readFromVolumes(inode uint64, extents extentmap.Map, addresses map[uint64]string, buffer []byte, offset uint64) error {
	readers, ctx := errgroup.WithContext(c.ctx)
	for id, parts := range extents.GroupByOwner() {
		readers.Go(func() error {
			data, err := c.readObject(ctx, inode, parts, addresses[id])
			if err == nil {
				parts.Scatter(buffer, offset, data.Bytes())
				data.Release()
			}
			return err
		})
	}
	return readers.Wait()
}

func (c *connection) readObject(ctx context.Context, inode uint64, extents extentmap.Map, address string) (*wire.Buffer, error) {
	data, err := c.volume.ReadExtents(inode, extents)
	if errors.Is(err, fsvolume.ErrObjectMissing) && address != "" {
		return c.peers.readExtents(ctx, address, inode, extents)
	}
	return data, err
}
