package fault

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/host/zone"
)

// Requests of ioctl(2), from linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze   = 0xc0045877
	ioctlThaw     = 0xc0045878
	ioctlShutdown = 0x8004587d
	// shutdownWithoutFlush discards the data and journal entries that are not on the device yet.
	shutdownWithoutFlush = 2
)

// node is a simulated machine that runs one manager or agent. It has its own network namespace,
// its own cgroup, and its own ext4 file system on a loop device.
type node struct {
	cluster   *cluster
	name      string
	role      pki.Role
	address   string
	arguments []string

	// holder keeps the node's mount and network namespaces while the node's process is down.
	holder          *exec.Cmd
	cgroupDirectory string
	process         *os.Process
	// exited is closed when process has been reaped.
	exited   chan struct{}
	isKilled atomic.Bool
	// isPaused is set while the node or its process is stopped by a fault.
	isPaused atomic.Bool
}

// getPath returns a path beside the node's disk.
func (n *node) getPath(name string) string {
	return filepath.Join(n.cluster.directory, n.name, name)
}

// getDiskPath returns a path on the node's disk, which is mounted only in the node's namespace.
func (n *node) getDiskPath(name string) string {
	return filepath.Join(fmt.Sprintf("/proc/%d/root", n.holder.Process.Pid), n.getPath("disk"), name)
}

func (n *node) formatCommand(words ...string) []string {
	return append([]string{"nsenter", "--mount", "--net", "--target", strconv.Itoa(n.holder.Process.Pid)}, words...)
}

func (n *node) runInside(words ...string) {
	requireSuccess(n.cluster.t, runCommand(n.formatCommand(words...)...))
}

// findOwnCgroup returns the directory of this process's cgroup in the version 2 hierarchy.
func findOwnCgroup() string {
	root := "/sys/fs/cgroup"
	if _, err := os.Stat(root + "/unified"); err == nil {
		root += "/unified"
	}
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	_, path, _ := strings.Cut(string(memberships), "0::")
	return filepath.Join(root, strings.TrimSpace(path))
}

func (n *node) create() {
	t := n.cluster.t
	requireSuccess(t, os.MkdirAll(n.getPath("disk"), 0o755))
	requireSuccess(t, os.MkdirAll(n.getPath("zones"), 0o755))
	n.cgroupDirectory = filepath.Join(findOwnCgroup(), "gang-fault-"+rand.Text())
	requireSuccess(t, os.Mkdir(n.cgroupDirectory, 0o755))
	n.holder = exec.Command("unshare", "--mount", "--net", "sh", "-c", "echo; exec sleep infinity")
	ready, err := n.holder.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, n.holder.Start())
	t.Cleanup(n.destroy)
	_, err = bufio.NewReader(ready).ReadByte()
	requireSuccess(t, err)
	requireSuccess(t, runCommand("ip", "link", "add", "name", n.getBridgePort(), "master", n.cluster.name, "up", "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(n.holder.Process.Pid)))
	n.runInside("sh", "-c", "ip link set lo up && ip link set eth0 up && ip address add "+n.address+"/24 dev eth0")
	n.formatDisk()
}

// getBridgePort returns the name of the peer of the node's eth0.
func (n *node) getBridgePort() string { return fmt.Sprintf("veth%d", n.holder.Process.Pid) }

func (n *node) destroy() {
	_ = n.controlDisk(ioctlThaw, 0)
	n.kill()
	if err := n.waitForExit(); err != nil {
		n.cluster.t.Error(err)
	}
	_ = n.holder.Process.Kill()
	_ = n.holder.Wait()
	if err := zone.RemoveLeftovers(n.getPath("zones")); err != nil {
		n.cluster.t.Error(err)
	}
	removeCgroups(n.listCgroups())
}

func removeCgroups(directories []string) {
	for _, directory := range slices.Backward(directories) {
		_ = os.Remove(directory)
	}
}

// formatDisk gives the node an empty disk with only its credentials.
func (n *node) formatDisk() {
	t := n.cluster.t
	requireSuccess(t, os.WriteFile(n.getPath("disk.img"), nil, 0o600))
	requireSuccess(t, os.Truncate(n.getPath("disk.img"), n.cluster.diskBytes))
	requireSuccess(t, runCommand("mkfs.ext4", "-q", "-m0", "-b4096", "-Elazy_journal_init=1", n.getPath("disk.img")))
	n.mountDisk()
	_, err := daemon.EnsureCredentials(n.cluster.authority, n.getDiskPath("."), pki.Identity{Role: n.role, Name: n.name})
	requireSuccess(t, err)
	// Unlike those of a real machine, the node's cgroups outlive its disk, and so must their record.
	requireSuccess(t, os.Symlink(n.getPath("zones"), n.getDiskPath("zones")))
	n.runInside("sync", "--file-system", n.getPath("disk"))
}

func (n *node) mountDisk() {
	options := "loop,noinit_itable"
	if n.cluster.diskBytes > getDefaultSettings().diskBytes {
		// The image is in memory, and would otherwise keep every block that was ever written.
		options += ",discard"
	}
	if n.cluster.commitsOnlyAtSync {
		options += ",commit=3600,noauto_da_alloc"
	}
	n.runInside("mount", "-o", options, n.getPath("disk.img"), n.getPath("disk"))
}

// unmountDisk returns once the file system has released its device.
func (n *node) unmountDisk() {
	n.runInside("umount", "--lazy", n.getPath("disk"))
	requireSuccess(n.cluster.t, waitUntil("the release of the disk of "+n.name, func() bool {
		devices, err := exec.Command("losetup", "--associated", n.getPath("disk.img")).Output()
		return err == nil && len(devices) == 0
	}))
}

func (n *node) controlDisk(request uint, argument int) error {
	root, err := os.Open(n.getDiskPath("."))
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), request, argument)
}

