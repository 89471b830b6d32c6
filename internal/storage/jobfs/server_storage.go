package jobfs

import (
	"context"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// maxQueuedWriteBytes is the size of the queued writes above which the server receives no more.
const maxQueuedWriteBytes = 16 << 20

// serverStorage holds the contents that are in the slots of the directory's image: the input, and the
// writes that no lease covered. The server queues tasks under its lock, which orders them, and one
// goroutine runs them, so that no call waits for the disk unless it needs data.
type serverStorage struct {
	// ctx ends, with the cause, when the storage fails or the server closes.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	stopped      chan struct{}
	scratch      *blockmap.Scratch
	sharedInputs []sparse.Reader

	mu          sync.Mutex
	changed     *sync.Cond
	tasks       []func() error
	queuedBytes int

	// Only tasks use the remaining fields.
	backing blockmap.Backing
	// changedFiles are the files that have layers, by slot.
	changedFiles map[uint32]*blockmap.File
	// imageReaders counts the reads of backing.Image that run outside a task.
	imageReaders *sync.WaitGroup
}

func startServerStorage(ctx context.Context, backing blockmap.Backing, sharedInputs []sparse.Reader, onFailure func(error)) *serverStorage {
	s := &serverStorage{
		stopped: make(chan struct{}), scratch: backing.Scratch, backing: backing, sharedInputs: sharedInputs,
		changedFiles: map[uint32]*blockmap.File{}, imageReaders: &sync.WaitGroup{},
	}
	s.changed = sync.NewCond(&s.mu)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(s.ctx, func() { s.updateQueue(func() {}) })
	go func() {
		defer close(s.stopped)
		if err := s.runTasks(); err != nil {
			onFailure(err)
			s.cancel(err)
		}
	}()
	return s
}

// close follows the end of the context. Afterwards the image is no longer used.
func (s *serverStorage) close() {
	<-s.stopped
	s.imageReaders.Wait()
	_ = s.scratch.Close() // The file is unlinked, so an error loses nothing.
}

func (s *serverStorage) runTasks() error {
	for s.ctx.Err() == nil {
		s.mu.Lock()
		for len(s.tasks) == 0 && s.ctx.Err() == nil {
			s.changed.Wait()
		}
		tasks := s.tasks
		s.tasks = nil
		s.mu.Unlock()
		for _, task := range tasks {
			if err := task(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *serverStorage) updateQueue(update func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	update()
	s.changed.Broadcast()
}

// queueTask returns a function that waits until task has succeeded or the storage has stopped.
func (s *serverStorage) queueTask(task func() error) (wait func() error) {
	done := make(chan struct{})
	s.updateQueue(func() {
		s.tasks = append(s.tasks, func() error {
			err := task()
			if err == nil {
				close(done)
			}
			return err
		})
	})
	return func() error {
		select {
		case <-done:
		case <-s.stopped:
		}
		select {
		case <-done:
			return nil
		default:
			return context.Cause(s.ctx)
		}
	}
}

func (s *serverStorage) waitForCapacity() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.queuedBytes > maxQueuedWriteBytes && s.ctx.Err() == nil {
		s.changed.Wait()
	}
}

func (s *serverStorage) getFile(slot uint32) *blockmap.File {
	if file := s.changedFiles[slot]; file != nil {
		return file
	}
	return &blockmap.File{Extent: dirformat.GetSlotExtent(slot)}
}

// writeAt takes ownership of data.
func (s *serverStorage) writeAt(slot uint32, data *wire.Buffer, offset uint64) {
	length := len(data.Bytes())
	s.updateQueue(func() { s.queuedBytes += length })
	s.queueTask(func() error {
		defer s.updateQueue(func() { s.queuedBytes -= length })
		defer data.Release()
		s.changedFiles[slot] = s.getFile(slot)
		return s.changedFiles[slot].WriteAt(s.ctx, &s.backing, data.Bytes(), offset)
	})
}

func (s *serverStorage) truncate(slot uint32, size uint64) {
	s.queueTask(func() error {
		s.changedFiles[slot] = s.getFile(slot)
		return s.changedFiles[slot].Truncate(s.ctx, &s.backing, size)
	})
}

// beginRead reads extents as of the tasks queued so far. The caller must call finish, which returns
// their contents one after the other. sharedExtents are the parts of them that are in shared inputs.
func (s *serverStorage) beginRead(slot uint32, extents, sharedExtents extentmap.Map) (finish func() (*wire.Buffer, error)) {
	start, end := extents.GetBounds()
	var buffer *wire.Buffer
	var readImage func() error
	wait := s.queueTask(func() error {
		buffer = wire.NewBuffer(int(end - start))
		imageReads, err := s.getFile(slot).ReadLayers(s.scratch, buffer.Bytes(), start)
		if err != nil {
			return err
		}
		image, imageReaders := s.backing.Image, s.imageReaders
		imageReaders.Add(1)
		readImage = func() error {
			defer imageReaders.Done()
			if err := blockmap.ReadImage(s.ctx, image, imageReads); err != nil {
				return err
			}
			return readSharedInputs(s.ctx, s.sharedInputs, sharedExtents, buffer.Bytes(), start)
		}
		return nil
	})
	return func() (*wire.Buffer, error) {
		if err := wait(); err != nil {
			return nil, err
		}
		if err := readImage(); err != nil {
			return nil, err
		}
		buffer.Truncate(len(extents.Gather(buffer.Bytes(), buffer.Bytes(), start)))
		return buffer, nil
	}
}
