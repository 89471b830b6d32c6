package memory

import (
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	childVariable = "GANG_TEST_MEMORY_CHILD"
	// Tests map only addresses in the arena, which lies above the randomized Go heap of the child.
	arenaStart = 0x4200_0000_0000
	arenaEnd   = 0x5200_0000_0000
	// fileDescriptor is the child's descriptor of a file of fileSize bytes, which all equal fileByte.
	fileDescriptor = 3
	fileSize       = 1 << 20
	fileByte       = 0xf1
	readWrite      = unix.PROT_READ | unix.PROT_WRITE
)

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	if err := rpc.Register(ChildService{}); err != nil {
		panic(err)
	}
	rpc.ServeConn(os.Stdin)
}

// ChildService changes the memory of the child. Between calls, its arena is as good as frozen.
type ChildService struct{}

// Syscall takes the number and the arguments.
func (ChildService) Syscall(call [7]uintptr, result *uintptr) error {
	value, _, errno := unix.Syscall6(call[0], call[1], call[2], call[3], call[4], call[5], call[6])
	if errno != 0 {
		return errno
	}
	*result = value
	return nil
}

// StoreRequest writes Value to the first word of each page in runs of RunBytes, StrideBytes apart.
type StoreRequest struct {
	Start, End, RunBytes, StrideBytes, Value uint64
}

//go:nocheckptr
func (ChildService) Store(request StoreRequest, duration *time.Duration) error {
	start := time.Now()
	for run := request.Start; run < request.End; run += request.StrideBytes {
		for address := run; address < min(run+request.RunBytes, request.End); address += pageSize {
			*(*uint64)(unsafe.Add(nil, address)) = request.Value
		}
	}
	*duration = time.Since(start)
	return nil
}

// Fork leaves all pages read-only, as copy-on-write does.
func (ChildService) Fork(_ struct{}, pid *int) (err error) {
	result, _, errno := unix.RawSyscall(unix.SYS_FORK, 0, 0, 0)
	if errno != 0 {
		return errno
	}
	if result == 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_EXIT_GROUP, 0, 0, 0)
	}
	*pid, err = unix.Wait4(int(result), nil, 0, nil)
	return err
}

// Open returns a descriptor.
func (ChildService) Open(path string, descriptor *int) (err error) {
	*descriptor, err = unix.Open(path, unix.O_RDONLY, 0)
	return err
}

type child struct {
	t       testing.TB
	process *os.Process
	client  *rpc.Client
	// freezeMu is held for reading during each call that changes the arena.
	freezeMu sync.RWMutex
}

func startChild(t testing.TB) *child {
	t.Helper()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	path := t.TempDir() + "/mapped"
	check(t, os.WriteFile(path, []byte(strings.Repeat(string([]byte{fileByte}), fileSize)), 0o600))
	file, err := os.Open(path)
	check(t, err)
	defer file.Close()
	childEnd := os.NewFile(uintptr(sockets[1]), "child")
	defer childEnd.Close()
	command := exec.Command("/proc/self/exe")
	command.Env, command.Stdin, command.Stderr, command.ExtraFiles = []string{childVariable + "=1"}, childEnd, os.Stderr, []*os.File{file}
	check(t, command.Start())
	started := &child{t: t, process: command.Process, client: rpc.NewClient(os.NewFile(uintptr(sockets[0]), "parent"))}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		started.client.Close()
	})
	return started
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *child) trySyscall(number uintptr, arguments ...uint64) (result uintptr, err error) {
	call := [7]uintptr{number}
	for index, argument := range arguments {
		call[index+1] = uintptr(argument)
	}
	c.freezeMu.RLock()
	defer c.freezeMu.RUnlock()
	err = c.client.Call("ChildService.Syscall", call, &result)
	return result, err
}

// runSyscall and store use Error, not Fatal, so that any goroutine may call them.
func (c *child) runSyscall(number uintptr, arguments ...uint64) {
	c.t.Helper()
	if _, err := c.trySyscall(number, arguments...); err != nil {
		c.t.Errorf("system call %d with arguments %#x: %v", number, arguments, err)
	}
}

func (c *child) store(request StoreRequest) (duration time.Duration) {
	c.t.Helper()
	c.freezeMu.RLock()
	defer c.freezeMu.RUnlock()
	if err := c.client.Call("ChildService.Store", request, &duration); err != nil {
		c.t.Errorf("store %#x: %v", request, err)
	}
	return duration
}

func (c *child) fill(start, length, value uint64) {
	c.store(StoreRequest{Start: start, End: start + length, RunBytes: length, StrideBytes: length, Value: value})
}

func (c *child) mapAnonymous(start, length uint64) {
	c.runSyscall(unix.SYS_MMAP, start, length, readWrite, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED|unix.MAP_NORESERVE, ^uint64(0))
}

func (c *child) mapFile(start, length uint64) {
	c.runSyscall(unix.SYS_MMAP, start, length, readWrite, unix.MAP_PRIVATE|unix.MAP_FIXED, fileDescriptor)
}

// listMappings returns the mappings in the arena.
func (c *child) listMappings() []Mapping {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", c.process.Pid))
	if err != nil {
		c.t.Error(err)
	}
	var mappings []Mapping
	for line := range strings.Lines(string(maps)) {
		var mapping Mapping
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &mapping.Start, &mapping.End, &permissions); err != nil {
			c.t.Error(err)
		} else if mapping.Start >= arenaStart && mapping.End <= arenaEnd {
			mapping.Readable, mapping.Writable, mapping.FileBacked = permissions[0] == 'r', permissions[1] == 'w', strings.Contains(line, "/")
			mappings = slices.DeleteFunc(mappings, func(older Mapping) bool { return older.End > mapping.Start }) // It changed during the read.
			mappings = append(mappings, mapping)
		}
	}
	return mappings
}

// fetchUserfaultfd skips the test on a kernel without dirty tracking.
func (c *child) fetchUserfaultfd() *os.File {
	if err := CheckDirtyTracking(); err != nil {
		c.t.Skip(err)
	}
	remote, err := c.trySyscall(unix.SYS_USERFAULTFD, UserfaultfdFlags)
	check(c.t, err)
	defer c.runSyscall(unix.SYS_CLOSE, uint64(remote))
	pidfd, err := unix.PidfdOpen(c.process.Pid, 0)
	check(c.t, err)
	defer unix.Close(pidfd)
	local, err := unix.PidfdGetfd(pidfd, int(remote), 0)
	check(c.t, err)
	return os.NewFile(uintptr(local), "userfaultfd")
}

// readMemory is the reference for every image. It does not use the code under test.
func (c *child) readMemory(mapping Mapping) []byte {
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", c.process.Pid))
	check(c.t, err)
	defer file.Close()
	data := make([]byte, mapping.End-mapping.Start)
	_, err = file.ReadAt(data, int64(mapping.Start))
	check(c.t, err)
	return data
}
