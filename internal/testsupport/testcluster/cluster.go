// Package testcluster drives a local cluster through the gang command, as a user would.
//
// Functions return errors, so that benchmarks and the demo can use them. New and the Must
// functions wrap them for tests. A Cluster is safe for concurrent use.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	mainPackage  = "github.com/gang-cluster/gang/cmd/gang"
	pollInterval = 50 * time.Millisecond
	downTimeout  = 2 * time.Minute
	// maxQuotedLineCount bounds the command output that an error quotes.
	maxQuotedLineCount = 30
)

// Options describe a cluster. A zero value selects the default of `gang up`.
type Options struct {
	// Binary is the gang executable. New builds it if it is empty; Up requires it.
	Binary string
	// Directory is the data directory. New uses a temporary one if it is empty; Up requires it.
	Directory string

	HostCount, ManagerCount        int
	HostCPUCount, ReservedCPUCount int
	// ReservedMemory is a size, such as "2GiB".
	ReservedMemory string
	// FailureTimeout is the managers'. If it is 0 and New selects the binary, it is one that load cannot reach.
	FailureTimeout time.Duration
	// EvictionTimeout is the managers'. If it is 0 and New selects the binary, jobs restart at the failure timeout.
	EvictionTimeout time.Duration
	// CPUs, if set, confines all commands and nodes to these CPUs of the machine.
	CPUs config.CPUList
	// ExtraArguments are appended to `gang up`.
	ExtraArguments []string
	// Environment has further NAME=VALUE entries for all commands and nodes.
	Environment []string
}

func (o Options) listUpArguments() []string {
	arguments := []string{"up", "--data-dir", o.Directory}
	for flag, count := range map[string]int{
		"--hosts": o.HostCount, "--managers": o.ManagerCount, "--host-cpus": o.HostCPUCount, "--reserved-cpus": o.ReservedCPUCount,
	} {
		if count > 0 {
			arguments = append(arguments, flag, strconv.Itoa(count))
		}
	}
	if o.ReservedMemory != "" {
		arguments = append(arguments, "--reserved-memory", o.ReservedMemory)
	}
	if o.FailureTimeout != 0 {
		arguments = append(arguments, "--failure-timeout", o.FailureTimeout.String())
	}
	if o.EvictionTimeout != 0 {
		arguments = append(arguments, "--eviction-timeout", o.EvictionTimeout.String())
	}
	return append(arguments, o.ExtraArguments...)
}

// Cluster is a local cluster. Its nodes are named manager-0, manager-1, ... and host-0, host-1, ...
type Cluster struct {
	Options
	// forbidsHostFailures holds from New until the first signal to a node, or Down.
	forbidsHostFailures atomic.Bool
}

// BuildBinary builds gang into directory and returns its path. The working directory must be
// inside the module.
func BuildBinary(ctx context.Context, directory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(directory, "gang"))
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-o", path, mainPackage)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	return path, nil
}

// Up starts a cluster and returns when it is ready. The caller must call Down.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	if options.Binary == "" || options.Directory == "" {
		return nil, fmt.Errorf("start cluster: Binary is %q and Directory is %q, expected both", options.Binary, options.Directory)
	}
	var binaryErr, directoryErr error
	options.Binary, binaryErr = filepath.Abs(options.Binary)
	options.Directory, directoryErr = filepath.Abs(options.Directory)
	if err := errors.Join(binaryErr, directoryErr); err != nil {
		return nil, err
	}
	c := &Cluster{Options: options}
	if err := c.Revive(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// Revive runs `gang up`, which starts every node that does not run. It fails if a host is paused.
func (c *Cluster) Revive(ctx context.Context) error {
	_, err := c.Run(ctx, c.listUpArguments()...)
	return err
}

// Down runs `gang down`. It takes no context, because it must also run after a cancellation.
func (c *Cluster) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), downTimeout)
	defer cancel()
	var failureErr error
	if c.forbidsHostFailures.Swap(false) {
		events, err := c.ListEvents(ctx, "")
		if failures := FilterEvents(events, gangpb.EventHostFailed); err != nil || len(failures) > 0 {
			failureErr = errors.Join(err, fmt.Errorf("host failures without an injected fault are %+v, expected none", failures))
		}
	}
	_, err := c.Run(ctx, "down", "--data-dir", c.Directory)
	return errors.Join(failureErr, err)
}

// GetConfigPath returns the value for GANG_CONFIG.
func (c *Cluster) GetConfigPath() string {
	return filepath.Join(c.Directory, config.ClientFileName)
}

// GetNodePID returns the process ID of a manager or an agent, or 0 if it does not run.
func (c *Cluster) GetNodePID(node string) (int, error) {
	pid, _, err := daemon.FindLockHolder(filepath.Join(c.Directory, node))
	return pid, err
}

// SignalNode sends signal to a manager or an agent, but not to the agent's VMs.
func (c *Cluster) SignalNode(node string, signal syscall.Signal) error {
	c.forbidsHostFailures.Store(false)
	pid, err := c.GetNodePID(node)
	if err == nil && pid <= 0 {
		err = os.ErrProcessDone
	}
	if err == nil {
		err = syscall.Kill(pid, signal)
	}
	if err != nil {
		return fmt.Errorf("send signal %d to %s: %w", signal, node, err)
	}
	return nil
}

// KillNode kills a manager, or an agent and thereby its VMs, and returns when it has exited.
func (c *Cluster) KillNode(ctx context.Context, node string) error {
	return c.endNode(ctx, node, syscall.SIGKILL)
}

func (c *Cluster) endNode(ctx context.Context, node string, signal syscall.Signal) error {
	if err := c.SignalNode(node, signal); err != nil {
		return err
	}
	return WaitUntil(ctx, node+" has exited", func() (bool, error) {
		pid, err := c.GetNodePID(node)
		return pid == 0, err
	})
}

// SaveLogs copies each node's log to directory/NODE.log.
func (c *Cluster) SaveLogs(directory string) error {
	err := os.MkdirAll(directory, 0o755)
	for _, path := range c.listLogPaths() {
		contents, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(directory, getLogNode(path)+".log"), contents, 0o644))
	}
	return err
}

// WaitUntil polls check until it returns true or an error, or ctx or the timeout of a test's wait ends. condition
// completes the phrase "wait until" in the error.
func WaitUntil(ctx context.Context, condition string, check func() (bool, error)) error {
	ctx, cancel := limitWait(ctx)
	defer cancel()
	if err := retry.Poll(ctx, pollInterval, check); err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, ErrWaitTimeout) {
			err = cause
		}
		return fmt.Errorf("wait until %s: %w", condition, err)
	}
	return nil
}

func getLastLines(text string, maxLineCount int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(0, len(lines)-maxLineCount):], "\n")
}
