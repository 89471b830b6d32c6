package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// The private home directory is an overlay of a tmpfs on the host's. Its directories without a leading dot
// hold data, and are read-only mounts: an overlay copies a file into memory as soon as it is opened for
// writing, as Fortran opens its input by default. See journal/host-view.md.

const (
	// layerDirectory holds the layers while the overlay is created.
	layerDirectory = generatedDirectory + "/layers"
	upperLayer     = layerDirectory + "/upper"
	workDirectory  = layerDirectory + "/work"
	// maskLayer has a whiteout for each hidden path.
	maskLayer = layerDirectory + "/mask"
	hostLayer = layerDirectory + "/host"

	// maxCopiedBytes is the size above which a file is read-only too, if it lies directly in the home directory or Config names it.
	maxCopiedBytes = 32 << 20
	// cacheDirectory is the entry that stays private and writable on a host that cannot create the overlay.
	cacheDirectory = ".cache"
)

// homeSource is the host's home directory.
type homeSource struct {
	// layer is its mount without submounts, which an overlay cannot have.
	layer tree
	mode  fs.FileMode
	// readOnly are the entries and submounts that cover the overlay.
	readOnly    []tree
	hiddenPaths []string
}

// openHome sets s.home. callerMounts is the result of cloneHomeMount.
func (s *sources) openHome(callerMounts []*os.File) error {
	home := s.config.getPrivateHome()
	if home == "" || needsCapabilityToReach(home+"/.") {
		return nil
	}
	realHome, _ := filepath.EvalSymlinks(home)
	info, err := os.Stat(home)
	if isShown := err == nil && info.IsDir() && !s.isHidden(realHome); !isShown {
		return nil
	}
	s.home = &homeSource{mode: info.Mode().Perm(), layer: tree{descriptor: -1}}
	for _, callerMount := range callerMounts {
		// The caller may have reached a directory that the guest cannot.
		if callerInfo, err := callerMount.Stat(); err == nil && os.SameFile(info, callerInfo) {
			s.home.layer = tree{descriptor: int(callerMount.Fd()), target: hostLayer, isDirectory: true}
		}
	}
	entries, _ := os.ReadDir(home) // The guest may lack the permission.
	for _, entry := range entries {
		if isReadOnlyHomeEntry(entry) {
			if err := s.openEntry(home+"/"+entry.Name(), entry.Type(), &s.home.readOnly, nil); err != nil {
				return err
			}
		}
	}
	for _, path := range s.config.NamedPaths {
		if !strings.HasPrefix(path, home+"/.") {
			continue
		}
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > maxCopiedBytes {
			if err := s.openEntry(path, 0, &s.home.readOnly, nil); err != nil {
				return err
			}
		}
	}
	for _, mount := range s.hostMounts {
		if relative, isInside := strings.CutPrefix(mount.Path, realHome+"/."); isInside && !s.isHidden(mount.Path) {
			if err := s.openEntry(home+"/."+relative, fs.ModeDir, &s.home.readOnly, nil); err != nil {
				return err
			}
		}
	}
	for _, hidden := range s.hiddenPaths {
		if relative, isInside := strings.CutPrefix(hidden.path, realHome+"/"); isInside && !hidden.isSocket {
			s.home.hiddenPaths = append(s.home.hiddenPaths, relative)
		}
	}
	return nil
}

func isReadOnlyHomeEntry(entry fs.DirEntry) bool {
	if strings.HasPrefix(entry.Name(), ".") {
		return false
	}
	if !entry.Type().IsRegular() {
		return entry.IsDir()
	}
	info, err := entry.Info()
	return err == nil && info.Size() > maxCopiedBytes
}

// mountHome creates the private home directory, if there is one.
func (v *view) mountHome(m *mounter, opened *sources) error {
	home, source := opened.config.getPrivateHome(), opened.home
	if home == "" {
		return nil
	}
	if source != nil && source.layer.descriptor >= 0 {
		// The kernel may lack overlays, or refuse the host's file system as a layer.
		if overlay, err := v.createHomeOverlay(m, opened); err == nil {
			return errors.Join(m.attach(overlay), v.attachHostTrees(m, source.readOnly))
		}
	}
	private, err := createTemporaryFileSystem(opened.config, home)
	if err != nil {
		return err
	}
	if source == nil {
		return m.attach(private)
	}
	// Without an overlay, each entry that the guest would see there becomes a read-only mount.
	trees, targetsByPath, err := cloneEntries(home)
	if err != nil && !isUnreachable(err) {
		return err
	}
	trees = slices.DeleteFunc(trees, func(entry tree) bool {
		return entry.target == home+"/"+cacheDirectory || slices.ContainsFunc(source.readOnly, func(other tree) bool { return other.target == entry.target })
	})
	if opened.config.IsRestored {
		clear(targetsByPath)
	}
	return errors.Join(m.attach(private), v.attachHostTrees(m, slices.Concat(trees, source.readOnly)), createSymlinks(targetsByPath))
}

