package fsvolume

import (
	"context"
	"errors"
	"net"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// ServeConn answers another host's reads until the connection ends, and closes conn.
func (v *Volume) ServeConn(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(v.Context, func() { _ = conn.Close() })()
	reader, writer := wire.NewReader(conn), wire.NewWriter(conn)
	for v.serveRead(reader, writer) == nil { //nolint:revive // The reader notices the closed connection.
	}
}

func (v *Volume) serveRead(reader *wire.Reader, writer *wire.Writer) error {
	request := &jobfspb.ObjectRead{}
	if _, err := reader.ReadFrame(request); err != nil {
		return err
	}
	extents, err := extentmap.Decode(request.Extents, dirformat.MaxFileSize)
	if err != nil || len(extents) == 0 || extents[len(extents)-1].End-extents[0].Start > wire.MaxPayloadSize {
		return errors.Join(wire.ErrInvalidFrame, err)
	}
	data, err := v.ReadExtents(request.Inode, extents)
	defer data.Release()
	return errors.Join(writer.WriteFrame(&jobfspb.ObjectData{IsMissing: err != nil}, data.Bytes()), writer.Flush())
}

// ReadExtents returns extents of one object, one after the other. They span at most wire.MaxPayloadSize.
func (v *Volume) ReadExtents(inode uint64, extents extentmap.Map) (*wire.Buffer, error) {
	start, end := extents.GetBounds()
	buffer := wire.NewBuffer(int(end - start))
	if err := v.ReadAt(ObjectKey{inode, extents[0].Owner}, buffer.Bytes(), start); err != nil {
		buffer.Release()
		return nil, err
	}
	buffer.Truncate(len(extents.Gather(buffer.Bytes(), buffer.Bytes(), start)))
	return buffer, nil
}
