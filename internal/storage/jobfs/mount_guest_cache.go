package jobfs

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/guestcache"
)

// createGuestCache sends no request to the mount, so it can precede Serve.
func (m *Mount) createGuestCache() error {
	if m.config.GuestCachePath == "" {
		return nil
	}
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, m.config.Path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return fmt.Errorf("get the device number of %s: %w", m.config.Path, err)
	}
	cache, err := guestcache.Create(m.config.GuestCachePath, unix.Mkdev(status.Dev_major, status.Dev_minor))
	if err == nil {
		m.guestCache = &guestCache{Cache: cache, mount: m.id}
	}
	return err
}

// GetLockedCacheSlots returns the only state of the guest cache that a frozen VM needs for its restore.
func (m *Mount) GetLockedCacheSlots() (slotMask uint64, err error) {
	m.connection.mu.Lock()
	defer m.connection.mu.Unlock()
	if m.guestCache.isClosed {
		return 0, ErrClosed
	}
	return m.guestCache.GetLockedSlots()
}

// SetLockedCacheSlots restores the result of GetLockedCacheSlots. Call it before FinishRestore.
func (m *Mount) SetLockedCacheSlots(slotMask uint64) error {
	m.connection.mu.Lock()
	defer m.connection.mu.Unlock()
	if m.guestCache.isClosed {
		return ErrClosed
	}
	return m.guestCache.SetLockedSlots(slotMask)
}

// grantBlocks lets the guest cache inode. A restoring mount must not rely on the leases of its host.
func (m *Mount) grantBlocks(inode uint64, handle *fileHandle) {
	if m.isActive.Load() {
		m.connection.grantBlocks(m.guestCache, inode, !handle.isReadOnly)
	}
}
