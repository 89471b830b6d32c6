package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

const segmentNameFormat = "%016x-%016x.seg"

// segment is the state of one local segment file. Reads and writes open the file each time, so an
// idle segment needs no descriptor.
type segment struct {
	// pageCount is the file's length, holes included.
	pageCount uint64
	isDirty   bool
	// monitor stays open from the first write until the next sync. Linux reports a writeback error
	// reliably only to descriptors that were open when it occurred.
	monitor vfs.File
}

func (s *segment) closeMonitor() {
	if s.monitor != nil {
		s.monitor.Close()
		s.monitor = nil
	}
}

func (l *lineage) getSegmentPath(segmentID uint64) string {
	return filepath.Join(l.job.directory, fmt.Sprintf(segmentNameFormat, l.id, segmentID))
}

// segmentFiles holds the files that one batch has opened, by segment ID.
type segmentFiles map[uint64]vfs.File

func (f segmentFiles) close() {
	for _, file := range f {
		file.Close()
	}
}

// readSegments fills data with blocks and returns the indexes of those that fail verification.
func (l *lineage) readSegments(blocks []block, data []byte) (missing []int, err error) {
	l.gate.RLock()
	defer l.gate.RUnlock()
	files := segmentFiles{}
	defer files.close()
	index := 0
	for _, run := range listRuns(blocks) {
		readPageCount, err := l.readRun(files, run, data[index*pageSize:][:run.getLength()])
		if err != nil {
			return nil, err
		}
		for i := range int(run.pageCount) {
			if i >= readPageCount || !l.hasher.verifyBlock(blocks[index], getPage(data, index)) {
				missing = append(missing, index)
			}
			index++
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	remaining := missing
	for i, b := range blocks {
		if len(remaining) > 0 && remaining[0] == i {
			remaining = remaining[1:]
		} else if l.segments[b.address.segmentID] != nil {
			l.present.addRun(pageRun{b.address, 1})
		}
	}
	return missing, l.job.closeErr
}

// readRunFromDisk returns the number of leading pages of run that it could read.
func (l *lineage) readRunFromDisk(files segmentFiles, run pageRun, data []byte) (pageCount int, err error) {
	file, length := files[run.segmentID], 0
	if file == nil {
		file, err = l.store.fs.OpenForReading(l.getSegmentPath(run.segmentID))
	}
	if err == nil {
		files[run.segmentID] = file
		length, err = readUnlessHole(file, data, run.getOffset())
	}
	if isDataMissing(err) {
		err = nil
	}
	return length / pageSize, err
}

// readUnlessHole reads nothing from a range that is entirely a hole. Filling the page cache with
// zeros and hashing them would slow a fetch down by a quarter (journal/store-replication.md).
func readUnlessHole(file vfs.File, data []byte, offset int64) (length int, err error) {
	if start, err := file.SeekData(offset); err != nil || start >= offset+int64(len(data)) {
		return 0, err
	}
	return file.ReadAt(data, offset)
}

// writeSegments stores data at runs, without a sync. It blocks while too much data is dirty. A large batch that
// would be evicted bypasses the page cache, if the file system allows that (journal/save-cost.md).
func (l *lineage) writeSegments(runs []pageRun, data []byte, policy cachePolicy) error {
	err := l.tryWriteSegments(runs, data, policy)
	if errors.Is(err, ErrDiskFull) {
		l.store.reclaimSpace()
		err = l.tryWriteSegments(runs, data, policy)
	}
	return l.store.observeWriteError(err)
}

func (l *lineage) tryWriteSegments(runs []pageRun, data []byte, policy cachePolicy) error {
	if len(runs) == 1 && len(data) >= minWritebackBytes && policy.exemptNodes(data) == evictPages {
		if err := l.writeDirect(runs, data); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	err := l.writeIfSpaceRemains(runs, data, allocateAndWrite)
	if err == nil {
		l.store.writeback.add(l, runs, data, policy)
	}
	return err
}

// writeToCache is writeSegments that leaves the writeback to the kernel or to the next sync. It waits for no sweep, which may read the same blocks.
func (l *lineage) writeToCache(runs []pageRun, data []byte) error {
	return l.store.observeWriteError(l.writeIfSpaceRemains(runs, data, allocateAndWrite))
}

// writeDirect is writeSegments past the page cache.
func (l *lineage) writeDirect(runs []pageRun, data []byte) error {
	l.directMu.Lock()
	defer l.directMu.Unlock()
	return l.writeIfSpaceRemains(runs, data, vfs.File.WriteDirect)
}

// rangeWriter writes data to file at offset.
type rangeWriter func(file vfs.File, data []byte, offset int64) (length int, err error)

func allocateAndWrite(file vfs.File, data []byte, offset int64) (length int, err error) {
	if len(data) >= minWritebackBytes {
		// Delayed allocation, page by page, takes a third of the CPU time of a write on ext4.
		_ = file.Allocate(offset, int64(len(data))) // The write reports a full disk.
	}
	return file.WriteAt(data, offset)
}

func (l *lineage) writeIfSpaceRemains(runs []pageRun, data []byte, write rangeWriter) error {
	defer l.store.pendingBytes.Add(-int64(len(data)))
	err := l.store.checkSpace(uint64(l.store.pendingBytes.Add(int64(len(data)))))
	if err == nil {
		err = classifyWriteError(l.writeRuns(runs, data, write))
	}
	return err
}

func (s *Store) observeWriteError(err error) error {
	if errors.Is(err, ErrDiskFull) {
		s.recordDiskFull()
	}
	return err
}

func (l *lineage) writeRuns(runs []pageRun, data []byte, write rangeWriter) error {
	l.gate.RLock()
	defer l.gate.RUnlock()
	l.writeCount.Add(1)
	defer l.writeCount.Add(-1)
	files := segmentFiles{}
	defer files.close()
	for _, run := range runs {
		if files[run.segmentID] == nil {
			file, err := l.openForWriting(run.segmentID)
			if err != nil {
				return err
			}
			files[run.segmentID] = file
		}
		l.writeMu.Lock()
		length, err := write(files[run.segmentID], data[:run.getLength()], run.getOffset())
		l.writeMu.Unlock()
		l.recordWritten(pageRun{run.address, uint64(length) / pageSize})
		if err != nil {
			return err
		}
		data = data[length:]
	}
	return nil
}

func (l *lineage) recordWritten(run pageRun) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if state := l.segments[run.segmentID]; state != nil && run.pageCount > 0 {
		state.pageCount = max(state.pageCount, run.getEndPage())
		l.present.addRun(run)
		l.job.save.storedBytes += uint64(run.getLength())
	}
}

func (l *lineage) openForWriting(segmentID uint64) (vfs.File, error) {
	// A write would hide that the file was removed or truncated.
	if err := l.checkSegment(segmentID); err != nil {
		return nil, err
	}
	l.job.createMu.RLock()
	defer l.job.createMu.RUnlock()
	if err := l.job.checkOpen(); err != nil {
		return nil, err
	}
	path := l.getSegmentPath(segmentID)
	if isKnown, isMarked := l.markDirty(segmentID, nil); !isMarked {
		if !isKnown {
			if err := l.store.fs.MakeDirectory(l.job.directory); err != nil {
				return nil, err
			}
		}
		monitor, err := l.store.fs.Create(path)
		if err != nil {
			return nil, err
		}
		l.markDirty(segmentID, monitor)
	}
	return l.store.fs.Open(path)
}

// markDirty precedes a write, because a concurrent read may verify the new pages, and pin them, before the write
// returns. It takes ownership of monitor, and does nothing if that is nil and the segment has none.
func (l *lineage) markDirty(segmentID uint64, monitor vfs.File) (isKnown, isMarked bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state, isKnown := l.segments[segmentID]
	if !isKnown {
		state = &segment{}
	}
	switch {
	case state.monitor == nil && monitor == nil:
		return isKnown, false
	case state.monitor == nil:
		l.hasNewSegment = l.hasNewSegment || !isKnown
		state.monitor, l.segments[segmentID] = monitor, state
	case monitor != nil:
		monitor.Close()
	}
	state.isDirty = true
	return isKnown, true
}

// checkSegment reports damage if a known segment's file was removed or truncated. The caller holds gate.
func (l *lineage) checkSegment(segmentID uint64) error {
	l.mu.Lock()
	state := l.segments[segmentID]
	if state == nil {
		l.mu.Unlock()
		return nil
	}
	expectedPageCount := state.pageCount
	l.mu.Unlock()

	path := l.getSegmentPath(segmentID)
	info, err := l.store.fs.Stat(path)
	isRemoved, pageCount := errors.Is(err, fs.ErrNotExist), uint64(info.Size)/pageSize
	if !isRemoved && (err != nil || pageCount >= expectedPageCount) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.segments[segmentID] != state {
		return nil
	}
	state.pageCount = pageCount
	if isRemoved {
		state.closeMonitor()
		delete(l.segments, segmentID)
	}
	l.reportDamageLocked(fmt.Errorf("segment %s has %d pages, expected %d", path, pageCount, expectedPageCount), nil)
	return nil
}

func (l *lineage) listSegmentIDs() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.segments))
}

