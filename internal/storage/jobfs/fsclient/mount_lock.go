package fsclient

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/lockowner"
)

func decodeLockRequest(request fusedev.Request, message []byte) *jobfspb.LockRequest {
	input, _ := fusedev.Decode[fuse.LkIn](message)
	lock := &jobfspb.Lock{Start: input.Lk.Start, End: input.Lk.End, IsFlock: input.LkFlags&fuse.LK_FLOCK != 0}
	lock.GuestPid = proctree.ReadInnermostPID(int(request.Pid))
	switch input.Lk.Typ {
	case unix.F_RDLCK:
		lock.Type = jobfspb.Lock_TYPE_SHARED
	case unix.F_WRLCK:
		lock.Type = jobfspb.Lock_TYPE_EXCLUSIVE
	}
	return &jobfspb.LockRequest{Lock: lock, Owner: lockowner.Convert(input.Owner), Handle: input.Fh, HostPid: input.Lk.Pid, Wait: request.Opcode == fusedev.OpSetlkw}
}

func (m *Mount) recordLockedInodes(inodes ...uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, inode := range inodes {
		m.lockedInodes[inode] = struct{}{}
		m.hasLocks.Store(true)
	}
}

// HasLocks reports whether the rank has ever requested or inherited a lock on this mount.
func (m *Mount) HasLocks() bool { return m.hasLocks.Load() }

// answerOwnerQuery implements the protocol of package lockowner.
func (m *Mount) answerOwnerQuery(request fusedev.Request, query *jobfspb.LockRequest) {
	reply := func(*jobfspb.Response) {
		fusedev.Reply(request, &fuse.LkOut{Lk: fuse.FileLock{Start: query.Owner, End: lockowner.QueryEnd, Typ: unix.F_WRLCK}})
	}
	if query.InheritedOwner = query.Lock.Start; query.InheritedOwner == 0 {
		reply(nil)
		return
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_GetLock{GetLock: query}
	m.forwardRequest(request, remote, reply)
}

// getLock reports PID 0 for a holder in another VM, as NFS does for a process on another host.
func (m *Mount) getLock(request fusedev.Request, message []byte) {
	lockRequest := decodeLockRequest(request, message)
	if lockRequest.Lock.End == lockowner.QueryEnd {
		m.answerOwnerQuery(request, lockRequest)
		return
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_GetLock{GetLock: lockRequest}
	m.forwardRequest(request, remote, func(response *jobfspb.Response) {
		conflict := response.ConflictingLock
		lock := fuse.FileLock{Start: conflict.GetStart(), End: conflict.GetEnd(), Typ: unix.F_UNLCK, Pid: response.HolderHostPid}
		switch conflict.GetType() {
		case jobfspb.Lock_TYPE_SHARED:
			lock.Typ = unix.F_RDLCK
		case jobfspb.Lock_TYPE_EXCLUSIVE:
			lock.Typ = unix.F_WRLCK
		}
		fusedev.Reply(request, &fuse.LkOut{Lk: lock})
	})
}

func (m *Mount) setLock(request fusedev.Request, message []byte) {
	lockRequest := decodeLockRequest(request, message)
	lockRequest.DetectsDeadlock = lockRequest.Wait && !lockRequest.Lock.IsFlock && lockRequest.Lock.Type != jobfspb.Lock_TYPE_UNLOCKED &&
		uint32(request.ReadSystemCall().Arguments[1]) == unix.F_SETLKW
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_SetLock{SetLock: lockRequest}
	m.hasLocks.Store(true)
	m.mu.Lock()
	defer m.mu.Unlock()
	if !lockRequest.Lock.IsFlock {
		m.lockedInodes[request.NodeId] = struct{}{}
	}
	m.lockWaits[request.Unique] = remote
	m.connection.send(remote, nil, func(response *jobfspb.Response, _ []byte) {
		m.mu.Lock()
		delete(m.lockWaits, request.Unique)
		m.mu.Unlock()
		request.ReplyStatus(unix.Errno(response.Errno))
	})
}

// interruptLockWait asks the server to answer a waiting lock request with EINTR. The kernel turns
// that into ERESTARTSYS, so a ptrace stop is invisible to the guest. Other requests run to completion.
func (m *Mount) interruptLockWait(message []byte) {
	input, _ := fusedev.Decode[fuse.InterruptIn](message)
	m.mu.Lock()
	defer m.mu.Unlock()
	if waiting := m.lockWaits[input.Unique]; waiting != nil {
		m.connection.send(&jobfspb.Request{
			Mount: m.id, Inode: waiting.Inode, Operation: &jobfspb.Request_CancelLockWait{CancelLockWait: waiting.Id},
		}, nil, nil)
	}
}

// flushFile handles the FLUSH request of every close.
func (m *Mount) flushFile(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.FlushIn](message)
	m.checkMappedLoads(request.NodeId, func() { m.reportDescriptorClose(request, input) })
}

// reportDescriptorClose lets close(2) return only once the server has it, so that it precedes whatever the guest then does on any host.
func (m *Mount) reportDescriptorClose(request fusedev.Request, input fuse.FlushIn) {
	if !m.tracksCloses || !m.isWritableHandle(input.Fh) {
		m.releaseProcessLocks(request, input)
		return
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_CloseDescriptor{CloseDescriptor: true}
	m.connection.send(remote, nil, func(*jobfspb.Response, []byte) { go m.releaseProcessLocks(request, input) })
}

// syncFile gives the file a position in the order of publication. Other ranks already see completed writes, and only a checkpoint makes them durable.
func (m *Mount) syncFile(request fusedev.Request) {
	m.mu.Lock()
	file := m.openFiles[request.NodeId]
	// Each cut calls msync for the shared mappings.
	isIgnored := file == nil || file.isMapped || file.registered != nil || request.IsFromWriteBack()
	m.mu.Unlock()
	switch {
	case !m.tracksCloses:
		request.ReplyStatus(unix.ENOSYS) // The kernel then still writes mappings back, and reports success without a request.
	case isIgnored:
		request.ReplyStatus(0)
	default:
		remote := m.newRequest(request)
		remote.Operation = &jobfspb.Request_SyncFile{SyncFile: true}
		m.forwardRequest(request, remote, nil)
	}
}

// releaseProcessLocks ends the fcntl locks of the process that closes a file, and answers request.
func (m *Mount) releaseProcessLocks(request fusedev.Request, input fuse.FlushIn) {
	m.mu.Lock()
	_, isLocked := m.lockedInodes[request.NodeId]
	m.mu.Unlock()
	if !isLocked {
		request.ReplyStatus(0)
		return
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_ReleaseProcessLocks{ReleaseProcessLocks: &jobfspb.LockRequest{
		Owner: lockowner.Convert(input.LockOwner), Lock: &jobfspb.Lock{GuestPid: proctree.ReadInnermostPID(int(request.Pid))},
	}}
	m.forwardRequest(request, remote, nil)
}
