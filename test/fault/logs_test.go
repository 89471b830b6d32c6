package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

var quarantinePattern = regexp.MustCompile(`^host (\S+) is quarantined: `)

// logRecord holds the fields of a node's log record that triggers use.
type logRecord struct {
	Node    string `json:"node"`
	Message string `json:"msg"`
	Job     string `json:"job"`
	Step    string `json:"step"`
	Event   string `json:"event"`
}

// logServer is a FUSE file system with one log file for each node. A node's write returns only
// after the trigger has run, so a trigger kills or pauses an unmodified executable at an exact
// step of a protocol. A node whose write has timed out runs on, and the trigger then finds it at a later step.
type logServer struct {
	fs.Inode
	mountPoint string

	mu sync.Mutex
	// file receives the lines of all nodes.
	file *queuedWriter
	// trigger must not wait for a node.
	trigger func(logRecord)
	// history, once it is set, receives the quarantines.
	history   *History
	leader    string
	hasPanics bool
	// eventCounts counts the logged events by type. A coordinator and the leader may each log the same one.
	eventCounts map[string]int
}

type logFile struct {
	fs.Inode
	server *logServer
	// partialLine is the end of the writes so far, after the last newline. The server's mu guards it.
	partialLine []byte
}

func startLogServer(t *testing.T, mountPoint, outputPath string) *logServer {
	file, err := os.Create(outputPath)
	requireSuccess(t, err)
	requireSuccess(t, os.MkdirAll(mountPoint, 0o755))
	s := &logServer{mountPoint: mountPoint, file: &queuedWriter{file: file}, eventCounts: map[string]int{}}
	// go-fuse opens the device without O_CLOEXEC. A node that inherited it would keep the connection
	// open after this process is killed, and wait forever for its own write.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	_, err = fs.Mount(mountPoint, s, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true, DisableXAttrs: true}})
	requireSuccess(t, errors.Join(err, unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)))
	t.Cleanup(func() {
		_ = syscall.Unmount(mountPoint, syscall.MNT_DETACH)
		s.file.Close()
	})
	return s
}

func (s *logServer) getPath(nodeName string) string {
	return filepath.Join(s.mountPoint, nodeName)
}

func (s *logServer) setTrigger(trigger func(logRecord)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trigger = trigger
}

func (s *logServer) setHistory(history *History) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.history = history
}

// getLeader returns the manager that last logged its election.
func (s *logServer) getLeader() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader
}

func (s *logServer) countEvents(eventType string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.eventCounts[eventType]
}

func (s *logServer) appendLine(source, text string) {
	fmt.Fprintf(s.file, "%s: %s\n", source, text)
}

func (s *logServer) Lookup(ctx context.Context, _ string, entry *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	entry.Mode = 0o666
	return s.NewInode(ctx, &logFile{server: s}, fs.StableAttr{Mode: syscall.S_IFREG}), 0
}

func (f *logFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, 0
}

// Write takes any part of the log, because a node whose write has timed out queues its records.
func (f *logFile) Write(_ context.Context, _ fs.FileHandle, data []byte, _ int64) (uint32, syscall.Errno) {
	s := f.server
	s.mu.Lock()
	defer s.mu.Unlock()
	text := slices.Concat(f.partialLine, data)
	length := bytes.LastIndexByte(text, '\n') + 1
	f.partialLine = text[length:]
	for line := range bytes.Lines(text[:length]) {
		s.handleLineLocked(line)
	}
	return uint32(len(data)), 0
}

func (s *logServer) handleLineLocked(line []byte) {
	_, _ = s.file.Write(line)
	var record logRecord
	if json.Unmarshal(line, &record) != nil {
		s.hasPanics = s.hasPanics || bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: "))
	}
	s.eventCounts[record.Event]++
	if record.Event == "leader_elected" {
		s.leader = record.Node
	}
	if match := quarantinePattern.FindStringSubmatch(record.Message); match != nil && s.history != nil {
		s.history.Append(Record{QuarantinedHost: match[1]})
	}
	if s.trigger != nil {
		s.trigger(record)
	}
}

func TestLogServerParsesLinesAcrossWrites(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "nodes.log"))
	requireSuccess(t, err)
	server := &logServer{file: &queuedWriter{file: output}, eventCounts: map[string]int{}}
	defer server.file.Close()
	file := &logFile{server: server}
	for _, data := range []string{`{"node":"a","event":"leader_elected"}` + "\n" + `{"event":"job_held"}` + "\n" + `{"event":`, `"job_held"}` + "\n", "panic: ", "reason\n"} {
		_, _ = file.Write(t.Context(), nil, []byte(data), 0)
	}
	if leader, count := server.getLeader(), server.countEvents("job_held"); leader != "a" || count != 2 || !server.hasPanics {
		t.Errorf("the leader is %q, with %d events and hasPanics=%t, expected \"a\", 2 and true", leader, count, server.hasPanics)
	}
}
