package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// originAttributePrefix begins the extended attributes that mark what ApplyChanges wrote. A later transfer of
// the same job uses them to remove files that the job has since deleted or renamed. A mark covers the
// path, size and modification time, so it does not match a file that the user edited, moved or copied.
// On a file system without extended attributes such files stay.
const originAttributePrefix = "user.gang.origin."

// maxMarkOverheadBytes exceeds the length of a mark without its input ID.
const maxMarkOverheadBytes = 64

// getOriginAttribute returns a different name for each hard link of a file.
func getOriginAttribute(localPath string) string {
	return fmt.Sprintf("%s%016x", originAttributePrefix, xxh3.HashString(localPath))
}

// origin is the first byte of a mark.
type origin byte

const (
	originUnknown origin = 0
	// originCreated marks what a transfer of this job created, and that has not changed since.
	originCreated origin = 'c'
	// originExisting marks a directory of the user that a transfer of this job wrote into, or an
	// input file whose modification time it changed.
	originExisting origin = 'e'
	// originReplacedInput is originCreated for a file that took the place of an input. It is the only
	// version of that input here, so it stays unless the job removed the input.
	originReplacedInput origin = 'r'
)

func (o origin) isOutput() bool { return o == originCreated || o == originReplacedInput }

// removal is a local path that the job no longer has.
type removal struct {
	localPath string
	// input is nil for the output of an earlier transfer.
	input            *jobfspb.Entry
	hasReplacedInput bool
}

func (a *applier) formatOrigin(info fs.FileInfo) string {
	if info.IsDir() {
		return a.changes.InputID
	}
	return fmt.Sprintf("%s %d %d", a.changes.InputID, info.Size(), info.ModTime().UnixNano())
}

func (a *applier) writeOrigin(file *os.File, localPath string, kind origin) {
	if info, err := file.Stat(); err == nil {
		_ = unix.Fsetxattr(int(file.Fd()), getOriginAttribute(localPath), append([]byte{byte(kind)}, a.formatOrigin(info)...), 0)
	}
}

func (a *applier) markPath(localPath string, kind origin) {
	if file, err := a.root.Open(localPath); err == nil {
		a.writeOrigin(file, localPath, kind)
		_ = file.Close()
	}
}

func (a *applier) readOrigin(localPath string, info fs.FileInfo) origin {
	if kind, version := a.readMark(localPath, info); version == a.formatOrigin(info) {
		return kind
	}
	return originUnknown
}

// isProtectedOutput reports whether localPath is a job's unchanged output that KeepsOtherOutput applies to.
func (a *applier) isProtectedOutput(localPath string, info fs.FileInfo) bool {
	if !a.options.KeepsOtherOutput {
		return false
	}
	kind, version := a.readMark(localPath, info)
	return kind.isOutput() && strings.HasSuffix(version, strings.TrimPrefix(a.formatOrigin(info), a.changes.InputID))
}

// readMark returns the mark of any job's transfer, with the text of its formatOrigin.
func (a *applier) readMark(localPath string, info fs.FileInfo) (kind origin, version string) {
	if !info.IsDir() && !info.Mode().IsRegular() {
		return originUnknown, ""
	}
	file, err := a.root.Open(localPath)
	if err != nil {
		return originUnknown, ""
	}
	defer file.Close()
	mark := make([]byte, len(a.changes.InputID)+maxMarkOverheadBytes)
	length, err := unix.Fgetxattr(int(file.Fd()), getOriginAttribute(localPath), mark)
	if err != nil || length == 0 {
		return originUnknown, ""
	}
	return origin(mark[0]), string(mark[1:length])
}

// statWithoutLinks returns nil if localPath does not exist or is below a symbolic link.
func (a *applier) statWithoutLinks(localPath string) fs.FileInfo {
	if parent := path.Dir(localPath); parent != "." {
		if info := a.statWithoutLinks(parent); info == nil || !info.IsDir() {
			return nil
		}
	}
	info, _ := a.root.Lstat(localPath)
	return info
}

