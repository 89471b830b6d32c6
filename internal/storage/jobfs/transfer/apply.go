package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// maxOutputRecordCount exceeds the number of entries that fit the metadata budget, plus all inputs, with a removal for each.
	maxOutputRecordCount = 2*dirformat.MaxMetadataBytes/dirformat.LinkCostBytes + 2*dirformat.MaxInputEntryCount
	maxWarningCount      = 100
	ownerPermissions     = 0o700
)

// Summary describes what ApplyChanges did.
type Summary struct {
	WrittenFileCount int
	WrittenBytes     uint64
	RemovedCount     int
	// WrittenLogCount is the number of Slurm logs in WrittenFileCount.
	WrittenLogCount int
	// Warnings name the paths at which the result differs from the job's directory, and say why.
	Warnings []string
	// IsPartial means that some change of the job is missing from its path. A backup alone does not set it.
	IsPartial bool
	// UnwrittenPaths is the result of dirformat.CoverPaths for the listed files that are not at their paths, and the removals that were refused or withheld.
	UnwrittenPaths [][]byte
	// HasKeptRecord means that the caller must call Lease.DiscardOriginals once the transfer can no longer be repeated.
	HasKeptRecord bool
}

// ApplyChanges applies the stream of ExportChanges to the lease's directory.
// Each file is replaced atomically, and a transfer can be repeated or followed by a later one. After
// a nil error, all changes are durable.
//
// It overwrites only the job's input, its earlier output, and files with the new contents. Any other
// version of a file is kept with the suffix ".replaced".
//
// It writes only in that directory and in options.Roots, and follows no symbolic link in them. If a path has
// an incompatible type, the output goes to the same name with the suffix ".job-output". A path that the job
// removed is removed only if it is still the job's input or earlier output, and a directory only if it is then empty.
//
// A job of the first three releases had copies in place of its links. For it, ApplyChanges follows the input's
// unchanged links to directories, and removes no input below them. A file that it wrote replaces a link.
func (l *Lease) ApplyChanges(ctx context.Context, r io.Reader, options ApplyOptions) (Summary, error) {
	stream := NewStreamReader(ctx, progressReader{r, l})
	changes, err := stream.ReadListing(maxOutputRecordCount)
	if err != nil {
		return Summary{}, fmt.Errorf("write output directory %s: %w", l.root.top.Name(), err)
	}
	return l.applyListing(stream, changes, options)
}

// ApplyChanges is Lease.ApplyChanges for a stream whose job is unknown. It creates outputDirectory if necessary.
func ApplyChanges(ctx context.Context, r io.Reader, outputDirectory string, roots ...Root) (Summary, error) {
	stream := NewStreamReader(ctx, r)
	changes, err := stream.ReadListing(maxOutputRecordCount)
	if err == nil {
		err = CreateDirectoryDurably(outputDirectory)
	}
	if err != nil {
		return Summary{}, err
	}
	lease, err := AcquireLease(ctx, outputDirectory, fmt.Sprintf("%016x", xxh3.HashString(changes.InputID)), nil)
	if err != nil {
		return Summary{}, err
	}
	defer lease.Release()
	return lease.applyListing(stream, changes, ApplyOptions{Roots: roots})
}

