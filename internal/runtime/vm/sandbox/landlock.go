package sandbox

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The versions of Landlock's ABI that added the rights which restrictWrites uses.
const (
	minLandlockVersion        = 2 // LANDLOCK_ACCESS_FS_REFER, without which no file can change its directory
	truncateLandlockVersion   = 3
	unixSocketLandlockVersion = 9
)

const (
	fileAccess      = unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
	directoryAccess = unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE | unix.LANDLOCK_ACCESS_FS_REFER |
		unix.LANDLOCK_ACCESS_FS_MAKE_CHAR | unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SOCK |
		unix.LANDLOCK_ACCESS_FS_MAKE_FIFO | unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK | unix.LANDLOCK_ACCESS_FS_MAKE_SYM
)

// getLandlockVersion returns 0 if the kernel lacks Landlock or has disabled it.
func getLandlockVersion() int {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return 0
	}
	return int(version)
}

// listWritablePaths returns the mount points below which the guest may write.
func (c *Config) listWritablePaths() []string {
	return slices.Concat([]string{"/proc"}, devices, c.ListTemporaryDirectories(), c.listWritableTargets())
}

// restrictWrites confines the calling thread and its descendants to writablePaths. Read-only mounts
// do not protect named pipes and sockets, and a mount that the host adds arrives writable.
func restrictWrites(config *Config, writablePaths []string) error {
	version := getLandlockVersion()
	if version < minLandlockVersion {
		return nil
	}
	handledAccess := uint64(fileAccess | directoryAccess)
	if version < truncateLandlockVersion {
		handledAccess &^= unix.LANDLOCK_ACCESS_FS_TRUNCATE
	}
	allowedAccess := handledAccess
	if version >= unixSocketLandlockVersion {
		// The guest's own sockets need no rule, but the caller creates those of a restored guest.
		if handledAccess |= unix.LANDLOCK_ACCESS_FS_RESOLVE_UNIX; config.IsRestorable {
			allowedAccess = handledAccess
		}
	}
	attributes := handledAccess // The first field of struct landlock_ruleset_attr; the others may be omitted.
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0)
	if errno != 0 {
		return fmt.Errorf("create a Landlock ruleset for access %#x: %w", handledAccess, errno)
	}
	defer unix.Close(int(ruleset))
	for _, path := range writablePaths {
		if err := addLandlockRule(ruleset, path, allowedAccess); err != nil {
			return fmt.Errorf("allow writes to %s: %w", path, err)
		}
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0); errno != 0 {
		return fmt.Errorf("enforce the Landlock ruleset: %w", errno)
	}
	return nil
}

func addLandlockRule(ruleset uintptr, path string, access uint64) error {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		access &= fileAccess
		if descriptor, err = unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
	}
	defer unix.Close(descriptor)
	rule := unix.LandlockPathBeneathAttr{Allowed_access: access, Parent_fd: int32(descriptor)}
	if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
