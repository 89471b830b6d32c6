package fileview

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

const (
	// spareDeviceMajor is above the major numbers that Linux assigns to block devices.
	spareDeviceMajor = 4000
	// spareInodeBit is set in the guest number of a file whose own number a preserved file has.
	spareInodeBit = 1 << 62

	// The layout of the published table, which struct identity_table in guest/src/files.c mirrors.
	tableFileSize     = 4 << 20
	maxPublishedCount = (tableFileSize - 3*8) / (7 * 8)
)

// Key is the st_dev and st_ino of a file.
type Key struct{ Device, Inode uint64 }

// Identity holds the results of stat that a restore cannot reproduce. Times are in nanoseconds, or 0.
type Identity struct {
	Key
	ChangeTime, BirthTime int64
}

// ReadIdentity returns the native identity of path, which may be empty, relative to the descriptor
// directory. It uses cached attributes, so a FUSE file system gets no request for them.
func ReadIdentity(directory int, path string) (Identity, error) {
	var stat unix.Statx_t
	if err := unix.Statx(directory, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_CTIME|unix.STATX_BTIME, &stat); err != nil {
		return Identity{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return convertStatx(&stat), nil
}

func convertStatx(stat *unix.Statx_t) Identity {
	return Identity{
		Key:        Key{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino},
		ChangeTime: stat.Ctime.Sec*1e9 + int64(stat.Ctime.Nsec), BirthTime: stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec),
	}
}

// Encode returns the form of i in an image.
func (i Identity) Encode() *vmpb.FileIdentity {
	return &vmpb.FileIdentity{Device: i.Device, Inode: i.Inode, ChangeTimeNanoseconds: i.ChangeTime, BirthTimeNanoseconds: i.BirthTime}
}

func decodeIdentity(saved *vmpb.FileIdentity) Identity {
	return Identity{Key{saved.Device, saved.Inode}, saved.ChangeTimeNanoseconds, saved.BirthTimeNanoseconds}
}

type tableEntry struct {
	// nativeChangeTime is that of the restored file. The saved one applies until it changes.
	nativeChangeTime int64
	guest            Identity
}

// Table maps native identities to those that the guest sees. An entry with inode number 0 applies
// to the other files of a device: it has their guest device, and what is added to their inode numbers.
type Table struct {
	entries map[Key]tableEntry
	// isUsed holds the guest keys of the entries, with inode number 0 for those of devices.
	isUsed map[Key]bool
}

// NewTable returns an empty table. Of two additions for one native file or device, the first counts.
func NewTable() *Table { return &Table{entries: map[Key]tableEntry{}, isUsed: map[Key]bool{}} }

func (t *Table) hasFile(native Key) bool {
	_, found := t.entries[native]
	return found
}

// AddSubstitute gives the identity saved, unless it is nil, to a file on an unrelated device.
func (t *Table) AddSubstitute(native Identity, saved *vmpb.FileIdentity) {
	if !t.hasFile(native.Key) && saved.GetInode() != 0 {
		guest := decodeIdentity(saved)
		t.entries[native.Key], t.isUsed[guest.Key] = tableEntry{native.ChangeTime, guest}, true
	}
}

// AddFile gives the identity saved to a file, unless it is nil or another file has it.
func (t *Table) AddFile(native Identity, saved *vmpb.FileIdentity) {
	if saved == nil || t.hasFile(native.Key) {
		return
	}
	t.AddDevice(native.Device, saved.Device)
	if !t.isUsed[decodeIdentity(saved).Key] {
		t.AddSubstitute(native, saved)
	}
}

// AddDevice shows the device native as guest, unless another device has that number.
func (t *Table) AddDevice(native, guest uint64) {
	if _, found := t.entries[Key{Device: native}]; !found && !t.isUsed[Key{Device: guest}] {
		t.entries[Key{Device: native}], t.isUsed[Key{Device: guest}] = tableEntry{guest: Identity{Key: Key{Device: guest}}}, true
	}
}

// ContinueInodeNumbers makes the later files of a new tmpfs follow those that were added for it.
func (t *Table) ContinueInodeNumbers(nativeDevice uint64) {
	device, found := t.entries[Key{Device: nativeDevice}]
	if !found {
		return
	}
	for guest := range t.isUsed {
		if guest.Device == device.guest.Device {
			device.guest.Inode = max(device.guest.Inode, guest.Inode)
		}
	}
	t.entries[Key{Device: nativeDevice}] = device
}

// ResolveCollisions renumbers the devices and files that would otherwise show an added identity.
// It is the last modification.
func (t *Table) ResolveCollisions() {
	guestKeys := slices.SortedFunc(maps.Keys(t.isUsed), compareKeys)
	spareDevice := unix.Mkdev(spareDeviceMajor, 0)
	for _, guest := range guestKeys {
		spareDevice = max(spareDevice, guest.Device)
	}
	for _, guest := range guestKeys {
		// A device without an entry keeps its number if no other device shows that.
		t.AddDevice(guest.Device, guest.Device)
		if _, found := t.entries[Key{Device: guest.Device}]; !found {
			spareDevice++
			t.AddDevice(guest.Device, spareDevice)
		}
	}
	nativeDevices := map[uint64]Key{} // by guest device, with the offset of its inode numbers
	for native, entry := range t.entries {
		if native.Inode == 0 {
			nativeDevices[entry.guest.Device] = Key{native.Device, entry.guest.Inode}
		}
	}
	for _, guest := range guestKeys {
		device, found := nativeDevices[guest.Device]
		if !found || guest.Inode <= device.Inode {
			continue
		}
		spare := Key{guest.Device, guest.Inode | spareInodeBit}
		for t.isUsed[spare] {
			spare.Inode++
		}
		t.AddSubstitute(Identity{Key: Key{device.Device, guest.Inode - device.Inode}}, Identity{Key: spare}.Encode())
	}
}

func compareKeys(a, b Key) int {
	return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Inode, b.Inode))
}