// syncSegments makes all earlier writes durable, and checks that no segment has vanished.
func (l *lineage) syncSegments() error {
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	if err := l.flushRetainedBlocks(); err != nil {
		return err
	}
	for _, segmentID := range l.listSegmentIDs() {
		if err := l.syncSegment(segmentID); err != nil {
			return classifyWriteError(err)
		}
	}
	if err := l.distrustAbandonedChanges(); err != nil {
		return err
	}
	l.mu.Lock()
	hasNewSegment := l.hasNewSegment
	l.hasNewSegment = false
	l.mu.Unlock()
	if !hasNewSegment {
		return nil
	}
	err := l.store.fs.SyncDirectory(l.job.directory)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hasNewSegment = l.hasNewSegment || err != nil
	return err
}

func (l *lineage) syncSegment(segmentID uint64) error {
	file, err := l.beginSync(segmentID)
	if file == nil {
		return err
	}
	defer file.Close()
	if err = file.Sync(); err == nil {
		return nil
	}
	isAbandoned := errors.Is(err, diskio.ErrAvoided)
	if !isAbandoned {
		// Pages whose writeback failed stay in the page cache as clean, where they would pass verification.
		err = errors.Join(err, file.DropCache())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if state := l.segments[segmentID]; state != nil {
		state.isDirty = true
	}
	if !isAbandoned {
		l.reportDamageLocked(err, nil)
	}
	return err
}

// beginSync marks a segment as clean and returns the file to sync, or nil if it was clean.
func (l *lineage) beginSync(segmentID uint64) (file vfs.File, err error) {
	l.gate.RLock()
	defer l.gate.RUnlock()
	if err := l.checkSegment(segmentID); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.segments[segmentID]
	if state == nil || !state.isDirty {
		return nil, nil
	}
	// A write in progress keeps the segment dirty, and needs a new monitor.
	isWriting := l.writeCount.Load() > 0
	if state.monitor == nil || isWriting {
		if file, err = l.store.fs.Open(l.getSegmentPath(segmentID)); err != nil {
			return nil, err
		}
	}
	if state.monitor != nil {
		file, state.monitor = state.monitor, file
	}
	state.isDirty = isWriting
	return file, nil
}

// measureDiskUse returns the allocated bytes of the lineage's segments.
func (l *lineage) measureDiskUse() (bytes uint64) {
	for _, segmentID := range l.listSegmentIDs() {
		if info, err := l.store.fs.Stat(l.getSegmentPath(segmentID)); err == nil {
			bytes += uint64(info.AllocatedBytes)
		}
	}
	return bytes
}
