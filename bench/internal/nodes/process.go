package nodes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	// stopTimeout is the time from SIGTERM to SIGKILL.
	stopTimeout    = 20 * time.Second
	startupTimeout = 3 * time.Minute
	pollInterval   = 100 * time.Millisecond
)

// RunCommands runs each line, whose words are separated by spaces.
func RunCommands(lines ...string) error {
	for _, line := range lines {
		words := strings.Fields(line)
		if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", line, err, output)
		}
	}
	return nil
}

// NewChildCommand returns a command that gets SIGTERM when ctx or this process ends.
func NewChildCommand(ctx context.Context, words ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = stopTimeout
	return command
}

// Daemon is a child process that runs until it is stopped.
type Daemon struct {
	command *exec.Cmd
}

// StartDaemon appends the command's output to logPath.
func StartDaemon(command *exec.Cmd, logPath string) (Daemon, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return Daemon{}, err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	return Daemon{command}, command.Start()
}

// Stop sends signal, and returns when the process has exited. It accepts one that does not run.
func (d Daemon) Stop(signal syscall.Signal) {
	if d.command == nil || d.command.Process == nil || d.command.Process.Signal(signal) != nil {
		return
	}
	timer := time.AfterFunc(stopTimeout, func() { _ = d.command.Process.Kill() })
	defer timer.Stop()
	_ = d.command.Wait() // The exit status only reflects the signal.
}

func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if !harness.SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return errors.Join(err, ctx.Err())
		}
	}
}
