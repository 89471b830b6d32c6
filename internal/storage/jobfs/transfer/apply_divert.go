package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// divertedSuffix is appended to a path that the user may not write, or that cannot be written without
// destroying or following something that the job did not create.
const divertedSuffix = ".job-output"

// selectLocalPath returns where entry is written, and what is there now or nil.
func (a *applier) selectLocalPath(entry *jobfspb.Entry) (string, fs.FileInfo, error) {
	jobPath, isDirectory := string(entry.Path), dirformat.IsDirectory(entry.Mode)
	parent, name := a.localPaths[path.Dir(jobPath)], path.Base(jobPath)
	preferredPath, reason := path.Join(parent, name), "is a symbolic link or has another type"
	for localPath := preferredPath; ; {
		existing, err := a.root.Lstat(localPath)
		switch {
		case ignoreAbsence(err) != nil:
			return "", nil, err
		case a.isWritten[localPath] || existing != nil && existing.IsDir() != isDirectory:
			localPath += divertedSuffix
		case existing != nil && a.lease.isFenced() && a.mayAppend(entry, localPath, existing) && (a.root.supportsAttributes(localPath) || !a.isUnwritable(parent)):
			return localPath, existing, nil // An append changes no entry of the directory, unless its record needs one.
		case (existing == nil || !isDirectory) && a.isUnwritable(path.Dir(localPath)):
			if parent, err = a.divertDirectory(path.Dir(localPath)); err != nil {
				return "", nil, err
			}
			localPath, reason = path.Join(parent, name), "is not writable"
		case existing != nil && !isDirectory && a.isProtectedByStickyBit(localPath, existing):
			localPath, reason = localPath+divertedSuffix, "belongs to another user"
		case existing != nil && !isDirectory && !a.mayReplace(entry, localPath, existing):
			localPath, reason = localPath+divertedSuffix, "may be newer, and the output directory admits no lease"
		default:
			if localPath != preferredPath {
				a.addWarning(fmt.Sprintf("the job's output for %q is in %q, because the former %s", preferredPath, localPath, reason))
			}
			return localPath, existing, nil
		}
	}
}

// isUnwritable reports whether the user may not change the entries of a subdirectory.
func (a *applier) isUnwritable(localDirectory string) bool {
	if localDirectory == "." {
		return false
	}
	err := unix.Access(a.root.getHostPath(localDirectory), unix.W_OK)
	if !errors.Is(err, fs.ErrPermission) {
		// Another machine may have a writable mount.
		return errors.Is(err, unix.EROFS) && !a.options.MayLackGroups
	}
	info, err := a.root.Lstat(localDirectory)
	return err == nil && (!a.options.MayLackGroups || info.Mode()&unix.S_IWGRP == 0)
}

func (a *applier) isProtectedByStickyBit(localPath string, info fs.FileInfo) bool {
	isForeign := func(info fs.FileInfo) bool {
		return os.Geteuid() != 0 && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()
	}
	if !isForeign(info) {
		return false
	}
	parent, err := a.root.Lstat(path.Dir(localPath))
	return err == nil && parent.Mode()&fs.ModeSticky != 0 && isForeign(parent)
}

// divertDirectory creates the directory that receives the output for an unwritable one, and returns its path.
func (a *applier) divertDirectory(localDirectory string) (diverted string, err error) {
	diverted = localDirectory + divertedSuffix
	if localDirectory == "/" {
		diverted = outsideDirectory
	} else if parent := path.Dir(localDirectory); !a.root.contains(parent) || a.isUnwritable(parent) {
		if parent, err = a.divertDirectory(parent); err != nil {
			return "", err
		}
		diverted = path.Join(parent, path.Base(localDirectory))
	}
	for ; ; diverted += divertedSuffix {
		err := a.root.Mkdir(diverted, fs.ModePerm)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
		if info, statErr := a.root.Lstat(diverted); statErr != nil || !info.IsDir() {
			continue
		}
		if err == nil {
			a.markDirectory(diverted, originCreated)
		} else if !a.isWritten[diverted] {
			a.markDirectory(diverted, originExisting)
		}
		a.isWritten[diverted], a.unsyncedPaths[path.Dir(diverted)] = true, true
		return diverted, nil
	}
}
