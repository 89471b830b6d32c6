package jobfs

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

const (
	// maxSessionReadCount bounds the read buffers of one connection that are not yet in its send queue.
	maxSessionReadCount = 8
)

// errDeferred means that an operation has changed nothing and will be executed again or answered later.
var errDeferred = errors.New("operation deferred")

// session is the server's end of one client's connection.
type session struct {
	ctx       context.Context
	cancel    context.CancelFunc
	queue     *wire.SendQueue
	readSlots *semaphore.Weighted

	// Server.mu guards the remaining fields.
	number uint64
	// volumeAddress is where other clients reach the client's volume.
	volumeAddress  string
	mounts         map[uint64]*attachment
	leasedInodes   map[*Inode]struct{}
	lastReceivedID uint64
}

// call is a request that has not been answered yet.
type call struct {
	session *session
	request *jobfspb.Request
	payload *wire.Buffer
	// hasProbed is set once the call has sent probes.
	hasProbed bool
	// hasCollectedChanges is set once the call has asked writable mappings for their changes, and hasOtherWriter if there were any.
	hasCollectedChanges, hasOtherWriter bool
	// isFirstLock is set once the call has locked a file that had no lock.
	isFirstLock bool
	// lock is the progress of a lock request in a directory that other jobs share.
	lock sharedLockProgress
	// commandCount is the number of mount commands that the call waits for.
	commandCount int
	// isApplied is set once the call has its result. It is not executed again.
	isApplied bool
	// base has what the call has learned from live bases.
	base baseResults

	// Each execution sets the remaining fields again.
	mount    *attachment
	node     *Inode
	response *jobfspb.Response
}

// ServeConn serves one Client until the connection ends, and closes conn.
func (s *Server) ServeConn(conn net.Conn) {
	session := &session{
		queue:        wire.NewSendQueue(),
		readSlots:    semaphore.NewWeighted(maxSessionReadCount),
		mounts:       map[uint64]*attachment{},
		leasedInodes: map[*Inode]struct{}{},
	}
	session.ctx, session.cancel = context.WithCancel(s.ctx)
	s.mu.Lock()
	s.lastSessionNumber++
	s.sessions[session], session.number = struct{}{}, s.lastSessionNumber
	s.mu.Unlock()

	var workers sync.WaitGroup
	workers.Go(func() {
		<-session.ctx.Done()
		session.queue.Close()
		_ = conn.Close()
	})
	workers.Go(func() {
		_ = session.queue.Run(conn) // The reader reports the closed connection.
		session.cancel()
	})
	err := s.receiveRequests(session, conn)
	session.cancel()
	s.endSession(session, err)
	workers.Wait()
}

func (s *Server) receiveRequests(session *session, conn net.Conn) error {
	reader := wire.NewReader(conn)
	for {
		request := &jobfspb.Request{}
		payload, err := reader.ReadFrame(request)
		if err != nil || request.GetDisconnect() {
			return err
		}
		if payload != nil {
			s.storage.waitForCapacity()
		}
		s.mu.Lock()
		session.lastReceivedID = request.Id
		s.executeLocked(&call{session: session, request: request, payload: payload})
		s.mu.Unlock()
	}
}

// endSession releases a session's leases, unless a guest may still rely on them.
func (s *Server) endSession(session *session, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, session)
	for id, mount := range session.mounts {
		if !mount.isRestoring {
			s.failLocked(fmt.Errorf("connection to the host of rank %d ended: %w", mount.rank, errors.Join(wire.ErrDisconnected, cause)))
			return
		}
		s.detachMount(session, id, true)
	}
	for node := range session.leasedInodes {
		s.endLease(session, node)
	}
}

// executeLocked runs a call and answers it, unless it is deferred.
func (s *Server) executeLocked(c *call) {
	c.response = &jobfspb.Response{Id: c.request.Id}
	if s.failure == nil {
		s.completeLocked(c, s.dispatchCall(c), nil)
		return
	}
	// Only the agent's own requests learn of the failure. A guest's request stays unanswered.
	if c.request.GetAttach() != nil || c.request.GetActivate() || c.request.GetFlush() {
		c.response.Failure = s.failure.Error()
		c.session.queue.Push(c.response, nil)
	}
}

func (s *Server) completeLocked(c *call, err error, data *wire.Buffer) {
	var errno wire.GuestError
	switch {
	case errors.Is(err, errDeferred):
		return
	case err != nil && !errors.As(err, &errno):
		s.failLocked(err)
		return
	}
	c.payload.Release()
	c.response.Errno, c.response.LastReceivedId = uint32(errno), c.session.lastReceivedID
	if c.isApplied = true; c.commandCount == 0 {
		c.sendResponse(data)
	}
}

func (c *call) sendResponse(data *wire.Buffer) {
	if !c.request.OneWay {
		c.session.queue.Push(c.response, data)
	}
}

// resumeCalls executes the deferred calls in *waiters again, in order.
func (s *Server) resumeCalls(waiters *[]*call) {
	calls := *waiters
	*waiters = nil
	for _, c := range calls {
		s.executeLocked(c)
	}
}

