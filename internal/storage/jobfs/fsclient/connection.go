package fsclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// disconnectTimeout bounds sending the last requests of a connection.
const disconnectTimeout = 10 * time.Second

// responseHandler receives a response, and a payload that is valid during the call. It runs on the
// connection's reader goroutine and must not wait for the server. If the connection is lost, it is
// never called.
type responseHandler func(response *jobfspb.Response, payload []byte)

type pendingRequest struct {
	request *jobfspb.Request
	handler responseHandler
}

// connection is a client's end of a session, with the caches that the session's leases cover.
type connection struct {
	conn  net.Conn
	queue *wire.SendQueue
	// ctx ends, with the cause, when the connection is closed or lost.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	onFailure func(error)
	blocks    *blockCache
	volume    *fsvolume.Volume
	peers     *peerPool
	// volumeReadCount is the number of reads that wait for volumes.
	volumeReadCount atomic.Int64

	mu            sync.Mutex
	lastRequestID uint64
	pending       map[uint64]pendingRequest
	leases        leaseCache
	// localFiles, and unreportedFiles among them, are indexed by inode.
	localFiles, unreportedFiles map[uint64]*localFile
	mounts                      map[uint64]*Mount
	// pendingRemovalCount is the number of pending requests that may delete an inode.
	pendingRemovalCount int
	// pendingNameChangeCount also includes those that add a name.
	pendingNameChangeCount int
	// pendingLookupCounts has the number of pending lookups by directory. Each may find an arrival in a live base.
	pendingLookupCounts map[uint64]int
}

