package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// divertedSuffix is appended to a path that cannot be written without destroying or following
	// something that the job did not create.
	divertedSuffix = ".job-output"
	// maxOutputRecordCount exceeds the number of entries that fit the metadata budget, plus all inputs.
	maxOutputRecordCount = dirformat.MaxMetadataBytes/dirformat.LinkCostBytes + 2*dirformat.MaxInputEntryCount
	maxWarningCount      = 100
	ownerPermissions     = 0o700
)

// Summary describes what ApplyChanges did.
type Summary struct {
	WrittenFileCount int
	WrittenBytes     uint64
	RemovedCount     int
	// Warnings name the paths at which the result differs from the job's directory, and say why.
	Warnings []string
	// IsPartial means that some change of the job is missing from its path. A backup alone does not set it.
	IsPartial bool
	// DisplacedInputs are the job paths of the inputs that were overwritten or removed.
	DisplacedInputs [][]byte
}

// ApplyChanges applies the stream of ExportChanges to outputDirectory, which it creates if necessary.
// Each file is replaced atomically, and a transfer can be repeated or followed by a later one. After
// a nil error, all changes are durable.
//
// It overwrites only the job's input, its earlier output, and files with the new contents. Any other
// version of a file is kept with the suffix ".replaced".
//
// It follows only links to directories that were part of the job's input and are unchanged, and
// removes no input below them. A link to a file that the job wrote is replaced by that file. If the
// job wrote below any other link, or a path has an incompatible type, the output goes to the same name
// with the suffix ".job-output". A path that the job removed is removed only if it is still the job's
// input or earlier output, and a directory only if it is then empty.
func ApplyChanges(ctx context.Context, r io.Reader, outputDirectory string) (Summary, error) {
	return ApplyChangesWithOptions(ctx, r, outputDirectory, ApplyOptions{})
}

// ApplyOptions restrict what ApplyChangesWithOptions writes.
type ApplyOptions struct {
	// CheckLink, if set, must accept the path of each link to a directory that the job wrote into, or nothing is written.
	CheckLink func(hostPath string) error
	// KeepsOtherOutput keeps a backup of another job's output, even if it was this job's input.
	KeepsOtherOutput bool
}

// ApplyChangesWithOptions is ApplyChanges with options.
func ApplyChangesWithOptions(ctx context.Context, r io.Reader, outputDirectory string, options ApplyOptions) (Summary, error) {
	a := &applier{
		options:    options,
		stream:     NewStreamReader(ctx, r),
		localPaths: map[string]string{".": "."}, isWritten: map[string]bool{}, finalModes: map[string]fs.FileMode{},
		unsyncedPaths: map[string]bool{}, buffer: make([]byte, digestBufferBytes),
	}
	a.syncs.SetLimit(maxConcurrentSyncCount)
	if err := a.applyStream(outputDirectory); err != nil {
		return a.summary, fmt.Errorf("write output directory %s: %w", outputDirectory, err)
	}
	return a.summary, nil
}

// applier applies one stream. A job path names something in the job directory, and a local path
// something in the output directory.
type applier struct {
	options ApplyOptions
	stream  *StreamReader
	root    *outputRoot
	changes *Listing
	summary Summary
	// localPaths maps the job path of each entry written so far to its local path.
	localPaths map[string]string
	// isWritten has the values of localPaths as keys.
	isWritten map[string]bool
	// finalModes holds the permissions that local directories get at the end. Until then they are writable.
	finalModes map[string]fs.FileMode
	// unsyncedPaths has the local paths whose entries or attributes changed since the last syncChanges.
	unsyncedPaths map[string]bool
	unsyncedFiles []*os.File
	syncs         errgroup.Group
	buffer        []byte
}

