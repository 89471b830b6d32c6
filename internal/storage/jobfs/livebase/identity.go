package livebase

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// networkFileSystems are the types that several machines mount. The value is the name in an identity.
var networkFileSystems = map[int64]string{
	unix.NFS_SUPER_MAGIC: "nfs", unix.CEPH_SUPER_MAGIC: "ceph", unix.SMB2_SUPER_MAGIC: "smb", unix.CIFS_SUPER_MAGIC: "smb", unix.AFS_SUPER_MAGIC: "afs",
	unix.AFS_FS_MAGIC: "afs", unix.OCFS2_SUPER_MAGIC: "ocfs2", 0x01161970: "gfs2", 0x0bd00bd0: "lustre", 0x47504653: "gpfs", 0x19830326: "beegfs",
	0xaad7aaea: "panfs", 0x18031977: "weka",
}

// localFileSystems are the types that only one machine mounts.
var localFileSystems = map[int64]bool{
	unix.EXT4_SUPER_MAGIC: true, unix.XFS_SUPER_MAGIC: true, unix.BTRFS_SUPER_MAGIC: true, unix.F2FS_SUPER_MAGIC: true, unix.TMPFS_MAGIC: true,
	unix.OVERLAYFS_SUPER_MAGIC: true, 0x2fc12fc1: true, // ZFS
}

// Identity describes a directory as one thread finds it.
type Identity struct {
	// Text is the same exactly on the machines that share the directory. A local file system is shared only within one boot of one
	// machine, because a cloned disk has the same inode numbers and times.
	Text string
	// Access has the thread's R_OK, W_OK and X_OK bits.
	Access uint32
}

// IdentifyDirectory follows no symbolic link. isDeclaredShared is the operator's word that a file system of an unknown type is not local.
func IdentifyDirectory(directory string, isDeclaredShared bool) (identity Identity, err error) {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, directory, &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return identity, err
	}
	defer unix.Close(descriptor)
	var status unix.Statx_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_INO, &status), unix.Fstatfs(descriptor, &fileSystem)); err != nil {
		return identity, err
	}
	for _, access := range []uint32{unix.R_OK, unix.W_OK, unix.X_OK} {
		if checkAccess(descriptor, access) == nil {
			identity.Access |= access
		}
	}
	if kind, isNetwork := networkFileSystems[fileSystem.Type]; isNetwork || isDeclaredShared && !localFileSystems[fileSystem.Type] {
		identity.Text = fmt.Sprint(kind, " ", status.Ino)
		return identity, nil
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	name, nameErr := NameFileSystem(directory) // A container may have another, which each start of the job would refuse.
	identity.Text = fmt.Sprint(strings.TrimSpace(string(bootID)), " ", name, " ", status.Dev_major, ":", status.Dev_minor, " ", status.Ino)
	return identity, errors.Join(err, nameErr)
}

// IdentifyDirectory is the function of that name, with the owner's permissions.
func (r *Reader) IdentifyDirectory(ctx context.Context, directory string, isDeclaredShared bool) (Identity, error) {
	return runAsOwner(ctx, r.threads, func() (Identity, error) { return IdentifyDirectory(directory, isDeclaredShared) }, nil)
}

// NameFileSystem returns a text that outlasts a reboot, and differs on a host that lacks the file system of directory. A directory that does not
// exist has that of its nearest ancestor, because the user may remove it while a job runs.
func NameFileSystem(directory string) (string, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(directory, &fileSystem)
	for ; (errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR)) && directory != "/"; err = unix.Statfs(directory, &fileSystem) {
		directory = path.Dir(directory)
	}
	if !localFileSystems[fileSystem.Type] || err != nil {
		return fmt.Sprintf("type %#x", fileSystem.Type), err
	}
	machineID, _ := os.ReadFile("/etc/machine-id") // A container may have none.
	return fmt.Sprintf("type %#x of machine %016x", fileSystem.Type, xxh3.Hash(machineID)), nil
}

// CheckFileSystem returns an error unless NameFileSystem has the expected result for directory.
func (r *Reader) CheckFileSystem(ctx context.Context, directory, expected string) error {
	actual, err := runAsOwner(ctx, r.threads, func() (string, error) { return NameFileSystem(directory) }, nil)
	if err == nil && actual != expected {
		err = fmt.Errorf("this host has a file system of %s there, expected the one of %s", actual, expected)
	}
	return err
}
