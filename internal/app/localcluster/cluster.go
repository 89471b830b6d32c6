package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/retry"
)

const pollInterval = 10 * time.Millisecond

// cluster is a data directory with its layout.
type cluster struct {
	directory string
	*Layout
}

// node is one process of a cluster.
type node struct {
	name      string
	directory string
	// address is where clients reach the node.
	address   string
	arguments []string
}

func (c cluster) newNode(command, name string, nodeIndex int) node {
	n := node{name: name, directory: filepath.Join(c.directory, name), address: c.getAddress(portsPerNode * nodeIndex)}
	n.arguments = []string{command, "--name", name, "--data-dir", n.directory, "--listen", n.address}
	return n
}

func (c cluster) getSecondAddress(nodeIndex int) string {
	return c.getAddress(portsPerNode*nodeIndex + 1)
}

func (c cluster) getAuthorityDirectory() string {
	return filepath.Join(c.directory, "authority")
}

func (c cluster) listManagers() []node {
	managers := make([]node, c.Options.ManagerCount)
	var peers []string
	for index := range managers {
		managers[index] = c.newNode("manager", "manager-"+strconv.Itoa(index), index)
		if len(managers) > 1 {
			peers = append(peers, "--peers", managers[index].name+"="+c.getSecondAddress(index))
		}
	}
	for index := range managers {
		own := []string{"--peer-listen", c.getSecondAddress(index), "--authority-dir", c.getAuthorityDirectory()}
		if c.Options.FailureTimeout != 0 {
			own = append(own, "--failure-timeout", c.Options.FailureTimeout.String())
		}
		for _, directory := range c.Options.SharedPaths {
			own = append(own, "--shared-paths", directory)
		}
		for _, network := range c.Options.OutboundNetworks {
			own = append(own, "--outbound-networks", network)
		}
		if c.Options.EvictionTimeout != 0 {
			own = append(own, "--eviction-timeout", c.Options.EvictionTimeout.String())
		}
		managers[index].arguments = slices.Concat(managers[index].arguments, own, peers)
	}
	return managers
}

func (c cluster) listHosts() []node {
	common := []string{
		"--hide", c.directory,
		"--reserved-cpus", strconv.Itoa(c.Resources.ReservedCPUCount),
		"--reserved-memory", fmt.Sprintf("%dB", c.Resources.ReservedMemory),
		"--staging-memory", fmt.Sprintf("%dB", c.Options.StagingMemory),
		"--storage-bandwidth", fmt.Sprintf("%dB", c.Options.StorageBandwidth),
		"--shared-cpus=" + strconv.FormatBool(c.Resources.SharesCPUs),
	}
	for _, path := range c.Options.NeighborCgroups {
		common = append(common, "--neighbor-cgroups", path)
	}
	if c.Options.HealthCheck != "" {
		common = append(common, "--health-check", c.Options.HealthCheck)
	}
	if c.Options.HealthCheckInterval != 0 {
		common = append(common, "--health-check-interval", c.Options.HealthCheckInterval.String())
	}
	for _, address := range listAddresses(c.listManagers()) {
		common = append(common, "--managers", address)
	}
	hosts := make([]node, c.Options.HostCount)
	for index := range hosts {
		nodeIndex := int(c.Options.ManagerCount) + index
		hosts[index] = c.newNode("agent", "host-"+strconv.Itoa(index), nodeIndex)
		own := []string{"--stream-listen", c.getSecondAddress(nodeIndex), "--cpus", c.Resources.listHostCPUs(index).String()}
		hosts[index].arguments = slices.Concat(hosts[index].arguments, own, c.Options.listPlacementArguments(index), common)
	}
	return hosts
}

func (c cluster) listNodes() []node {
	return slices.Concat(c.listManagers(), c.listHosts())
}

func listAddresses(nodes []node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.address
	}
	return addresses
}

// isRunning is true also if the lock cannot be read, since the node may then run.
// It first completes the exit of a killed node.
func (n node) isRunning() bool {
	_ = daemon.ReleaseKilledNode(n.directory) // After a failure the node still has its lock.
	_, isLocked, err := daemon.FindLockHolder(n.directory)
	return isLocked || err != nil
}

func (n node) getLogPath() string {
	return filepath.Join(n.directory, "node.log")
}

// IsStopped reports whether directory holds a local cluster of which no manager runs.
func IsStopped(directory string) bool {
	layout, err := readLayout(directory)
	return err == nil && !slices.ContainsFunc(cluster{directory, layout}.listManagers(), node.isRunning)
}

// lockCluster serializes Up and Down on directory until the file is closed.
func lockCluster(ctx context.Context, directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	err = retry.Poll(ctx, pollInterval, func() (bool, error) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return false, nil
		}
		return true, err
	})
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return file, nil
}
