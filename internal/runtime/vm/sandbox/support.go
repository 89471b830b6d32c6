package sandbox

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const probeTimeout = 30 * time.Second

// requiredFiles are the files that show whether a kernel option is enabled.
var requiredFiles = []struct{ path, option string }{
	{"/proc/self/ns/user", "CONFIG_USER_NS"},
	{"/proc/self/ns/pid", "CONFIG_PID_NS"},
	{"/proc/self/ns/net", "CONFIG_NET_NS"},
	{"/proc/self/ns/ipc", "CONFIG_IPC_NS"},
	{"/proc/self/ns/uts", "CONFIG_UTS_NS"},
	{"/proc/self/ns/time", "CONFIG_TIME_NS"},
	{"/proc/sys/kernel/ns_last_pid", "CONFIG_CHECKPOINT_RESTORE"},
	{"/proc/sys/kernel/seccomp/actions_avail", "CONFIG_SECCOMP_FILTER"},
}

// blockingSysctls are the settings that prevent sandboxes.
var blockingSysctls = []struct {
	name, value, effect string
	exemptsRoot         bool
}{
	{"user.max_user_namespaces", "0", "forbids user namespaces", false},
	{"user.max_net_namespaces", "0", "forbids network namespaces", false},
	{"kernel.yama.ptrace_scope", "3", "forbids ptrace, which checkpoints need", false},
	{"kernel.unprivileged_userns_clone", "0", "reserves user namespaces for root", true},
	{"kernel.apparmor_restrict_unprivileged_userns", "1", "reserves user namespaces for root", true},
}

// CheckSupport returns one error for each thing that the system lacks to run and restore
// sandboxes for the calling user. If the configuration shows none, it starts a sandbox to be sure.
func CheckSupport() []error {
	var problems []error
	for _, file := range requiredFiles {
		if _, err := os.Stat(file.path); err != nil {
			problems = append(problems, fmt.Errorf("the kernel lacks %s: %w", file.option, err))
		}
	}
	for _, sysctl := range blockingSysctls {
		value, _ := os.ReadFile("/proc/sys/" + strings.ReplaceAll(sysctl.name, ".", "/")) // Most kernels lack some.
		if strings.TrimSpace(string(value)) == sysctl.value && (!sysctl.exemptsRoot || os.Geteuid() != 0) {
			problems = append(problems, fmt.Errorf("sysctl %s=%s %s", sysctl.name, sysctl.value, sysctl.effect))
		}
	}
	if len(problems) == 0 {
		if err := probeSandbox(); err != nil {
			problems = append(problems, err)
		}
	}
	return problems
}

func probeSandbox() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	sandbox, err := Start(ctx, Config{
		Hostname: "probe", Address: netip.AddrFrom4([4]byte{10, 0, 0, 1}),
		UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), NotifySyscalls: []int{unix.SYS_CONNECT},
	})
	if err != nil {
		return err
	}
	defer sandbox.Kill()
	defer sandbox.GetListener().Close()
	_, err = sandbox.StartRestorer(ctx, RestorerConfig{GuestPID: MainPID, Executable: "/bin/sh", Monotonic: time.Hour, Boottime: time.Hour})
	return err
}
