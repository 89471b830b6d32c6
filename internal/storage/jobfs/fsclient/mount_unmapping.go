package fsclient

import (
	"context"
	"maps"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A mapping misses the stores that other ranks' mappings have not written back. So they are collected at each close and
// at the end of the last mapping, while the server still counts the file as mapped and reports them as a conflict.

func (f *openFile) hasLoadedPages() bool { return f != nil && f.isMapped && f.registered != nil }

// checkMappedLoads handles a close of inode, and then calls next on any goroutine.
func (m *Mount) checkMappedLoads(inode uint64, next func()) {
	m.mu.Lock()
	file := m.openFiles[inode]
	hasLoaded := file.hasLoadedPages()
	m.mu.Unlock()
	if !hasLoaded {
		next()
		return
	}
	go func() {
		hasOtherWriter, err := m.collectMappedChanges(m.ctx, inode)
		if err != nil {
			return
		}
		// A writer that begins later waits for the RELEASE request, but this one may store as soon as close returns.
		isUnmapped := hasOtherWriter && m.config.Guest != nil && !m.config.Guest.HasMapping(m.GetDeviceNumber(), inode)
		m.mu.Lock()
		file.wasUnmappedAtClose = isUnmapped
		m.mu.Unlock()
		next()
	}()
}

// endMappings precedes the Release request for the last handle of file.
func (m *Mount) endMappings(inode uint64, file *openFile) {
	mayHaveWriter := m.hasMappings.Load() && m.mayHaveWritableMapping(inode)
	m.mu.Lock()
	defer m.mu.Unlock()
	if file.hasWritableMapping {
		m.writableMappingCount.Add(-1)
	}
	if !mayHaveWriter || !file.hasLoadedPages() || file.wasUnmappedAtClose || !m.isActive.Load() {
		return
	}
	m.sendUnmappingLocked(inode, &jobfspb.Mapping{HasEnded: true})
}

// sendUnmappingLocked returns a channel that the response closes.
func (m *Mount) sendUnmappingLocked(inode uint64, mapping *jobfspb.Mapping) <-chan struct{} {
	answered := make(chan struct{})
	m.unmappings[answered] = inode
	request := &jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_RegisterMapping{RegisterMapping: mapping}}
	m.connection.send(request, nil, func(*jobfspb.Response, []byte) {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.unmappings, answered)
		close(answered)
	})
	return answered
}

// HasMappings reports whether any file has ever been mapped or cached.
func (m *Mount) HasMappings() bool { return m.hasMappings.Load() }

// PrepareUnmapping precedes the end of a mapping of inode after which the guest cannot call WaitForUnmappings. It drops the
// file's pages if another rank may store to it, so that a later store is no conflict unless a process loads them again.
func (m *Mount) PrepareUnmapping(ctx context.Context, inode uint64) error {
	if file, _ := m.findLoadedFile(inode); file == nil {
		return nil
	}
	if hasOtherWriter, err := m.collectMappedChanges(ctx, inode); err != nil || !hasOtherWriter {
		return err
	}
	return m.unloadPages(ctx, inode)
}

// findLoadedFile returns nil unless a mapping of inode has loaded pages.
func (m *Mount) findLoadedFile(inode uint64) (file *openFile, pageReadCount uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if file = m.openFiles[inode]; !file.hasLoadedPages() {
		return nil, 0
	}
	return file, file.pageReadCount
}

// prepareOtherWriter precedes another rank's first store to a mapping of inode, which must not conflict with the mappings that have ended.
func (m *Mount) prepareOtherWriter(inode uint64) error {
	if err := m.waitForUnmappings(func(other uint64) bool { return other == inode }); err != nil {
		return err
	}
	if file, _ := m.findLoadedFile(inode); file == nil || m.config.Guest == nil || m.config.Guest.HasMapping(m.GetDeviceNumber(), inode) {
		return nil
	}
	return m.unloadPages(m.ctx, inode)
}

// unloadPages drops the pages of inode and, unless a process loads one meanwhile, tells the server that the mount has none.
func (m *Mount) unloadPages(ctx context.Context, inode uint64) error {
	file, pageReadCount := m.findLoadedFile(inode)
	if file == nil {
		return nil
	}
	m.device.InvalidatePages(inode, 0, dirformat.MaxFileSize)
	if _, err := m.collectMappedChanges(ctx, inode); err != nil { // A mapping may have missed a store until now.
		return err
	}
	m.mu.Lock()
	if m.openFiles[inode] != file || file.pageReadCount != pageReadCount {
		m.mu.Unlock()
		return nil
	}
	file.registered = nil
	answered := m.sendUnmappingLocked(inode, &jobfspb.Mapping{DropsPages: true})
	m.mu.Unlock()
	if !m.waitUntilClosed(answered) {
		return context.Cause(m.ctx)
	}
	return nil
}

// WaitForUnmappings follows a guest's munmap, which FUSE reports only after it has returned. Without this wait, a
// store that another rank makes right afterwards can count as a conflict.
func (m *Mount) WaitForUnmappings() error {
	return m.waitForUnmappings(func(uint64) bool { return true })
}

func (m *Mount) waitForUnmappings(isSelected func(inode uint64) bool) error {
	if err := m.forwardCloses(isSelected); err != nil {
		return err
	}
	m.mu.Lock()
	unmappings := maps.Clone(m.unmappings)
	m.mu.Unlock()
	for answered, inode := range unmappings {
		if isSelected(inode) && !m.waitUntilClosed(answered) {
			return context.Cause(m.ctx)
		}
	}
	return nil
}
