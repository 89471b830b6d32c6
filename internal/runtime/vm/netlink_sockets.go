package vm

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// A restore cannot queue a message that comes from the kernel, so only a netlink socket with an
// empty queue is saved. The network of a VM never changes, so the only messages are replies.

var savedNetlinkOptions = []int32{
	unix.NETLINK_PKTINFO, unix.NETLINK_BROADCAST_ERROR, unix.NETLINK_NO_ENOBUFS, unix.NETLINK_CAP_ACK, unix.NETLINK_EXT_ACK, unix.NETLINK_GET_STRICT_CHK,
}

// isNetlinkSocket relies on the sandbox's filter, which allows no other family besides AF_UNIX and IP.
func isNetlinkSocket(d descriptor, unixSockets map[FileID]*unixSocketInfo) bool {
	return d.isSocket && !d.isExternal && unixSockets[d.id] == nil
}

func hasQueuedMessages(socket handle) bool {
	entries := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLIN}}
	_, err := unix.Poll(entries, 0)
	return err != nil || entries[0].Revents != 0
}

// finishNetlinkReplies lets each thread that was stopped in an exchange read the rest of its reply.
// MPI_Init lists the network interfaces a dozen times, and each request can wait for a lock that all
// namespaces of the host share. Nearly every freeze then ends right after a request.
func (f *Frozen) finishNetlinkReplies() error {
	if err := f.scanDescriptors(); err != nil {
		return err
	}
	for _, p := range f.listLiveProcesses() {
		for _, d := range p.descriptors {
			if !isNetlinkSocket(d, f.unixSockets) {
				continue
			}
			if err := p.finishNetlinkReply(d.number); err != nil {
				return fmt.Errorf("descriptor %d of process %d: %w", d.number, p.getGuestPID(), err)
			}
		}
	}
	return nil
}

func (p *process) finishNetlinkReply(number int) error {
	socket, err := fetchDescriptor(p.pid, number)
	if err != nil {
		return err
	}
	defer socket.close()
	for _, thread := range p.threads {
		if err := thread.ContinueReceiving(p.pid, number, func() bool { return hasQueuedMessages(socket) }); err != nil {
			return err
		}
	}
	return nil
}

func captureNetlinkSocket(pid, number int) (*vmpb.NetlinkSocket, error) {
	socket, err := fetchDescriptor(pid, number)
	if err != nil {
		return nil, err
	}
	defer socket.close()
	if hasQueuedMessages(socket) {
		return nil, newTransientError("a netlink socket with unread messages")
	}
	socketType, typeError := unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TYPE)
	protocol, protocolError := unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_PROTOCOL)
	name, nameError := unix.Getsockname(int(socket))
	options, optionError := captureSocketOptions(socket, unix.SOL_SOCKET, commonSocketOptions)
	netlinkOptions, netlinkError := captureSocketOptions(socket, unix.SOL_NETLINK, savedNetlinkOptions)
	address, isNetlink := name.(*unix.SockaddrNetlink)
	if err := errors.Join(typeError, protocolError, nameError, optionError, netlinkError); err != nil {
		return nil, fmt.Errorf("inspect a netlink socket: %w", err)
	}
	if !isNetlink {
		return nil, newUnsupportedError("a socket with an address of type %T", name)
	}
	return &vmpb.NetlinkSocket{
		Type: int32(socketType), Protocol: int32(protocol), PortId: address.Pid, Groups: address.Groups,
		Options: options, NetlinkOptions: netlinkOptions,
	}, nil
}

// createNetlinkSockets creates the socket of each description that has one. The calling thread has
// entered the sandbox.
func (r *fileRestore) createNetlinkSockets() error {
	for index, description := range r.state.Descriptions {
		if saved := description.GetNetlinkSocket(); saved != nil {
			if err := r.createNetlinkSocket(uint32(index), saved); err != nil {
				return fmt.Errorf("restore a netlink socket of protocol %d: %w", saved.Protocol, err)
			}
		}
	}
	return nil
}

func (r *fileRestore) createNetlinkSocket(index uint32, saved *vmpb.NetlinkSocket) error {
	socket, err := unix.Socket(unix.AF_NETLINK, int(saved.Type)|unix.SOCK_CLOEXEC, int(saved.Protocol))
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	r.descriptions[index] = handle(socket)
	if saved.PortId != 0 {
		if err := unix.Bind(socket, &unix.SockaddrNetlink{Pid: saved.PortId, Groups: saved.Groups}); err != nil {
			return os.NewSyscallError("bind", err)
		}
	}
	return errors.Join(
		restoreSocketOptions(handle(socket), unix.SOL_SOCKET, saved.Options),
		restoreSocketOptions(handle(socket), unix.SOL_NETLINK, saved.NetlinkOptions),
	)
}
