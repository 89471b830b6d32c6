package health

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// DefaultCheckInterval is the default of CommandCheck.Interval.
	DefaultCheckInterval = 10 * time.Second
	// A check fails if it runs for longer than minCheckTimeout and its interval.
	minCheckTimeout = time.Minute
	// outputTimeout bounds the wait for a background process that has inherited the output.
	outputTimeout  = time.Second
	maxOutputBytes = 1024
)

// CommandCheck runs the operator's health check.
type CommandCheck struct {
	// Command is for sh. Its environment has HostName in GANG_HOST.
	Command  string
	HostName string
	Interval time.Duration

	fault atomic.Pointer[gangpb.HostFault]
}

// GetFault returns nil unless the newest run has failed.
func (c *CommandCheck) GetFault() *gangpb.HostFault { return c.fault.Load() }

// Run repeats the check until ctx ends. All hosts run it at the same multiples of the interval, so that the
// leader sees a failure that they share on all of them at once.
func (c *CommandCheck) Run(ctx context.Context) {
	for c.Command != "" && ctx.Err() == nil {
		c.fault.Store(c.runOnce(ctx, max(c.Interval, minCheckTimeout)))
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(time.Now().Add(c.Interval).Truncate(c.Interval))):
		}
	}
}

func (c *CommandCheck) runOnce(ctx context.Context, timeout time.Duration) *gangpb.HostFault {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var output tailBuffer
	command := exec.CommandContext(ctx, "/bin/sh", "-c", c.Command)
	command.Dir, command.Env, command.Stdout, command.Stderr = "/", append(os.Environ(), "GANG_HOST="+c.HostName), &output, &output
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, outputTimeout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err := command.Run()
	if command.ProcessState != nil && command.ProcessState.Success() {
		return nil
	}
	reason := fmt.Sprintf("its health check failed (%v)", err)
	if ctx.Err() != nil {
		reason = fmt.Sprintf("its health check did not end within %v", timeout)
	}
	if text := strings.Join(strings.Fields(string(output)), " "); text != "" {
		reason += ": " + text
	}
	return &gangpb.HostFault{Kind: gangpb.FaultHealthCheck, Reason: reason}
}

// tailBuffer keeps the last maxOutputBytes that are written to it.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(len(*b)-maxOutputBytes, 0):]
	return len(data), nil
}
