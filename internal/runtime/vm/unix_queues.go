package vm

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// maxStreamBufferBytes is the length of the buffers into which Linux divides a write to an AF_UNIX stream.
const maxStreamBufferBytes = 36544

// queuedMessage is an unread datagram or packet.
type queuedMessage struct {
	// timestamp identifies the message. Linux assigns it once, at the send or at the first peek with SO_TIMESTAMPNS.
	timestamp    string
	data, sender []byte
}

// captureReceiveQueue saves the unread data of the socket with inode number id, without consuming it.
func (vm *VM) captureReceiveQueue(id FileID, socket handle, saved *vmpb.UnixSocket) (err error) {
	length, err := unix.IoctlGetInt(int(socket), unix.SIOCINQ)
	if err != nil {
		return os.NewSyscallError("get the length of a receive queue", err)
	}
	saved.IsResetPending = saved.Type != unix.SOCK_DGRAM && (socket.pollConditions()&unix.POLLERR != 0 || vm.replacements.contains(id))
	if length == 0 && (saved.Type == unix.SOCK_STREAM || saved.IsResetPending) {
		return nil // A peek would clear a pending error.
	}
	defer func() { err = errors.Join(err, restorePeekOptions(socket, saved)) }()
	if saved.Type == unix.SOCK_STREAM {
		data, err := peekStream(socket, length)
		saved.Messages = [][]byte{data}
		return err
	}
	messages, err := vm.peekMessages(id, socket)
	for _, message := range messages {
		saved.Messages, saved.Senders = append(saved.Messages, message.data), append(saved.Senders, message.sender)
	}
	return err
}

func restorePeekOptions(socket handle, saved *vmpb.UnixSocket) error {
	err := unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 0)
	for _, option := range []int32{unix.SO_PEEK_OFF, unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS} {
		if value, found := saved.Options[option]; found {
			err = errors.Join(err, unix.SetsockoptString(int(socket), unix.SOL_SOCKET, int(option), string(value)))
		}
	}
	return err
}

// pollConditions returns the POLLERR and POLLHUP bits of a socket or pipe.
func (h handle) pollConditions() int16 { return h.pollEvents(0) }

func (h handle) pollEvents(events int16) int16 {
	entries := []unix.PollFd{{Fd: int32(h), Events: events}}
	for {
		if _, err := unix.Poll(entries, 0); !errors.Is(err, unix.EINTR) {
			return entries[0].Revents
		}
	}
}

func setPeekOffset(socket handle, offset int) error {
	return os.NewSyscallError("set SO_PEEK_OFF", unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_PEEK_OFF, offset))
}

func peekStream(socket handle, length int) ([]byte, error) {
	if err := setPeekOffset(socket, 0); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	for offset := 0; offset < length; {
		count, _, err := unix.Recvfrom(int(socket), data[offset:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) || err == nil && count == 0 {
			return data[:offset], nil // SIOCINQ can count a discarded out-of-band byte.
		} else if err != nil {
			return nil, os.NewSyscallError("peek at a stream", err)
		}
		offset += count
	}
	return data, nil
}

// peekMessages returns the receive queue of a datagram or packet socket. A peek at an offset skips an
// empty message that any peek has returned before, so the queue of the previous capture supplies those.
func (vm *VM) peekMessages(id FileID, socket handle) ([]queuedMessage, error) {
	if err := errors.Join(unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1), setPeekOffset(socket, -1)); err != nil {
		return nil, err
	}
	buffer := make([]byte, 16<<10)
	first, _, err := peekMessage(socket, buffer)
	if err != nil || first.timestamp == "" {
		return nil, err
	}
	var messages []queuedMessage
	if index := slices.IndexFunc(vm.peekedQueues[id], func(m queuedMessage) bool { return m.timestamp == first.timestamp }); index >= 0 {
		messages = vm.peekedQueues[id][index:]
	} else if len(first.data) == 0 {
		messages = []queuedMessage{first}
	}
	offset := 0
	for _, message := range messages {
		offset += len(message.data)
	}
	messages, err = appendPeekedMessages(messages, socket, offset, buffer)
	delete(vm.peekedQueues, id)
	if slices.ContainsFunc(messages, func(m queuedMessage) bool { return len(m.data) == 0 }) {
		if vm.peekedQueues == nil {
			vm.peekedQueues = map[FileID][]queuedMessage{}
		}
		vm.peekedQueues[id] = messages
	}
	return messages, err
}

