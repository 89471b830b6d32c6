package rank

import (
	"context"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// inputPipe feeds a guest's standard input from the job's log.
type inputPipe struct {
	pipe *os.File
	// guestEnd stays open here, to count the unread bytes after pipe is closed.
	guestEnd *os.File
	shared   *sharedClient

	// mu is held during each write, and guards writtenSize and hasEnded.
	mu          sync.Mutex
	writtenSize uint64
	hasEnded    bool
}

// refill writes as much of the next input as fits, or closes the pipe at its end. It waits for one or
// the other. A restored guest that saw the old pipe readable must not get EAGAIN from the new one.
func (p *inputPipe) refill(ctx context.Context) error {
	data, err := p.shared.readStdin(ctx, p.writtenSize, nil)
	if err != nil {
		return err
	}
	if len(data) == 0 {
		return p.end()
	}
	return controlFile(p.pipe, func(descriptor int) error {
		if _, err := p.writeAvailable(descriptor, data); !errors.Is(err, unix.EAGAIN) {
			return err
		}
		return nil
	})
}

// feed writes standard input as it arrives, and closes the pipe at its end. It passes onNoClient to readStdin.
func (p *inputPipe) feed(ctx context.Context, onNoClient func()) error {
	raw, err := p.pipe.SyscallConn()
	if err != nil {
		return err
	}
	for !p.hasEnded {
		data, err := p.shared.readStdin(ctx, p.writtenSize, onNoClient)
		if err != nil {
			return err
		}
		if len(data) == 0 {
			return p.end()
		}
		var writeErr error
		err = raw.Write(func(descriptor uintptr) bool {
			data, writeErr = p.writeAvailable(int(descriptor), data)
			return !errors.Is(writeErr, unix.EAGAIN)
		})
		if err := errors.Join(err, writeErr); err != nil {
			return err
		}
	}
	return nil
}

// end lets the guest read the end of the input after the bytes in the pipe.
func (p *inputPipe) end() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasEnded = true
	return p.pipe.Close()
}

// writeAvailable writes data until the pipe is full, and returns the rest.
func (p *inputPipe) writeAvailable(descriptor int, data []byte) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(data) > 0 {
		length, err := unix.Write(descriptor, data)
		if err != nil {
			return data, err
		}
		p.writtenSize += uint64(length)
		data = data[length:]
	}
	return nil, nil
}

// capture returns the number of bytes that the frozen guest has read, and whether a read would return at once.
func (p *inputPipe) capture() (consumedSize uint64, isReadable bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var unreadSize int
	err = controlFile(p.guestEnd, func(descriptor int) (err error) {
		unreadSize, err = unix.IoctlGetInt(descriptor, unix.TIOCINQ)
		return err
	})
	return p.writtenSize - uint64(unreadSize), unreadSize > 0 || p.hasEnded, err
}