// ApplyOptions describe the job of a transfer, and restrict what it writes.
type ApplyOptions struct {
	// WorkingDirectory is the job's. The links that enter or leave it are adapted to the output directory.
	WorkingDirectory string
	// Roots are written at their true paths. The output for any other root goes to "outside.job-output" in the output directory.
	Roots []Root
	// OutputOnlyPaths are local paths of directories. No input below one is removed, and one that is replaced keeps a backup.
	OutputOnlyPaths []string
	// HasLiveWorkingDirectory is Root.HasLiveBase for the working directory.
	HasLiveWorkingDirectory bool
	// KeepsOriginalsAfter, if set, keeps the displaced files of live bases that the job first changed later, because a resume goes back to then.
	KeepsOriginalsAfter time.Time
	// CheckDirectory, if set, must accept each directory that is written besides the output directory, or nothing is written.
	CheckDirectory func(hostPath string) error
	// IsInputLink, if set, reports whether a job of the third release had the link with this hash in its input. No other link is followed.
	IsInputLink func(hash uint64) bool
	// MayLackGroups means that the user may have groups that this process lacks. A directory that its group can write is then never bypassed.
	MayLackGroups bool
	// KeepsOutputAfter, if set, leaves the job's own output with a later modification time, because the stream may be older than that.
	KeepsOutputAfter time.Time
	// KeepsOutputBefore keeps a backup of another job's output with an earlier modification time, even if it was this job's input.
	KeepsOutputBefore time.Time
	// SubmitTime precedes all transfers of the job.
	SubmitTime time.Time
	// IsFinal means that the job cannot continue, so no later transfer undoes this one.
	IsFinal bool
	// MayBeRepeated makes the final transfer keep its record, if a repetition needs that. See Summary.HasKeptRecord.
	MayBeRepeated bool
	// HasEnded means that the job is not running, so this is no publication.
	HasEnded bool
	// IsOwner means that this process has the job's user and group ID, so files may keep their set-ID bits.
	IsOwner      bool
	LaterChanges LaterChanges
	// UnwrittenAncestor, if set, is the ID of a job that this one ran after, and whose output has yet to be written.
	UnwrittenAncestor string
	// PreviousOutput stands in for the record, which the final transfer deletes.
	PreviousOutput PreviousOutput
}

// PreviousOutput is what the cluster knows of earlier transfers of an ended job's last state to the same directory.
type PreviousOutput int

// The values of PreviousOutput.
const (
	PreviousOutputNone PreviousOutput = iota
	// PreviousOutputPossible means that a transfer has ended, but may have been partial or to another directory.
	PreviousOutputPossible
	// PreviousOutputComplete means that every change has been applied, so none is applied to a live base again. Missing files are written.
	PreviousOutputComplete
)

func (l *Lease) applyListing(stream *StreamReader, changes *Listing, options ApplyOptions) (_ Summary, err error) {
	a := &applier{
		options: options, lease: l, root: l.root, stream: stream, changes: changes,
		localPaths: map[string]string{".": "."}, isWritten: map[string]bool{}, isLinkTarget: map[string]bool{}, inputLinks: map[string]origin{}, attachedRoots: map[string]bool{},
		finalModes: map[string]fs.FileMode{}, finalTimes: map[string]int64{}, unsyncedPaths: map[string]bool{}, stagedPaths: map[string]string{}, buffer: make([]byte, digestBufferBytes),
	}
	a.supersededVersions, a.statusesBeforeAppend = map[string][]*jobfspb.Entry{}, map[fileIdentity]fs.FileInfo{}
	for _, version := range changes.Superseded {
		a.supersededVersions[string(version.GetPath())] = append(a.supersededVersions[string(version.GetPath())], version)
	}
	a.isOmittedPath, a.isRefusedRemoval, a.isSkipped, a.isClaimed = map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	a.hasWrittenChildren, a.stagedDirectories = map[string]bool{}, map[string]*stagedEntry{}
	a.syncs.SetLimit(1)
	if a.record, err = l.loadRecord(); err == nil {
		err = a.finishTransfer(a.applyStream())
	}
	if err != nil {
		return a.summary, fmt.Errorf("write output directory %s: %w", l.root.top.Name(), err)
	}
	a.summary.UnwrittenPaths = dirformat.CoverPaths(a.summary.UnwrittenPaths)
	return a.summary, nil
}

