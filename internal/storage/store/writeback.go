package store

import (
	"bytes"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

const (
	// maxDirtyBytes bounds the data that the store has written and the disk may not have.
	maxDirtyBytes = 128 << 20
	// minWritebackBytes exempts small batches, which the next sync writes more efficiently. They
	// may exceed maxDirtyBytes by as much again, so the last image of a migration waits for no disk.
	minWritebackBytes = 256 << 10
)

// cachePolicy says whether written pages stay in the page cache once the disk has them.
type cachePolicy bool

// evictPages is for checkpoints, which only a restart reads. Their cache would displace that of other work,
// and allocating it takes most of the CPU time of a save (journal/background-transfers.md).
const evictPages cachePolicy = true

// exemptNodes returns the policy for a batch of data. Nodes stay, because each save, pin and sweep reads them.
func (p cachePolicy) exemptNodes(data []byte) cachePolicy {
	for offset := 0; p == evictPages && offset < len(data); offset += pageSize {
		if bytes.HasPrefix(data[offset:], []byte(nodeMagic)) {
			return !evictPages
		}
	}
	return p
}

// dirtyRange is a range of a segment file that encloses dirtyBytes of written data.
type dirtyRange struct {
	fs          vfs.FS
	path        string
	offset, end int64
	dirtyBytes  int64
	policy      cachePolicy
}

// finishWriteback waits for the disk, and then applies the range's policy.
func (r dirtyRange) finishWriteback(file vfs.File, offset, length int64) error {
	err := file.WaitForWriteback(offset, length)
	if err == nil && r.policy == evictPages {
		err = file.Evict(offset, length)
	}
	return err
}

// apply ignores errors, because the segment's monitor receives writeback errors too.
func (r dirtyRange) apply(operation func(file vfs.File, offset, length int64) error) {
	if file, err := r.fs.Open(r.path); err == nil {
		_ = operation(file, r.offset, r.end-r.offset)
		file.Close()
	}
}

// writebackQueue keeps the disk busy from the first batch on, and bounds the dirty page cache.
type writebackQueue struct {
	mu         sync.Mutex
	ranges     []dirtyRange
	dirtyBytes int64
}

// add starts the writeback of runs, which hold data, and waits for the oldest ranges that exceed maxDirtyBytes.
func (q *writebackQueue) add(l *lineage, runs []pageRun, data []byte, policy cachePolicy) {
	bySegment := map[uint64]dirtyRange{}
	policy = policy.exemptNodes(data)
	for _, run := range runs {
		r, exists := bySegment[run.segmentID]
		if !exists {
			r = dirtyRange{fs: l.store.fs, path: l.getSegmentPath(run.segmentID), offset: run.getOffset(), policy: policy}
		}
		r.offset, r.end = min(r.offset, run.getOffset()), max(r.end, run.getOffset()+run.getLength())
		r.dirtyBytes += run.getLength()
		bySegment[run.segmentID] = r
	}
	for _, r := range bySegment {
		limitBytes := int64(2 * maxDirtyBytes)
		if r.dirtyBytes >= minWritebackBytes {
			limitBytes = maxDirtyBytes
			r.apply(vfs.File.StartWriteback)
		}
		for _, oldest := range q.push(r, limitBytes) {
			oldest.apply(oldest.finishWriteback)
		}
	}
}

func (q *writebackQueue) push(r dirtyRange, limitBytes int64) (excess []dirtyRange) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ranges = append(q.ranges, r)
	q.dirtyBytes += r.dirtyBytes
	for q.dirtyBytes > limitBytes {
		excess = append(excess, q.ranges[0])
		q.dirtyBytes -= q.ranges[0].dirtyBytes
		q.ranges = q.ranges[1:]
	}
	return excess
}
