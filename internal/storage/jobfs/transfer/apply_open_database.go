package transfer

import (
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A program outside the cluster that is using an SQLite database stays with the replaced file. It would never see the job's rows, and
// its own would be lost with that file. See journal/bug-dashboard-holds-sqlite-database.md.

// databaseLockTimeout lets a transaction end.
const databaseLockTimeout = 5 * time.Second

// isDatabaseInUse reports whether another program keeps SQLite's lock on existing, which entry is about to replace.
func (a *applier) isDatabaseInUse(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) bool {
	// SQLite reads and locks each database that it changes.
	if existing == nil || !entry.IsExclusive || !existing.Mode().IsRegular() || !a.isInLiveBase(localPath) {
		return false
	}
	for deadline := time.Now().Add(databaseLockTimeout); ; a.lease.onProgress() {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: dirformat.SQLiteSharedStart, Len: 1}
		err := a.root.useDescriptor(localPath, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, func(descriptor int) error {
			return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &lock)
		})
		if err != nil || lock.Type == unix.F_UNLCK || lock.Start < dirformat.SQLitePendingByte {
			return false
		}
		if time.Now().After(deadline) || retry.Sleep(a.stream.ctx, appendLockPollPeriod) != nil {
			return true
		}
	}
}
