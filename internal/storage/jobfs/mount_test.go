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

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

func TestConcurrentAppendsKeepEveryRecord(t *testing.T) {
	job := StartJob(t, t.TempDir())
	mounts := []TestMount{job.Mount(0, 0), job.Mount(0, 1), job.Mount(1, 2), job.Mount(2, 3)}
	const recordCount = 500
	var writers sync.WaitGroup
	for rank, mount := range mounts {
		writers.Go(func() {
			descriptor := mount.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
			for index := range recordCount {
				Must(unix.Write(descriptor, fmt.Appendf(nil, "%d %d\n", rank, index)))
			}
			Check(unix.Close(descriptor))
		})
	}
	writers.Wait()
	nextIndexes := [4]int{}
	for line := range strings.Lines(mounts[3].ReadText("log")) {
		var rank, index int
		Must(fmt.Sscan(line, &rank, &index))
		ExpectEqual(t, "record index", index, nextIndexes[rank])
		nextIndexes[rank]++
	}
	ExpectEqual(t, "record counts", nextIndexes, [4]int{recordCount, recordCount, recordCount, recordCount})
}

func TestCompletedWriteIsVisibleWhileItIsStillInFlight(t *testing.T) {
	job := StartJob(t, t.TempDir())
	job.roundTrip = 20 * time.Millisecond
	writer := job.Mount(0, 0)
	job.roundTrip = 0
	reader := job.Mount(1, 1)
	for round := range 10 {
		writer.WriteText(fmt.Sprint(round), "complete")
		ExpectEqual(t, "contents", reader.ReadText(fmt.Sprint(round)), "complete")
	}
}

func TestReplacedFileIsNeverMissing(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"state": "valid"}))
	writer, reader := job.Mount(0, 0), job.Mount(1, 1)
	var replacer sync.WaitGroup
	defer replacer.Wait()
	replacer.Go(func() {
		for range 300 {
			writer.WriteText("next", "valid")
			Check(unix.Rename(writer.GetPath("next"), writer.GetPath("state")))
		}
	})
	for range 300 {
		ExpectEqual(t, "contents", reader.ReadText("state"), "valid")
	}
}

func TestReopenPathIgnoresPermissionsAndUnlinkedFilesDoNotLeak(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"kept": "data", "forgotten": "data"}))
	mount := job.Mount(0, 0)
	kept, forgotten := mount.open("kept", unix.O_RDWR), mount.open("forgotten", unix.O_RDWR)
	inode := getInodeNumber(kept)
	Check(unix.Fchmod(kept, 0))
	_, err := ReadPath(mount.GetPath("kept"))
	ExpectEqual(t, "open without permission", err, error(unix.EACCES))
	Check(errors.Join(unix.Unlink(mount.GetPath("kept")), unix.Unlink(mount.GetPath("forgotten"))))
	job.Checkpoint(mount)
	job.Restart()
	_, _ = unix.Close(kept), unix.Close(forgotten)
	countInodes := func() int { return inspectServer(job, func(s *Server) int { return len(s.tree.Inodes) }) }

	job.Checkpoint()
	job.Restart()
	ExpectEqual(t, "inodes before the rank remounts", countInodes(), 3)
	mount = job.MountWithConfig(0, fsclient.MountConfig{UID: testUID, Restoring: true})
	kept = mount.open(dirformat.GetReopenPath(inode), unix.O_RDWR)
	Check(mount.FinishRestore(context.Background()))
	ExpectEqual(t, "contents", string(Must(readDescriptor(kept))), "data")
	ExpectEqual(t, "inodes after the restore", countInodes(), 2)
	Check(unix.Close(kept))
	mount.flush()
	ExpectEqual(t, "inodes after the close", countInodes(), 1)
}

func TestDirectoryOffsetSurvivesRestore(t *testing.T) {
	files := map[string]string{}
	for index := range 300 {
		files[fmt.Sprint("file", index)] = ""
	}
	job := StartJob(t, CreateFiles(t.TempDir(), files))
	mount := job.Mount(0, 0)
	var offset int64
	for {
		descriptor, buffer := mount.open(".", unix.O_DIRECTORY), make([]byte, 2000)
		Must(unix.Seek(descriptor, offset, unix.SEEK_SET))
		_, _, names := unix.ParseDirent(buffer[:Must(unix.Getdents(descriptor, buffer))], -1, nil)
		offset = Must(unix.Seek(descriptor, 0, unix.SEEK_CUR))
		Check(unix.Close(descriptor))
		if len(names) == 0 {
			break
		}
		for _, name := range names {
			Check(unix.Unlink(mount.GetPath(name)))
			delete(files, name)
		}
		job.Checkpoint(mount)
		job.Restart()
		mount = job.Mount(0, 0)
	}
	ExpectEqual(t, "entries never listed", len(files), 0)
}

