package fsclient

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// maxReadCount bounds each of the two kinds of reads of one mount that wait for the server.
	maxReadCount = 16
	// maxWriteBytes bounds the writes of one mount that wait for the server. The kernel bounds writebacks.
	maxWriteBytes = 256 << 20
)

// MountConfig configures a Mount.
type MountConfig struct {
	Rank int
	Path string
	// UID and GID own every file. Permission bits do not restrict UID 0.
	UID, GID uint32
	// Restoring means that a VM is being restored on the mount. Until FinishRestore, closing a file
	// releases no lock, and the job survives the loss of this host.
	Restoring bool
	// RunsDuringCuts means that the mount's user is not frozen with the ranks. Its writes then go to the
	// server, because the snapshots of the server and of a volume are not simultaneous.
	RunsDuringCuts bool
	// ReportsMappings means that the user calls PrepareMapping. Otherwise any read into the page cache counts as a mapping.
	ReportsMappings bool
	// Guest, if set, runs the mount's processes.
	Guest Guest
	// CallerCPUs, if set, are those of the mount's processes.
	CallerCPUs fusedev.CallerCPUs
}

// Guest does to the processes of a mount what FUSE cannot. Each Correct method calls reply, which answers the request
// that the thread waits for, and acts before the thread returns from its system call.
type Guest interface {
	// CorrectOffset changes the offset of descriptor from assumedOffset to trueOffset.
	CorrectOffset(threadID, descriptor int, assumedOffset, trueOffset uint64, reply func())
	// CorrectSeek makes the thread's lseek go to offset.
	CorrectSeek(threadID, descriptor int, offset int64, reply func())
	// HasMapping reports whether any process has the inode mapped.
	HasMapping(device, inode uint64) bool
	// FollowRename follows a rename that may have moved current directories into another root. threadID waits for it, or is 0.
	FollowRename(threadID int)
}

// Mount is one rank's view of the job directory.
type Mount struct {
	config     MountConfig
	client     *Client
	connection *connection
	id         uint64
	// ctx ends when the mount is disconnected or unmounted.
	ctx    context.Context
	cancel context.CancelCauseFunc
	device *fusedev.Device
	// A read or write can wait for another mount's page faults and writebacks, so those share no slots with it.
	readSlots, pageReadSlots, writeBytes *semaphore.Weighted
	// renameCount is the number of unanswered renames.
	renameCount atomic.Int64
	// seenDirectories contains at least the directories that the kernel has looked up.
	seenDirectories inodeFilter
	checkedNames    checkedNames
	detachOnce      sync.Once
	unmountOnce     sync.Once
	unmountErr      error
	hasLocks        atomic.Bool
	hasMappings     atomic.Bool
	// writableMappingCount is the number of files with openFile.hasWritableMapping.
	writableMappingCount atomic.Int64
	// tracksCloses is jobfspb.Response.TracksCloses. It is set before the first request.
	tracksCloses bool
	// isActive is clear while the mount is restoring.
	isActive atomic.Bool
	// restoreView is set from ResolveFiles to FinishRestore.
	restoreView atomic.Pointer[restoreView]

	mu         sync.Mutex
	handles    map[uint64]*fileHandle
	lastHandle uint64
	// lockedInodes contains at least the inodes on which the rank holds fcntl locks.
	lockedInodes map[uint64]struct{}
	openFiles    map[uint64]*openFile // by inode
	// unmappings has the inode of each unanswered Mapping.has_ended or drops_pages, by a channel that its response closes.
	unmappings map[chan struct{}]uint64
	// pipeModes has the mode of each named pipe that the kernel has looked up.
	pipeModes sync.Map
	// lockWaits maps the kernel's ID of a blocking lock request to the request sent for it.
	lockWaits map[uint64]*jobfspb.Request
	// reopenedInodes maps a thread to the inode whose reopen path was its last lookup.
	reopenedInodes map[uint32]uint64
}

func newMount(client *Client, connection *connection, id uint64, config MountConfig) *Mount {
	m := &Mount{
		config: config, client: client, connection: connection, id: id,
		readSlots:      semaphore.NewWeighted(maxReadCount),
		pageReadSlots:  semaphore.NewWeighted(maxReadCount),
		writeBytes:     semaphore.NewWeighted(maxWriteBytes),
		handles:        map[uint64]*fileHandle{},
		lockedInodes:   map[uint64]struct{}{},
		openFiles:      map[uint64]*openFile{},
		unmappings:     map[chan struct{}]uint64{},
		lockWaits:      map[uint64]*jobfspb.Request{},
		reopenedInodes: map[uint32]uint64{},
	}
	m.isActive.Store(!config.Restoring)
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	return m
}

