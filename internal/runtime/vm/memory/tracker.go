// Package memory saves and restores the page contents of a process's private mappings.
//
// A capture copies every populated page that is not known to equal the base image. That knowledge
// comes from asynchronous userfaultfd write protection, which costs the process a page fault for
// each page that it writes, so only chunks that change little are protected.
//
// Invariants:
//   - A page in base.clean that is registered and write-protected equals that base's image. The
//     process can only remove protection. The tracker removes a page from the clean pages of every base
//     and outstanding snapshot before it registers or protects it, and only Accept, SetBase and
//     CollapseStableChunks add pages, so a discarded or failed capture loses no change.
//   - The choice of chunks to protect affects speed only.
//   - A page is protected, and the I/O that may have pinned it has ended, before it is copied (barrier.go).
//   - Registration splits no mapping, and leaves no protection bit of an earlier one (registration.go).
//   - A capture leaves copy-on-write pages shared.
//
// Lock order: Tracker.mu, then Pool.mu.
package memory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const pageSize = sparse.PageSize

// Mapping is the mapping of the addresses [Start, End).
type Mapping struct {
	Start, End uint64
	// FileBacked selects only the pages that differ from the file.
	FileBacked bool
	// IsShared selects no pages, only the guard regions.
	IsShared           bool
	Readable, Writable bool
}

func (m Mapping) getExtent() sparse.Extent { return newExtent(m.Start, m.End) }

// FreezeFunc is the type of Options.Freeze.
type FreezeFunc func(ctx context.Context, visit func([]Mapping)) error

// Options control one capture.
type Options struct {
	Series Series
	// Pool holds the pages until Snapshot.WriteTo. It may be nil.
	Pool *Pool
	// Overflow is the writer that Snapshot.WriteTo will get. Pages for which Pool has no room go
	// straight to it. If it is nil, such a capture fails.
	Overflow sparse.Writer
	// OmitsPages is for a migration. A Live capture then leaves out the memory that would change again
	// before the process is frozen, and a capture of a frozen process all changed pages of large
	// anonymous mappings, which Snapshot.ReadOverlay supplies. In MigrationSeries, a Live capture also has a feed.
	OmitsPages bool
	// DefersPages makes a Live capture with OmitsPages treat the pages that the last capture can omit as
	// unpopulated, and protect nothing. The last capture then omits them all, changed or not.
	DefersPages bool
	// KeepsCleanPages exempts from DefersPages the pages that equal the base image. The others count as omitted, so a
	// destination allocates them while it loads those.
	KeepsCleanPages bool
	// IsPresave makes a Live capture with OmitsPages leave out all that has changed since the previous capture, which may
	// have been discarded. The image keeps the older contents of those pages.
	IsPresave bool
	// Prestages gives a presave a feed, for Snapshot.Prestage.
	Prestages bool
	// Live says that the process is running. Snapshot.WriteTo then reads the pages from it, while
	// the other series may be captured. Their contents are fuzzy, and the next capture corrects them.
	Live bool
	// Freeze stops the process, which ends or interrupts its system calls, and resumes it. Meanwhile it
	// passes the current mappings to visit, unless that is nil. A Live capture calls it to register
	// mappings, and between protecting and copying. If it is nil, a Live capture protects nothing, and the next capture copies the same pages again.
	Freeze FreezeFunc
	// ListFreedRanges, which may be nil, is called after the scan of a Live capture. It returns the sorted ranges that may hold
	// pages of MADV_FREE, which then count as unpopulated. They can fill the memory limit, and a destination could not reclaim them.
	ListFreedRanges func() []sparse.Extent
	// GetStepTime, which may be nil, estimates the time between two bursts of writes, for an observer or a follower.
	GetStepTime StepTimeFunc
	// Sharing is nil only for a process that has no relative. Borrowed pages are not saved.
	Sharing *Sharing
	// RunOnTracer, which may be nil, calls its argument on the thread that traces the process. With
	// proc_mem.force_override=ptrace, no other thread can read pages that the process cannot.
	RunOnTracer func(func() error) error
}

