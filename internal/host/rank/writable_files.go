package rank

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
)

// maxWritableBytes exceeds the size of the guest's file cache, stat log and timing pages.
const maxWritableBytes = 96<<20 + fileview.StatLogBytes

// getWritableDirectory returns the directory of the agent's files that the guest can write to.
func (r *Rank) getWritableDirectory() string { return filepath.Join(r.directory, "writable") }

func (r *Rank) getStatLogPath() string { return filepath.Join(r.getWritableDirectory(), "stat-log") }

// createWritableDirectory mounts a tmpfs, so that what a guest appends to a file in it counts against the
// guest's memory limit, and cannot fill the host's disk. An agent without root runs only its own user's jobs.
func createWritableDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	err := unix.Mount("gang", path, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, fmt.Sprintf("mode=700,size=%d", maxWritableBytes))
	if err != nil && !errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("mount a tmpfs on %s: %w", path, err)
	}
	return nil
}

// unmountWritableDirectory ignores errors: path may have no mount, and one that remains fails its removal.
func unmountWritableDirectory(path string) {
	_ = unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
}
