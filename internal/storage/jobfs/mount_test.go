package jobfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestConcurrentAppendsKeepEveryRecord(t *testing.T) {
	job := startJob(t, t.TempDir())
	mounts := []testMount{job.mount(0, 0), job.mount(0, 1), job.mount(1, 2), job.mount(2, 3)}
	const recordCount = 500
	var writers sync.WaitGroup
	for rank, mount := range mounts {
		writers.Go(func() {
			descriptor := mount.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
			for index := range recordCount {
				must(unix.Write(descriptor, fmt.Appendf(nil, "%d %d\n", rank, index)))
			}
			check(unix.Close(descriptor))
		})
	}
	writers.Wait()
	nextIndexes := [4]int{}
	for line := range strings.Lines(mounts[3].readText("log")) {
		var rank, index int
		must(fmt.Sscan(line, &rank, &index))
		expectEqual(t, "record index", index, nextIndexes[rank])
		nextIndexes[rank]++
	}
	expectEqual(t, "record counts", nextIndexes, [4]int{recordCount, recordCount, recordCount, recordCount})
}

func TestCompletedWriteIsVisibleWhileItIsStillInFlight(t *testing.T) {
	job := startJob(t, t.TempDir())
	job.roundTrip = 20 * time.Millisecond
	writer := job.mount(0, 0)
	job.roundTrip = 0
	reader := job.mount(1, 1)
	for round := range 10 {
		writer.writeText(fmt.Sprint(round), "complete")
		expectEqual(t, "contents", reader.readText(fmt.Sprint(round)), "complete")
	}
}

func TestReplacedFileIsNeverMissing(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"state": "valid"}))
	writer, reader := job.mount(0, 0), job.mount(1, 1)
	var replacer sync.WaitGroup
	defer replacer.Wait()
	replacer.Go(func() {
		for range 300 {
			writer.writeText("next", "valid")
			check(unix.Rename(writer.getPath("next"), writer.getPath("state")))
		}
	})
	for range 300 {
		expectEqual(t, "contents", reader.readText("state"), "valid")
	}
}

func TestReopenPathIgnoresPermissionsAndUnlinkedFilesDoNotLeak(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"kept": "data", "forgotten": "data"}))
	mount := job.mount(0, 0)
	kept, forgotten := mount.open("kept", unix.O_RDWR), mount.open("forgotten", unix.O_RDWR)
	inode := getInodeNumber(kept)
	check(unix.Fchmod(kept, 0))
	_, err := readPath(mount.getPath("kept"))
	expectEqual(t, "open without permission", err, error(unix.EACCES))
	check(errors.Join(unix.Unlink(mount.getPath("kept")), unix.Unlink(mount.getPath("forgotten"))))
	job.checkpoint(mount)
	job.restart()
	_, _ = unix.Close(kept), unix.Close(forgotten)
	countInodes := func() int { return inspectServer(job, func(s *Server) int { return len(s.tree.inodes) }) }

	job.checkpoint()
	job.restart()
	expectEqual(t, "inodes before the rank remounts", countInodes(), 3)
	mount = job.mountWithConfig(0, MountConfig{UID: testUID, Restoring: true})
	kept = mount.open(GetReopenPath(inode), unix.O_RDWR)
	check(mount.FinishRestore(context.Background()))
	expectEqual(t, "contents", string(must(readDescriptor(kept))), "data")
	expectEqual(t, "inodes after the restore", countInodes(), 2)
	check(unix.Close(kept))
	mount.flush()
	expectEqual(t, "inodes after the close", countInodes(), 1)
}

func TestDirectoryOffsetSurvivesRestore(t *testing.T) {
	files := map[string]string{}
	for index := range 300 {
		files[fmt.Sprint("file", index)] = ""
	}
	job := startJob(t, createFiles(t.TempDir(), files))
	mount := job.mount(0, 0)
	var offset int64
	for {
		descriptor, buffer := mount.open(".", unix.O_DIRECTORY), make([]byte, 2000)
		must(unix.Seek(descriptor, offset, unix.SEEK_SET))
		_, _, names := unix.ParseDirent(buffer[:must(unix.Getdents(descriptor, buffer))], -1, nil)
		offset = must(unix.Seek(descriptor, 0, unix.SEEK_CUR))
		check(unix.Close(descriptor))
		if len(names) == 0 {
			break
		}
		for _, name := range names {
			check(unix.Unlink(mount.getPath(name)))
			delete(files, name)
		}
		job.checkpoint(mount)
		job.restart()
		mount = job.mount(0, 0)
	}
	expectEqual(t, "entries never listed", len(files), 0)
}

