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
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// systemPaths matches the link targets that a job reads from its host, and never changes.
var systemPaths = regexp.MustCompile(`^/(usr|lib|lib32|lib64|libx32|bin|sbin|etc|opt|proc|sys|dev)(/|$)`)

func isSystemPath(truePath string) bool {
	return systemPaths.MatchString(truePath) && !pathname.IsWithin(truePath, "/dev/shm")
}

// Root is a directory or regular file outside the working directory whose changes are part of a job.
type Root struct {
	// Path is absolute and has no symbolic links.
	Path   string
	IsFile bool
	// HasLiveBase means that nothing is uploaded, because the hosts share the directory.
	HasLiveBase bool
}

// RootRequest has what FindRoots needs besides the input directory.
type RootRequest struct {
	// WrittenPaths are absolute, and must become roots.
	WrittenPaths []string
	// InheritedPaths are roots of the jobs that this one runs after. Those that this machine lacks are left out.
	InheritedPaths []string
	// DependencyOutputs are the output directories of those jobs, whose changes the job sees only in a root.
	DependencyOutputs []string
	// MountedPaths have no symbolic links. The job reads their current contents from its host, except in a root.
	MountedPaths []string
	// UsedPaths have no symbolic links. The job's command names them, so an output-only directory must not hide them.
	UsedPaths []string
	// PrivateDirectories are those of which each VM has its own. No root may contain one.
	PrivateDirectories []string
	// HomeDirectory is one more of those.
	HomeDirectory string
	// IsShared, if set, reports whether the hosts have the same directory at a path. A root there has a live base.
	IsShared func(directory string) bool
	// SharedPaths become roots if they are shared. They are not searched for links.
	SharedPaths []string
	// NamedPaths and PythonPaths are where the job's environment looks for programs and libraries, and for Python's packages.
	NamedPaths, PythonPaths []string
	// SoftwareCache, if set, lets several requests share one search of the home directory.
	SoftwareCache *SoftwareCache
}

// Layout is the result of FindRoots.
type Layout struct {
	// Roots is sorted. None lies in another or in the input directory, but one may contain the input directory.
	Roots []Root
	// OutputOnly is PackOptions.OutputOnly without the directories that are uploaded because a mount contains them.
	OutputOnly []string
	// ProtectedPaths is ApplyOptions.OutputOnlyPaths: those of PackOptions.OutputOnly that are in the input directory, or that a link or a request leads to.
	ProtectedPaths []string
	// IncludedPaths has what is linked, written, mounted or used in those directories.
	IncludedPaths []string
	// ReadOnlyPaths has the link targets, sorted, that the submitter may write, and that are no roots because of a mount.
	ReadOnlyPaths []string
	// HomeDirectory is that of the request, without symbolic links.
	HomeDirectory string
	// WrittenPaths are the link targets and requested paths in the home directory and the shared paths.
	WrittenPaths []string
	// HostTrees are the directories there that the job only reads, directly from its host.
	HostTrees []string
	// FileSystems numbers the mounts that hold the roots, by root. That of the input directory is 0.
	FileSystems map[string]uint32
	// PathEntries has the links outside the roots by way of which a root is reached, with their targets, and
	// the directories that ".." leaves on that way, with "".
	PathEntries map[string]string
}

