// Package nodepaths finds the keys and data of all nodes on this machine, so that an agent can hide
// them from its jobs. File permissions cannot: a job with user ID 0 owns what root owns.
package nodepaths

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// LockFileName is a file in every node's data directory.
const LockFileName = "node.lock"

// registryDirectory has a symbolic link to each data directory and secret file. It outlasts a reboot, as their keys do.
var registryDirectory = "/var/lib/gang/nodes"

// defaultPaths are those of the package's services, and the client configuration of root.
var defaultPaths = []string{"/var/lib/gang/manager", "/var/lib/gang/agent", "/etc/gang", "/root/.config/gang"}

// localClusterFiles identify the parent of a data directory as a local cluster's, which has the authority.
var localClusterFiles = []string{"cluster.json", "client.yaml"}

// Register records a data directory that has its lock file, and forgets those that no longer exist.
func Register(dataDirectory string) error {
	return addLink(dataDirectory, func(resolved string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(resolved))) })
}

// RegisterSecretFile records a backup or credentials, for as long as that version of the file is at path.
func RegisterSecretFile(path string) error {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	return addLink(absolute, computeSecretLinkName)
}

// computeSecretLinkName includes the modification time, so that a later file at path does not read as empty in jobs.
func computeSecretLinkName(path string) string {
	var modificationTime int64
	if info, err := os.Lstat(path); err == nil {
		modificationTime = info.ModTime().UnixNano()
	}
	return fmt.Sprintf("%x-%d", sha256.Sum256([]byte(path)), modificationTime)
}

func isSecretLink(link string) bool {
	path, err := os.Readlink(link)
	return err == nil && filepath.Base(link) == computeSecretLinkName(path)
}

func addLink(path string, computeName func(resolved string) string) error {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(registryDirectory, 0o755); err != nil {
		return err
	}
	for _, link := range listLinks() {
		if _, err := os.Lstat(link + "/" + LockFileName); (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)) && !isSecretLink(link) && !mayBeCovered(link) {
			_ = os.Remove(link) // Another node may have removed it.
		}
	}
	err = os.Symlink(resolved, filepath.Join(registryDirectory, computeName(resolved)))
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// mayBeCovered reports whether the target of link may be missing only for this process: its nearest ancestor is
// a mount point, as under ProtectHome or PrivateTmp of systemd, or is empty like one that lacks its mount.
func mayBeCovered(link string) bool {
	target, _ := os.Readlink(link)
	var status unix.Statx_t
	ancestor := target
	for len(ancestor) > 1 && unix.Statx(unix.AT_FDCWD, ancestor, unix.AT_SYMLINK_NOFOLLOW, 0, &status) != nil {
		ancestor = filepath.Dir(ancestor)
	}
	if ancestor == target || ancestor == "/" {
		return false
	}
	return status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || pathname.IsEmptyDirectory(ancestor)
}

// ListHomeSecrets returns the entries of a home directory that hold credentials.
func ListHomeSecrets(home string) (paths []string) {
	for _, name := range []string{".config/gang", ".ssh", ".gnupg", ".aws"} {
		if filepath.IsAbs(home) {
			paths = append(paths, filepath.Join(home, name))
		}
	}
	return paths
}

// List returns the paths that hold keys or checkpoints of a node on this machine, running or not.
func List() []string {
	var paths []string
	for _, path := range defaultPaths {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			paths = append(paths, resolved)
		}
	}
	for _, link := range listLinks() {
		directory, err := os.Readlink(link)
		switch {
		case err != nil || slices.ContainsFunc(paths, func(path string) bool { return pathname.IsWithin(directory, path) }):
		case isSecretLink(link):
			paths = append(paths, directory)
		case !hasFiles(directory, LockFileName):
		case hasFiles(filepath.Dir(directory), localClusterFiles...):
			paths = append(paths, filepath.Dir(directory))
		default:
			paths = append(paths, directory)
		}
	}
	return paths
}

func listLinks() []string {
	links, _ := filepath.Glob(registryDirectory + "/*") // The pattern is valid.
	return links
}

func hasFiles(directory string, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		_, err := os.Lstat(filepath.Join(directory, name))
		return err != nil
	})
}
