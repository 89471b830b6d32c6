package vnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// NotifiedSyscalls are the system calls that the sandbox's filter must send to Endpoint.Serve. The
// first argument of each is a socket.
var NotifiedSyscalls = []int{
	unix.SYS_CONNECT, unix.SYS_BIND, unix.SYS_LISTEN, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_SHUTDOWN,
	unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME, unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKOPT,
}

// sendSyscalls are notified only with MSG_OOB, and ioctl only with a request about interfaces or routes.
var sendSyscalls = []int{unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG}

// errRunNatively makes the kernel execute the call. Another guest thread can change the descriptor
// and the arguments first, so it is returned only for calls that do no harm on an injected socket.
var errRunNatively = errors.New("run the system call natively")

// socketCall is a notification with its socket.
type socketCall struct {
	*notification
	descriptor int // The agent's duplicate of the first argument.
}

// Serve answers the notifications of a seccomp listener in the background, until the VM has ended
// or the endpoint is closed. It duplicates listener and makes it non-blocking.
func (e *Endpoint) Serve(listener *os.File) {
	descriptor, err := duplicateDescriptor(listener)
	if err != nil {
		_ = e.job.failStreams(fmt.Errorf("serve the system calls of rank %d: %w", e.rank, err))
		return
	}
	e.goroutines.Go(func() {
		defer func() { e.job.host.discardSocket(e.interfaceSocket) }()
		if err := serveNotifications(e.ctx, descriptor, e.dispatchNotification); err != nil && e.ctx.Err() == nil {
			_ = e.job.failStreams(fmt.Errorf("serve the system calls of rank %d: %w", e.rank, err))
		}
	})
}

// serveNotifications closes listener.
//
// A listener reports POLLERR whenever the polling thread has a pending signal and another holds its lock. The runtime's
// poller would take that for a failure, so it watches an epoll instance with the listener, which only reports POLLIN.
func serveNotifications(ctx context.Context, listener int, dispatch func(*notification, *sync.WaitGroup)) error {
	defer closeDescriptors(listener)
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create an epoll instance: %w", err)
	}
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, listener, &unix.EpollEvent{Events: unix.EPOLLIN}))
	file := os.NewFile(uintptr(epoll), "epoll of the seccomp listener")
	defer file.Close()
	raw, rawError := file.SyscallConn()
	if err := errors.Join(err, rawError); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) })()
	var handlers sync.WaitGroup // They use listener, so they end before it is closed.
	defer handlers.Wait()
	return raw.Read(func(uintptr) bool {
		for ctx.Err() == nil {
			// The receiving ioctl ignores O_NONBLOCK.
			if events := pollDescriptor(listener, unix.POLLIN, 0); events == unix.POLLERR {
				continue
			} else if events&unix.POLLIN == 0 {
				return events&unix.POLLHUP != 0
			}
			if n, err := receiveNotification(listener); err == nil {
				dispatch(n, &handlers)
			}
		}
		return true
	})
}

// dispatchNotification starts a goroutine only for the calls that may wait for another rank or a file system. Most calls of
// a connection's set-up are about options and addresses, and cost less than waking a thread.
func (e *Endpoint) dispatchNotification(n *notification, handlers *sync.WaitGroup) {
	if e.delegateNotification(n, handlers) {
		return
	}
	switch n.number {
	case unix.SYS_CONNECT, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_BIND, unix.SYS_LISTEN, unix.SYS_SHUTDOWN:
		handlers.Go(func() { e.answerNotification(n) })
	default:
		e.answerNotification(n)
	}
}

