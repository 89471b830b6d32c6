package sandbox

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestProgramsFindTheUsualFiles(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) {
		expectOutput(t, config, `
			echo $$ $(id -u) >/dev/stdout; getent hosts "$(uname -n)"
			whoami >/dev/null; id -gn >/dev/null; head -c 1 /dev/urandom /proc/cpuinfo /sys/devices/system/cpu/online >/dev/null
			cat /sys/class/net/eth0/operstate; ls /sys/bus/pci; touch /tmp/a /dev/shm/a; ls /tmp`,
			fmt.Sprintf("%d %d 198.18.0.8 rank-7 up a", MainPID, config.UID))
		expectOutput(t, config, `head -c 2000000 /dev/zero 2>/dev/null >/tmp/a || echo full`, "full")
		config.Address = netip.Addr{}
		expectOutput(t, config, `ls /sys/class/net; getent hosts rank-7`, "lo 127.0.1.1 rank-7")
	})
}

// The scripts only ask for permissions and mount flags, so that a defect cannot change the host.
func TestHostStateIsNotWritable(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) {
		expectOutput(t, config, `find / /usr /etc /opt /sys /sys/kernel /sys/power /proc/sys/kernel /proc/sys/vm /proc/irq /proc/sysrq-trigger \
			-maxdepth 1 ! -type l -writable 2>/dev/null | sort; [ ! -w /dev ]`, "/tmp")
		expectOutput(t, config, `ls /dev`, "fd full null random shm stderr stdin stdout tty urandom zero")
		expectOutput(t, config, `grep ' /dev/null ' /proc/mounts | grep -c ' ro,'`, "1")
		expectOutput(t, config, `grep -E '^(Cap(Inh|Prm|Eff|Bnd|Amb)|Sig(Blk|Ign))' /proc/$$/status | grep -c '0000000000000000$'`, "7")
	})
}

func TestGuestCannotAffectInit(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) {
		expectOutput(t, config, `
			for thread in 1 2 3 4 5 6; do for signal in $(seq 64); do kill -$signal $thread 2>/dev/null || :; done; done
			for path in /proc/1 /proc/1/mem /proc/1/fd/3; do [ ! -e $path ]; done; sleep 0.1; echo alive`, "alive")
	})
}

func TestMountsNestInAnyOrder(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) {
		for _, layout := range []struct{ job, library, model string }{
			{"/tmp/x/run", "/tmp/x/lib", "/tmp/x/model"},
			{"/tmp", "/tmp/x/lib", "/tmp/x/model"},
			{"/root/run", "/.gang/lib", "/.gang/model"},
			{"/home/u/run", "/home/u", "/home/u/deep/er/model"},
			{"/opt/missing/run", "/lib/missing", "/etc/missing"},
		} {
			job, library := createFiles(t, "input"), createFiles(t, "library", "sub/file")
			check(t, os.Symlink("sub/file", library+"/link"))
			config.WorkingDirectory = layout.job
			config.Mounts = []Mount{
				{Source: createFiles(t, "model") + "/model", Target: layout.model},
				{Source: job, Target: layout.job, Writable: true},
				{Source: library, Target: layout.library},
			}
			expectOutput(t, config, fmt.Sprintf(`pwd; cat input %[1]s/library %[1]s/link %[2]s; touch output
				find %[1]s %[1]s/sub %[1]s/library %[2]s -maxdepth 0 -writable`, layout.library, layout.model),
				layout.job+" input library sub/file model")
			_, err := os.Stat(job + "/output")
			check(t, err)
		}
	})
}

func TestHiddenPathsAreUnreadable(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) {
		host := createFiles(t, "public", "key", "data/store/block", "data/jobs/1/input")
		config.HiddenPaths = []string{host + "/data", host + "/key", host + "/missing", "/usr/share"}
		config.Mounts = []Mount{{Source: host, Target: "/host"}, {Source: host + "/data/jobs/1", Target: "/job"}}
		expectOutput(t, config, `cat /host/public /host/key /job/input; ls -A /host/data; ls -A /usr/share`, "public data/jobs/1/input")

		check(t, os.Symlink("data/store", host+"/link"))
		config.Mounts = []Mount{{Source: host + "/link", Target: "/link"}}
		if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "inside the hidden path") {
			t.Errorf("Start with a symlink into a hidden path returned %v, expected a refusal", err)
		}
	})
}

func TestJobDirectoryMayBeServedByTheCaller(t *testing.T) {
	runForEachIdentity(t, func(t *testing.T, config Config) {
		mountPoint, root := t.TempDir(), &fs.Inode{}
		server, err := fs.Mount(mountPoint, root, &fs.Options{
			MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true},
			OnAdd: func(ctx context.Context) {
				script := &fs.MemRegularFile{Data: []byte("#!/bin/sh\necho served\n"), Attr: fuse.Attr{Mode: 0o755}}
				root.AddChild("model", root.NewPersistentInode(ctx, script, fs.StableAttr{}), false)
			},
		})
		if err != nil {
			t.Skipf("mount FUSE: %v", err)
		}
		t.Cleanup(func() { check(t, server.Unmount()) })
		config.WorkingDirectory, config.Mounts = "/root/run", []Mount{{Source: mountPoint, Target: "/root/run", Writable: true}}
		if output := runCommand(t, config, "./model"); output != "served" {
			t.Errorf("program printed %q, expected %q", output, "served")
		}
	})
}

func connectToSocket() error {
	_, err := net.Dial("unix", os.Args[3])
	fmt.Println(err == nil)
	return nil
}

func TestHostSocketIsUnreachableThroughReadOnlyMount(t *testing.T) {
	host := createFiles(t)
	listener, err := net.Listen("unix", host+"/s")
	check(t, err)
	defer listener.Close()
	check(t, os.Chmod(host+"/s", 0o777))
	hostSockets.readTime = time.Time{}
	config := newConfig(unprivilegedID)
	config.Mounts = []Mount{{Source: host, Target: "/host"}}
	if isConnected := runHelper(t, config, "connect", "/host/s"); isConnected != "false" {
		t.Errorf("helper printed %q, expected that it cannot connect", isConnected)
	}
}

func FuzzParseSocketPaths(f *testing.F) {
	const table = "Num RefCount Inode Path\n0: 2 7 /run/a b\n0: 2 8 @x /y\n0: 2 9\n0: 2 10 /run/a b\n"
	if actual, expected := parseSocketPaths(table), []string{"/run/a b"}; !slices.Equal(actual, expected) {
		f.Errorf("paths are %q, expected %q", actual, expected)
	}
	f.Add(table)
	f.Fuzz(func(t *testing.T, table string) {
		for _, path := range parseSocketPaths(table) {
			if path[0] != '/' || !strings.Contains(table, path) {
				t.Errorf("path %q is not an absolute path of the table", path)
			}
		}
	})
}

func TestMountedPathHasOnlyTheGuestsAccess(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	host := createFiles(t, "private/public/file", "hidden/file", "open/file")
	check(t, os.Chmod(host+"/..", 0o755))
	check(t, os.Chmod(host+"/private", 0o700))
	config := newConfig(unprivilegedID)
	config.HiddenPaths = []string{host + "/hidden"}
	for _, name := range []string{"/private/public", "/hidden"} {
		config.MountedPaths = []string{host + name}
		if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("Start with a mount of %s returned %v, expected a refusal", name, err)
		}
	}
	config.MountedPaths = []string{host + "/open"}
	expectOutput(t, config, "cat "+host+"/open/file", "open/file")
}
