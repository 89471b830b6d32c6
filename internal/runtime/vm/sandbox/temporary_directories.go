package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

var (
	standardTemporaryDirectories = []string{"/tmp", "/dev/shm", "/var/tmp"}
	// systemDirectories hold the home directories of system accounts, such as /usr/sbin, which stay read-only.
	systemDirectories = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/etc", "/opt"}
	// runtimeFiles matches the names that MPI, OpenMP, language runtimes and sbatch leave in temporary directories.
	runtimeFiles = regexp.MustCompile(`^(ompi\.|openmpi-sessions|pmix|prte\.|vader_segment|sm_segment|mpich_sh|Intel_MPI_|ucx_|psm|sem\.|__KMP_|__pycache__$|hsperfdata_|slurm-job\.)`)
	cacheFiles   = regexp.MustCompile(`^(\.cache|__pycache__)$`)
)

// ListTemporaryDirectories returns the guest paths that get a private tmpfs, with the home directory last.
func (c *Config) ListTemporaryDirectories() []string {
	if home := c.getPrivateHome(); home != "" {
		return append(slices.Clip(standardTemporaryDirectories), home)
	}
	return standardTemporaryDirectories
}

// getPrivateHome returns "" if another mount or a link provides the home directory, or would be hidden by it.
func (c *Config) getPrivateHome() string {
	home := filepath.Clean(c.HomeDirectory)
	containsHome := func(directory string) bool { return pathname.IsWithin(home, filepath.Clean(directory)) }
	if !filepath.IsAbs(home) ||
		slices.ContainsFunc(standardTemporaryDirectories, func(directory string) bool { return pathname.IsWithin(directory, home) }) ||
		slices.ContainsFunc(slices.Concat(systemDirectories, kernelDirectories, c.MountedPaths), containsHome) ||
		slices.ContainsFunc(c.Mounts, func(mount Mount) bool { return containsHome(mount.Target) }) ||
		slices.ContainsFunc(c.PathEntries, func(entry PathEntry) bool { return entry.SymlinkTarget != "" && containsHome(entry.Path) }) {
		return ""
	}
	return home
}

// GetSavedHomeDirectory returns the directory, relative to the working directory, that receives the home directory's files.
func GetSavedHomeDirectory(hostname string) string {
	return filepath.Join(dirformat.SavedHomeDirectory, cmp.Or(hostname, "host"))
}

// IsSavedHomeFile reports whether a file that the guest wrote at that path below its home directory may be a result.
func IsSavedHomeFile(relative string) bool {
	return !strings.HasPrefix(relative, ".") && !slices.ContainsFunc(strings.Split(relative, "/"), cacheFiles.MatchString)
}

// IsStandardTemporaryDirectory reports whether path is private in every sandbox.
func IsStandardTemporaryDirectory(path string) bool {
	return slices.Contains(standardTemporaryDirectories, path)
}

// collectFiles saves the files of the home directory that may be results, and lists all other temporary files.
func (l *Leftovers) collectFiles(v *view) (err error) {
	config, homeLayer := v.config, v.homeLayer
	home := config.getPrivateHome()
	l.SavedDirectory = GetSavedHomeDirectory(config.Hostname)
	for _, root := range config.ListTemporaryDirectories() {
		layer := root
		if root == home && homeLayer != nil {
			layer = formatDescriptorPath(int(homeLayer.Fd()))
		}
		for _, relative := range listTemporaryFiles(root, layer, root == home) {
			if root == home && v.isUnchangedCopy(relative) {
				continue
			}
			if path := filepath.Join(root, relative); root != home || !IsSavedHomeFile(relative) {
				l.Files.add(path)
			} else if err == nil {
				if err = copyFile(path, filepath.Join(config.WorkingDirectory, l.SavedDirectory, relative)); err == nil {
					l.SavedFiles.add(path)
				}
			}
		}
	}
	return err
}

// listTemporaryFiles returns the relative paths of the files in the temporary directory root that may matter,
// without entering mounts. layer is the directory that has the guest's own files of root.
func listTemporaryFiles(root, layer string, isHome bool) (paths []string) {
	omittedFiles := runtimeFiles
	if isHome {
		omittedFiles = cacheFiles
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(layer, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC || fileSystem.Flags&unix.ST_RDONLY != 0 {
		return nil
	}
	layer += "/"
	_ = filepath.WalkDir(layer, func(path string, entry fs.DirEntry, err error) error {
		relative := strings.TrimPrefix(path, layer)
		var status unix.Statx_t
		if err == nil {
			err = unix.Statx(unix.AT_FDCWD, root+"/"+relative, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
		}
		isOmitted := err != nil || relative != "" && (status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || omittedFiles.MatchString(entry.Name()))
		switch {
		case isOmitted && entry != nil && entry.IsDir():
			return fs.SkipDir
		case !isOmitted && entry.Type().IsRegular() && (status.Size > 0 || isHome):
			paths = append(paths, relative)
		}
		return nil
	})
	return paths
}

// copyFile does not block if a remaining process replaces either path by a named pipe. A copy that is
// interrupted keeps the suffix ".partial".
func copyFile(sourcePath, targetPath string) error {
	source, err := os.OpenFile(sourcePath, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(targetPath), 0o755)); err != nil {
		return err
	}
	partialPath := fmt.Sprintf("%s/%.60s.partial", filepath.Dir(targetPath), filepath.Base(targetPath))
	target, err := os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|unix.O_NOFOLLOW|unix.O_NONBLOCK, info.Mode().Perm()|0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, source, info.Size())
	if err := errors.Join(err, target.Close(), os.Chtimes(partialPath, time.Time{}, info.ModTime())); err != nil {
		return err
	}
	return os.Rename(partialPath, targetPath)
}
