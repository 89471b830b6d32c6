package jobfs

import (
	"context"
	"maps"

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
	answered := make(chan struct{})
	m.unmappings[answered] = inode
	request := &jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_RegisterMapping{RegisterMapping: &jobfspb.Mapping{HasEnded: true}}}
	m.connection.send(request, nil, func(*jobfspb.Response, []byte) {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.unmappings, answered)
		close(answered)
	})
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
