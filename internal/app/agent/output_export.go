package agent

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/rank"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// exportOutput writes the changes of job, whose job directory is directory. If the job has ended at a
// checkpoint, its VMs never copied their home directories there, so those files come from their images.
func (a *agent) exportOutput(ctx context.Context, job *gangpb.Job, directory sparse.Reader, w io.Writer, restoredInputs [][]byte, all jobfs.Additions) error {
	var savedVMs []*gangpb.SavedImage
	if job.State.IsFinal() {
		savedVMs = job.Checkpoint.GetRanks()
	}
	images, additions := make([]*store.Image, len(savedVMs)), make([]jobfs.Additions, len(savedVMs))
	defer func() {
		for _, image := range images {
			if image != nil {
				image.Close()
			}
		}
	}()
	var tasks errgroup.Group
	tasks.SetLimit(sparse.ParallelReadCount)
	for index, saved := range savedVMs {
		tasks.Go(func() (err error) {
			images[index], additions[index].Files, err = a.openHomeFiles(ctx, job, saved, index)
			// The loss of a VM's image may be why the job has ended. It must not withhold the other files.
			if errors.Is(err, store.ErrLost) || errors.Is(err, sparse.ErrInvalidMessage) {
				additions[index].Warnings = []string{fmt.Sprintf("cannot read the home directory of %s: %v", job.Spec.FormatVM(uint32(index)), err)}
				return nil
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	for _, part := range additions {
		all.Files, all.Warnings = append(all.Files, part.Files...), append(all.Warnings, part.Warnings...)
	}
	return jobfs.ExportChangesWith(ctx, directory, all, w, restoredInputs...)
}

// openHomeFiles returns the image only if there are files.
func (a *agent) openHomeFiles(ctx context.Context, job *gangpb.Job, saved *gangpb.SavedImage, vmIndex int) (*store.Image, []jobfs.AddedFile, error) {
	image, err := worker.OpenSavedImage(ctx, a.store, job, saved)
	if err != nil {
		return nil, nil, err
	}
	image.SkipPageCopies()
	files, err := rank.ListHomeFiles(ctx, image, job.Spec, vmIndex)
	if len(files) == 0 {
		image.Close()
		return nil, nil, err
	}
	return image, files, nil
}
