package memory

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// UserfaultfdFlags are the flags with which a process creates the userfaultfd for NewTracker.
const UserfaultfdFlags = unix.O_CLOEXEC | unix.O_NONBLOCK | userModeOnly

// Constants from linux/userfaultfd.h.
const (
	userModeOnly = 1
	apiVersion   = 0xaa

	featureProtectUnpopulated = 1 << 13
	featureProtectAsync       = 1 << 15
	registerModeProtect       = 1 << 1

	apiRequest          = 0xc018aa3f
	registerRequest     = 0xc020aa00
	writeProtectRequest = 0xc018aa06
)

// userfaultfd is a descriptor in asynchronous mode: the kernel resolves write faults by itself.
type userfaultfd struct {
	file *os.File
}

// enableWriteTracking returns errors.ErrUnsupported if the kernel has no asynchronous mode.
func enableWriteTracking(file *os.File) (*userfaultfd, error) {
	arguments := struct{ api, features, ioctls uint64 }{api: apiVersion, features: featureProtectAsync | featureProtectUnpopulated}
	_, err := callIoctl(file, apiRequest, &arguments)
	if errors.Is(err, unix.EINVAL) || err == nil && arguments.features&featureProtectAsync == 0 {
		return nil, errors.ErrUnsupported
	} else if err != nil {
		return nil, fmt.Errorf("enable asynchronous write protection: %w", err)
	}
	return &userfaultfd{file: file}, nil
}

func (u *userfaultfd) register(extent sparse.Extent) error {
	arguments := struct{ start, length, mode, ioctls uint64 }{start: extent.Offset, length: extent.Length, mode: registerModeProtect}
	_, err := callIoctl(u.file, registerRequest, &arguments)
	return err
}

func (u *userfaultfd) unprotect(extent sparse.Extent) error {
	arguments := struct{ start, length, mode uint64 }{start: extent.Offset, length: extent.Length}
	_, err := callIoctl(u.file, writeProtectRequest, &arguments)
	return err
}

func (u *userfaultfd) close() { u.file.Close() }

// CheckDirtyTracking returns an error if this kernel makes every capture copy all populated pages.
func CheckDirtyTracking() error {
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, UserfaultfdFlags, 0, 0)
	if errno != 0 {
		return fmt.Errorf("create userfaultfd: %w", errno)
	}
	file := os.NewFile(descriptor, "userfaultfd")
	defer file.Close()
	if _, err := enableWriteTracking(file); err != nil {
		return fmt.Errorf("dirty page tracking needs Linux 6.7 or later: %w", err)
	}
	return nil
}
