package sandbox

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxFileCount is SCM_MAX_FD, the most descriptors that one message carries.
	maxFileCount = 253
	headerSize   = 4
)

// request is a message to the init. If it has no other field, it sends Signal. Both ends
// are the same binary, so the format needs no version.
type request struct {
	Setup  *setupRequest
	Spawn  *spawnRequest
	Watch  *watchRequest
	Signal syscall.Signal
	// GroupID is the process group that gets Signal.
	GroupID int
	View    *viewRequest
	// StreamsClosed reports that no process has the standard output or error open.
	StreamsClosed bool
	Freeze        *freezeReport
	Timers        *timerReport
}

// viewRequest changes the mounts of a running guest.
type viewRequest struct {
	// RemovedPath is a hostMount to detach, and ReplacedPath one to cover with the attached mount.
	RemovedPath, ReplacedPath string
	RepairsMounts             bool
	HiddenPaths               []string
}

type watchRequest struct{ Indexes []int }

type setupRequest struct {
	Config      Config
	HostSockets []string
	// KnownPipes, if set, replaces the search for named pipes.
	KnownPipes *pipeList
	DropGroups bool
	// OffersTrustedOverlay lets the init reply with NeedsOverlay. The next request then has that mount, or no file.
	OffersTrustedOverlay bool
}

type spawnRequest struct {
	GuestPID               int
	Path, WorkingDirectory string
	Arguments, Environment []string
	Descriptors            []int // The guest descriptor of each attached file, ascending.
	StackLimitBytes        uint64
	CoreLimitBytes         uint64
	Umask                  *uint32
	IsRestorer, IsMain     bool
	Clocks                 *clockShift
}

// reply answers a request, unless it has MemberExit or TimerQuery, or has Exit and is the last message of the init.
type reply struct {
	// HostMounts and HasHomeOverlay describe the view after a setupRequest. The overlay adds its two files.
	HostMounts     []hostMount
	HasHomeOverlay bool
	// FoundPipes is set unless the request had KnownPipes.
	FoundPipes    *pipeList
	NeedsOverlay  bool
	Failure       string
	CannotExecute bool
	NotExist      bool
	Exit          *ExitStatus
	MemberExit    *memberExit
	TimerQuery    *timerRequest
	Leftovers     Leftovers
}

func newReply(err error) reply {
	if err == nil {
		return reply{}
	}
	return reply{Failure: err.Error(), CannotExecute: errors.Is(err, ErrCannotExecute), NotExist: errors.Is(err, fs.ErrNotExist)}
}

func (r reply) getError() error {
	if r.Failure == "" {
		return nil
	}
	return initError(r)
}

// initError is an error that occurred in the init.
type initError reply

func (e initError) Error() string { return e.Failure }
func (e initError) Is(target error) bool {
	return e.CannotExecute && target == ErrCannotExecute || e.NotExist && target == fs.ErrNotExist
}

// attachments are the parts of a message that the kernel translates between namespaces.
type attachments struct {
	files []*os.File
	pid   int // Zero stands for the sender.
}

// connection carries length-prefixed gob messages over a UNIX stream socket.
type connection struct {
	socket *net.UnixConn
}

func newConnectionPair() (local *connection, remote *os.File, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create control socket: %w", err)
	}
	remote = os.NewFile(uintptr(descriptors[1]), "control")
	if local, err = newConnection(descriptors[0]); err != nil {
		remote.Close()
		return nil, nil, err
	}
	return local, remote, nil
}

// newConnection takes ownership of descriptor.
func newConnection(descriptor int) (*connection, error) {
	file := os.NewFile(uintptr(descriptor), "control")
	defer file.Close()
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		return nil, fmt.Errorf("set SO_PASSCRED on control socket: %w", err)
	}
	socket, err := net.FileConn(file)
	if err != nil {
		return nil, fmt.Errorf("open control socket: %w", err)
	}
	return &connection{socket: socket.(*net.UnixConn)}, nil
}

func (c *connection) close() { c.socket.Close() }

// send returns an error that wraps ErrExited if the other end is closed.
func (c *connection) send(message any, attached attachments) error {
	if len(attached.files) > maxFileCount {
		return fmt.Errorf("%d open files exceed the limit of %d", len(attached.files), maxFileCount)
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(message); err != nil {
		return fmt.Errorf("encode control message: %w", err)
	}
	header := binary.NativeEndian.AppendUint32(nil, uint32(body.Len()))
	_, _, err := c.socket.WriteMsgUnix(header, attached.encode(), nil)
	if err == nil {
		_, err = c.socket.Write(body.Bytes())
	}
	if errors.Is(err, net.ErrClosed) || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		return ErrExited
	}
	return err
}

func (c *connection) receive(message any) (attachments, error) {
	header := make([]byte, headerSize)
	control := make([]byte, unix.CmsgSpace(4*maxFileCount)+unix.CmsgSpace(unix.SizeofUcred))
	length, controlLength, flags, _, err := c.socket.ReadMsgUnix(header, control)
	if err != nil {
		return attachments{}, err
	}
	attached, err := decodeAttachments(control[:controlLength])
	if err == nil && (length != headerSize || flags&unix.MSG_CTRUNC != 0) {
		err = io.ErrUnexpectedEOF
	}
	if err == nil {
		err = c.receiveBody(message, binary.NativeEndian.Uint32(header))
	}
	if err != nil {
		closeFiles(attached.files)
		return attachments{}, err
	}
	return attached, nil
}

func (c *connection) receiveBody(message any, length uint32) error {
	body := make([]byte, length)
	if _, err := io.ReadFull(c.socket, body); err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(body)).Decode(message)
}

func (a attachments) encode() []byte {
	var control []byte
	if len(a.files) > 0 {
		descriptors := make([]int, len(a.files))
		for index, file := range a.files {
			descriptors[index] = int(file.Fd())
		}
		control = unix.UnixRights(descriptors...)
	}
	if a.pid != 0 {
		credentials := unix.Ucred{Pid: int32(a.pid), Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}
		control = append(control, unix.UnixCredentials(&credentials)...)
	}
	return control
}

func decodeAttachments(control []byte) (attachments, error) {
	var attached attachments
	messages, err := unix.ParseSocketControlMessage(control)
	for _, message := range messages {
		if credentials, err := unix.ParseUnixCredentials(&message); err == nil {
			attached.pid = int(credentials.Pid)
		} else if descriptors, err := unix.ParseUnixRights(&message); err == nil {
			for _, descriptor := range descriptors {
				attached.files = append(attached.files, os.NewFile(uintptr(descriptor), "sandbox"))
			}
		}
	}
	return attached, err
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
