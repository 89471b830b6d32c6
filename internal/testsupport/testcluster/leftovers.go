package testcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/agent"
	"github.com/gang-cluster/gang/internal/base/proctree"
)

// DownAndCheckLeftovers is Down, with an error for each process, cgroup or mount that remains.
func (c *Cluster) DownAndCheckLeftovers() error {
	pidfds := c.openProcesses()
	defer func() {
		for _, pidfd := range pidfds {
			unix.Close(pidfd)
		}
	}()
	cgroups := c.listCgroups()
	err := c.Down()
	for description, pidfd := range pidfds {
		if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0); readyCount == 0 {
			err = errors.Join(err, fmt.Errorf("process %s remains", description))
		}
	}
	for _, cgroup := range cgroups {
		if _, statErr := os.Stat(cgroup); statErr == nil {
			err = errors.Join(err, fmt.Errorf("cgroup %s remains", cgroup))
		}
	}
	mounts, readErr := os.ReadFile("/proc/self/mountinfo")
	if strings.Contains(string(mounts), c.Directory+"/") {
		err = errors.Join(err, fmt.Errorf("a mount below %s remains", c.Directory))
	}
	return errors.Join(err, readErr)
}

// openProcesses returns a pidfd of each node and each of its descendants, by description.
func (c *Cluster) openProcesses() map[string]int {
	pidfds := map[string]int{}
	nodes, _ := os.ReadDir(c.Directory)
	for _, node := range nodes {
		root, _ := c.GetNodePID(node.Name())
		if root <= 0 {
			continue
		}
		for _, pid := range proctree.ListTree(root) {
			name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
			if pidfd, err := unix.PidfdOpen(pid, 0); err == nil {
				pidfds[fmt.Sprintf("%d (%s) of %s", pid, strings.TrimSpace(string(name)), node.Name())] = pidfd
			}
		}
	}
	return pidfds
}

// listCgroups returns the directories that the agents have recorded as theirs.
func (c *Cluster) listCgroups() []string {
	var cgroups []string
	records, _ := filepath.Glob(filepath.Join(agent.GetZoneDirectory(filepath.Join(c.Directory, "host-*")), "cgroups"))
	for _, record := range records {
		contents, _ := os.ReadFile(record)
		cgroups = append(cgroups, strings.Fields(string(contents))...)
	}
	return cgroups
}
