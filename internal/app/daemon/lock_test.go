package daemon

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
)

const directoryVariable = "GANG_TEST_BLOCKED_NODE_DIRECTORY"

// runBlockedNode locks directory, and waits for a request that its own mount never answers.
func runBlockedNode(t *testing.T, directory string) {
	lock, err := LockDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	mountPath := filepath.Join(directory, "job")
	device, err := fusedev.Mount(mountPath, func(fusedev.Request, []byte) { fmt.Println("blocked") }, nil)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = device.Serve() }()
	t.Fatalf("stat returned %v, expected it to block", unix.Stat(filepath.Join(mountPath, "file"), &unix.Stat_t{}))
}

// startBlockedNode returns a process that runs the calling test with directoryVariable, once that is in runBlockedNode.
func startBlockedNode(t *testing.T) (node *exec.Cmd, directory string) {
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("the test needs root and /dev/fuse")
	}
	directory = filepath.Join(t.TempDir(), "data directory")
	if err := os.MkdirAll(filepath.Join(directory, "job"), 0o700); err != nil {
		t.Fatal(err)
	}
	node = exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.SysProcAttr = append(os.Environ(), directoryVariable+"="+directory), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	stdout, err := node.StdoutPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(stdout).ReadString('\n'); line != "blocked\n" {
		t.Fatalf("the node printed %q (%v), expected \"blocked\"", line, err)
	}
	return node, directory
}

func TestExitWatcherReleasesKilledNodeThatWaitsForItsOwnMount(t *testing.T) {
	if directory := os.Getenv(directoryVariable); directory != "" {
		stop, err := fusedev.StartExitWatcher(directory)
		if err != nil {
			t.Fatal(err)
		}
		defer stop()
		runBlockedNode(t, directory)
	}
	node, directory := startBlockedNode(t)
	if err := node.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	rescue := time.AfterFunc(time.Minute, func() { _ = ReleaseKilledNode(directory) })
	if _ = node.Wait(); !rescue.Stop() {
		t.Error("the killed node had not exited after a minute")
	}
}

func TestLockReleasesKilledNodeThatWaitsForItsOwnMount(t *testing.T) {
	if directory := os.Getenv(directoryVariable); directory != "" {
		runBlockedNode(t, directory)
	}
	node, directory := startBlockedNode(t)
	if _, err := LockDirectory(directory); err == nil {
		t.Fatal("LockDirectory took the directory of a live node")
	}
	if err := node.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(200 * time.Millisecond)
	if _, isLocked, _ := FindLockHolder(directory); !isLocked {
		t.Fatal("the killed node released its lock, expected it to wait for its mount")
	}
	lock, err := LockDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	lock.Close()
	_ = node.Wait() // It reports the kill.
}
