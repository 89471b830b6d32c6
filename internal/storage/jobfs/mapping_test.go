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

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// mappingProcess has the file "shared" mapped. It is a child process, so that its page faults cannot
// block this process's runtime.
type mappingProcess struct {
	input  io.WriteCloser
	output *bufio.Reader
}

func startMappingProcess(t *testing.T, mount TestMount, isWritable bool) mappingProcess {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	mode, access := "rb", "READ"
	if isWritable {
		mode, access = "r+b", "WRITE"
	}
	command := mount.RunShell(`exec python3 -I -c 'import mmap, os, sys, threading
file = open("shared", "` + mode + `"); data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_` + access + `)
for line in sys.stdin: print(eval(line), flush=True)'`)
	p := mappingProcess{Must(command.StdinPipe()), bufio.NewReader(Must(command.StdoutPipe()))}
	Check(command.Start())
	t.Cleanup(func() {
		mount.Disconnect()
		_, _ = p.input.Close(), command.Wait()
	})
	return p
}

func (p mappingProcess) evaluate(expression string) string {
	Must(fmt.Fprintln(p.input, expression))
	return strings.TrimSpace(Must(p.output.ReadString('\n')))
}

func (p mappingProcess) readText() string { return p.evaluate("data[:].decode()") }

func (p mappingProcess) storeByte(offset int, value byte) {
	p.evaluate(fmt.Sprintf("data.__setitem__(%d, %d)", offset, value))
}

// runOnBothHosts runs test with a mount of rank 0, and one of rank 1 on the same or on another host.
func runOnBothHosts(t *testing.T, test func(t *testing.T, job *TestJob, first, second TestMount)) {
	for name, secondHost := range map[string]int{"same host": 0, "other host": 1} {
		t.Run(name, func(t *testing.T) {
			job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"shared": "...."}))
			test(t, job, job.Mount(0, 0), job.Mount(secondHost, 1))
		})
	}
}

func TestReadSeesUnsynchronizedStoreOfAnotherRank(t *testing.T) {
	runOnBothHosts(t, func(t *testing.T, job *TestJob, writer, reader TestMount) {
		ExpectEqual(t, "contents", reader.ReadText("shared"), "....")
		mapping := startMappingProcess(t, writer, true)
		for offset, expected := range []string{"A...", "AA..", "AAA."} {
			mapping.storeByte(offset, 'A')
			ExpectEqual(t, "contents", reader.ReadText("shared"), expected)
			expireContention(job)
			ExpectEqual(t, "contents under a new lease", reader.ReadText("shared"), expected)
		}
		job.Checkpoint(writer, reader)
	})
}

// The stores need more writeback requests than the congestion threshold of FUSE.
func TestReadSeesStoresToSecondOfTwoLargeMappings(t *testing.T) {
	contents := strings.Repeat(".", 8<<20)
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"shared": contents, "second": contents}))
	mapping, descriptor := startMappingProcess(t, job.Mount(0, 0), true), job.Mount(1, 1).open("second", unix.O_RDONLY)
	defer unix.Close(descriptor)
	mapping.evaluate(`globals().update(second_file=open("second", "r+b"))`)
	mapping.evaluate(`globals().update(second=mmap.mmap(second_file.fileno(), 0))`)
	for value := byte('A'); value < 'E'; value++ {
		mapping.evaluate(fmt.Sprintf("any(pages.__setitem__(offset, %d) for pages in (data, second) for offset in range(0, len(data), 8192))", value))
		actual := []byte{0}
		Must(unix.Pread(descriptor, actual, 0))
		ExpectEqual(t, "first byte", actual[0], value)
	}
}

