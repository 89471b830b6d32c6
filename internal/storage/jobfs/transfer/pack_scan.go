package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

type fileIdentity struct{ device, inode uint64 }

// includedPaths is PackOptions.IncludedPaths.
type includedPaths struct {
	isIncluded map[string]bool
	// names has the entries of each directory that are included, or lead to what is.
	names map[string]map[string]bool
}

func newIncludedPaths(truePaths []string) includedPaths {
	included := includedPaths{map[string]bool{}, map[string]map[string]bool{}}
	for _, truePath := range truePaths {
		included.addPath(truePath)
	}
	return included
}

func (i includedPaths) addPath(truePath string) {
	for i.isIncluded[truePath] = true; truePath != "/"; truePath = path.Dir(truePath) {
		if i.names[path.Dir(truePath)] == nil {
			i.names[path.Dir(truePath)] = map[string]bool{}
		}
		i.names[path.Dir(truePath)][path.Base(truePath)] = true
	}
}

// inputScanner lists an input directory and its roots. A source path is absolute and has no symbolic links.
type inputScanner struct {
	ctx                     context.Context
	root                    string
	excludedPaths           []string
	outputOnlyPaths         []string
	included                includedPaths
	relocation              Relocation
	isOutputDirectory       bool
	homeDirectory           string
	writtenPaths, livePaths []string

	entries     []*jobfspb.Entry
	sourcePaths map[*jobfspb.Entry]string
	linkPaths   []string
	// firstPaths holds the first job path of each regular file.
	firstPaths map[fileIdentity]string
	// hasHardLink has the paths that are the HardLinkTarget of an entry.
	hasHardLink map[string]bool
	// isAncestor has the listed job paths of the directories above the roots.
	isAncestor map[string]bool
	entryCount int
	totalBytes uint64
}