func startConnection(conn net.Conn, config Config, onFailure func(error)) *connection {
	c := &connection{
		conn:                conn,
		queue:               wire.NewSendQueue(),
		onFailure:           onFailure,
		blocks:              newBlockCache(config.Volume.Config.Disk, config.CacheDirectory),
		volume:              config.Volume,
		pending:             map[uint64]pendingRequest{},
		leases:              newLeaseCache(),
		localFiles:          map[uint64]*localFile{},
		unreportedFiles:     map[uint64]*localFile{},
		mounts:              map[uint64]*Mount{},
		pendingLookupCounts: map[uint64]int{},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.peers = &peerPool{ctx: c.ctx, dial: config.DialVolume, onSlowRead: config.OnSlowVolume, idleConns: map[string]chan *peerConn{}}
	stop := context.AfterFunc(c.volume.Context, func() { c.cancel(context.Cause(c.volume.Context)) })
	context.AfterFunc(c.ctx, func() { stop() })
	c.volume.SetAnnouncer(func(keys []*jobfspb.ObjectKey) { c.announceObjects(config.Address, keys) })
	go func() {
		if err := c.queue.Run(conn); err != nil {
			c.fail(err)
		}
	}()
	go func() {
		c.fail(c.receiveResponses())
		_ = conn.Close()
	}()
	return c
}

// close sends the queued requests in the background. The server then closes the connection.
func (c *connection) close() {
	c.cancel(wire.ErrClosed)
	c.send(&jobfspb.Request{Operation: &jobfspb.Request_Disconnect{Disconnect: true}}, nil, nil)
	c.queue.Close()
	c.blocks.close()
	if c.conn.SetDeadline(time.Now().Add(disconnectTimeout)) != nil {
		_ = c.conn.Close()
	}
}

func (c *connection) fail(cause error) {
	c.cancel(fmt.Errorf("%w: %w", wire.ErrDisconnected, cause))
	if err := context.Cause(c.ctx); errors.Is(err, wire.ErrDisconnected) {
		c.onFailure(err)
	}
}

// send queues request and takes ownership of payload. A nil handler makes the request one-way.
// requestID is 0 for a change of a file's contents, which may be queued later.
func (c *connection) send(request *jobfspb.Request, payload *wire.Buffer, handler responseHandler) (requestID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sendLocked(request, payload, handler)
}

func (c *connection) sendLocked(request *jobfspb.Request, payload *wire.Buffer, handler responseHandler) (requestID uint64) {
	queue := func() {
		c.reportWritesLocked()
		requestID = c.queueLocked(request, payload, handler)
	}
	if !mayChangeContents(request) {
		queue()
		return requestID
	}
	// An append in progress has chosen its offset, and must reach the server first.
	c.getLocalFileLocked(request.Inode).changeCount++
	c.runAfterWritesLocked(request.Inode, queue)
	return 0
}

func (c *connection) queueLocked(request *jobfspb.Request, payload *wire.Buffer, handler responseHandler) (requestID uint64) {
	c.lastRequestID++
	request.Id, request.OneWay = c.lastRequestID, handler == nil
	if handler != nil {
		c.pending[request.Id] = pendingRequest{request, handler}
		if mayDeleteInode(request) {
			c.pendingRemovalCount++
		}
		if ChangesNames(request) {
			c.pendingNameChangeCount++
		}
		c.countLookupLocked(request, 1)
	}
	// A recall's acknowledgement follows these, so no other client can observe that they are late.
	if request.OneWay && (request.GetOpen() != nil || request.GetRecordWrites() != nil || request.GetRelease() != 0 ||
		request.GetCreate() != nil || request.GetSetAttributes() != nil) {
		c.queue.PushDelayed(request)
	} else {
		c.queue.Push(request, payload)
	}
	return c.lastRequestID
}

func (c *connection) countLookupLocked(request *jobfspb.Request, difference int) {
	if request.GetLookup() == nil {
		return
	}
	if c.pendingLookupCounts[request.Inode] += difference; c.pendingLookupCounts[request.Inode] == 0 {
		delete(c.pendingLookupCounts, request.Inode)
	}
}

func mayDeleteInode(request *jobfspb.Request) bool {
	return request.GetRemove() != nil || request.GetRename() != nil
}

// call sends one of the agent's own requests and waits for the response.
func (c *connection) call(ctx context.Context, request *jobfspb.Request) (*jobfspb.Response, error) {
	responses := make(chan *jobfspb.Response, 1)
	c.send(request, nil, func(response *jobfspb.Response, _ []byte) { responses <- response })
	select {
	case response := <-responses:
		if response.Failure != "" {
			return nil, errors.New(response.Failure)
		}
		if response.Errno != 0 {
			return nil, wire.GuestError(response.Errno)
		}
		return response, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *connection) receiveResponses() error {
	reader := wire.NewReader(c.conn)
	for {
		response := &jobfspb.Response{}
		payload, err := reader.ReadFrame(response)
		if err != nil {
			return err
		}
		if handler := c.applyResponse(response); handler != nil {
			handler(response, payload.Bytes())
		}
		payload.Release()
	}
}

// applyResponse updates the leases in the server's order, and returns the request's handler, if any.
func (c *connection) applyResponse(response *jobfspb.Response) responseHandler {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The report gets a request ID, which shows that response does not reflect the writes.
	c.reportWritesLocked()
	if response.UnusedObject != nil {
		c.deleteUnusedObjectLocked(response.UnusedObject, response.LastReceivedId)
	}
	if recall := response.Recall; recall != nil {
		c.dropLeaseLocked(recall.Inode)
		if recall.NeedsAcknowledgement {
			c.runAfterWritesLocked(recall.Inode, func() {
				c.sendLocked(&jobfspb.Request{Inode: recall.Inode, Operation: &jobfspb.Request_AcknowledgeRecall{AcknowledgeRecall: true}}, nil, nil)
			})
		}
	}
	if mount := c.mounts[response.Command.GetMount()]; mount != nil {
		go mount.executeCommand(response.Command)
	}
	if response.Id == 0 && response.Failure != "" {
		c.cancel(errors.New(response.Failure)) // The server reports its failure itself.
	}
	pending, isPending := c.pending[response.Id]
	if isPending {
		delete(c.pending, response.Id)
		if mayDeleteInode(pending.request) {
			c.pendingRemovalCount--
		}
		if ChangesNames(pending.request) {
			c.pendingNameChangeCount--
		}
		c.countLookupLocked(pending.request, -1)
		if inode := pending.request.Inode; mayChangeContents(pending.request) {
			c.localFiles[inode].changeCount--
			c.trimLocalFileLocked(inode)
		}
		c.leases.storeResponse(pending.request, response)
		c.recordSoleObjectLocked(response.Inode)
	}
	return pending.handler
}

// setMount registers the receiver of probes for a mount ID, or removes it if mount is nil.
func (c *connection) setMount(id uint64, mount *Mount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mounts[id] = mount
	if mount == nil {
		delete(c.mounts, id)
	}
}
