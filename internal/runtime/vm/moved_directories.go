package vm

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// Each root of the job directory is a mount of its own. A current or open directory that is renamed into another root stays
// on the old mount, where getcwd and ".." fail, so a freeze makes its processes enter or open it by the new path.

const reentryRetryDelay = 10 * time.Millisecond

// reentryQueue holds the new guest paths of such directories.
type reentryQueue struct{ paths sync.Map } // inodeKey to string

func (q *reentryQueue) isEmpty() bool {
	for range q.paths.Range {
		return false
	}
	return true
}

// QueueReentries reports whether the next freeze has to repair a current or open directory on device. findNewPath gets
// its inode and the path that /proc shows, and returns "" if that is right.
func (vm *VM) QueueReentries(device uint64, findNewPath func(inode uint64, shownPath string) string) bool {
	for _, pid := range proctree.ListTree(vm.sandbox.GetInitPID()) {
		if pid == vm.sandbox.GetInitPID() {
			continue
		}
		links := []string{"cwd"}
		descriptors, _ := os.ReadDir(procfs.FormatPath(pid, "fd")) // The process may have exited.
		for _, entry := range descriptors {
			links = append(links, "fd/"+entry.Name())
		}
		for _, link := range links {
			if directory, err := resolveLink(pid, link); err == nil && directory.key.device == device && directory.mode&unix.S_IFMT == unix.S_IFDIR {
				if path := findNewPath(directory.key.inode, directory.path); path != "" {
					vm.replacements.directories.paths.Store(directory.key, path)
				}
			}
		}
	}
	return !vm.replacements.directories.isEmpty()
}

// ApplyReentries freezes the VM briefly, until no reentry is queued or the VM has exited.
func (vm *VM) ApplyReentries(ctx context.Context) error {
	err := retry.Poll(ctx, reentryRetryDelay, func() (bool, error) {
		err := vm.runWhileFrozen(ctx, func() error { return nil })
		return vm.replacements.directories.isEmpty(), err
	})
	if errors.Is(err, ErrExited) {
		return nil
	}
	return err
}

// reenterDirectories runs on the tracer's thread.
func (f *Frozen) reenterDirectories() error {
	paths := map[inodeKey]string{}
	for key, path := range f.vm.replacements.directories.paths.Range {
		paths[key.(inodeKey)] = path.(string)
		f.vm.replacements.directories.paths.CompareAndDelete(key, path)
	}
	// The locks are listed first, because closing a descriptor of a directory releases the process's record locks on it.
	opened, err := f.listOpenDirectories(paths)
	if err != nil {
		return err
	}
	for _, p := range f.listLiveProcesses() {
		directory, err := resolveLink(p.pid, "cwd")
		if path := paths[directory.key]; err == nil && path != "" {
			err = p.reopenDirectory(directory.key, path, unix.O_PATH, func(batch *ptrace.Batch, number uint64) error {
				batch.Add("enter "+path, unix.SYS_FCHDIR, number).AllowFailure() // The process may have lost its permission.
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return f.replaceOpenDirectories(opened, paths)
}

// openDirectory is a descriptor of a renamed directory.
type openDirectory struct {
	process *process
	// index is the position in process.descriptors.
	index int
	key   inodeKey
	// description is equal for the descriptors that share one, and is no ID of a socket or pipe.
	description FileID
	info        procfs.DescriptorInfo
}

func (f *Frozen) listOpenDirectories(paths map[inodeKey]string) (opened []openDirectory, err error) {
	if err := f.scanDescriptors(); err != nil {
		return nil, err
	}
	f.isScanned = false
	var known descriptionSet
	for _, p := range f.listLiveProcesses() {
		for index, d := range p.descriptors {
			directory, err := resolveLink(p.pid, fmt.Sprint("fd/", d.number))
			if err != nil || paths[directory.key] == "" {
				continue
			}
			info, infoErr := procfs.ReadDescriptorInfo(p.pid, d.number)
			description, _, err := known.insert(p.pid, d.number, uint32(len(known)))
			if err := errors.Join(infoErr, err); err != nil {
				return nil, err
			}
			opened = append(opened, openDirectory{p, index, directory.key, math.MaxUint64 - FileID(description), info})
		}
	}
	return opened, nil
}

// replaceOpenDirectories opens each description again by its new path, with its flags, offset and locks. No process can take a lock meanwhile, because all are frozen.
func (f *Frozen) replaceOpenDirectories(opened []openDirectory, paths map[inodeKey]string) error {
	files := map[FileID]*os.File{}
	defer closeReplacements(files)
	for _, d := range opened {
		p, path := d.process, paths[d.key]
		if p.descriptors[d.index].id = d.description; files[d.description] != nil {
			continue
		}
		err := p.reopenDirectory(d.key, path, d.info.Flags, func(batch *ptrace.Batch, number uint64) error {
			if d.info.Offset != 0 {
				batch.Add("seek in "+path, unix.SYS_LSEEK, number, uint64(d.info.Offset), unix.SEEK_SET)
			}
			fetched, err := fetchDescriptor(p.pid, int(number))
			if err == nil {
				files[d.description] = os.NewFile(uintptr(fetched), path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := f.replaceInProcesses(files); err != nil {
		return err
	}
	for _, d := range opened {
		j := newInjector(d.process, -1, -1)
		for _, lock := range d.info.Locks {
			addLock(j, uint64(d.process.descriptors[d.index].number), convertLock(lock))
		}
		if len(d.info.Locks) > 0 {
			if err := j.flush(); err != nil {
				return fmt.Errorf("lock the renamed directory %s again: %w", paths[d.key], err)
			}
		}
	}
	return nil
}

// reopenDirectory opens path with flags in p, runs the calls that use adds, and closes it. It does nothing unless path still leads to the directory key.
func (p *process) reopenDirectory(key inodeKey, path string, flags uint32, use func(batch *ptrace.Batch, number uint64) error) (useErr error) {
	var opening, using ptrace.Batch
	opened := opening.Add("open "+path, unix.SYS_OPENAT, currentDirectory, opening.PutBytes([]byte(path)), uint64(flags|unix.O_DIRECTORY)).AllowFailure()
	if err := p.run(&opening); err != nil || opened.GetError() != nil {
		return err
	}
	if directory, err := resolveLink(p.pid, fmt.Sprint("fd/", opened.Result)); err == nil && directory.key == key {
		useErr = use(&using, opened.Result)
	}
	using.Add("close "+path, unix.SYS_CLOSE, opened.Result)
	return errors.Join(useErr, p.run(&using))
}
