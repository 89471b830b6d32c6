package rank

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// cachedFileSyscalls are those of sandbox.Config.NotifiesCachedFileCalls, with FIONREAD, fcntl and mmap. For them the kernel relies
// on its cached size or pages of a file without a FUSE request, although another VM may have changed the file.
var cachedFileSyscalls = []int{unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE}

func (r *Rank) hasOtherVMs() bool { return r.getSpec().CountRanks() > r.getSpec().GetVMSize() }

func formatDescriptorLink(threadID int, descriptor uint64) string {
	return fmt.Sprintf("/proc/%d/fd/%d", threadID, int32(descriptor))
}

// findJobInode returns the inode that link leads to, or 0 unless it has fileType and is in the job directory.
func (r *Rank) findJobInode(link string, fileType uint16) uint64 {
	// Without AT_STATX_DONT_SYNC, statx would wait for the file system that this process serves.
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &file) != nil ||
		file.Mode&unix.S_IFMT != fileType || unix.Mkdev(file.Dev_major, file.Dev_minor) != r.mount.GetDeviceNumber() {
		return 0
	}
	return file.Ino
}

// prepareCachedFileCall informs the mount of one of cachedFileSyscalls, and then lets it run.
func (r *Rank) prepareCachedFileCall(call vnet.DelegatedCall) {
	threadID, number, arguments := call.GetRequest()
	descriptor := arguments[0]
	if number == unix.SYS_SENDFILE {
		descriptor = arguments[1]
	}
	var err error
	link := formatDescriptorLink(threadID, descriptor)
	switch inode := r.findJobInode(link, unix.S_IFREG); {
	case inode == 0, number == unix.SYS_FCNTL && !isLockFromEnd(threadID, arguments[2]):
	case number == unix.SYS_FCNTL, number == unix.SYS_IOCTL:
		err = r.mount.RefreshSize(r.ctx, inode, link)
	case number == unix.SYS_PWRITEV2:
		r.mount.PrepareAppendFlags(inode)
	default:
		err = r.mount.PrepareCachedRead(r.ctx, inode, link)
	}
	if err == nil { // Otherwise the job directory has failed, and the thread stays blocked until the VM is killed.
		call.RunNatively()
	}
}

// isLockFromEnd reports whether the struct flock at address has SEEK_END.
func isLockFromEnd(threadID int, address uint64) bool {
	var lock unix.Flock_t
	size := int(unsafe.Sizeof(lock))
	local := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&lock)), Len: uint64(size)}}
	_, err := unix.ProcessVMReadv(threadID, local, []unix.RemoteIovec{{Base: uintptr(address), Len: size}}, 0)
	return err == nil && lock.Whence == unix.SEEK_END
}

// mountGuest implements fsclient.Guest. Once the rank is disconnected, its requests need no reply.
type mountGuest struct{ rank *Rank }

func (g mountGuest) CorrectOffset(threadID, descriptor int, assumedOffset, trueOffset uint64, reply func()) {
	if machine := g.rank.waitForMachine(); machine != nil {
		machine.CorrectOffset(threadID, descriptor, assumedOffset, trueOffset, reply)
	}
}

func (g mountGuest) CorrectSeek(threadID, descriptor int, offset int64, reply func()) {
	if machine := g.rank.waitForMachine(); machine != nil {
		machine.CorrectSeek(threadID, descriptor, offset, reply)
	}
}

// HasMapping does not wait for the machine, because a restore closes files.
func (g mountGuest) HasMapping(device, inode uint64) bool {
	machine := g.rank.getMachine()
	return machine == nil || machine.HasMapping(device, inode)
}
