package vm

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// watchedFile counts the reads that threads of this process wait for.
type watchedFile struct {
	fs.MemRegularFile
	ownReadCount atomic.Int64
}

// Open drops the page cache, as on another host.
func (f *watchedFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, 0
}

func (f *watchedFile) Read(ctx context.Context, file fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if caller, found := fuse.FromContext(ctx); found {
		if _, err := os.Stat(fmt.Sprint("/proc/self/task/", caller.Pid)); err == nil {
			f.ownReadCount.Add(1)
		}
	}
	return f.MemRegularFile.Read(ctx, file, buffer, offset)
}

// A process that is killed while one of its threads waits for its own FUSE server never exits.
func TestRestoreDoesNotWaitForJobDirectory(t *testing.T) {
	config, root, program := newConfig(t), &fs.Inode{}, &watchedFile{}
	var err error
	program.Attr.Mode = 0o755
	program.Data, err = os.ReadFile("/bin/sh")
	check(t, err)
	directory := config.Sandbox.Mounts[1].Source
	server, err := fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("sh", root.NewPersistentInode(ctx, program, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	t.Cleanup(func() {
		// MNT_FORCE ends the connection even if another test's sandbox has a copy of the mount.
		check(t, unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH))
		server.Wait()
	})
	r := launchRank(t, config, guestJobPath+"/sh", "-c", "echo waiting; read line; echo done")
	r.waitForStep()
	r.restart()
	r.migrate(func() {})
	r.expectOutput("done\n")
	if count := program.ownReadCount.Load(); count != 0 {
		t.Errorf("the calling process waited for %d reads, expected none", count)
	}
}