// applier applies one stream. A job path names something in the job directory, and a local path
// something in the output directory or, if it is absolute, in another root. attachRoots converts the listing's job
// paths in those roots.
type applier struct {
	options ApplyOptions
	lease   *Lease
	record  *outputRecord
	stream  *StreamReader
	root    *outputRoot
	changes *Listing
	summary Summary
	// supersededVersions has Listing.Superseded by job path.
	supersededVersions map[string][]*jobfspb.Entry
	// warningCount includes the warnings that summary omits.
	warningCount int
	// attachedRoots has the true paths of the roots that are written there.
	attachedRoots map[string]bool
	// localPaths maps the job path of each entry written so far to its local path.
	localPaths map[string]string
	// isWritten has the values of localPaths as keys.
	isWritten map[string]bool
	// finalModes holds the permissions that local directories get at the end. Until then they are writable.
	finalModes map[string]fs.FileMode
	// finalTimes holds the modification times that local directories get at the end.
	finalTimes map[string]int64
	// inputLinks has the marks of the local paths that became hard links of inputs.
	inputLinks map[string]origin
	// heldInputs is the result of holdRenamedInputs: a temporary hard link for each local path.
	heldInputs map[string]string
	// isLinkTarget has the superseded job paths whose contents another entry needs, and temporaryPaths those contents.
	isLinkTarget   map[string]bool
	temporaryPaths []string
	// removalDirectory is the temporary directory through which files are being removed, or "".
	removalDirectory string
	stagedEntries    []stagedEntry
	// stagedPaths maps the local path of each of those to its temporary path.
	stagedPaths map[string]string
	inputMove   inputMove
	// unlinkedFiles has the stagedEntry.unlinkedFile of all entries.
	unlinkedFiles []*os.File
	// statusesBeforeAppend has the files with several hard links to which this transfer has appended, or whose time it has set.
	statusesBeforeAppend map[fileIdentity]fs.FileInfo
	// isOmittedPath has the local paths whose removal or update is left to a later transfer, and isRefusedRemoval those with a warning.
	isOmittedPath, isRefusedRemoval map[string]bool
	// These are the results of findSkippedEntries and findClaims.
	isSkipped, hasWrittenChildren, isClaimed map[string]bool
	// stagedDirectories has, by local path, the renamed directories that still have temporary names.
	stagedDirectories map[string]*stagedEntry
	// intentPaths has the sentinels and then the intent. installedKeys has the keys of the staged entries that are in place.
	intentPaths   []string
	installedKeys []uint64
	// attributeKeys become part of outputRecord.appliedChanges once the transfer is complete.
	attributeKeys []uint64
	// heldDatabase is the newest local path for which isDatabaseInUse held.
	heldDatabase string
	// keepsInputs is set if the record could not be saved.
	keepsInputs bool
	// unsyncedPaths has the local paths whose entries or attributes changed since the last syncChanges.
	unsyncedPaths map[string]bool
	unsyncedFiles []*os.File
	syncs         errgroup.Group
	buffer        []byte
}

// finishTransfer follows applyStream, whose result is err.
func (a *applier) finishTransfer(err error) error {
	for _, file := range a.unlinkedFiles {
		_ = file.Close()
	}
	if a.recordInstalledEntries(err) {
		for _, temporaryPath := range a.temporaryPaths {
			_ = a.root.Remove(temporaryPath)
		}
		a.removeStagedDirectories()
	}
	for localPath, modificationTime := range a.finalTimes {
		if a.lease.checkValidity() == nil {
			_ = a.root.setModificationTime(localPath, modificationTime) // Only the owner of a directory may set it.
		}
	}
	err = errors.Join(err, a.syncChanges(a.finalModes))
	if errors.Is(a.lease.checkValidity(), ErrLeaseRevoked) {
		return ErrLeaseRevoked
	}
	if a.completeRecord(err == nil); err != nil {
		return err
	}
	return a.moveInputDirectory()
}

