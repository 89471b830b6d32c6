package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// privateMountsVariable holds the PID of the process that has entered its own mount namespace.
const privateMountsVariable = "GANG_PRIVATE_MOUNTS_PID"

// EnterPrivateMountNamespace moves the process into a mount namespace of its own, so that its
// mounts vanish when it dies. Mounts that the host makes later still appear in it.
//
// A thread can move only itself, so the first call executes the program again with the same PID,
// arguments and inheritable descriptors. The same call in the new program returns nil.
func EnterPrivateMountNamespace() error {
	pid := strconv.Itoa(os.Getpid())
	if os.Getenv(privateMountsVariable) == pid {
		return os.Unsetenv(privateMountsVariable)
	}
	if err := os.Setenv(privateMountsVariable, pid); err != nil {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // After a failure, the thread exits with its namespace.
		result <- executeInMountNamespace()
	}()
	err := <-result
	os.Unsetenv(privateMountsVariable)
	return err
}

func executeInMountNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create mount namespace (needs root): %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop mount propagation to the host: %w", err)
	}
	// The real path keeps the process name, which would otherwise become "exe".
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %s again: %w", executable, unix.Exec(executable, os.Args, os.Environ()))
}
