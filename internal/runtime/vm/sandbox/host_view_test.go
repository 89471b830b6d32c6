package sandbox

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// hostDirectoryVariable tells a test that it runs in its own mount namespace, and names a directory there.
const hostDirectoryVariable = "SANDBOX_TEST_HOST_DIRECTORY"

// runWithHostDirectory runs test in a copy of the process, with an empty directory outside the temporary
// directories. That is a shared mount of a private mount namespace.
func runWithHostDirectory(t *testing.T, test func(host string)) {
	if host := os.Getenv(hostDirectoryVariable); host != "" {
		test(host)
		return
	}
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	command := exec.Command("unshare", "--mount", "sh", "-ec", `mount -t tmpfs tmpfs /mnt; mount --make-shared /mnt; exec "$@"`,
		"sh", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), hostDirectoryVariable+"=/mnt")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	} else if strings.Contains(string(output), "--- SKIP") {
		t.Skipf("%s", output)
	}
}

func runOnHost(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("script %q: %v: %s", script, err, output)
	}
}

func requireLandlock(t *testing.T, version int) {
	if actual := getLandlockVersion(); actual < version {
		t.Skipf("the kernel has version %d of Landlock, and the test needs %d", actual, version)
	}
}

// shell is a guest that executes one line at a time.
type shell struct {
	*Sandbox
	t      *testing.T
	input  *os.File
	output *bufio.Reader
}

func startShell(t *testing.T, config Config) shell {
	inputReader, inputWriter, err := os.Pipe()
	check(t, err)
	outputReader, outputWriter, err := os.Pipe()
	check(t, err)
	defer closeFiles([]*os.File{inputReader, outputWriter})
	t.Cleanup(func() { closeFiles([]*os.File{inputWriter, outputReader}) })
	sandbox := startSandbox(t, config)
	_, err = sandbox.Run(t.Context(), Command{
		Path: "sh", Environment: []string{"PATH=/usr/bin:/bin", "HOME=" + config.HomeDirectory}, Files: []*os.File{inputReader, outputWriter, outputWriter},
	})
	check(t, err)
	return shell{sandbox, t, inputWriter, bufio.NewReader(outputReader)}
}

// execute returns the output of script, with single spaces between its words.
func (s shell) execute(script string) string {
	_, err := fmt.Fprintf(s.input, "set -f; echo $(set +f; exec 2>&1; %s)\n", script)
	check(s.t, err)
	line, err := s.output.ReadString('\n')
	check(s.t, err)
	return strings.TrimSpace(line)
}

func (s shell) expectOutput(script, expected string) {
	s.t.Helper()
	if actual := s.execute(script); actual != expected {
		s.t.Errorf("script %q printed %q, expected %q", script, actual, expected)
	}
}

func (s shell) waitForOutput(script, expected string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); s.execute(script) != expected && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	s.expectOutput(script, expected)
}

// formatError returns a script that prints only the cause with which command fails.
func formatError(command string) string { return fmt.Sprintf("(%s) 2>&1 | sed 's/.*: //'", command) }

func TestHostFilesAreLiveAndReadOnly(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, `mkdir -m 777 data run; mkdir -m 700 private; echo old >data/a; echo secret >private/a; echo group >data/g
			chmod 666 data/a; chmod 640 data/g; chgrp 777 data/g; mknod -m 666 data/zero c 1 5; ln -s data link`)
		config := newConfig(unprivilegedID)
		config.SupplementaryGIDs, config.Mounts = []uint32{777}, []Mount{{Source: createFiles(t), Target: host + "/run", Writable: true}}
		guest := startShell(t, config)
		guest.expectOutput("cd /mnt/run; cat ../link/a ../data/g", "old group")
		runOnHost(t, host, "echo new >data/b; mv data/b data/a; echo arrived >c")
		guest.expectOutput("cat /mnt/data/a /mnt/c", "new arrived")
		guest.expectOutput(formatError("touch /mnt/data/new"), "Read-only file system")
		guest.expectOutput(formatError("cat /mnt/private/a"), "Permission denied")
		guest.expectOutput(formatError("head -c 1 /mnt/data/zero"), "Permission denied")
	})
}

func TestLaterMountIsVisibleAndReadOnly(t *testing.T) {
	requireLandlock(t, minLandlockVersion)
	runWithHostDirectory(t, func(host string) {
		guest := startShell(t, newConfig(unprivilegedID))
		runOnHost(t, host, "mkdir later; mount -t tmpfs tmpfs later; echo mounted >later/a")
		guest.expectOutput("touch /mnt/later/b 2>/dev/null; ls /mnt/later; cat /mnt/later/a", "a mounted")
		guest.waitForOutput(formatError("touch /mnt/later/b"), "Read-only file system")
	})
}