func (n *node) start() {
	t := n.cluster.t
	requireSuccess(t, n.waitForExit())
	removeCgroups(n.listCgroups()[1:])
	// With version 2 controllers, a cgroup that has children admits no process.
	cgroupPath, err := os.MkdirTemp(n.cgroupDirectory, "process")
	requireSuccess(t, err)
	cgroup, err := os.Open(cgroupPath)
	requireSuccess(t, err)
	defer cgroup.Close()
	// The child opens the log, because this process serves that file.
	words := n.formatCommand("sh", "-c", `exec "$@" >>"$0" 2>&1`, n.cluster.logs.getPath(n.name), n.cluster.gangPath)
	words = append(append(words, n.arguments...), "--name", n.name, "--data-dir", n.getPath("disk"), "--log-level", "debug", "--log-format", "json")
	command := exec.Command(words[0], words[1:]...)
	// Many nodes share few CPUs, and idle Go schedulers spin.
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(cgroup.Fd()), Setsid: true}
	requireSuccess(t, command.Start())
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.isKilled.Store(false)
	go func() {
		defer close(exited)
		if _ = command.Wait(); command.ProcessState.Exited() {
			n.cluster.logs.appendLine(n.name, fmt.Sprintf("the process ended by itself: %v", command.ProcessState))
		}
	}()
}

func (n *node) isRunning() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.process != nil
	}
}

func (n *node) sendSignal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal)
	}
}

// kill kills the manager or agent, and no other process. It does not block.
func (n *node) kill() {
	n.isKilled.Store(true)
	n.sendSignal(syscall.SIGKILL)
}

// waitForExit returns once the node has no process, so it also checks that VMs die with their agent.
func (n *node) waitForExit() error {
	return waitUntil("the end of all processes of "+n.name, func() bool { return !n.isRunning() && len(n.listProcesses()) == 0 })
}

// setFrozen pauses or resumes all processes of the node.
func (n *node) setFrozen(isFrozen bool) {
	n.isPaused.Store(isFrozen)
	value := map[bool]string{false: "0", true: "1"}[isFrozen]
	if err := os.WriteFile(filepath.Join(n.cgroupDirectory, "cgroup.freeze"), []byte(value), 0); err != nil {
		n.cluster.t.Error(err)
	}
}

func (n *node) listCgroups() (directories []string) {
	_ = filepath.WalkDir(n.cgroupDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			directories = append(directories, path)
		}
		return nil
	})
	return directories
}

func (n *node) listProcesses() (pids []int) {
	for _, directory := range n.listCgroups() {
		contents, _ := os.ReadFile(filepath.Join(directory, "cgroup.procs"))
		for _, field := range strings.Fields(string(contents)) {
			pid, _ := strconv.Atoi(field)
			pids = append(pids, pid)
		}
	}
	return pids
}

// waitTimeout only keeps a hang from blocking a test forever.
const waitTimeout = 90 * time.Second

func waitUntil(description string, condition func() bool) error {
	if !pollUntil(waitTimeout, condition) {
		return fmt.Errorf("timed out after %v waiting for %s", waitTimeout, description)
	}
	return nil
}

func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(retryDelay) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
