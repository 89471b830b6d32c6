package rank

import (
	"context"
	"errors"
	"os"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// UseDirectory implements worker.DirectoryMounter.
func (g *group) UseDirectory(ctx context.Context, use func(mountPath string) error) error {
	disk := g.config.Volume.Config.Disk
	mountPath, err := diskio.RunChange(disk, func() (string, error) { return os.MkdirTemp(g.config.Directory, "mount.") })
	if err != nil {
		return err
	}
	defer func() { _ = disk.RunCleanup(func() error { return os.Remove(mountPath) }) }() // The group's directory is removed later.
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