// appendPeekedMessages appends the messages that follow the first offset bytes of the receive queue.
func appendPeekedMessages(messages []queuedMessage, socket handle, offset int, buffer []byte) ([]queuedMessage, error) {
	if err := setPeekOffset(socket, offset); err != nil {
		return messages, err
	}
	for data := []byte(nil); ; {
		message, isTruncated, err := peekMessage(socket, buffer)
		if err != nil || message.timestamp == "" {
			return messages, err
		}
		if data = append(data, message.data...); !isTruncated {
			message.data, data = data, nil
			messages = append(messages, message)
		}
	}
}

// peekMessage returns a message without a timestamp at the end of the queue. The sender has the form of
// UnixSocket.address: unix.Recvmsg would cut an abstract name at its first NUL.
func peekMessage(socket handle, buffer []byte) (message queuedMessage, isTruncated bool, err error) {
	// Linux appends a NUL to a path that fills sun_path. control has room only for the timestamp, which comes first.
	address, control := make([]byte, unix.SizeofSockaddrUnix+1), make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timespec{}))))
	header := unix.Msghdr{
		Name: &address[0], Namelen: uint32(len(address)), Control: &control[0], Controllen: uint64(len(control)),
		Iov: &unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}, Iovlen: 1,
	}
	count, _, errno := unix.Syscall(unix.SYS_RECVMSG, uintptr(socket), uintptr(unsafe.Pointer(&header)), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	switch errno {
	case 0:
		sender := address[socketFamilyBytes:min(max(int(header.Namelen), socketFamilyBytes), len(address))]
		return queuedMessage{string(control[:header.Controllen]), buffer[:count], sender}, header.Flags&unix.MSG_TRUNC != 0, nil
	case unix.EAGAIN:
		return message, false, nil
	case unix.ECONNRESET: // It is reported once, before the unread messages.
		return peekMessage(socket, buffer)
	default:
		return message, false, os.NewSyscallError("peek at a socket", errno)
	}
}

// queueMessages sends messages to destination, or to the peer of sender if destination is empty.
func queueMessages(sender int, destination []byte, messages [][]byte) error {
	if len(messages) == 0 {
		return nil
	}
	// Without CAP_NET_ADMIN the kernel lowers the size to wmem_max, which also bounded the guest's buffer.
	const bufferBytes = 1 << 29
	if unix.SetsockoptInt(sender, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, bufferBytes) != nil {
		if err := unix.SetsockoptInt(sender, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes); err != nil {
			return err
		}
	}
	address := encodeUnixAddress(destination)
	for _, message := range messages {
		count, _, errno := unix.Syscall6(unix.SYS_SENDTO, uintptr(sender), uintptr(unsafe.Pointer(unsafe.SliceData(message))), uintptr(len(message)),
			unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(unsafe.SliceData(address))), uintptr(len(address)))
		if errno == 0 && int(count) != len(message) {
			errno = unix.ENOBUFS
		}
		if errno != 0 {
			return fmt.Errorf("queue %d bytes: %w", len(message), errno)
		}
	}
	return nil
}

// listPairWrites returns the writes that refill saved, which may be nil. Linux admits one buffer beyond
// SO_SNDBUF, so a stream holds most if its last buffer is full.
func listPairWrites(saved *vmpb.UnixSocket) [][]byte {
	if saved.GetType() != unix.SOCK_STREAM || len(saved.Messages) != 1 {
		return saved.GetMessages()
	}
	offset := max(len(saved.Messages[0])-maxStreamBufferBytes, 0)
	return [][]byte{saved.Messages[0][:offset], saved.Messages[0][offset:]}
}
