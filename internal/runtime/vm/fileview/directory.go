package fileview

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// SetNativeDevices names the devices whose directories the kernel lists itself, since their inode
// numbers and offsets are the same on every host: the job directory and /proc.
func (v *View) SetNativeDevices(devices []uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.nativeDevices = devices
}

// RestoreListing makes the offsets of saved valid in the directory with the key native.
func (v *View) RestoreListing(native Key, saved *vmpb.DirectoryListing) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.listings == nil {
		v.listings = map[Key]*listing{}
	}
	v.listings[native] = newListing(proto.CloneOf(saved))
}

// AddEntries gives the entries of directory, a restored description, the inode numbers of its listing.
func (t *Table) AddEntries(directory int, nativeDevice uint64, saved *vmpb.Description) error {
	records, err := readAllRecords(directory)
	l := newListing(saved.Listing)
	for _, entry := range records {
		if index, found := l.indexByName[entry.name]; found {
			guest := &vmpb.FileIdentity{Device: saved.Identity.GetDevice(), Inode: saved.Listing.Entries[index].Inode}
			t.AddFile(Identity{Key: Key{nativeDevice, entry.inode}}, guest)
		}
	}
	_, seekError := unix.Seek(directory, saved.Offset, io.SeekStart)
	return errors.Join(err, seekError)
}

// RetainListings returns the directories that are not in isOpen to their native offsets.
func (v *View) RetainListings(isOpen map[Key]bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.listings, func(native Key, _ *listing) bool { return !isOpen[native] })
}

// CaptureListing returns the listing and the file offset of directory, a description of a frozen
// guest that is at offset. The listing is nil if the directory was removed.
func (v *View) CaptureListing(directory int, native Key, offset int64) (*vmpb.DirectoryListing, int64, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	// Only the description knows its next entry: before Linux 6.6, an offset of tmpfs is an index,
	// which a removal outdates.
	following, followingError := readRecords(directory, maxReadSize)
	all, err := readAllRecords(directory)
	var saved *vmpb.DirectoryListing
	if err = cmp.Or(followingError, err); err == nil {
		l := v.listings[native]
		if l == nil {
			l = newListing(encodeListing(all))
			offset = findCurrentOffset(l, following, offset)
		}
		l.update(all)
		saved = proto.CloneOf(l.saved)
		for _, entry := range saved.Entries {
			if entry.Inode = l.current[string(entry.Name)].inode; entry.Inode != 0 {
				entry.Inode = v.translateInode(native.Device, entry.Inode)
			}
		}
	} else if errors.Is(err, unix.ENOENT) {
		err = nil
	}
	_, seekError := unix.Seek(directory, offset, io.SeekStart)
	return saved, offset, errors.Join(err, seekError)
}

func (v *View) translateInode(device, inode uint64) uint64 {
	return v.GetTable().Translate(Identity{Key: Key{device, inode}}).Inode
}

// findCurrentOffset returns the offset in l of a description at offset whose next entries are following.
func findCurrentOffset(l *listing, following []record, offset int64) int64 {
	for _, entry := range following {
		if index, found := l.indexByName[entry.name]; found {
			return l.getOffset(index)
		}
		offset = entry.nextOffset
	}
	if len(following) == 0 {
		return l.saved.EndOffset
	}
	return offset
}

// ServeDirectoryRead answers getdents. It blocks for as long as the file system does.
func (v *View) ServeDirectoryRead(call Call) {
	if v.isListedNatively(call) {
		call.RunNatively()
		return
	}
	directory, err := call.FetchFirstArgument()
	if err != nil {
		call.Respond(0, getErrno(err))
		return
	}
	defer unix.Close(directory)
	native, err := ReadIdentity(directory, "")
	if err != nil {
		call.Respond(0, getErrno(err))
		return
	}
	count, err := v.readDirectory(call, directory, native.Key)
	call.Respond(count, getErrno(err))
}

func getErrno(err error) unix.Errno {
	errno, isErrno := errors.AsType[unix.Errno](err)
	if err != nil && !isErrno {
		return unix.EIO
	}
	return errno
}

// isListedNatively reports whether the first argument of call is on one of the native devices. It
// does not duplicate the descriptor, because closing a file of the job directory sends a request.
func (v *View) isListedNatively(call Call) bool {
	threadID, _, arguments := call.GetRequest()
	native, err := ReadIdentity(unix.AT_FDCWD, procfs.FormatPath(threadID, "fd/"+strconv.Itoa(int(int32(arguments[0])))))
	v.mu.Lock()
	defer v.mu.Unlock()
	return err != nil || slices.Contains(v.nativeDevices, native.Device)
}

// readDirectory executes getdents or getdents64.
func (v *View) readDirectory(call Call, directory int, native Key) (int, error) {
	_, number, arguments := call.GetRequest()
	size := min(int(uint32(arguments[2])), maxReadSize)
	v.mu.Lock()
	defer v.mu.Unlock()
	read := readRecords
	if l := v.listings[native]; l != nil {
		read = l.readRecords
	}
	records, err := read(directory, size)
	if err != nil {
		return 0, err
	}
	var buffer []byte
	for _, entry := range records {
		entry.inode = v.translateInode(native.Device, entry.inode)
		buffer = appendRecord(buffer, number, entry)
	}
	return len(buffer), call.WriteMemory(arguments[1], buffer)
}

// readRecords is the function of that name for a description whose file offset is one of l.
func (l *listing) readRecords(directory, size int) (records []record, err error) {
	offset, err := unix.Seek(directory, 0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	defer func() {
		_, seekError := unix.Seek(directory, offset, io.SeekStart)
		err = errors.Join(err, seekError)
	}()
	if offset == 0 || l.current == nil {
		all, err := readAllRecords(directory)
		if err != nil {
			return nil, err
		}
		l.update(all)
	}
	for index := l.findIndex(offset); index < len(l.saved.Entries); index++ {
		entry, found := l.current[string(l.saved.Entries[index].Name)]
		if !found || isRemoved(directory, entry.name) {
			continue
		}
		if size -= getRecordLength(entry.name); size < 0 && len(records) == 0 {
			return nil, unix.EINVAL
		} else if size < 0 {
			break
		}
		entry.nextOffset = l.getOffset(index + 1)
		records, offset = append(records, entry), entry.nextOffset
	}
	return records, nil
}

func isRemoved(directory int, name string) bool {
	var stat unix.Statx_t
	return errors.Is(unix.Statx(directory, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_DONT_SYNC, 0, &stat), unix.ENOENT)
}
