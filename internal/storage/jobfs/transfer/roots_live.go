package transfer

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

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
	if f.isShared == nil || isSystemPath(directory) || pathname.CheckMountable(directory) != nil || len(listPathsWithin(f.privateDirectories, directory)) > 0 ||
		f.homeDirectory != "" && pathname.IsWithin(f.homeDirectory, directory) {
		return root, false
	}
	return Root{Path: directory, HasLiveBase: true}, f.isShared(directory)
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
		if f.isSearched[pending[0]] || f.input.isExcluded(pending[0]) {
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

// scanLiveDirectory lists a directory with a live base. Of its contents, it lists only the way to the input directory, which
// must stay a mount point whatever the host does.
func (s *inputScanner) scanLiveDirectory(jobPath, sourcePath string, info fs.FileInfo) error {
	entry := describeInput(jobPath, info)
	isMountPoint := jobPath != "." && sourcePath == s.root
	if !isMountPoint {
		entry.BasePath, entry.Mode = []byte(sourcePath), entry.Mode|s.findRestrictions(sourcePath, info)&dirformat.ModeUnwritable
		entry.BaseFileSystem, _ = livebase.NameFileSystem(sourcePath) // Without it, no host is refused.
	}
	if err := s.addEntry(entry); err != nil || isMountPoint || jobPath == "." {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(newIncludedPaths([]string{s.root}).names[sourcePath])) {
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
