package vm

import (
	"cmp"
	"context"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// JobFile is a file of the job directory that a restore opens.
type JobFile struct {
	// Path is relative to the file system of Config.JobDirectory, and empty for that directory.
	Path  string
	Inode uint64
	// RequiredAccess has the R_OK and W_OK bits of the open mode, and X_OK for a running program.
	RequiredAccess uint32
	// FileType has the S_IFMT bits of a file that may no longer exist: a directory, a named pipe,
	// a file that is opened with O_PATH, or one that is mapped in a precopy.
	FileType uint32
	// Ancestors holds the inodes above a directory, from its parent on and without Config.JobDirectory.
	Ancestors []uint64
	// Size is the current size, and IsResized means that it has changed since the previous Load.
	Size      uint64
	IsResized bool
	IsMapped  bool
}

// jobDirectoryInode is the inode number of the top of a FUSE file system.
const jobDirectoryInode = 1

// accessBits maps the access mode of open to the bits of access.
var accessBits = map[uint32]uint32{unix.O_RDONLY: unix.R_OK, unix.O_WRONLY: unix.W_OK, unix.O_RDWR: unix.R_OK | unix.W_OK}

// jobFileKey identifies a way to open a file of the job directory.
type jobFileKey struct {
	path       string
	inode      uint64
	accessMode uint32
}

func newJobFileKey(file *vmpb.File, flags uint32) jobFileKey {
	return jobFileKey{path: string(file.Path), inode: file.Inode, accessMode: flags & unix.O_ACCMODE}
}

// addJobRoots classifies the mounts of further parts of the job directory.
func (c pathClassifier) addJobRoots(config Config) pathClassifier {
	for _, mount := range config.Sandbox.Mounts {
		if mount.Subpath != "" {
			c[filepath.Clean(mount.Target)] = classJob
		}
	}
	return c
}

// leadsThroughJobDirectory reports whether path is in a root, or below a mount point there. It is false for jobDirectory itself.
func (c pathClassifier) leadsThroughJobDirectory(path, jobDirectory string) bool {
	if path == filepath.Clean(jobDirectory) {
		path = filepath.Dir(path)
	}
	for ; len(path) > 1; path = filepath.Dir(path) {
		if c[path] == classJob {
			return true
		}
	}
	return false
}

// findJobDirectorySource returns the host path that is mounted at Config.JobDirectory, or "".
func (vm *VM) findJobDirectorySource() string {
	index := slices.IndexFunc(vm.config.Sandbox.Mounts, func(mount sandbox.Mount) bool { return mount.Target == vm.config.JobDirectory })
	if index < 0 {
		return ""
	}
	return vm.config.Sandbox.Mounts[index].Source
}

// locateJobFile gives a path in the job directory to a file of it that has none. /proc shows "/" for an open file
// that was renamed out of the root by which it was opened, and another path once the host has renamed or removed a root. A restore finds the file by its inode.
func (vm *VM) locateJobFile(reference fileReference) fileReference {
	path, isDeleted := strings.CutSuffix(reference.path, deletedSuffix)
	source := vm.findJobDirectorySource()
	if class, _ := vm.paths.classify(path); class == classJob || source == "" {
		return reference
	}
	var top unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, source, unix.AT_STATX_DONT_SYNC, 0, &top) == nil &&
		top.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 && unix.Mkdev(top.Dev_major, top.Dev_minor) == reference.key.device {
		if reference.path = filepath.Clean(vm.config.JobDirectory); isDeleted {
			reference.path += deletedSuffix
		}
	}
	return reference
}

// describeJobFile sends no request to the file system, because the kernel resolves ".." itself.
func describeJobFile(reference fileReference, path, mountPoint string) (*vmpb.File, error) {
	file := &vmpb.File{Kind: vmpb.File_KIND_JOB, Path: []byte(path), Inode: reference.key.inode, FileType: reference.mode & unix.S_IFMT}
	if file.FileType != unix.S_IFDIR {
		return file, nil
	}
	for ancestor, depth := reference.procPath, strings.Count(path[len(mountPoint):], "/"); depth > 0; depth-- {
		ancestor += "/.."
		var stat unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, ancestor, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat); err != nil {
			return nil, &os.PathError{Op: "statx", Path: ancestor, Err: err}
		}
		if stat.Ino != jobDirectoryInode {
			file.Ancestors = append(file.Ancestors, stat.Ino)
		}
	}
	return file, nil
}