// FindRoots returns the requested roots, and what the symbolic links in directory and in all roots lead to: a
// directory, a regular file, or the directory in which a write through a dangling link would create a file.
func FindRoots(ctx context.Context, directory string, request RootRequest, options PackOptions) (Layout, error) {
	options.Roots, options.IncludedPaths = nil, nil
	input, err := scanInput(ctx, directory, options)
	if err != nil {
		return Layout{}, fmt.Errorf("read input directory %s: %w", directory, err)
	}
	f := &rootFinder{
		input: input, mountedPaths: request.MountedPaths, privateDirectories: resolvePaths(request.PrivateDirectories), pendingLinks: input.linkPaths,
		roots: map[string]*foundRoot{}, pathEntries: map[string]string{}, isRejected: map[string]bool{}, isReadOnly: map[string]bool{},
		outputPaths: input.outputOnlyPaths, isShared: request.IsShared, isSearched: map[string]bool{}, isRequested: map[string]bool{},
	}
	for _, home := range resolvePaths([]string{request.HomeDirectory}) {
		if request.HomeDirectory != "" {
			f.homeDirectory = home
		}
	}
	f.addImplicitRoots(request.SharedPaths, options.HasLiveWorkingDirectory)
	for _, name := range options.LivePaths {
		f.searchLinks(name)
	}
	if options.HasLiveWorkingDirectory {
		f.searchLinks(input.root)
	}
	for _, name := range request.DependencyOutputs {
		f.dependencyOutputs = append(f.dependencyOutputs, pathname.ResolveOutside(name, "/proc"))
	}
	input.outputOnlyPaths = slices.DeleteFunc(slices.Clone(f.outputPaths), f.hidesMountedFiles)
	for _, name := range request.WrittenPaths {
		if err := f.addWrittenPath(name); err != nil {
			return Layout{}, fmt.Errorf("make %s writable: %w", name, err)
		}
	}
	for _, name := range request.InheritedPaths {
		if unix.Access(name, unix.W_OK) != nil {
			continue
		}
		if err := f.addWrittenPath(name); err != nil {
			return Layout{}, fmt.Errorf("upload %s, which a job that this one runs after may change: %w", name, err)
		}
	}
	for {
		if err := f.followLinks(); err != nil {
			return Layout{}, err
		}
		for _, name := range slices.Concat(f.mountedPaths, request.UsedPaths) {
			if f.isCovered(name) {
				f.includePath(name)
			}
		}
		if len(f.pendingLinks) > 0 {
			continue
		}
		if len(f.roots) <= dirformat.MaxRootCount {
			layout := f.buildLayout()
			layout.HomeDirectory, layout.WrittenPaths = f.homeDirectory, f.listWrittenPaths()
			layout.HostTrees = f.listHostTrees(slices.Concat(request.UsedPaths, request.NamedPaths), request.PythonPaths, request.SoftwareCache)
			return layout, ctx.Err()
		}
		if !f.mergeFileRoots() {
			return Layout{}, fmt.Errorf("%w: its links lead to %d directories, above the limit of %d", ErrInputTooLarge, len(f.roots), dirformat.MaxRootCount)
		}
	}
}

type foundRoot struct {
	Root
	entryCount int
	sizeBytes  uint64
}

type rootFinder struct {
	input              *inputScanner
	privateDirectories []string
	mountedPaths       []string
	roots              map[string]*foundRoot
	pathEntries        map[string]string
	pendingLinks       []string
	// isRejected has the directories that addOptionalDirectory could not add.
	isRejected map[string]bool
	// isReadOnly has the candidates for Layout.ReadOnlyPaths.
	isReadOnly map[string]bool
	// outputPaths is PackOptions.OutputOnly, and dependencyOutputs is that of the request. Both are resolved.
	outputPaths, dependencyOutputs []string
	homeDirectory                  string
	isShared                       func(directory string) bool
	// implicitPaths are the home directory and the shared paths, as far as they have a live base.
	implicitPaths []string
	// targets has every path that a link or a request leads to.
	targets []string
	// isRequested has the link targets and written paths in live bases.
	isRequested map[string]bool
	// isSearched has the directories of live bases that searchLinks has read.
	isSearched         map[string]bool
	searchedEntryCount int
}

func (f *rootFinder) isCovered(truePath string) bool {
	for ; truePath != f.input.root && f.roots[truePath] == nil; truePath = path.Dir(truePath) {
		if truePath == "/" {
			return false
		}
	}
	return true
}

