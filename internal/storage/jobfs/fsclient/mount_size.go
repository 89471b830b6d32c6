package fsclient

import (
	"context"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The kernel computes some results from its cached size of a file, which another rank may have outdated.

// RefreshSize precedes a call that uses the cached size without a request. link is the descriptor's path in /proc.
func (m *Mount) RefreshSize(ctx context.Context, inode uint64, link string) error {
	result := make(chan error, 1)
	go func() { result <- m.device.RefreshFileSize(link) }()
	select {
	case err := <-result:
		if err != nil && m.ctx.Err() == nil {
			m.connection.fail(fmt.Errorf("refresh the size of inode %d for rank %d: %w", inode, m.config.Rank, err))
		}
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// getAttributes answers GETATTR. lseek with SEEK_END sends one with a handle, but uses the cached size, which
// the answer does not replace if another update of the attributes overtakes it.
func (m *Mount) getAttributes(request fusedev.Request, message []byte) {
	if input, _ := fusedev.Decode[fuse.GetAttrIn](message); input.Flags()&fuse.FUSE_GETATTR_FH == 0 || m.config.Guest == nil {
		m.replyAttributes(request)
		return
	}
	m.fetchAttributes(request, request.NodeId, func(attributes *jobfspb.Attributes) {
		reply := func() { fusedev.Reply(request, &fuse.AttrOut{Attr: m.convertAttributes(attributes)}) }
		if m.isSizeVerified(attributes) {
			reply()
			return
		}
		switch call := request.ReadSystemCall(); {
		case call.Number == unix.SYS_LSEEK && call.HasCachedSize(attributes.GetSize()):
			m.markSizeVerified(attributes)
			reply()
		case call.Number == unix.SYS_LSEEK && uint32(call.Arguments[2]) == unix.SEEK_END:
			go m.config.Guest.CorrectSeek(int(request.Pid), call.GetDescriptor(), int64(attributes.GetSize()+call.Arguments[1]), reply)
		default:
			reply()
		}
	})
}

// sizeVersion changes whenever a file's size does.
type sizeVersion struct{ size, version uint64 }

func (m *Mount) isSizeVerified(attributes *jobfspb.Attributes) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.openFiles[attributes.GetInode()]
	return file != nil && file.verifiedSize != nil && *file.verifiedSize == sizeVersion{attributes.Size, attributes.Version}
}

func (m *Mount) markSizeVerified(attributes *jobfspb.Attributes) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if file := m.openFiles[attributes.GetInode()]; file != nil {
		file.verifiedSize = &sizeVersion{attributes.Size, attributes.Version}
	}
}

// seekDataOrHole answers LSEEK, for a file that has no holes.
func (m *Mount) seekDataOrHole(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.LseekIn](message)
	m.fetchAttributes(request, request.NodeId, func(attributes *jobfspb.Attributes) {
		switch {
		case input.Offset >= attributes.GetSize():
			request.ReplyStatus(unix.ENXIO)
		case input.Whence == unix.SEEK_DATA:
			fusedev.Reply(request, &fuse.LseekOut{Offset: input.Offset})
		default:
			fusedev.Reply(request, &fuse.LseekOut{Offset: attributes.GetSize()})
		}
	})
}
