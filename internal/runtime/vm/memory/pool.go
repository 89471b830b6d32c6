package memory

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// blockSize is the size of a huge page, and the unit of staging memory.
const blockSize = 2 << 20

// ErrPoolExhausted reports that a capture without Options.Overflow ran out of staging memory.
var ErrPoolExhausted = errors.New("staging memory is exhausted")

type block = [blockSize]byte

// overflowBlocks are the buffers of pages that are not staged.
var overflowBlocks = sync.Pool{New: func() any { return new(block) }}

// Pool is the bounded staging memory of a host. It is safe for concurrent use.
//
// A block becomes resident on first use and stays so. The block that was released last is reused
// first, so the resident size is the peak demand.
type Pool struct {
	blocks []*block

	mu   sync.Mutex
	free []*block
	// released describes the free blocks that still hold pages of a capture.
	released map[*block]releasedBatch
	// populatedCount is the number of blocks, from the last, that Populate has made resident.
	populatedCount int
}

// NewPool reserves address space for the given number of bytes, rounded down to whole huge pages.
func NewPool(bytes uint64) (*Pool, error) {
	length := int(bytes - bytes%blockSize)
	arena, err := unix.Mmap(-1, 0, length+blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of staging memory: %w", bytes, err)
	}
	// Starting a sandbox forks the process, which would otherwise make every block copy-on-write.
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_DONTFORK, unix.MADV_DONTDUMP} {
		_ = unix.Madvise(arena, advice) // Each affects only speed.
	}
	pool := &Pool{released: map[*block]releasedBatch{}}
	padding := int(-uintptr(unsafe.Pointer(&arena[0])) % blockSize)
	for data := range slices.Chunk(arena[padding:padding+length], blockSize) {
		pool.free = append(pool.free, (*block)(data))
	}
	pool.blocks = slices.Clone(pool.free)
	runtime.AddCleanup(pool, func(arena []byte) { _ = unix.Munmap(arena) }, arena)
	return pool, nil
}

// Populate makes the bytes that captures use first resident, up to the given number, so that they do
// not take those page faults while a process is frozen. It returns early when ctx ends.
func (p *Pool) Populate(ctx context.Context, bytes uint64) {
	for ctx.Err() == nil {
		data := p.takeUnpopulatedBlock(bytes)
		if data == nil {
			break
		}
		_ = unix.Madvise(data[:], unix.MADV_POPULATE_WRITE) // It keeps the contents of a block in use.
	}
	runtime.KeepAlive(p)
}

// takeUnpopulatedBlock returns nil once limitBytes, or all blocks, are populated.
func (p *Pool) takeUnpopulatedBlock(limitBytes uint64) *block {
	p.mu.Lock()
	defer p.mu.Unlock()
	if uint64(p.populatedCount)*blockSize >= limitBytes || p.populatedCount == len(p.blocks) {
		return nil
	}
	p.populatedCount++
	return p.blocks[len(p.blocks)-p.populatedCount]
}

// CountBytes returns the size of the pool, and of its part that no snapshot uses.
func (p *Pool) CountBytes() (capacity, free uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return uint64(len(p.blocks)) * blockSize, uint64(len(p.free)) * blockSize
}

// acquireBlock returns nil if the pool is nil or exhausted.
func (p *Pool) acquireBlock() *block {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		return nil
	}
	data := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	delete(p.released, data)
	return data
}

func (p *Pool) releaseBlock(data *block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, data)
}
