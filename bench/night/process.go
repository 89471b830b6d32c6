package main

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

// runCommands runs each line, whose words are separated by spaces.
func runCommands(lines ...string) error {
	for _, line := range lines {
		words := strings.Fields(line)
		if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", line, err, output)
		}
	}
	return nil
}

// newChildCommand returns a command that gets SIGTERM when ctx or this process ends.
func newChildCommand(ctx context.Context, words ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = stopTimeout
	return command
}

// daemon is a child process that runs until it is stopped.
type daemon struct {
	command *exec.Cmd
}

// startDaemon appends the command's output to logPath.
func startDaemon(command *exec.Cmd, logPath string) (daemon, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return daemon{}, err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	return daemon{command}, command.Start()
}

// stop sends signal, and returns when the process has exited. It accepts one that does not run.
func (d daemon) stop(signal syscall.Signal) {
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