func (a *applier) applyStream() error {
	for _, warning := range a.changes.Warnings {
		a.addWarning(warning)
	}
	for _, note := range a.changes.Notes {
		a.appendWarning(note)
	}
	a.relocateLinks()
	if err := a.attachRoots(); err != nil {
		return err
	}
	// This precedes all writes, so the stream cannot create a link and then write through it.
	for _, entry := range slices.Concat(a.changes.Entries, a.listEarlierLinks()) {
		if err := a.attachLink(entry); err != nil {
			return err
		}
	}
	if a.planInputMove(); a.inputMove.isDone {
		return a.discardStream()
	}
	newMoves := a.changes.DirectoryMoves[min(a.record.followedMoveCount, len(a.changes.DirectoryMoves)):]
	if err := a.followDirectoryMoves(newMoves); err != nil {
		return err
	}
	a.repeatConflicts()
	a.mergeLaterChanges()
	a.forgetUndoneChanges(newMoves)
	a.forgetEndedTails()
	a.recoverRotatedTails()
	a.dropOmittedChanges()
	a.dropProtectedRemovals()
	a.findSkippedEntries()
	if err := a.checkInheritedInputs(); err != nil {
		return err
	}
	a.findClaims()
	if err := a.recordIntent(); err != nil {
		return err
	}

	// Other removals wait until all files are durable, so that a failed transfer of a renamed file
	// leaves its old name.
	a.removeTemporaryFiles(".")
	conflicts, otherRemovals := a.planRemovals()
	a.holdRenamedInputs(slices.Concat(conflicts, otherRemovals))
	if err := a.applyRemovals(conflicts); err != nil {
		return err
	}
	a.markDirectory(".", originExisting)
	for _, entry := range a.changes.Entries[1:] {
		if err := a.writeEntry(entry); err != nil {
			return fmt.Errorf("write %q: %w", entry.Path, err)
		}
	}
	if err := a.stream.ReadEnd(); err != nil {
		return err
	}
	if err := a.installStagedEntries(); err != nil {
		return err
	}
	if err := a.syncChanges(nil); err != nil {
		return err
	}
	if err := a.applyRemovals(otherRemovals); err != nil {
		return err
	}
	if a.completeOutputRemovals(); !a.changes.DefersRemovals {
		if err := a.restoreBackups(); err != nil {
			return err
		}
	}
	return a.applyUpdates()
}

// getListedJobPath takes the local path of the listing, not a diverted one.
func getListedJobPath(localPath string) string {
	jobPath, _ := dirformat.ReplacePathPrefix(getJobPath(localPath), outsideDirectory, dirformat.RootsDirectory)
	return jobPath
}

func (a *applier) addUnwrittenPath(localPath string) {
	a.summary.UnwrittenPaths = append(a.summary.UnwrittenPaths, []byte(getListedJobPath(localPath)))
}

func (a *applier) addUnwrittenRemoval(localPath string) {
	a.summary.UnwrittenPaths = append(a.summary.UnwrittenPaths, []byte(dirformat.GetRemovalPath(getListedJobPath(localPath))))
}

// addWarning reports a change of the job that was not applied at its path.
func (a *applier) addWarning(warning string) {
	a.summary.IsPartial = true
	a.appendWarning(warning)
}

func (a *applier) appendWarning(warning string) {
	a.warningCount++
	switch count := len(a.summary.Warnings); {
	case count < maxWarningCount:
		a.summary.Warnings = append(a.summary.Warnings, warning)
	case count == maxWarningCount:
		a.summary.Warnings = append(a.summary.Warnings, "further warnings are not shown")
	}
}

func (a *applier) writeEntry(entry *jobfspb.Entry) error {
	if entry.IsOmitted {
		return nil
	}
	if a.options.LaterChanges.isSuperseded(string(entry.Path)) || a.isSkipped[string(entry.Path)] {
		return a.skipEntry(entry)
	}
	if a.deferEmptyDirectory(entry) {
		return nil
	}
	return a.writeSelectedEntry(entry)
}

