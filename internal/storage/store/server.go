package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

const (
	// serverTimeout exceeds idleConnectionTimeout, so the client closes an idle connection first.
	serverTimeout    = 2 * idleConnectionTimeout
	acceptRetryDelay = 50 * time.Millisecond
)

// Serve answers other stores on listener, whose connections must already be authenticated. It
// returns nil once the store or the listener is closed.
func (s *Store) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			if !s.startGoroutine(func() { s.serveConnection(newConnection(conn)) }) {
				conn.Close()
			}
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
			time.Sleep(acceptRetryDelay)
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			return fmt.Errorf("accept store connection: %w", err)
		}
	}
}

func (s *Store) serveConnection(c *connection) {
	defer c.close()
	defer context.AfterFunc(s.ctx, c.close)()
	for {
		c.timeout = serverTimeout
		// An idle connection holds no batch buffer.
		if _, err := c.reader.Peek(1); err != nil {
			return
		}
		if err := s.serveRequest(c); err != nil {
			s.logger.Debug("closing a store connection", "peer", c.conn.RemoteAddr(), "error", err)
			return
		}
	}
}

// serveRequest returns an error only if the connection is no longer usable.
func (s *Store) serveRequest(c *connection) error {
	buffer := getBatchBuffer()
	defer batchBuffers.Put(buffer)
	stopKeepalives := c.startKeepalives()
	defer func() { stopKeepalives() }()
	var request storepb.Request
	payload, err := receiveFrame(c.reader, &request, buffer[:])
	if err != nil {
		return err
	}
	class := decodeClass(&request)
	if class == pacing.Urgent {
		s.config.Pacer.RecordUrgentFrame(len(payload))
	}
	disk, isWrite := s.WatchDisk(), request.GetPut() != nil || request.GetPin() != nil
	if isWrite && disk.Err() == nil {
		defer context.AfterFunc(disk, c.close)()
	}
	var responsePayload []byte
	var feedBatch []*storepb.Extent
	switch {
	case request.GetProtocolVersion() != protocolVersion:
		err = fmt.Errorf("protocol version %d, expected %d: %w", request.GetProtocolVersion(), protocolVersion, ErrInvalid)
	case isWrite && disk.Err() != nil:
		err = diskio.ErrAvoided
	case request.GetGet() != nil:
		stopKeepalives() // If the disk hangs, the client must try another source.
		responsePayload, err = s.selectReadServer(&request).serveGet(&request, buffer)
		stopKeepalives = c.startKeepalives()
	case request.GetGetOverlay() != nil:
		responsePayload, err = s.selectReadServer(&request).serveGetOverlay(&request, buffer)
	case request.GetListFeedBatch() != nil:
		feedBatch, err = s.selectReadServer(&request).serveListFeedBatch(&request)
	case request.GetPut() != nil:
		err = s.servePut(&request, buffer, payload)
	case request.GetPin() != nil:
		stopKeepalives()
		return s.servePin(c, &request)
	default:
		err = fmt.Errorf("unexpected operation %T: %w", request.GetOperation(), ErrInvalid)
	}
	response := encodeError(err)
	response.Extents = feedBatch
	frame, err := s.config.Pacer.Admit(s.ctx, s.defaultTransfers[class], request.GetReplyAddress(), len(responsePayload))
	if err != nil {
		return err
	}
	stopKeepalives()
	return c.sendPaced(s.ctx, response, responsePayload, frame)
}

func (s *Store) serveGet(request *storepb.Request, buffer *batchBuffer) ([]byte, error) {
	blocks, err := decodeBlocks(request.GetGet().GetBlocks())
	if err != nil {
		return nil, err
	}
	l := s.findLineage(request.GetJobId(), request.GetLineageId())
	if l == nil {
		return nil, nil
	}
	data := buffer[:len(blocks)*pageSize]
	missing, err := l.readLocal(s.ctx, blocks, data)
	if err != nil || len(missing) == len(blocks) {
		return nil, err
	}
	for _, index := range missing {
		clear(getPage(data, index))
	}
	return data, nil
}

// servePut may overwrite buffer, which holds data.
func (s *Store) servePut(request *storepb.Request, buffer *batchBuffer, data []byte) (err error) {
	put := request.GetPut()
	if put.GetIsCoded() {
		if data, err = decodeBatch(buffer, data); err != nil {
			return err
		}
	}
	runs, err := decodePut(put, data)
	if err != nil {
		return err
	}
	l, err := s.acquireLineage(request.GetJobId(), request.GetLineageId())
	if err != nil {
		return err
	}
	defer l.release()
	if put.StreamStartPage != nil {
		l.job.recordSaveRequest(decodeGeneration(put.GetStreamGeneration()))
		l.mu.Lock()
		l.streams[address{runs[0].segmentID, put.GetStreamStartPage()}] = streamLease{time.Now(), decodeGeneration(put.GetStreamGeneration())}
		l.streams.end(l.refusedRoot)
		l.mu.Unlock()
	}
	defer l.recordGarbageIfRefused(runs[0].address)
	return l.writeSegments(runs, data, put.StreamStartPage != nil && decodeClass(request) == pacing.Save)
}

// decodePut returns one or more runs whose total length is that of data.
func decodePut(put *storepb.Put, data []byte) ([]pageRun, error) {
	var runs []pageRun
	var pageCount uint64
	for _, encoded := range put.GetRuns() {
		run := pageRun{address{encoded.GetSegmentId(), encoded.GetFirstPage()}, encoded.GetPageCount()}
		if run.pageCount == 0 || run.pageCount > batchPageCount || run.page > maxSegmentPageCount-run.pageCount {
			return nil, fmt.Errorf("put of %d pages at page %d is out of range: %w", run.pageCount, run.page, ErrInvalid)
		}
		runs, pageCount = append(runs, run), pageCount+run.pageCount
	}
	if pageCount == 0 || pageCount*pageSize != uint64(len(data)) {
		return nil, fmt.Errorf("put of %d pages has a payload of %d bytes: %w", pageCount, len(data), ErrInvalid)
	}
	if checksum := xxh3.Hash(data); checksum != put.GetChecksum() {
		return nil, fmt.Errorf("put has checksum %x, expected %x: %w", checksum, put.GetChecksum(), ErrInvalid)
	}
	return runs, nil
}
