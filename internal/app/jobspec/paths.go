package jobspec

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// systemPaths matches what every VM sees.
var systemPaths = regexp.MustCompile(`^/(usr|lib[^/]*|bin|sbin|etc|opt)(/|$)`)

// prefixMarkers are patterns that identify the root of a conda environment, a Python environment or
// installation, or pyenv. Its programs load plug-ins and data from elsewhere in it, so it is mounted whole.
var prefixMarkers = []string{"conda-meta", "pyvenv.cfg", "lib/python3.*/os.py", "libexec/pyenv"}

// mountSet collects the host paths that a VM needs beyond the system and input directories.
type mountSet struct {
	inputDirectory string
	paths          []string
}

// addExplicit adds a path that the user named.
func (m *mountSet) addExplicit(path string) {
	m.paths = append(m.paths, path)
}

// add makes path visible, and also its target if it contains a symbolic link.
func (m *mountSet) add(path string) {
	realPath, err := filepath.EvalSymlinks(path)
	// The upload replaces a link by its target, which is enough unless that belongs to a prefix.
	if err != nil || pathname.IsWithin(path, m.inputDirectory) && findPrefix(realPath) == realPath {
		return
	}
	for _, path := range []string{realPath, path} {
		if !m.isVisible(path) && path != "/" {
			m.paths = append(m.paths, findPrefix(path))
		}
	}
}

func (m *mountSet) isVisible(path string) bool {
	return systemPaths.MatchString(path) || pathname.IsWithin(path, m.inputDirectory) ||
		slices.ContainsFunc(m.paths, func(mount string) bool { return pathname.IsWithin(path, mount) })
}

// list returns the paths in order, without those that another one contains.
func (m *mountSet) list() []string {
	var outermost []string
	for _, path := range slices.Sorted(slices.Values(m.paths)) {
		if !slices.ContainsFunc(outermost, func(mount string) bool { return pathname.IsWithin(path, mount) }) {
			outermost = append(outermost, path)
		}
	}
	return outermost
}

// findPrefix returns the root of the environment that contains path, or else path.
func findPrefix(path string) string {
	for directory := path; directory != "/"; directory = filepath.Dir(directory) {
		for _, marker := range prefixMarkers {
			if matches, _ := fs.Glob(os.DirFS(directory), marker); len(matches) > 0 {
				return directory
			}
		}
	}
	return path
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func makeAbsolute(base, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(base, path)
}

// checkOutputDirectory finds now the mistake that would otherwise show when the job ends.
func checkOutputDirectory(directory string) error {
	for path := directory; ; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
		case !info.IsDir():
			err = unix.ENOTDIR
		default:
			err = unix.Access(path, unix.W_OK|unix.X_OK)
		}
		if err != nil {
			return fmt.Errorf("output directory %s cannot be written: %w", directory, err)
		}
		return nil
	}
}
