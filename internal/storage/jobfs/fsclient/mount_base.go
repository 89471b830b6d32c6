package fsclient

import (
	"context"
	"os"
	"path"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// directFile is this host's descriptor of an open file of a live base. The zero value is not opened yet.
type directFile struct {
	// openMu is held during an opening, and guards reference. That changes if a lock moves the inode to a newer file.
	openMu    sync.Mutex
	reference *jobfspb.BaseReference
	// file is nil if the host has another file at the path. The server has the right one open.
	mu       sync.Mutex
	file     *os.File
	isClosed bool
}

func (d *directFile) open(ctx context.Context, reader *livebase.Reader, reference *jobfspb.BaseReference) *os.File {
	d.openMu.Lock()
	defer d.openMu.Unlock()
	if d.reference == nil || d.reference.Inode != reference.Inode || d.reference.BirthTime != reference.BirthTime {
		d.reference = reference
		opened, err := reader.Open(ctx, string(reference.Path))
		if err == nil && !livebase.IsSameFile(reference, opened.Status) {
			go opened.Close()
			opened = livebase.File{}
		}
		d.replaceFile(opened.File)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.file
}

// replaceFile takes a file that may be nil.
func (d *directFile) replaceFile(file *os.File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.isClosed {
		d.file, file = file, d.file
	}
	if file != nil {
		go file.Close()
	}
}

// close does not wait for the file system.
func (d *directFile) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.file != nil {
		go d.file.Close()
	}
	d.file, d.isClosed = nil, true
}

// closeDirectFiles follows the end of the mount, after which the kernel releases no handle.
func (m *Mount) closeDirectFiles() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, file := range m.openFiles {
		file.base.close()
	}
}

// confirmOnHost calls use if this host's file has the attributes of a lease, which says only that the job has not changed
// the file, and otherwise askServer. It does not wait for the host's file system.
func (m *Mount) confirmOnHost(leased *jobfspb.Attributes, use func(*jobfspb.Attributes), askServer func()) {
	reader := m.client.config.Base
	// A further hard link may be the one that the host has removed.
	if reader == nil || leased.LinkCount != 1 && !dirformat.IsDirectory(leased.Mode) {
		askServer()
		return
	}
	go func() {
		statuses, err := reader.Stat(m.ctx, string(leased.Base.Path))
		if err == nil && statuses[0] != nil && livebase.IsSameFile(leased.Base, statuses[0]) && statuses[0].ChangeTime == leased.ChangeTime &&
			statuses[0].ModificationTime == leased.ModificationTime && statuses[0].Mode == leased.Mode && (dirformat.IsDirectory(leased.Mode) || statuses[0].Size == leased.Size) {
			use(leased)
		} else {
			askServer()
		}
	}()
}

// confirmAbsence answers the lookup of a name that the job does not have, unless this host's base has it now.
func (m *Mount) confirmAbsence(request fusedev.Request, name []byte, replyAbsence, askServer func()) {
	switch directory, reader := m.connection.getLease(request.NodeId).attributes, m.client.config.Base; {
	case directory != nil && directory.Base == nil:
		replyAbsence()
	case directory == nil || reader == nil:
		askServer()
	default:
		go func() {
			// Only the server knows where the base is if this host lacks the directory.
			statuses, err := reader.Stat(m.ctx, string(directory.Base.Path), path.Join(string(directory.Base.Path), string(name)))
			if err == nil && statuses[0] != nil && livebase.IsSameFile(directory.Base, statuses[0]) && statuses[1] == nil {
				replyAbsence()
			} else {
				askServer()
			}
		}()
	}
}

// readFromBase answers read and releases its transfer slot. It may wait for the host's file system.
func (m *Mount) readFromBase(read fileRead, leased *jobfspb.Attributes) {
	m.mu.Lock()
	opened := m.openFiles[read.NodeId]
	m.mu.Unlock()
	if reader := m.client.config.Base; opened != nil && reader != nil {
		file := opened.base.open(m.ctx, reader, leased.Base)
		data, err := wire.ReadHostFile(file, read.extent.Offset, int(read.extent.Length))
		defer data.Release()
		// The server has the version of a running program that the host has overwritten.
		if err == nil && (leased.Mode&0o111 == 0 || hasLeasedVersion(file, leased)) {
			m.replyRead(read, data.Bytes())
			read.slots.Release(1)
			return
		}
	}
	m.readFromServer(read)
}

func hasLeasedVersion(file *os.File, leased *jobfspb.Attributes) bool {
	info, err := file.Stat()
	return err == nil && uint64(info.Size()) == leased.Size && info.ModTime().UnixNano() == leased.ModificationTime
}
