package fsclient

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	searchAccess = unix.X_OK
	// preferredTransferSize is st_blksize, from which runtime libraries size their buffers. netCDF
	// transfers twice as much for each change of a header.
	preferredTransferSize = 8 << 10
	// maxReopeningThreadCount bounds Mount.reopenedInodes.
	maxReopeningThreadCount = 4096
)

func (m *Mount) convertAttributes(attributes *jobfspb.Attributes) fuse.Attr {
	converted := fuse.Attr{
		Ino: attributes.GetInode(), Mode: attributes.GetMode() &^ dirformat.ModeRestrictions, Nlink: attributes.GetLinkCount(),
		Size: attributes.GetSize(), Blocks: (attributes.GetSize() + 511) / 512, Blksize: preferredTransferSize,
		Owner: fuse.Owner{Uid: m.config.UID, Gid: m.getGroupID(attributes)},
	}
	converted.Atime, converted.Atimensec = splitTime(attributes.GetAccessTime())
	converted.Mtime, converted.Mtimensec = splitTime(attributes.GetModificationTime())
	converted.Ctime, converted.Ctimensec = splitTime(attributes.GetChangeTime())
	return converted
}

func splitTime(unixNanoseconds int64) (seconds uint64, nanoseconds uint32) {
	instant := time.Unix(0, unixNanoseconds)
	return uint64(instant.Unix()), uint32(instant.Nanosecond())
}

// convertEntry leaves the timeouts at 0, so that the kernel caches neither the name nor the attributes.
func (m *Mount) convertEntry(attributes *jobfspb.Attributes) fuse.EntryOut {
	return fuse.EntryOut{NodeId: attributes.GetInode(), Attr: m.convertAttributes(attributes)}
}

func (m *Mount) replyEntry(request fusedev.Request, attributes *jobfspb.Attributes) {
	m.rememberPipe(request, attributes)
	if dirformat.IsDirectory(attributes.GetMode()) {
		m.seenDirectories.addInode(attributes.Inode)
	}
	fusedev.Reply(request, new(m.convertEntry(attributes)))
}

// forwardEntryRequest forwards a request that is answered with a directory entry.
func (m *Mount) forwardEntryRequest(request fusedev.Request, remote *jobfspb.Request) {
	m.forwardRequest(request, remote, func(response *jobfspb.Response) { m.replyEntry(request, response.Inode.GetAttributes()) })
}

// fetchAttributes calls use with the current attributes of inode, or answers request with an error.
func (m *Mount) fetchAttributes(request fusedev.Request, inode uint64, use func(*jobfspb.Attributes)) {
	askServer := func() {
		remote := &jobfspb.Request{Mount: m.id, Inode: inode, Operation: &jobfspb.Request_GetAttributes{GetAttributes: true}}
		m.forwardRequest(request, remote, func(response *jobfspb.Response) { use(response.Inode.GetAttributes()) })
	}
	switch restored, leased := m.restoreView.Load().getAttributes(inode), m.connection.getLease(inode).attributes; {
	case restored != nil:
		use(restored)
	case leased == nil:
		askServer()
	case leased.Base != nil:
		m.confirmOnHost(leased, use, askServer)
	default:
		use(leased)
	}
}

func (m *Mount) lookUpName(request fusedev.Request, message []byte) {
	_, rest := fusedev.Decode[fuse.InHeader](message)
	name, _ := fusedev.CutName(rest)
	if inode := m.trackReopen(request, name); inode != 0 {
		m.fetchAttributes(request, inode, func(attributes *jobfspb.Attributes) { m.replyEntry(request, attributes) })
		return
	}
	if attributes := m.restoreView.Load().getEntry(request.NodeId, name); attributes != nil {
		m.replyEntry(request, attributes)
		return
	}
	fixedPath := m.client.fixedDirectories.findPath(request.NodeId, name)
	// It takes nil for a missing name.
	reply := func(attributes *jobfspb.Attributes) {
		if attributes == nil {
			m.replyAbsence(request, name)
			return
		}
		if m.tracksCloses && dirformat.IsDirectory(attributes.Mode) {
			m.checkedNames.recordDirectory(request.NodeId, name, attributes.Inode)
		}
		m.replyLookup(request, attributes, fixedPath)
	}
	askServer := func() {
		remote := m.newRequest(request)
		remote.Operation = &jobfspb.Request_Lookup{Lookup: name}
		m.connection.send(remote, nil, func(response *jobfspb.Response, _ []byte) {
			switch errno := unix.Errno(response.Errno); errno {
			case 0:
				reply(response.Inode.GetAttributes())
			case unix.ENOENT:
				reply(nil)
			default:
				request.ReplyStatus(errno)
			}
		})
	}
	switch attributes, isKnown := m.connection.lookUpLeased(request.NodeId, name, m.isSuperuser()); {
	case attributes.GetIsPublished():
		askServer()
	case attributes.GetBase() != nil && !dirformat.IsDirectory(attributes.Mode):
		m.confirmOnHost(attributes, reply, askServer)
	case attributes != nil:
		reply(attributes)
	case isKnown:
		m.confirmAbsence(request, name, func() { reply(nil) }, askServer)
	default:
		askServer()
	}
}