func TestHostPipesAreNotWritable(t *testing.T) {
	requireLandlock(t, minLandlockVersion)
	runWithHostDirectory(t, func(host string) {
		config, temporary := newConfig(0), createFiles(t)
		runOnHost(t, host, "mkdir -p home/data; mkfifo home/pipe home/data/pipe "+temporary+"/pipe")
		config.HomeDirectory, config.NamedPaths = host+"/home", []string{temporary}
		// The second sandbox gets the first one's list, in which one pipe has become a file.
		config.ViewKey = t.Name()
		runOnHost(t, host, "mkfifo home/data/replaced")
		first := startShell(t, config)
		runOnHost(t, host, "rm home/data/replaced; echo data >home/data/replaced")
		second := startShell(t, config)
		second.expectOutput("cat "+host+"/home/data/replaced", "data")
		runOnHost(t, host, "mkfifo later")
		for _, path := range []string{host + "/later", host + "/home/pipe", host + "/home/data/pipe", temporary + "/pipe"} {
			pipe, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK, 0)
			check(t, err)
			first.execute("echo message 1<>" + path)
			second.execute("echo message 1<>" + path)
			if count, _ := unix.Read(pipe, make([]byte, 1)); count > 0 {
				t.Errorf("the guest wrote to the host's pipe %s", path)
			}
			unix.Close(pipe)
		}
	})
}

func TestLaterSocketOfAServiceIsUnreachable(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, "mount -t tmpfs tmpfs /run; mkdir /run/tools; echo named >/run/tools/a")
		config := newConfig(0)
		config.NamedPaths = []string{"/run/tools"}
		expectLaterSocketIsUnreachable(t, config, "/run/socket").expectOutput("cat /run/tools/a", "named")
	})
}

func expectLaterSocketIsUnreachable(t *testing.T, config Config, path string) shell {
	executable, err := os.Executable()
	check(t, err)
	config.Mounts = []Mount{{Source: executable, Target: "/helper"}}
	guest := startShell(t, config)
	listener, err := net.Listen("unix", path)
	check(t, err)
	defer listener.Close()
	guest.expectOutput("/helper "+helperArgument+" connect "+path, "false")
	return guest
}

func TestLaterHostSocketIsUnreachable(t *testing.T) {
	requireLandlock(t, unixSocketLandlockVersion)
	runWithHostDirectory(t, func(host string) { expectLaterSocketIsUnreachable(t, newConfig(0), host+"/socket") })
}

func TestHiddenPathsAreHiddenInEveryMount(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, `mkdir -p disk/node/store disk/.ssh alias part; echo key | tee disk/node/store/key disk/.ssh/key >disk/.ssh/config
			mount --bind disk alias; mount --bind disk/node/store part`)
		config := newConfig(0)
		config.HiddenPaths, config.SecretPaths = []string{host + "/disk/node"}, []string{host + "/disk/.ssh"}
		expectOutput(t, config, "find /mnt -type f; ls /mnt/alias", "node")
		config.MountedPaths = []string{host + "/disk/.ssh/config"}
		expectOutput(t, config, "find /mnt -type f", "/mnt/disk/.ssh/config")
	})
}

func TestMountPointNeedsNoHostPath(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, "mkdir -p disk/user; mkdir -m 700 private; ln -s disk linked; echo data >disk/user/data")
		for _, target := range []string{"/mnt/disk/user/absent/run", "/mnt/linked/user/run", "/mnt/private/run"} {
			config := newConfig(unprivilegedID)
			config.WorkingDirectory, config.Mounts = target, []Mount{{Source: createFiles(t), Target: target, Writable: true}}
			config.PathEntries = []PathEntry{{Path: "/mnt/alias", SymlinkTarget: target}}
			expectOutput(t, config, "touch /mnt/alias/output; pwd -P; ls; cat /mnt/linked/user/data", target+" output data")
		}
	})
}

func TestTemporaryDirectoryShowsOnlyTheEntriesInUse(t *testing.T) {
	used := createFiles(t, "run/input", "forcing")
	other, err := os.MkdirTemp("", "other")
	check(t, err)
	defer os.Remove(other)
	if findTemporaryEntry(used) == "" {
		t.Skipf("%s is not in a standard temporary directory", used)
	}
	config := newConfig(0)
	config.Mounts = []Mount{{Source: createFiles(t), Target: used + "/run", Writable: true}}
	expectOutput(t, config, fmt.Sprintf("cat %s/forcing; ls %[1]s/run; ls -d %s/*", used, filepath.Dir(other)), "forcing "+findTemporaryEntry(used))
}

func TestHomeShowsTheHostsFilesAndKeepsWritesPrivate(t *testing.T) {
	checkHome(t, needsTrustedOverlay())
}

func TestCallerMayCreateTheOverlayOfHome(t *testing.T) { checkHome(t, true) }