// resolveTarget returns the true path of name, which need not exist, or "" for a loop. It follows no link of /proc,
// whose target depends on the process.
func (f *rootFinder) resolveTarget(name string) string {
	entries := map[string]string{}
	target := pathname.Resolver{
		StopDirectory: "/proc",
		OnParent:      func(directory string) { entries[directory] = "" },
		ReadLink: func(link string) (string, error) {
			text, err := os.Readlink(link)
			if err == nil {
				entries[link] = text
			}
			return text, err
		},
	}.Resolve(name)
	if target != "" && !isSystemPath(target) {
		maps.Copy(f.pathEntries, entries)
		f.targets = append(f.targets, target)
		for link, text := range entries {
			if text != "" {
				f.includePath(link)
			}
		}
		f.includePath(target)
	}
	return target
}

// includePath keeps an output-only directory from hiding truePath.
func (f *rootFinder) includePath(truePath string) {
	isHiddenBy := func(directory string) bool { return directory != truePath && pathname.IsWithin(truePath, directory) }
	if f.input.included.isIncluded[truePath] || !slices.ContainsFunc(f.input.outputOnlyPaths, isHiddenBy) {
		return
	}
	f.input.included.addPath(truePath)
	if scanner := f.input.newEmptyScanner(); scanner.scanRoot(Root{Path: truePath}) == nil { // PackInput reports an error that matters.
		f.pendingLinks = append(f.pendingLinks, scanner.linkPaths...)
	}
}

func (f *rootFinder) addWrittenPath(name string) error {
	info, err := os.Stat(name)
	switch target := f.resolveTarget(name); {
	case err != nil:
		return err
	case !info.IsDir() && !info.Mode().IsRegular():
		return fmt.Errorf("it has mode %v, expected a directory or a regular file", info.Mode())
	case f.input.isExcluded(target):
		return errors.New("it holds the cluster's keys and is hidden from jobs")
	default:
		defer f.recordRequest(target)
		return cmp.Or(pathname.CheckMountable(target), f.addRoot(Root{Path: target, IsFile: !info.IsDir()}))
	}
}

// followLinks adds the roots of dangling links last, so that they use only what the others leave of the input's limits.
func (f *rootFinder) followLinks() error {
	var directories []string
	for len(f.pendingLinks)+len(directories) > 0 {
		if len(f.pendingLinks) == 0 {
			f.addOptionalDirectory(directories[0])
			directories = directories[1:]
			continue
		}
		link := f.pendingLinks[0]
		f.pendingLinks = f.pendingLinks[1:]
		target := f.resolveTarget(link)
		if target == "" || isSystemPath(target) || f.input.isExcluded(target) {
			continue
		}
		if f.isCovered(target) {
			f.recordRequest(target)
			continue
		}
		switch info, err := os.Lstat(target); {
		case errors.Is(err, fs.ErrNotExist):
			if unix.Access(path.Dir(target), unix.W_OK|unix.X_OK) == nil {
				directories = append(directories, path.Dir(target))
			}
		case f.isMounted(target) && unix.Access(target, unix.W_OK) != nil:
		case err == nil && (info.IsDir() || info.Mode().IsRegular()):
			if err := f.addLinkTarget(Root{Path: target, IsFile: !info.IsDir()}); err != nil {
				return fmt.Errorf("follow the symbolic link %s to %s: %w", link, target, err)
			}
			f.recordRequest(target)
		}
	}
	return nil
}

// addOptionalDirectory leaves a directory read-only if it does not fit, or would hide the files that arrive in a mount.
func (f *rootFinder) addOptionalDirectory(directory string) {
	if _, isLive := f.selectLiveRoot(Root{Path: directory}); !isLive && (f.isMounted(directory) || len(listPathsWithin(f.mountedPaths, directory)) > 0) {
		return
	}
	if !f.isRejected[directory] && f.addRoot(Root{Path: directory}) != nil {
		f.isRejected[directory] = true
	}
	f.recordRequest(directory)
}

