package store

import (
	"errors"
	"io"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

// maxPunchPageCount bounds how long a sweep blocks the reads and writes of its lineage.
const maxPunchPageCount = 2048

var errSweepInterrupted = errors.New("sweep was interrupted")

// rootState identifies a root together with the assumption under which it was marked.
type rootState struct {
	top         block
	wasComplete bool
}

// sweep frees the unreachable pages of a lineage while it stays in use.
type sweep struct {
	lineage *lineage
	// endPages holds, by segment ID, the first page that the sweep must not free.
	endPages     map[uint64]uint64
	skippedBytes uint64
	markedRoots  map[rootState]bool
	// complete holds blocks whose whole subtree is marked. partial holds the local blocks of images
	// that may have more blocks later, so it must not prune the marking of other roots.
	complete, partial addressSet
	// keptSegments holds the IDs of the segments that have a marked block.
	keptSegments map[uint64]bool
}

func newSweep(l *lineage) *sweep {
	s := &sweep{
		lineage:      l,
		endPages:     map[uint64]uint64{},
		markedRoots:  map[rootState]bool{},
		complete:     addressSet{},
		partial:      addressSet{},
		keptSegments: map[uint64]bool{},
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for segmentID, segment := range l.segments {
		endPage := min(segment.pageCount, l.findProtectedPageLocked(segmentID))
		s.endPages[segmentID] = endPage
		s.skippedBytes += (segment.pageCount - endPage) * pageSize
	}
	return s
}

// findProtectedPageLocked returns the first page of a segment that belongs to an image which is
// still being written or streamed, or maxSegmentPageCount.
func (l *lineage) findProtectedPageLocked(segmentID uint64) uint64 {
	page, hasWriter := l.writerStartPages[segmentID]
	if !hasWriter {
		page = maxSegmentPageCount
	}
	for start := range l.streams {
		if start.segmentID == segmentID {
			page = min(page, start.page)
		}
	}
	return page
}

func (s *sweep) run() error {
	for segmentID := range s.endPages {
		if err := s.sweepSegment(segmentID); err != nil {
			return err
		}
	}
	return nil
}

func (s *sweep) sweepSegment(segmentID uint64) error {
	l := s.lineage
	// The open file makes its removal fast: the blocks are freed by Close, outside the gate.
	file, err := l.store.fs.Open(l.getSegmentPath(segmentID))
	if isDataMissing(err) {
		l.gate.RLock()
		defer l.gate.RUnlock()
		return l.checkSegment(segmentID)
	} else if err != nil {
		return err
	}
	defer file.Close()
	var isRemoved bool
	var firstPage uint64
	err = s.runExclusively(func() (err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.present.removeChunks(segmentID, s.endPages[segmentID])
		firstPage = l.job.retainedPageCounts[segmentID]
		isRemoved, err = s.removeSegmentLocked(segmentID)
		return err
	})
	if err != nil || isRemoved {
		return err
	}
	return s.punchHoles(file, segmentID, firstPage)
}

// removeSegmentLocked removes a segment that has no marked or protected page.
func (s *sweep) removeSegmentLocked(segmentID uint64) (isRemoved bool, err error) {
	l := s.lineage
	state := l.segments[segmentID]
	if state == nil || s.keptSegments[segmentID] || l.findProtectedPageLocked(segmentID) < maxSegmentPageCount ||
		state.pageCount > s.endPages[segmentID] || l.job.retainedPageCounts[segmentID] > 0 {
		return false, nil
	}
	if err := l.store.fs.RemoveAll(l.getSegmentPath(segmentID)); err != nil {
		return false, err
	}
	state.closeMonitor()
	delete(l.segments, segmentID)
	l.present.removeChunks(segmentID, maxSegmentPageCount+chunkPageCount)
	return true, nil
}

func (s *sweep) punchHoles(file vfs.File, segmentID, page uint64) error {
	for page < s.endPages[segmentID] {
		start, err := file.SeekData(int64(page * pageSize))
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		end, err := file.SeekHole(start)
		if err != nil {
			return err
		}
		endPage := min(uint64(end+pageSize-1)/pageSize, s.endPages[segmentID])
		for page = uint64(start) / pageSize; page < endPage; {
			if s.isMarked(address{segmentID, page}) {
				page++
				continue
			}
			run := pageRun{address: address{segmentID, page}}
			if err := s.runExclusively(func() error { return s.punchRun(file, &run, endPage) }); err != nil {
				return err
			}
			page = run.getEndPage()
		}
	}
	return nil
}

// punchRun extends run over the unmarked pages below endPage and frees them.
func (s *sweep) punchRun(file vfs.File, run *pageRun, endPage uint64) error {
	for run.getEndPage() < endPage && run.pageCount < maxPunchPageCount && !s.isMarked(address{run.segmentID, run.getEndPage()}) {
		run.pageCount++
	}
	if run.pageCount == 0 {
		return nil
	}
	s.lineage.mu.Lock()
	s.lineage.present.removeRun(*run)
	s.lineage.mu.Unlock()
	return file.PunchHole(run.getOffset(), run.getLength())
}

func (s *sweep) isMarked(a address) bool { return s.complete.contains(a) || s.partial.contains(a) }

// runExclusively calls free with the gate held, at a time when all roots are marked and no fetch
// is in progress. A fetch that starts later passes the gate before it relies on any page.
func (s *sweep) runExclusively(free func() error) error {
	for {
		s.lineage.gate.Lock()
		unmarked, err := s.listUnmarkedRoots()
		if err == nil && len(unmarked) == 0 {
			err = free()
		}
		s.lineage.gate.Unlock()
		if err != nil || len(unmarked) == 0 {
			return err
		}
		for _, r := range unmarked {
			if err := s.mark(r); err != nil {
				return err
			}
		}
	}
}

func (s *sweep) listUnmarkedRoots() (unmarked []rootState, err error) {
	l := s.lineage
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetchCount > 0 || l.job.closeErr != nil {
		return nil, errSweepInterrupted
	}
	for top, r := range l.roots {
		if state := (rootState{top, r.wasComplete}); !s.markedRoots[state] {
			unmarked = append(unmarked, state)
		}
	}
	return unmarked, nil
}

// mark fails if a node of a formerly complete image is damaged: the blocks below that node are
// unknown, and they may be the only copies.
func (s *sweep) mark(r rootState) error {
	marks, load := s.partial, s.loadPresentNodes
	if r.wasComplete {
		marks, load = s.complete, (&Image{lineage: s.lineage, sources: &sourceSet{}}).newReader(s.lineage.store.ctx).loadNodes
	}
	s.markedRoots[r] = true
	return tree{r.top, load}.walk(func(blocks []block) ([]block, error) {
		blocks = slices.DeleteFunc(blocks, func(b block) bool { return s.complete.contains(b.address) })
		for _, run := range listRuns(blocks) {
			marks.addRun(run)
			s.keptSegments[run.segmentID] = true
		}
		return blocks, nil
	}, func(block) error { return nil })
}

// loadPresentNodes is a nodeLoader that skips the nodes that are not local.
func (s *sweep) loadPresentNodes(blocks []block) ([]*node, error) {
	buffer := getBatchBuffer()
	defer batchBuffers.Put(buffer)
	missing, err := s.lineage.readSegments(blocks, buffer[:])
	nodes := make([]*node, len(blocks))
	for i := 0; i < len(blocks) && err == nil; i++ {
		if !slices.Contains(missing, i) {
			nodes[i], err = decodeNode(blocks[i], getPage(buffer[:], i))
		}
	}
	return nodes, err
}
