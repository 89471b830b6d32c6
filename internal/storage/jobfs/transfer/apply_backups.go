package transfer

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
)

// recordBackup keeps the first backup, which has the version from before the job.
func (a *applier) recordBackup(localPath, backupPath string) {
	if a.record.backups[localPath] == "" {
		a.record.backups[localPath] = backupPath
	}
}

// restoreBackups follows the removals. It gives a displaced version its name again if the job no longer has a file there, as after a resume.
func (a *applier) restoreBackups() error {
	modes, isRemoved := IndexModes(a.changes.Entries), map[string]bool{}
	for _, removal := range a.changes.OutputRemovals {
		if name := string(removal.Path); modes[name] == 0 && a.isInOutputOnlyDirectory(name) {
			isRemoved[name] = true
		}
	}
	for _, localPath := range slices.Sorted(maps.Keys(a.record.backups)) {
		// In a live base, someone else may have taken the job's file.
		if modes[localPath] != 0 || a.isOmittedPath[localPath] || a.isInLiveBase(localPath) && !isRemoved[localPath] {
			continue
		}
		if backupPath := a.record.backups[localPath]; a.statWithoutLinks(backupPath) != nil {
			if err := a.lease.checkValidity(); err != nil {
				return err
			}
			if err := a.root.renameExclusively(backupPath, localPath); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			a.unsyncedPaths[path.Dir(localPath)] = true
		}
		delete(a.record.backups, localPath)
	}
	return nil
}
