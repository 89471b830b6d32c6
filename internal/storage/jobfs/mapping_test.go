package jobfs

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
)

// mappingProcess has the file "shared" mapped. It is a child process, so that its page faults cannot
// block this process's runtime.
type mappingProcess struct {
	input  io.WriteCloser
	output *bufio.Reader
}

func startMappingProcess(t *testing.T, mount testMount, isWritable bool) mappingProcess {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	mode, access := "rb", "READ"
	if isWritable {
		mode, access = "r+b", "WRITE"
	}
	command := mount.runShell(`exec python3 -I -c 'import mmap, os, sys, threading
file = open("shared", "` + mode + `"); data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_` + access + `)
for line in sys.stdin: print(eval(line), flush=True)'`)
	p := mappingProcess{must(command.StdinPipe()), bufio.NewReader(must(command.StdoutPipe()))}
	check(command.Start())
	t.Cleanup(func() {
		mount.Disconnect()
		_, _ = p.input.Close(), command.Wait()
	})
	return p
}

func (p mappingProcess) evaluate(expression string) string {
	must(fmt.Fprintln(p.input, expression))
	return strings.TrimSpace(must(p.output.ReadString('\n')))
}

func (p mappingProcess) readText() string { return p.evaluate("data[:].decode()") }

func (p mappingProcess) storeByte(offset int, value byte) {
	p.evaluate(fmt.Sprintf("data.__setitem__(%d, %d)", offset, value))
}

// runOnBothHosts runs test with a mount of rank 0, and one of rank 1 on the same or on another host.
func runOnBothHosts(t *testing.T, test func(t *testing.T, job *testJob, first, second testMount)) {
	for name, secondHost := range map[string]int{"same host": 0, "other host": 1} {
		t.Run(name, func(t *testing.T) {
			job := startJob(t, createFiles(t.TempDir(), map[string]string{"shared": "...."}))
			test(t, job, job.mount(0, 0), job.mount(secondHost, 1))
		})
	}
}

func TestReadSeesUnsynchronizedStoreOfAnotherRank(t *testing.T) {
	runOnBothHosts(t, func(t *testing.T, job *testJob, writer, reader testMount) {
		expectEqual(t, "contents", reader.readText("shared"), "....")
		mapping := startMappingProcess(t, writer, true)
		for offset, expected := range []string{"A...", "AA..", "AAA."} {
			mapping.storeByte(offset, 'A')
			expectEqual(t, "contents", reader.readText("shared"), expected)
			expireContention(job)
			expectEqual(t, "contents under a new lease", reader.readText("shared"), expected)
		}
		job.checkpoint(writer, reader)
	})
}

// The stores need more writeback requests than the congestion threshold of FUSE.
func TestReadSeesStoresToSecondOfTwoLargeMappings(t *testing.T) {
	contents := strings.Repeat(".", 8<<20)
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"shared": contents, "second": contents}))
	mapping, descriptor := startMappingProcess(t, job.mount(0, 0), true), job.mount(1, 1).open("second", unix.O_RDONLY)
	defer unix.Close(descriptor)
	mapping.evaluate(`globals().update(second_file=open("second", "r+b"))`)
	mapping.evaluate(`globals().update(second=mmap.mmap(second_file.fileno(), 0))`)
	for value := byte('A'); value < 'E'; value++ {
		mapping.evaluate(fmt.Sprintf("any(pages.__setitem__(offset, %d) for pages in (data, second) for offset in range(0, len(data), 8192))", value))
		actual := []byte{0}
		must(unix.Pread(descriptor, actual, 0))
		expectEqual(t, "first byte", actual[0], value)
	}
}

