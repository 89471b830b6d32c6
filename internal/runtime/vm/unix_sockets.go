package vm

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// savedSocketOptions are the SOL_SOCKET options that affect an AF_UNIX socket.
var unixSocketOptions = slices.Concat(commonSocketOptions, []int32{unix.SO_PEEK_OFF})

func (c *descriptorCapture) captureUnixSocket(pid int, d descriptor, descriptorInfo procfs.DescriptorInfo) (*vmpb.UnixSocket, error) {
	info := c.unixSockets[d.id]
	switch {
	case info.pendingCount > 0:
		return nil, newTransientError("an AF_UNIX connection that is not yet accepted")
	case descriptorInfo.QueuedFileCount > 0:
		return nil, newTransientError("descriptors in transit over an AF_UNIX socket")
	}
	saved := &vmpb.UnixSocket{
		Type: info.socketType, IsConnected: info.isConnected, IsListening: info.isListening, Backlog: info.backlog,
		IsReadShutdown: info.shutdown&1 != 0, IsWriteShutdown: info.shutdown&2 != 0,
	}
	// An accepted socket reports the address of its listener, to which it cannot be bound again.
	if !info.isConnected || info.socketType == unix.SOCK_DGRAM {
		saved.Address = info.address
	}
	if socketPath, isPath := getSocketPath(saved.Address); isPath && !c.isSavedDirectory(path.Dir(socketPath)) {
		return nil, newUnsupportedError("the AF_UNIX socket %s, which is not bound by an absolute path below a temporary directory such as /tmp", socketPath)
	}
	socket, err := fetchDescriptor(pid, d.number)
	if err != nil {
		return nil, err
	}
	defer socket.close()
	if count, _, _ := unix.Recvfrom(int(socket), []byte{0}, unix.MSG_OOB|unix.MSG_PEEK|unix.MSG_DONTWAIT); count > 0 {
		return nil, newTransientError("an unread out-of-band byte on an AF_UNIX socket")
	}
	if saved.Options, err = captureSocketOptions(socket, unix.SOL_SOCKET, unixSocketOptions); err != nil {
		return nil, err
	}
	if info.isConnected || info.socketType == unix.SOCK_DGRAM {
		saved.Messages, saved.Senders, err = peekMessages(socket, saved)
	}
	return saved, err
}

func (c *descriptorCapture) isSavedDirectory(directory string) bool {
	state := c.snapshot.state
	return slices.ContainsFunc(state.Links, func(link *vmpb.Link) bool {
		return string(link.Path) == directory && state.Inodes[link.Inode].Mode&unix.S_IFMT == unix.S_IFDIR
	})
}

// getSocketPath returns the path in an address that is neither empty nor abstract.
func getSocketPath(address []byte) (string, bool) {
	socketPath, _, _ := bytes.Cut(address, []byte{0})
	return string(socketPath), len(socketPath) > 0
}

// peekMessages returns the receive queue of a socket without consuming it.
func peekMessages(socket handle, saved *vmpb.UnixSocket) (messages, senders [][]byte, err error) {
	if err := unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0); err != nil {
		return nil, nil, os.NewSyscallError("set SO_PEEK_OFF", err)
	}
	defer func() {
		err = errors.Join(err, unix.SetsockoptString(int(socket), unix.SOL_SOCKET, unix.SO_PEEK_OFF, string(saved.Options[unix.SO_PEEK_OFF])))
	}()
	buffer := make([]byte, 16<<10)
	for isContinuation := false; ; {
		count, isTruncated, sender, err := peekMessage(socket, buffer)
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ECONNRESET) || err == nil && count == 0 && saved.IsReadShutdown {
			return messages, senders, nil
		} else if err != nil {
			return nil, nil, os.NewSyscallError("peek at a socket", err)
		}
		if !isContinuation {
			messages, senders = append(messages, nil), append(senders, sender)
		}
		messages[len(messages)-1] = append(messages[len(messages)-1], buffer[:count]...)
		isContinuation = saved.Type == unix.SOCK_STREAM || isTruncated
	}
}

// linkUnixSockets records the peer of each socket.
func (c *descriptorCapture) linkUnixSockets() error {
	for id, index := range c.indexByID {
		saved := c.snapshot.state.Descriptions[index].GetUnixSocket()
		if saved == nil {
			continue
		}
		peer := c.unixSockets[c.unixSockets[id].peer]
		if peer != nil {
			peerIndex, found := c.indexByID[c.unixSockets[id].peer]
			if !found {
				return newTransientError("an AF_UNIX socket whose peer no process has open")
			}
			saved.Peer = &peerIndex
		}
		if isPair := saved.IsConnected && (peer == nil || peer.peer == id); isPair {
			saved.Senders = nil
		}
		if err := checkDatagramSenders(c.snapshot.state, saved); err != nil {
			return err
		}
	}
	return nil
}

