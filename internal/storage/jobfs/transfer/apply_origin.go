package transfer

import (
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Extended attributes mark what ApplyChanges wrote. A later transfer of
// the same job uses them to remove files that the job has since deleted or renamed. A mark covers the
// path, size and modification time, so it does not match a file that the user edited, moved or copied.
// A mark that cannot be an extended attribute is in the outputRecord.

const (
	// provisionalAttribute holds the Unix time at which a directory last received the output of any job that could continue.
	provisionalAttribute = "user.gang.provisional"
	// maxMarkOverheadBytes exceeds the length of a mark without its input ID.
	maxMarkOverheadBytes = 64
	// maxClockOffset bounds the difference between the clocks of a manager and a user's machine.
	maxClockOffset = 24 * time.Hour
)

// origin is the first byte of a mark.
type origin byte

const (
	originUnknown origin = 0
	// originCreated marks what a transfer of this job created, and that has not changed since.
	originCreated origin = 'c'
	// originExisting marks a directory of the user that a transfer of this job wrote into, or an
	// input file that it restored or whose modification time it changed.
	originExisting origin = 'e'
	// originReplacedInput is originCreated for a file that took the place of an input. It is the only
	// version of that input here, so it stays unless the job removed the input.
	originReplacedInput origin = 'r'
	// originDuplicate marks a file that took the place of someone else's with the same contents. It stands for both.
	originDuplicate origin = 'd'
)

func (o origin) isOutput() bool { return o == originCreated || o == originReplacedInput }

// hasModificationTime reports whether info has the expected time, as far as its file system can store it.
func hasModificationTime(info fs.FileInfo, expected int64) bool {
	return dirformat.IsStoredTime(info.ModTime(), expected)
}

// selectOrigin returns the mark for an entry that replaces existing, which may be nil.
func (a *applier) selectOrigin(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) origin {
	if entry.IsRestoredInput {
		return originExisting
	}
	if entry.ReplacedInput == nil || existing == nil {
		return originCreated
	}
	if kind := a.readOrigin(localPath, existing); kind.isOutput() {
		return kind
	}
	if !existing.IsDir() && a.resemblesInput(entry.ReplacedInput, localPath, existing) {
		return originReplacedInput
	}
	return originCreated
}

func (a *applier) formatOrigin(info fs.FileInfo) string {
	if info.IsDir() {
		return a.changes.InputID
	}
	return fmt.Sprintf("%s %d %d", a.changes.InputID, info.Size(), info.ModTime().UnixNano())
}

// getLocalSize returns the size that lstat reports for entry once it is written.
func getLocalSize(entry *jobfspb.Entry) uint64 { return entry.Size + uint64(len(entry.SymlinkTarget)) }

// planMark records the mark that entry will have, unless it can be an extended attribute.
func (a *applier) planMark(localPath string, entry *jobfspb.Entry, kind origin) {
	if !a.root.supportsAttributes(localPath) || dirformat.IsSymlink(entry.Mode) || dirformat.IsPipe(entry.Mode) {
		version := &jobfspb.Entry{Path: entry.Path, Mode: entry.Mode & unix.S_IFMT, Size: getLocalSize(entry), ModificationTime: entry.ModificationTime}
		a.record.marks[localPath] = append(a.record.marks[localPath], &jobfspb.OutputRecord_Mark{Version: version, Origin: uint32(kind)})
	}
}

// markPath marks the file at currentPath, whose name is or will be localPath.
func (a *applier) markPath(currentPath, localPath string, kind origin) {
	info, err := a.root.Lstat(currentPath)
	if err != nil {
		return
	}
	if canHaveAttributes(info) && a.root.setAttribute(currentPath, dirformat.GetOriginAttribute(localPath), append([]byte{byte(kind)}, a.formatOrigin(info)...)) == nil {
		return
	}
	version := &jobfspb.Entry{Path: []byte(localPath), Mode: getFileType(info), Size: uint64(info.Size()), ModificationTime: info.ModTime().UnixNano()}
	// The mark of the version at localPath is needed until that is replaced.
	existing, err := a.root.Lstat(localPath)
	marks := slices.DeleteFunc(a.record.marks[localPath], func(mark *jobfspb.OutputRecord_Mark) bool {
		return err != nil || !isMarkOf(mark, existing) || isMarkOf(mark, info)
	})
	a.record.marks[localPath] = append(marks, &jobfspb.OutputRecord_Mark{Version: version, Origin: uint32(kind)})
}

// markDirectory leaves another job's mark on a directory that that job created.
func (a *applier) markDirectory(localPath string, kind origin) {
	mark, _ := a.root.getAttribute(localPath, dirformat.GetOriginAttribute(localPath), len(a.changes.InputID)+maxMarkOverheadBytes)
	isFound := a.options.IsFinal || a.root.setAttribute(localPath, provisionalAttribute, strconv.AppendInt(nil, time.Now().Unix(), 10)) == nil
	if kind == originCreated || !isFound || len(mark) == 0 || origin(mark[0]) != originCreated {
		a.markPath(localPath, localPath, kind)
	}
}

// hasProvisionalOutput reports whether an earlier transfer of the job may have written to a directory that lacks its mark.
func (a *applier) hasProvisionalOutput(localPath string) bool {
	text, _ := a.root.getAttribute(localPath, provisionalAttribute, maxMarkOverheadBytes)
	seconds, err := strconv.ParseInt(string(text), 10, 64)
	return err == nil && time.Unix(seconds, 0).Add(maxClockOffset).After(a.options.SubmitTime)
}

func canHaveAttributes(info fs.FileInfo) bool { return info.IsDir() || info.Mode().IsRegular() }

func getFileType(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Mode & unix.S_IFMT }

func isMarkOf(mark *jobfspb.OutputRecord_Mark, info fs.FileInfo) bool {
	version := mark.GetVersion()
	return version.GetMode() == getFileType(info) && (info.IsDir() || version.GetSize() == uint64(info.Size()) && hasModificationTime(info, version.GetModificationTime()))
}

func (a *applier) readOrigin(localPath string, info fs.FileInfo) origin {
	return a.readOriginAs(localPath, localPath, info)
}

// readOriginAs returns the mark that the file at localPath got under the name markedPath.
func (a *applier) readOriginAs(localPath, markedPath string, info fs.FileInfo) origin {
	for _, mark := range slices.Backward(a.record.marks[markedPath]) {
		if isMarkOf(mark, info) {
			return origin(mark.Origin)
		}
	}
	if kind, version := a.readMark(localPath, markedPath, info); version == a.formatOrigin(info) {
		return kind
	}
	return originUnknown
}

// readMark returns the extended attribute of any job's transfer, with the text of its formatOrigin.
func (a *applier) readMark(localPath, markedPath string, info fs.FileInfo) (kind origin, version string) {
	if canHaveAttributes(info) {
		if mark, _ := a.root.getAttribute(localPath, dirformat.GetOriginAttribute(markedPath), len(a.changes.InputID)+maxMarkOverheadBytes); len(mark) > 0 {
			return origin(mark[0]), string(mark[1:])
		}
	}
	return originUnknown, ""
}

// keepNewerOutput reports whether ApplyOptions.KeepsOutputAfter applies to localPath, and then warns.
func (a *applier) keepNewerOutput(localPath string, info fs.FileInfo) bool {
	limit := a.options.KeepsOutputAfter
	if info.ModTime().Nanosecond() == 0 {
		limit = limit.Truncate(timestampGranularity)
	}
	if limit.IsZero() || info.IsDir() || info.ModTime().Before(limit) || !a.readOrigin(localPath, info).isOutput() {
		return false
	}
	a.appendWarning(fmt.Sprintf("kept %q, which is newer than the job's restored checkpoint", localPath))
	return true
}

// isProtectedOutput reports whether input, which info describes, may be the output of a job that nobody has waited for.
func (a *applier) isProtectedOutput(input *jobfspb.Entry, localPath string, info fs.FileInfo) bool {
	// A job reads a live base when it changes the file, so that version is no accident of the submission's timing.
	if input.IsInherited || input.FirstChangeTime != 0 || !info.Mode().IsRegular() || !info.ModTime().Before(a.options.KeepsOutputBefore) {
		return false
	}
	kind, version := a.readMark(localPath, localPath, info)
	return !a.root.supportsAttributes(localPath) ||
		(kind.isOutput() || kind == originDuplicate) && strings.HasSuffix(version, strings.TrimPrefix(a.formatOrigin(info), a.changes.InputID))
}
