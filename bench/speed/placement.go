package main

import (
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// keepClientsOffRanks moves the manager and this process, with the commands that it starts, to the
// CPUs of no host, or else to the housekeeping CPUs. In a real cluster they are on other machines.
func keepClientsOffRanks(ctx context.Context, cluster *testcluster.Cluster) (clients *testcluster.Cluster, err error) {
	hosts, hostsErr := cluster.ListHosts(ctx)
	managerPID, managerErr := cluster.GetNodePID("manager-0")
	if err := errors.Join(hostsErr, managerErr); err != nil {
		return nil, err
	}
	cpus, housekeeping := slices.Clone(cluster.CPUs), []int{}
	for _, host := range hosts {
		cpus = slices.DeleteFunc(cpus, func(cpu int) bool { return slices.Contains(host.CPUs, cpu) })
		housekeeping = append(housekeeping, host.CPUs[host.Reserved.CPUsTotal:]...)
	}
	if len(cpus) == 0 {
		cpus = housekeeping
	}
	clients = &testcluster.Cluster{Options: cluster.Options}
	clients.CPUs = cpus
	return clients, errors.Join(setAffinity(managerPID, cpus), setAffinity(os.Getpid(), cpus))
}

func setAffinity(pid int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	for _, threadID := range proctree.ListThreads(pid) {
		if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