// createUnixSockets creates the socket of each description that has one. The calling thread has
// entered the sandbox.
func (r *fileRestore) createUnixSockets() error {
	for _, step := range []func(uint32, *vmpb.UnixSocket) error{r.createUnixSocket, r.bindUnixSocket, r.queueDatagrams, r.connectUnixSocket, r.configureUnixSocket} {
		for index, description := range r.state.Descriptions {
			if saved := description.GetUnixSocket(); saved != nil {
				if err := step(uint32(index), saved); err != nil {
					return fmt.Errorf("restore an AF_UNIX socket with address %q: %w", saved.Address, err)
				}
			}
		}
	}
	return nil
}

func (r *fileRestore) getPeer(saved *vmpb.UnixSocket) *vmpb.UnixSocket {
	if saved.Peer == nil {
		return nil
	}
	return r.state.Descriptions[*saved.Peer].GetUnixSocket()
}

func (r *fileRestore) isSocketPair(index uint32, saved *vmpb.UnixSocket) bool {
	peer := r.getPeer(saved)
	return saved.IsConnected && (peer == nil || peer.Peer != nil && *peer.Peer == index && *saved.Peer != index)
}

func (r *fileRestore) createUnixSocket(index uint32, saved *vmpb.UnixSocket) error {
	if _, isCreated := r.descriptions[index]; isCreated {
		return nil
	}
	if !r.isSocketPair(index, saved) {
		socket, err := unix.Socket(unix.AF_UNIX, int(saved.Type)|unix.SOCK_CLOEXEC, 0)
		if err == nil {
			r.descriptions[index] = handle(socket)
		}
		return err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, int(saved.Type)|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	r.descriptions[index] = handle(pair[0])
	if saved.Peer == nil {
		defer handle(pair[1]).close()
	} else {
		r.descriptions[*saved.Peer] = handle(pair[1])
	}
	return errors.Join(queueMessages(pair[1], nil, saved.Messages), queueMessages(pair[0], nil, r.getPeer(saved).GetMessages()))
}

func queueMessages(sender int, destination unix.Sockaddr, messages [][]byte) error {
	if len(messages) == 0 {
		return nil
	}
	// The kernel lowers this to wmem_max, which also bounded the guest's buffer.
	if err := unix.SetsockoptInt(sender, unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<30); err != nil {
		return err
	}
	for _, message := range messages {
		count, err := unix.SendmsgN(sender, message, nil, destination, unix.MSG_DONTWAIT)
		if err == nil && count != len(message) {
			err = unix.ENOBUFS
		}
		if err != nil {
			return fmt.Errorf("queue %d bytes: %w", len(message), err)
		}
	}
	return nil
}

func newUnixAddress(address []byte) *unix.SockaddrUnix {
	if socketPath, isPath := getSocketPath(address); isPath {
		return &unix.SockaddrUnix{Name: socketPath}
	}
	return &unix.SockaddrUnix{Name: string(address)}
}

func (r *fileRestore) bindUnixSocket(index uint32, saved *vmpb.UnixSocket) error {
	if len(saved.Address) == 0 {
		return nil
	}
	// bind creates the file, so one that was restored is replaced, and otherwise it is removed again.
	if socketPath, isPath := getSocketPath(saved.Address); isPath && unix.Unlink(socketPath) != nil {
		r.unlinkedSocketPaths = append(r.unlinkedSocketPaths, socketPath)
	}
	socket := int(r.descriptions[index])
	if err := unix.Bind(socket, newUnixAddress(saved.Address)); err != nil || !saved.IsListening {
		return err
	}
	return unix.Listen(socket, int(saved.Backlog))
}

func (r *fileRestore) connectUnixSocket(index uint32, saved *vmpb.UnixSocket) error {
	if !saved.IsConnected || r.isSocketPair(index, saved) {
		return nil
	}
	return unix.Connect(int(r.descriptions[index]), newUnixAddress(r.getPeer(saved).GetAddress()))
}

func (r *fileRestore) configureUnixSocket(index uint32, saved *vmpb.UnixSocket) error {
	socket := int(r.descriptions[index])
	if err := restoreSocketOptions(handle(socket), unix.SOL_SOCKET, saved.Options); err != nil {
		return err
	}
	for direction, isShutdown := range map[int]bool{unix.SHUT_RD: saved.IsReadShutdown, unix.SHUT_WR: saved.IsWriteShutdown} {
		if isShutdown {
			if err := unix.Shutdown(socket, direction); err != nil {
				return err
			}
		}
	}
	return nil
}
