package rank

import (
	"context"
	"errors"
	"os"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// UseDirectory implements worker.DirectoryMounter.
func (g *group) UseDirectory(ctx context.Context, use func(mountPath string) error) error {
	mountPath, err := os.MkdirTemp(g.config.Directory, "mount.")
	if err != nil {
		return err
	}
	defer os.Remove(mountPath)
	job := g.config.Job
	// No rank has this index, so the mount takes over no rank's locks or unlinked files.
	mount, err := g.files.Mount(ctx, fsclient.MountConfig{Rank: len(job.Ranks), Path: mountPath, UID: job.Owner.GetUid(), GID: job.Owner.GetGid(), RunsDuringCuts: true})
	if err != nil {
		return err
	}
	if err = use(mountPath); err == nil {
		err = mount.Flush(ctx)
	}
	return errors.Join(err, mount.Unmount())
}
