package rank

import (
	"context"
	"errors"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
)

const pipeBufferSize = 64 << 10

var pipeBuffers = sync.Pool{New: func() any { return new([pipeBufferSize]byte) }}

// openPipe returns a pipe's two ends. The agent's end is non-blocking, and the guest's is blocking.
func openPipe(guestReads bool) (agentEnd, guestEnd *os.File, err error) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC); err != nil {
		return nil, nil, os.NewSyscallError("pipe2", err)
	}
	agent, guest := descriptors[0], descriptors[1]
	if guestReads {
		agent, guest = guest, agent
	}
	if err := unix.SetNonblock(agent, true); err != nil {
		return nil, nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(agent), unix.Close(guest))
	}
	return os.NewFile(uintptr(agent), "agent pipe"), os.NewFile(uintptr(guest), "guest pipe"), nil
}

// outputPipe forwards a guest's standard output or error to the job's log.
type outputPipe struct {
	pipe   *os.File
	shared *sharedClient
	rank   uint32
	stream gangpb.LogStream

	// lock is held from reading bytes until the log has them. It guards offset and ended.
	lock   *semaphore.Weighted
	offset uint64
	ended  bool
}

// forward sends output as it arrives, until the stream or ctx ends.
func (p *outputPipe) forward(ctx context.Context) {
	raw, err := p.pipe.SyscallConn()
	if err != nil {
		return
	}
	// Read calls the function again whenever the pipe becomes readable, and fails once it is closed.
	_ = raw.Read(func(uintptr) bool {
		if p.lock.Acquire(ctx, 1) != nil {
			return true
		}
		defer p.lock.Release(1)
		return p.sendAvailable(ctx) != nil || p.ended
	})
}

// flush returns once the log has every byte that the guest has written, with their count. The guest
// is frozen or dead. A send in progress belongs to rankCtx: interrupting it would lose its bytes.
func (p *outputPipe) flush(ctx, rankCtx context.Context) (uint64, error) {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	var offset uint64
	done := make(chan error, 1)
	go func() {
		defer p.lock.Release(1)
		err := p.sendAvailable(rankCtx)
		offset = p.offset
		done <- err
	}()
	select {
	case err := <-done:
		return offset, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// appendText continues a stream that has ended.
func (p *outputPipe) appendText(ctx context.Context, text string) error {
	if err := p.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.lock.Release(1)
	output := &gangpb.LogRecord{Rank: p.rank, Stream: p.stream, Offset: p.offset, Data: []byte(text)}
	p.offset += uint64(len(text))
	return p.shared.appendLog(ctx, output, true)
}

// sendAvailable empties the pipe. It requires p.lock.
func (p *outputPipe) sendAvailable(ctx context.Context) error {
	buffer := pipeBuffers.Get().(*[pipeBufferSize]byte)
	defer pipeBuffers.Put(buffer)
	for !p.ended {
		var length int
		err := controlFile(p.pipe, func(descriptor int) (err error) {
			length, err = unix.Read(descriptor, buffer[:])
			return err
		})
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		if err != nil {
			return err
		}
		output := &gangpb.LogRecord{Rank: p.rank, Stream: p.stream, Offset: p.offset, Data: buffer[:length]}
		if err := p.shared.appendLog(ctx, output, length == 0); err != nil {
			return err
		}
		p.offset += uint64(length)
		p.ended = length == 0
	}
	return nil
}

// controlFile runs action on file's descriptor, without making it blocking as File.Fd would.
func controlFile(file *os.File, action func(descriptor int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var actionErr error
	if err := raw.Control(func(descriptor uintptr) { actionErr = action(int(descriptor)) }); err != nil {
		return err
	}
	return actionErr
}
