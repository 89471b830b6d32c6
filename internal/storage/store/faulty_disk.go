package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

// ErrDiskAvoided is the cause with which AvoidDisk ends the context of WatchDisk.
var ErrDiskAvoided = errors.New("the host's disk is faulty")

// diskState lets a host work around its faulty disk. It has its own lock, because a call that hangs on the disk may hold any other.
type diskState struct {
	mu sync.Mutex
	// ctx is done while the disk is avoided. It is nil before its first use.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// memoryStores are the open results of OpenInMemory.
	memoryStores []*Store
}

// AvoidDisk sets whether the store refuses blocks and pins from other stores. It ends such requests that are in progress.
func (s *Store) AvoidDisk(isAvoided bool) {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	if s.disk.ctx == nil || s.disk.ctx.Err() != nil && !isAvoided {
		s.disk.ctx, s.disk.cancel = context.WithCancelCause(context.Background())
	}
	if isAvoided {
		s.disk.cancel(ErrDiskAvoided)
	}
}

// WatchDisk returns a context that is done once the disk is avoided.
func (s *Store) WatchDisk() context.Context {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	return s.disk.ctx
}

// OpenInMemory returns an empty store of at most maxBytes that uses no disk. Other hosts read its images at the address
// of s, until release is called. Nothing in it is durable, so it must pin nothing.
func (s *Store) OpenInMemory(maxBytes uint64) (_ *Store, release func(), err error) {
	mount, err := mountTmpfs(maxBytes)
	if err != nil {
		return nil, nil, fmt.Errorf("create a store of %d bytes in memory: %w", maxBytes, err)
	}
	config := s.config
	config.Directory, config.OnDamage, config.FS = fmt.Sprintf("/proc/self/fd/%d/store", mount), nil, nil
	opened, err := Open(config)
	if err != nil {
		unix.Close(mount)
		return nil, nil, err
	}
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	s.disk.memoryStores = append(s.disk.memoryStores, opened)
	return opened, func() {
		s.disk.mu.Lock()
		s.disk.memoryStores = slices.DeleteFunc(s.disk.memoryStores, func(other *Store) bool { return other == opened })
		s.disk.mu.Unlock()
		_ = opened.Close() // It returns no error.
		unix.Close(mount)
	}, nil
}

// mountTmpfs returns the descriptor of a mount that has no mount point, and ends with the descriptor.
func mountTmpfs(sizeBytes uint64) (int, error) {
	fileSystem, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fileSystem)
	if err := errors.Join(unix.FsconfigSetString(fileSystem, "size", strconv.FormatUint(sizeBytes, 10)), unix.FsconfigCreate(fileSystem)); err != nil {
		return -1, err
	}
	return unix.Fsmount(fileSystem, unix.FSMOUNT_CLOEXEC, 0)
}

// selectReadServer returns the store in memory that has the request's lineage, or else s.
func (s *Store) selectReadServer(request *storepb.Request) *Store {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	for _, other := range s.disk.memoryStores {
		if other.findLineage(request.GetJobId(), request.GetLineageId()) != nil {
			return other
		}
	}
	return s
}
