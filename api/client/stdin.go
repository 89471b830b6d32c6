package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	// MaxStdinBytes limits a job's standard input, all of which is kept and checkpointed.
	MaxStdinBytes   = transfer.MaxStdinBytes
	stdinChunkBytes = 256 << 10
)

// ForwardStdin supplies input as the standard input of rank 0 of a job whose spec has
// ForwardStdin, and returns when the job has ended. It keeps a copy in a temporary file, from
// which it resends what a restart lost. One read of input may still be pending when it returns.
func (c *Client) ForwardStdin(ctx context.Context, idOrName string, input io.Reader) error {
	file, err := os.CreateTemp("", "gang-stdin-")
	if err != nil {
		return fmt.Errorf("buffer standard input: %w", err)
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return fmt.Errorf("buffer standard input: %w", err)
	}
	spool := &stdinSpool{input: input, file: file}
	_, err = c.followIncarnations(ctx, idOrName, func(ctx context.Context, job *gangpb.Job) error {
		return c.sendStdin(ctx, job, spool)
	}, nil)
	return err
}

// IsStdinComplete reports whether a running job has the end of its standard input, and so needs no client.
func (c *Client) IsStdinComplete(ctx context.Context, job *gangpb.Job) (bool, error) {
	if !job.GetSpec().GetForwardStdin() {
		return true, nil
	}
	agent, err := c.connectToAgent(getLiveAddress(job))
	if err != nil {
		return false, err
	}
	response, err := agent.WriteStdin(ctx, &gangpb.WriteStdinRequest{JobId: job.GetId()})
	return response.GetEndOfFile(), err
}

// sendStdin returns when the job's current incarnation has the whole input.
func (c *Client) sendStdin(ctx context.Context, job *gangpb.Job, spool *stdinSpool) error {
	agent, err := c.connectToAgent(getLiveAddress(job))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var holder sync.WaitGroup
	defer holder.Wait()
	defer cancel()
	holder.Go(func() {
		for retry := (backoff{}); ctx.Err() == nil; _ = retry.wait(ctx) {
			_, _ = agent.HoldStdin(ctx, &gangpb.HoldStdinRequest{JobId: job.GetId()}) // It returns only after a fault.
		}
	})
	// The first request is empty, and asks how much the incarnation has.
	request := &gangpb.WriteStdinRequest{JobId: job.GetId()}
	for retry := (backoff{}); ; {
		response, err := agent.WriteStdin(ctx, request)
		switch status.Code(err) {
		case codes.OK:
		case codes.PermissionDenied, codes.ResourceExhausted, codes.InvalidArgument:
			return fmt.Errorf("send standard input: %w", err)
		default:
			if err := retry.wait(ctx); err != nil {
				return err
			}
			continue
		}
		if response.GetEndOfFile() {
			return nil
		}
		data, err := spool.readAt(ctx, int64(response.GetSize()))
		if err != nil {
			return err
		}
		request = &gangpb.WriteStdinRequest{JobId: job.GetId(), Offset: response.GetSize(), Data: data, EndOfFile: len(data) == 0}
	}
}

// stdinSpool reads its input on demand and keeps all of it. It is not safe for concurrent use.
type stdinSpool struct {
	input     io.Reader
	file      *os.File
	size      int64
	endOfFile bool
	// pendingRead delivers the read in progress, which outlives a canceled readAt. It is nil if there is none.
	pendingRead chan readResult
}

type readResult struct {
	data []byte
	err  error
}

// readAt waits for data at offset. An empty result is the end of the input.
func (s *stdinSpool) readAt(ctx context.Context, offset int64) ([]byte, error) {
	for offset >= s.size {
		if s.endOfFile {
			return nil, nil
		}
		if err := s.readMore(ctx); err != nil {
			return nil, fmt.Errorf("read standard input: %w", err)
		}
	}
	data := make([]byte, min(s.size-offset, stdinChunkBytes))
	_, err := s.file.ReadAt(data, offset)
	return data, err
}

func (s *stdinSpool) readMore(ctx context.Context) error {
	if s.pendingRead == nil {
		s.pendingRead = make(chan readResult, 1)
		go func(results chan<- readResult) {
			buffer := make([]byte, stdinChunkBytes)
			byteCount, err := s.input.Read(buffer)
			results <- readResult{buffer[:byteCount], err}
		}(s.pendingRead)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-s.pendingRead:
		s.pendingRead = nil
		if s.size+int64(len(result.data)) > MaxStdinBytes {
			return fmt.Errorf("it exceeds the limit of %d bytes; pass large data as a file in the input directory", MaxStdinBytes)
		}
		if _, err := s.file.Write(result.data); err != nil {
			return err
		}
		s.size += int64(len(result.data))
		if s.endOfFile = errors.Is(result.err, io.EOF); s.endOfFile {
			return nil
		}
		return result.err
	}
}
