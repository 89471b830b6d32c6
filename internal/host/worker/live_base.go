package worker

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// GetLaterOutputReader returns jobfs.ServerConfig.ReadLaterOutput: nil, unless job was resumed and has committed nothing since.
func GetLaterOutputReader(ctx context.Context, blocks *store.Store, job *gangpb.Job) func(read func(sparse.Reader) error) error {
	saved := job.GetRetainedCheckpoint().GetDirectory()
	if saved == nil {
		return nil
	}
	return func(read func(sparse.Reader) error) error {
		image, err := OpenSavedImage(ctx, blocks, job, saved)
		if err != nil {
			return fmt.Errorf("open the output of the job's earlier run, which it must not read in a live base: %w", err)
		}
		defer image.Close()
		return read(image)
	}
}

// getEarlierPublication returns jobfs.ServerConfig.EarlierPublication.
func getEarlierPublication(job *gangpb.Job) jobfs.EarlierPublication {
	published := cmp.Or(job.GetRetainedCheckpoint(), job.GetCheckpoint()).GetPublication()
	return jobfs.EarlierPublication{
		Sequence: published.GetSequence(), Unwritten: jobfs.UnwrittenVersions{Paths: published.GetUnwrittenPaths(), Sequence: published.GetUnwrittenSequence()},
	}
}

// ListUnlistedPaths returns jobfs.ServerConfig.UnlistedPaths. A --mount asks for the contents of a directory, even of an output-only one.
func ListUnlistedPaths(spec *gangpb.JobSpec) []string {
	return slices.DeleteFunc(slices.Clone(spec.GetOutputOnlyPaths()), func(directory string) bool {
		return slices.ContainsFunc(spec.GetMounts(), func(mount string) bool { return pathname.IsWithin(directory, mount) })
	})
}
