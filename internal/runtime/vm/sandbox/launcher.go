package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// launcherName is argument 0 of the launcher, a short-lived process that creates the init as a child
// of its own parent. Go creates a user namespace only with a full fork, which for an agent copies the
// page tables and makes all its memory copy-on-write. The launcher is small, and is started with vfork.
const launcherName = "gang-sandbox-launcher"

// launchInit starts an init whose control socket is control. The caller must wait for the process.
func launchInit(uid, gid uint32, groups []uint32, ownDirectory string, control *os.File) (*os.Process, error) {
	launcher := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{launcherName, fmt.Sprint(uid), fmt.Sprint(gid), ownDirectory}, Env: initEnvironment,
		Stderr: os.Stderr, ExtraFiles: []*os.File{control},
		// A signal to the caller's process group must not end it between the fork and its output.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if len(groups) > 0 {
		// The init inherits them. They stay unmapped, so no file that a checkpoint saves can belong to one.
		launcher.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid()), Groups: groups}
	}
	output, err := launcher.Output()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w", launcherName, err)
	}
	pid, err := strconv.Atoi(string(output))
	if err != nil {
		return nil, errors.New(strings.TrimSpace(string(output)))
	}
	return os.FindProcess(pid) // The PID stays valid, because only this process can reap it.
}

// runLauncher prints the init's PID, or else an error message.
func runLauncher(uidText, gidText, ownDirectory string) {
	if pid, err := forkInit(uidText, gidText, ownDirectory); err != nil {
		fmt.Print(err)
	} else {
		fmt.Print(pid)
	}
}

func forkInit(uidText, gidText, ownDirectory string) (pid int, err error) {
	uid, uidError := strconv.ParseUint(uidText, 10, 32)
	gid, gidError := strconv.ParseUint(gidText, 10, 32)
	if err := errors.Join(uidError, gidError, detachSiblingMounts(ownDirectory)); err != nil {
		return 0, err
	}
	identity, err := selectIdentity(uint32(uid), uint32(gid))
	if err != nil {
		return 0, err
	}
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer null.Close()
	attributes := &syscall.SysProcAttr{Cloneflags: namespaceFlags | unix.CLONE_PARENT, Setsid: true, AmbientCaps: initCapabilities}
	identity.configureMappings(attributes)
	return syscall.ForkExec("/proc/self/exe", []string{initName}, &syscall.ProcAttr{
		Env: initEnvironment, Files: []uintptr{null.Fd(), null.Fd(), os.Stderr.Fd(), controlDescriptor}, Sys: attributes,
	})
}