// The write drops the page that the waiting read has pinned.
func TestReadIntoMappingSurvivesWriteToItsPage(t *testing.T) {
	for name, read := range map[string]string{
		"pread": "os.preadv(source, [memoryview(data)[:2]], 1)",
		"readv": "os.lseek(source, 1, 0) and os.readv(source, [memoryview(data)[:1], memoryview(data)[1:2], bytearray(9)])",
	} {
		t.Run(name, func(t *testing.T) {
			mount := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"shared": "....", "source": "-ab"})).Mount(0, 0)
			mapping := startMappingProcess(t, mount, true)
			mapping.readText()
			releaseReads := Must(mount.HoldReads(t.Context()))
			mapping.evaluate(`globals().update(source=os.open("source", os.O_RDONLY), reader=threading.Thread(target=lambda: ` + read + `)) or reader.start()`)
			waitUntil(t, "the read waits", mount.HasPendingTransfer)
			mapping.evaluate(`os.pwrite(file.fileno(), b"W", 3)`)
			releaseReads()
			mapping.evaluate("reader.join()")
			ExpectEqual(t, "mapped contents", mapping.readText(), "ab.W")
			ExpectEqual(t, "contents", mount.ReadText("shared"), "ab.W")
		})
	}
}

func TestMappingSeesWriteOfAnotherRank(t *testing.T) {
	runOnBothHosts(t, func(t *testing.T, job *TestJob, reader, writer TestMount) {
		descriptor := writer.open("shared", unix.O_WRONLY)
		defer unix.Close(descriptor)
		Must(unix.Pwrite(descriptor, []byte("A"), 0)) // This obtains an exclusive lease.
		mapping := startMappingProcess(t, reader, false)
		ExpectEqual(t, "mapped contents", mapping.readText(), "A...")
		for offset, expected := range []string{"B...", "BB..", "BBB."} {
			expireContention(job)
			Must(unix.Pwrite(descriptor, []byte("B"), int64(offset)))
			ExpectEqual(t, "mapped contents", mapping.readText(), expected)
		}
	})
}

func TestRestoredMappingSeesWriteDuringRestore(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"shared": "...."}))
	destination := job.MountWithConfig(1, fsclient.MountConfig{Restoring: true})
	mapping := startMappingProcess(t, destination, false)
	ExpectEqual(t, "mapped contents", mapping.readText(), "....")
	job.Mount(0, 0).WriteText("shared", "news")
	Check(destination.FinishRestore(context.Background()))
	ExpectEqual(t, "mapped contents after the restore", mapping.readText(), "news")
}

func TestConflictingSharedMappingIsFatal(t *testing.T) {
	for name, interfere := range map[string]func(*testing.T, TestMount){
		"mapping": func(t *testing.T, other TestMount) { startMappingProcess(t, other, true).readText() },
		"write": func(t *testing.T, other TestMount) {
			// The call stays unanswered, as does the writeback that its invalidation waits for.
			var caller sync.WaitGroup
			caller.Go(func() { _ = unix.Truncate(other.GetPath("shared"), 3) })
			t.Cleanup(func() {
				other.Disconnect()
				caller.Wait()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"shared": "...."}))
			mapping := startMappingProcess(t, job.Mount(0, 0), true)
			mapping.storeByte(1, 'A')
			interfere(t, job.Mount(1, 1))
			if name == "mapping" {
				mapping.storeByte(2, 'B') // The other mapping shows only the store that preceded it.
				Check(mapping.input.Close())
			}
			ExpectEqual(t, "error is a mapping conflict", errors.Is(<-job.fatalErrors, ErrMappingConflict), true)
			_, err := job.server.Snapshot()
			ExpectEqual(t, "snapshot fails", errors.Is(err, ErrMappingConflict), true)
		})
	}
}

func TestProbeOutlastsASilentServer(t *testing.T) {
	previousTimeout := fsclient.ProbeRoundTimeout
	fsclient.ProbeRoundTimeout = time.Microsecond
	t.Cleanup(func() { fsclient.ProbeRoundTimeout = previousTimeout })
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"shared": "...."}))
	mount := job.Mount(0, 0)
	mapping := startMappingProcess(t, mount, false)
	mapping.evaluate("0")
	job.server.mu.Lock()
	Must(fmt.Fprintln(mapping.input, "data[0]"))
	waitUntil(t, "the page fault waits", mount.HasPendingTransfer)
	requestCount, result := mount.CountRequests(), make(chan error, 1)
	go func() { result <- mount.Probe() }()
	waitUntil(t, "the probe has asked the server or has ended", func() bool { return mount.CountRequests() > requestCount || len(result) > 0 })
	hasEnded := len(result) > 0
	job.server.mu.Unlock()
	ExpectEqual(t, "the probe has ended while the server was silent", hasEnded, false)
	Check(<-result)
}