func resolvePath(name string) (string, error) {
	absolute, err := filepath.Abs(name)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// resolvePaths omits the names that cannot be resolved, which the scan cannot reach either.
func resolvePaths(names []string) (paths []string) {
	for _, name := range names {
		if resolved, err := resolvePath(name); err == nil {
			paths = append(paths, resolved)
		}
	}
	return paths
}

// getPathWithin returns name relative to directory, if it is directory or below it.
func getPathWithin(directory, name string) (relative string, isWithin bool) {
	relative, err := filepath.Rel(directory, name)
	return relative, err == nil && filepath.IsLocal(relative)
}

func scanInput(ctx context.Context, directory string, options PackOptions) (*inputScanner, error) {
	root, err := resolvePath(directory)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return nil, unix.ENOTDIR
	}
	s := (&inputScanner{
		ctx: ctx, root: root, isOutputDirectory: options.IsOutputDirectory, excludedPaths: resolvePaths(options.Exclude), outputOnlyPaths: resolvePaths(options.OutputOnly),
		included: newIncludedPaths(options.IncludedPaths), relocation: Relocation{From: root, To: path.Clean(cmp.Or(options.WorkingDirectory, root))},
	}).newEmptyScanner()
	s.homeDirectory, s.writtenPaths, s.livePaths = options.HomeDirectory, options.WrittenPaths, options.LivePaths
	if options.HasLiveWorkingDirectory {
		err = s.scanLiveDirectory(".", root, info)
	} else {
		err = s.scanPath(".", root, info, false)
	}
	if err != nil {
		return nil, err
	}
	for _, other := range options.Roots {
		if err := s.scanRoot(other); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// newEmptyScanner returns a scanner with the settings of s.
func (s *inputScanner) newEmptyScanner() *inputScanner {
	return &inputScanner{
		ctx: s.ctx, root: s.root, isOutputDirectory: s.isOutputDirectory, excludedPaths: s.excludedPaths, outputOnlyPaths: s.outputOnlyPaths, included: s.included, relocation: s.relocation,
		sourcePaths: map[*jobfspb.Entry]string{}, firstPaths: map[fileIdentity]string{}, hasHardLink: map[string]bool{}, isAncestor: map[string]bool{},
	}
}

func (s *inputScanner) isExcluded(sourcePath string) bool {
	isInsideRoot := pathname.IsWithin(sourcePath, s.root)
	return slices.ContainsFunc(s.excludedPaths, func(excluded string) bool {
		return pathname.IsWithin(sourcePath, excluded) && (!pathname.IsWithin(s.root, excluded) || !isInsideRoot)
	})
}

func (s *inputScanner) addEntry(entry *jobfspb.Entry) error {
	switch name := strings.TrimPrefix(string(entry.Path), dirformat.RootsDirectory); {
	case s.entryCount > dirformat.MaxInputEntryCount:
		return fmt.Errorf("%w: %q is past the limit of %d files and directories", ErrInputTooLarge, name, dirformat.MaxInputEntryCount)
	case s.totalBytes > dirformat.MaxInputBytes:
		return fmt.Errorf("%w: %q is past the limit of %s", ErrInputTooLarge, name, humanize.IBytes(dirformat.MaxInputBytes))
	case len(entry.Path) > dirformat.MaxPathLength:
		return fmt.Errorf("path %.100q is longer than %d bytes", entry.Path, dirformat.MaxPathLength)
	}
	s.entries = append(s.entries, entry)
	s.entryCount++
	return s.ctx.Err()
}

func (s *inputScanner) scanRoot(root Root) error {
	info, err := os.Lstat(root.Path)
	if err != nil {
		return err
	}
	if root.IsFile && !info.Mode().IsRegular() || !root.IsFile && !info.IsDir() {
		return fmt.Errorf("%s has changed its type during the submission", root.Path)
	}
	jobPath := path.Join(dirformat.RootsDirectory, root.Path)
	if err := s.addAncestor(path.Dir(jobPath)); err != nil {
		return err
	}
	if root.HasLiveBase {
		return s.scanLiveDirectory(jobPath, root.Path, info)
	}
	return s.scanPath(jobPath, root.Path, info, false)
}

func (s *inputScanner) addAncestor(jobPath string) error {
	if jobPath == "." || s.isAncestor[jobPath] {
		return nil
	}
	s.isAncestor[jobPath] = true
	if err := s.addAncestor(path.Dir(jobPath)); err != nil {
		return err
	}
	return s.addEntry(&jobfspb.Entry{Path: []byte(jobPath), Mode: unix.S_IFDIR | 0o755})
}

func describeInput(jobPath string, info fs.FileInfo) *jobfspb.Entry {
	status := info.Sys().(*syscall.Stat_t)
	return &jobfspb.Entry{Path: []byte(jobPath), Mode: status.Mode, GroupId: new(status.Gid), ModificationTime: *dirformat.EncodeTime(info.ModTime())}
}

// scanPath lists only the included paths in a directory that isOutputOnly.
func (s *inputScanner) scanPath(jobPath, sourcePath string, info fs.FileInfo, isOutputOnly bool) error {
	if slices.Contains(s.livePaths, sourcePath) && (info.IsDir() || info.Mode().IsRegular()) {
		return s.scanLiveDirectory(jobPath, sourcePath, info)
	}
	status, entry := info.Sys().(*syscall.Stat_t), describeInput(jobPath, info)
	if dirformat.IsOutside(jobPath) && (info.IsDir() || info.Mode().IsRegular()) {
		if entry.Mode |= s.findRestrictions(sourcePath, info); entry.Mode&dirformat.ModeUnreadable != 0 {
			return s.addEntry(entry)
		}
	} else if s.isOutputDirectory && info.Mode().IsRegular() && int(status.Uid) != os.Geteuid() && canReplaceEntries(path.Dir(sourcePath)) {
		entry.Mode |= s.findRestrictions(sourcePath, info) & dirformat.ModeUnwritable
	}
	switch info.Mode().Type() {
	case fs.ModeDir:
		// In a root that contains the input directory, that is only a mount point.
		entry.IsInputMountPoint = sourcePath == s.root && jobPath != "."
		if err := s.addEntry(entry); err != nil || entry.IsInputMountPoint {
			return err
		}
		return s.scanDirectory(jobPath, sourcePath, isOutputOnly && !s.included.isIncluded[sourcePath] || slices.Contains(s.outputOnlyPaths, sourcePath))
	case fs.ModeSymlink:
		target, err := os.Readlink(sourcePath)
		if err != nil {
			return err
		}
		entry.SourceSymlinkTarget, entry.SymlinkTarget = []byte(target), s.relocation.RelocateLink(jobPath, []byte(target))
		s.linkPaths = append(s.linkPaths, sourcePath)
	case fs.ModeNamedPipe:
	case 0:
		entry.Size = uint64(info.Size())
		identity := fileIdentity{status.Dev, status.Ino}
		// A copy in the working directory is writable, and must not lift a restriction.
		if firstPath, isListed := s.firstPaths[identity]; isListed && (entry.Mode&dirformat.ModeUnwritable == 0 || dirformat.IsOutside(firstPath)) {
			entry.HardLinkTarget, s.hasHardLink[firstPath] = []byte(firstPath), true
		} else {
			s.firstPaths[identity], s.sourcePaths[entry] = cmp.Or(firstPath, jobPath), sourcePath
			s.totalBytes += entry.Size
		}
	default:
		return nil
	}
	return s.addEntry(entry)
}

// canReplaceEntries reports whether a write-back would replace another user's file in directory, instead of diverting the output.
func canReplaceEntries(directory string) bool {
	info, err := os.Stat(directory)
	return err == nil && unix.Access(directory, unix.W_OK) == nil && (info.Mode()&fs.ModeSticky == 0 || int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid())
}

// findRestrictions returns the bits of dirformat.ModeRestrictions for a regular file or a directory.
func (s *inputScanner) findRestrictions(sourcePath string, info fs.FileInfo) uint32 {
	readAccess := uint32(unix.R_OK)
	if info.IsDir() {
		readAccess |= unix.X_OK
	}
	if errors.Is(unix.Access(sourcePath, readAccess), fs.ErrPermission) && !slices.Contains(s.outputOnlyPaths, sourcePath) {
		return dirformat.ModeUnreadable
	}
	err := unix.Access(sourcePath, unix.W_OK)
	// An owner can change the mode. ETXTBSY ends with the program that runs the file.
	if errors.Is(err, unix.EROFS) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return dirformat.ModeUnwritable
	}
	return 0
}

func (s *inputScanner) scanDirectory(jobPath, sourcePath string, isOutputOnly bool) error {
	names := slices.Sorted(maps.Keys(s.included.names[sourcePath]))
	if !isOutputOnly {
		children, err := os.ReadDir(sourcePath)
		if err != nil {
			return err
		}
		names = names[:0]
		for _, child := range children {
			names = append(names, child.Name())
		}
	}
	for _, name := range names {
		childPath, childSource := path.Join(jobPath, name), filepath.Join(sourcePath, name)
		info, err := os.Lstat(childSource)
		if s.isExcluded(childSource) || dirformat.IsTransferName(name) || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if childPath == dirformat.RootsDirectory {
			return fmt.Errorf("the name %s is reserved", childPath)
		}
		if err == nil {
			err = s.scanPath(childPath, childSource, info, isOutputOnly)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markResolvedPaths sets the ResolvedPath of each link to a directory.
func (s *inputScanner) markResolvedPaths() {
	for _, entry := range s.entries {
		if !dirformat.IsSymlink(entry.Mode) {
			continue
		}
		if resolved, err := filepath.EvalSymlinks(dirformat.GetTruePath(s.root, string(entry.Path)) + "/."); err == nil {
			entry.ResolvedPath = []byte(dirformat.GetJobPath(s.root, resolved))
		}
	}
}
