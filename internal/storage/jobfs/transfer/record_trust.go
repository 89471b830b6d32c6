package transfer

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Other users may write an output directory, and can compute the names of a job's lease and records. A transfer acts on those with its
// user's rights, so it accepts only what nobody else can have written.

const sharedWritePermissions = 0o022

func getStatus(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

// privateAttributes are those of a file that this process has created with mode 600. A file system may map the owner, or ignore the mode.
type privateAttributes struct {
	userID      uint32
	permissions fs.FileMode
}

// readPrivateAttributes takes the lease file, which may be nil.
func readPrivateAttributes(file *os.File) privateAttributes {
	if file != nil {
		if info, err := file.Stat(); err == nil {
			return privateAttributes{getStatus(info).Uid, info.Mode().Perm()}
		}
	}
	return privateAttributes{userID: uint32(os.Geteuid())}
}

// isOwn reports whether the file or symbolic link with info belongs to this process's user, and nobody else can change it.
func (p privateAttributes) isOwn(info fs.FileInfo) bool {
	return getStatus(info).Uid == p.userID && (info.Mode().Type() == fs.ModeSymlink || info.Mode()&sharedWritePermissions&^p.permissions == 0)
}

// isForeignFile reports whether name exists, and is not a regular file for which isOwn holds.
func (l *Lease) isForeignFile(name string) bool {
	info, err := l.root.Lstat(name)
	return err == nil && (!info.Mode().IsRegular() || !l.private.isOwn(info))
}

// readOwnFile returns fs.ErrNotExist for a foreign file too.
func (l *Lease) readOwnFile(name string) ([]byte, error) {
	if l.isForeignFile(name) {
		return nil, fs.ErrNotExist
	}
	file, err := l.root.OpenFile(name, syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The name may have been replaced meanwhile.
	if actual, err := file.Stat(); err != nil || !actual.Mode().IsRegular() || !l.private.isOwn(actual) {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	contents, err := io.ReadAll(io.LimitReader(file, maxListingBytes+1))
	if len(contents) > maxListingBytes {
		return nil, fmt.Errorf("%s exceeds %d bytes", name, maxListingBytes)
	}
	return contents, err
}

// hasPrivateAttributes reports whether no other user can set an extended attribute of the output directory. The sticky bit reserves that for the owner.
func (l *Lease) hasPrivateAttributes() bool {
	info, err := l.root.Lstat(".")
	return err == nil && getStatus(info).Uid == l.private.userID && (info.Mode()&fs.ModeSticky != 0 || l.private.isOwn(info))
}

// restrictSharedRecord takes the record from an attribute that other users can set, where earlier releases stored it too.
// It leaves what can destroy nothing, and what concerns a path that those users can replace themselves.
func (l *Lease) restrictSharedRecord(saved *jobfspb.OutputRecord) {
	isProtectedMark := func(mark *jobfspb.OutputRecord_Mark) bool { return !l.isExposedPath(mark.GetVersion().GetPath()) }
	saved.Marks, saved.Appends = slices.DeleteFunc(saved.Marks, isProtectedMark), slices.DeleteFunc(saved.Appends, isProtectedMark)
	saved.Originals = slices.DeleteFunc(saved.Originals, func(localPath []byte) bool { return !l.isExposedPath(localPath) })
	saved.Updates, saved.FollowedLinks, saved.PublishedLogs, saved.Tails = nil, nil, nil, nil
	saved.Backups, saved.Conflicts, saved.AppliedRemovals = nil, nil, nil
}

// isExposedPath reports whether each directory from the output directory to localPath has the same writers as the former.
func (l *Lease) isExposedPath(localPath []byte) bool {
	top, err := l.root.Lstat(".")
	if err != nil || !isValidPath(localPath) {
		return false
	}
	for directory := path.Dir(string(localPath)); directory != "."; directory = path.Dir(directory) {
		info, err := l.root.Lstat(directory)
		if err != nil || !info.IsDir() || getStatus(info).Uid != getStatus(top).Uid || getStatus(info).Gid != getStatus(top).Gid ||
			(info.Mode()^top.Mode())&(fs.ModeSticky|sharedWritePermissions) != 0 {
			return false
		}
	}
	return true
}

// acceptUntrustedKey reports whether the removal or change of attributes with key counts as applied, because an attribute that other users
// can set says so. Those who cannot reverse it at localPath must not suppress it unnoticed. Its repetition could destroy a file that the user has put back.
func (a *applier) acceptUntrustedKey(key uint64, localPath string) bool {
	if !a.record.untrustedChanges[key] {
		return false
	}
	warning := fmt.Sprintf("left %q as it is, because a record that other users can write says that an earlier transfer has removed or changed it", localPath)
	if !a.lease.isExposedPath([]byte(localPath)) && a.statWithoutLinks(localPath) != nil && !slices.Contains(a.summary.Warnings, warning) {
		a.appendWarning(warning)
	}
	return true
}
