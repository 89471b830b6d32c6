package vnet

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// launchTimeout bounds the wait for SetFileReplacer in a guest that connects as soon as it starts.
const launchTimeout = 10 * time.Second

// FileReplacer replaces a socket in all processes of a VM. *vm.VM implements it.
type FileReplacer interface {
	// QueueReplacement takes ownership of file, which the VM's next freeze installs.
	QueueReplacement(fileID uint64, file *os.File)
	// ApplyReplacements freezes the VM briefly, unless another freeze has installed the files.
	ApplyReplacements(ctx context.Context) error
	// IsThreadStopping reports whether a freeze will stop the thread as soon as its call returns.
	IsThreadStopping(threadID int) bool
}

// SetFileReplacer lets connect and listen reach the other processes that have their socket.
func (e *Endpoint) SetFileReplacer(replacer FileReplacer) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.replacer = replacer
}

// replaceSocket makes every descriptor of the call's socket, and the call's own duplicate, refer to source.
func (e *Endpoint) replaceSocket(call socketCall, source int) error {
	fileID, err := getFileID(call.descriptor)
	if err != nil {
		return fmt.Errorf("identify the socket: %w", err)
	}
	// An epoll instance holds no reference, and reports a hang-up for as long as the unconnected socket exists.
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create an epoll instance: %w", err)
	}
	defer closeDescriptors(epoll)
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, call.descriptor, &unix.EpollEvent{}); err != nil {
		return fmt.Errorf("add the socket to an epoll instance: %w", err)
	}
	if err := call.replaceInCaller(source); err != nil {
		return err
	}
	if err := unix.Dup3(source, call.descriptor, unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("release the socket: %w", err)
	}
	if pollDescriptor(epoll, unix.POLLIN, 0) == 0 {
		return nil
	}
	return e.replaceInOtherProcesses(call.notification, fileID, source)
}

// replaceInOtherProcesses returns once the caller will stop before it leaves its call, so that it cannot tell
// another process to use the socket too early.
func (e *Endpoint) replaceInOtherProcesses(n *notification, fileID uint64, source int) error {
	var replacer FileReplacer
	for start, retry := time.Now(), (backoff{}); ; {
		e.mu.Lock()
		replacer = e.replacer
		e.mu.Unlock()
		if replacer != nil {
			break
		}
		if time.Since(start) > launchTimeout {
			return fmt.Errorf("replace socket %d in other processes: SetFileReplacer was not called", fileID)
		}
		if err := retry.wait(e.ctx); err != nil {
			return err
		}
	}
	if _, isOpen := e.locateSocket(fileID); !isOpen {
		return nil // The reference was a passing one of the agent, or of a thread in poll.
	}
	duplicate, err := unix.FcntlInt(uintptr(source), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("duplicate the new socket: %w", err)
	}
	replacer.QueueReplacement(fileID, os.NewFile(uintptr(duplicate), "socket"))
	isApplied := make(chan struct{})
	go func() {
		defer close(isApplied)
		if err := replacer.ApplyReplacements(e.ctx); err != nil && e.ctx.Err() == nil {
			_ = e.job.failStreams(fmt.Errorf("replace an inherited socket of rank %d: %w", e.rank, err))
		}
	}()
	for !replacer.IsThreadStopping(int(n.threadID)) && n.checkValid() == nil {
		select {
		case <-isApplied:
			return nil
		case <-time.After(freezeInterruptPeriod):
		}
	}
	return nil
}
