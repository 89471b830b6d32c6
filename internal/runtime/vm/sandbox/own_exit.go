package sandbox

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// RaiseSignal ends this process by signal, without a core file and without the Go runtime's handler. It returns only after a failure.
func RaiseSignal(signal syscall.Signal) error {
	runtime.LockOSThread()
	if signal != unix.SIGKILL {
		if err := errors.Join(setSignalAction(signal, &signalAction{}), unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)); err != nil {
			return err
		}
	}
	return errors.Join(unix.Tgkill(os.Getpid(), unix.Gettid(), signal), fmt.Errorf("signal %d did not end the process", signal))
}
