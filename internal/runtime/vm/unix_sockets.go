package vm

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/peercred"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// unixSocketOptions are the SOL_SOCKET options that affect an AF_UNIX socket.
var unixSocketOptions = slices.Concat(commonSocketOptions, []int32{unix.SO_PEEK_OFF, unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS})

func (c *descriptorCapture) captureUnixSocket(p *process, d descriptor, descriptorInfo procfs.DescriptorInfo) (*vmpb.UnixSocket, error) {
	info := c.unixSockets[d.id]
	switch {
	case info.pendingCount > 0:
		return nil, newTransientError("an AF_UNIX connection that is not yet accepted")
	case descriptorInfo.QueuedFileCount > 0:
		return nil, newFilesInTransitError()
	}
	saved := &vmpb.UnixSocket{
		Type: info.socketType, IsConnected: info.isConnected, IsListening: info.isListening, Backlog: info.backlog,
		IsReadShutdown: info.shutdown&1 != 0, IsWriteShutdown: info.shutdown&2 != 0,
	}
	_, isPath := getSocketPath(info.address)
	// An accepted socket shares the address and the file of its listener. An abstract name cannot be bound twice.
	switch isConnection := info.isConnected && info.socketType != unix.SOCK_DGRAM; {
	case isConnection && isPath:
		saved.Address, saved.IsUnlinked = info.address, true
	case isPath:
		saved.Address = info.address
		if err := c.files.describeSocketFile(info.file, saved); err != nil {
			return nil, err
		}
	case !isConnection:
		saved.Address = info.address
	}
	socket, err := fetchDescriptor(p.pid, d.number)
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
	for _, option := range []int32{unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS} {
		if slices.Max(saved.Options[option]) == 0 { // Clearing one of these would clear the other.
			delete(saved.Options, option)
		}
	}
	// A restore queues the messages before all their senders exist, and Linux accepts only the ID of a live process.
	if slices.Max(saved.Options[unix.SO_PASSCRED]) != 0 && !info.isListening && hasUnreadMessage(socket) {
		return nil, newTransientError("an unread message on an AF_UNIX socket with SO_PASSCRED")
	}
	if info.isConnected || info.isListening {
		if saved.PeerPid, err = queryPeerPID(p, d.number); err != nil {
			return nil, err
		}
	}
	if info.isConnected || info.socketType == unix.SOCK_DGRAM {
		err = c.vm.captureReceiveQueue(d.id, socket, saved)
	}
	if err == nil && saved.IsResetPending && socket.pollConditions()&unix.POLLERR == 0 && !c.vm.replacements.contains(d.id) {
		err = c.vm.queueResetSocket(p.pid, d.id, saved)
	}
	return saved, err
}

// hasUnreadMessage misses an empty message only on a socket that is shut down for reading.
func hasUnreadMessage(socket handle) bool {
	length, _ := unix.IoctlGetInt(int(socket), unix.SIOCINQ)
	return length > 0 || socket.pollEvents(unix.POLLIN|unix.POLLRDHUP)&(unix.POLLIN|unix.POLLRDHUP) == unix.POLLIN
}

// queryPeerPID asks the guest, because the host cannot translate the ID of a process that has exited.
func queryPeerPID(p *process, number int) (uint32, error) {
	var batch ptrace.Batch
	credentials := batch.Allocate(16)
	batch.Add("get the peer's credentials", unix.SYS_GETSOCKOPT, uint64(number), unix.SOL_SOCKET, unix.SO_PEERCRED, credentials.Address, batch.PutWords(unix.SizeofUcred))
	if err := p.run(&batch); err != nil {
		return 0, err
	}
	return uint32(credentials.GetWord(0)), nil
}

// queueResetSocket rebuilds a packet socket whose pending ECONNRESET the capture has consumed. Linux reports
// that error before the unread packets, even to a peek.
func (vm *VM) queueResetSocket(pid int, id FileID, saved *vmpb.UnixSocket) error {
	r := &fileRestore{descriptions: map[uint32]handle{}}
	err := runOnDisposableThread(func() error {
		if err := enterNetworkNamespace(pid); err != nil {
			return err
		}
		if err := r.createUnixSocket(0, saved); err != nil {
			return err
		}
		return r.configureUnixSocket(0, saved)
	})
	if socket, isCreated := r.descriptions[0]; isCreated && err != nil {
		socket.close()
	}
	if err != nil {
		return fmt.Errorf("rebuild a socket with a pending reset: %w", err)
	}
	vm.QueueReplacement(id, os.NewFile(uintptr(r.descriptions[0]), "socket"))
	return nil
}

// hasQueuedFiles reports whether d is an AF_UNIX socket of the guest with unreceived SCM_RIGHTS messages.
func (f *Frozen) hasQueuedFiles(p *process, d descriptor) (bool, error) {
	if !d.isSocket || d.isExternal || f.unixSockets[d.id] == nil {
		return false, nil
	}
	info, err := procfs.ReadDescriptorInfo(p.pid, d.number)
	return info.QueuedFileCount > 0, err
}

func newFilesInTransitError() error {
	return newTransientError("descriptors in transit over an AF_UNIX socket")
}

// linkUnixSockets records the peer of each socket.
func (c *descriptorCapture) linkUnixSockets() error {
	maps.DeleteFunc(c.vm.peekedQueues, func(id FileID, _ []queuedMessage) bool { return c.unixSockets[id] == nil })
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
	unreadByPeer := listPairWrites(r.getPeer(saved))
	if saved.IsResetPending && saved.Peer == nil { // Closing a socket with unread data resets its peer.
		unreadByPeer = [][]byte{{0}}
	}
	return errors.Join(queueMessages(pair[1], nil, listPairWrites(saved)), queueMessages(pair[0], nil, unreadByPeer))
}

func (r *fileRestore) bindUnixSocket(index uint32, saved *vmpb.UnixSocket) (err error) {
	if _, isPath := getSocketPath(saved.Address); isPath {
		err = r.bindSocketPath(index, saved)
	} else if len(saved.Address) > 0 {
		err = callWithUnixAddress(unix.SYS_BIND, r.descriptions[index], saved.Address)
	}
	if err != nil || !saved.IsListening {
		return err
	}
	return peercred.Listen(int(r.descriptions[index]), int(saved.Backlog), saved.PeerPid)
}

func (r *fileRestore) connectUnixSocket(index uint32, saved *vmpb.UnixSocket) error {
	if !saved.IsConnected || r.isSocketPair(index, saved) {
		return nil
	}
	address, err := r.resolveSocketAddress(*saved.Peer)
	if err != nil {
		return err
	}
	return callWithUnixAddress(unix.SYS_CONNECT, r.descriptions[index], address)
}

func (r *fileRestore) configureUnixSocket(index uint32, saved *vmpb.UnixSocket) error {
	socket := int(r.descriptions[index])
	if err := restoreSocketOptions(handle(socket), unix.SOL_SOCKET, saved.Options); err != nil {
		return err
	}
	if saved.IsConnected && saved.PeerPid != 0 {
		if err := peercred.SetPeer(socket, saved.PeerPid); err != nil {
			return err
		}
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