// trackReopen returns the inode that a lookup of name reopens, or 0. An OPEN request does not carry
// the path, so this records which thread may skip the permission check.
func (m *Mount) trackReopen(request fusedev.Request, name []byte) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	inode, isReopen := dirformat.ParseReopenPath(string(name))
	if !isReopen || request.NodeId != dirformat.RootInode {
		delete(m.reopenedInodes, request.Pid)
		return 0
	}
	if len(m.reopenedInodes) >= maxReopeningThreadCount {
		clear(m.reopenedInodes)
	}
	m.reopenedInodes[request.Pid] = inode
	return inode
}

func (m *Mount) isReopening(request fusedev.Request) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reopenedInodes[request.Pid] == request.NodeId
}

func (m *Mount) checkAccess(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.AccessIn](message)
	isReopening := m.isReopening(request) || m.restoreView.Load().getAttributes(request.NodeId) != nil
	m.fetchAttributes(request, request.NodeId, func(attributes *jobfspb.Attributes) {
		if isReopening || dirformat.IsPermitted(attributes.GetMode(), input.Mask, m.isSuperuser()) {
			request.ReplyStatus(0)
		} else {
			request.ReplyStatus(unix.EACCES)
		}
	})
}

func (m *Mount) setAttributes(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.SetAttrIn](message)
	if uid, changesUID := input.GetUID(); changesUID && uid != m.config.UID {
		request.ReplyStatus(unix.EPERM)
		return
	}
	change := &jobfspb.SetAttributes{}
	if gid, changesGID := input.GetGID(); changesGID && len(ListGroupRanges()) > 0 {
		change.GroupId, change.IsForeignGroup = &gid, !m.isGroupMember(request.Pid, gid)
	}
	if mode, ok := input.GetMode(); ok {
		change.Mode = &mode
	}
	if size, ok := input.GetSize(); ok {
		change.Size = &size
		if _, hasHandle := input.GetFh(); !hasHandle {
			change.RequiredAccess = unix.W_OK
		}
	}
	if accessTime, ok := input.GetATime(); ok {
		change.AccessTime = dirformat.EncodeTime(accessTime)
	}
	if modificationTime, ok := input.GetMTime(); ok {
		change.ModificationTime = dirformat.EncodeTime(modificationTime)
	}
	if change.Size != nil && change.Mode == nil && change.GroupId == nil && change.AccessTime == nil && m.mayUseDelegation() { // The time of a truncation is now.
		if attributes := m.connection.resizeLeased(m.id, request.NodeId, *change.Size, change.RequiredAccess); attributes != nil {
			fusedev.Reply(request, &fuse.AttrOut{Attr: m.convertAttributes(attributes)})
			return
		}
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_SetAttributes{SetAttributes: change}
	askServer := func() {
		m.forwardRequest(request, remote, func(response *jobfspb.Response) {
			fusedev.Reply(request, &fuse.AttrOut{Attr: m.convertAttributes(response.Inode.GetAttributes())})
		})
	}
	if change.Mode != nil || change.Size != nil || change.AccessTime != nil || change.ModificationTime != nil {
		askServer()
		return
	}
	// A chown to the present owner and group must not make the file the job's. As root, SQLite calls that for a journal that it only reads.
	m.fetchAttributes(request, request.NodeId, func(attributes *jobfspb.Attributes) {
		if current := m.convertAttributes(attributes); attributes.Mode&dirformat.ModeRestrictions == 0 && (change.GroupId == nil || *change.GroupId == current.Gid) {
			fusedev.Reply(request, &fuse.AttrOut{Attr: current})
		} else {
			askServer()
		}
	})
}

