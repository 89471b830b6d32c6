package sandbox

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// The data directory of another node may be removed while a sandbox starts.
func TestHiddenDirectoryMayBeRemovedDuringStart(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	path := t.TempDir()
	hideResult, isRemoved, sealResult := make(chan error), make(chan struct{}), make(chan error)
	go func() {
		runtime.LockOSThread() // The thread and its mount namespace end with the goroutine.
		m := &mounter{covers: map[string]string{}}
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
		}
		if err == nil {
			err = m.hide(path)
		}
		hideResult <- err
		<-isRemoved
		sealResult <- m.seal()
	}()
	err := errors.Join(<-hideResult, os.Remove(path))
	close(isRemoved)
	if err := errors.Join(err, <-sealResult); err != nil {
		t.Fatal(err)
	}
}

// The key of another cluster may be removed after the sandbox has found it.
func TestHiddenFileMayBeRemovedDuringStart(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	directory := t.TempDir()
	if err := errors.Join(os.WriteFile(directory+"/empty", nil, 0o444), hideFile(directory+"/empty", directory+"/removed")); err != nil {
		t.Fatal(err)
	}
}