// dispatchCall runs the operations on sessions and mounts.
func (s *Server) dispatchCall(c *call) error {
	c.mount, c.node = c.session.mounts[c.request.Mount], s.tree.Inodes[c.request.Inode]
	switch operation := c.request.Operation.(type) {
	case *jobfspb.Request_Attach:
		return s.attachMount(c, operation.Attach)
	case *jobfspb.Request_AcknowledgeRecall:
		if c.request.Inode == wire.NamespaceInode {
			c.node = &s.namespace
		}
		if c.node != nil {
			s.endLease(c.session, c.node)
		}
		return nil
	case *jobfspb.Request_Announce:
		s.recordAnnouncement(c.session, operation.Announce)
		return nil
	case *jobfspb.Request_RecordWrites:
		return s.recordWrites(c, operation.RecordWrites)
	}
	if c.mount == nil {
		return wire.GuestError(unix.ENOTCONN)
	}
	switch operation := c.request.Operation.(type) {
	case *jobfspb.Request_Detach:
		s.detachMount(c.session, c.request.Mount, operation.Detach.KeepState)
	case *jobfspb.Request_Activate:
		c.mount.isRestoring = false
		announceMissedRenames(c)
		s.dropUnclaimedState(c.mount)
		invalidateOutdatedMappings(c)
		c.response.LockedInodes = s.listLockedInodes(c.mount.rank)
	case *jobfspb.Request_Flush:
		if !c.mount.isRestoring {
			s.dropUnclaimedState(c.mount)
		}
	case *jobfspb.Request_PrepareKill, *jobfspb.Request_AbandonWritebacks:
		if c.request.GetPrepareKill() || s.conflict != nil {
			c.mount.isBeingKilled = true
			s.resumeCalls(&s.conflictingCalls)
		}
	case *jobfspb.Request_AcknowledgeCommand:
		s.finishCommand(c.mount, operation.AcknowledgeCommand)
	case *jobfspb.Request_GetUsage:
		go s.serveUsage(c)
		return errDeferred
	default:
		err := s.dispatchWithLostDirectories(c)
		if !errors.Is(err, ErrBaseChanged) {
			return err
		} else if c.base.pendingCount > 0 {
			return errDeferred // A call is executed again once, so it waits for one kind of event at a time.
		}
		return s.rejectCall(c, err, wire.GuestError(unix.EIO))
	}
	return nil
}

func (s *Server) dispatchInodeCall(c *call) error {
	switch operation := c.request.Operation.(type) {
	case *jobfspb.Request_Lookup:
		return s.lookUpName(c, operation.Lookup)
	case *jobfspb.Request_Create:
		return s.createEntry(c, operation.Create)
	case *jobfspb.Request_CreateLink:
		return s.createHardLink(c, operation.CreateLink)
	case *jobfspb.Request_Remove:
		return s.removeEntry(c, operation.Remove)
	case *jobfspb.Request_Rename:
		return s.renameEntry(c, operation.Rename)
	}
	if c.node == nil {
		// The inode was deleted after the kernel looked it up. ESTALE makes it resolve the path again.
		return wire.GuestError(unix.ESTALE)
	}
	if changesContents(c.request) {
		if err := s.prepareContentChange(c, c.node); err != nil {
			return err
		}
	}
	switch operation := c.request.Operation.(type) {
	case *jobfspb.Request_GetAttributes:
		if err := s.updateBaseAttributes(c, c.node); err != nil {
			return err
		}
		return s.describeInode(c, c.node)
	case *jobfspb.Request_SetAttributes:
		return s.setAttributes(c, operation.SetAttributes)
	case *jobfspb.Request_Open:
		return s.openInode(c, c.node, operation.Open)
	case *jobfspb.Request_Release:
		s.releaseHandle(c, operation.Release)
	case *jobfspb.Request_CloseDescriptor:
		s.recordDescriptorClose(c.node)
	case *jobfspb.Request_SyncFile:
		if err := prepareRead(c, c.node); err != nil {
			return err
		}
		s.recordSync(c.node)
	case *jobfspb.Request_Read:
		go s.serveRead(c, operation.Read)
		return errDeferred
	case *jobfspb.Request_Write:
		return s.writeFile(c, operation.Write)
	case *jobfspb.Request_LeaseRanges:
		return s.leaseRanges(c, operation.LeaseRanges)
	case *jobfspb.Request_Allocate:
		return s.allocateFile(c, operation.Allocate)
	case *jobfspb.Request_ReadDirectory:
		return s.readDirectory(c, operation.ReadDirectory)
	case *jobfspb.Request_GetPath:
		c.response.Path = c.node.listPathComponents()
	case *jobfspb.Request_SetLock:
		s.tree.hasBaseLocks = s.tree.hasBaseLocks || c.node.getParent().Base != nil && operation.SetLock.GetLock().GetType() == jobfspb.Lock_TYPE_EXCLUSIVE
		return s.setLock(c, operation.SetLock)
	case *jobfspb.Request_GetLock:
		return s.getLock(c, operation.GetLock)
	case *jobfspb.Request_ReleaseProcessLocks:
		s.releaseProcessLocks(c, operation.ReleaseProcessLocks)
	case *jobfspb.Request_CancelLockWait:
		s.cancelLockWait(c, operation.CancelLockWait)
	case *jobfspb.Request_OpenPipe:
		s.recordPipeOpen(c.node, c.mount.rank, operation.OpenPipe)
	case *jobfspb.Request_LockAppends:
		return lockAppends(c)
	case *jobfspb.Request_UnlockAppends:
		s.unlockAppends(c.mount, c.node)
	case *jobfspb.Request_RegisterMapping:
		return s.registerMapping(c, operation.RegisterMapping)
	default:
		return fmt.Errorf("request %d of rank %d has an unknown operation", c.request.Id, c.mount.rank)
	}
	return nil
}
