package transfer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A consumer may take a file as soon as it has its name, so the repetition of a publication must not write it again. A writer that fails
// records what it has installed. For one that is killed or paused, whoever revokes its lease does: the writer has listed its temporary
// names beforehand, and those that are gone have been renamed into place. Each directory has a sentinel, a temporary name that is
// never installed and is deleted first. Without it, someone else may have deleted the others, and the files are written again.
// See journal/interrupted-publications.md.

// These end the temporary names of the intent and of the sentinels. The latter sorts before all others.
const (
	intentSuffix   = "intent"
	sentinelSuffix = "0"
)

// computeInstallKey returns 0 for an entry that every transfer writes.
func computeInstallKey(entry *jobfspb.Entry) uint64 {
	if entry.Sequence == 0 || entry.IsOmitted || entry.IsLog || entry.IsRestoredInput || entry.IsRelinked {
		return 0
	}
	return xxh3.Hash(fmt.Appendf(nil, "install %x %x %x %x %s", entry.Sequence, entry.Mode, entry.Size, entry.ModificationTime, entry.Path))
}

// saveInstallIntent precedes the installation of the staged entries. It needs no sync, and an error only makes a repetition write more.
func (a *applier) saveInstallIntent() {
	intent, hasSentinel, prefix := &jobfspb.InstallIntent{}, map[string]bool{}, TemporaryPrefix+a.lease.token+"-"
	createFile := func(localPath string, contents []byte) {
		if file, err := a.root.OpenFile(localPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			a.intentPaths = append(a.intentPaths, localPath)
			_, _ = file.Write(contents)
			_ = file.Close()
		}
	}
	for _, staged := range a.stagedEntries {
		if len(staged.keys) == 0 || staged.temporaryPath == "" || !a.lease.isFenced() {
			continue
		}
		a.lease.onProgress()
		info, err := a.root.Lstat(staged.temporaryPath)
		if err != nil {
			continue
		}
		intent.Items = append(intent.Items, &jobfspb.InstallIntent_Item{TemporaryPath: []byte(staged.temporaryPath), Inode: getStatus(info).Ino, Keys: staged.keys})
		if directory := path.Dir(staged.temporaryPath); !hasSentinel[directory] {
			hasSentinel[directory] = true
			createFile(path.Join(directory, prefix+sentinelSuffix), nil)
		}
	}
	// A sentinel that followed the revocation would vouch for names that it has removed.
	if encoded, err := proto.Marshal(intent); err == nil && len(encoded) > 0 && a.lease.registerDirectories(".") == nil && a.lease.checkValidity() == nil {
		createFile(prefix+intentSuffix, encoded)
	}
}

// recordInstalledEntries replaces the intent by keys in the record. It returns false if the lease is revoked: the temporary
// names are then left to the next transfer. applyErr is the result of applyStream.
func (a *applier) recordInstalledEntries(applyErr error) (mayCleanUp bool) {
	if len(a.installedKeys) > 0 && (applyErr != nil || a.keepsRecord()) && a.syncChanges(nil) == nil {
		for _, key := range a.installedKeys {
			a.record.appliedChanges[key] = true
		}
		_ = a.lease.saveRecord(a.record) // Without it, a repetition writes those files again.
	}
	if len(a.intentPaths) > 0 && errors.Is(a.lease.checkValidity(), ErrLeaseRevoked) && a.lease.awaitsCleanup() {
		return false
	}
	for _, localPath := range slices.Backward(a.intentPaths) {
		_ = a.root.Remove(localPath)
	}
	return true
}

// awaitsCleanup reports whether the revocation of the lease has yet to remove its temporary names.
func (l *Lease) awaitsCleanup() bool {
	_, err := l.root.Lstat(l.getNamePrefix() + l.token + revokedSuffix)
	return err == nil
}

// resolveInstallIntent precedes the removal of a revoked holder's temporary names, which begin with prefix. It adds a file to the job's record.
func (l *Lease) resolveInstallIntent(prefix string) {
	intent := &jobfspb.InstallIntent{}
	if encoded, err := l.readOwnFile(prefix + intentSuffix); err != nil || proto.Unmarshal(encoded, intent) != nil {
		return
	}
	keysByDirectory := map[string][]uint64{}
	for _, item := range intent.Items {
		l.onProgress()
		// A paused holder could still install the name after its examination, so it is taken away first.
		hostPath := l.root.getHostPath(string(item.TemporaryPath))
		if ignoreAbsence(os.Rename(hostPath, hostPath+revokedSuffix)) != nil {
			continue
		}
		// An exchange leaves the old version at the name.
		info, err := os.Lstat(hostPath + revokedSuffix)
		if errors.Is(err, fs.ErrNotExist) || err == nil && getStatus(info).Ino != item.Inode {
			keysByDirectory[path.Dir(hostPath)] = append(keysByDirectory[path.Dir(hostPath)], item.Keys...)
		}
	}
	saved := &jobfspb.OutputRecord{JobKey: l.jobKey}
	for directory, keys := range keysByDirectory {
		// This follows the examination of the names, and the sync makes their renames as durable as the record.
		if _, err := os.Lstat(path.Join(directory, prefix+sentinelSuffix)); err == nil && syncHostDirectory(directory) == nil {
			saved.AppliedRemovals = append(saved.AppliedRemovals, keys...)
		}
	}
	if encoded, err := (proto.MarshalOptions{}).MarshalAppend([]byte(recordHeader), saved); err == nil && len(saved.AppliedRemovals) > 0 {
		name := rand.Text()
		_ = l.writeFileAtomically(prefix+name, recordFilePrefix+l.jobKey+"-"+name, encoded, func() error { return nil })
	}
}

func syncHostDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return syncAndClose(file)
}
