// Package daemon prepares a process to be a manager or an agent: it locks the data directory,
// finds or obtains credentials, and reports to systemd.
package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/nodepaths"
)

const descriptorLimit = 1 << 20

// Process holds the settings that managers and agents share.
type Process struct {
	Name string
	// DataDirectory is absolute.
	DataDirectory string
	// MetricsAddress, if set, serves Prometheus metrics.
	MetricsAddress string
	Version        string
	Logger         *slog.Logger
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
	if err := nodepaths.Register(p.DataDirectory); err != nil && os.Geteuid() == 0 {
		p.Logger.Info("other agents of this machine need --hide for the data directory", "error", err)
	}
	if err := raiseDescriptorLimit(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { p.notifySystemd(systemd.SdNotifyStopping) })()

	p.Logger.Info("starting", "version", p.Version, "pid", os.Getpid(), "data_directory", p.DataDirectory)
	err = serve(func() {
		p.Logger.Info("ready")
		if err := lockByte(lock, readyOffset); err != nil {
			p.Logger.Warn("cannot publish readiness", "path", lock.Name(), "error", err)
		}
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
