package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	renewalInterval = 500 * time.Millisecond
	// leaseTimeout is how long a lease must go without a renewal to be revoked. Safety does not depend on it.
	leaseTimeout      = 5 * time.Second
	leasePollInterval = 20 * time.Millisecond
	revokedSuffix     = "-revoked"
)

// ErrLeaseRevoked reports that another transfer has taken over. The caller may acquire a new lease and start again.
var ErrLeaseRevoked = errors.New("another transfer has taken over")

// Lease is the exclusive right to write one job's output to a directory. It is a file there, which lists
// the directories that may hold the transfer's temporary files.
//
// A holder replaces or removes a file in three steps: it creates a temporary name, checks that the lease
// file exists, and renames from or into that name. A revocation renames the lease file and then removes
// the temporary names. So wherever a holder was paused, its check or its rename fails.
type Lease struct {
	root   *outputRoot
	jobKey string
	// token is part of the name of the lease and of each temporary file.
	token string
	// file is nil if the directory admits no new file. Its subdirectories may still be writable.
	file         *os.File
	private      privateAttributes
	isRegistered map[string]bool
	onProgress   func()
	// longCallCount counts the calls in progress whose duration depends on the amount of data.
	longCallCount atomic.Int32
	stopRenewal   func()
	// hasRevoked means that the previous transfer was killed or paused, and so may not have saved its record.
	hasRevoked bool
}

// getBootKey identifies the running kernel, within which a file lock shows whether its holder is alive.
var getBootKey = sync.OnceValue(func() string {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		bootID = []byte(rand.Text())
	}
	return fmt.Sprintf("%08x", uint32(xxh3.Hash(bootID)))
})

// AcquireLease waits until no other transfer with jobKey is active in directory, and revokes the leases of
// those that were killed or paused. onProgress, which may be nil, is called from any goroutine for as long
// as the file system answers and the transfer advances.
func AcquireLease(ctx context.Context, directory, jobKey string, onProgress func()) (*Lease, error) {
	root, err := openOutputRoot(directory)
	if err != nil {
		return nil, err
	}
	l := &Lease{root: root, jobKey: jobKey, isRegistered: map[string]bool{}, onProgress: onProgress}
	if onProgress == nil {
		l.onProgress = func() {}
	}
	for err == nil {
		if err = l.createFile(); err == nil && len(l.listOtherLeases()) == 0 {
			return l, nil
		}
		isWritable := l.file != nil
		l.removeFile()
		for _, name := range l.listOtherLeases() {
			if err == nil {
				err = l.waitForHolder(ctx, name)
			}
			if err == nil && isWritable {
				l.hasRevoked, err = true, l.revokeLease(name)
			}
		}
		if err == nil && !isWritable {
			return l, nil
		}
		if err == nil {
			err = sleepWithContext(ctx, mathrand.N(leasePollInterval))
		}
	}
	return nil, errors.Join(fmt.Errorf("lock output directory %s: %w", directory, err), root.Close())
}

// Release ends the lease. A lease file that it cannot remove is revoked by the next transfer.
func (l *Lease) Release() {
	l.removeFile()
	if len(l.isRegistered) > 0 {
		_ = l.root.syncDirectory(".")
	}
	_ = l.root.Close()
}

func sleepWithContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// getNamePrefix includes the user ID, because one user may lack the permission to revoke another's lease.
func (l *Lease) getNamePrefix() string {
	return fmt.Sprintf("%slease-%s-%d-", TemporaryPrefix, l.jobKey, os.Geteuid())
}

func (l *Lease) createFile() error {
	l.token = getBootKey() + rand.Text()
	file, err := l.root.OpenFile(l.getNamePrefix()+l.token, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if l.private = readPrivateAttributes(file); errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return nil
	} else if err != nil {
		return err
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) // Without it, the lease is only revoked sooner.
	ctx, cancel := context.WithCancel(context.Background())
	l.file, l.stopRenewal = file, cancel
	go l.renewFile(ctx, l.getNamePrefix()+l.token)
	return nil
}

func (l *Lease) renewFile(ctx context.Context, name string) {
	for sleepWithContext(ctx, renewalInterval) == nil {
		_ = l.root.top.Chtimes(name, time.Time{}, time.Now()) // checkValidity reports a revocation.
		if l.longCallCount.Load() > 0 {
			l.onProgress()
		}
	}
}

func (l *Lease) removeFile() {
	if l.file != nil {
		l.stopRenewal()
		// NFS keeps the name of a file that is removed while it is open.
		_, _ = l.file.Close(), l.root.Remove(l.getNamePrefix()+l.token)
		l.file = nil
	}
}

