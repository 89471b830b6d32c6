package transfer

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// A call in a root takes tens of microseconds, and an import of a Python package makes thousands. So the libraries that are installed in the
// home directory or a shared path are host trees: read-only mounts over the root. What is not found here works too, only slower.
// See journal/live-base.md.

const (
	maxHostTreeCount = 64
	// These bound the search of the home directory for Python environments.
	maxSoftwareDepth, maxSoftwareDirectoryCount, maxSoftwareEntryCount = 5, 256, 1024
)

// listHostTrees returns Layout.HostTrees. namedPaths are those of the programs, their libraries and the search paths.
func (f *rootFinder) listHostTrees(namedPaths, pythonPaths []string, cache *SoftwareCache) (trees []string) {
	candidates := slices.Clone(f.mountedPaths)
	isExamined := map[string]bool{}
	for _, name := range namedPaths {
		for ; f.isInImplicitRoot(name) && !isExamined[name]; name = path.Dir(name) {
			if isExamined[name] = true; isDirectory(name + "/bin") {
				candidates = append(candidates, name+"/lib", name+"/lib64")
			}
		}
	}
	for _, name := range resolvePaths(pythonPaths) {
		if f.isInImplicitRoot(name) {
			candidates = append(candidates, listPythonPackages(name)...)
		}
	}
	if f.isInImplicitRoot(f.homeDirectory) {
		candidates = append(candidates, cache.findPythonEnvironments(f)...)
	}
	writablePaths := slices.Concat(slices.Collect(maps.Keys(f.isRequested)), []string{f.input.root, f.homeDirectory}, f.outputPaths, f.dependencyOutputs)
	for _, name := range candidates {
		overlaps := func(other string) bool {
			return pathname.IsWithin(other, name) || pathname.IsWithin(name, other) && !slices.Contains(f.implicitPaths, other)
		}
		if len(trees) < maxHostTreeCount && f.isInImplicitRoot(name) && f.roots[name] == nil && !isWithinAny(name, trees) && !slices.ContainsFunc(writablePaths, overlaps) && isDirectory(name) {
			trees = append(slices.DeleteFunc(trees, func(tree string) bool { return pathname.IsWithin(tree, name) }), name)
		}
	}
	slices.Sort(trees)
	return trees
}

// isInImplicitRoot reports whether truePath is in the live base of the home directory or of a shared path.
func (f *rootFinder) isInImplicitRoot(truePath string) bool {
	return truePath != "" && isWithinAny(truePath, f.implicitPaths) && (!pathname.IsWithin(truePath, f.input.root) || slices.Contains(f.implicitPaths, f.input.root))
}

func isDirectory(truePath string) bool {
	info, err := os.Lstat(truePath)
	return err == nil && info.IsDir()
}

func isPackageMetadata(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), ".dist-info") }

// listPythonPackages returns directory if an installer has filled it, and otherwise its packages.
func listPythonPackages(directory string) (packages []string) {
	entries := readEntries(directory, maxSoftwareEntryCount)
	if slices.ContainsFunc(entries, isPackageMetadata) {
		return []string{directory}
	}
	for _, entry := range entries {
		if name := path.Join(directory, entry.Name()); entry.IsDir() {
			if _, err := os.Lstat(name + "/__init__.py"); err == nil || strings.HasSuffix(name, ".libs") {
				packages = append(packages, name)
			}
		}
	}
	return packages
}

// SoftwareCache holds the result of the newest search for Python environments. It is safe for concurrent use, and the zero value is empty.
type SoftwareCache struct {
	mu sync.Mutex
	// key has the paths on which libraries depends.
	key, libraries []string
}

// findPythonEnvironments searches the home directory of f, unless c has the result. c may be nil.
func (c *SoftwareCache) findPythonEnvironments(f *rootFinder) []string {
	c = cmp.Or(c, &SoftwareCache{})
	c.mu.Lock()
	defer c.mu.Unlock()
	if key := slices.Concat([]string{f.homeDirectory, f.input.root}, f.input.excludedPaths); !slices.Equal(key, c.key) {
		c.key, c.libraries = key, f.searchPythonEnvironments(f.homeDirectory)
	}
	return c.libraries
}

// searchPythonEnvironments finds those that a job's script may activate, the shallow ones first.
func (f *rootFinder) searchPythonEnvironments(top string) (libraries []string) {
	pending := []string{top + "/.local/lib", top + "/.conda/envs", top}
	for count := 0; len(pending) > 0 && count < maxSoftwareDirectoryCount; count, pending = count+1, pending[1:] {
		directory := pending[0]
		if directory == f.input.root && directory != top || f.input.isExcluded(directory) {
			continue
		}
		entries := readEntries(directory, maxSoftwareEntryCount)
		switch {
		case directory != top && slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "pyvenv.cfg" || entry.Name() == "conda-meta" }):
			libraries, pending = append(libraries, directory+"/lib", directory+"/lib64"), slices.Insert(pending, 1, directory+"/envs")
		case directory != top && (path.Base(directory) == "site-packages" || slices.ContainsFunc(entries, isPackageMetadata)):
			libraries = append(libraries, directory)
		case strings.Count(directory[len(top):], "/") < maxSoftwareDepth:
			slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
			for _, entry := range entries {
				if entry.IsDir() && entry.Name() != ".git" && entry.Name() != ".cache" {
					pending = append(pending, path.Join(directory, entry.Name()))
				}
			}
		}
	}
	return resolvePaths(libraries)
}