func TestShellInAnotherUserNamespace(t *testing.T) {
	input := t.TempDir()
	check(os.WriteFile(filepath.Join(input, "cat"), must(os.ReadFile(must(exec.LookPath("cat")))), 0o755))
	job := startJob(t, input)
	mount := job.mount(0, 0)
	check(errors.Join(os.Chmod(filepath.Dir(job.directory), 0o755), os.Chmod(job.directory, 0o755)))
	command := mount.runShell(`echo text >a; ln -s a b; ./cat b; touch -d @-5 a; stat -c '%u %Y' a; truncate -s 1T sparse
		stat -f -c %l .; chmod a-w a; (echo x >a) 2>/dev/null || echo denied; ls -l /proc/self/fd | grep -c /dev/fuse`)
	mapping := []syscall.SysProcIDMap{{ContainerID: testUID, HostID: testUID, Size: 1}}
	command.SysProcAttr = &unix.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
		Credential: &syscall.Credential{Uid: testUID, Gid: testUID, NoSetGroups: true},
	}
	output, err := command.CombinedOutput()
	expectEqual(t, fmt.Sprint("output with error ", err), string(output), "text\n4711 -5\n255\ndenied\n0\n")
}

func TestSnapshotStoresOnlyChangedPages(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"large": string(createRandomBytes(1, 8<<20))}))
	mount := job.mount(0, 0)
	descriptor := mount.open("large", unix.O_RDWR)
	must(unix.Pwrite(descriptor, []byte("changed"), 5<<20))
	check(unix.Close(descriptor))
	expectEqual(t, "bytes of one data page and the tree", job.checkpoint(mount), 2*4096)
	expectEqual(t, "bytes of the tree", job.checkpoint(mount), 4096)
	descriptor = mount.open("large", unix.O_RDWR)
	must(unix.Pwrite(descriptor, createRandomBytes(2, 2<<20), 0))
	job.checkpoint(mount)
	must(unix.Pwrite(descriptor, []byte("changed"), 1<<20))
	check(unix.Close(descriptor))
	expectEqual(t, "bytes of one data page, the tree and the volume's index", job.checkpoint(mount), 3*4096)
}

func TestFailureBlocksRequestsUntilDisconnect(t *testing.T) {
	for name, injectFailure := range map[string]func(*testJob){
		"connection": func(job *testJob) { check(job.serverConns[0].Close()) },
		"storage":    func(job *testJob) { check(job.server.storage.scratch.Close()) },
	} {
		t.Run(name, func(t *testing.T) {
			job := startJob(t, createFiles(t.TempDir(), map[string]string{"file": "data"}))
			mount := job.mount(0, 0)
			injectFailure(job)
			results := make(chan error)
			go func() {
				truncateErr := unix.Truncate(mount.getPath("file"), 1)
				_, readErr := readPath(mount.getPath("file"))
				results <- errors.Join(truncateErr, readErr)
			}()
			reported, isDisconnected := <-job.failures, name == "connection"
			if isDisconnected {
				reported = errors.Join(reported, <-job.failures) // by the server and by the client
			}
			expectEqual(t, "a callback reports a disconnection", errors.Is(reported, ErrDisconnected), isDisconnected)
			flushErr := mount.Flush(context.Background())
			expectEqual(t, "flush fails", flushErr != nil, true)
			expectEqual(t, "flush reports a disconnection", errors.Is(flushErr, ErrDisconnected), isDisconnected)
			expectEqual(t, "further reports", len(job.failures), 0)
			select {
			case err := <-results:
				t.Fatalf("truncate and read returned %v, expected them to block", err)
			case <-time.After(50 * time.Millisecond):
			}
			mount.Disconnect()
			expectEqual(t, "a call fails after Disconnect", <-results != nil, true)
		})
	}
}

func TestJobDoesNotDependOnHostWithoutRunningRanks(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"file": "old"}))
	source, destination := job.mount(0, 0), job.mountWithConfig(1, MountConfig{Restoring: true})
	source.writeText("file", "source")
	expectEqual(t, "contents", destination.readText("file"), "source")
	survivor := job.mount(2, 1)
	job.moveVolume(0, 2)
	source.Disconnect()
	check(job.serverConns[1].Close())
	expectEqual(t, "contents after the move", survivor.readText("file"), "source")
	survivor.writeText("file", "new")
	job.checkpoint(survivor)
	expectEqual(t, "contents after the first host mounts again", job.mount(0, 0).readText("file"), "new")
}
