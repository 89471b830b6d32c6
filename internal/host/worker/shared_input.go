package worker

import (
	"context"
	"fmt"
	"sync"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// SharedInputs are the images of a job's shared inputs. Each is opened at its first use.
type SharedInputs []*sharedInput

type sharedInput struct {
	open func(context.Context) (*store.Image, error)

	mu    sync.Mutex
	image *store.Image
}

// NewSharedInputs returns the shared inputs of job, with their holders as the sources.
func NewSharedInputs(blocks *store.Store, job *gangpb.Job) (inputs SharedInputs) {
	for index, input := range job.SharedInputs {
		inputs = append(inputs, &sharedInput{open: func(ctx context.Context) (*store.Image, error) {
			if input.Image == nil {
				return nil, fmt.Errorf("open shared input %d of job %s: %w", index, job.Id, store.ErrLost)
			}
			return OpenSavedImage(ctx, blocks, &gangpb.Job{Id: input.JobId, Addresses: job.Addresses}, input.Image)
		}})
	}
	return inputs
}

// ListReaders returns the inputs for package jobfs.
func (s SharedInputs) ListReaders() (readers []sparse.Reader) {
	for _, input := range s {
		readers = append(readers, input)
	}
	return readers
}

// Fetch copies the inputs into the local store, where all jobs of the host share them until the last Close.
func (s SharedInputs) Fetch(ctx context.Context) error {
	for _, input := range s {
		image, err := input.getImage(ctx)
		if err == nil {
			err = image.Fetch(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close follows all other calls.
func (s SharedInputs) Close() {
	for _, input := range s {
		if input.image != nil {
			input.image.Close()
		}
	}
}

func (i *sharedInput) getImage(ctx context.Context) (image *store.Image, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.image == nil {
		if i.image, err = i.open(ctx); err == nil {
			i.image.WaitForSources()
		}
	}
	return i.image, err
}

// ReadAt implements sparse.Reader.
func (i *sharedInput) ReadAt(ctx context.Context, buffer []byte, offset uint64) error {
	image, err := i.getImage(ctx)
	if err != nil {
		return err
	}
	return image.ReadAt(ctx, buffer, offset)
}

// ListExtents implements sparse.Reader.
func (i *sharedInput) ListExtents(ctx context.Context, within sparse.Extent) ([]sparse.Extent, error) {
	image, err := i.getImage(ctx)
	if err != nil {
		return nil, err
	}
	return image.ListExtents(ctx, within)
}
