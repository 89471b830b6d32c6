package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxACLBytes is the XATTR_SIZE_MAX of Linux.
	maxACLBytes = 64 << 10
)

// readACL returns the access ACL of the file that a new version replaces, or nil. The group bits of such a
// file's mode are the ACL's mask, so without the ACL they would admit the group. existing may be nil.
func (a *applier) readACL(localPath string, existing fs.FileInfo) (acl []byte) {
	if existing != nil && existing.Mode().IsRegular() {
		acl, _ = a.root.getAttribute(localPath, aclAttribute, maxACLBytes) // Most files have none.
	}
	return acl
}

func (a *applier) getPermissions(mode uint32) fs.FileMode {
	if !dirformat.IsDirectory(mode) && !a.options.IsOwner {
		mode &^= unix.S_ISUID | unix.S_ISGID
	}
	permissions := fs.FileMode(mode).Perm()
	for bit, flag := range map[uint32]fs.FileMode{unix.S_ISUID: fs.ModeSetuid, unix.S_ISGID: fs.ModeSetgid, unix.S_ISVTX: fs.ModeSticky} {
		if mode&bit != 0 {
			permissions |= flag
		}
	}
	return permissions
}

// setGroup gives localPath the group of entry. If the user may not, it takes from entry's mode what that grants only to the group.
func (a *applier) setGroup(localPath string, entry *jobfspb.Entry) {
	if entry.GroupId == nil || a.root.setGroup(localPath, *entry.GroupId) == nil {
		return
	}
	if groupBits := entry.Mode & 0o070 &^ (entry.Mode << 3); groupBits != 0 {
		a.appendWarning(fmt.Sprintf("%q cannot have group %d, so its group has only the permissions of other users", entry.Path, *entry.GroupId))
		entry.Mode &^= groupBits
	}
	if !dirformat.IsDirectory(entry.Mode) {
		entry.Mode &^= unix.S_ISGID
	}
}

// changesGroup reports whether update gives its input another group.
func changesGroup(update *jobfspb.Record_Update) bool {
	return update.GroupId != nil && (update.Input.GroupId == nil || *update.GroupId != *update.Input.GroupId)
}

func (a *applier) setMode(localPath string, mode fs.FileMode) error {
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	return a.root.Chmod(localPath, mode)
}

// setFinalMode only warns if the path belongs to another user.
func (a *applier) setFinalMode(localPath string, mode fs.FileMode) error {
	return a.tolerateForeignOwner(a.setMode(localPath, mode), "mode", localPath)
}

func (a *applier) tolerateForeignOwner(err error, attribute, localPath string) error {
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	a.appendWarning(fmt.Sprintf("kept the %s of %q, because the user may not change it", attribute, localPath))
	return nil
}

// makeWritable opens up a directory that the job may have written before it made it read-only.
func (a *applier) makeWritable(localPath string, info fs.FileInfo) {
	// Another user's directory may be writable through its group. Otherwise the write reports the error.
	if info.Mode()&ownerPermissions != ownerPermissions && localPath != "." && a.setMode(localPath, info.Mode()|ownerPermissions) == nil {
		a.finalModes[localPath] = info.Mode()
	}
}

// listReversions returns the updates that undo those of earlier transfers, for the inputs that the job no longer changes.
func (a *applier) listReversions() (reversions []*jobfspb.Record_Update) {
	earlierUpdates := maps.Clone(a.record.updates)
	for _, update := range a.changes.Updates {
		delete(earlierUpdates, string(update.Input.Path))
	}
	// A file that has replaced the input has its own attributes, also if an earlier publication wrote it.
	for _, entry := range a.changes.Entries {
		if !dirformat.IsDirectory(entry.Mode) {
			delete(earlierUpdates, string(entry.Path))
		}
	}
	for name, updates := range earlierUpdates {
		info := a.statWithoutLinks(name)
		if info != nil && !a.isOmittedPath[name] && slices.ContainsFunc(updates, func(update *jobfspb.Record_Update) bool {
			return fs.FileMode(update.Mode).Perm() == info.Mode().Perm() && !a.isSupersededUpdate(name, update)
		}) {
			input := updates[0].Input
			reversions = append(reversions, &jobfspb.Record_Update{Input: input, Mode: input.Mode, GroupId: input.GroupId, ModificationTime: input.ModificationTime})
		}
	}
	return reversions
}

