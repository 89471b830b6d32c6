package fileview

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// TranslateStat changes the result of a call of ListStatSyscalls that has succeeded, before its thread
// continues. It returns the kernel's numbers of the file, or zeros if the result cannot be read.
func (v *View) TranslateStat(call Call) (key Key) {
	threadID, number, arguments := call.GetRequest()
	table, address := v.GetTable(), arguments[statBufferIndexes[number]]
	if number == unix.SYS_STATX {
		UpdateMemory(threadID, address, func(stat *unix.Statx_t) {
			native := convertStatx(stat)
			guest := table.Translate(native)
			key = native.Key
			stat.Dev_major, stat.Dev_minor, stat.Ino = unix.Major(guest.Device), unix.Minor(guest.Device), guest.Inode
			if guest.ChangeTime != native.ChangeTime {
				stat.Ctime = unix.StatxTimestamp{Sec: guest.ChangeTime / 1e9, Nsec: uint32(guest.ChangeTime % 1e9)}
			}
			if guest.BirthTime != native.BirthTime && stat.Mask&unix.STATX_BTIME != 0 {
				stat.Btime = unix.StatxTimestamp{Sec: guest.BirthTime / 1e9, Nsec: uint32(guest.BirthTime % 1e9)}
			}
		})
		return key
	}
	UpdateMemory(threadID, address, func(stat *unix.Stat_t) {
		key = Key{stat.Dev, stat.Ino}
		guest := table.Translate(Identity{Key: key, ChangeTime: stat.Ctim.Nano()})
		if stat.Dev, stat.Ino = guest.Device, guest.Inode; guest.ChangeTime != stat.Ctim.Nano() {
			stat.Ctim = unix.NsecToTimespec(guest.ChangeTime)
		}
	})
	return key
}

// UpdateMemory does nothing if the thread was killed, or another thread has unmapped address.
func UpdateMemory[T unix.Stat_t | unix.Statx_t | unix.Rusage | unix.Tms | unix.Timespec](threadID int, address uint64, update func(*T)) {
	value := new(T)
	size := int(unsafe.Sizeof(*value))
	local := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(value)), Len: uint64(size)}}
	remote := []unix.RemoteIovec{{Base: uintptr(address), Len: size}}
	if count, _ := unix.ProcessVMReadv(threadID, local, remote, 0); count == size {
		update(value)
		_, _ = unix.ProcessVMWritev(threadID, local, remote, 0)
	}
}