// fileUse is one way in which a restore opens a file.
type fileUse struct {
	file  *vmpb.File
	flags uint32
	// requiredAccess has the R_OK, W_OK and X_OK bits that the restorer needs.
	requiredAccess uint32
}

// listFileUses returns every way in which the restore opens a file of the given kind.
func listFileUses(state *vmpb.State, kind vmpb.File_Kind) (uses []fileUse) {
	add := func(file *vmpb.File, flags, requiredAccess uint32) {
		if flags&unix.O_PATH == 0 {
			requiredAccess |= accessBits[flags&unix.O_ACCMODE]
		}
		if file.GetKind() == kind {
			uses = append(uses, fileUse{file, flags, requiredAccess})
		}
	}
	for _, p := range state.Processes {
		add(p.Executable, unix.O_RDONLY, unix.X_OK)
		add(p.WorkingDirectory, unix.O_PATH|unix.O_DIRECTORY, unix.X_OK)
		for _, mapping := range p.Mappings {
			add(mapping.File, getMappingOpenFlags(mapping), 0)
		}
	}
	for _, description := range state.Descriptions {
		add(description.GetFile(), description.Flags, 0)
	}
	return uses
}

func getJobPath(directory, guestPath string) string {
	if guestPath == directory {
		return ""
	}
	return dirformat.GetJobPath(directory, guestPath)
}

// listJobFiles returns the files of the job directory that the restore opens, with their saved paths.
func listJobFiles(state *vmpb.State, directory string) map[jobFileKey]JobFile {
	files := map[jobFileKey]JobFile{}
	add := func(use fileUse, fileType uint32) {
		key := newJobFileKey(use.file, use.flags)
		files[key] = JobFile{
			Path: getJobPath(directory, key.path), Inode: key.inode, Ancestors: use.file.Ancestors,
			RequiredAccess: files[key].RequiredAccess | use.requiredAccess, FileType: cmp.Or(fileType, files[key].FileType), Size: math.MaxInt64,
		}
	}
	for _, use := range listFileUses(state, vmpb.File_KIND_JOB) {
		switch {
		case use.flags&unix.O_TMPFILE == unix.O_DIRECTORY || use.file.FileType == unix.S_IFDIR:
			use.requiredAccess = 0
			add(use, unix.S_IFDIR)
		case use.flags&unix.O_PATH != 0:
			add(use, cmp.Or(use.file.FileType, unix.S_IFREG))
		default:
			add(use, 0)
		}
	}
	for _, p := range state.Processes {
		for _, mapping := range p.Mappings {
			if mapping.File.GetKind() != vmpb.File_KIND_JOB {
				continue
			}
			key := newJobFileKey(mapping.File, getMappingOpenFlags(mapping))
			file := files[key]
			if file.IsMapped = true; state.IsPrecopy {
				file.FileType = unix.S_IFREG // The running VM may have deleted the file by now.
			}
			files[key] = file
		}
	}
	for _, pipe := range state.JobPipes {
		add(fileUse{file: pipe.File, flags: unix.O_RDONLY}, unix.S_IFIFO)
		add(fileUse{file: pipe.File, flags: unix.O_RDWR}, unix.S_IFIFO)
	}
	return files
}

// resolveJobFiles selects the path by which each file of the job directory is opened. It prefers
// the saved path, which getcwd and /proc show, but any rank may have renamed, replaced or unlinked
// the file since it was opened.
func (r *Restoration) resolveJobFiles(ctx context.Context) error {
	directory := filepath.Clean(r.vm.config.JobDirectory)
	filesByKey := listJobFiles(r.state, directory)
	keys := slices.Collect(maps.Keys(filesByKey))
	files := make([]JobFile, len(keys))
	for index, key := range keys {
		files[index] = filesByKey[key]
	}
	if resolve := r.vm.config.ResolveJobFiles; resolve != nil {
		if err := resolve(ctx, files); err != nil {
			return err
		}
	}
	var batch ptrace.Batch
	for index, file := range files {
		path := dirformat.GetTruePath(directory, file.Path)
		r.files.jobPaths[keys[index]], r.files.jobSizes[file.Inode] = path, file.Size
		if file.IsResized { // A mapping that the previous Load made would end at the size that the kernel saw then.
			batch.AllowSplit()
			batch.Add("update the size of "+path, unix.SYS_NEWFSTATAT, currentDirectory, batch.PutBytes([]byte(path)), batch.Allocate(statSize).Address, 0).AllowFailure()
		}
	}
	return r.restorers[0].run(&batch)
}
