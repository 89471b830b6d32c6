package worker

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// SavedDirectory is the job directory of a checkpoint, with its volumes, as one image.
type SavedDirectory struct {
	sparse.Reader
	images []*store.Image
	inputs SharedInputs
}

// OpenSavedDirectory opens the job directory of job's checkpoint, with the holders of its images as the sources.
func OpenSavedDirectory(ctx context.Context, blocks *store.Store, job *gangpb.Job) (*SavedDirectory, error) {
	savedImages := job.Checkpoint.ListDirectoryImages()
	directory := &SavedDirectory{images: make([]*store.Image, len(savedImages)), inputs: NewSharedInputs(blocks, job)}
	readers := make([]sparse.Reader, len(savedImages))
	var tasks errgroup.Group
	tasks.SetLimit(sparse.ParallelReadCount)
	for index, saved := range savedImages {
		tasks.Go(func() error {
			image, err := OpenSavedImage(ctx, blocks, job, saved)
			if err == nil {
				// The files of all hosts may not fit on this one's disk.
				image.SkipPageCopies()
				directory.images[index], readers[index] = image, image
			}
			return err
		})
	}
	err := tasks.Wait()
	if err == nil {
		directory.Reader, err = jobfs.MergeVolumes(ctx, readers[0], readers[1:], directory.inputs.ListReaders()...)
	}
	if err != nil {
		directory.Close()
		return nil, err
	}
	return directory, nil
}

// Close closes the images.
func (d *SavedDirectory) Close() {
	d.inputs.Close()
	for _, image := range d.images {
		if image != nil {
			image.Close()
		}
	}
}