func (a *applier) applyStream(outputDirectory string) (err error) {
	if a.changes, err = a.stream.ReadListing(maxOutputRecordCount); err != nil {
		return err
	}
	for _, warning := range a.changes.Warnings {
		a.addWarning(warning)
	}
	if err := createDirectoryDurably(outputDirectory); err != nil {
		return err
	}
	if a.root, err = openOutputRoot(outputDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.syncChanges(a.finalModes), a.root.Close()) }()
	// This precedes all writes, so the stream cannot create a link and then write through it.
	for _, entry := range a.changes.Entries {
		if dirformat.IsDirectory(entry.Mode) && len(entry.SourceSymlinkTarget) > 0 {
			if a.options.CheckLink != nil && a.hasLinkTarget(string(entry.Path), entry.SourceSymlinkTarget) {
				if err := a.options.CheckLink(a.root.getHostPath(string(entry.Path))); err != nil {
					return err
				}
			}
			a.root.attachLink(string(entry.Path), string(entry.SourceSymlinkTarget))
		}
	}

	// Other removals wait until all files are durable, so that a failed transfer of a renamed file
	// leaves its old name.
	a.removeTemporaryFiles(".")
	conflicts, otherRemovals := a.planRemovals()
	if err := a.applyRemovals(conflicts); err != nil {
		return err
	}
	a.markPath(".", originExisting)
	for _, entry := range a.changes.Entries[1:] {
		if err := a.writeEntry(entry); err != nil {
			return fmt.Errorf("write %q: %w", entry.Path, err)
		}
	}
	if err := a.stream.ReadEnd(); err != nil {
		return err
	}
	if err := a.syncChanges(nil); err != nil {
		return err
	}
	if err := a.applyRemovals(otherRemovals); err != nil {
		return err
	}
	return a.applyUpdates()
}

// addWarning reports a change of the job that was not applied at its path.
func (a *applier) addWarning(warning string) {
	a.summary.IsPartial = true
	a.appendWarning(warning)
}

func (a *applier) appendWarning(warning string) {
	switch count := len(a.summary.Warnings); {
	case count < maxWarningCount:
		a.summary.Warnings = append(a.summary.Warnings, warning)
	case count == maxWarningCount:
		a.summary.Warnings = append(a.summary.Warnings, "further warnings are not shown")
	}
}

func getPermissions(mode uint32) fs.FileMode { return fs.FileMode(mode).Perm() }

// selectLocalPath returns where entry is written, and what is there now or nil.
func (a *applier) selectLocalPath(entry *jobfspb.Entry) (string, fs.FileInfo, error) {
	jobPath := string(entry.Path)
	preferredPath := path.Join(a.localPaths[path.Dir(jobPath)], path.Base(jobPath))
	for localPath := preferredPath; ; localPath += divertedSuffix {
		existing, err := a.root.Lstat(localPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", nil, err
		}
		if a.isWritten[localPath] || existing != nil && existing.IsDir() != dirformat.IsDirectory(entry.Mode) {
			continue
		}
		if localPath != preferredPath {
			a.addWarning(fmt.Sprintf("the job's output for %q is in %q, because the former is a symbolic link or has another type", preferredPath, localPath))
		}
		return localPath, existing, nil
	}
}

