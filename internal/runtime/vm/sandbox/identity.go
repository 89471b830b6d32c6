package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/idmap"
)

// initCapabilities are the capabilities of the init in the sandbox's user namespace.
var initCapabilities = []uintptr{
	unix.CAP_CHECKPOINT_RESTORE, unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH, unix.CAP_FOWNER, unix.CAP_KILL, unix.CAP_NET_ADMIN,
	unix.CAP_SETGID, unix.CAP_SETPCAP, unix.CAP_SETUID, unix.CAP_SYS_ADMIN, unix.CAP_SYS_PTRACE,
	unix.CAP_SYS_RESOURCE, unix.CAP_SYS_TIME,
}

// restorerCapabilities is the capability mask of a restorer.
const restorerCapabilities = 1<<unix.CAP_CHECKPOINT_RESTORE | 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_SYS_RESOURCE

// lockedSecureBits is SECBIT_NOROOT and its lock: UID 0 gains no capability from execve.
const lockedSecureBits = 1<<0 | 1<<1

// allIDCount is the size of the initial user namespace's map.
const allIDCount = 1<<32 - 1

// identity is the UID and GID of a guest, and the number of IDs from them on that its user
// namespace maps.
type identity struct {
	guestUID, guestGID int
	hostUID, hostGID   int
	idCount            int
	canSetGroups       bool
	// groupRanges is empty unless canSetGroups is set.
	groupRanges idmap.Ranges
}

// selectIdentity maps uid and gid to themselves or, for a caller that has only one identity to
// give, to the caller's.
func selectIdentity(uid, gid uint32) (identity, error) {
	uidMap, err := os.ReadFile("/proc/self/uid_map")
	if err != nil {
		return identity{}, err
	}
	setgroups, err := os.ReadFile("/proc/self/setgroups")
	if err != nil {
		return identity{}, err
	}
	selected := identity{guestUID: int(uid), guestGID: int(gid), hostUID: os.Geteuid(), hostGID: os.Getegid(), idCount: 1}
	fields := strings.Fields(string(uidMap))
	mapsSingleID := len(fields) == 3 && fields[2] == "1"
	if os.Geteuid() == 0 && !mapsSingleID {
		selected.hostUID, selected.hostGID = int(uid), int(gid)
		selected.canSetGroups = strings.TrimSpace(string(setgroups)) == "allow"
	}
	// A capability applies only to files whose owner is mapped, and the init needs one to open root's
	// mounts below a user's private directory. The guest has none, so it gains nothing.
	if os.Geteuid() == 0 && uid == 0 && gid == 0 && len(fields) == 3 && fields[2] == strconv.Itoa(allIDCount) {
		selected.idCount = allIDCount
	}
	if selected.canSetGroups {
		selected.groupRanges, err = idmap.ReadGroupRanges()
	}
	return selected, err
}

// selectGroups returns the supplementary groups that the guest can have: those that the caller's user namespace maps.
func (i identity) selectGroups(gids []uint32) ([]uint32, error) {
	return slices.DeleteFunc(slices.Clone(gids), func(gid uint32) bool { return !i.groupRanges.Contains(gid) }), nil
}

// configureMappings maps every group that the caller has, so that files show theirs. The guest has no capability to join one.
func (i identity) configureMappings(attributes *syscall.SysProcAttr) {
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: i.guestUID, HostID: i.hostUID, Size: i.idCount}}
	attributes.GidMappings = nil
	for _, mapped := range i.groupRanges {
		attributes.GidMappings = append(attributes.GidMappings, syscall.SysProcIDMap{ContainerID: int(mapped.First), HostID: int(mapped.First), Size: int(mapped.Count)})
	}
	if len(attributes.GidMappings) == 0 {
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: i.guestGID, HostID: i.hostGID, Size: i.idCount}}
	}
	attributes.GidMappingsEnableSetgroups = i.canSetGroups
}

// assumeIdentity changes every thread of the init from the caller's identity to the guest's.
func assumeIdentity(setup *setupRequest) error {
	uid, gid := int(setup.Config.UID), int(setup.Config.GID)
	if setup.DropGroups {
		if err := syscall.Setgroups(nil); err != nil {
			return fmt.Errorf("drop supplementary groups: %w", err)
		}
	}
	if err := syscall.Setresgid(gid, gid, gid); err != nil {
		return fmt.Errorf("set GID %d: %w", gid, err)
	}
	if err := syscall.Setresuid(uid, uid, uid); err != nil {
		return fmt.Errorf("set UID %d: %w", uid, err)
	}
	return nil
}

// forbidPrivilegeGain keeps the descendants of the calling thread from gaining privileges, and
// from accessing the init.
func forbidPrivilegeGain() error {
	for capability := uintptr(0); ; capability++ {
		err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0)
		if errors.Is(err, unix.EINVAL) { // The kernel has no more capabilities.
			break
		} else if err != nil {
			return fmt.Errorf("drop capability %d from the bounding set: %w", capability, err)
		}
	}
	for option, value := range map[int]uintptr{
		unix.PR_SET_SECUREBITS: lockedSecureBits, unix.PR_SET_NO_NEW_PRIVS: 1, unix.PR_SET_DUMPABLE: 0,
	} {
		if err := unix.Prctl(option, value, 0, 0, 0); err != nil {
			return fmt.Errorf("set prctl option %d to %d: %w", option, value, err)
		}
	}
	return nil
}
