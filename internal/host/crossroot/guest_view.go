package crossroot

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/idmap"
)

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
	start := v.root
	if !path.IsAbs(o.path) {
		link := fmt.Sprintf("/proc/%d/fd/%d", v.threadID, o.directory)
		if o.directory == unix.AT_FDCWD {
			link = fmt.Sprintf("/proc/%d/cwd", v.threadID)
		}
		var err error
		if start, err = unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
			return ""
		}
		defer unix.Close(start)
	}
	descriptor, err := v.openAsGuest(start, cmp.Or(o.path, "."), flags)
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
func (v guestView) openAsGuest(start int, name string, flags uint64) (descriptor int, err error) {
	guest, err := idmap.ReadCredentials(v.threadID)
	if err != nil {
		return -1, err
	}
	leaveRoot, err := enterRoot(v.root)
	if err != nil {
		return -1, err
	}
	defer leaveRoot()
	restore, err := assumeCredentials(guest)
	if err != nil {
		return -1, err
	}
	defer restore()
	return unix.Openat2(start, name, &unix.OpenHow{Flags: flags | unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS})
}

// enterRoot changes the root directory of the calling thread alone, and leaves it in "/" afterwards. RESOLVE_IN_ROOT is no
// substitute: it fails at ".." whenever any process of the host has renamed or mounted something meanwhile.
func enterRoot(root int) (leave func(), err error) {
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return nil, err
	}
	ownRoot, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	leave = func() {
		defer unix.Close(ownRoot)
		if err := changeRoot(ownRoot); err != nil {
			panic(fmt.Errorf("leave a guest's root directory: %w", err)) // The thread's next task would use the guest's paths.
		}
	}
	if err := changeRoot(root); err != nil {
		_, _ = unix.Fchdir(ownRoot), unix.Close(ownRoot)
		return nil, err
	}
	return leave, nil
}

func changeRoot(directory int) error {
	if err := unix.Fchdir(directory); err != nil {
		return err
	}
	return unix.Chroot(".")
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
