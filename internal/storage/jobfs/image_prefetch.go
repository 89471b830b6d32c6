package jobfs

import (
	"context"
	"iter"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// prefetchCount is the number of reads that a filePrefetcher has in flight. They span several files,
// and so several hosts.
const prefetchCount = 32

// runAhead yields the results of tasks in order, and runs up to prefetchCount of them at once. It
// returns only after every task that it has started.
func runAhead[Result any](tasks iter.Seq[func() Result]) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		var running []chan Result
		defer func() {
			for _, result := range running {
				<-result
			}
		}()
		yieldOldest := func() bool {
			oldest := running[0]
			running = running[1:]
			return yield(<-oldest)
		}
		for task := range tasks {
			result := make(chan Result, 1)
			go func() { result <- task() }()
			if running = append(running, result); len(running) == prefetchCount && !yieldOldest() {
				return
			}
		}
		for len(running) > 0 && yieldOldest() { //nolint:revive // The condition does the work.
		}
	}
}

// SavedFile is a regular file of a directory's image.
type SavedFile struct {
	Image sparse.Reader
	// Extent ends with the file.
	Extent sparse.Extent
	// StartOffset is the page-aligned offset in the file from which it is read.
	StartOffset uint64
}

func GetFileExtent(node *Inode) sparse.Extent {
	return sparse.Extent{Offset: dirformat.GetSlotExtent(node.Slot).Offset, Length: node.size}
}

// filePart is data of a file, or an error, or else the end of the file.
type filePart struct {
	data   *wire.Buffer
	offset uint64
	err    error
}

// filePrefetcher reads files in order, without their holes.
type filePrefetcher struct {
	next func() (filePart, bool)
	// Close must be called.
	Close func()
}

func NewFilePrefetcher(ctx context.Context, files []SavedFile) *filePrefetcher {
	ctx, cancel := context.WithCancel(ctx)
	listings := func(yield func(func() []func() filePart) bool) {
		for _, file := range files {
			if !yield(func() []func() filePart { return file.listReads(ctx) }) {
				return
			}
		}
	}
	next, stop := iter.Pull(runAhead(func(yield func(func() filePart) bool) {
		for reads := range runAhead(listings) {
			for _, read := range reads {
				if !yield(read) {
					return
				}
			}
		}
	}))
	return &filePrefetcher{next: next, Close: func() {
		cancel()
		stop()
	}}
}

// listReads returns a task for each part of the file, and one for its end.
func (f SavedFile) listReads(ctx context.Context) (reads []func() filePart) {
	pages := sparse.Extent{Offset: f.Extent.Offset + f.StartOffset, Length: (f.Extent.Length - f.StartOffset + sparse.PageSize - 1) &^ (sparse.PageSize - 1)}
	extents, err := f.Image.ListExtents(ctx, pages)
	for _, listed := range extents {
		end := min(listed.End(), f.Extent.End())
		for offset := listed.Offset; offset < end; offset += wire.MaxPayloadSize {
			reads = append(reads, func() filePart {
				data := wire.NewBuffer(int(min(wire.MaxPayloadSize, end-offset)))
				return filePart{data, offset - f.Extent.Offset, f.Image.ReadAt(ctx, data.Bytes(), offset)}
			})
		}
	}
	return append(reads, func() filePart { return filePart{err: err} })
}

// ReadNextFile passes the parts of the next file to handler.
func (p *filePrefetcher) ReadNextFile(handler transfer.DataHandler) error {
	for {
		part, _ := p.next()
		if part.err != nil || part.data == nil {
			return part.err
		}
		if err := handler(part.data.Bytes(), part.offset); err != nil {
			return err
		}
		part.data.Release()
	}
}