func (a *applier) writeEntry(entry *jobfspb.Entry) error {
	localPath, existing, err := a.selectLocalPath(entry)
	if err != nil {
		return err
	}
	a.localPaths[string(entry.Path)], a.isWritten[localPath] = localPath, true
	a.unsyncedPaths[path.Dir(localPath)] = true
	if dirformat.IsDirectory(entry.Mode) {
		return a.writeDirectory(entry, localPath, existing)
	}
	kind := originCreated
	switch {
	case entry.IsRestoredInput:
		kind = originExisting
	case entry.ReplacedInput != nil && existing != nil && a.readOrigin(localPath, existing) != originCreated:
		kind = originReplacedInput
		a.summary.DisplacedInputs = append(a.summary.DisplacedInputs, entry.Path)
	}
	temporaryPath := a.newTemporaryPath(path.Dir(localPath))
	// The name also remains after an exchange, and after a rename onto a hard link of the same inode.
	defer func() { _ = a.root.Remove(temporaryPath) }()
	switch {
	case dirformat.IsSymlink(entry.Mode):
		err = a.root.Symlink(string(entry.SymlinkTarget), temporaryPath)
	case dirformat.IsPipe(entry.Mode):
		err = a.root.createPipe(temporaryPath, getPermissions(entry.Mode))
	case HasContents(entry):
		var file *os.File
		if file, err = a.root.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		defer a.startSync(file)
		// The lock tells removeTemporaryFiles of a concurrent transfer that the file is in use.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err = a.writeFile(entry, file, temporaryPath, localPath, kind); err == nil && existing != nil {
			// A power loss must leave the old or the new version.
			err = file.Sync()
		}
	default:
		err = a.root.Link(a.localPaths[string(entry.HardLinkTarget)], temporaryPath)
	}
	if err != nil {
		return err
	}
	if err := a.installEntry(entry, temporaryPath, localPath); err != nil {
		return err
	}
	if len(entry.HardLinkTarget) > 0 {
		a.markPath(localPath, kind)
	}
	a.summary.WrittenFileCount++
	return nil
}

func (a *applier) writeDirectory(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) error {
	origin := originCreated
	var err error
	if existing == nil {
		err = a.root.Mkdir(localPath, ownerPermissions)
	} else if err = a.makeWritable(localPath, existing); a.readOrigin(localPath, existing) != originCreated {
		origin = originExisting
	}
	if err != nil {
		return err
	}
	if origin == originCreated {
		a.finalModes[localPath] = getPermissions(entry.Mode)
	}
	if entry.IsRestoredInput {
		origin = originExisting
	}
	if existing != nil {
		a.removeTemporaryFiles(localPath)
	}
	a.markPath(localPath, origin)
	return nil
}

// makeWritable opens up a directory that the job may have written before it made it read-only.
func (a *applier) makeWritable(localPath string, info fs.FileInfo) error {
	if info.Mode()&ownerPermissions == ownerPermissions {
		return nil
	}
	a.finalModes[localPath] = info.Mode()
	return a.root.Chmod(localPath, info.Mode()|ownerPermissions)
}

func (a *applier) writeFile(entry *jobfspb.Entry, file *os.File, temporaryPath, localPath string, kind origin) error {
	err := a.stream.ReadContents(entry, func(data []byte, offset uint64) error {
		_, err := file.WriteAt(data, int64(offset))
		return err
	})
	if err != nil {
		return err
	}
	if err := file.Truncate(int64(entry.Size)); err != nil {
		return err
	}
	if err := a.root.Chtimes(temporaryPath, time.Time{}, time.Unix(0, entry.ModificationTime)); err != nil {
		return err
	}
	a.writeOrigin(file, localPath, kind)
	a.summary.WrittenBytes += entry.Size
	return file.Chmod(getPermissions(entry.Mode))
}

func (a *applier) applyUpdates() error {
	for _, update := range a.changes.Updates {
		localPath := string(update.Input.Path)
		info := a.statWithoutLinks(localPath)
		if info == nil || !info.IsDir() && !info.Mode().IsRegular() || !a.isUnchangedInput(update.Input, localPath, info) {
			continue
		}
		if info.IsDir() {
			a.finalModes[localPath] = getPermissions(update.Mode)
			continue
		}
		a.unsyncedPaths[localPath] = true
		if err := a.root.Chtimes(localPath, time.Time{}, time.Unix(0, update.ModificationTime)); err != nil {
			return err
		}
		if update.ModificationTime != info.ModTime().UnixNano() {
			a.markPath(localPath, originExisting)
		}
		if err := a.root.Chmod(localPath, getPermissions(update.Mode)); err != nil {
			return err
		}
	}
	return nil
}