// planRemovals returns the removals that must precede the writes because a new entry needs the path,
// and all others. In both, a directory follows its contents.
func (a *applier) planRemovals() (conflicts, others []removal) {
	modes := make(map[string]uint32, len(a.changes.Entries))
	for _, entry := range a.changes.Entries {
		modes[string(entry.Path)] = entry.Mode
	}
	isRemoved := make(map[string]bool, len(a.changes.Removals))
	for _, input := range a.changes.Removals {
		isRemoved[string(input.Path)] = true
	}
	removals := slices.DeleteFunc(a.findObsoleteOutput(nil, ".", modes), func(obsolete removal) bool {
		// A job that resumed from an earlier checkpoint need not change the input again.
		mustStay := obsolete.hasReplacedInput && !isRemoved[obsolete.localPath]
		if mustStay {
			a.addWarning(fmt.Sprintf("%q is still the output of the job's earlier run, although the resumed job did not change that input", obsolete.localPath))
		}
		return mustStay
	})
	for _, input := range a.changes.Removals {
		removals = append(removals, removal{localPath: string(input.Path), input: input})
	}
	for _, candidate := range removals {
		// The root is always listed, so this ends.
		listedPath := candidate.localPath
		for modes[listedPath] == 0 {
			listedPath = path.Dir(listedPath)
		}
		if listedPath == candidate.localPath || !dirformat.IsDirectory(modes[listedPath]) {
			conflicts = append(conflicts, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return conflicts, others
}

// findObsoleteOutput appends the earlier output at and below localPath that modes does not list with
// the same type.
func (a *applier) findObsoleteOutput(removals []removal, localPath string, modes map[string]uint32) []removal {
	info, err := a.root.Lstat(localPath)
	if err != nil {
		return removals
	}
	kind := a.readOrigin(localPath, info)
	if info.IsDir() && kind != originUnknown {
		a.removeTemporaryFiles(localPath)
		for _, name := range a.listNames(localPath) {
			removals = a.findObsoleteOutput(removals, path.Join(localPath, name), modes)
		}
	}
	if mode, isListed := modes[localPath]; !kind.isOutput() || isListed && info.IsDir() == dirformat.IsDirectory(mode) {
		return removals
	}
	return append(removals, removal{localPath: localPath, hasReplacedInput: kind == originReplacedInput})
}

// listNames returns the names that can be read from a directory.
func (a *applier) listNames(localPath string) []string {
	directory, err := a.root.Open(localPath)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	return names
}

func (a *applier) applyRemovals(removals []removal) error {
	for _, candidate := range removals {
		if err := a.applyRemoval(candidate); err != nil {
			return fmt.Errorf("remove %q: %w", candidate.localPath, err)
		}
	}
	return nil
}

func (a *applier) applyRemoval(candidate removal) error {
	localPath := candidate.localPath
	info := a.statWithoutLinks(localPath)
	switch {
	case localPath == "." || a.isWritten[localPath]:
		return nil
	case info == nil || candidate.input != nil && a.root.isBelowLink(localPath):
		// The job saw a directory in place of the link, so "rm -r link" removed the contents too.
		if _, err := os.Lstat(a.root.getHostPath(localPath)); err == nil {
			a.addWarning(fmt.Sprintf("kept %q, which the job removed, because it is below a symbolic link", localPath))
		}
		return nil
	case candidate.input == nil && !a.readOrigin(localPath, info).isOutput():
		return nil
	case candidate.input != nil && !a.isUnchangedInput(candidate.input, localPath, info):
		if !a.readOrigin(localPath, info).isOutput() && !info.IsDir() {
			a.addWarning(fmt.Sprintf("kept %q, which the job removed, because it differs from the job's input", localPath))
		}
		return nil
	}
	err := a.root.Remove(localPath)
	if errors.Is(err, unix.ENOTEMPTY) {
		if candidate.input != nil {
			a.addWarning(fmt.Sprintf("kept the directory %q, which the job removed, because it is not empty", localPath))
		}
		return nil
	}
	if err == nil {
		if candidate.input != nil {
			a.summary.DisplacedInputs = append(a.summary.DisplacedInputs, candidate.input.Path)
		}
		a.summary.RemovedCount++
		a.unsyncedPaths[path.Dir(localPath)] = true
		delete(a.unsyncedPaths, localPath)
	}
	return err
}