func (a *applier) writeSelectedEntry(entry *jobfspb.Entry) error {
	if name := string(entry.Path); a.attachedRoots[name] && dirformat.IsDirectory(entry.Mode) {
		existing, err := a.root.Lstat(name)
		if err != nil {
			return err
		}
		return a.writeDirectory(entry, name, existing)
	}
	localPath, existing, err := a.selectLocalPath(entry)
	if err != nil {
		return err
	}
	if existing == nil && HasContents(entry) && entry.AppendOffset == nil {
		defer a.root.holdDirectory(path.Dir(localPath))()
	}
	a.localPaths[string(entry.Path)], a.isWritten[localPath] = localPath, true
	a.unsyncedPaths[path.Dir(localPath)] = true
	if dirformat.IsDirectory(entry.Mode) {
		if localPath != string(entry.Path) {
			a.addUnwrittenPath(string(entry.Path))
		}
		return a.writeDirectory(entry, localPath, existing)
	}
	keepsExisting := existing != nil && a.keepNewerOutput(localPath, existing)
	if strings.HasPrefix(localPath, outsideDirectory+"/") || keepsExisting || localPath != string(entry.Path) {
		a.addUnwrittenPath(string(entry.Path))
	}
	if keepsExisting {
		return a.discardContents(entry)
	}
	isAppend := a.mayAppend(entry, localPath, existing)
	if isAppend && (existing != nil || entry.GetAppendOffset() > 0 || a.hasDeliveredTail(entry)) {
		staged, err := a.stageTail(entry, localPath)
		if err != nil {
			return err
		}
		return a.addStagedEntry(staged)
	}
	temporaryPath, err := a.lease.newTemporaryPath(path.Dir(localPath))
	if err != nil {
		return err
	}
	// The name also remains after an exchange, and after a rename onto a hard link of the same inode.
	if a.changes.IsOrdered {
		a.temporaryPaths, a.stagedPaths[localPath] = append(a.temporaryPaths, temporaryPath), temporaryPath
	} else {
		defer func() { _ = a.root.Remove(temporaryPath) }()
	}
	linkTarget := a.localPaths[string(entry.HardLinkTarget)]
	_, isInputLink := a.inputLinks[linkTarget]
	switch {
	case dirformat.IsSymlink(entry.Mode):
		err = a.root.Symlink(string(entry.SymlinkTarget), temporaryPath)
	case dirformat.IsPipe(entry.Mode):
		err = a.root.createPipe(temporaryPath, a.getPermissions(entry.Mode))
	case !HasContents(entry):
		err = a.root.Link(cmp.Or(a.stagedPaths[linkTarget], linkTarget), temporaryPath)
	case a.linkInput(entry, temporaryPath):
		isInputLink, err = true, a.discardContents(entry)
	default:
		var file *os.File
		if file, err = a.root.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL|unix.O_NONBLOCK, 0o600); err != nil {
			return err
		}
		defer a.startSync(file)
		if err = a.writeFile(entry, file, temporaryPath, a.readACL(localPath, existing)); err == nil && existing != nil && !a.changes.IsOrdered {
			// A power loss must leave the old or the new version.
			err = a.lease.runLongCall(file.Sync)
		}
	}
	if err != nil {
		return err
	}
	if !dirformat.IsRegular(entry.Mode) {
		a.setGroup(temporaryPath, entry)
		_ = a.root.setModificationTime(temporaryPath, entry.ModificationTime) // Not every file system has times for links.
	}
	return a.addStagedEntry(stagedEntry{entry: entry, temporaryPath: temporaryPath, localPath: localPath, isInputLink: isInputLink, isAppend: isAppend, isWholeFile: isAppend})
}

