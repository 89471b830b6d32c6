package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

// memoryStoreSet holds the open results of OpenInMemory. It has its own lock, because a call that waits for the disk may hold any other.
type memoryStoreSet struct {
	mu     sync.Mutex
	stores []*Store
}

// GetDisk returns the disk that the store shares with the host's other files.
func (s *Store) GetDisk() *diskio.Disk { return s.disk }

// AvoidDisk sets whether the store refuses blocks and pins from other stores, and retains its own new blocks in memory. It ends
// such requests that are in progress, and every wait for the disk.
func (s *Store) AvoidDisk(isAvoided bool) { s.disk.SetAvoided(isAvoided) }

// WatchDisk returns a context that is done once the disk is avoided.
func (s *Store) WatchDisk() context.Context { return s.disk.WatchAvoidance() }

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
	s.memoryStores.mu.Lock()
	defer s.memoryStores.mu.Unlock()
	s.memoryStores.stores = append(s.memoryStores.stores, opened)
	return opened, func() {
		s.memoryStores.mu.Lock()
		s.memoryStores.stores = slices.DeleteFunc(s.memoryStores.stores, func(other *Store) bool { return other == opened })
		s.memoryStores.mu.Unlock()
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
	s.memoryStores.mu.Lock()
	defer s.memoryStores.mu.Unlock()
	for _, other := range s.memoryStores.stores {
		if other.findLineage(request.GetJobId(), request.GetLineageId()) != nil {
			return other
		}
	}
	return s
}