func (m *Mount) isSuperuser() bool { return m.config.UID == 0 }

func (m *Mount) start(ctx context.Context) error {
	response, err := m.connection.call(ctx, &jobfspb.Request{Mount: m.id, Operation: &jobfspb.Request_Attach{Attach: &jobfspb.Attach{
		ProtocolVersion: wire.ProtocolVersion, Rank: uint32(m.config.Rank), IsSuperuser: m.isSuperuser(), IsRestoring: m.config.Restoring,
	}}})
	if err != nil {
		return err
	}
	m.recordLockedInodes(response.LockedInodes...)
	m.tracksCloses = response.TracksCloses
	if m.device, err = fusedev.Mount(m.config.Path, m.handleRequest, m.config.CallerCPUs); err != nil {
		return err
	}
	m.connection.setMount(m.id, m)
	go func() {
		if err := m.device.Serve(); err != nil {
			m.client.reportFailure(fmt.Errorf("serve job directory of rank %d: %w", m.config.Rank, err))
		}
	}()
	return nil
}

// Flush returns once the server has applied everything that the rank wrote and closed. The rank must
// be frozen or have exited, and its shared mappings must have been synchronized.
func (m *Mount) Flush(ctx context.Context) error {
	if _, err := m.synchronize(ctx, &jobfspb.Request{Operation: &jobfspb.Request_Flush{Flush: true}}); err != nil {
		return fmt.Errorf("flush job directory of rank %d: %w", m.config.Rank, err)
	}
	return nil
}

// GetDeviceNumber returns the st_dev of the mount's files.
func (m *Mount) GetDeviceNumber() uint64 { return m.device.GetNumber() }

// CountWritebacks returns the number of requests in which the kernel has written mapped pages back.
func (m *Mount) CountWritebacks() uint64 { return m.device.CountWritebacks() }

// GetWaitTime returns the total time in which the mount had an unanswered request.
func (m *Mount) GetWaitTime() time.Duration { return m.device.GetWaitTime() }

// FinishRestore ends MountConfig.Restoring. Call it after the VM has reopened its files and before it
// resumes. The rank's locks and unlinked files that it has not reopened are dropped.
func (m *Mount) FinishRestore(ctx context.Context) error {
	if err := m.registerRestoredMappings(ctx, m.restoreView.Load()); err != nil {
		return fmt.Errorf("register the mappings of rank %d: %w", m.config.Rank, err)
	}
	m.dropRestoreView()
	response, err := m.synchronize(ctx, &jobfspb.Request{Operation: &jobfspb.Request_Activate{Activate: true}})
	if err != nil {
		return fmt.Errorf("finish restore of job directory of rank %d: %w", m.config.Rank, err)
	}
	m.recordLockedInodes(response.LockedInodes...)
	m.isActive.Store(true)
	return nil
}

// joinContext returns a context that also ends with the mount and its connection.
func (m *Mount) joinContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	for _, parent := range []context.Context{m.ctx, m.connection.ctx} {
		stop := context.AfterFunc(parent, func() { cancel(context.Cause(parent)) })
		context.AfterFunc(ctx, func() { stop() })
	}
	return ctx, func() { cancel(nil) }
}

