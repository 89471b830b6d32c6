package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// stagedEntry is complete and has only its temporary name.
type stagedEntry struct {
	entry                    *jobfspb.Entry
	temporaryPath, localPath string
	isInputLink              bool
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
	if isExtended, err := a.extendLog(staged); isExtended || err != nil {
		return err
	}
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

// extendLog adds the end of a log to the file at its path, if that has its beginning, so that `tail -f` follows it. That loses
// no data, and writing the same bytes again does no harm, so it needs neither a mark nor a fence.
func (a *applier) extendLog(staged stagedEntry) (isExtended bool, err error) {
	existing, _ := a.root.Lstat(staged.localPath)
	if !staged.entry.IsLog || existing == nil || !existing.Mode().IsRegular() || uint64(existing.Size()) > staged.entry.Size {
		return false, nil
	}
	if input := staged.entry.ReplacedInput; input != nil && a.resemblesInput(input, staged.localPath, existing) {
		return false, nil // A resume may need the input, which only a replacement preserves.
	}
	source, err := a.root.Open(staged.temporaryPath)
	if err != nil {
		return false, nil //nolint:nilerr // The file is replaced instead.
	}
	defer source.Close()
	target, err := a.root.OpenFile(staged.localPath, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false, nil //nolint:nilerr // The file is replaced instead.
	}
	defer target.Close()
	if !a.hasPrefix(source, target, existing.Size()) {
		return false, nil
	}
	kind := a.selectOrigin(staged.entry, staged.localPath, existing)
	err = a.lease.runLongCall(func() error {
		if _, err := io.Copy(io.NewOffsetWriter(target, existing.Size()), source); err != nil {
			return err
		}
		return errors.Join(target.Chmod(a.getPermissions(staged.entry.Mode)), a.root.setModificationTime(staged.localPath, staged.entry.ModificationTime), target.Sync())
	})
	if err != nil {
		return false, err
	}
	a.markPath(staged.localPath, staged.localPath, kind)
	if a.summary.WrittenBytes -= uint64(existing.Size()); uint64(existing.Size()) < staged.entry.Size {
		a.summary.WrittenFileCount++
	}
	return true, nil
}

// hasPrefix reads length bytes of both files, and reports whether they are equal.
func (a *applier) hasPrefix(first, second io.Reader, length int64) bool {
	half := int64(len(a.buffer) / 2)
	for ; length > 0; length -= half {
		firstPart, secondPart := a.buffer[:min(half, length)], a.buffer[half:][:min(half, length)]
		_, firstErr := io.ReadFull(first, firstPart)
		_, secondErr := io.ReadFull(second, secondPart)
		if a.lease.onProgress(); errors.Join(firstErr, secondErr) != nil || !bytes.Equal(firstPart, secondPart) {
			return false
		}
	}
	return true
}

// isStagedLog reports whether localPath is a log. Jobs that overwrite each other's logs have no conflict, because their results are intact.
func (a *applier) isStagedLog(localPath string) bool {
	// The logs come last.
	for _, staged := range slices.Backward(a.stagedEntries) {
		if !staged.entry.IsLog || staged.localPath == localPath {
			return staged.entry.IsLog
		}
	}
	return false
}
