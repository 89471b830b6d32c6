package store

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// scrubPeriod is the time in which successive pins of a lineage verify all of its data.
	scrubPeriod = time.Hour
	// minScrubPageCount is the least that one Pin verifies.
	minScrubPageCount = 256
	// maxCacheAge bounds how long the page cache hides damage on the disk from a scrub.
	maxCacheAge = 10 * time.Minute
)

// scrub verifies the next part of the image, in rotation. Without it, damage to a block that every
// image inherits would show only at a restart. Any damage makes the following fetch verify everything.
func (i *Image) scrub(ctx context.Context) error {
	firstIndex, endIndex, isCacheOld := i.lineage.advanceScrub(i.root.top.dataPageCount)
	if isCacheOld {
		i.lineage.dropCache()
	}
	cached := i.getTree(ctx)
	firstPage, firstErr := cached.findDataPage(firstIndex)
	endPage, endErr := cached.findDataPage(endIndex)
	if err := errors.Join(firstErr, endErr); err != nil {
		return fmt.Errorf("scrub: %w", err)
	}
	return i.processPages(ctx, tree{i.root.top, i.newReader(ctx).loadNodes}, selectRange(pageRange{firstPage, endPage}), i.verifyPages)
}

// advanceScrub returns the indexes of the data pages to verify, among dataPageCount. They are all of
// them if the lineage was idle for scrubPeriod.
func (l *lineage) advanceScrub(dataPageCount uint64) (firstIndex, endIndex uint64, isCacheOld bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fraction := min(1, float64(time.Since(l.scrubTime))/float64(scrubPeriod))
	if fraction < 1 && l.scrubPageIndex < dataPageCount {
		firstIndex = l.scrubPageIndex
	}
	l.scrubPageIndex = firstIndex + max(minScrubPageCount, uint64(fraction*float64(dataPageCount)))
	l.scrubTime = time.Now()
	if isCacheOld = fraction == 1 || time.Since(l.cacheDropTime) >= maxCacheAge; isCacheOld {
		l.cacheDropTime = l.scrubTime
	}
	return firstIndex, l.scrubPageIndex, isCacheOld
}

// dropCache makes the next reads see the disk. The page cache can hide its damage until the next boot.
func (l *lineage) dropCache() {
	for _, segmentID := range l.listSegmentIDs() {
		if file, err := l.store.fs.OpenForReading(l.getSegmentPath(segmentID)); err == nil {
			_ = file.DropCache() // The reads report a file that is missing or broken.
			file.Close()
		}
	}
}
