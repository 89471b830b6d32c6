package jobfs

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// directFile is this host's descriptor of an open file of a live base. The zero value is not opened yet.
type directFile struct {
	once sync.Once
	// file is nil if the host has another file at the path. The server has the right one open.
	mu       sync.Mutex
	file     *os.File
	isClosed bool
}

func (d *directFile) open(ctx context.Context, reader *livebase.Reader, reference *jobfspb.BaseReference) *os.File {
	d.once.Do(func() {
		opened, err := reader.Open(ctx, string(reference.Path))
		if err != nil {
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.isClosed || !isSameBaseFile(reference, opened.Status) {
			go opened.Close()
		} else {
			d.file = opened.File
		}
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.file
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

// getLeasedAttributes returns nil for a file of a live base, whose lease says only that the job has not changed it.
func (c *connection) getLeasedAttributes(inode uint64) *jobfspb.Attributes {
	if attributes := c.getLease(inode).attributes; attributes.GetBase() == nil {
		return attributes
	}
	return nil
}

// readFromBase answers read and releases its transfer slot. It may wait for the host's file system.
func (m *Mount) readFromBase(read fileRead, reference *jobfspb.BaseReference) {
	m.mu.Lock()
	opened := m.openFiles[read.NodeId]
	m.mu.Unlock()
	if reader := m.client.config.Base; opened != nil && reader != nil {
		if data, err := readHostFile(opened.base.open(m.ctx, reader, reference), read.extent.Offset, int(read.extent.Length)); err == nil {
			defer data.Release()
			m.replyRead(read, data.Bytes())
			read.slots.Release(1)
			return
		}
	}
	m.readFromServer(read)
}

// readHostFile returns fewer than length bytes at the end of the file. It fails if file is nil.
func readHostFile(file *os.File, offset uint64, length int) (*wire.Buffer, error) {
	buffer := wire.NewBuffer(length)
	count, err := file.ReadAt(buffer.Bytes(), int64(offset))
	if err != nil && !errors.Is(err, io.EOF) {
		buffer.Release()
		return nil, err
	}
	buffer.Truncate(count)
	return buffer, nil
}
