package vm

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

// A restorer opens host files by path, with the guest's permissions. The guest may have lost those
// since it opened a file, and it can run a program that it may not read.

// listDeniedUses returns the uses of host files for which process p lacks a permission in accessMask.
func listDeniedUses(p *process, uses []fileUse, accessMask uint32) ([]fileUse, error) {
	type query struct {
		path   string
		access uint32
	}
	var batch ptrace.Batch
	calls := map[query]*ptrace.Call{}
	newQuery := func(use fileUse) query { return query{string(use.file.Path), use.requiredAccess & accessMask} }
	for _, use := range uses {
		if key := newQuery(use); calls[key] == nil {
			batch.AllowSplit()
			calls[key] = batch.Add("access "+key.path, unix.SYS_FACCESSAT2, currentDirectory, batch.PutBytes(use.file.Path),
				uint64(key.access), unix.AT_EACCESS|unix.AT_SYMLINK_NOFOLLOW).AllowFailure()
		}
	}
	err := p.run(&batch)
	return slices.DeleteFunc(slices.Clone(uses), func(use fileUse) bool { return calls[newQuery(use)].GetError() == nil }), err
}

// checkHostAccess verifies that the guest can open each host file of which the checkpoint has no copy.
func (c *capture) checkHostAccess() error {
	hasCopy := map[uint64]bool{}
	for _, file := range c.snapshot.hostFiles.listFiles() {
		hasCopy[file.ID] = file.NeedsCopy()
	}
	uses := slices.DeleteFunc(listFileUses(c.snapshot.state, vmpb.File_KIND_HOST), func(use fileUse) bool { return hasCopy[use.file.Inode] })
	denied, err := listDeniedUses(c.processes[0].process, uses, unix.R_OK|unix.W_OK|unix.X_OK)
	if err == nil && len(denied) > 0 {
		err = newTransientError("the host file %s, which the job's user is not permitted to open again", denied[0].file.Path)
	}
	return err
}

// probeHostAccess returns the IDs of the host files that need a substitute, and of the programs that
// the guest may execute but not read.
func (r *Restoration) probeHostAccess(state *vmpb.State) (isDenied, isExecuteOnly map[uint64]bool, err error) {
	denied, err := listDeniedUses(r.restorers[0].process, listFileUses(state, vmpb.File_KIND_HOST), unix.R_OK|unix.X_OK)
	if err != nil {
		return nil, nil, err
	}
	notExecutable, err := listDeniedUses(r.restorers[0].process, denied, unix.X_OK)
	isDenied, isExecuteOnly = map[uint64]bool{}, map[uint64]bool{}
	for _, use := range denied {
		isDenied[use.file.Inode] = true
		isExecuteOnly[use.file.Inode] = isExecuteOnly[use.file.Inode] || use.requiredAccess&unix.X_OK != 0
	}
	for _, use := range notExecutable {
		delete(isExecuteOnly, use.file.Inode)
	}
	for _, description := range state.Descriptions {
		if file := description.GetFile(); file.GetKind() == vmpb.File_KIND_HOST {
			delete(isExecuteOnly, file.Inode) // The guest must not keep a descriptor that this process has opened.
		}
	}
	return isDenied, isExecuteOnly, err
}

// checkGuestMayRead returns an error unless the guest can open file, which this process has opened at path, for reading.
// It compares the inodes, because the guest's user may rename files between a check of the path and its use.
func (r *Restoration) checkGuestMayRead(path []byte, file handle) error {
	p := r.restorers[0].process
	var opening, closing ptrace.Batch
	call := opening.Add("open "+string(path), unix.SYS_OPENAT, currentDirectory, opening.PutBytes(path), hostFileFlags|unix.O_NOFOLLOW|unix.O_NOCTTY).AllowFailure()
	if err := p.run(&opening); err != nil {
		return err
	} else if call.GetError() != nil {
		return fmt.Errorf("it has changed, and the job's user cannot read it: %w", unix.Errno(-call.Result))
	}
	var actual unix.Stat_t
	actualErr := unix.Stat(procfs.FormatPath(r.vm.pid, fmt.Sprint("fd/", call.Result)), &actual)
	expected, expectedErr := file.stat()
	closing.Add("close "+string(path), unix.SYS_CLOSE, call.Result)
	if err := errors.Join(actualErr, expectedErr, p.run(&closing)); err != nil {
		return err
	} else if actual.Dev != expected.Dev || actual.Ino != expected.Ino {
		return errors.New("it was replaced during the restore")
	}
	return nil
}

// openVerifiedFile opens path for a restorer, unless it no longer leads to the file that was verified.
func (r *Restoration) openVerifiedFile(path string, verified *hostfile.File) (handle, error) {
	file, err := r.root.openBelow(path, hostFileFlags, 0)
	if err != nil {
		return -1, err
	}
	if stat, _ := file.stat(); stat.Dev != verified.Version.Device || stat.Ino != verified.Version.Inode {
		file.close()
		return -1, fmt.Errorf("%s was replaced during the restore: %w", path, ErrIncompatibleHost)
	}
	return file, nil
}

// lockHostFiles takes the locks on host files while the source of a migration can still resume. If both
// hosts see one file, the source's lock conflicts. To release it first would let a waiting process take it.
func (r *Restoration) lockHostFiles() error {
	for _, p := range r.listLiveRestorers() {
		for _, d := range p.saved.Descriptors {
			file := r.state.Descriptions[d.Description].GetFile()
			if file.GetKind() != vmpb.File_KIND_HOST {
				continue
			}
			j := r.newInjector(p)
			for _, lock := range d.Locks {
				addLock(j, uint64(d.Number), lock)
			}
			if err := j.flush(); err != nil {
				return fmt.Errorf("process %d cannot move while it holds an exclusive lock on the host file %s: %w", p.saved.Pid, file.Path, err)
			}
		}
	}
	return nil
}
