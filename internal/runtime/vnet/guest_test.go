package vnet

import (
	"encoding/gob"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// The test binary also runs in sandboxes, as a guest that executes system calls on request.
const (
	guestVariable           = "GANG_TEST_SYSCALL_GUEST"
	guestControlDescriptor  = 3
	guestTransferDescriptor = 4
	// replaceDescriptorCall is not a system call: the guest receives a file and installs it as
	// descriptor Integers[0].
	replaceDescriptorCall = 1 << 20
)

// guestCall is a request and its response. A non-empty buffer is passed in place of the integer.
type guestCall struct {
	Number   uintptr
	Integers [6]uintptr
	Buffers  [6][]byte
	Result   int
	Errno    unix.Errno
}

func TestMain(m *testing.M) {
	if os.Getenv(guestVariable) != "" {
		runGuest()
		return
	}
	os.Exit(m.Run())
}

func runGuest() {
	runtime.LockOSThread()
	signal.Ignore(unix.SIGPIPE)
	control := os.NewFile(guestControlDescriptor, "control")
	decoder, encoder := gob.NewDecoder(control), gob.NewEncoder(control)
	for {
		var call guestCall
		if decoder.Decode(&call) != nil {
			return
		}
		call.execute()
		if encoder.Encode(call) != nil {
			return
		}
	}
}

func (c *guestCall) execute() {
	if c.Number == replaceDescriptorCall {
		control := make([]byte, unix.CmsgSpace(4))
		_, _, _, _, _ = unix.Recvmsg(guestTransferDescriptor, []byte{0}, control, 0)
		messages, _ := unix.ParseSocketControlMessage(control)
		if received, _ := unix.ParseUnixRights(&messages[0]); received[0] != int(c.Integers[0]) {
			_ = unix.Dup2(received[0], int(c.Integers[0]))
			closeDescriptors(received[0])
		}
		return
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	a := c.Integers
	for i, buffer := range c.Buffers {
		if len(buffer) > 0 {
			pinner.Pin(&buffer[0])
			a[i] = uintptr(unsafe.Pointer(&buffer[0]))
		}
	}
	result, _, errno := unix.Syscall6(c.Number, a[0], a[1], a[2], a[3], a[4], a[5])
	c.Result, c.Errno = int(result), errno
}

// guest controls one sandboxed guest. While no call is outstanding it is as good as frozen.
type guest struct {
	t        testing.TB
	rank     int
	endpoint *Endpoint
	sandbox  *sandbox.Sandbox
	pid      int
	encoder  *gob.Encoder
	decoder  *gob.Decoder
	transfer *os.File
	isExited bool
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createFilePair(t testing.TB) (first, second *os.File) {
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	first, second = os.NewFile(uintptr(pair[0]), "first"), os.NewFile(uintptr(pair[1]), "second")
	t.Cleanup(func() { first.Close() })
	return first, second
}

func buildSandboxConfig(rank int, mountedPaths ...string) sandbox.Config {
	config := sandbox.Config{Hostname: GetRankHostname(rank), Address: GetRankAddress(rank), NotifySyscalls: NotifiedSyscalls}
	for _, path := range mountedPaths {
		config.Mounts = append(config.Mounts, sandbox.Mount{Source: path, Target: path})
	}
	return config
}

func skipWithoutRoot(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("capturing TCP send queues needs CAP_NET_ADMIN")
	}
}

func startGuest(t testing.TB, rank int, endpoint *Endpoint) *guest {
	t.Helper()
	executable := must(os.Executable())
	box, err := sandbox.Start(t.Context(), buildSandboxConfig(rank, executable))
	checkNoError(t, err)
	t.Cleanup(box.Kill)
	endpoint.Serve(box.GetListener())
	control, guestControl := createFilePair(t)
	transfer, guestTransfer := createFilePair(t)
	defer guestControl.Close()
	defer guestTransfer.Close()
	files := []*os.File{os.Stderr, os.Stderr, os.Stderr, guestControl, guestTransfer}
	// The runtime's preemption signals would interrupt calls that have a timeout.
	// Without an arena limit, a new thread makes glibc open a file briefly, under a number that replaceSockets may take.
	environment := []string{guestVariable + "=1", "GODEBUG=asyncpreemptoff=1", "MALLOC_ARENA_MAX=1"}
	pid, err := box.Run(t.Context(), sandbox.Command{Path: executable, Environment: environment, Files: files})
	checkNoError(t, err)
	endpoint.SetGuestPID(pid)
	endpoint.SetFileReplacer(struct{ FileReplacer }{}) // The guest is one process.
	g := &guest{t: t, rank: rank, endpoint: endpoint, sandbox: box, pid: pid, encoder: gob.NewEncoder(control), decoder: gob.NewDecoder(control), transfer: transfer}
	g.mustCall(unix.SYS_GETPID)
	return g
}

// startCall takes int and []byte arguments. The returned function waits for the call and copies the
// buffers back.
func (g *guest) startCall(number uintptr, arguments ...any) func() (int, error) {
	request := guestCall{Number: number}
	for i, argument := range arguments {
		if buffer, isBuffer := argument.([]byte); isBuffer {
			request.Buffers[i] = buffer
		} else {
			request.Integers[i] = uintptr(argument.(int))
		}
	}
	checkNoError(g.t, g.encoder.Encode(request))
	return func() (int, error) {
		var response guestCall
		if err := g.decoder.Decode(&response); err != nil {
			return -1, err
		}
		for i, buffer := range response.Buffers {
			copy(request.Buffers[i], buffer)
		}
		if response.Errno != 0 {
			return -1, response.Errno
		}
		return response.Result, nil
	}
}

func (g *guest) call(number uintptr, arguments ...any) (int, error) {
	return g.startCall(number, arguments...)()
}

func (g *guest) mustCall(number uintptr, arguments ...any) int {
	g.t.Helper()
	result, err := g.call(number, arguments...)
	if err != nil {
		g.t.Fatalf("rank %d: system call %d: %v", g.rank, number, err)
	}
	return result
}

func (g *guest) expectErrno(expected syscall.Errno, number uintptr, arguments ...any) {
	g.t.Helper()
	if result, err := g.call(number, arguments...); err != error(expected) { //nolint:errorlint
		g.t.Errorf("rank %d: system call %d returned %d, %v; expected %v", g.rank, number, result, err, expected)
	}
}

func (g *guest) createSocket(flags int) int {
	return g.mustCall(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM|flags)
}

func formatRankSockaddr(rank int, port uint16) []byte {
	return formatSockaddr(netip.AddrPortFrom(GetRankAddress(rank), port))
}

func (g *guest) listen(port uint16, flags int) int {
	g.t.Helper()
	descriptor := g.createSocket(flags)
	g.mustCall(unix.SYS_BIND, descriptor, formatSockaddr(netip.AddrPortFrom(netip.IPv4Unspecified(), port)), unix.SizeofSockaddrInet4)
	g.mustCall(unix.SYS_LISTEN, descriptor, 1)
	return descriptor
}

func (g *guest) connect(rank int, port uint16) int {
	g.t.Helper()
	descriptor := g.createSocket(0)
	g.mustCall(unix.SYS_CONNECT, descriptor, formatRankSockaddr(rank, port), unix.SizeofSockaddrInet4)
	return descriptor
}

func (g *guest) getAddress(number uintptr, descriptor int) netip.AddrPort {
	g.t.Helper()
	address := make([]byte, unix.SizeofSockaddrInet4)
	g.mustCall(number, descriptor, address, encodeInt(len(address)))
	return must(parseSockaddr(address))
}

func (g *guest) getOption(descriptor, level, name, size int) []byte {
	g.t.Helper()
	value := make([]byte, size)
	g.mustCall(unix.SYS_GETSOCKOPT, descriptor, level, name, value, encodeInt(size))
	return value
}

// useSocket runs operation on a duplicate of the guest's descriptor.
func (g *guest) useSocket(descriptor int, operation func(duplicate int)) {
	duplicate := must(pidfd.FetchThreadDescriptor(g.pid, descriptor))
	defer closeDescriptors(duplicate)
	operation(duplicate)
}

func (g *guest) exit() {
	g.sandbox.Kill()
	g.isExited = true
	g.endpoint.MarkExited()
}

func (g *guest) listSockets() []ExternalFile {
	if g.isExited {
		return nil
	}
	var files []ExternalFile
	for _, entry := range must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", g.pid))) {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", g.pid, entry.Name()))
		if inode, isSocket := strings.CutPrefix(target, "socket:["); isSocket {
			fileID := must(strconv.ParseUint(strings.TrimSuffix(inode, "]"), 10, 64))
			files = append(files, ExternalFile{ID: fileID, PID: g.pid, Descriptor: must(strconv.Atoi(entry.Name())), IsSocket: true})
		}
	}
	return files
}

// replaceSockets installs each new file under the descriptor number that its ID had in oldFiles.
func (g *guest) replaceSockets(oldFiles []ExternalFile, newFiles map[uint64]*os.File) error {
	for _, old := range oldFiles {
		if file := newFiles[old.ID]; file != nil {
			if err := unix.Sendmsg(int(g.transfer.Fd()), []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0); err != nil {
				return err
			}
			if _, err := g.call(replaceDescriptorCall, old.Descriptor); err != nil {
				return err
			}
		}
	}
	return nil
}