func (o Options) getKind() captureKind {
	switch {
	case !o.Live:
		return captureIsFrozen
	case o.Prestages:
		return captureIsPrestaging
	case o.IsPresave:
		return captureIsPresave
	default:
		return captureIsPrecopy
	}
}

// Tracker captures one process repeatedly. It is safe for concurrent use.
type Tracker struct {
	pid    int
	region sparse.Extent

	mu          sync.Mutex
	features    scanFeatures
	userfaultfd *userfaultfd // nil: no dirty tracking.
	policy      policy
	registered  pageSet // Registered with userfaultfd, unless the process has replaced the mapping since.
	bases       [seriesCount]base
	prestaged   stagedPages // See prestaging.go.
	// These two are nil before the first refresher (refresher.go).
	cancelRefresher context.CancelFunc
	refresherEnded  <-chan struct{}
	// isMigrating is set from a capture of MigrationSeries until EndMigration.
	isMigrating bool
	// reductionCount increases whenever the clean pages of a base or snapshot may shrink or be replaced.
	reductionCount  uint64
	splitCandidates splitCandidates
}

// NewTracker returns a tracker that stores the page at address A at offset A of the given region.
//
// It takes ownership of file, a userfaultfd that the process created with UserfaultfdFlags and on
// which no handshake was made. If file is nil, the kernel is older than Linux 6.7 or the process
// calls execve later, captures are still correct but copy every populated page.
func NewTracker(pid int, file *os.File, region int) (*Tracker, error) {
	tracker := &Tracker{pid: pid, region: sparse.GetRegion(region), features: probeScanFeatures()}
	for index := range tracker.bases {
		tracker.bases[index].saved = pageSet{{Length: sparse.RegionSize}}
	}
	if file == nil {
		return tracker, nil
	}
	var err error
	if tracker.userfaultfd, err = enableWriteTracking(file); err != nil {
		file.Close()
		if !errors.Is(err, errors.ErrUnsupported) {
			return nil, fmt.Errorf("track memory of PID %d: %w", pid, err)
		}
	}
	return tracker, nil
}

// Close ends dirty tracking. An outstanding snapshot stays usable.
func (t *Tracker) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endTrackingLocked()
}

func (t *Tracker) endTrackingLocked() {
	if t.cancelRefresher != nil {
		t.cancelRefresher()
	}
	t.dropPrestagedLocked()
	if t.userfaultfd != nil {
		t.userfaultfd.close()
		t.userfaultfd, t.registered = nil, nil
	}
}

// SetBase spares a restored process two full captures. The process is stopped, and its anonymous
// mappings equal the base of the first snapshot, except for the omitted pages. stable is the result of
// Snapshot.ListStablePages for that base. All arguments are sorted and disjoint.
func (t *Tracker) SetBase(anonymous []Mapping, stable, omitted []sparse.Extent) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.userfaultfd == nil || !t.features.hasScan || len(stable) == 0 {
		return nil
	}
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer space.close()
	if err := t.registerMappingsLocked(space, anonymous, pageStates{populated: stable}); err != nil {
		return err
	}
	protected, err := t.protectLocked(space, t.registered.intersect(stable))
	t.policy.markStable(protected)
	t.bases[CheckpointSeries].clean = protected.subtract(omitted)
	return err
}