// listOtherLeases includes one that has vanished since the listing, because that may have been renamed for its revocation.
func (l *Lease) listOtherLeases() (names []string) {
	prefix := l.getNamePrefix()
	for _, name := range l.root.listNames(".") {
		if strings.HasPrefix(name, prefix) && name != prefix+l.token && !l.isForeignFile(name) {
			names = append(names, name)
		}
	}
	return names
}

// waitForHolder returns once the lease with the given name is gone, has no live holder or has expired.
func (l *Lease) waitForHolder(ctx context.Context, name string) error {
	var lastRenewal, deadline time.Time
	for !strings.HasSuffix(name, revokedSuffix) {
		renewal, isHeld := l.inspectLease(name)
		if !renewal.Equal(lastRenewal) {
			lastRenewal, deadline = renewal, time.Now().Add(leaseTimeout)
		}
		if !isHeld || time.Now().After(deadline) {
			break
		}
		l.onProgress()
		if err := sleepWithContext(ctx, leasePollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (l *Lease) inspectLease(name string) (renewal time.Time, isHeld bool) {
	file, err := l.root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return time.Time{}, false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || strings.HasPrefix(name, l.getNamePrefix()+getBootKey()) && unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
		return time.Time{}, false
	}
	return info.ModTime(), true
}

// revokeLease fences the holder of the lease with the given name. If it is interrupted, the next transfer completes it.
func (l *Lease) revokeLease(name string) error {
	name = strings.TrimSuffix(name, revokedSuffix)
	if err := l.root.Rename(name, name+revokedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directories, err := l.readOwnFile(name + revokedSuffix)
	if err != nil {
		return ignoreAbsence(err)
	}
	prefix := TemporaryPrefix + strings.TrimPrefix(name, l.getNamePrefix()) + "-"
	l.resolveInstallIntent(prefix)
	for directory := range bytes.FieldsFuncSeq(directories, func(character rune) bool { return character == 0 }) {
		l.onProgress()
		if err := removeNamesWithPrefix(l.root.getHostPath(string(directory)), prefix); err != nil {
			return err
		}
	}
	return ignoreAbsence(l.root.Remove(name + revokedSuffix))
}

// removeNamesWithPrefix begins with the sentinel, because ReadDir sorts the names.
func removeNamesWithPrefix(directory, prefix string) error {
	entries, _ := os.ReadDir(directory) // The holder may not have created it.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			if err := os.RemoveAll(path.Join(directory, entry.Name())); err != nil && !errors.Is(err, fs.ErrPermission) {
				return err
			}
		}
	}
	return nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// isFenced reports whether a later transfer can stop this one.
func (l *Lease) isFenced() bool { return l.file != nil }

// checkValidity returns ErrLeaseRevoked if the lease file is gone. Unlike stat, open does not trust the cache of NFS.
func (l *Lease) checkValidity() error {
	if l.onProgress(); l.file == nil {
		return nil
	}
	file, err := l.root.top.OpenFile(l.getNamePrefix()+l.token, unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE) {
		return ErrLeaseRevoked
	} else if err != nil {
		return err
	}
	return file.Close()
}

// registerDirectories adds local paths to the lease file.
func (l *Lease) registerDirectories(localPaths ...string) error {
	var added []byte
	for _, localPath := range localPaths {
		if l.file != nil && !l.isRegistered[localPath] {
			l.isRegistered[localPath], added = true, append(append(added, localPath...), 0)
		}
	}
	if len(added) == 0 {
		return nil
	}
	if _, err := l.file.Write(added); err != nil {
		return err
	}
	return l.runLongCall(l.file.Sync)
}

// newTemporaryPath returns an unused name in localDirectory that a revocation removes.
func (l *Lease) newTemporaryPath(localDirectory string) (string, error) {
	return path.Join(localDirectory, TemporaryPrefix+l.token+"-"+rand.Text()), l.registerDirectories(localDirectory)
}

// runLongCall runs call, during which each renewal counts as progress.
func (l *Lease) runLongCall(call func() error) error {
	l.longCallCount.Add(1)
	defer l.longCallCount.Add(-1)
	return call()
}

// progressReader counts data, and the wait for it, as progress of a lease's holder.
type progressReader struct {
	source io.Reader
	lease  *Lease
}

func (r progressReader) Read(buffer []byte) (length int, err error) {
	r.lease.onProgress()
	err = r.lease.runLongCall(func() (err error) {
		length, err = r.source.Read(buffer)
		return err
	})
	return length, err
}
