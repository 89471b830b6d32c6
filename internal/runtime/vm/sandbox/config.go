package sandbox

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// MainPID is the default and the minimum of Config.MainPID. Lower PIDs belong to the threads of the init. The
// kernel never allocates a PID below 300 again once it has passed that value, so the two ranges
// stay disjoint when PIDs wrap around.
const MainPID = 300

var (
	// ErrCannotExecute reports a missing program, a missing interpreter or a missing permission.
	ErrCannotExecute = errors.New("cannot execute")
	// ErrExited reports that the sandbox no longer exists.
	ErrExited = errors.New("sandbox has exited")
)

// Mount makes the host file or directory Source visible at the guest path Target.
type Mount struct {
	Source, Target string
	Writable       bool
	// Subpath, if set, selects the path below Source that is mounted. It is resolved without symbolic links, because a job controls that tree.
	Subpath string
	// HasLiveBase means that the directory shows the host's files at Target, so the guest may find those.
	HasLiveBase bool
}

// PathEntry is a symbolic link, or an empty directory if SymlinkTarget is empty.
type PathEntry struct{ Path, SymlinkTarget string }

// Config describes a sandbox.
type Config struct {
	Hostname string
	// MainPID is the guest PID of the main process, from which on later processes are numbered.
	MainPID int
	// Address is the /16 IPv4 address of eth0, which leads nowhere. Without it, only lo exists.
	Address netip.Addr
	// HostEntries holds further lines of /etc/hosts.
	HostEntries string
	// ResolverConfiguration, if set, replaces the contents of /etc/resolv.conf.
	ResolverConfiguration string
	// UID and GID are the guest's identity, on the host and inside. If the caller's user namespace
	// maps a single ID, the host identity is the caller's.
	UID, GID uint32
	// SupplementaryGIDs are ignored unless the caller may set groups.
	SupplementaryGIDs []uint32
	// WorkingDirectory is created if no mount provides it. The default is "/".
	WorkingDirectory string
	// Mounts are added to the host's files, which the guest sees read-only, in any order and at any nesting.
	// The caller's identity opens them, so no user may choose a Source.
	Mounts []Mount
	// OwnDirectory, if set, is a result of DirectorySet.Create. The sandbox then lacks the mounts in the set's other directories.
	OwnDirectory string
	// ViewKey, if set, is equal for sandboxes that see the same host files as the same user.
	ViewKey string
	// NamedPaths are canonical host paths that the guest sees, if they exist, even in a temporary directory.
	// That shows the whole entry of the temporary directory, as a writable mount and HomeDirectory do.
	NamedPaths []string
	// MountedPaths are like NamedPaths, but the guest must be able to reach them.
	MountedPaths []string
	// HostTrees are directories that the guest sees as the host has them, if it does, although a writable mount contains them.
	HostTrees []string
	// PathEntries are created in order, except where something exists or a writable mount provides the parent.
	PathEntries []PathEntry
	// IsRestored omits them from the temporary directories, whose contents a checkpoint has.
	IsRestored bool
	// HiddenPaths are host paths that stay unreadable. So do the UNIX sockets that exist at the start.
	// A Mount whose Source names a path inside a hidden one is allowed, but not one that gets there by a symlink.
	HiddenPaths []string
	// ListHiddenPaths, if set, is called at intervals. The paths that it adds to HiddenPaths are hidden from then on.
	ListHiddenPaths func() []string
	// SecretPaths are hidden too, except for the MountedPaths in them.
	SecretPaths []string
	// HomeDirectory, unless it is empty or a mount provides it, is one more temporary directory, which shows
	// the host's files (see home.go). The guest's own that are not hidden are copied to the working directory at the end.
	HomeDirectory string
	// UserEntry and GroupEntry are lines for /etc/passwd and /etc/group, used if those lack UID and GID.
	UserEntry, GroupEntry string
	// TemporaryBytes limits each temporary directory. Zero selects the kernel's default.
	TemporaryBytes uint64
	// NotifySyscalls are sent to the seccomp listener. If it is empty, there is no listener.
	NotifySyscalls []int
	// NotifiesFlagChanges also sends the listener the calls that set the flags of a memory mapping, or that lead to
	// write protection by userfaultfd.
	NotifiesFlagChanges bool
	// NotifiesExclusiveLocks also sends it the calls of flock with LOCK_EX that bypass the guest library.
	NotifiesExclusiveLocks bool
	// NotifiesCachedFileCalls also sends it file mappings and, unless the guest library has marked them, pwritev2 with a
	// flag for appends, sendfile, splice, copy_file_range, FIONREAD and the lock commands of fcntl.
	NotifiesCachedFileCalls bool
	// AwaitsStreams lets other processes outlive a successful main process until ReportStreamsClosed,
	// as under mpirun. OrphanTimeout, unless it is 0, bounds that wait if the main process is gone.
	AwaitsStreams bool
	OrphanTimeout time.Duration
	// RunClockPath is the guest path of the file whose runclock.Clock times the processes that outlive the main one.
	// If it is empty, they get wall time.
	RunClockPath string
	// TranslatedSyscalls also go to the listener, unless a restore injects them or the guest library
	// marks them as calls whose results it translates itself.
	TranslatedSyscalls []int
	// IsRestorable disables the kernel features whose state a checkpoint cannot read, and CPU affinity.
	IsRestorable bool
	// Attach is called with the host PID of the init before any guest code runs. Guest processes
	// are forked from the thread with that ID, so they inherit its cgroups, affinity and policy.
	Attach func(pid int) error
	// OnMemberExit is called when a member has been reaped, unless the sandbox ends first. It must not block.
	OnMemberExit func(index int, status ExitStatus)
}

