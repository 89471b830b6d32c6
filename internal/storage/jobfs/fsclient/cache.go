package fsclient

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	cacheBlockSize = 256 << 10
	// cacheSlotCount bounds the cache file to 2 GiB.
	cacheSlotCount = 8192
)

// blockKey identifies immutable contents, so a cached block never needs invalidation.
type blockKey struct {
	inode, version, index uint64
	// modificationTime tells the versions apart if a lock has moved the inode to a newer file, whose count begins again.
	modificationTime int64
}

type cachedBlock struct {
	key        blockKey
	fileOffset int64
	// filled is closed once isValid is final.
	filled    chan struct{}
	isValid   bool
	checksums [cacheBlockSize / sparse.PageSize]uint32
	// pinCount keeps the block's slot from being reused. blockCache.mu guards it.
	pinCount int
}

// blockCache keeps file contents on the host's disk for all its ranks, and replaces the oldest block
// when it is full. It never fails a read, and does not wait for an avoided disk: without the block, the caller reads from the server.
type blockCache struct {
	disk     *diskio.Disk
	openFile func() (*os.File, error)

	mu       sync.Mutex
	isUsed   bool
	isClosed bool
	blocks   map[blockKey]*cachedBlock
	slots    []*cachedBlock
	nextSlot int
}

func newBlockCache(disk *diskio.Disk, directory string) *blockCache {
	return &blockCache{
		disk: disk,
		openFile: sync.OnceValues(func() (*os.File, error) {
			return diskio.RunChange(disk, func() (*os.File, error) { return blockmap.CreateUnlinkedFile(directory) })
		}),
		blocks: map[blockKey]*cachedBlock{},
	}
}

func (c *blockCache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isClosed = true
	if !c.isUsed {
		return
	}
	if file, err := c.openFile(); err == nil {
		_ = c.disk.RunCleanup(file.Close) // The file is unlinked, so an error loses nothing.
	}
}

// pinBlock returns the pinned block for key, or nil if there is no space. If isNew is true, the block
// has a second pin, and the caller must fetch its contents and call fillBlock.
func (c *blockCache) pinBlock(key blockKey) (block *cachedBlock, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.disk.IsAvoided() {
		return nil, false
	}
	if block := c.blocks[key]; block != nil {
		block.pinCount++
		return block, false
	}
	if c.isClosed {
		return nil, false
	}
	c.isUsed = true
	if _, err := c.openFile(); err != nil {
		return nil, false
	}
	slot := c.nextSlot
	c.nextSlot = (slot + 1) % cacheSlotCount
	if slot == len(c.slots) {
		c.slots = append(c.slots, nil)
	} else if oldest := c.slots[slot]; oldest.pinCount > 0 {
		return nil, false
	} else if c.blocks[oldest.key] == oldest {
		delete(c.blocks, oldest.key)
	}
	block = &cachedBlock{key: key, fileOffset: int64(slot) * cacheBlockSize, filled: make(chan struct{}), pinCount: 2}
	c.blocks[key], c.slots[slot] = block, block
	return block, true
}

func (c *blockCache) unpinBlock(block *cachedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	block.pinCount--
}

// fillBlock stores the contents of a new block. Empty data means that they are not available.
func (c *blockCache) fillBlock(block *cachedBlock, data []byte) {
	if remainder := len(data) % sparse.PageSize; remainder != 0 {
		data = slices.Concat(data, make([]byte, sparse.PageSize-remainder))
	}
	for index := range len(data) / sparse.PageSize {
		block.checksums[index] = blockmap.ComputeChecksum(data[index*sparse.PageSize:][:sparse.PageSize])
	}
	file, err := c.openFile()
	if err == nil {
		_, err = diskio.RunChange(c.disk, func() (int, error) { return file.WriteAt(data, block.fileOffset) })
	}
	block.isValid = err == nil && len(data) > 0
	close(block.filled)
	c.mu.Lock()
	defer c.mu.Unlock()
	block.pinCount--
	if !block.isValid {
		delete(c.blocks, block.key)
	}
}

func (b *cachedBlock) isFilled() bool { return isChannelClosed(b.filled) }

// readBlock waits for a pinned block, and reports whether it could fill buffer from offset within it.
func (c *blockCache) readBlock(ctx context.Context, block *cachedBlock, buffer []byte, offset uint64) bool {
	select {
	case <-block.filled:
	case <-ctx.Done():
		return false
	}
	file, err := c.openFile()
	if err != nil || !block.isValid {
		return false
	}
	getChecksum := func(pageOffset uint64) uint32 { return block.checksums[pageOffset%cacheBlockSize/sparse.PageSize] }
	return blockmap.ReadVerified(cacheReader{file, c.disk}, buffer, uint64(block.fileOffset)+offset, getChecksum) == nil
}

// cacheReader abandons a read that hangs on an avoided disk.
type cacheReader struct {
	*os.File
	disk *diskio.Disk
}

// ReadAt first tries the page cache alone, which needs no other thread.
func (r cacheReader) ReadAt(data []byte, offset int64) (length int, err error) {
	conn, err := r.SyscallConn()
	if err != nil {
		return 0, err
	}
	if err := conn.Control(func(descriptor uintptr) {
		length, err = unix.Preadv2(int(descriptor), [][]byte{data}, offset, unix.RWF_NOWAIT)
	}); err != nil {
		return 0, err
	}
	switch {
	case length == len(data):
		return length, nil
	case errors.Is(err, unix.EOPNOTSUPP): // As on tmpfs.
		return r.File.ReadAt(data, offset)
	}
	return r.disk.ReadAt(r.File, data, offset)
}
