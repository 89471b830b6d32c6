package fsclient

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// PrepareMapping precedes a guest's mmap of inode, for which FUSE has no request. From then on, the kernel
// learns when another rank extends the file.
func (m *Mount) PrepareMapping(ctx context.Context, inode uint64, isShared bool) error {
	m.mu.Lock()
	file := m.openFiles[inode]
	if file == nil {
		m.mu.Unlock()
		return nil
	}
	file.isMapped = true
	mapping := &jobfspb.Mapping{IsMapped: true, IsWritable: isShared && file.wasOpenedWritable}
	if mapping.IsWritable {
		m.markWritableMappingLocked(file)
	}
	m.mu.Unlock()
	_, err := m.registerMapping(ctx, inode, mapping)
	return err
}

// PrepareCachedRead precedes a call such as sendfile, which reads inode from the page cache, and only
// up to the size that the kernel has cached. It brings both up to date. link is the descriptor's path in /proc.
func (m *Mount) PrepareCachedRead(ctx context.Context, inode uint64, link string) error {
	if _, err := m.collectMappedChanges(ctx, inode); err != nil {
		return err
	}
	return m.RefreshSize(ctx, inode, link)
}

// mayHaveWritableMapping returns false if a lease shows that no mount has a writable mapping of inode.
func (m *Mount) mayHaveWritableMapping(inode uint64) bool {
	lease := m.connection.getLease(inode)
	return lease.attributes == nil || lease.hasWritableMapping
}

// collectMappedChanges returns once other mounts have written back their stores to mappings of inode.
func (m *Mount) collectMappedChanges(ctx context.Context, inode uint64) (hasOtherWriter bool, err error) {
	if !m.mayHaveWritableMapping(inode) {
		return false, nil
	}
	return m.registerMapping(ctx, inode, &jobfspb.Mapping{})
}

func (m *Mount) markWritableMappingLocked(file *openFile) {
	if !file.hasWritableMapping {
		file.hasWritableMapping = true
		m.writableMappingCount.Add(1)
	}
}

func (m *Mount) registerMapping(ctx context.Context, inode uint64, mapping *jobfspb.Mapping) (hasOtherWriter bool, err error) {
	ctx, cancel := m.joinContext(ctx)
	defer cancel()
	m.hasMappings.Store(true)
	response, err := m.connection.call(ctx, &jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_RegisterMapping{RegisterMapping: mapping}})
	switch {
	case err == nil && !mapping.CachesPages:
		m.device.RaiseFileSize(inode, response.Inode.GetAttributes().GetSize())
	case errors.Is(err, wire.GuestError(unix.ESTALE)): // A precopy has opened a deleted file. Its reads fail.
		return false, nil
	}
	return response.GetHasOtherWriter(), err
}

// writeBackPages returns once the server has the earlier stores to this mount's mappings of inode.
func (m *Mount) writeBackPages(inode uint64) error {
	m.mu.Lock()
	file := m.openFiles[inode]
	m.mu.Unlock()
	if file == nil { // The kernel sends RELEASE only after a file's last writeback.
		return nil
	}
	file.writeBackMu.Lock()
	defer file.writeBackMu.Unlock()
	return m.device.WriteBackPages(dirformat.GetReopenPath(inode))
}

// registerCachedPages returns a channel that is closed once the server knows that it has to invalidate the
// pages that handle reads. One registration runs at a time, as a second could block the invalidations of the first.
func (m *Mount) registerCachedPages(inode uint64, handle *fileHandle) <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	file, isMapping := m.openFiles[inode], !m.config.ReportsMappings
	file.pageReadCount++
	isWritable := isMapping && !handle.isReadOnly
	if file.registered != nil && (!isWritable || file.isRegisteredWritable) {
		return file.registered
	}
	if isWritable {
		m.markWritableMappingLocked(file)
	}
	previous, registered := file.registered, make(chan struct{})
	file.registered, file.isRegisteredWritable = registered, isWritable
	go func() {
		if previous != nil && !m.waitUntilClosed(previous) {
			return
		}
		if _, err := m.registerMapping(m.ctx, inode, &jobfspb.Mapping{CachesPages: true, IsMapped: isMapping, IsWritable: isWritable}); err == nil {
			close(registered)
		}
	}()
	return registered
}

// waitUntilClosed returns false if the mount is disconnected first.
func (m *Mount) waitUntilClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	case <-m.ctx.Done():
		return false
	}
}

func isChannelClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// registerRestoredMappings does what PrepareMapping did on the rank's previous mount. view may be nil.
func (m *Mount) registerRestoredMappings(ctx context.Context, view *restoreView) error {
	if view == nil || !m.config.ReportsMappings {
		return nil
	}
	var registrations errgroup.Group
	for _, file := range view.mappedFiles {
		registrations.Go(func() error { return m.PrepareMapping(ctx, file.Inode, file.RequiredAccess&unix.W_OK != 0) })
	}
	return registrations.Wait()
}
