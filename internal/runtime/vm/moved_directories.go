package vm

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// Each root of the job directory is a mount of its own. A current directory that is renamed into another root stays
// on the old mount, where getcwd and ".." fail, so a freeze makes its processes enter it by the new path.

const reentryRetryDelay = 10 * time.Millisecond

// reentryQueue holds the new guest paths of such directories.
type reentryQueue struct{ paths sync.Map } // inodeKey to string

func (q *reentryQueue) isEmpty() bool {
	for range q.paths.Range {
		return false
	}
	return true
}

// QueueReentries reports whether the next freeze has to repair a current directory on device. findNewPath gets
// its inode and the path that /proc shows, and returns "" if that is right.
func (vm *VM) QueueReentries(device uint64, findNewPath func(inode uint64, shownPath string) string) bool {
	for _, pid := range proctree.ListTree(vm.sandbox.GetInitPID()) {
		if directory, err := resolveLink(pid, "cwd"); err == nil && directory.key.device == device && pid != vm.sandbox.GetInitPID() {
			if path := findNewPath(directory.key.inode, directory.path); path != "" {
				vm.replacements.directories.paths.Store(directory.key, path)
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
			err = p.reenterDirectory(directory.key, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reenterDirectory does nothing unless path still leads to the directory key.
func (p *process) reenterDirectory(key inodeKey, path string) error {
	var opening, entering ptrace.Batch
	opened := opening.Add("open "+path, unix.SYS_OPENAT, currentDirectory, opening.PutBytes([]byte(path)), unix.O_PATH|unix.O_DIRECTORY).AllowFailure()
	if err := p.run(&opening); err != nil || opened.GetError() != nil {
		return err
	}
	if directory, err := resolveLink(p.pid, fmt.Sprint("fd/", opened.Result)); err == nil && directory.key == key {
		entering.Add("enter "+path, unix.SYS_FCHDIR, opened.Result).AllowFailure() // The process may have lost its permission.
	}
	entering.Add("close "+path, unix.SYS_CLOSE, opened.Result)
	return p.run(&entering)
}