// The write drops the page that the waiting read has pinned.
func TestReadIntoMappingSurvivesWriteToItsPage(t *testing.T) {
	for name, read := range map[string]string{
		"pread": "os.preadv(source, [memoryview(data)[:2]], 1)",
		"readv": "os.lseek(source, 1, 0) and os.readv(source, [memoryview(data)[:1], memoryview(data)[1:2], bytearray(9)])",
	} {
		t.Run(name, func(t *testing.T) {
			mount := startJob(t, createFiles(t.TempDir(), map[string]string{"shared": "....", "source": "-ab"})).mount(0, 0)
			mapping := startMappingProcess(t, mount, true)
			mapping.readText()
			check(mount.readSlots.Acquire(t.Context(), maxReadCount))
			mapping.evaluate(`globals().update(source=os.open("source", os.O_RDONLY), reader=threading.Thread(target=lambda: ` + read + `)) or reader.start()`)
			canceled, cancel := context.WithCancel(t.Context())
			cancel()
			waitUntil(t, "the read waits", func() bool {
				return mount.device.WaitForTransfers(canceled, func(transfer fusedev.Transfer) bool { return !transfer.UsesPageCache }) != nil
			})
			mapping.evaluate(`os.pwrite(file.fileno(), b"W", 3)`)
			mount.readSlots.Release(maxReadCount)
			mapping.evaluate("reader.join()")
			expectEqual(t, "mapped contents", mapping.readText(), "ab.W")
			expectEqual(t, "contents", mount.readText("shared"), "ab.W")
		})
	}
}

func TestMappingSeesWriteOfAnotherRank(t *testing.T) {
	runOnBothHosts(t, func(t *testing.T, job *testJob, reader, writer testMount) {
		descriptor := writer.open("shared", unix.O_WRONLY)
		defer unix.Close(descriptor)
		must(unix.Pwrite(descriptor, []byte("A"), 0)) // This obtains an exclusive lease.
		mapping := startMappingProcess(t, reader, false)
		expectEqual(t, "mapped contents", mapping.readText(), "A...")
		for offset, expected := range []string{"B...", "BB..", "BBB."} {
			expireContention(job)
			must(unix.Pwrite(descriptor, []byte("B"), int64(offset)))
			expectEqual(t, "mapped contents", mapping.readText(), expected)
		}
	})
}

func TestRestoredMappingSeesWriteDuringRestore(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"shared": "...."}))
	destination := job.mountWithConfig(1, MountConfig{Restoring: true})
	mapping := startMappingProcess(t, destination, false)
	expectEqual(t, "mapped contents", mapping.readText(), "....")
	job.mount(0, 0).writeText("shared", "news")
	check(destination.FinishRestore(context.Background()))
	expectEqual(t, "mapped contents after the restore", mapping.readText(), "news")
}

func TestConflictingSharedMappingIsFatal(t *testing.T) {
	for name, interfere := range map[string]func(*testing.T, testMount){
		"mapping": func(t *testing.T, other testMount) { startMappingProcess(t, other, true).readText() },
		"write": func(t *testing.T, other testMount) {
			// The call stays unanswered, as does the writeback that its invalidation waits for.
			var caller sync.WaitGroup
			caller.Go(func() { _ = unix.Truncate(other.getPath("shared"), 3) })
			t.Cleanup(func() {
				other.Disconnect()
				caller.Wait()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			job := startJob(t, createFiles(t.TempDir(), map[string]string{"shared": "...."}))
			mapping := startMappingProcess(t, job.mount(0, 0), true)
			mapping.storeByte(1, 'A')
			interfere(t, job.mount(1, 1))
			if name == "mapping" {
				mapping.storeByte(2, 'B') // The other mapping shows only the store that preceded it.
				check(mapping.input.Close())
			}
			expectEqual(t, "error is a mapping conflict", errors.Is(<-job.fatalErrors, ErrMappingConflict), true)
			_, err := job.server.Snapshot()
			expectEqual(t, "snapshot fails", errors.Is(err, ErrMappingConflict), true)
		})
	}
}

func TestProbeOutlastsASilentServer(t *testing.T) {
	previousTimeout := probeRoundTimeout
	probeRoundTimeout = time.Microsecond
	t.Cleanup(func() { probeRoundTimeout = previousTimeout })
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"shared": "...."}))
	mount, selectAll := job.mount(0, 0), func(uint64) bool { return true }
	mapping := startMappingProcess(t, mount, false)
	mapping.evaluate("0")
	job.server.mu.Lock()
	must(fmt.Fprintln(mapping.input, "data[0]"))
	waitUntil(t, "the page fault waits", func() bool { return !mount.waitForPageReads(selectAll) })
	requestCount, result := mount.countRequests(), make(chan error, 1)
	go func() { result <- mount.forwardCloses(selectAll) }()
	waitUntil(t, "the probe has asked the server or has ended", func() bool { return mount.countRequests() > requestCount || len(result) > 0 })
	hasEnded := len(result) > 0
	job.server.mu.Unlock()
	expectEqual(t, "the probe has ended while the server was silent", hasEnded, false)
	check(<-result)
}
