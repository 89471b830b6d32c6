package memory

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// CheckForcedAccess returns an error if a tracer cannot write the read-only pages of its tracee
// through /proc/PID/mem, which every restore does.
func CheckForcedAccess() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The tracee stops before its first instruction.
	command := exec.Command("/bin/sh")
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start a traced process: %w", err)
	}
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
	}()
	pid := command.Process.Pid
	var registers unix.PtraceRegs
	if _, err := unix.Wait4(pid, nil, 0, nil); err != nil {
		return fmt.Errorf("wait for a traced process: %w", err)
	}
	if err := unix.PtraceGetRegs(pid, &registers); err != nil {
		return fmt.Errorf("get the registers of a traced process: %w", err)
	}
	space, err := openAddressSpace(pid, os.O_RDWR)
	if err != nil {
		return err
	}
	defer space.close()
	if _, err = space.memory.WriteAt([]byte{0}, int64(registers.PC())); errors.Is(err, unix.EIO) {
		return fmt.Errorf("a restore cannot write read-only pages; boot with proc_mem.force_override=ptrace or always: %w", err)
	}
	return err
}
