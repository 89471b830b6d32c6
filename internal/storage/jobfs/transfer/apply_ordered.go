package transfer

import (
	"fmt"
	"os"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// stagedEntry is complete and has only its temporary name. An empty directory has none yet.
type stagedEntry struct {
	entry                    *jobfspb.Entry
	temporaryPath, localPath string
	isInputLink              bool
	// isAppend means that the entry's tail is appended. Unless isWholeFile is set, the temporary file has only that.
	isAppend, isWholeFile bool
	// unlinkedFile, unless it is nil, stands for temporaryPath, which could not be created.
	unlinkedFile *os.File
	// keys has the results of computeInstallKey for the files that appear with it.
	keys []uint64
}

// addStagedEntry installs staged at once, unless the stream is ordered.
func (a *applier) addStagedEntry(staged stagedEntry) error {
	if !a.changes.IsOrdered {
		return a.installStagedEntry(staged)
	}
	// An append to an existing file has its own record.
	if key := computeInstallKey(staged.entry); key != 0 && staged.localPath == string(staged.entry.Path) && staged.isAppend == staged.isWholeFile {
		staged.keys = []uint64{key}
	}
	if a.stagedEntries = append(a.stagedEntries, staged); staged.isInputLink {
		a.inputLinks[staged.localPath] = originUnknown
	}
	return nil
}

// installStagedEntries gives the entries of an ordered stream their names, one directly after the other, once all are durable.
func (a *applier) installStagedEntries() error {
	if a.orderStagedDirectories(); len(a.stagedEntries) == 0 {
		return nil
	}
	a.startQueuedSyncs()
	if err := a.syncs.Wait(); err != nil {
		return err
	}
	a.saveInstallIntent()
	for _, staged := range a.stagedEntries {
		if err := a.installStagedEntry(staged); err != nil {
			return fmt.Errorf("write %q: %w", staged.entry.Path, err)
		}
		a.installedKeys = append(a.installedKeys, staged.keys...)
	}
	return nil
}

func (a *applier) installStagedEntry(staged stagedEntry) error {
	if previousCount := a.summary.WrittenFileCount; staged.entry.IsLog {
		defer func() { a.summary.WrittenLogCount += a.summary.WrittenFileCount - previousCount }()
	}
	switch {
	case dirformat.IsDirectory(staged.entry.Mode):
		return a.installDirectory(staged)
	case staged.isAppend:
		return a.installTail(staged)
	case staged.entry.IsLog:
		return a.installLog(staged)
	}
	return a.replaceByStagedEntry(staged)
}

func (a *applier) replaceByStagedEntry(staged stagedEntry) error {
	a.markVersion(staged.entry, staged.temporaryPath, staged.localPath)
	kind, err := a.installEntry(staged.entry, staged.temporaryPath, staged.localPath)
	if err != nil {
		return err
	}
	if staged.isInputLink {
		a.inputLinks[staged.localPath] = kind
	}
	a.summary.WrittenFileCount++
	return nil
}
