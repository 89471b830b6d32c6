package fsclient

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// maxHandleCount bounds the open file descriptions of one rank.
	maxHandleCount = 1 << 16
	// openForExecution is the kernel's FMODE_EXEC, which execve sets in the open flags.
	openForExecution = 0x20
	// writeBackHandle is the handle of Device.WriteBackPages. It does not count as an open file, which would prolong locks and mappings.
	writeBackHandle = 0
)

// fileHandle is an open file description. Only the sequential request handler uses reads, writes and writebacks.
type fileHandle struct {
	isReadOnly    bool
	reads, writes accessPattern
	writebacks    fusedev.WritebackWatch
}

// openFile is a mount's state of an inode that has handles. Mount.mu guards it.
type openFile struct {
	handleCount       int
	wasOpenedWritable bool
	// isMapped is set by PrepareMapping, and hasAppendFlags by PrepareAppendFlags.
	isMapped, hasAppendFlags bool
	// hasWritableMapping means that a process can store to the file's pages. wasUnmappedAtClose means that none had
	// it mapped at its latest close.
	hasWritableMapping, wasUnmappedAtClose bool
	// registered is the latest result of registerCachedPages, or nil.
	registered           chan struct{}
	isRegisteredWritable bool
	// pageReadCount is the number of calls of registerCachedPages.
	pageReadCount uint64
	// verifiedSize, unless it is nil, was also the kernel's cached size.
	verifiedSize *sizeVersion
	// longAppend is set between two requests of one append.
	longAppend *longAppend
	// writeBackMu limits writeBackPages to one thread for each file.
	writeBackMu sync.Mutex
	base        directFile
}

func convertOpenFlags(flags uint32) *jobfspb.Open {
	open := &jobfspb.Open{Truncate: flags&unix.O_TRUNC != 0, IsWritable: flags&unix.O_ACCMODE != unix.O_RDONLY}
	switch accessMode := flags & unix.O_ACCMODE; {
	case flags&openForExecution != 0:
		open.RequiredAccess = unix.X_OK
	case accessMode == unix.O_RDONLY:
		open.RequiredAccess = unix.R_OK
	case accessMode == unix.O_WRONLY:
		open.RequiredAccess = unix.W_OK
	default:
		open.RequiredAccess = unix.R_OK | unix.W_OK
	}
	if open.Truncate {
		open.RequiredAccess |= unix.W_OK
	}
	return open
}

// rejectExcessHandle answers request with ENFILE if the rank has too many open files.
func (m *Mount) rejectExcessHandle(request fusedev.Request) (isRejected bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isRejected = len(m.handles) >= maxHandleCount; isRejected {
		request.ReplyStatus(unix.ENFILE)
	}
	return isRejected
}

func (m *Mount) addHandle(request fusedev.Request, inode uint64, flags uint32) fuse.OpenOut {
	handle := &fileHandle{isReadOnly: flags&unix.O_ACCMODE == unix.O_RDONLY}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastHandle++
	m.handles[m.lastHandle] = handle
	if m.openFiles[inode] == nil {
		m.openFiles[inode] = &openFile{}
	}
	file := m.openFiles[inode]
	file.handleCount++
	file.wasOpenedWritable = file.wasOpenedWritable || flags&unix.O_ACCMODE == unix.O_RDWR
	switch {
	case request.Opcode == fusedev.OpOpendir:
		return fuse.OpenOut{Fh: m.lastHandle}
	case isChannelClosed(file.registered): // Dropping the pages would lose the data of a read into a mapping.
		return fuse.OpenOut{Fh: m.lastHandle, OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE}
	}
	return fuse.OpenOut{Fh: m.lastHandle, OpenFlags: fuse.FOPEN_DIRECT_IO}
}

func (m *Mount) getHandle(id uint64) *fileHandle {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.handles[id]
}

func (m *Mount) isWritableHandle(id uint64) bool {
	handle := m.getHandle(id)
	return handle != nil && !handle.isReadOnly
}

// mayUseDelegation reports whether the mount may change files before the server knows.
func (m *Mount) mayUseDelegation() bool { return m.isActive.Load() && !m.config.RunsDuringCuts }

