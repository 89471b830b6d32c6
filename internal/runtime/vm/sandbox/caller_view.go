package sandbox

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// An overlay caches its lookups, and a mount keeps a file that the host has replaced. The caller refreshes both,
// so that nothing wakes up on the guest's CPUs.
const (
	minRefreshInterval = 20 * time.Millisecond
	// refreshSpacing bounds the rate of the refreshes of all sandboxes together.
	refreshSpacing = 500 * time.Microsecond
	// rescanInterval is how often a refresh lists the hidden paths and looks for lost mounts.
	rescanInterval = time.Second
)

var refreshedSandboxCount atomic.Int64

// callerView is what the caller knows about the guest's mounts.
type callerView struct {
	config Config
	// homeLayer and homeContext are view.callerFiles, or nil.
	homeLayer, homeContext *os.File

	mu         sync.Mutex
	hostMounts []hostMount
}

// cloneHomeMount returns the mount of the private home directory without its submounts, if the caller can clone it. The init
// cannot leave those out, because the kernel locks the mounts that a user namespace inherits.
func cloneHomeMount(ctx context.Context, config *Config) []*os.File {
	home := config.getPrivateHome()
	if home == "" {
		return nil
	}
	result := make(chan []*os.File, 1)
	go func() {
		defer close(result)
		if descriptor, err := unix.OpenTree(unix.AT_FDCWD, home, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err == nil {
			result <- []*os.File{os.NewFile(uintptr(descriptor), home)}
		}
	}()
	select {
	case mounts := <-result:
		return mounts
	case <-ctx.Done():
		return nil
	}
}

// adoptView takes the reply to the setupRequest, and returns its remaining files.
func (s *Sandbox) adoptView(config Config, received receivedReply) []*os.File {
	files := received.files
	if s.view.config, s.view.hostMounts = config, received.HostMounts; received.HasHomeOverlay {
		s.view.homeLayer, s.view.homeContext, files = files[0], files[1], files[2:]
	}
	go s.refreshUntilExit()
	return files
}

func (s *Sandbox) refreshUntilExit() {
	v := &s.view
	if v.homeLayer != nil {
		defer closeFiles([]*os.File{v.homeLayer, v.homeContext})
	}
	refreshedSandboxCount.Add(1)
	defer refreshedSandboxCount.Add(-1)
	hiddenPaths, directories := slices.Clone(v.config.HiddenPaths), directoryWatcher{}
	var lostPaths []string
	var mountPoints mountPointWatcher
	for rescanTime := time.Now(); ; {
		// Common deadlines let one wake-up of the process serve all sandboxes.
		interval := max(minRefreshInterval, time.Duration(refreshedSandboxCount.Load())*refreshSpacing)
		select {
		case <-time.After(time.Until(time.Now().Truncate(interval).Add(interval))):
		case <-s.exited:
			return
		}
		if v.homeContext != nil {
			_ = unix.FsconfigReconfigure(int(v.homeContext.Fd())) // It changes nothing, but drops the unused lookups.
		}
		if time.Since(rescanTime) > rescanInterval {
			hiddenPaths, rescanTime = s.hideNewPaths(hiddenPaths), time.Now()
			lostPaths = mountPoints.listLostMounts(&v.config, s.GetInitPID())
		}
		// The init gets no event when the host renames a mount point, or creates another at its path.
		if slices.ContainsFunc(lostPaths, isPresentOnHost) {
			s.FindLostMount()
			lostPaths = nil
		}
		s.replaceStaleFiles(directories, hiddenPaths)
	}
}

// hideNewPaths returns the paths that are hidden afterwards.
func (s *Sandbox) hideNewPaths(hiddenPaths []string) []string {
	if s.view.config.ListHiddenPaths == nil {
		return hiddenPaths
	}
	listed := s.view.config.ListHiddenPaths()
	if added := slices.DeleteFunc(slices.Clone(listed), func(path string) bool { return slices.Contains(hiddenPaths, path) }); len(added) > 0 {
		if _, err := s.call(context.Background(), request{View: &viewRequest{HiddenPaths: added}}, nil); err != nil {
			return hiddenPaths
		}
	}
	return listed
}

func (s *Sandbox) listHostMounts() []hostMount {
	s.view.mu.Lock()
	defer s.view.mu.Unlock()
	return slices.Clone(s.view.hostMounts)
}

// GetHomeLayer returns the directory that has the guest's changes to its home directory, in the format of
// an overlay's upper layer, or nil if the home directory is no overlay. It is closed when the sandbox exits.
func (s *Sandbox) GetHomeLayer() (home string, layer *os.File) {
	return filepath.Clean(s.view.config.HomeDirectory), s.view.homeLayer
}

// ListHostPaths returns the read-only mounts of host files in the temporary directories.
func (s *Sandbox) ListHostPaths() []string { return listHostPaths(s.listHostMounts()) }

// RemoveHostPath unmounts one of ListHostPaths, at which a checkpoint has a file of the guest's.
func (s *Sandbox) RemoveHostPath(ctx context.Context, path string) error {
	s.view.mu.Lock()
	defer s.view.mu.Unlock()
	if _, err := s.call(ctx, request{View: &viewRequest{RemovedPath: path}}, nil); err != nil {
		return err
	}
	s.view.hostMounts = slices.DeleteFunc(s.view.hostMounts, func(mount hostMount) bool { return pathname.IsWithin(mount.Path, path) })
	return nil
}