// createHomeOverlay also sets homeLayer, hostHome and callerFiles.
func (v *view) createHomeOverlay(m *mounter, opened *sources) (overlay tree, err error) {
	layers, err := createTemporaryFileSystem(opened.config, layerDirectory)
	if err == nil {
		err = m.attach(layers)
	}
	if err != nil {
		return tree{}, err
	}
	defer func() { err = errors.Join(err, unix.Unmount(layerDirectory, unix.MNT_DETACH)) }()
	if err := opened.home.createLayers(); err != nil {
		return tree{}, err
	}
	if opened.requestTrustedOverlay != nil {
		overlay, err = opened.requestTrustedOverlay()
	} else {
		err = runWithFileCapabilities(allFileCapabilities, func() (err error) {
			overlay, err = createOverlay(false)
			return err
		})
	}
	overlay.target = opened.config.getPrivateHome()
	if err != nil {
		return tree{}, err
	}
	context, err := unix.Fspick(overlay.descriptor, "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC)
	if err != nil {
		return tree{}, fmt.Errorf("open the overlay's context: %w", err)
	}
	layer, layerError := os.Open(upperLayer)
	callerLayer, callerError := os.Open(upperLayer)
	hostHome, hostError := os.OpenFile(hostLayer, unix.O_PATH, 0)
	if err := errors.Join(layerError, callerError, hostError); err != nil {
		return tree{}, err
	}
	v.hostHome, v.homeLayer, v.callerFiles = hostHome, layer, []*os.File{callerLayer, os.NewFile(uintptr(context), "home context")}
	return overlay, nil
}

// isUnchangedCopy reports whether the guest has only opened the file at that path below the home directory for writing.
// It compares the contents, because a store to a shared mapping need not change a file's time.
func (v *view) isUnchangedCopy(relative string) bool {
	var host, private unix.Stat_t
	return v.homeLayer != nil && unix.Fstatat(int(v.hostHome.Fd()), relative, &host, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		unix.Fstatat(int(v.homeLayer.Fd()), relative, &private, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		host.Size == private.Size && host.Mtim == private.Mtim && host.Mode == private.Mode &&
		haveSameContents(formatDescriptorPath(int(v.hostHome.Fd()))+"/"+relative, formatDescriptorPath(int(v.homeLayer.Fd()))+"/"+relative)
}

// createOverlay joins the layers. The overlay keeps the credentials of the calling thread, and copies files with them.
func createOverlay(hasTrustedAttributes bool) (tree, error) {
	// Without xino, a directory gets another inode number whenever it leaves the cache.
	options := map[string]string{"lowerdir": maskLayer + ":" + hostLayer, "upperdir": upperLayer, "workdir": workDirectory, "xino": "on"}
	if !hasTrustedAttributes {
		options["userxattr"] = ""
	}
	return createFileSystem("overlay", "the home directory", writableAttributes, options)
}

func (h *homeSource) createLayers() error {
	for _, path := range []string{upperLayer, workDirectory, maskLayer, hostLayer} {
		if err := os.Mkdir(path, 0o700); err != nil {
			return err
		}
	}
	// The clone is a peer of the caller's mount until it is private.
	private := unix.MountAttr{Attr_set: readOnlyAttributes, Propagation: unix.MS_PRIVATE}
	if err := errors.Join(os.Chmod(upperLayer, h.mode|0o700), unix.MountSetattr(h.layer.descriptor, "", unix.AT_EMPTY_PATH, &private), moveTree(h.layer)); err != nil {
		return err
	}
	slices.Sort(h.hiddenPaths)
	var whiteouts []string
	for _, relative := range h.hiddenPaths {
		if slices.ContainsFunc(whiteouts, func(whiteout string) bool { return pathname.IsWithin(relative, whiteout) }) {
			continue
		}
		err := createMaskDirectory(filepath.Dir(relative))
		if err == nil {
			whiteouts, err = append(whiteouts, relative), unix.Mknod(maskLayer+"/"+relative, unix.S_IFCHR, 0)
		}
		if err != nil && !isUnreachable(err) {
			return fmt.Errorf("hide %s: %w", relative, err)
		}
	}
	return nil
}

// createMaskDirectory copies a directory and its parents from the host's layer, whose attributes it replaces.
func createMaskDirectory(relative string) error {
	info, err := os.Stat(hostLayer + "/" + relative + "/.")
	if err != nil || relative == "." {
		return err
	}
	if err := createMaskDirectory(filepath.Dir(relative)); err != nil {
		return err
	}
	path := maskLayer + "/" + relative
	return errors.Join(os.MkdirAll(path, 0o700), os.Chmod(path, info.Mode().Perm()|0o700))
}
