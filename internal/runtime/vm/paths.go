package vm

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// deletedSuffix ends the path that /proc shows for a file that has lost its name.
const deletedSuffix = " (deleted)"

// pathClass says who provides the files below a guest path.
type pathClass int

const (
	classHost      pathClass = iota // read-only, and identical on all hosts
	classVolatile                   // provided by each host, with contents that may differ
	classJob                        // the job directory
	classTemporary                  // saved with the VM
	classProc
)

// pathClassifier maps mount points to their classes.
type pathClassifier map[string]pathClass

// newPathClassifier takes the result of Sandbox.ListHostPaths.
func newPathClassifier(config Config, hostPaths []string) pathClassifier {
	classes := pathClassifier{"/proc": classProc, "/sys": classVolatile}
	for _, path := range config.Sandbox.ListTemporaryDirectories() {
		classes[path] = classTemporary
	}
	for _, path := range hostPaths {
		classes[path] = classHost
	}
	for _, mount := range config.Sandbox.Mounts {
		if classes[filepath.Clean(mount.Target)] = classHost; mount.Writable {
			classes[filepath.Clean(mount.Target)] = classVolatile
		}
	}
	for _, path := range config.VolatilePaths {
		classes[filepath.Clean(path)] = classVolatile
	}
	if config.JobDirectory != "" {
		classes[filepath.Clean(config.JobDirectory)] = classJob
	}
	return classes
}

// classify returns the class and the mount point of an absolute path.
func (c pathClassifier) classify(path string) (pathClass, string) {
	for {
		if class, found := c[path]; found {
			return class, path
		}
		index := strings.LastIndexByte(path, '/')
		if index <= 0 {
			return classHost, "/"
		}
		path = path[:index]
	}
}

// inodeKey identifies an inode on this host.
type inodeKey struct{ device, inode uint64 }

// fileReference describes a file that a process refers to.
type fileReference struct {
	path string // as /proc shows it
	key  inodeKey
	// procPath is the magic link in /proc that opens the file even if it has no name.
	procPath string
	mode     uint32 // 0 for the file of a mapping
	// isDescriptor says that the file is open, and isPathOnly that the guest may be unable to read it (O_PATH).
	isDescriptor, isPathOnly bool
}

// resolveLink describes the file behind /proc/<pid>/<name> without asking its file system.
func resolveLink(pid int, name string) (fileReference, error) {
	procPath := procfs.FormatPath(pid, name)
	path, err := os.Readlink(procPath)
	if err != nil {
		return fileReference{}, err
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, procPath, unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &stat); err != nil {
		return fileReference{}, &os.PathError{Op: "statx", Path: procPath, Err: err}
	}
	key := inodeKey{device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), inode: stat.Ino}
	return fileReference{path: path, key: key, procPath: procPath, mode: uint32(stat.Mode)}, nil
}

// handle is a descriptor of the calling process. Unlike os.File it never changes the flags of the
// open file description, which a guest may share.
type handle int

func openHandle(path string, flags int) (handle, error) {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return handle(descriptor), nil
}

func openGuestRoot(pid int) (handle, error) {
	return openHandle(procfs.FormatPath(pid, "root"), unix.O_PATH)
}

// openBelow opens path with h as its root directory. It follows no symbolic link, because the
// guest could point one into the job directory.
func (h handle) openBelow(path string, flags int, resolveFlags uint64) (handle, error) {
	descriptor, err := unix.Openat2(int(h), path, &unix.OpenHow{
		Flags:   uint64(flags | unix.O_CLOEXEC | unix.O_NOFOLLOW),
		Resolve: resolveFlags | unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS,
	})
	if err != nil {
		return -1, &os.PathError{Op: "open guest file", Path: path, Err: err}
	}
	return handle(descriptor), nil
}

func (h handle) getProcPath() string { return "/proc/self/fd/" + strconv.Itoa(int(h)) }

// reopen returns a new open file description of the same inode.
func (h handle) reopen(flags int) (handle, error) { return openHandle(h.getProcPath(), flags) }

func (h handle) stat() (stat unix.Stat_t, err error) {
	err = unix.Fstat(int(h), &stat)
	return stat, os.NewSyscallError("fstat", err)
}

func (h handle) close() { unix.Close(int(h)) }

// fetchDescriptor duplicates a descriptor of another process.
func fetchDescriptor(pid, number int) (handle, error) {
	descriptor, err := pidfd.FetchDescriptor(pid, number)
	return handle(descriptor), err
}

// useHandle calls function with the descriptor of file. File.Fd would make it blocking.
func useHandle(file *os.File, function func(handle) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var result error
	if err := connection.Control(func(descriptor uintptr) { result = function(handle(descriptor)) }); err != nil {
		return err
	}
	return result
}