func (f *rootFinder) addRoot(root Root) error {
	if f.isCovered(root.Path) {
		return nil
	}
	if live, isLive := f.selectLiveRoot(root); isLive {
		f.addLiveRoot(live)
		return nil
	}
	for _, private := range append(slices.Clip(f.privateDirectories), f.homeDirectory) {
		if private != "" && pathname.IsWithin(private, root.Path) {
			return fmt.Errorf("%s would contain %s, of which each VM has its own; select a directory below that", root.Path, private)
		}
	}
	scanner := f.input.newEmptyScanner()
	scanner.entryCount, scanner.totalBytes = f.input.entryCount, f.input.totalBytes
	var nested []*foundRoot
	if !root.IsFile {
		for name, other := range f.roots {
			if pathname.IsWithin(name, root.Path) {
				nested = append(nested, other)
				scanner.entryCount, scanner.totalBytes = scanner.entryCount-other.entryCount, scanner.totalBytes-other.sizeBytes
			}
		}
	}
	earlierCount, earlierBytes := scanner.entryCount, scanner.totalBytes
	if err := scanner.scanRoot(root); err != nil {
		return err
	}
	for _, other := range nested {
		delete(f.roots, other.Path)
	}
	f.roots[root.Path] = &foundRoot{root, scanner.entryCount - earlierCount, scanner.totalBytes - earlierBytes}
	f.input.entryCount, f.input.totalBytes = scanner.entryCount, scanner.totalBytes
	f.pendingLinks = append(f.pendingLinks, scanner.linkPaths...)
	return nil
}

// mergeFileRoots replaces the file roots of the directory that has the most by that directory. If it cannot be
// uploaded, the job reads them from its host. The result is false if there is no file root.
func (f *rootFinder) mergeFileRoots() bool {
	files := map[string][]*foundRoot{}
	for name, root := range f.roots {
		if root.IsFile {
			files[path.Dir(name)] = append(files[path.Dir(name)], root)
		}
	}
	if len(files) == 0 {
		return false
	}
	directory := slices.MaxFunc(slices.Sorted(maps.Keys(files)), func(a, b string) int { return len(files[a]) - len(files[b]) })
	for _, file := range files[directory] {
		delete(f.roots, file.Path)
		f.input.entryCount, f.input.totalBytes = f.input.entryCount-file.entryCount, f.input.totalBytes-file.sizeBytes
	}
	if len(files[directory]) > 1 {
		f.addOptionalDirectory(directory)
	}
	return true
}

func (f *rootFinder) buildLayout() Layout {
	layout := Layout{IncludedPaths: slices.Sorted(maps.Keys(f.input.included.isIncluded)), PathEntries: f.pathEntries, FileSystems: map[string]uint32{}}
	layout.OutputOnly, layout.ReadOnlyPaths = f.input.outputOnlyPaths, slices.DeleteFunc(slices.Sorted(maps.Keys(f.isReadOnly)), f.isCovered)
	layout.ProtectedPaths = f.listProtectedPaths()
	mounts := []mountIdentity{identifyMount(f.input.root)}
	names := slices.Sorted(maps.Keys(f.roots))
	for _, name := range names {
		layout.Roots = append(layout.Roots, f.roots[name].Root)
		mount := identifyMount(name)
		if !slices.Contains(mounts, mount) {
			mounts = append(mounts, mount)
		}
		layout.FileSystems[name] = uint32(slices.Index(mounts, mount))
	}
	maps.DeleteFunc(layout.PathEntries, func(name, _ string) bool { return f.isCovered(name) || isSystemPath(name) })
	for _, name := range append(names, f.input.root) {
		for ; name != "/"; name = filepath.Dir(name) {
			delete(layout.PathEntries, filepath.Dir(name)) // A mount point has its ancestors.
		}
	}
	return layout
}

// mountIdentity includes the device, because a rename between two subvolumes of Btrfs fails too.
type mountIdentity struct {
	id                       uint64
	deviceMajor, deviceMinor uint32
}

func identifyMount(truePath string) mountIdentity {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, truePath, 0, unix.STATX_MNT_ID|unix.STATX_TYPE, &status) == nil && status.Mode&unix.S_IFMT != unix.S_IFDIR {
		// In an overlay, a file may have the device of its layer.
		if parent := identifyMount(path.Dir(truePath)); parent.id == status.Mnt_id {
			return parent
		}
	}
	return mountIdentity{status.Mnt_id, status.Dev_major, status.Dev_minor}
}