func (a *applier) writeDirectory(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) (err error) {
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	kind, key, keepsMode := originCreated, describeDirectory(entry).hashWithPath(string(entry.Path)), false
	switch {
	case existing == nil && localPath == string(entry.Path) && a.isRestoredLink(entry):
		if err := a.root.Symlink(string(entry.SourceSymlinkTarget), localPath); err != nil {
			return err
		}
		if err := a.attachLink(entry); err != nil {
			return err
		}
		delete(a.isWritten, localPath)
		return a.writeSelectedEntry(entry)
	case existing == nil:
		if err := a.createDirectory(entry, localPath); errors.Is(err, fs.ErrExist) {
			// Another job's transfer has created it meanwhile.
			delete(a.isWritten, localPath)
			return a.writeSelectedEntry(entry)
		} else if err != nil {
			return err
		}
		if existing, err = a.root.Lstat(localPath); err != nil {
			return err
		}
		if entry.IsInputDirectory && !entry.IsRestoredInput && a.isInLiveBase(localPath) {
			a.appendWarning(fmt.Sprintf("created %q again for the job's files, because someone else has renamed or removed that directory", localPath))
		}
		a.setGroup(localPath, entry)
		a.markPath(localPath, localPath, kind)
		_ = a.root.setModificationTime(localPath, entry.ModificationTime) // Without a mark, the job knows its empty directory by that.
		if err := a.root.Chmod(localPath, a.getDirectoryMode(entry, existing)|ownerPermissions); err != nil {
			return err
		}
	default:
		if a.makeWritable(localPath, existing); a.readOrigin(localPath, existing) != originCreated {
			kind = originExisting
		} else if keepsMode = a.isModeApplied(key, entry.Mode); !keepsMode {
			a.setGroup(localPath, entry)
		}
		a.removeTemporaryFiles(localPath)
	}
	if kind == originCreated {
		if a.finalTimes[localPath] = entry.ModificationTime; !keepsMode {
			a.finalModes[localPath], a.attributeKeys = a.getDirectoryMode(entry, existing), append(a.attributeKeys, key)
		}
	}
	// Another job may have created a directory where this one had removed its input.
	if entry.IsRestoredInput && kind == originCreated {
		kind = originExisting
		a.markPath(localPath, localPath, kind)
	}
	a.markDirectory(localPath, kind)
	return nil
}

// getDirectoryMode keeps the set-group-ID bit that the local directory has inherited from its parent.
func (a *applier) getDirectoryMode(entry *jobfspb.Entry, local fs.FileInfo) fs.FileMode {
	mode := a.getPermissions(entry.Mode)
	if local.Mode()&fs.ModeSetgid != 0 {
		if parent, err := a.root.Lstat(a.localPaths[path.Dir(string(entry.Path))]); err == nil {
			mode |= parent.Mode() & fs.ModeSetgid
		}
	}
	return mode
}

func (a *applier) discardContents(entry *jobfspb.Entry) error {
	if !HasContents(entry) {
		return nil
	}
	return a.stream.ReadContents(entry, func([]byte, uint64) error { return nil })
}

// writeFile also sets acl, which may be nil.
func (a *applier) writeFile(entry *jobfspb.Entry, file *os.File, temporaryPath string, acl []byte) error {
	var end, writebackEnd uint64
	var writebacks errgroup.Group
	writebacks.SetLimit(1)
	err := a.stream.ReadContents(entry, func(data []byte, offset uint64) error {
		_, err := file.WriteAt(data, int64(offset))
		if end = max(end, offset+uint64(len(data))); end-writebackEnd >= writeBehindBytes && writebacks.TryGo(func() error { startWriteback(file); return nil }) {
			writebackEnd = end
		}
		return err
	})
	// On NFS, a change of the size or the time first writes all cached data.
	if err := a.lease.runLongCall(func() error {
		if err = errors.Join(err, writebacks.Wait()); err != nil || end == entry.Size {
			return err
		}
		return file.Truncate(int64(entry.Size))
	}); err != nil {
		return err
	}
	if err := a.lease.runLongCall(func() error { return a.root.setModificationTime(temporaryPath, entry.ModificationTime) }); err != nil {
		return err
	}
	a.summary.WrittenBytes += entry.Size
	a.setGroup(temporaryPath, entry)
	if acl != nil {
		if err := unix.Fsetxattr(int(file.Fd()), aclAttribute, acl, 0); err != nil {
			a.appendWarning(fmt.Sprintf("%q cannot keep its ACL, so its group has no permissions: %v", entry.Path, err))
			entry.Mode &^= unix.S_IRWXG
		}
	}
	return file.Chmod(a.getPermissions(entry.Mode))
}