func (e *Endpoint) answerNotification(n *notification) {
	value, err := e.executeSyscall(n)
	// Only a bare Errno is meant for the guest. Wrapped ones describe failures of the agent.
	errno, isForGuest := err.(unix.Errno) //nolint:errorlint
	switch {
	case err == nil:
		n.respond(seccompResponse{value: int64(value)})
	case errors.Is(err, errRunNatively):
		n.respond(seccompResponse{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
	case isForGuest:
		n.respond(seccompResponse{errno: -int32(errno)})
	case e.ctx.Err() == nil && n.checkValid() == nil:
		// The thread stays blocked until the restart, so that it cannot act on the failure.
		_ = e.job.failStreams(fmt.Errorf("system call %d of rank %d: %w", n.number, e.rank, err))
	}
}

// CountOtherSyscalls returns how many calls outside NotifiedSyscalls the listener has delivered. Each
// runs natively, after it is counted.
func (e *Endpoint) CountOtherSyscalls() uint64 { return e.otherSyscallCount.Load() }

// RecordOtherSyscall includes a delegated call in CountOtherSyscalls.
func (e *Endpoint) RecordOtherSyscall() { e.otherSyscallCount.Add(1) }

func (e *Endpoint) executeSyscall(n *notification) (int, error) {
	if n.number == unix.SYS_RECVMSG { // It is notified only with MSG_WAITALL.
		ptrace.RecordControlCapacity(n.arguments[1], n.readMemory, n.writeMemory)
		return 0, errRunNatively
	}
	isSend := slices.Contains(sendSyscalls, int(n.number))
	if !isSend && n.number != unix.SYS_IOCTL && !slices.Contains(NotifiedSyscalls, int(n.number)) {
		e.otherSyscallCount.Add(1)
		return 0, errRunNatively
	}
	descriptor, err := n.fetchCallerDescriptor(n.getIntArgument(0))
	if errors.Is(err, unix.EBADF) {
		return 0, unix.EBADF
	}
	if err != nil {
		return 0, fmt.Errorf("fetch descriptor %d: %w", n.getIntArgument(0), err)
	}
	defer closeDescriptors(descriptor)
	// This check precedes fstat, which on a job-directory file would wait for this very process.
	family := getIntOption(descriptor, unix.SO_DOMAIN)
	switch {
	case family == unix.AF_UNSPEC && n.number == unix.SYS_IOCTL:
		return 0, unix.ENOTTY
	case family == unix.AF_UNSPEC:
		return 0, unix.ENOTSOCK
	case n.number == unix.SYS_IOCTL:
		return 0, e.executeInterfaceIoctl(n)
	}
	fileID, err := getFileID(descriptor)
	if err != nil {
		return 0, fmt.Errorf("identify descriptor %d: %w", n.getIntArgument(0), err)
	}
	e.mu.Lock()
	s, l := e.streamsByFile[fileID], e.listeners[fileID]
	e.mu.Unlock()
	call := socketCall{n, descriptor}
	switch {
	case isSend:
		e.recordUrgentSend(s)
		return 0, errRunNatively
	case s != nil:
		return 0, e.executeOnStream(call, s)
	case l != nil:
		return e.executeOnListener(call, l)
	default:
		return 0, e.executeOnNativeSocket(call, family)
	}
}

func (e *Endpoint) executeOnStream(call socketCall, s *stream) error {
	switch call.number {
	case unix.SYS_CONNECT:
		return unix.EISCONN
	case unix.SYS_SHUTDOWN:
		return e.shutDownStream(call, s)
	case unix.SYS_GETSOCKNAME:
		return call.writeAddress(s.local)
	case unix.SYS_GETPEERNAME:
		return call.writeAddress(s.peer)
	case unix.SYS_SETSOCKOPT:
		return e.setOption(call, &s.options)
	case unix.SYS_GETSOCKOPT:
		return e.getOption(call, &s.options, false)
	default:
		return unix.EINVAL
	}
}

func (e *Endpoint) executeOnListener(call socketCall, l *listener) (int, error) {
	switch call.number {
	case unix.SYS_ACCEPT:
		return e.acceptStream(call, l, 0)
	case unix.SYS_ACCEPT4:
		return e.acceptStream(call, l, call.getIntArgument(3))
	case unix.SYS_LISTEN:
		return 0, nil
	case unix.SYS_CONNECT:
		return 0, unix.EISCONN
	case unix.SYS_SHUTDOWN:
		e.shutDownListener(l, call.getIntArgument(1))
		return 0, nil
	case unix.SYS_GETSOCKNAME:
		return 0, call.writeAddress(l.address)
	case unix.SYS_GETPEERNAME:
		return 0, unix.ENOTCONN
	case unix.SYS_SETSOCKOPT:
		return 0, e.setOption(call, &l.options)
	case unix.SYS_GETSOCKOPT:
		return 0, e.getOption(call, &l.options, true)
	default:
		return 0, unix.EINVAL
	}
}

// executeOnNativeSocket handles a socket that the guest created itself.
func (e *Endpoint) executeOnNativeSocket(call socketCall, family int) error {
	if err := e.outbound.executeCall(call); !errors.Is(err, errRunNatively) {
		return err
	}
	isInetStream := (family == unix.AF_INET || family == unix.AF_INET6) && getIntOption(call.descriptor, unix.SO_TYPE) == unix.SOCK_STREAM
	isNative := !isInetStream || e.job.config.UsesKernelTCP
	switch {
	case isNative && call.number == unix.SYS_CONNECT:
		return e.connectNatively(call, family)
	case call.number == unix.SYS_SETSOCKOPT || call.number == unix.SYS_GETSOCKOPT:
		return e.executeOptionCall(call)
	case call.number == unix.SYS_GETSOCKNAME || call.number == unix.SYS_GETPEERNAME:
		return call.executeAddressQuery()
	case call.number == unix.SYS_BIND && (isNative || family == unix.AF_INET6):
		return call.bindAsGuest(family)
	case isNative:
		return errRunNatively
	case family == unix.AF_INET6:
		return executeOnIPv6Stream(call)
	case call.number == unix.SYS_CONNECT:
		return e.connectStream(call)
	case call.number == unix.SYS_BIND:
		return e.bindPort(call)
	case call.number == unix.SYS_LISTEN:
		return e.startListener(call)
	default:
		return errRunNatively
	}
}

// executeOnIPv6Stream allows an IPv6-only listener, which Open MPI insists on and which nothing can
// reach. It refuses a dual-stack listener, which would miss the IPv4 connections that it expects.
func executeOnIPv6Stream(call socketCall) error {
	if call.number == unix.SYS_CONNECT {
		return unix.ENETUNREACH
	}
	if isV6Only, _ := unix.GetsockoptInt(call.descriptor, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY); call.number == unix.SYS_LISTEN && isV6Only == 0 {
		return unix.EAFNOSUPPORT
	}
	return errRunNatively
}
