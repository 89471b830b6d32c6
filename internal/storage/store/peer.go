package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

// peer is the client for one lineage in another store. It implements source.
type peer struct {
	lineage *lineage
	address string
}

func (p peer) newRequest(class pacing.Class) *storepb.Request {
	return &storepb.Request{
		ProtocolVersion: protocolVersion, JobId: p.lineage.job.id, LineageId: p.lineage.id,
		TransferClass: uint32(class), ReplyAddress: p.lineage.store.config.Address,
	}
}

// call sends a request with send, and reads the response's payload into a prefix of buffer, which it returns.
func (p peer) call(ctx context.Context, send func(*connection) error, buffer []byte, timeout time.Duration) (received []byte, err error) {
	return p.exchange(ctx, send, &storepb.Response{}, buffer, timeout)
}

// exchange is call for a caller that needs the response.
func (p peer) exchange(ctx context.Context, send func(*connection) error, response *storepb.Response, buffer []byte, timeout time.Duration) (received []byte, err error) {
	err = p.lineage.store.pool.runExchange(ctx, p.address, timeout, func(c *connection) error {
		if err := send(c); err != nil {
			return err
		}
		for {
			if received, err = receiveFrame(c.reader, response, buffer); err != nil || !response.GetIsPending() {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return received, p.decodeError(response)
}

// read is call for a request without a payload.
func (p peer) read(ctx context.Context, request *storepb.Request, buffer []byte, timeout time.Duration) (received []byte, err error) {
	received, err = p.call(ctx, func(c *connection) error { return c.send(request, nil) }, buffer, timeout)
	if decodeClass(request) == pacing.Urgent {
		p.lineage.store.config.Pacer.RecordUrgentFrame(len(received))
	}
	return received, err
}

func (p peer) readBlocks(ctx context.Context, blocks []block, data []byte, timeout time.Duration) error {
	request := p.newRequest(p.lineage.store.getTransfer(ctx, pacing.Urgent).GetClass())
	request.Operation = &storepb.Request_Get{Get: &storepb.Get{Blocks: encodeBlocks(blocks)}}
	received, err := p.read(ctx, request, data, timeout)
	clear(data[len(received):])
	return err
}

// putRuns completes and sends put. It takes a connection only once it may send, so a paced transfer uses few.
// Unless timeout is 0, it fails if the peer is silent for that long.
func (p peer) putRuns(ctx context.Context, transfer *pacing.Transfer, runs []pageRun, data []byte, put *storepb.Put, timeout time.Duration) error {
	put.Checksum = xxh3.Hash(data)
	for _, run := range runs {
		put.Runs = append(put.Runs, &storepb.PageRun{SegmentId: run.segmentID, FirstPage: run.page, PageCount: run.pageCount})
	}
	request := p.newRequest(transfer.GetClass())
	request.Operation = &storepb.Request_Put{Put: put}
	pacer, payload := p.lineage.store.config.Pacer, data
	if transfer.GetClass() == pacing.Save && pacer.IsBacklogged() {
		buffer := getBatchBuffer()
		defer batchBuffers.Put(buffer)
		if coded := p.lineage.coder.encode(buffer, data); coded != nil {
			payload, put.IsCoded = coded, true
			transfer.AddExpectedBytes(int64(len(coded) - len(data)))
		}
	}
	frame, err := pacer.Admit(ctx, transfer, p.address, len(payload))
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnavailable, p.address, err)
	}
	defer frame.End()
	if timeout > 0 {
		var stopWatching func()
		ctx, stopWatching = p.watchAnswers(ctx, timeout)
		defer stopWatching()
		timeout = serverTimeout
	}
	_, err = p.call(ctx, func(c *connection) error { return c.sendPaced(ctx, request, payload, frame) }, nil, timeout)
	if err == nil {
		p.lineage.recordTransfer(uint64(len(data)))
		if counter := getSentCounter(ctx); counter != nil {
			counter.Add(uint64(len(data)))
		}
	}
	return err
}

type sentCounterKey struct{}

// WithSentCounter returns a context for Image.Replicate or WriterOptions.StreamContext, which then add the bytes
// that the other store has acknowledged to counter.
func WithSentCounter(ctx context.Context, counter *atomic.Uint64) context.Context {
	return context.WithValue(ctx, sentCounterKey{}, counter)
}

// getSentCounter returns nil if ctx has none.
func getSentCounter(ctx context.Context) *atomic.Uint64 {
	counter, _ := ctx.Value(sentCounterKey{}).(*atomic.Uint64)
	return counter
}

// watchAnswers returns a context that ends when the peer has been silent for timeout on all connections. On a
// full link, a single one can wait for longer.
func (p peer) watchAnswers(ctx context.Context, timeout time.Duration) (watched context.Context, stop func()) {
	watched, cancel := context.WithCancelCause(ctx)
	go func() {
		if p.lineage.store.pool.waitForSilence(watched, p.address, timeout) {
			cancel(fmt.Errorf("no answer for %v: %w", timeout, os.ErrDeadlineExceeded))
		}
	}()
	return watched, func() { cancel(nil) }
}

func decodeClass(request *storepb.Request) pacing.Class {
	return min(cmp.Or(pacing.Class(request.GetTransferClass()), pacing.Urgent), pacing.Urgent)
}

// statusErrors lists the errors that keep their identity across a connection.
var statusErrors = map[storepb.Status]error{
	storepb.Status_STATUS_STALE:     ErrStale,
	storepb.Status_STATUS_DISK_FULL: ErrDiskFull,
}

func encodeError(err error) *storepb.Response {
	if err == nil {
		return &storepb.Response{Status: storepb.Status_STATUS_OK}
	}
	response := &storepb.Response{Status: storepb.Status_STATUS_FAILED, ErrorMessage: strings.ToValidUTF8(fmt.Sprintf("%.2000s", err), "?")}
	for status, sentinel := range statusErrors {
		if errors.Is(err, sentinel) {
			response.Status = status
		}
	}
	return response
}

func (p peer) decodeError(response *storepb.Response) error {
	if response.GetStatus() == storepb.Status_STATUS_OK {
		return nil
	}
	sentinel := statusErrors[response.GetStatus()]
	if sentinel == nil {
		sentinel = ErrRemoteFailure
	}
	return fmt.Errorf("%w: %s: %s", sentinel, p.address, response.GetErrorMessage())
}
