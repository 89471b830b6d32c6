// Package daemon prepares a process to be a manager or an agent: it locks the data directory,
// finds or obtains credentials, and reports to systemd.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"
)

const (
	lockFileName    = "node.lock"
	descriptorLimit = 1 << 20
)

// Process holds the settings that managers and agents share.
type Process struct {
	Name string
	// DataDirectory is absolute.
	DataDirectory string
	Version       string
	Logger        *slog.Logger
}

// GetCredentialsDirectory returns where a node keeps its credentials.
func GetCredentialsDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, "credentials")
}

// run calls serve with the data directory locked, and returns nil if ctx ended it.
func (p Process) run(ctx context.Context, serve func(onReady func()) error) error {
	lock, err := LockDirectory(p.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := raiseDescriptorLimit(); err != nil {
		return err
	}
	// A handler, unlike SIG_IGN, is not inherited by guests.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, unix.SIGHUP)
	defer signal.Stop(hangups)
	defer context.AfterFunc(ctx, func() { p.notifySystemd(systemd.SdNotifyStopping) })()

	p.Logger.Info("starting", "version", p.Version, "pid", os.Getpid(), "data_directory", p.DataDirectory)
	err = serve(func() {
		p.Logger.Info("ready")
		p.notifySystemd(systemd.SdNotifyReady)
	})
	if ctx.Err() != nil {
		p.Logger.Info("stopped", "cause", context.Cause(ctx), "error", err)
		return nil
	}
	return err
}

func (p Process) notifySystemd(state string) {
	if _, err := systemd.SdNotify(false, state); err != nil {
		p.Logger.Warn("cannot notify systemd", "state", state, "error", err)
	}
}

func raiseDescriptorLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("get descriptor limit: %w", err)
	}
	// Raising the hard limit needs CAP_SYS_RESOURCE.
	if limit.Max < descriptorLimit && unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}) == nil {
		return nil
	}
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit.Max, Max: limit.Max}); err != nil {
		return fmt.Errorf("raise descriptor limit to %d: %w", limit.Max, err)
	}
	return nil
}

// LockDirectory creates directory and makes this process its only user, until the file is closed
// or the process dies. It uses a POSIX record lock, which children do not inherit and whose
// holder the kernel names.
func LockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		file.Close()
		if pid, isLocked, _ := FindLockHolder(directory); isLocked {
			return nil, fmt.Errorf("data directory %s is in use by process %d", directory, pid)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	return file, nil
}

// FindLockHolder returns the other process that called LockDirectory. Its pid is 0 if it is in a
// PID namespace that the caller cannot see.
func FindLockHolder(directory string) (pid int, isLocked bool, err error) {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, os.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
		return 0, false, fmt.Errorf("test lock %s: %w", file.Name(), err)
	}
	return int(lock.Pid), lock.Type != unix.F_UNLCK, nil
}
