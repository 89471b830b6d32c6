package transfer

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// maxSearchedEntryCount bounds the entries of all live bases among which a submission looks for links.
const maxSearchedEntryCount = 50_000

// selectLiveRoot returns the root with a live base that can stand for root. That of a file is its directory, so that either side can replace it.
func (f *rootFinder) selectLiveRoot(root Root) (Root, bool) {
	directory := root.GetDirectory()
	if f.isShared == nil || isSystemPath(directory) || pathname.CheckMountable(directory) != nil || len(listPathsWithin(f.privateDirectories, directory)) > 0 {
		return root, false
	}
	return Root{Path: directory, HasLiveBase: true}, f.isShared(directory)
}

// addImplicitRoots adds those that every job has, if the hosts share them.
func (f *rootFinder) addImplicitRoots(sharedPaths []string, isInputLive bool) {
	directories := resolvePaths(sharedPaths)
	// A job needs a home directory that it can write, and otherwise gets a private one.
	if home := f.homeDirectory; home != "" && !f.isMounted(home) && !f.input.isExcluded(home) && unix.Access(home, unix.W_OK|unix.X_OK) == nil {
		directories = append(directories, home)
	}
	for _, directory := range directories {
		if root, isLive := f.selectLiveRoot(Root{Path: directory}); isLive && (!pathname.IsWithin(directory, f.input.root) || directory == f.input.root && isInputLive) {
			if f.implicitPaths = append(f.implicitPaths, directory); !f.isCovered(directory) {
				f.addLiveRoot(root)
			}
		}
	}
}

// recordRequest follows a link to truePath, or a request to write it, once a root has it.
func (f *rootFinder) recordRequest(truePath string) {
	if root := f.findRoot(truePath); root != nil && root.HasLiveBase && !f.isRequested[truePath] && !slices.Contains(f.implicitPaths, truePath) {
		f.isRequested[truePath] = true
		f.searchLinks(truePath)
	}
}

// findRoot returns nil if no root has truePath, or the input directory does.
func (f *rootFinder) findRoot(truePath string) *foundRoot {
	for ; truePath != f.input.root && truePath != "/"; truePath = path.Dir(truePath) {
		if root := f.roots[truePath]; root != nil {
			return root
		}
	}
	return nil
}

// listWrittenPaths returns Layout.WrittenPaths, with the dot files first.
func (f *rootFinder) listWrittenPaths() []string {
	var dotPaths, others []string
	for _, name := range append(slices.Sorted(maps.Keys(f.isRequested)), f.outputPaths...) {
		if f.homeDirectory != "" && strings.HasPrefix(name, f.homeDirectory+"/.") {
			dotPaths = append(dotPaths, name)
		} else if f.isInImplicitRoot(name) && isDirectory(name) {
			others = append(others, name)
		}
	}
	return append(dotPaths, others...)
}

// addLiveRoot replaces the roots that root contains.
func (f *rootFinder) addLiveRoot(root Root) {
	for name, other := range f.roots {
		if pathname.IsWithin(name, root.Path) {
			delete(f.roots, name)
			f.input.entryCount, f.input.totalBytes = f.input.entryCount-other.entryCount, f.input.totalBytes-other.sizeBytes
		}
	}
	f.roots[root.Path] = &foundRoot{Root: root}
}

// searchLinks adds the links at and below directory to pendingLinks, the shallow ones first.
func (f *rootFinder) searchLinks(directory string) {
	for pending := []string{directory}; len(pending) > 0 && f.searchedEntryCount < maxSearchedEntryCount && f.input.ctx.Err() == nil; pending = pending[1:] {
		if f.isSearched[pending[0]] || f.input.isExcluded(pending[0]) || isWithinAny(pending[0], f.input.outputOnlyPaths) && !f.isIncluded(pending[0]) {
			continue
		}
		f.isSearched[pending[0]] = true
		for _, entry := range readEntries(pending[0], maxSearchedEntryCount-f.searchedEntryCount) {
			f.searchedEntryCount++
			switch name := path.Join(pending[0], entry.Name()); {
			case entry.Type() == fs.ModeSymlink && !dirformat.IsTransferName(entry.Name()):
				f.pendingLinks = append(f.pendingLinks, name)
			case entry.IsDir() && name != f.input.root:
				pending = append(pending, name)
			}
		}
	}
}

func readEntries(directory string, maxCount int) []fs.DirEntry {
	file, err := os.OpenFile(directory, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil // The job cannot list it either.
	}
	defer file.Close()
	entries, _ := file.ReadDir(maxCount)
	return entries
}

// scanLiveDirectory lists a directory with a live base, or one of PackOptions.LivePaths. Of its contents, it lists only the ways to the home directory and to the input
// directory, which must stay a mount point whatever the host does.
func (s *inputScanner) scanLiveDirectory(jobPath, sourcePath string, info fs.FileInfo) error {
	entry := describeInput(jobPath, info)
	isMountPoint := jobPath != "." && sourcePath == s.root
	if entry.IsInputMountPoint = isMountPoint; !isMountPoint {
		entry.BasePath, entry.Mode = []byte(sourcePath), entry.Mode|s.findRestrictions(sourcePath, info)&dirformat.ModeUnwritable
		entry.BaseFileSystem, _ = livebase.NameFileSystem(sourcePath) // Without it, no host is refused.
	}
	if entry.HasPrivateDotFiles = sourcePath == s.homeDirectory && sourcePath != s.root; entry.HasPrivateDotFiles {
		for _, name := range listPathsWithin(s.writtenPaths, sourcePath) {
			entry.WrittenPaths = append(entry.WrittenPaths, []byte(path.Join(dirformat.RootsDirectory, name)))
		}
	}
	if err := s.addEntry(entry); err != nil || isMountPoint || jobPath == "." {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(newIncludedPaths([]string{s.root, cmp.Or(s.homeDirectory, "/")}).names[sourcePath])) {
		childInfo, err := os.Lstat(path.Join(sourcePath, name))
		if err == nil {
			err = s.scanLiveDirectory(path.Join(jobPath, name), path.Join(sourcePath, name), childInfo)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
