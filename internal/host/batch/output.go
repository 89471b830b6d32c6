package batch

import (
	"context"
	"fmt"

	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// Output is what a batch job leaves, in the host's store.
type Output struct {
	// Directory is the image of the input itself if the job changed nothing.
	Directory, Logs *store.Image
	// Volume holds what the job wrote to Directory. It may be nil.
	Volume      *store.Image
	StoredBytes uint64
}

// writeOutput moves the directory and the log of a job that has ended into the store, and calls use.
func (j *job) writeOutput(directory *jobDirectory, use func(Output) error) error {
	var output Output
	err := j.writeImages(directory, &output)
	for _, image := range []*store.Image{output.Directory, output.Volume, output.Logs} {
		if image != nil {
			defer image.Close()
		}
	}
	if err != nil {
		return err
	}
	// A volume holds only contents that the job wrote and still has.
	if output.Volume == nil && !hasChanges(j.ctx, directory.input, output.Directory) {
		output.Directory = directory.input
	}
	return use(output)
}

func (j *job) writeImages(directory *jobDirectory, output *Output) error {
	if err := directory.mount.Flush(j.directoryCtx); err != nil {
		return err
	}
	if err := j.savePermit.Acquire(j.ctx, 1); err != nil {
		return err
	}
	defer j.savePermit.Release(1)
	snapshot, err := directory.server.Snapshot()
	if err != nil {
		return err
	}
	output.Directory, output.StoredBytes, err = j.writeImage(directory.input, snapshot.WriteTo)
	snapshot.Discard()
	if err == nil {
		err = j.writeVolume(directory, output)
	}
	if err != nil {
		return fmt.Errorf("store the job directory: %w", err)
	}
	if err := directory.release(); err != nil {
		j.config.Logger.Warn("cannot remove a batch job's directory", "job", j.description.Id, "error", err)
	}
	var logBytes uint64
	if output.Logs, logBytes, err = j.writeImage(nil, j.log.Snapshot().WriteTo); err != nil {
		return fmt.Errorf("store the log: %w", err)
	}
	output.StoredBytes += logBytes
	return nil
}

func (j *job) writeVolume(directory *jobDirectory, output *Output) error {
	snapshot, err := directory.volume.Snapshot()
	if snapshot == nil {
		return err
	}
	var storedBytes uint64
	output.Volume, storedBytes, err = worker.WriteVolume(j.ctx, j.config.Store, j.description.Id, snapshot)
	output.StoredBytes += storedBytes
	return err
}

// writeImage returns the image that write makes of base, which may be nil, and the bytes that it added.
func (j *job) writeImage(base *store.Image, write func(context.Context, sparse.Writer) error) (image *store.Image, storedBytes uint64, err error) {
	writer, err := j.config.Store.NewWriter(j.ctx, j.description.Id, base, store.WriterOptions{})
	if err != nil {
		return nil, 0, err
	}
	if err = write(j.ctx, writer); err == nil {
		image, err = writer.Finish(j.ctx)
	}
	if err != nil {
		writer.Abort()
		return nil, 0, err
	}
	return image, writer.GetStoredBytes(), nil
}
