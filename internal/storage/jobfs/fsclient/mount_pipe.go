package fsclient

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// rememberPipe records a named pipe that the kernel has looked up. The kernel opens one without a
// request, so the server frees its inode at the last unlink, while a rank may still call fstat.
func (m *Mount) rememberPipe(request fusedev.Request, attributes *jobfspb.Attributes) {
	if dirformat.IsPipe(attributes.GetMode()) {
		m.pipeModes.Store(attributes.GetInode(), attributes.GetMode())
		m.reportPipeOpen(request, attributes.GetInode())
	}
}

// reportPipeOpen tells the server if request, a lookup of a named pipe, belongs to a call that opens it.
func (m *Mount) reportPipeOpen(request fusedev.Request, inode uint64) {
	if !m.mayUseDelegation() {
		return
	}
	flags := uint32(unix.O_PATH)
	switch call := request.ReadSystemCall(); call.Number {
	case unix.SYS_OPEN:
		flags = uint32(call.Arguments[1])
	case unix.SYS_OPENAT:
		flags = uint32(call.Arguments[2])
	case unix.SYS_CREAT:
		flags = unix.O_WRONLY
	}
	if flags&(unix.O_PATH|unix.O_DIRECTORY|unix.O_EXCL) == 0 {
		access := convertOpenFlags(flags & unix.O_ACCMODE).RequiredAccess
		m.connection.send(&jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_OpenPipe{OpenPipe: access}}, nil, nil)
	}
}

// replyAttributes answers GETATTR, also for a named pipe that has been unlinked.
func (m *Mount) replyAttributes(request fusedev.Request) {
	reply := func(attributes *jobfspb.Attributes) {
		fusedev.Reply(request, &fuse.AttrOut{Attr: m.convertAttributes(attributes)})
	}
	mode, isKnownPipe := m.pipeModes.Load(request.NodeId)
	if !isKnownPipe {
		m.fetchAttributes(request, request.NodeId, reply)
		return
	}
	remote := &jobfspb.Request{Mount: m.id, Inode: request.NodeId, Operation: &jobfspb.Request_GetAttributes{GetAttributes: true}}
	m.connection.send(remote, nil, func(response *jobfspb.Response, _ []byte) {
		switch errno := unix.Errno(response.Errno); errno {
		case 0:
			reply(response.Inode.GetAttributes())
		case unix.ESTALE:
			reply(&jobfspb.Attributes{Inode: request.NodeId, Mode: mode.(uint32)})
		default:
			request.ReplyStatus(errno)
		}
	})
}
