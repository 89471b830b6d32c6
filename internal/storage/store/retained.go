package store

import (
	"errors"
	"maps"

	"github.com/gang-cluster/gang/internal/storage/diskio"
)

// While the disk is avoided, a lineage retains its new blocks in memory. Its images stay complete, so they can be replicated and be
// the base of others. A pin first writes those blocks to the disk, so no pinned image needs them.

// writeOrRetain stores data at runs with write, or in memory if the disk is avoided.
func (l *lineage) writeOrRetain(runs []pageRun, data []byte, write func() error) error {
	if l.store.disk.IsAvoided() && l.retainBlocks(runs, data) == nil {
		return nil
	}
	err := write()
	if errors.Is(err, diskio.ErrAvoided) {
		return l.retainBlocks(runs, data)
	}
	return err
}

func (l *lineage) retainBlocks(runs []pageRun, data []byte) error {
	for _, run := range runs {
		l.mu.Lock()
		if l.overlays[run.segmentID] == nil {
			l.overlays[run.segmentID] = l.store.disk.NewOverlay(diskio.ImageShare)
		}
		overlay := l.overlays[run.segmentID]
		l.mu.Unlock()
		if err := overlay.WriteAt(data[:run.getLength()], run.getOffset()); err != nil {
			return err
		}
		data = data[run.getLength():]
	}
	return nil
}

// findOverlay returns nil unless some block of run is in memory.
func (l *lineage) findOverlay(run pageRun) *diskio.Overlay {
	l.mu.Lock()
	overlay := l.overlays[run.segmentID]
	l.mu.Unlock()
	if overlay == nil || !overlay.Overlaps(run.getOffset(), run.getLength()) {
		return nil
	}
	return overlay
}

// readRun returns the number of leading pages of run that it may have read, from memory or the disk. The caller verifies them.
func (l *lineage) readRun(files segmentFiles, run pageRun, data []byte) (pageCount int, err error) {
	overlay := l.findOverlay(run)
	if overlay == nil {
		return l.readRunFromDisk(files, run, data)
	}
	return int(run.pageCount), overlay.ReadAt(data, run.getOffset(), func(part []byte, offset int64) error {
		pageCount, err := l.readRunFromDisk(files, newPageRun(run.segmentID, offset, part), part)
		clear(part[pageCount*pageSize:])
		return err
	})
}

func newPageRun(segmentID uint64, offset int64, data []byte) pageRun {
	return pageRun{address{segmentID, uint64(offset) / pageSize}, uint64(len(data)) / pageSize}
}

// flushRetainedBlocks moves the blocks in memory to the disk, without a sync.
func (l *lineage) flushRetainedBlocks() error {
	l.mu.Lock()
	overlays := maps.Clone(l.overlays)
	l.mu.Unlock()
	for segmentID, overlay := range overlays {
		err := overlay.Flush(func(batch []diskio.Chunk) error {
			for _, chunk := range batch {
				if err := l.writeSegments([]pageRun{newPageRun(segmentID, chunk.Offset, chunk.Data)}, chunk.Data, !evictPages); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropRetainedBlocksLocked follows the last use of the lineage.
func (l *lineage) dropRetainedBlocksLocked() {
	for segmentID, overlay := range l.overlays {
		if !overlay.IsEmpty() {
			l.forgetPresenceLocked()
		}
		overlay.DiscardAll()
		delete(l.overlays, segmentID)
	}
}

// distrustAbandonedChanges has the next Fetch verify every block on the disk, if the host has abandoned a change since the previous call.
// That change may have overwritten or freed a block after its verification, or have consumed the error of a writeback.
func (l *lineage) distrustAbandonedChanges() error {
	count, err := l.store.disk.WaitForAbandonedChanges()
	if err != nil || count == l.abandonedChangeCount {
		return err
	}
	l.dropCache()
	l.abandonedChangeCount = count
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgetPresenceLocked()
	return nil
}
