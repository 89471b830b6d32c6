package sandbox

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// maxSkippedScanCount bounds the calls of mountPointWatcher.listLostMounts in a row that do not read the mount table, for
// file systems on which a new file can have the identity of an old one.
const maxSkippedScanCount = 15

// mountPointWatcher reads the mount table, which costs a millisecond, only if a mount may have been lost:
// the host has another file at one of the mount points, or none.
type mountPointWatcher struct {
	// identities are those before the newest scan, if that found no lost mount.
	identities   []fileIdentity
	skippedCount int
}

// fileIdentity is zero for a missing file.
type fileIdentity struct {
	device, inode uint64
	birthTime     unix.StatxTimestamp
}

// readFileIdentity asks no file system, which may be stalled. It fails with EAGAIN if it would have to.
func readFileIdentity(path string) (fileIdentity, error) {
	const resolveCached = 0x20 // RESOLVE_CACHED
	descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: resolveCached})
	if errors.Is(err, unix.ENOENT) {
		return fileIdentity{}, nil
	} else if err != nil {
		return fileIdentity{}, err
	}
	defer unix.Close(descriptor)
	var status unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status)
	if status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = status.Ctime
	}
	return fileIdentity{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino, status.Btime}, err
}

func (w *mountPointWatcher) listLostMounts(config *Config, initPID int) []string {
	var identities []fileIdentity
	for _, path := range config.listMissingMounts(nil) {
		identity, err := readFileIdentity(path)
		if err != nil {
			w.identities = nil
		}
		identities = append(identities, identity)
	}
	if w.identities != nil && slices.Equal(identities, w.identities) && w.skippedCount < maxSkippedScanCount {
		w.skippedCount++
		return nil
	}
	lostPaths := listLostMounts(config, initPID)
	if *w = (mountPointWatcher{}); len(lostPaths) == 0 {
		w.identities = identities
	}
	return lostPaths
}
