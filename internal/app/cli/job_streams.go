package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	fullDiskRetryInterval = 250 * time.Millisecond
	// pipeCloseTimeout is how long the writer of a short standard input, such as echo, gets to finish.
	pipeCloseTimeout = 20 * time.Millisecond
)

// jobOutputWriter passes one stream of an attached job on. The cluster keeps the log, so it waits for
// space on a full disk until the job ends. After any other error it discards the stream, and only
// EPIPE reaches the caller.
type jobOutputWriter struct {
	name         string
	writer       io.Writer
	jobEnded     <-chan struct{}
	printMessage func(format string, values ...any)

	hasReportedFullDisk bool
	// err is the error after which output was discarded.
	err error
}

func (w *jobOutputWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && w.err == nil; {
		byteCount, err := w.writer.Write(rest)
		rest = rest[byteCount:]
		if errors.Is(err, syscall.EPIPE) {
			return len(data) - len(rest), err
		}
		if err != nil && !w.waitForSpace(err) {
			w.err = err
			w.printMessage("%s is incomplete: %v; the job is not affected, and `gang logs` has all of it", w.name, err)
		}
	}
	return len(data), nil
}

// waitForSpace reports whether to repeat a write that failed with err.
func (w *jobOutputWriter) waitForSpace(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return false
	}
	if !w.hasReportedFullDisk {
		w.hasReportedFullDisk = true
		w.printMessage("%v; the job runs on, and its %s continues once there is space", err, w.name)
	}
	select {
	case <-w.jobEnded:
		return false
	case <-time.After(fullDiskRetryInterval):
		return true
	}
}

// openCompleteInput returns the rest of stdin if all of it exists already, and otherwise nil. That is
// so for a regular file, whose offset does not move, and with mayConsume for a pipe without writers.
func openCompleteInput(stdin *os.File, mayConsume bool) (*io.SectionReader, error) {
	info, err := stdin.Stat()
	switch {
	case err != nil:
		return nil, fmt.Errorf("read standard input: %w", err)
	case info.Mode().IsRegular() && isSizeExact(stdin, info.Size()):
		offset, err := stdin.Seek(0, io.SeekCurrent)
		return io.NewSectionReader(stdin, offset, max(info.Size()-offset, 0)), err
	case mayConsume && info.Mode().Type() == os.ModeNamedPipe && waitForHangup(stdin):
		data, err := io.ReadAll(stdin)
		return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), err
	}
	return nil, nil
}

// isSizeExact is false for the files of /proc and /sys.
func isSizeExact(file *os.File, size int64) bool {
	byteCount, err := file.ReadAt(make([]byte, 2), max(size-1, 0))
	return errors.Is(err, io.EOF) && int64(byteCount) == min(size, 1)
}

func waitForHangup(pipe *os.File) bool {
	descriptors := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	for {
		if _, err := unix.Poll(descriptors, int(pipeCloseTimeout.Milliseconds())); !errors.Is(err, unix.EINTR) {
			return descriptors[0].Revents&unix.POLLHUP != 0
		}
	}
}