func (m *Mount) createFile(request fusedev.Request, message []byte) {
	if m.rejectExcessHandle(request) {
		return
	}
	input, rest := fusedev.Decode[fuse.CreateIn](message)
	name, _ := fusedev.CutName(rest)
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_Create{Create: &jobfspb.Create{
		Name: name, Mode: unix.S_IFREG | input.Mode&^unix.S_IFMT,
		Open: convertOpenFlags(input.Flags), AllowExisting: input.Flags&unix.O_EXCL == 0, IsForAppends: input.Flags&(unix.O_APPEND|unix.O_TRUNC|unix.O_EXCL) == unix.O_APPEND,
		IsCopy: input.Flags&unix.O_EXCL != 0 && m.client.config.Base != nil && isCreationNoLock(request.Pid),
	}}
	replyCreated := func(attributes *jobfspb.Attributes) {
		fusedev.Reply(request, &fuse.CreateOut{EntryOut: m.convertEntry(attributes), OpenOut: m.addHandle(request, attributes.GetInode(), input.Flags)})
	}
	if m.mayUseDelegation() {
		if attributes := m.connection.createLeased(remote); attributes != nil {
			replyCreated(attributes)
			return
		}
	}
	m.forwardRequest(request, remote, func(response *jobfspb.Response) { replyCreated(response.Inode.GetAttributes()) })
}

func (m *Mount) openInode(request fusedev.Request, message []byte) {
	if request.IsFromWriteBack() {
		fusedev.Reply(request, &fuse.OpenOut{Fh: writeBackHandle, OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH})
		return
	}
	if m.rejectExcessHandle(request) {
		return
	}
	input, _ := fusedev.Decode[fuse.OpenIn](message)
	open := convertOpenFlags(input.Flags)
	if m.isReopening(request) {
		open.RequiredAccess = 0
	}
	// A server that tracks closes would take a separate truncation for a complete version.
	if open.Truncate && !m.tracksCloses && m.mayUseDelegation() && m.connection.resizeLeased(m.id, request.NodeId, 0, open.RequiredAccess) != nil {
		open.Truncate = false
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_Open{Open: open}
	replyHandle := func(*jobfspb.Response) {
		fusedev.Reply(request, new(m.addHandle(request, request.NodeId, input.Flags)))
	}
	if m.openRestored(remote) || m.connection.openLeased(remote, m.isSuperuser()) {
		replyHandle(nil)
	} else {
		m.forwardRequest(request, remote, replyHandle)
	}
}

func (m *Mount) releaseHandle(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.ReleaseIn](message)
	if input.Fh == writeBackHandle {
		request.ReplyStatus(0)
		return
	}
	isWritable := m.isWritableHandle(input.Fh)
	m.mu.Lock()
	delete(m.handles, input.Fh)
	file := m.openFiles[request.NodeId]
	wasMapped := file != nil && (file.isMapped || file.registered != nil)
	isLast := file == nil || file.handleCount == 1
	if !isLast {
		file.handleCount--
	} else {
		delete(m.openFiles, request.NodeId)
		delete(m.lockedInodes, request.NodeId)
	}
	m.mu.Unlock()
	if isLast && file != nil {
		m.endMappings(request.NodeId, file)
		file.base.close()
	}
	remote := m.newRequest(request)
	remote.Operation, remote.ReleasesWriter = &jobfspb.Request_Release{Release: input.Fh}, isWritable
	m.connection.send(remote, nil, nil)
	if m.hasLocks.Load() || wasMapped { // Other ranks may depend on the end of these.
		m.connection.queue.WakeSender()
	}
	request.ReplyStatus(0)
}

// allocateFile only extends the file. No write fails for lack of space, so nothing is reserved.
func (m *Mount) allocateFile(request fusedev.Request, message []byte) {
	switch input, _ := fusedev.Decode[fuse.FallocateIn](message); input.Mode {
	case 0:
		remote := m.newRequest(request)
		remote.Operation = &jobfspb.Request_Allocate{Allocate: input.Offset + input.Length}
		m.forwardRequest(request, remote, nil)
	case unix.FALLOC_FL_KEEP_SIZE:
		request.ReplyStatus(0)
	default:
		request.ReplyStatus(unix.EOPNOTSUPP)
	}
}
