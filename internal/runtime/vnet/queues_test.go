package vnet

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPeekSendQueueLeavesAddressReusable(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	if _, err := peekSendQueue(descriptor, 1); errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip(err)
	}
	if value, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR); value != 1 {
		t.Errorf("SO_REUSEADDR is %d with error %v, expected 1", value, err)
	}
}

func TestDrainReportsDroppedSendQueue(t *testing.T) {
	skipWithoutRoot(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	checkNoError(t, unix.Connect(sender, convertToSockaddr(listener.Addr().(*net.TCPAddr).AddrPort())))
	conn := must(listener.Accept())
	defer conn.Close()
	receiver := must(conn.(*net.TCPConn).File())
	defer receiver.Close()
	for data := make([]byte, 1<<20); unix.Sendto(sender, data, unix.MSG_DONTWAIT, nil) == nil; {
		continue
	}
	// A delayed acknowledgment would draw the reset before the drain. An orphan times out long after the last.
	must(readIdleCounters(sender, time.Now().Add(time.Minute)))
	// In repair mode a close drops the send queue and sends nothing, as an orphan's timeout does.
	checkNoError(t, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_REPAIR, 1))
	checkNoError(t, unix.Close(sender))
	if err := (bufferPolicy{}).drainClosedPeer(t.Context(), int(receiver.Fd())); !errors.Is(err, errLastBytesDropped) {
		t.Errorf("drainClosedPeer returned %v, expected %v", err, errLastBytesDropped)
	}
}

func TestPeekSendQueueThatIsLongerThanItsUnacknowledgedBytes(t *testing.T) {
	skipWithoutRoot(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(sender)
	checkNoError(t, unix.Connect(sender, convertToSockaddr(listener.Addr().(*net.TCPAddr).AddrPort())))
	// In repair mode, written bytes stay in the queue unsent. The first ones stand for acknowledged ones.
	const queued = "acknowledged, unacknowledged"
	checkNoError(t, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
	checkNoError(t, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, repairSendQueue))
	checkNoError(t, unix.Sendto(sender, []byte(queued), 0, nil))
	if data, err := peekSendQueue(sender, uint64(len("unacknowledged"))); string(data) != queued || err != nil {
		t.Errorf("peekSendQueue returned %q and %v, expected %q", data, err, queued)
	}
}

func TestDrainWaitsForPeerThatHasSentNothing(t *testing.T) {
	pair := must(newNetwork(t, 1, 0).hosts[0].createLocalPair())
	defer closeDescriptors(pair[0].descriptor, pair[1].descriptor)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := (bufferPolicy{}).drainClosedPeer(ctx, pair[0].descriptor); !errors.Is(err, context.Canceled) {
		t.Errorf("drainClosedPeer returned %v, expected it to wait until its context ends", err)
	}
}
