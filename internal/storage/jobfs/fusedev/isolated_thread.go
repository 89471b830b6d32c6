package fusedev

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
)

const (
	idleThreadTimeout = 10 * time.Second
	// maxAttemptCount bounds the loops that a guest could otherwise prolong without end.
	maxAttemptCount  = 1000
	lookupRetryDelay = time.Millisecond
)

// runIsolated runs task, which may wait for this process's mounts, on a thread that has none of their descriptors.
// If the process is killed, its other threads then release /dev/fuse, which ends the wait. task must use
// only descriptors that it opens itself, with package unix.
func (d *Device) runIsolated(task func() error) error {
	result := make(chan error, 1)
	run := func() { result <- task() }
	select {
	case <-d.closed:
		return os.ErrClosed
	case d.isolatedTasks <- run:
	default:
		candidates, err := listPollerDescriptors()
		if err != nil {
			return fmt.Errorf("list the descriptors of the Go runtime: %w", err)
		}
		osthread.StartDisposableThread(func() {
			if err := isolateDescriptors(candidates); err != nil {
				result <- fmt.Errorf("create a private descriptor table: %w", err)
				return
			}
			d.serveIsolatedTasks(run)
		})
	}
	return <-result
}

func (d *Device) serveIsolatedTasks(task func()) {
	for {
		task()
		select {
		case task = <-d.isolatedTasks:
		case <-d.closed:
			return
		case <-time.After(idleThreadTimeout):
			return
		}
	}
}

func isPollerDescriptor(descriptor int) bool {
	target, _ := os.Readlink("/proc/thread-self/fd/" + strconv.Itoa(descriptor))
	return target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
}

var pollerDescriptors struct {
	sync.Mutex
	sorted []int
}

// listPollerDescriptors returns a sorted superset of the descriptors that the Go runtime may use on any thread.
func listPollerDescriptors() ([]int, error) {
	pollerDescriptors.Lock()
	defer pollerDescriptors.Unlock()
	if pollerDescriptors.sorted != nil {
		return pollerDescriptors.sorted, nil
	}
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if descriptor, _ := strconv.Atoi(entry.Name()); descriptor > unix.Stderr && isPollerDescriptor(descriptor) {
			pollerDescriptors.sorted = append(pollerDescriptors.sorted, descriptor)
		}
	}
	slices.Sort(pollerDescriptors.sorted)
	return pollerDescriptors.sorted, nil
}

// isolateDescriptors leaves the calling thread only the standard streams and the runtime's descriptors among candidates.
func isolateDescriptors(candidates []int) error {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return err
	}
	var err error
	first := unix.Stderr + 1
	for _, kept := range candidates {
		if !isPollerDescriptor(kept) {
			continue
		}
		if first < kept {
			err = errors.Join(err, unix.CloseRange(uint(first), uint(kept-1), 0))
		}
		first = kept + 1
	}
	return errors.Join(err, unix.CloseRange(uint(first), math.MaxUint32, 0))
}

// runAtRoot calls task on an isolated thread, with a descriptor of the mount's root directory.
func (d *Device) runAtRoot(task func(root int) error) error {
	return d.runIsolated(func() error {
		root, err := unix.Open(d.path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open %s: %w", d.path, err)
		}
		defer unix.Close(root)
		if d.isClosed.Load() { // The path may no longer be a mount point.
			return os.ErrClosed
		}
		return task(root)
	})
}

// IsFromWriteBack reports whether WriteBackPages made the request.
func (r Request) IsFromWriteBack() bool {
	_, isFound := r.device.writeBackThreads.Load(r.Pid)
	return isFound
}

// WriteBackPages returns once the earlier stores to mappings of the file at path are written back. Unlike
// InvalidatePages, it keeps the pages, into which a read may be storing. It is no error if the file has
// been deleted. The handler must not call it.
//
// syncfs would not do: for FUSE it skips the pages that are under writeback, and all of them during congestion.
func (d *Device) WriteBackPages(path string) error {
	return d.runAtRoot(func(root int) error {
		threadID := uint32(unix.Gettid())
		d.writeBackThreads.Store(threadID, true)
		defer d.writeBackThreads.Delete(threadID)
		file, err := unix.Openat(root, path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			err = errors.Join(unix.Fdatasync(file), unix.Close(file))
		}
		if err != nil && !errors.Is(err, unix.ESTALE) {
			return fmt.Errorf("fdatasync of %s in %s: %w", path, d.path, err)
		}
		return nil
	})
}

// LookUpPath makes the kernel resolve path, which moves the cached entries of its directories there. It is
// no error if the path does not exist. The handler must not call it.
func (d *Device) LookUpPath(path string) error {
	d.lookupMu.Lock()
	defer d.lookupMu.Unlock()
	return d.runAtRoot(func(root int) error {
		how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
		for range maxAttemptCount {
			directory, err := unix.Openat2(root, path, how)
			if err == nil {
				return unix.Close(directory)
			}
			if !errors.Is(err, unix.ESTALE) { // With ESTALE, a lock that the move needs was taken.
				break
			}
			time.Sleep(lookupRetryDelay)
		}
		return nil
	})
}

// RefreshFileSize makes the kernel cache a size that the file at path has had since the call began. Unlike
// RaiseFileSize, it can lower the size. It is no error if path does not exist. The handler must not call it.
func (d *Device) RefreshFileSize(path string) error {
	d.refreshMu.Lock()
	defer d.refreshMu.Unlock()
	return d.runIsolated(func() error {
		// The kernel returns but does not store a size that an invalidation has overtaken.
		var current, cached unix.Statx_t
		minSize, maxSize := uint64(math.MaxUint64), uint64(0)
		for range maxAttemptCount {
			isRead := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_SIZE, &current) == nil &&
				unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached) == nil
			if minSize, maxSize = min(minSize, current.Size), max(maxSize, current.Size); !isRead || minSize <= cached.Size && cached.Size <= maxSize {
				break
			}
		}
		return nil
	})
}
