package transfer

import (
	"fmt"
	"os"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// stagedEntry is complete and has only its temporary name.
type stagedEntry struct {
	entry                    *jobfspb.Entry
	temporaryPath, localPath string
	isInputLink              bool
	// isAppend means that the entry's tail is appended. Unless isWholeFile is set, the temporary file has only that.
	isAppend, isWholeFile bool
	// unlinkedFile, unless it is nil, stands for temporaryPath, which could not be created.
	unlinkedFile *os.File
}

// addStagedEntry installs staged at once, unless the stream is ordered.
func (a *applier) addStagedEntry(staged stagedEntry) error {
	if !a.changes.IsOrdered {
		return a.installStagedEntry(staged)
	}
	if a.stagedEntries = append(a.stagedEntries, staged); staged.isInputLink {
		a.inputLinks[staged.localPath] = originUnknown
	}
	return nil
}

// installStagedEntries gives the entries of an ordered stream their names, one directly after the other, once all are durable.
func (a *applier) installStagedEntries() error {
	if len(a.stagedEntries) == 0 {
		return nil
	}
	a.startQueuedSyncs()
	if err := a.syncs.Wait(); err != nil {
		return err
	}
	for _, staged := range a.stagedEntries {
		if err := a.installStagedEntry(staged); err != nil {
			return fmt.Errorf("write %q: %w", staged.entry.Path, err)
		}
	}
	return nil
}

func (a *applier) installStagedEntry(staged stagedEntry) error {
	if staged.isAppend {
		return a.installTail(staged)
	} else if staged.entry.IsLog {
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
