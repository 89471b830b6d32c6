package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/config"
)

// stopTimeout is the time from SIGTERM to SIGKILL.
const stopTimeout = 10 * time.Second

// confineProcess keeps this process, and the children that set no affinity, on cpus.
func confineProcess(cpus []int) error {
	output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", config.CPUList(cpus).String(), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("move the benchmark to CPUs %v: %w: %s", cpus, err, output)
	}
	return nil
}

// newCommand returns a command that runs on cpus, and gets SIGTERM when ctx ends.
func newCommand(ctx context.Context, cpus []int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", config.CPUList(cpus).String()}, arguments...)...)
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

// stop sends signal, and returns when the process has exited. It accepts one that never started.
func (d daemon) stop(signal syscall.Signal) {
	if d.command == nil || d.command.Process == nil || d.command.Process.Signal(signal) != nil {
		return
	}
	timer := time.AfterFunc(stopTimeout, func() { _ = d.command.Process.Kill() })
	defer timer.Stop()
	_ = d.command.Wait() // The exit status only reflects the signal.
}