// isSupersededUpdate reports whether the job no longer lists update because someone else has since moved or changed the file.
func (a *applier) isSupersededUpdate(localPath string, update *jobfspb.Record_Update) bool {
	return slices.ContainsFunc(a.supersededVersions[getJobPath(localPath)], func(version *jobfspb.Entry) bool {
		// The update for a restored input has the input's time.
		return version.Mode == update.Mode && (version.ModificationTime == update.ModificationTime || update.Version == 0)
	})
}

func (a *applier) applyUpdates() error {
	listed := slices.DeleteFunc(slices.Clone(a.changes.Updates), func(update *jobfspb.Record_Update) bool {
		return !dirformat.IsDirectory(update.Mode) && a.record.appliedChanges[computeUpdateKey(update)]
	})
	for _, update := range listed {
		a.attributeKeys = append(a.attributeKeys, computeUpdateKey(update))
	}
	// All are examined first, because an update also changes the other hard links of its file.
	updates := slices.DeleteFunc(append(a.listReversions(), listed...), func(update *jobfspb.Record_Update) bool {
		localPath := string(update.Input.Path)
		info := a.statWithoutLinks(localPath)
		return info == nil || !info.IsDir() && (!info.Mode().IsRegular() || a.isWritten[localPath]) || !a.isUnchangedInput(update.Input, localPath, info)
	})
	for _, update := range updates {
		if err := a.applyUpdate(update); err != nil {
			return err
		}
	}
	for localPath, kind := range a.inputLinks {
		a.markPath(localPath, localPath, kind)
	}
	return nil
}

func (a *applier) applyUpdate(update *jobfspb.Record_Update) error {
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	input, localPath := update.Input, string(update.Input.Path)
	var setsMode, setsTime, setsGroup bool
	for _, applied := range append(slices.Clone(a.record.updates[localPath]), update) {
		setsMode, setsTime = setsMode || applied.Mode != input.Mode, setsTime || applied.ModificationTime != input.ModificationTime
		setsGroup = setsGroup || changesGroup(applied)
	}
	if a.isModeApplied(computeUpdateKey(update), update.Mode) {
		setsMode, setsGroup = false, false
	}
	if setsGroup {
		changed := &jobfspb.Entry{Path: input.Path, Mode: update.Mode, GroupId: update.GroupId}
		a.setGroup(localPath, changed)
		update, setsMode = &jobfspb.Record_Update{Mode: changed.Mode, ModificationTime: update.ModificationTime}, true
	}
	if dirformat.IsDirectory(input.Mode) {
		if setsMode {
			a.finalModes[localPath] = a.getPermissions(update.Mode)
		}
		if setsTime {
			a.finalTimes[localPath] = update.ModificationTime
		}
		return nil
	}
	a.unsyncedPaths[localPath] = true
	if setsTime {
		err := a.root.setModificationTime(localPath, update.ModificationTime)
		if errors.Is(err, unix.EPERM) {
			// Write permission suffices for setting the current time, as touch does.
			err = a.root.useParent(localPath, func(directory int, name string) error {
				return unix.UtimesNanoAt(directory, name, nil, unix.AT_SYMLINK_NOFOLLOW)
			})
		}
		if err := a.tolerateForeignOwner(err, "modification time", localPath); err != nil {
			return err
		}
		a.markPath(localPath, localPath, originExisting)
	}
	if setsMode {
		return a.setFinalMode(localPath, a.getPermissions(update.Mode))
	}
	return nil
}
