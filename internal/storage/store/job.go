package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

const (
	pinsFileName = "pins"
	pinsMagic    = "GANGpin\x01"
)

// Generation orders the pins of one job, first by Incarnation and then by Operation.
type Generation struct{ Incarnation, Operation uint64 }

func (g Generation) String() string { return fmt.Sprintf("%d.%d", g.Incarnation, g.Operation) }

func (g Generation) isBelow(other Generation) bool {
	return cmp.Or(cmp.Compare(g.Incarnation, other.Incarnation), cmp.Compare(g.Operation, other.Operation)) < 0
}

func encodeGeneration(g Generation) *storepb.Generation {
	return &storepb.Generation{Incarnation: g.Incarnation, Operation: g.Operation}
}

func decodeGeneration(g *storepb.Generation) Generation {
	return Generation{Incarnation: g.GetIncarnation(), Operation: g.GetOperation()}
}

// job is the directory of one job, and its durable floor and pins.
type job struct {
	store     *Store
	id        string
	directory string

	// saveMu serializes writes of the pin record.
	saveMu       sync.Mutex
	savedVersion uint64
	// createMu is held shared to create a segment, so that none appears after close. mu is then free while the disk hangs.
	createMu sync.RWMutex
	// isDirectoryDurable is set once the directory's entry is synced.
	isDirectoryDurable atomic.Bool

	transferredBytes atomic.Uint64

	// mu also guards the job's lineages.
	mu       sync.Mutex
	closeErr error
	floor    Generation
	save     openSave
	// abandonedBelow is the highest bound that ReleaseRange has had.
	abandonedBelow Generation
	// servedPins are the pins that other stores have requested, and that are in progress.
	servedPins map[*servedPin]bool
	// version counts the changes to the pin record.
	version  uint64
	lineages map[uint64]*lineage
	// retainedPageCounts maps a segment ID to the number of leading pages that are never collected,
	// because the pins that may refer to them were lost.
	retainedPageCounts map[uint64]uint64
}

func newJob(store *Store, id string) *job {
	return &job{
		store:              store,
		id:                 id,
		directory:          store.getPath(jobsDirectoryName, id),
		servedPins:         map[*servedPin]bool{},
		version:            1, // A predecessor's record may not have been synced.
		lineages:           map[uint64]*lineage{},
		retainedPageCounts: map[uint64]uint64{},
	}
}

func loadJob(store *Store, id string) (*job, error) {
	j := newJob(store, id)
	if err := j.loadSegments(); err != nil {
		return nil, err
	}
	data, err := readRecord(store.fs, filepath.Join(j.directory, pinsFileName), pinsMagic)
	switch {
	case err == nil:
		return j, j.loadPins(data)
	case errors.Is(err, errDamagedRecord):
		store.logger.Error("pin record is damaged; keeping the job's blocks until it is removed", "job", id, "error", err)
		for _, l := range j.lineages {
			for segmentID, segment := range l.segments {
				j.retainedPageCounts[segmentID] = segment.pageCount
			}
		}
		return j, nil
	case errors.Is(err, fs.ErrNotExist):
		return j, nil
	}
	return nil, err
}

func (j *job) loadSegments() error {
	names, err := j.store.fs.ListDirectory(j.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		var lineageID, segmentID uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &lineageID, &segmentID); err != nil {
			continue
		}
		info, err := j.store.fs.Stat(filepath.Join(j.directory, name))
		if err != nil {
			return err
		}
		l := j.getLineageLocked(lineageID)
		l.segments[segmentID] = &segment{pageCount: uint64(info.Size) / pageSize, isDirty: true}
		l.hasNewSegment, l.hasGarbage = true, true
	}
	// A predecessor may have consumed a writeback error, whose pages stay in the page cache as clean.
	for _, l := range j.lineages {
		l.dropCache()
	}
	return nil
}

func (j *job) loadPins(data []byte) error {
	var record storepb.PinRecord
	if err := proto.Unmarshal(data, &record); err != nil {
		return fmt.Errorf("decode pin record: %w", err)
	}
	j.floor = decodeGeneration(record.GetFloor())
	for _, pin := range record.GetPins() {
		lineageID, top, err := decodeReference(pin.GetReference())
		if err != nil {
			return err
		}
		r := j.getLineageLocked(lineageID).getRootLocked(top)
		r.isPinned, r.generation, r.wasComplete = true, decodeGeneration(pin.GetGeneration()), true
		r.firstGeneration = decodeGeneration(pin.GetFirstGeneration())
	}
	for _, run := range record.GetRetainedRuns() {
		j.retainedPageCounts[run.GetSegmentId()] = run.GetPageCount()
	}
	return nil
}