func TestShellInAnotherUserNamespace(t *testing.T) {
	input := t.TempDir()
	Check(os.WriteFile(filepath.Join(input, "cat"), Must(os.ReadFile(Must(exec.LookPath("cat")))), 0o755))
	job := StartJob(t, input)
	mount := job.Mount(0, 0)
	Check(errors.Join(os.Chmod(filepath.Dir(job.directory), 0o755), os.Chmod(job.directory, 0o755)))
	command := mount.RunShell(`echo text >a; ln -s a b; ./cat b; touch -d @-5 a; stat -c '%u %Y' a; truncate -s 1T sparse
		stat -f -c %l .; chmod a-w a; (echo x >a) 2>/dev/null || echo denied; ls -l /proc/self/fd | grep -c /dev/fuse`)
	mapping := []syscall.SysProcIDMap{{ContainerID: testUID, HostID: testUID, Size: 1}}
	command.SysProcAttr = &unix.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
		Credential: &syscall.Credential{Uid: testUID, Gid: testUID, NoSetGroups: true},
	}
	output, err := command.CombinedOutput()
	ExpectEqual(t, fmt.Sprint("output with error ", err), string(output), "text\n4711 -5\n255\ndenied\n0\n")
}

func TestSnapshotStoresOnlyChangedPages(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"large": string(createRandomBytes(1, 8<<20))}))
	mount := job.Mount(0, 0)
	descriptor := mount.open("large", unix.O_RDWR)
	Must(unix.Pwrite(descriptor, []byte("changed"), 5<<20))
	Check(unix.Close(descriptor))
	ExpectEqual(t, "bytes of one data page and the tree", job.Checkpoint(mount), 2*4096)
	ExpectEqual(t, "bytes of the tree", job.Checkpoint(mount), 4096)
	descriptor = mount.open("large", unix.O_RDWR)
	Must(unix.Pwrite(descriptor, createRandomBytes(2, 2<<20), 0))
	job.Checkpoint(mount)
	Must(unix.Pwrite(descriptor, []byte("changed"), 1<<20))
	Check(unix.Close(descriptor))
	ExpectEqual(t, "bytes of one data page, the tree and the volume's index", job.Checkpoint(mount), 3*4096)
}

func TestFailureBlocksRequestsUntilDisconnect(t *testing.T) {
	for name, injectFailure := range map[string]func(*TestJob){
		"connection": func(job *TestJob) { Check(job.serverConns[0].Close()) },
		"storage":    func(job *TestJob) { Check(job.server.storage.scratch.Close()) },
	} {
		t.Run(name, func(t *testing.T) {
			job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"file": "data"}))
			mount := job.Mount(0, 0)
			injectFailure(job)
			results := make(chan error)
			go func() {
				truncateErr := unix.Truncate(mount.GetPath("file"), 1)
				_, readErr := ReadPath(mount.GetPath("file"))
				results <- errors.Join(truncateErr, readErr)
			}()
			reported, isDisconnected := <-job.failures, name == "connection"
			if isDisconnected {
				reported = errors.Join(reported, <-job.failures) // by the server and by the client
			}
			ExpectEqual(t, "a callback reports a disconnection", errors.Is(reported, wire.ErrDisconnected), isDisconnected)
			flushErr := mount.Flush(context.Background())
			ExpectEqual(t, "flush fails", flushErr != nil, true)
			ExpectEqual(t, "flush reports a disconnection", errors.Is(flushErr, wire.ErrDisconnected), isDisconnected)
			ExpectEqual(t, "further reports", len(job.failures), 0)
			select {
			case err := <-results:
				t.Fatalf("truncate and read returned %v, expected them to block", err)
			case <-time.After(50 * time.Millisecond):
			}
			mount.Disconnect()
			ExpectEqual(t, "a call fails after Disconnect", <-results != nil, true)
		})
	}
}

func TestJobDoesNotDependOnHostWithoutRunningRanks(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"file": "old"}))
	source, destination := job.Mount(0, 0), job.MountWithConfig(1, fsclient.MountConfig{Restoring: true})
	source.WriteText("file", "source")
	ExpectEqual(t, "contents", destination.ReadText("file"), "source")
	survivor := job.Mount(2, 1)
	job.moveVolume(0, 2)
	source.Disconnect()
	Check(job.serverConns[1].Close())
	ExpectEqual(t, "contents after the move", survivor.ReadText("file"), "source")
	survivor.WriteText("file", "new")
	job.Checkpoint(survivor)
	ExpectEqual(t, "contents after the first host mounts again", job.Mount(0, 0).ReadText("file"), "new")
}
