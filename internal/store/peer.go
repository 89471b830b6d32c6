package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/store/storepb"
)

// peer is the client for one lineage in another store. It implements source.
type peer struct {
	lineage *lineage
	address string
}

func (p peer) newRequest() *storepb.Request {
	return &storepb.Request{ProtocolVersion: protocolVersion, JobId: p.lineage.job.id, LineageId: p.lineage.id}
}

// call sends a request, and reads the response's payload into a prefix of buffer, which it returns.
func (p peer) call(ctx context.Context, request *storepb.Request, payload, buffer []byte, timeout time.Duration) (received []byte, err error) {
	var response storepb.Response
	err = p.lineage.store.pool.runExchange(ctx, p.address, timeout, func(c *connection) error {
		if err := c.send(request, payload); err != nil {
			return err
		}
		received, err = receiveFrame(c.reader, &response, buffer)
		return err
	})
	if err != nil {
		return nil, err
	}
	return received, p.decodeError(&response)
}

func (p peer) readBlocks(ctx context.Context, blocks []block, data []byte, timeout time.Duration, isPaced bool) error {
	request := p.newRequest()
	request.Operation = &storepb.Request_Get{Get: &storepb.Get{Blocks: encodeBlocks(blocks), IsPaced: isPaced}}
	received, err := p.call(ctx, request, nil, data, timeout)
	clear(data[len(received):])
	return err
}

func (p peer) putRuns(ctx context.Context, runs []pageRun, data []byte, streamStartPage *uint64, timeout time.Duration) error {
	if err := p.lineage.store.pacer.waitToSend(ctx, data); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnavailable, p.address, err)
	}
	put := &storepb.Put{Checksum: xxh3.Hash(data), StreamStartPage: streamStartPage}
	for _, run := range runs {
		put.Runs = append(put.Runs, &storepb.PageRun{SegmentId: run.segmentID, FirstPage: run.page, PageCount: run.pageCount})
	}
	request := p.newRequest()
	request.Operation = &storepb.Request_Put{Put: put}
	_, err := p.call(ctx, request, data, nil, timeout)
	if err == nil {
		p.lineage.job.transferredBytes.Add(uint64(len(data)))
	}
	return err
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
		sentinel = ErrUnavailable
	}
	return fmt.Errorf("%w: %s: %s", sentinel, p.address, response.GetErrorMessage())
}
