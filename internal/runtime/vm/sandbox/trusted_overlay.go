package sandbox

import (
	"context"
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// An overlay needs extended attributes in its upper layer to remove or replace a directory of the lower one.
// Before Linux 6.6, tmpfs has only trusted ones, which no user namespace may set. A caller that may set
// them therefore creates the overlay for the init.

// needsTrustedOverlay reports whether that applies.
var needsTrustedOverlay = sync.OnceValue(func() bool {
	file, err := unix.MemfdCreate("attribute-probe", unix.MFD_CLOEXEC)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	return unix.Fsetxattr(file, "user.probe", []byte("y"), 0) != nil && unix.Fsetxattr(file, "trusted.probe", []byte("y"), 0) == nil
})

// requestTrustedOverlay runs in the init, once the layers exist.
func (p *initProcess) requestTrustedOverlay() (tree, error) {
	if err := p.sendReply(reply{NeedsOverlay: true}, attachments{}); err != nil {
		return tree{}, err
	}
	files := (<-p.requests).files
	defer closeFiles(files)
	if len(files) == 0 {
		return tree{}, errors.New("the caller could not create the overlay")
	}
	descriptor, err := unix.FcntlInt(files[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	return tree{descriptor: descriptor, isDirectory: true}, err
}

// supplyTrustedOverlay answers requestTrustedOverlay, and returns the reply to the setupRequest.
func (s *Sandbox) supplyTrustedOverlay(ctx context.Context, config *Config) (receivedReply, error) {
	result := make(chan []*os.File, 1)
	osthread.StartDisposableThread(func() {
		defer close(result)
		if s.imitateInit(config) != nil {
			return
		}
		if overlay, err := createOverlay(true); err == nil {
			result <- []*os.File{os.NewFile(uintptr(overlay.descriptor), "home overlay")}
		}
	})
	select {
	case files := <-result:
		defer closeFiles(files)
		return s.call(ctx, request{}, files)
	case <-ctx.Done():
		return receivedReply{}, ctx.Err()
	}
}

// imitateInit gives the calling thread the init's mounts and the guest's file system identity, by which a network
// file system judges it. It keeps its capabilities. The overlay checks the guest's own permissions first.
func (s *Sandbox) imitateInit(config *Config) error {
	groups, groupError := s.identity.selectGroups(config.SupplementaryGIDs)
	namespace, err := os.Open(procfs.FormatPath(s.GetInitPID(), "ns/mnt"))
	if err := errors.Join(err, groupError); err != nil {
		return err
	}
	defer namespace.Close()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return err
	}
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
		return err
	}
	// unix.Setgroups would change every thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(groups)), uintptr(unsafe.Pointer(unsafe.SliceData(groups))), 0); errno != 0 {
		return errno
	}
	return errors.Join(unix.Setfsgid(s.identity.hostGID), unix.Setfsuid(s.identity.hostUID), setFileCapabilities(allFileCapabilities))
}
