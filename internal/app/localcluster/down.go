package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/agent"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/host/zone"
)

const (
	// A node that has not exited this long after its signal gets SIGKILL, which loses nothing saved.
	// A leader that has lost its quorum cannot resign, and a manager leaves nothing to clean up.
	agentTerminateTimeout   = 3 * time.Second
	managerTerminateTimeout = 500 * time.Millisecond
	killTimeout             = 30 * time.Second
)

// ErrNoCluster means that a directory is not the data directory of a local cluster.
var ErrNoCluster = errors.New("no local cluster")

// Down stops all nodes and removes what killed agents left. The data stays, so Up resumes the jobs.
func Down(ctx context.Context, directory string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	var layout *Layout
	lock, err := lockCluster(ctx, directory)
	if err == nil {
		defer lock.Close()
		layout, err = readLayout(directory)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w in %s", ErrNoCluster, directory)
	}
	if err != nil {
		return err
	}
	return cluster{directory, layout}.stopNodes(func(node) bool { return true })
}

// stopNodes stops the managers before the hosts, so that no host failure is recorded.
func (c cluster) stopNodes(isSelected func(node) bool) error {
	stopAll := func(nodes []node, stop func(node) error) error {
		var group errgroup.Group
		for _, node := range nodes {
			if isSelected(node) {
				group.Go(func() error { return stop(node) })
			}
		}
		return group.Wait()
	}
	return errors.Join(
		stopAll(c.listManagers(), stopManager),
		stopAll(c.listHosts(), stopHost),
		stopAll([]node{c.getNamespaceNode()}, func(n node) error { return n.stop(unix.SIGTERM, agentTerminateTimeout) }),
	)
}

func stopManager(manager node) error {
	return manager.stop(unix.SIGTERM, managerTerminateTimeout)
}

func stopHost(host node) error {
	// After SIGTERM, the agent would wait for a leader to save its jobs.
	if err := host.stop(unix.SIGINT, agentTerminateTimeout); err != nil {
		return err
	}
	if err := zone.RemoveLeftovers(agent.GetZoneDirectory(host.directory)); err != nil {
		return fmt.Errorf("clean up after %s: %w", host.name, err)
	}
	return nil
}

// stop returns when the node's process has exited.
func (n node) stop(signal unix.Signal, terminateTimeout time.Duration) error {
	// If a killed node that this cannot release still has its lock, the wait below reports it.
	_ = daemon.ReleaseKilledNode(n.directory)
	pidfd, err := n.openProcess()
	if err != nil || pidfd < 0 {
		return err
	}
	defer unix.Close(pidfd)
	// SIGCONT lets a stopped process act on the signal.
	exited, err := signalAndWait(pidfd, terminateTimeout, signal, unix.SIGCONT)
	if err == nil && !exited {
		exited, err = signalAndWait(pidfd, time.Second, unix.SIGKILL)
	}
	if err == nil && !exited {
		_ = daemon.ReleaseKilledNode(n.directory)
		exited, err = signalAndWait(pidfd, killTimeout)
	}
	if err == nil && !exited {
		err = fmt.Errorf("it still runs %v after SIGKILL", killTimeout)
	}
	if err != nil {
		return fmt.Errorf("stop %s: %w", n.name, err)
	}
	return nil
}

// openProcess returns a pidfd of the node's process, or -1 if it does not run.
func (n node) openProcess() (int, error) {
	pid, isLocked, err := daemon.FindLockHolder(n.directory)
	if err != nil || !isLocked {
		return -1, err
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	// If the lock has the same holder afterwards, the process ID was not reused in between.
	if current, isLocked, _ := daemon.FindLockHolder(n.directory); !isLocked || current != pid {
		if err == nil {
			unix.Close(pidfd)
		}
		return -1, nil
	}
	if err != nil {
		return -1, fmt.Errorf("open process %d of %s: %w", pid, n.name, err)
	}
	return pidfd, nil
}

func signalAndWait(pidfd int, timeout time.Duration, signals ...unix.Signal) (exited bool, err error) {
	for _, signal := range signals {
		if err := unix.PidfdSendSignal(pidfd, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
			return false, fmt.Errorf("send %v: %w", signal, err)
		}
	}
	for deadline := time.Now().Add(timeout); ; {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, max(0, int(time.Until(deadline).Milliseconds())))
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0, err
		}
	}
}