func (j *job) getLineageLocked(id uint64) *lineage {
	if j.lineages[id] == nil {
		j.lineages[id] = newLineage(j, id)
	}
	return j.lineages[id]
}

// close makes all further operations on the job fail with reason.
func (j *job) close(reason error) {
	j.saveMu.Lock()
	defer j.saveMu.Unlock()
	j.createMu.Lock()
	defer j.createMu.Unlock()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closeErr = reason
	for _, l := range j.lineages {
		for _, segment := range l.segments {
			segment.closeMonitor()
		}
	}
}

func (j *job) checkOpen() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.closeErr
}

func (j *job) checkGeneration(generation Generation) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.checkGenerationLocked(generation)
}

func (j *job) checkGenerationLocked(generation Generation) error {
	if generation.isBelow(j.floor) {
		return fmt.Errorf("generation %v is below the floor %v: %w", generation, j.floor, ErrStale)
	}
	return j.closeErr
}

// raiseFloor saves the record before it frees blocks, so a crash leaves no pin on freed blocks.
func (j *job) raiseFloor(floor Generation) error {
	j.mu.Lock()
	isRaised := j.floor.isBelow(floor)
	if isRaised {
		j.floor = floor
		j.version++
	}
	j.mu.Unlock()
	err := j.saveRecord()

	j.mu.Lock()
	defer j.mu.Unlock()
	j.cancelServedPinsLocked(func(generation Generation) bool { return generation.isBelow(floor) })
	if isRaised {
		j.save.storedBytes, j.save.releasedFloor = 0, floor
	}
	for _, l := range j.lineages {
		l.dropProvisionalUpToLocked(floor)
		// That cut has committed without this copy. A migration with a lower generation may still be streaming.
		if floor.Incarnation > 0 && l.streams.endIf(func(lease streamLease) bool { return lease.generation == floor }) {
			l.recordGarbageLocked()
		}
		for _, r := range l.roots {
			if r.isPinned && r.generation.isBelow(floor) {
				r.isPinned = false
				l.dropRootIfUnusedLocked(r)
			} else if isRaised {
				// The first notification may have preceded the image's commit.
				l.notifyIfDamagedLocked(r)
			}
		}
	}
	return err
}

// saveRecord makes all earlier changes to the floor and the pins durable. Concurrent calls share one write.
func (j *job) saveRecord() error {
	j.mu.Lock()
	requiredVersion := j.version
	j.mu.Unlock()

	j.saveMu.Lock()
	defer j.saveMu.Unlock()
	if err := j.checkOpen(); err != nil || j.savedVersion >= requiredVersion {
		return err
	}
	if !j.isDirectoryDurable.Load() {
		if err := j.store.fs.MakeDirectory(j.directory); err != nil {
			return classifyWriteError(err)
		}
		if err := j.store.fs.SyncDirectory(filepath.Dir(j.directory)); err != nil {
			return err
		}
		j.isDirectoryDurable.Store(true)
	}
	record, version := j.buildRecord()
	data, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	if err := writeRecord(j.store.fs, filepath.Join(j.directory, pinsFileName), pinsMagic, data); err != nil {
		return err
	}
	j.savedVersion = version
	return nil
}

func (j *job) buildRecord() (record *storepb.PinRecord, version uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	record = &storepb.PinRecord{Floor: encodeGeneration(j.floor)}
	for _, l := range j.lineages {
		for _, r := range l.roots {
			if r.isPinned && !r.generation.isBelow(j.floor) {
				record.Pins = append(record.Pins, &storepb.Pin{
					Reference: encodeReference(l.id, r.top), Generation: encodeGeneration(r.generation), FirstGeneration: encodeGeneration(r.firstGeneration),
				})
			}
		}
	}
	for segmentID, pageCount := range j.retainedPageCounts {
		record.RetainedRuns = append(record.RetainedRuns, &storepb.PageRun{SegmentId: segmentID, PageCount: pageCount})
	}
	return record, j.version
}

// GetTransferredBytes returns how many bytes of the job's images this store has written, verified or sent
// to other stores since it was opened. It tells a slow save or repair from one that hangs.
func (s *Store) GetTransferredBytes(jobID string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.jobs[jobID]; j != nil {
		return j.transferredBytes.Load()
	}
	return 0
}
