package memory

import "slices"

// A free block keeps its contents until its next use. After a save those are the pages that have changed most, which a
// rollback would otherwise read from the disk.

// releasedBatch says what a free block holds.
type releasedBatch struct {
	batch
	pid         int
	imageOffset uint64
}

// releaseBatch is releaseBlock for a block with pages of process pid.
func (p *Pool) releaseBatch(released releasedBatch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free, p.released[released.data] = append(p.free, released.data), released
}

// acquireReleasedBatches returns the free blocks that hold pages of process pid, in the order of their release.
func (p *Pool) acquireReleasedBatches(pid int) (batches []releasedBatch) {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = slices.DeleteFunc(p.free, func(data *block) bool {
		released := p.released[data]
		if released.pid == pid {
			batches = append(batches, released)
			delete(p.released, data)
		}
		return released.pid == pid
	})
	return batches
}
