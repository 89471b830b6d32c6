package vm

import (
	"encoding/binary"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// A script can read a file on the host's own disk between two snapshots. fanotify reports those opens, for any program,
// so that the directory becomes a used host path. See journal/host-view.md.

// openDrainInterval lets the kernel merge repeated events. A queued event keeps its file system busy.
const openDrainInterval = 200 * time.Millisecond

// openWatcher has one fanotify group for all VMs, because Linux allows a user 128 groups.
type openWatcher struct {
	mu sync.Mutex
	// group is nil until a VM has needed it, and for a caller without root, whose hosts share one machine.
	group     *os.File
	vmByMount map[uint64]*VM
}

var hostOpens = openWatcher{vmByMount: map[uint64]*VM{}}

// watchVM marks the mounts of a new sandbox that show local file systems of the host.
func (w *openWatcher) watchVM(vm *VM) {
	if !w.openGroup() {
		return
	}
	root, err := openGuestRoot(vm.sandbox.GetInitPID())
	if err != nil {
		return // The sandbox was killed.
	}
	defer root.close()
	mounts, _ := procfs.ReadMounts(vm.sandbox.GetInitPID())
	for _, mount := range mounts {
		if class, _ := vm.paths.classify(mount.Path); class == classHost && !packagedPaths.MatchString(mount.Path) && isLocalHostMount(mount) && !procfs.IsCovered(mounts, mount) {
			w.watchMount(vm, root, mount.Path)
		}
	}
}

// isLocalHostMount excludes tmpfs, which provides the guest's own directories and the covers of hidden paths, and the
// file systems in which the read of an event could wait for a server.
func isLocalHostMount(mount procfs.Mount) bool {
	kind := mount.FileSystemType
	return !slices.Contains([]string{"tmpfs", "devtmpfs", "autofs", "fuse"}, kind) && filepath.Ext(kind) == "" && !sharedFileSystems.MatchString(kind)
}

func (w *openWatcher) openGroup() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.group != nil {
		return true
	}
	descriptor, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_UNLIMITED_QUEUE|unix.FAN_UNLIMITED_MARKS, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC)
	if err != nil {
		return false
	}
	w.group = os.NewFile(uintptr(descriptor), "fanotify group")
	connection, _ := w.group.SyscallConn()  // The file is open.
	go connection.Read(func(uintptr) bool { //nolint:errcheck // The file is never closed.
		time.Sleep(openDrainInterval)
		w.drainEvents()
		return false
	})
	return true
}

// watchMount skips a mount that the path reaches only through the job directory, or no longer reaches.
func (w *openWatcher) watchMount(vm *VM, root handle, path string) {
	const resolveCached, maxAttemptCount = 0x20, 1000
	mount, err := root.openBelow(path, unix.O_PATH, resolveCached)
	// Any concurrent change of the machine's mounts fails a cached lookup too.
	for attempt := 0; err != nil && os.IsTimeout(err) && attempt < maxAttemptCount; attempt++ {
		mount, err = root.openBelow(path, unix.O_PATH, resolveCached)
	}
	if err != nil {
		return
	}
	defer mount.close()
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = useHandle(w.group, func(group handle) error { // It fails for a mount that does not support events.
		w.vmByMount[statCached(mount).Mnt_id] = vm
		return unix.FanotifyMark(int(group), unix.FAN_MARK_ADD|unix.FAN_MARK_MOUNT, unix.FAN_OPEN|unix.FAN_ONDIR, unix.AT_FDCWD, mount.getProcPath())
	})
}

func statCached(file handle) (stat unix.Statx_t) {
	_ = unix.Statx(int(file), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID|unix.STATX_TYPE, &stat) // Mount 0 belongs to no VM.
	return stat
}

// forgetVM follows the exit, which has removed the marks with the mounts.
func (w *openWatcher) forgetVM(vm *VM) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.vmByMount, func(_ uint64, other *VM) bool { return other == vm })
}

// drainEvents returns once each earlier open is recorded in its VM.
func (w *openWatcher) drainEvents() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.group == nil {
		return
	}
	_ = useHandle(w.group, func(group handle) error {
		events := make([]unix.FanotifyEventMetadata, 64)
		buffer := make([]byte, binary.Size(events))
		// Guests that keep opening files must not prolong the loop.
		queuedBytes, _ := unix.IoctlGetInt(int(group), unix.TIOCINQ)
		for queuedBytes > 0 {
			count, err := unix.Read(int(group), buffer)
			if err != nil { // The kernel has dropped one event, whose file it could not open.
				queuedBytes -= unix.FAN_EVENT_METADATA_LEN
				continue
			}
			received := events[:count/unix.FAN_EVENT_METADATA_LEN]
			_, _ = binary.Decode(buffer, binary.NativeEndian, received)
			for _, event := range received {
				w.recordOpen(handle(event.Fd), int(event.Pid))
			}
			queuedBytes -= count
		}
		return nil
	})
}

func (w *openWatcher) recordOpen(file handle, pid int) {
	defer file.close()
	stat := statCached(file)
	vm := w.vmByMount[stat.Mnt_id]
	if vm == nil || pid == os.Getpid() || pid == vm.sandbox.GetInitPID() {
		return
	}
	path, err := os.Readlink(file.getProcPath())
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		path = filepath.Dir(path)
	}
	if err == nil {
		vm.trackUsedDirectory(path)
	}
}

// trackUsedDirectory omits Python's caches, which hosts with equal installations need not have in common.
func (vm *VM) trackUsedDirectory(path string) {
	vm.trackHostPaths(vmpb.HostPath_KIND_USED, strings.TrimSuffix(path, "/__pycache__"))
}
