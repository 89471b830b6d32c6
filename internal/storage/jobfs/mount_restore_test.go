package jobfs

import (
	"context"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

func TestResolvedFilesReopenWithoutTheServer(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"a/b/kept": "0", "renamed": "1", "unlinked": "2", "protected": "3", "a/replaced": "4"}))
	source := job.Mount(0, 0)
	var files []fsclient.SavedFile
	for _, path := range []string{"a/b/kept", "renamed", "unlinked", "protected", "a/replaced"} {
		descriptor := source.open(path, unix.O_RDWR)
		defer unix.Close(descriptor)
		files = append(files, fsclient.SavedFile{Path: path, Inode: getInodeNumber(descriptor), RequiredAccess: unix.R_OK | unix.W_OK})
	}
	Check(unix.Rename(source.GetPath("renamed"), source.GetPath("other")))
	Check(unix.Unlink(source.GetPath("unlinked")))
	Check(unix.Chmod(source.GetPath("protected"), 0o400))
	Check(unix.Unlink(source.GetPath("a/replaced")))
	source.WriteText("a/replaced", "new")

	destination := job.MountWithConfig(1, fsclient.MountConfig{UID: testUID, Restoring: true})
	Check(destination.ResolveFiles(context.Background(), files))
	ExpectEqual(t, "path of the unchanged file", files[0].Path, "a/b/kept")
	descriptors := inspectServer(job, func(*Server) (descriptors []int) { // The server answers nothing meanwhile.
		for _, file := range files {
			descriptors = append(descriptors, destination.open(file.Path, unix.O_RDWR))
		}
		return descriptors
	})
	Check(destination.FinishRestore(context.Background()))
	for index, descriptor := range descriptors {
		ExpectEqual(t, "contents", string(Must(readDescriptor(descriptor))), fmt.Sprint(index))
		Check(unix.Close(descriptor))
	}
	source.WriteText("a/b/kept", "longer")
	ExpectEqual(t, "contents after the restore", destination.ReadText("a/b/kept"), "longer")
}

func TestResolveFilesReportsChangedSizes(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"growing": "0", "constant": "0"}))
	source, destination := job.Mount(0, 0), job.MountWithConfig(1, fsclient.MountConfig{UID: testUID, Restoring: true})
	var files []fsclient.SavedFile
	for _, path := range []string{"growing", "constant"} {
		var status unix.Stat_t
		Check(unix.Stat(source.GetPath(path), &status))
		files = append(files, fsclient.SavedFile{Path: path, Inode: status.Ino})
	}
	Check(destination.ResolveFiles(context.Background(), files))
	source.WriteText("growing", "01")
	Check(destination.ResolveFiles(context.Background(), files))
	ExpectEqual(t, "IsResized", [2]bool{files[0].IsResized, files[1].IsResized}, [2]bool{true, false})
}

func TestResolvedDirectoriesKeepTheirParents(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"runs/active/member/state": "0"}))
	source := job.Mount(0, 0)
	getInode := func(directory int, path string) uint64 {
		var status unix.Statx_t
		Check(unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status))
		return status.Ino
	}
	Check(unix.Mkdir(source.GetPath("runs/scratch"), 0o700))
	Check(unix.Mkdir(source.GetPath("runs/scratch/stage"), 0o700))
	var files []fsclient.SavedFile
	for _, path := range []string{"runs/active/member", "runs/scratch/stage"} {
		absolute := source.GetPath(path)
		files = append(files, fsclient.SavedFile{
			Path: path, Inode: getInode(unix.AT_FDCWD, absolute), FileType: unix.S_IFDIR,
			Ancestors: []uint64{getInode(unix.AT_FDCWD, absolute+"/.."), getInode(unix.AT_FDCWD, absolute+"/../..")},
		})
	}
	Check(unix.Rename(source.GetPath("runs/active"), source.GetPath("runs/finished")))
	Check(unix.Rmdir(source.GetPath("runs/scratch/stage")))
	Check(unix.Rmdir(source.GetPath("runs/scratch")))

	destination := job.MountWithConfig(1, fsclient.MountConfig{UID: testUID, Restoring: true})
	Check(destination.ResolveFiles(context.Background(), files))
	descriptors := []int{destination.open(files[0].Path, unix.O_PATH), destination.open(files[1].Path, unix.O_PATH)}
	Check(destination.FinishRestore(context.Background()))
	for index, descriptor := range descriptors {
		file := files[index]
		actual := [3]uint64{getInode(descriptor, "."), getInode(descriptor, ".."), getInode(descriptor, "../..")}
		ExpectEqual(t, "inodes of "+file.Path+" and its ancestors", actual, [3]uint64{file.Inode, file.Ancestors[0], file.Ancestors[1]})
		Check(unix.Close(descriptor))
	}
}
