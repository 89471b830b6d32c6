package jobfs

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// syncRecorder is a file system that knows which inodes have changes that were not synced. Like NFS,
// it has no flags for rename.
type syncRecorder struct {
	fuse.RawFileSystem
	// unsyncedNodes has node IDs as keys.
	unsyncedNodes sync.Map
	writeCount    atomic.Int32
	isSyncFailing atomic.Bool
	// beforeRename, if set, precedes each rename.
	beforeRename atomic.Pointer[func(oldName, newName string)]
}

func mountSyncRecorder(t *testing.T, source string) (recorder *syncRecorder, mountPoint string) {
	recorder = &syncRecorder{RawFileSystem: fusefs.NewNodeFS(Must(fusefs.NewLoopbackRoot(source)), &fusefs.Options{})}
	mountPoint = t.TempDir()
	// With passthrough, the kernel would not send the writes.
	server := Must(fuse.NewServer(recorder, mountPoint, &fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH}))
	go server.Serve()
	Check(server.WaitMount())
	t.Cleanup(func() { Check(server.Unmount()) })
	return recorder, mountPoint
}

func (r *syncRecorder) Writev(cancel <-chan struct{}, input *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	r.unsyncedNodes.Store(input.NodeId, "file contents")
	r.writeCount.Add(1)
	return r.RawFileSystem.Writev(cancel, input, data)
}

func (r *syncRecorder) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, output *fuse.EntryOut) fuse.Status {
	r.unsyncedNodes.Store(input.NodeId, "new directory "+name)
	return r.RawFileSystem.Mkdir(cancel, input, name, output)
}

func (r *syncRecorder) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	r.unsyncedNodes.Store(header.NodeId, "removal of "+name)
	return r.RawFileSystem.Unlink(cancel, header, name)
}

func (r *syncRecorder) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	// The changes within a directory no longer matter once its removal is durable.
	var removed fuse.EntryOut
	if r.Lookup(cancel, header, name, &removed).Ok() {
		r.unsyncedNodes.Delete(removed.NodeId)
	}
	r.unsyncedNodes.Store(header.NodeId, "removal of "+name)
	return r.RawFileSystem.Rmdir(cancel, header, name)
}

func (r *syncRecorder) Link(cancel <-chan struct{}, input *fuse.LinkIn, name string, output *fuse.EntryOut) fuse.Status {
	r.unsyncedNodes.Store(input.NodeId, "new name "+name)
	return r.RawFileSystem.Link(cancel, input, name, output)
}

func (r *syncRecorder) Rename(cancel <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	if input.Flags != 0 {
		return fuse.EINVAL
	}
	if hook := r.beforeRename.Load(); hook != nil {
		(*hook)(oldName, newName)
	}
	r.unsyncedNodes.Store(input.NodeId, "new name "+newName)
	return r.RawFileSystem.Rename(cancel, input, oldName, newName)
}

func (r *syncRecorder) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if r.isSyncFailing.Load() {
		return fuse.EIO
	}
	r.unsyncedNodes.Delete(input.NodeId)
	return fuse.OK
}

func (r *syncRecorder) FsyncDir(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	return r.Fsync(cancel, input)
}

func TestOutputIsDurableBeforeItIsReported(t *testing.T) {
	source := CreateFiles(t.TempDir(), map[string]string{"restart": "input", "old/renamed": "input"})
	job := StartJob(t, source)
	job.RunScript(t, job.Mount(0, 0), "mkdir -p new/inner; mv old/renamed new/inner; printf job | tee restart >edited")
	CreateFiles(source, map[string]string{"edited": "user"})
	recorder, directory := mountSyncRecorder(t, source)
	stream := ExportStream(job)

	recorder.isSyncFailing.Store(true)
	_, err := transfer.ApplyChanges(context.Background(), bytes.NewReader(stream), directory)
	ExpectEqual(t, "error is EIO", errors.Is(err, syscall.EIO), true)
	for _, name := range []string{"restart", "old/renamed"} {
		ExpectEqual(t, name+" after a failed sync", string(Must(os.ReadFile(filepath.Join(source, name)))), "input")
	}

	recorder.isSyncFailing.Store(false)
	recorder.unsyncedNodes.Clear()
	recorder.writeCount.Store(0)
	Must(transfer.ApplyChanges(context.Background(), bytes.NewReader(stream), directory))
	ExpectTree(t, source, map[string]string{
		"restart": `644 "job"`, "edited": `644 "job"`, "edited.replaced": `644 "user"`,
		"old": "directory 755", "new": "directory 755", "new/inner": "directory 755", "new/inner/renamed": `644 "input"`,
	})
	Must(transfer.ApplyChanges(context.Background(), bytes.NewReader(stream), filepath.Join(directory, "old/created/output")))
	ExpectEqual(t, "write count, with one for each lease", recorder.writeCount.Load(), 8)
	for _, change := range recorder.unsyncedNodes.Range {
		t.Errorf("%s: not synced", change)
	}
}