// synchronize sends request after all requests that the kernel has queued are complete.
func (m *Mount) synchronize(ctx context.Context, request *jobfspb.Request) (*jobfspb.Response, error) {
	ctx, cancel := m.joinContext(ctx)
	defer cancel()
	drained := make(chan error, 1)
	go func() { drained <- m.device.WaitForQueuedTransfers(ctx) }()
	select {
	case err := <-drained:
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	request.Mount = m.id
	return m.connection.call(ctx, request)
}

// PrepareKill ends the requests that block because of ErrMappingConflict or ErrBaseChanged, which would keep the guest from exiting.
func (m *Mount) PrepareKill() {
	m.connection.send(&jobfspb.Request{Mount: m.id, Operation: &jobfspb.Request_PrepareKill{PrepareKill: true}}, nil, nil)
}

// AbandonWritebacks follows the cancellation of a capture. If ErrMappingConflict has failed the job, it ends
// the writebacks for which the capture would wait forever.
func (m *Mount) AbandonWritebacks() {
	m.connection.send(&jobfspb.Request{Mount: m.id, Operation: &jobfspb.Request_AbandonWritebacks{AbandonWritebacks: true}}, nil, nil)
}

// GetFailureChannel returns a channel that is closed once the server, the volume or the connection has
// failed. Requests then block until Disconnect.
func (m *Mount) GetFailureChannel() <-chan struct{} { return m.connection.ctx.Done() }

// Disconnect makes pending and later requests fail without reaching the server. The rank's locks and
// unlinked files stay for its next mount. A process that waits for a request cannot be killed, so
// call Disconnect before killing a VM whose server may be unreachable.
func (m *Mount) Disconnect() { m.detach(true) }

// Unmount removes the mount. Unless it was disconnected, this releases its locks and unlinked files.
func (m *Mount) Unmount() error {
	m.detach(false)
	m.unmountOnce.Do(func() {
		m.client.unregisterMount(m)
		if m.device != nil {
			m.unmountErr = fusedev.Unmount(m.config.Path)
		}
	})
	return m.unmountErr
}

func (m *Mount) detach(keepState bool) {
	m.detachOnce.Do(func() {
		m.cancel(wire.ErrClosed)
		if m.device != nil {
			_ = m.device.Close() // Closing /dev/fuse has no failure that leaves the connection alive.
		}
		m.closeDirectFiles()
		m.connection.setMount(m.id, nil)
		m.connection.send(&jobfspb.Request{Mount: m.id, Operation: &jobfspb.Request_Detach{Detach: &jobfspb.Detach{KeepState: keepState}}}, nil, nil)
		m.client.releaseConnection()
	})
}

// handleRequest answers a request from the caches, or forwards it and returns before the response.
// It blocks only to apply back pressure.
func (m *Mount) handleRequest(request fusedev.Request, message []byte) {
	if m.connection.queue.WaitForCapacity(m.ctx) != nil {
		return
	}
	switch request.Opcode {
	case fusedev.OpLookup:
		m.lookUpName(request, message)
	case fusedev.OpGetattr:
		m.getAttributes(request, message)
	case fusedev.OpLseek:
		m.seekDataOrHole(request, message)
	case fusedev.OpReadlink:
		m.fetchAttributes(request, request.NodeId, func(attributes *jobfspb.Attributes) { request.ReplyBytes(attributes.GetSymlinkTarget()) })
	case fusedev.OpAccess:
		m.checkAccess(request, message)
	case fusedev.OpSetattr:
		m.setAttributes(request, message)
	case fusedev.OpMknod, fusedev.OpMkdir, fusedev.OpSymlink:
		m.createNode(request, message)
	case fusedev.OpLink:
		m.createHardLink(request, message)
	case fusedev.OpUnlink, fusedev.OpRmdir:
		m.removeEntry(request, message)
	case fusedev.OpRename, fusedev.OpRename2:
		m.renameEntry(request, message)
	case fusedev.OpReaddir:
		m.readDirectory(request, message)
	case fusedev.OpStatfs:
		m.getUsage(request)
	case fusedev.OpCreate:
		m.createFile(request, message)
	case fusedev.OpOpen, fusedev.OpOpendir:
		m.openInode(request, message)
	case fusedev.OpRelease, fusedev.OpReleasedir:
		m.releaseHandle(request, message)
	case fusedev.OpRead:
		m.readFile(request, message)
	case fusedev.OpWrite:
		m.writeFile(request, message)
	case fusedev.OpFallocate:
		m.allocateFile(request, message)
	case fusedev.OpFsync:
		m.syncFile(request)
	case fusedev.OpFlush:
		m.flushFile(request, message)
	case fusedev.OpGetlk:
		m.getLock(request, message)
	case fusedev.OpSetlk, fusedev.OpSetlkw:
		m.setLock(request, message)
	case fusedev.OpInterrupt:
		m.interruptLockWait(message)
	default:
		request.ReplyStatus(unix.ENOSYS)
	}
}

// newRequest returns a request to the server for the inode of a kernel request.
func (m *Mount) newRequest(request fusedev.Request) *jobfspb.Request {
	return &jobfspb.Request{Mount: m.id, Inode: request.NodeId}
}

// forwardRequest sends remote to the server. It answers request with an error, or else calls
// onSuccess to answer it. A nil onSuccess answers with no data.
func (m *Mount) forwardRequest(request fusedev.Request, remote *jobfspb.Request, onSuccess func(*jobfspb.Response)) {
	m.connection.send(remote, nil, func(response *jobfspb.Response, _ []byte) {
		if response.Errno != 0 || onSuccess == nil {
			request.ReplyStatus(unix.Errno(response.Errno))
			return
		}
		onSuccess(response)
	})
}
