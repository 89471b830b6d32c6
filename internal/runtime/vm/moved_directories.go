package vm

import (
	"context"
	"errors"
	"fmt"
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
	for _, p := range f.listLiveProcesses() {
		directory, err := resolveLink(p.pid, "cwd")
		if path := paths[directory.key]; err == nil && path != "" {
			err = p.reopenDirectory(directory.key, path, unix.O_PATH, func(batch *ptrace.Batch, opened uint64) {
				batch.Add("enter "+path, unix.SYS_FCHDIR, opened).AllowFailure() // The process may have lost its permission.
			})
		}
		if err == nil {
			err = p.replaceDirectoryDescriptors(paths)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceDirectoryDescriptors opens each directory in paths again that p has open. The descriptors of one description keep sharing it.
// One with a lock stays, because another process could take the lock meanwhile.
func (p *process) replaceDirectoryDescriptors(paths map[inodeKey]string) error {
	links, err := procfs.ListDescriptors(p.pid)
	if err != nil {
		return err
	}
	type description struct {
		key inodeKey
		// numbers and infos have one element for each descriptor.
		numbers []int
		infos   []procfs.DescriptorInfo
	}
	var descriptions []*description
	var known descriptionSet
	for _, link := range links {
		directory, err := resolveLink(p.pid, fmt.Sprint("fd/", link.Number))
		if err != nil || paths[directory.key] == "" {
			continue
		}
		info, infoErr := procfs.ReadDescriptorInfo(p.pid, link.Number)
		index, isKnown, err := known.insert(p.pid, link.Number, uint32(len(descriptions)))
		if err := errors.Join(infoErr, err); err != nil {
			return err
		}
		if !isKnown {
			descriptions = append(descriptions, &description{key: directory.key})
		}
		d := descriptions[index]
		d.numbers, d.infos = append(d.numbers, link.Number), append(d.infos, info)
	}
	for _, d := range descriptions {
		first, path := d.infos[0], paths[d.key]
		if len(first.Locks) > 0 {
			continue
		}
		err := p.reopenDirectory(d.key, path, first.Flags, func(batch *ptrace.Batch, opened uint64) {
			if first.Offset != 0 {
				batch.Add("seek in "+path, unix.SYS_LSEEK, opened, uint64(first.Offset), unix.SEEK_SET)
			}
			for index, number := range d.numbers {
				batch.Add("replace a descriptor of "+path, unix.SYS_DUP3, opened, uint64(number), uint64(d.infos[index].Flags&unix.O_CLOEXEC)).AllowFailure() // The limit of descriptors may be lower now.
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// reopenDirectory opens path with flags in p, runs the calls that addCalls adds, and closes it. It does nothing unless path still leads to the directory key.
func (p *process) reopenDirectory(key inodeKey, path string, flags uint32, addCalls func(batch *ptrace.Batch, opened uint64)) error {
	var opening, using ptrace.Batch
	opened := opening.Add("open "+path, unix.SYS_OPENAT, currentDirectory, opening.PutBytes([]byte(path)), uint64(flags|unix.O_DIRECTORY)).AllowFailure()
	if err := p.run(&opening); err != nil || opened.GetError() != nil {
		return err
	}
	if directory, err := resolveLink(p.pid, fmt.Sprint("fd/", opened.Result)); err == nil && directory.key == key {
		addCalls(&using, opened.Result)
	}
	using.Add("close "+path, unix.SYS_CLOSE, opened.Result)
	return p.run(&using)
}
