package store

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

const (
	// segmentRolloverPageCount is the length (64 GiB) from which a new writer starts a new segment.
	segmentRolloverPageCount = 1 << 24
	// minBatchPageCount is the size of a writer's first batches. Small batches spread a small image
	// over many connections; they grow to batchPageCount with the image.
	minBatchPageCount = 32
	// urgentSlotCount batches of an urgent writer are in flight, even if paced saves hold all shared slots.
	urgentSlotCount = 8
	// streamTimeout is the silence after which a writer aborts its stream.
	streamTimeout = 3 * time.Second
)

// appender assigns addresses to a writer's new blocks, and writes them in batches to the local
// segment and to the stream's destination. It is safe for concurrent use.
type appender struct {
	lineage *lineage
	start   address
	group   *taskGroup

	generation    Generation
	streamAddress string
	streamContext context.Context
	stopStream    context.CancelFunc

	mu     sync.Mutex
	buffer *batchBuffer
	// batch holds the addresses of the pages in buffer.
	batch pageRun
}

// newAppender continues the segment of this process's previous writer, which keeps the number of
// files small. If another writer is using that segment, it starts a new one.
func newAppender(l *lineage, streamAddress string, class pacing.Class) *appender {
	l.mu.Lock()
	defer l.mu.Unlock()
	start := l.appendAddress
	if l.segments[start.segmentID] == nil || start.page >= segmentRolloverPageCount {
		start = address{segmentID: rand.Uint64() | 1}
	}
	l.appendAddress = address{}
	l.writerStartPages[start.segmentID] = start.page
	a := &appender{lineage: l, start: start, batch: pageRun{address: start}, streamAddress: streamAddress}
	a.group = newTaskGroup(l.store.ctx, l.store.writeSlots)
	if class == pacing.Urgent {
		a.group.own = make(taskSlots, urgentSlotCount)
	}
	a.streamContext, a.stopStream = context.WithCancel(a.group.ctx)
	return a
}

// appendPages stores the pages of data with the given indexes, and returns their addresses.
func (a *appender) appendPages(ctx context.Context, data []byte, indexes []int) ([]address, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.appendPagesLocked(ctx, data, indexes)
}

// appendBatch is appendPages for pages that share no batch with others.
func (a *appender) appendBatch(ctx context.Context, data []byte, indexes []int) ([]address, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.flushLocked(ctx); err != nil {
		return nil, err
	}
	addresses, err := a.appendPagesLocked(ctx, data, indexes)
	if err != nil {
		return nil, err
	}
	return addresses, a.flushLocked(ctx)
}

func (a *appender) appendPagesLocked(ctx context.Context, data []byte, indexes []int) ([]address, error) {
	addresses := make([]address, len(indexes))
	for i, index := range indexes {
		if a.buffer == nil {
			a.buffer = getBatchBuffer()
		}
		copy(getPage(a.buffer[:], int(a.batch.pageCount)), getPage(data, index))
		addresses[i] = address{a.batch.segmentID, a.batch.getEndPage()}
		a.batch.pageCount++
		if a.batch.pageCount >= min(max((a.batch.page-a.start.page)/16, minBatchPageCount), batchPageCount) {
			if err := a.flushLocked(ctx); err != nil {
				return nil, err
			}
		}
	}
	return addresses, nil
}

func (a *appender) flushLocked(ctx context.Context) error {
	if a.batch.pageCount == 0 {
		return nil
	}
	buffer, batch := a.buffer, a.batch
	a.buffer, a.batch = nil, pageRun{address: address{batch.segmentID, batch.getEndPage()}}
	transfer := a.lineage.store.getTransfer(ctx, pacing.Save)
	err := a.group.start(ctx, func(context.Context) error {
		defer batchBuffers.Put(buffer)
		runs, data := []pageRun{batch}, buffer[:batch.getLength()]
		var stream sync.WaitGroup
		defer stream.Wait()
		if a.streamAddress != "" && a.streamContext.Err() == nil {
			stream.Go(func() { a.streamBatch(transfer, runs, data) })
		}
		return a.lineage.writeOrRetain(runs, data, func() error {
			return a.lineage.writeSegments(runs, data, a.streamAddress != "" && transfer.GetClass() == pacing.Save)
		})
	})
	if err != nil {
		batchBuffers.Put(buffer)
	}
	return err
}

func (a *appender) streamBatch(transfer *pacing.Transfer, runs []pageRun, data []byte) {
	put := &storepb.Put{StreamStartPage: &a.start.page, StreamGeneration: encodeGeneration(a.generation)}
	err := peer{a.lineage, a.streamAddress}.putRuns(a.streamContext, transfer, runs, data, put, streamTimeout)
	if err != nil && a.streamContext.Err() == nil {
		a.stopStream()
		a.lineage.store.logger.Warn("stopped streaming an image", "job", a.lineage.job.id, "error", err)
	}
}

// finish waits until all pages are written and streamed. If err is not nil, it aborts them.
func (a *appender) finish(ctx context.Context, err error) error {
	defer a.stopStream()
	defer context.AfterFunc(ctx, func() { a.group.cancel(ctx.Err()) })()
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		err = a.flushLocked(ctx)
	} else if a.buffer != nil {
		batchBuffers.Put(a.buffer)
		a.buffer = nil
	}
	return a.group.finish(err)
}

// release ends the protection of the appended pages, and offers the segment to the next writer.
func (a *appender) release(isAborted bool) {
	l := a.lineage
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.writerStartPages, a.start.segmentID)
	l.appendAddress = address{a.batch.segmentID, a.batch.getEndPage()}
	if isAborted {
		l.recordGarbageLocked()
		if overlay := l.overlays[a.start.segmentID]; overlay != nil {
			appended := pageRun{a.start, a.batch.getEndPage() - a.start.page}
			overlay.DiscardRange(appended.getOffset(), appended.getLength())
		}
	}
}

func (a *appender) getStoredBytes() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return (a.batch.getEndPage() - a.start.page) * pageSize
}
