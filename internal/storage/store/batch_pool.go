package store

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	trimInterval = 5 * time.Second
)

type batchBuffer = [batchSize]byte

var batchBuffers batchPool

// getBatchBuffer returns a page-aligned buffer, which the caller must give to batchBuffers.Put.
func getBatchBuffer() *batchBuffer { return batchBuffers.get() }

// batchPool is a sync.Pool of buffers in huge pages. A direct write pins one page of them instead of 256, and the
// disk gets one segment (journal/save-cost.md).
type batchPool struct {
	mu    sync.Mutex
	slabs []*slab
	// trimTime is when idle slabs were last unmapped.
	trimTime time.Time
}

// slab is a mapping that encloses one huge page.
type slab struct {
	mapping []byte
	buffers *[hugePageSize / batchSize]batchBuffer
	isTaken [hugePageSize / batchSize]bool
	// wasUsed is set if a buffer was taken at any time since the latest trim.
	wasUsed bool
}

func mapSlab() (*slab, error) {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_DONTFORK} {
		_ = unix.Madvise(mapping, advice) // Each affects only speed.
	}
	start := &mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize]
	return &slab{mapping: mapping, buffers: (*[hugePageSize / batchSize]batchBuffer)(unsafe.Pointer(start))}, nil
}

func (s *slab) take() *batchBuffer {
	index := slices.Index(s.isTaken[:], false)
	if index < 0 {
		return nil
	}
	s.isTaken[index], s.wasUsed = true, true
	return &s.buffers[index]
}

// get prefers the oldest slabs, so that the others become idle.
func (p *batchPool) get() *batchBuffer {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.slabs {
		if buffer := s.take(); buffer != nil {
			return buffer
		}
	}
	s, err := mapSlab()
	if err != nil {
		return new(batchBuffer) // The heap may have room, and Put ignores this buffer.
	}
	p.slabs = append(p.slabs, s)
	return s.take()
}

// Put ends the use of a buffer from get.
func (p *batchPool) Put(buffer *batchBuffer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.slabs {
		for index := range s.buffers {
			if buffer == &s.buffers[index] {
				s.isTaken[index] = false
				return
			}
		}
	}
}

// trim unmaps the slabs that were idle since the previous trim, unless that was recent. All stores of a process call it.
func (p *batchPool) trim(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.trimTime) < trimInterval/2 {
		return
	}
	p.trimTime = now
	p.slabs = slices.DeleteFunc(p.slabs, func(s *slab) bool {
		if s.wasUsed {
			s.wasUsed = slices.Contains(s.isTaken[:], true)
			return false
		}
		return unix.Munmap(s.mapping) == nil
	})
}