func checkHome(t *testing.T, isTrusted bool) {
	runWithHostDirectory(t, func(host string) {
		needsTrustedOverlay = func() bool { return isTrusted }
		runOnHost(t, host, fmt.Sprintf(`mkdir -p home/data home/.cache/a home/.config/gang home/.config/tool home/.local/remote; cd home
			echo old | tee .modelrc log settings data/forcing .cache/a/font .config/gang/client.yaml; mkdir .cache/b; touch .cache/b/old; chown -R %[1]d:%[1]d .
			echo root >.private; chmod 600 .private
			mount -t tmpfs tmpfs .local/remote; echo mounted >.local/remote/a`, unprivilegedID))
		config, job := newConfig(unprivilegedID), createFiles(t)
		config.HomeDirectory, config.SecretPaths = host+"/home", []string{host + "/home/.config/gang", host + "/home/.ssh"}
		config.WorkingDirectory, config.Mounts = host+"/home/runs/today", []Mount{{Source: job, Target: host + "/home/runs/today", Writable: true}}
		guest := startShell(t, config)
		guest.expectOutput("cd; cat .modelrc data/forcing .local/remote/a; ls .config; [ -e stop ] || echo running", "old old mounted tool running")
		guest.expectOutput("cd; echo private | tee -a log .cache/a/font >.config/tool/settings; cat log .config/tool/settings", "old private private")
		guest.expectOutput(formatError("true 1<>~/data/forcing"), "Read-only file system")
		guest.expectOutput(formatError("cat ~/.private"), "Permission denied")
		guest.expectOutput("rm -r ~/.cache/b; mkdir ~/.cache/b; ls -A ~/.cache/b", "")
		guest.expectOutput("cat <>~/settings", "old") // It is not saved, although this copies it.
		identity := guest.execute("stat -c %d:%i ~/.local ~/.cache/a")

		runOnHost(t, host+"/home", "mkdir .ssh; for name in .ssh/key .modelrc data/forcing stop; do echo new >next; mv next $name; done")
		guest.expectOutput("cat ~/data/forcing", "new")
		guest.waitForOutput("cd; cat .modelrc stop; [ -e .ssh ] || echo hidden", "new new hidden")
		guest.expectOutput("stat -c %d:%i ~/.local ~/.cache/a", identity)

		check(t, guest.input.Close())
		guest.Wait()
		runOnHost(t, host+"/home", `[ "$(cat log .cache/a/font; ls .config/tool)" = "$(printf 'old\nold')" ]`)
		runOnHost(t, job, `[ "$(find . -type f -exec cat {} +)" = "$(printf 'old\nprivate')" ]; [ -f gang-home/rank-7/log ]`)
	})
}

func TestReplacedEntriesOfHomeAndTemporaryDirectoriesAreSeen(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, "mount -t tmpfs tmpfs /var/tmp; mkdir -p home/renamed home/removed; echo old | tee home/open home/renamed/a home/removed/a /var/tmp/a")
		config := newConfig(0)
		config.HomeDirectory, config.NamedPaths = host+"/home", []string{"/var/tmp/a"}
		guest := startShell(t, config)
		_, err := fmt.Fprintln(guest.input, "exec 7<~/open")
		check(t, err)
		const script = "cd; cat open renamed/a removed/a /var/tmp/a"
		guest.expectOutput(script, "old old old old")
		for _, version := range []string{"second", "third"} {
			runOnHost(t, host+"/home", fmt.Sprintf(`mv renamed %s; rm -r removed; mkdir renamed removed
				for name in open renamed/a removed/a /var/tmp/a; do echo %[1]s >$name.new; mv $name.new $name; done`, version))
			guest.waitForOutput(script, strings.TrimSpace(strings.Repeat(version+" ", 4)))
		}
		guest.expectOutput("cat <&7", "old")
	})
}

func TestHiddenPathsStayHiddenWhenTheHostChangesThem(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, "echo key >client.yaml; mkdir node; echo key >node/key")
		config, isNodeListed := newConfig(0), atomic.Bool{}
		config.HiddenPaths = []string{host + "/client.yaml"}
		config.ListHiddenPaths = func() []string {
			if isNodeListed.Load() {
				return []string{host + "/node"}
			}
			return nil
		}
		guest := startShell(t, config)
		guest.expectOutput("grep -rl key /mnt", "/mnt/node/key")
		runOnHost(t, host, "echo key >next; mv next client.yaml")
		isNodeListed.Store(true)
		guest.waitForOutput("grep -rl key /mnt", "")
	})
}