func (m *Mount) createNode(request fusedev.Request, message []byte) {
	create := &jobfspb.Create{}
	switch request.Opcode {
	case fusedev.OpMknod:
		input, rest := fusedev.Decode[fuse.MknodIn](message)
		create.Mode = input.Mode
		create.Name, _ = fusedev.CutName(rest)
	case fusedev.OpMkdir:
		input, rest := fusedev.Decode[fuse.MkdirIn](message)
		create.Mode = unix.S_IFDIR | input.Mode&^unix.S_IFMT
		create.Name, _ = fusedev.CutName(rest)
		create.FollowsCheck = m.checkedNames.recordMkdir(request.NodeId, create.Name)
		create.IsCopy = m.tracksCloses && isCreationNoLock(request.Pid)
	case fusedev.OpSymlink:
		_, rest := fusedev.Decode[fuse.InHeader](message)
		create.Mode = unix.S_IFLNK | 0o777
		create.Name, rest = fusedev.CutName(rest)
		create.SymlinkTarget, _ = fusedev.CutName(rest)
	}
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_Create{Create: create}
	m.forwardEntryRequest(request, remote)
}

func (m *Mount) createHardLink(request fusedev.Request, message []byte) {
	input, rest := fusedev.Decode[fuse.LinkIn](message)
	name, _ := fusedev.CutName(rest)
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_CreateLink{CreateLink: &jobfspb.CreateLink{Name: name, Target: input.Oldnodeid}}
	m.forwardEntryRequest(request, remote)
}

func (m *Mount) removeEntry(request fusedev.Request, message []byte) {
	_, rest := fusedev.Decode[fuse.InHeader](message)
	name, _ := fusedev.CutName(rest)
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_Remove{Remove: &jobfspb.Remove{Name: name, IsDirectory: request.Opcode == fusedev.OpRmdir}}
	m.forwardRequest(request, remote, nil)
}

func (m *Mount) renameEntry(request fusedev.Request, message []byte) {
	input, rest := fusedev.Decode[fuse.RenameIn](message)
	if request.Opcode == fusedev.OpRename {
		// struct fuse_rename_in has no flags.
		_, rest = fusedev.Decode[struct {
			fuse.InHeader
			NewDirectory uint64
		}](message)
		input.Flags = 0
	}
	if input.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		request.ReplyStatus(unix.EINVAL)
		return
	}
	rename := &jobfspb.Rename{
		NewDirectory: input.Newdir, NoReplace: input.Flags&unix.RENAME_NOREPLACE != 0, Exchange: input.Flags&unix.RENAME_EXCHANGE != 0,
	}
	rename.Name, rest = fusedev.CutName(rest)
	rename.NewName, _ = fusedev.CutName(rest)
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_Rename{Rename: rename}
	m.renameCount.Add(1)
	m.connection.send(remote, nil, func(response *jobfspb.Response, _ []byte) {
		m.renameCount.Add(-1)
		request.ReplyStatus(unix.Errno(response.Errno))
	})
}

func (m *Mount) readDirectory(request fusedev.Request, message []byte) {
	input, _ := fusedev.Decode[fuse.ReadIn](message)
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_ReadDirectory{ReadDirectory: &jobfspb.Range{Offset: input.Offset, Length: input.Size}}
	m.forwardRequest(request, remote, func(response *jobfspb.Response) {
		var data []byte
		for _, entry := range response.Entries {
			data = fusedev.AppendDirent(data, entry.Name, entry.Inode, entry.Cookie, entry.Mode)
		}
		request.ReplyBytes(data)
	})
}

func (m *Mount) getUsage(request fusedev.Request) {
	remote := m.newRequest(request)
	remote.Operation = &jobfspb.Request_GetUsage{GetUsage: true}
	m.forwardRequest(request, remote, func(response *jobfspb.Response) {
		usage := response.Usage
		fusedev.Reply(request, &fuse.StatfsOut{
			Blocks: usage.GetTotalBytes() / sparse.PageSize,
			Bfree:  usage.GetFreeBytes() / sparse.PageSize,
			Bavail: usage.GetFreeBytes() / sparse.PageSize,
			Files:  usage.GetTotalInodes(), Ffree: usage.GetFreeInodes(),
			Bsize: sparse.PageSize, Frsize: sparse.PageSize, NameLen: dirformat.MaxNameLength,
		})
	})
}