// Command describes the main process.
type Command struct {
	// Path is a guest path. A name without a slash is searched in the PATH of Environment.
	Path string
	// Arguments includes the program name at index 0. If it is empty, Path is used.
	Arguments   []string
	Environment []string
	// WorkingDirectory, if not empty, is an absolute guest path that replaces Config.WorkingDirectory.
	WorkingDirectory string
	// Files is indexed by guest descriptor. A nil entry is closed in the guest.
	Files []*os.File
	// StdinPath, if not empty, is the guest path of a file that Run opens in place of Files[0]. The guest must not have made that path.
	StdinPath string
	// StackLimitBytes is the soft RLIMIT_STACK, capped by the hard limit. Zero keeps the caller's.
	StackLimitBytes uint64
	// CoreLimitBytes is the soft RLIMIT_CORE, capped by the hard limit.
	CoreLimitBytes uint64
	// Umask is the file mode creation mask. Nil selects 022.
	Umask *uint32
}

// RestorerConfig describes a process into which a checkpoint is restored.
type RestorerConfig struct {
	// GuestPID is at least MainPID. The process with Config.MainPID is the main process.
	GuestPID int
	// Executable is the guest path that /proc/self/exe will name.
	Executable string
	// Monotonic and Boottime are what the process's clocks read now. If both are zero, the process
	// shares the time namespace of the previous one.
	Monotonic, Boottime time.Duration
	// Files is indexed by guest descriptor. A nil entry is closed in the guest.
	Files []*os.File
}

// ExitStatus is the result of the main process: Signal if a signal killed it, otherwise Code.
type ExitStatus struct {
	Code   int
	Signal syscall.Signal
}

func (c *Config) validate() error {
	if c.Address.IsValid() && !c.Address.Is4() {
		return fmt.Errorf("address %s is not an IPv4 address", c.Address)
	}
	paths := slices.Concat(c.HiddenPaths, c.SecretPaths, c.NamedPaths, c.MountedPaths, c.HostTrees)
	for _, entry := range c.PathEntries {
		paths = append(paths, entry.Path)
	}
	if c.WorkingDirectory != "" {
		paths = append(paths, c.WorkingDirectory)
	}
	for _, mount := range c.Mounts {
		if filepath.Clean(mount.Target) == "/" {
			return fmt.Errorf("mount of %s: the root directory cannot be a target", mount.Source)
		}
		paths = append(paths, mount.Source, mount.Target)
	}
	for _, path := range paths {
		if !filepath.IsAbs(path) {
			return fmt.Errorf("path %q is not absolute", path)
		}
	}
	return nil
}