func TestLostMountIsReportedOnceTheHostHasAnotherDirectory(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		for _, script := range []string{"rmdir parent/run", "mv parent/run parent/other", "mv parent other"} {
			runOnHost(t, host, "mkdir -p parent/run")
			config := newConfig(0)
			config.Mounts = []Mount{{Source: createFiles(t), Target: host + "/parent/run", Writable: true}}
			guest := startShell(t, config)
			runOnHost(t, host, script)
			before := guest.FindLostMount()
			runOnHost(t, host, "mkdir -p parent/run")
			after := guest.FindLostMount()
			check(t, guest.input.Close())
			if atExit := guest.GetLeftovers().LostMount; before != "" || after != host+"/parent/run" || atExit != after {
				t.Errorf("the lost mount is %q after %q, %q with a new directory and %q at the exit; expected none and then the job's", before, script, after, atExit)
			}
		}
	})
}

func TestLiveBaseIsMountedAgain(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		runOnHost(t, host, "mkdir build")
		config := newConfig(0)
		config.Mounts = []Mount{{Source: createFiles(t, "root/job"), Subpath: "root", Target: host + "/build", Writable: true, HasLiveBase: true}}
		guest := startShell(t, config)
		for _, script := range []string{"rmdir build; mkdir build", "mv build previous; mkdir build"} {
			runOnHost(t, host, script)
			if path := guest.FindLostMount(); path != "" {
				t.Errorf("the lost mount is %q after %q, expected none", path, script)
			}
			guest.expectOutput("touch /mnt/build/job && ls /mnt/build", "job")
		}
	})
}

func TestWritableFileIsMountedAgainAndIsLostUnlessTheHostHasItsContents(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		for script, expectedPath := range map[string]string{
			"cp ../job next; mv next latest":        host + "/data/latest",
			"echo host >next; mv next latest":       host + "/data/latest",
			"tr j J <../job >next; mv next latest":  host + "/data/latest",
			"mv latest previous; echo host >latest": host + "/data/latest",
			"rm latest; echo host >latest":          host + "/data/latest",
		} {
			source := createFiles(t, "job")
			runOnHost(t, host, "mkdir -p data; echo host >data/latest; rm -f job; cp "+source+"/job job; chmod 644 job")
			config := newConfig(unprivilegedID)
			config.Mounts = []Mount{{Source: source, Subpath: "job", Target: host + "/data/latest", Writable: true}}
			guest := startShell(t, config)
			runOnHost(t, host+"/data", script)
			path := guest.FindLostMount()
			guest.expectOutput("echo line >>/mnt/data/latest; cat /mnt/data/latest", "job line")
			guest.expectOutput(formatError("ls "+spareDirectory), "Permission denied")
			check(t, guest.input.Close())
			if atExit := guest.GetLeftovers().LostMount; path != expectedPath || atExit != expectedPath {
				t.Errorf("the lost mount is %q after %q and %q at the exit, expected %q", path, script, atExit, expectedPath)
			}
			runOnHost(t, host, "rm -r data")
		}
	})
}

func TestRestorableGuestLosesAFileThatTheHostReplacesByAnEqualOne(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		source := createFiles(t, "job")
		runOnHost(t, host, "cp "+source+"/job latest")
		config := newConfig(0)
		config.IsRestorable, config.Mounts = true, []Mount{{Source: source, Subpath: "job", Target: host + "/latest", Writable: true}}
		guest := startShell(t, config)
		runOnHost(t, host, "cp latest next; mv next latest")
		if path := guest.FindLostMount(); path != host+"/latest" {
			t.Errorf("the lost mount is %q, expected the file, because an open for writing may have failed", path)
		}
	})
}

func TestHomeIsReadableWhereItCannotBeAnOverlay(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		// The kernel stacks at most two file systems.
		runOnHost(t, host, `mkdir -p empty first second base/home/data base/home/.cache base/home/.ssh; cd base/home
			echo host | tee .modelrc data/grid .cache/font .ssh/key; ln -s data link; cd ../..
			mount -t overlay -o lowerdir=base:empty overlay first; mount -t overlay -o lowerdir=first:empty overlay second`)
		config := newConfig(0)
		config.HomeDirectory, config.SecretPaths = host+"/second/home", []string{host + "/second/home/.ssh"}
		expectOutput(t, config, "cd /mnt/second/home; stat -fc %T .; cat .modelrc link/grid; ls .ssh; mkdir .cache; touch new .cache/font", "tmpfs host host")
	})
}

func TestHostIDIsThatOfTheAddress(t *testing.T) {
	runWithHostDirectory(t, func(host string) {
		config := newConfig(0)
		runOnHost(t, host, "mkdir upper work; mount -t overlay -o lowerdir=/etc,upperdir=upper,workdir=work overlay /etc; rm -f /etc/hostid")
		expectOutput(t, config, "hostid", "12c60800")
		runOnHost(t, host, "printf 1234 >/etc/hostid")
		expectOutput(t, config, "hostid", "12c60800")
	})
}
