package fusedev

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// exitWatcherName is argument 0 of the process of StartExitWatcher.
	exitWatcherName   = "gang-exit-watcher"
	exitCheckInterval = time.Second
)

// init turns the process into an exit watcher, if it was started as one, and then never returns.
func init() {
	if len(os.Args) != 3 || os.Args[0] != exitWatcherName {
		return
	}
	serverPID, _ := strconv.Atoi(os.Args[1])
	// The standard input ends when the server has closed its descriptors, and so its connections.
	for stdin := []unix.PollFd{{Fd: 0, Events: unix.POLLIN}}; ; {
		if count, _ := unix.Poll(stdin, int(exitCheckInterval.Milliseconds())); count > 0 {
			unix.Exit(0)
		}
		if _, err := AbortMountsOfExitingServer(serverPID, os.Args[2]); err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", exitWatcherName, err)
		}
	}
}

// StartExitWatcher starts a process that calls AbortMountsOfExitingServer for the caller, so that a kill or a crash always ends
// the caller. The process lives until stop is called or the caller has ended.
func StartExitWatcher(directory string) (stop func(), err error) {
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{exitWatcherName, strconv.Itoa(os.Getpid()), directory}, Env: []string{"GOMAXPROCS=1"}, Dir: "/", Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Setsid: true}, // A signal to the caller's process group must not end it.
	}
	if _, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", exitWatcherName, err)
	}
	return func() {
		_ = command.Process.Kill() // It may have been killed already.
		_ = command.Wait()
	}, nil
}