// Capture copies the pages of mappings that differ from the last accepted snapshot. mappings are
// sorted, disjoint and page-aligned. The previous snapshot of the series must be accepted or discarded. The caller
// discards the snapshot of a frozen process that has a Linux AIO context.
func (t *Tracker) Capture(ctx context.Context, mappings []Mapping, options Options) (*Snapshot, error) {
	if options.Series == CheckpointSeries {
		t.stopRefresher()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	snapshot, err := t.captureLocked(ctx, mappings, options)
	if err != nil {
		return nil, fmt.Errorf("capture memory of PID %d: %w", t.pid, err)
	}
	t.bases[options.Series].outstanding = snapshot
	t.isMigrating = t.isMigrating || options.Series == MigrationSeries
	return snapshot, nil
}

func (t *Tracker) captureLocked(ctx context.Context, mappings []Mapping, options Options) (*Snapshot, error) {
	if t.bases[options.Series].outstanding != nil {
		return nil, errors.New("the previous snapshot is neither accepted nor discarded")
	}
	if err := validateMappings(mappings); err != nil {
		return nil, err
	}
	if t.bases[options.Series].feed = nil; options.Live && options.Series == CheckpointSeries {
		t.dropPrestagedLocked()
	}
	// The files are opened each time, because they refer to an address space, which execve replaces.
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	// A running process may fork at any time.
	space.access = readAccess{mayShare: options.Live || options.Sharing != nil, shared: options.Sharing.listPages(), runOnTracer: options.RunOnTracer}
	pages, err := t.selectPagesLocked(ctx, space, mappings, options)
	if err != nil {
		space.close()
		return nil, err
	}
	snapshot := t.planSnapshotLocked(space, mappings, pages, options)
	if options.Live {
		snapshot.liveSpace = space
		return snapshot, nil
	}
	defer space.close()
	if err := snapshot.stagePages(ctx, space.readPages, options.Overflow); err != nil {
		snapshot.releaseBlocks()
		return nil, err
	}
	return snapshot, nil
}

// planSnapshotLocked returns a snapshot whose batches are not read yet.
func (t *Tracker) planSnapshotLocked(space *addressSpace, mappings []Mapping, pages pageStates, options Options) *Snapshot {
	previous := &t.bases[options.Series]
	large := t.registered
	if !options.Live || options.DefersPages {
		// An overlay needs no tracking, which a process may lack.
		large = large.union(listLargeAnonymousRuns(mappings, pages))
	}
	omittable := pages.populated.intersect(large).subtract(pages.private).subtract(space.access.shared).subtract(pages.possiblyZero)
	var deferredBytes uint64
	if options.DefersPages && !options.KeepsCleanPages {
		pages.populated, deferredBytes = pages.populated.subtract(omittable), omittable.countBytes()
	}
	snapshot := &Snapshot{
		tracker: t, series: options.Series, stagedPages: stagedPages{pool: options.Pool, pid: t.pid, imageOffset: t.region.Offset},
		access: space.access, populated: pages.populated, private: pages.private, guards: pages.guards, deferredBytes: deferredBytes,
		removed: previous.saved.subtract(pages.populated), stable: t.policy.listChunks(func(c chunk) bool { return c.isStable }),
	}
	changed := pages.populated.subtract(previous.clean)
	if options.OmitsPages {
		snapshot.omitted = changed.intersect(omittable)
	}
	if options.OmitsPages && options.Live {
		tracked := t.policy.listChunks(func(c chunk) bool { return c.mode == chunkIsTracked })
		if options.DefersPages {
			tracked = nil
		} else if options.IsPresave {
			tracked = tracked.subtract(pages.rewritten)
		}
		snapshot.omittable, snapshot.omitted = snapshot.omitted.intersect(tracked), snapshot.omitted.subtract(tracked)
		writable := listWritableExtents(mappings)
		snapshot.changing, snapshot.unsampledBytes = snapshot.omitted.intersect(writable), t.policy.unsampledBytes
		snapshot.cadence = writeCadence{getStepTime: options.GetStepTime, previous: t.policy.sweep}
		if options.Series == MigrationSeries && !options.DefersPages || options.Prestages {
			t.planFeedLocked(snapshot, writable, options.Freeze)
		}
		if !options.IsPresave { // Their older contents would only occupy the link.
			snapshot.removed = snapshot.removed.union(snapshot.omitted)
		}
	}
	if options.Series == MigrationSeries {
		snapshot.delivered = previous.delivered.intersect(snapshot.omitted)
	}
	copied := changed.subtract(snapshot.omitted)
	snapshot.clean, snapshot.changedBytes = pages.populated, copied.countBytes()
	if pages.mayBePinned {
		snapshot.clean, previous.pending = pages.populated.subtract(changed), nil
	}
	if !options.Live && options.Series == CheckpointSeries {
		snapshot.batches, copied = t.takePrestagedLocked(copied)
		snapshot.prestagedBytes = snapshot.changedBytes - copied.countBytes()
	}
	for _, batchPages := range copied.splitIntoBatches(blockSize) {
		snapshot.batches = append(snapshot.batches, batch{pages: batchPages})
	}
	return snapshot
}

func listWritableExtents(mappings []Mapping) (writable pageSet) {
	for _, mapping := range mappings {
		if mapping.Readable && mapping.Writable {
			writable.add(mapping.getExtent())
		}
	}
	return writable
}

func validateMappings(mappings []Mapping) error {
	var previousEnd uint64
	for _, mapping := range mappings {
		if mapping.Start < previousEnd || mapping.End <= mapping.Start || mapping.End > sparse.RegionSize || (mapping.Start|mapping.End)%pageSize != 0 {
			return fmt.Errorf("mapping %#x-%#x is empty, unaligned, outside the region or starts before %#x", mapping.Start, mapping.End, previousEnd)
		}
		previousEnd = mapping.End
	}
	return nil
}

// selectPagesLocked reduces the clean pages to those that need no copy, and renews write protection.
func (t *Tracker) selectPagesLocked(ctx context.Context, space *addressSpace, mappings []Mapping, options Options) (pageStates, error) {
	pages, err := space.scanMappings(mappings, t.features)
	if err != nil {
		return pageStates{}, err
	}
	if options.ListFreedRanges != nil {
		pages.populated = pages.populated.subtract(pageSet(options.ListFreedRanges()).subtract(pages.private))
	}
	if options.OmitsPages && t.features.missesHugeZeroPage {
		pages.possiblyZero = space.listSharedChunks(pages.huge)
	}
	if options.Sharing != nil {
		pages.populated = pages.populated.subtract(options.Sharing.borrowed)
	}
	if t.userfaultfd == nil || !t.features.hasScan {
		t.markAllChangedLocked()
		return pages, nil
	}
	unwritten := pages.protected.intersect(t.registered)
	t.reduceCleanLocked(func(clean pageSet) pageSet { return clean.intersect(unwritten) })
	isLastCapture := options.OmitsPages && !options.Live
	if isLastCapture || options.Live && options.Freeze == nil {
		return pages, nil
	}
	if !options.Live {
		err = t.registerMappingsLocked(space, mappings, pages)
	} else {
		err = t.registerLiveMappingsLocked(ctx, space, mappings, pages, options.Freeze)
	}
	if err != nil || options.DefersPages {
		return pages, err
	}
	written, renewed, err := t.renewProtectionLocked(space, pages, options.getKind())
	if err != nil || !options.Live {
		return pages, err
	}
	// Pages that were populated after the scan wait for the next capture. With those freed meanwhile, they could exceed the memory limit.
	pages.rewritten = written.intersect(renewed)
	haveEnded, err := waitForTransfers(ctx, t.pid, options.Freeze)
	pages.mayBePinned = !haveEnded
	return pages, err
}

func (t *Tracker) unprotectLocked(pages pageSet) {
	for _, extent := range pages.intersect(t.registered) {
		_ = t.userfaultfd.unprotect(extent) // Protection that remains only costs faults.
	}
}

// renewProtectionLocked returns the pages that it protected, and decision.renewed.
func (t *Tracker) renewProtectionLocked(space *addressSpace, pages pageStates, kind captureKind) (written, renewed pageSet, err error) {
	pages.populated = pages.populated.intersect(t.registered)
	decision := t.policy.decide(pages, space, kind)
	t.unprotectLocked(decision.unprotect)
	written, err = t.protectLocked(space, decision.protect.intersect(t.registered))
	if err != nil {
		t.markAllChangedLocked() // It is unknown which pages were protected.
		return nil, nil, err
	}
	t.markChangedLocked(written)
	return written, decision.renewed, nil
}
