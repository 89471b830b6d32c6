package crossroot

import (
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/idmap"
)

// maxAttemptCount bounds the repetitions of a resolution that a rename or mount anywhere on the host has disturbed.
const maxAttemptCount = 100

// guestView resolves paths as a guest's thread does.
type guestView struct {
	threadID  int
	root      int
	jobDevice uint64
}

func useGuestView(threadID int, jobDevice uint64, use func(guestView)) error {
	root, err := unix.Open(fmt.Sprintf("/proc/%d/root", threadID), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	use(guestView{threadID, root, jobDevice})
	return nil
}

// findJobFile returns the guest's path of o without symbolic links, or "" unless that is in the job directory.
func (v guestView) findJobFile(o operand, flags uint64) string {
	name := o.path
	if !path.IsAbs(name) {
		link := fmt.Sprintf("/proc/%d/fd/%d", v.threadID, o.directory)
		if o.directory == unix.AT_FDCWD {
			link = fmt.Sprintf("/proc/%d/cwd", v.threadID)
		}
		start := readPathLink(link)
		if start == "" {
			return ""
		}
		name = start + "/" + name
	}
	descriptor, err := v.openAsGuest(name, flags)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status) != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != v.jobDevice {
		return ""
	}
	return readPathLink(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor))
}

// readPathLink returns the path of a link in /proc, or "" if the file has none.
func readPathLink(link string) string {
	target, err := os.Readlink(link)
	if err != nil || !path.IsAbs(target) || strings.HasSuffix(target, " (deleted)") {
		return ""
	}
	return target
}

// openAsGuest has the guest's permissions, so that the result reveals nothing about a directory that it may not search.
func (v guestView) openAsGuest(name string, flags uint64) (descriptor int, err error) {
	guest, err := idmap.ReadCredentials(v.threadID)
	if err != nil {
		return -1, err
	}
	restore, err := assumeCredentials(guest)
	if err != nil {
		return -1, err
	}
	defer restore()
	how := &unix.OpenHow{Flags: flags | unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS}
	for range maxAttemptCount {
		if descriptor, err = unix.Openat2(v.root, name, how); !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	return descriptor, err
}

// assumeCredentials changes the file system credentials of the calling thread alone.
func assumeCredentials(guest idmap.Credentials) (restore func(), err error) {
	uid, gid := os.Geteuid(), os.Getegid()
	if guest.UID == uid {
		return func() {}, nil
	}
	groups, err := unix.Getgroups()
	if err != nil {
		return nil, err
	}
	if err := unix.Setgroups(guest.Groups); err != nil {
		return nil, err
	}
	// Neither call reports a failure, and both are permitted if setgroups is.
	_, _ = unix.Setfsgid(guest.GID), unix.Setfsuid(guest.UID)
	return func() { _, _, _ = unix.Setfsuid(uid), unix.Setfsgid(gid), unix.Setgroups(groups) }, nil
}
