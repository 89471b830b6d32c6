package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// generatedDirectory holds the files that are mounted over host files.
	generatedDirectory = "/.sandbox"
	emptyFilePath      = generatedDirectory + "/empty"
	emptyDirectoryPath = generatedDirectory + "/empty-directory"
	// topologyDirectory is the same in every network namespace.
	topologyDirectory = "/sys/devices/system"
	hostIDPath        = "/etc/hostid"
)

var (
	deviceSymlinks = map[string]string{
		"/dev/fd": "/proc/self/fd", "/dev/stdin": "/proc/self/fd/0",
		"/dev/stdout": "/proc/self/fd/1", "/dev/stderr": "/proc/self/fd/2",
	}
	// hiddenKernelPaths include the PCI bus, because the kernel serializes hwloc's reads of its
	// configuration space, and with them MPI_Init.
	hiddenKernelPaths = []string{"/sys/bus/pci", "/sys/firmware", "/proc/keys"}
)

// buildRoot replaces the root directory by the guest's.
func buildRoot(opened *sources) (*view, error) {
	config := opened.config
	// The kernel creates proc and sysfs only while the host's instances are still mounted.
	virtualTrees, err := createVirtualFileSystems(config)
	if err != nil {
		return nil, err
	}
	m := &mounter{temporaryDirectories: config.ListTemporaryDirectories(), writableTargets: config.listWritableTargets(), covers: map[string]string{}}
	built := &view{config: config, covers: m.covers}
	for _, step := range []func() error{
		// From here on, the init finds the same paths unreachable as the guest.
		func() error { return setFileCapabilities(0) },
		m.enterEmptyRoot,
		func() error {
			return errors.Join(m.createPath(emptyFilePath, false), m.createPath(emptyDirectoryPath, true))
		},
		func() error { return m.attach(opened.system...) },
		func() error { return m.attach(virtualTrees...) },
		func() error { return createSymlinks(deviceSymlinks) },
		func() error { return protectProc(m, config.UID) },
		func() error { return m.hide(hiddenKernelPaths...) },
		func() error { return createPathEntries(m, opened.rootSymlinks, false) },
		func() error { return generateNameDatabases(m, config) },
		func() error { return built.attachHostTrees(m, opened.temporary) },
		func() error { return built.mountHome(m, opened) },
		func() error { return built.createSpareMounts(m, opened.mounts) },
		func() error { return built.attachHostTrees(m, opened.mounts) },
		func() error { return m.createPath(filepath.Clean(cmp.Or(config.WorkingDirectory, "/")), true) },
		func() error { return createPathEntries(m, opened.temporarySymlinks, false) },
		func() error { return createPathEntries(m, config.PathEntries, config.IsRestored) },
		func() error {
			if known := opened.knownPipes; known != nil {
				return m.hide(slices.DeleteFunc(known.Paths, func(path string) bool { return !isNamedPipe(path) })...)
			}
			built.foundPipes = &pipeList{findNamedPipes(listHostPaths(built.hostMounts), m.writableTargets, config.HostTrees)}
			return m.hide(built.foundPipes.Paths...)
		},
		m.seal,
		func() error { return setFileCapabilities(1 << unix.CAP_DAC_READ_SEARCH) },
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return built, nil
}

// createVirtualFileSystems omits the home directory.
func createVirtualFileSystems(config *Config) ([]tree, error) {
	proc, err := createFileSystem("proc", "/proc", writableAttributes|unix.MOUNT_ATTR_NOEXEC, map[string]string{"hidepid": "ptraceable"})
	if err != nil {
		return nil, err
	}
	sys, err := createFileSystem("sysfs", "/sys", readOnlyAttributes|unix.MOUNT_ATTR_NOEXEC, nil)
	if err != nil {
		return nil, err
	}
	trees := []tree{proc, sys}
	// A new sysfs has its own cache of names, which hwloc would fill with the host's topology in each MPI_Init.
	if topology, err := cloneTree(topologyDirectory, topologyDirectory, readOnlyAttributes|unix.MOUNT_ATTR_NOEXEC); err == nil {
		trees = append(trees, topology)
	}
	for _, path := range standardTemporaryDirectories {
		temporary, err := createTemporaryFileSystem(config, path)
		if err != nil {
			return nil, err
		}
		trees = append(trees, temporary)
	}
	return trees, nil
}

func createTemporaryFileSystem(config *Config, target string) (tree, error) {
	options := map[string]string{"mode": "1777"}
	if config.TemporaryBytes > 0 {
		options["size"] = strconv.FormatUint(config.TemporaryBytes, 10)
	}
	return createFileSystem("tmpfs", target, writableAttributes, options)
}

// protectProc makes the system-wide parts of /proc read-only. A guest with UID 0 may own them all,
// and needs no capability to write them or to change their mode for the whole host.
func protectProc(m *mounter, uid uint32) error {
	if uid != 0 {
		return m.bind("/proc/sys", "/proc/sys")
	}
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return err
	}
	// A bind mount inherits the attributes of its source, which saves two calls for each entry, each under a machine-wide lock.
	if err := unix.MountSetattr(unix.AT_FDCWD, "/proc", 0, &unix.MountAttr{Attr_set: readOnlyAttributes}); err != nil {
		return fmt.Errorf("make /proc read-only: %w", err)
	}
	for _, entry := range entries {
		if _, err := strconv.Atoi(entry.Name()); err == nil || entry.Type() == fs.ModeSymlink {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		path := "/proc/" + entry.Name()
		if isPublic := info.Mode()&0o004 != 0; isPublic {
			err = unix.Mount(path, path, "", unix.MS_BIND, "")
		} else {
			err = m.hide(path)
		}
		if err != nil {
			return fmt.Errorf("protect %s: %w", path, err)
		}
	}
	return unix.MountSetattr(unix.AT_FDCWD, "/proc", 0, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
}

// generateNameDatabases makes the hostname, the UID and the GID resolvable without a network.
func generateNameDatabases(m *mounter, config *Config) error {
	address := "127.0.1.1"
	if config.Address.IsValid() {
		address = config.Address.String()
	}
	hosts := fmt.Sprintf("127.0.0.1 localhost\n::1 ip6-localhost ip6-loopback\n%s %s\n", address, config.Hostname)
	return errors.Join(
		replaceFile(m, "/etc/hosts", hosts+config.HostEntries),
		replaceHostID(m, config.Address),
		replaceResolverConfiguration(m, config.ResolverConfiguration),
		addMissingEntry(m, "/etc/passwd", config.UID, cmp.Or(config.UserEntry, fmt.Sprintf("user%d:x:%[1]d:%d::%s:/bin/sh", config.UID, config.GID, cmp.Or(config.HomeDirectory, "/tmp")))),
		addMissingEntry(m, "/etc/group", config.GID, cmp.Or(config.GroupEntry, fmt.Sprintf("group%d:x:%[1]d:", config.GID))),
	)
}

// replaceResolverConfiguration follows a link, as systemd makes. Without the file, resolvers ask the loopback address.
func replaceResolverConfiguration(m *mounter, contents string) error {
	if path, _ := filepath.EvalSymlinks("/etc/resolv.conf"); path != "" && contents != "" {
		return replaceFile(m, path, contents)
	}
	return nil
}

// replaceHostID makes gethostid return what glibc derives from address on a host without /etc/hostid.
func replaceHostID(m *mounter, address netip.Addr) error {
	if _, err := os.Stat(hostIDPath); errors.Is(err, fs.ErrNotExist) || !address.IsValid() {
		return nil
	}
	octets := address.As4()
	return replaceFile(m, hostIDPath, string([]byte{octets[2], octets[3], octets[0], octets[1]}))
}

// addMissingEntry adds entry to a database in the format of /etc/passwd if id is not in it, as for
// a user from LDAP.
func addMissingEntry(m *mounter, path string, id uint32, entry string) error {
	database, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range strings.Lines(string(database)) {
		if fields := strings.Split(line, ":"); len(fields) > 2 && fields[2] == fmt.Sprint(id) {
			return nil
		}
	}
	return replaceFile(m, path, entry+"\n"+string(database))
}

func replaceFile(m *mounter, path, contents string) error {
	generatedPath := filepath.Join(generatedDirectory, filepath.Base(path))
	if err := os.WriteFile(generatedPath, []byte(contents), 0o644); err != nil {
		return err
	}
	m.covers[path] = generatedPath
	return m.bind(generatedPath, path)
}
