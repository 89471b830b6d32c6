package fsclient

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// appendReportMark, combined with the second argument, is the sixth argument of the guest library's write and
	// writev. The fifth is then where it expects the end of an append. guest/src/appends.c mirrors it.
	appendReportMark = 0x67616e67617070
	// A call can end before its last request, as after EFAULT or SIGKILL. Its thread is examined after
	// each appendPollPeriod, and the lock on appends ends after appendTimeout without a request at the latest.
	appendPollPeriod = 50 * time.Millisecond
	appendTimeout    = 10 * time.Second
)

// longAppend is an append that the kernel splits into several requests. It holds the server's lock on appends.
type longAppend struct {
	call           fusedev.SystemCall
	remainingBytes uint64
}

// PrepareAppendFlags precedes a guest's pwritev2 to inode with RWF_APPEND or RWF_NOAPPEND, which FUSE requests omit.
func (m *Mount) PrepareAppendFlags(inode uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if file := m.openFiles[inode]; file != nil {
		file.hasAppendFlags = true
	}
}

// beginWrite takes over the file's longAppend, if any. The kernel sends one write of a file at a time, apart from writebacks.
func (m *Mount) beginWrite(inode uint64) (previous *longAppend, hasAppendFlags bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if file := m.openFiles[inode]; file != nil {
		previous, hasAppendFlags, file.longAppend = file.longAppend, file.hasAppendFlags, nil
	}
	return previous, hasAppendFlags
}

func (m *Mount) writeFile(request fusedev.Request, message []byte) {
	input, data := fusedev.Decode[fuse.WriteIn](message)
	write := fileWrite{mount: m.id, inode: request.NodeId, offset: input.Offset, data: data, time: time.Now().UnixNano(), isForServer: m.config.RunsDuringCuts}
	reply := func(offset uint64, errno unix.Errno) { m.replyWrite(request, input, offset, errno) }
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		write.isWriteback, write.isForServer = true, true
		m.connection.writeUnleased(write, reply)
		return
	}
	if handle := m.getHandle(input.Fh); handle != nil {
		write.prediction = handle.writes.trackWrite(write.offset, uint64(len(data)))
	}
	previous, hasAppendFlags := m.beginWrite(write.inode)
	write.isAppend = input.Flags&unix.O_APPEND != 0
	var call fusedev.SystemCall
	if previous != nil || hasAppendFlags || write.isAppend && len(data) >= fusedev.MaxPageCount {
		call = request.ReadSystemCall()
	}
	if flags := call.Arguments[5]; call.Number == unix.SYS_PWRITEV2 {
		write.isAppend = (write.isAppend || flags&unix.RWF_APPEND != 0) && flags&unix.RWF_NOAPPEND == 0
	}
	if previous != nil && previous.call != call {
		m.unlockAppends(write.inode)
		previous = nil
	}
	isLongAppend := previous != nil || write.isAppend && call.MayContinueAfter(len(data))
	if !isLongAppend {
		if offset, isWritten := m.connection.writeLeased(write); isWritten {
			reply(offset, 0)
			return
		}
	}
	if m.writeBytes.Acquire(m.ctx, int64(input.Size)) != nil {
		return
	}
	done := func(offset uint64, errno unix.Errno) {
		m.writeBytes.Release(int64(input.Size))
		reply(offset, errno)
	}
	if isLongAppend {
		go m.continueLongAppend(write, wire.Append(nil, data), call, previous, done)
	} else {
		m.connection.writeUnleased(write, done)
	}
}

// continueLongAppend stores one request of call, whose data is in payload. previous is nil for the first.
func (m *Mount) continueLongAppend(write fileWrite, payload *wire.Buffer, call fusedev.SystemCall, previous *longAppend, done writeCallback) {
	defer payload.Release()
	if previous == nil {
		previous = &longAppend{call, m.device.CountWriteBytes(call)}
		m.connection.addLongAppends(write.inode, 1)
		lock := &jobfspb.Request{Mount: m.id, Inode: write.inode, Operation: &jobfspb.Request_LockAppends{LockAppends: true}}
		if _, err := m.connection.call(m.ctx, lock); err != nil {
			m.unlockAppends(write.inode)
			return
		}
	}
	write.data, write.hasAppendLock = payload.Bytes(), true
	remainingBytes := previous.remainingBytes - min(previous.remainingBytes, uint64(len(write.data)))
	finish := func(offset uint64, errno unix.Errno) {
		if errno != 0 || remainingBytes == 0 {
			m.unlockAppends(write.inode)
		} else {
			m.awaitNextRequest(write.inode, &longAppend{call, remainingBytes})
		}
		done(offset, errno)
	}
	if offset, isWritten := m.connection.writeLeased(write); isWritten {
		finish(offset, 0)
	} else {
		m.connection.writeUnleased(write, finish)
	}
}

// awaitNextRequest leaves current to the next write of inode, and unlocks appends if none follows.
func (m *Mount) awaitNextRequest(inode uint64, current *longAppend) {
	m.mu.Lock()
	defer m.mu.Unlock()
	file, deadline := m.openFiles[inode], time.Now().Add(appendTimeout)
	file.longAppend = current
	var poll func()
	poll = func() {
		hasEnded := current.call.HasEnded() || time.Now().After(deadline)
		m.mu.Lock()
		defer m.mu.Unlock()
		switch {
		case file.longAppend != current:
		case hasEnded:
			file.longAppend = nil
			m.unlockAppends(inode)
		default:
			time.AfterFunc(appendPollPeriod, poll)
		}
	}
	time.AfterFunc(appendPollPeriod, poll)
}

func (m *Mount) unlockAppends(inode uint64) {
	m.connection.send(&jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_UnlockAppends{UnlockAppends: true}}, nil, nil)
	m.connection.addLongAppends(inode, -1)
}

// replyWrite answers a write whose data begins at offset. The kernel assumes input.Offset, which for an
// append is its cached size of the file, and derives the descriptor's offset from that.
func (m *Mount) replyWrite(request fusedev.Request, input fuse.WriteIn, offset uint64, errno unix.Errno) {
	switch end := offset + uint64(input.Size); {
	case errno != 0:
		request.ReplyStatus(errno)
	case offset == input.Offset:
		fusedev.Reply(request, &fuse.WriteOut{Size: input.Size})
	default:
		go func() {
			m.device.RaiseFileSize(request.NodeId, end)
			reply := func() { fusedev.Reply(request, &fuse.WriteOut{Size: input.Size}) }
			switch call := request.ReadSystemCall(); {
			case call.Arguments[5] == appendReportMark^call.Arguments[1]:
				m.device.WriteCallerWord(call, call.Arguments[4], end)
				reply()
			case call.UsesDescriptorOffset() && m.config.Guest != nil:
				m.config.Guest.CorrectOffset(int(request.Pid), call.GetDescriptor(), input.Offset+uint64(input.Size), end, reply)
			default:
				reply()
			}
		}()
	}
}
