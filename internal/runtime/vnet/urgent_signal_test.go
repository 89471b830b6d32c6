package vnet

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

func TestPeekAtTheUrgentMarkOutlastsSignals(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, listenerErr := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	sender, senderErr := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	defer closeDescriptors(listener, sender)
	check(errors.Join(listenerErr, senderErr, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), unix.Listen(listener, 1)))
	address, err := unix.Getsockname(listener)
	check(errors.Join(err, unix.Connect(sender, address)))
	receiver, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	check(err)
	defer closeDescriptors(receiver)
	check(errors.Join(unix.SetsockoptInt(receiver, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1), unix.Send(sender, []byte("!"), unix.MSG_OOB)))
	waitUntil(t, "the byte has arrived", func() bool { return pollDescriptor(receiver, unix.POLLPRI, 0) != 0 })

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func(threadID int) {
		for !isDone.Load() {
			_ = unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG) // The runtime preempts goroutines with it.
			unix.Getppid()
			runtime.Gosched()
		}
	}(unix.Gettid())
	for range 20000 {
		data, err := peekAcrossMark(receiver, 1, &vnetpb.UrgentMark{})
		if err != nil || string(data) != "!" {
			t.Fatalf("peeked %q (error: %v), expected the urgent byte", data, err)
		}
	}
}
