package transfer

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxUnsyncedFileCount files are written before any is synced, so that they share one commit of the
	// file system's journal, and creating them waits for none. One such batch is synced while the next is written.
	maxUnsyncedFileCount = 256
	// maxConcurrentSyncCount lets many files share one flush of the disk's cache.
	maxConcurrentSyncCount = 64
	// writeBehindBytes is how much of a file is written before its writeback starts.
	writeBehindBytes = 4 << 20
)

// syncAndClose tolerates a file system that cannot sync directories.
func syncAndClose(file *os.File) error {
	err := file.Sync()
	if errors.Is(err, unix.EINVAL) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

// CreateDirectoryDurably is os.MkdirAll, and syncs the parent of each directory that it creates.
func CreateDirectoryDurably(directory string) error {
	var parents []string
	for missing := filepath.Clean(directory); missing != filepath.Dir(missing); missing = filepath.Dir(missing) {
		if _, err := os.Stat(missing); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(missing))
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	for _, parent := range parents {
		file, err := os.Open(parent)
		if err == nil {
			err = syncAndClose(file)
		}
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// startSync syncs and closes file in the background. syncChanges reports the result.
func (a *applier) startSync(file *os.File) {
	if a.unsyncedFiles = append(a.unsyncedFiles, file); len(a.unsyncedFiles) == maxUnsyncedFileCount {
		a.startQueuedSyncs()
	}
}

func (a *applier) startQueuedSyncs() {
	files := a.unsyncedFiles
	a.unsyncedFiles = nil
	a.syncs.Go(func() error { return a.lease.runLongCall(func() error { return syncAndCloseAll(files) }) })
}

func syncAndCloseAll(files []*os.File) error {
	for _, file := range files {
		startWriteback(file)
	}
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncCount)
	for _, file := range files {
		syncs.Go(func() error { return syncAndClose(file) })
	}
	return syncs.Wait()
}

func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // The sync reports any error.
}

// syncChanges sets modes, by local path, and returns once all changes so far are durable.
func (a *applier) syncChanges(modes map[string]fs.FileMode) error {
	for localPath := range modes {
		a.unsyncedPaths[localPath] = true
	}
	// A directory must stay searchable until everything below it is done.
	localPaths := slices.SortedFunc(maps.Keys(a.unsyncedPaths), func(first, second string) int { return len(second) - len(first) })
	clear(a.unsyncedPaths)
	var errs []error
	for _, localPath := range localPaths {
		a.lease.onProgress()
		file, err := a.root.Open(localPath)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A consumer has taken it.
		}
		if mode, isSet := modes[localPath]; isSet {
			errs = append(errs, a.setFinalMode(localPath, mode))
		}
		if err == nil {
			a.startSync(file)
		} else if !errors.Is(err, fs.ErrPermission) {
			errs = append(errs, err)
		}
	}
	a.startQueuedSyncs()
	return errors.Join(append(errs, a.syncs.Wait())...)
}
