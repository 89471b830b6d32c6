package memory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Snapshot holds the changes of one capture. Call WriteTo, and then Accept or Discard; calls after
// the first of those two do nothing. Its methods must not be called concurrently.
type Snapshot struct {
	stagedPages
	tracker        *Tracker
	series         Series
	access         readAccess
	populated      pageSet // Without the borrowed pages.
	guards         pageSet
	private        pageSet
	removed        pageSet // Pages of the base image that are no longer populated, or not worth sending.
	omitted        pageSet
	stable         pageSet
	changedBytes   uint64
	prestagedBytes uint64
	isFinished     bool
	// deferredBytes is the size of the pages that Options.DefersPages left out.
	deferredBytes uint64
	// changing holds the writable pages that a live snapshot has omitted because they are not known to be stable.
	changing       pageSet
	unsampledBytes uint64
	// cadence is the initial state of an observer or a follower.
	cadence writeCadence
	// feed is nil unless the snapshot is a live one of MigrationSeries, or has Options.Prestages. It has pendingBytes to list.
	feed         *feed
	pendingBytes uint64
	delivered    pageSet
	// liveSpace is set if WriteTo reads the pages from the running process.
	liveSpace *addressSpace
	// clean becomes that of the base. Tracker.mu guards it.
	clean pageSet

	// omittable holds the protected pages that WriteTo omits too if the live process rewrites them first.
	omittable pageSet

	// liveMu guards missing and omitted, and the scans of liveSpace, during WriteTo.
	liveMu  sync.Mutex
	missing pageSet // Pages that a live process unmapped before they were copied.
}

// readLivePages gives zeros for the pages that are gone, also because the process has exited or called execve.
func (s *addressSpace) readLivePages(pages pageSet, buffer []byte) (missing pageSet, err error) {
	if s.readPages(pages, buffer) == nil {
		return nil, nil
	}
	missing, err = s.readRemainingPages(pages, buffer)
	if err != nil && errors.Is(s.checkAlive(), unix.ESRCH) {
		clear(buffer)
		return pages, nil
	}
	return missing, err
}

func (s *Snapshot) readLivePages(pages pageSet, buffer []byte) error {
	missing, err := s.liveSpace.readLivePages(pages, buffer)
	s.liveMu.Lock()
	defer s.liveMu.Unlock()
	s.missing = s.missing.union(missing)
	return err
}

// WriteTo applies the changes to writer, whose base holds the last accepted snapshot. Before any
// is accepted, the base may hold anything, and the whole region is replaced.
func (s *Snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	if s.isFinished {
		return errors.New("write memory snapshot: it is already accepted or discarded")
	}
	for _, extent := range s.removed {
		extent.Offset += s.tracker.region.Offset
		if err := writer.Clear(ctx, extent); err != nil {
			return fmt.Errorf("clear image range %#x-%#x: %w", extent.Offset, extent.End(), err)
		}
	}
	if s.liveSpace == nil {
		return s.writeStagedPages(ctx, writer)
	}
	return runInParallel(ctx, imageWorkerCount, len(s.batches), func(ctx context.Context, index int) error {
		if s.omitIfRewritten(s.batches[index].pages) {
			return nil
		}
		return s.copyBatch(ctx, writer, s.batches[index].pages, s.readLivePages)
	})
}

// Accept makes the image that WriteTo produced the base of the next snapshot.
func (s *Snapshot) Accept() { s.finish(true) }

// Discard keeps the previous base, so the next snapshot includes the changes of this one.
func (s *Snapshot) Discard() { s.finish(false) }

func (s *Snapshot) finish(isAccepted bool) {
	if s.isFinished {
		return
	}
	s.isFinished = true
	s.releaseBlocks()
	if s.liveSpace != nil {
		s.liveSpace.close()
	}
	s.tracker.mu.Lock()
	defer s.tracker.mu.Unlock()
	b := &s.tracker.bases[s.series]
	b.outstanding = nil
	s.tracker.reductionCount++
	if isAccepted {
		b.saved, b.clean = s.populated, s.clean.subtract(s.missing).subtract(s.omitted)
	}
}

// GetChangedBytes returns the size of the copied pages, and of those that the feed would list without FollowWrites.
// It includes untracked pages that did not change.
func (s *Snapshot) GetChangedBytes() uint64 { return s.changedBytes + s.pendingBytes }

// GetPrestagedBytes returns the part of GetChangedBytes that was copied before the process was frozen.
func (s *Snapshot) GetPrestagedBytes() uint64 { return s.prestagedBytes }

// ListStablePages returns the addresses of memory that changed little between checkpoints.
func (s *Snapshot) ListStablePages() []sparse.Extent { return slices.Clone(s.stable) }

// ListGuardRegions returns the addresses of MADV_GUARD_INSTALL, which Linux reports since 6.15.
func (s *Snapshot) ListGuardRegions() []sparse.Extent { return slices.Clone(s.guards) }

// ListPrivatePages returns the addresses of the saved pages of FileBacked mappings. It includes
// pages of zeros, which are holes in the image.
func (s *Snapshot) ListPrivatePages() []sparse.Extent { return slices.Clone(s.private) }