// Translate returns the guest's identity of a file. A nil table changes nothing.
func (t *Table) Translate(native Identity) Identity {
	if t == nil {
		return native
	}
	guest := native
	if entry, found := t.entries[native.Key]; found && native.Inode != 0 {
		guest.Key, guest.BirthTime = entry.guest.Key, cmp.Or(entry.guest.BirthTime, native.BirthTime)
		if entry.guest.ChangeTime != 0 && native.ChangeTime == entry.nativeChangeTime {
			guest.ChangeTime = entry.guest.ChangeTime
		}
	} else if device, found := t.entries[Key{Device: native.Device}]; found {
		guest.Key = Key{device.guest.Device, native.Inode + device.guest.Inode}
	}
	return guest
}

// CreateTableFile creates the file that guests map, with a table that translates nothing.
func CreateTableFile(path string) error {
	// Guests run as other users, so the mode must not depend on the umask.
	return errors.Join(os.WriteFile(path, nil, 0o644), os.Chmod(path, 0o644), os.Truncate(path, tableFileSize))
}

// isImplied reports whether a file would get the same identity from the entry of its device, as on the host that it came from.
func (t *Table) isImplied(native Key) bool {
	device, found := t.entries[Key{Device: native.Device}]
	return found && native.Inode != 0 && t.entries[native].guest == Identity{Key: Key{device.guest.Device, native.Inode + device.guest.Inode}}
}

// Publish writes the table into a file from CreateTableFile, while no guest runs.
func (t *Table) Publish(path string) error {
	keys := slices.DeleteFunc(slices.SortedFunc(maps.Keys(t.entries), compareKeys), t.isImplied)
	count := min(len(keys), maxPublishedCount)
	// The first word tells a guest that was stopped during a lookup that the table is another one.
	words := []uint64{rand.Uint64() | 1, uint64(count), uint64(len(keys) - count)}
	for _, native := range keys[:count] {
		entry := t.entries[native]
		words = append(words, native.Device, native.Inode, uint64(entry.nativeChangeTime),
			entry.guest.Device, entry.guest.Inode, uint64(entry.guest.ChangeTime), uint64(entry.guest.BirthTime))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, words), file.Close())
}
