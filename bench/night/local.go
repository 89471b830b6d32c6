package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/nodes"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const (
	// localNetworkVariable marks the nodes that runLocalNetwork started.
	localNetworkVariable = "NIGHT_LOCAL_NETWORK"
	// queueSettings give a link the deep buffer of a switch or a hypervisor.
	queueSettings = "burst 1mb latency 200ms"
)

// getLocalAddress returns an address of the range for documentation, which exists only in the namespaces.
func getLocalAddress(nodeIndex int) string { return fmt.Sprintf("203.0.113.%d", 1+nodeIndex) }

// newNodeCommand runs this program again, in a new network namespace.
func newNodeCommand(ctx context.Context, cpus []int, arguments ...string) (*exec.Cmd, error) {
	program, err := os.Executable()
	command := nodes.NewChildCommand(ctx, slices.Concat([]string{"taskset", "--cpu-list", config.CPUList(cpus).String(), program}, os.Args[1:], arguments)...)
	command.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), localNetworkVariable+"=1"), os.Stdout, os.Stderr
	return command, err
}

// runLocalNetwork runs node 0, whose namespace holds the network.
func runLocalNetwork(ctx context.Context) error {
	cpus, err := machine.ListCPUs()
	if err != nil {
		return err
	}
	command, err := newNodeCommand(ctx, cpus, "--control", getLocalAddress(0))
	if err != nil {
		return err
	}
	return command.Run()
}

// runLocalNodes is node 0. It divides its CPUs among the hosts, and connects them to a bridge.
func runLocalNodes(ctx context.Context, o options) error {
	cpus, err := machine.ListCPUs()
	if err != nil {
		return err
	}
	if err := createBridge(o); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hosts errgroup.Group
	var controlCPUs []int
	for nodeIndex := 1; err == nil && nodeIndex < o.countNodes(); nodeIndex++ {
		hostCPUs, arguments := cpus, []string{"--node", strconv.Itoa(nodeIndex)}
		if count := len(cpus) / (o.countNodes() - 1); count > o.countRanksPerHost() {
			hostCPUs = cpus[(nodeIndex-1)*count:][:count]
		} else {
			arguments = append(arguments, "--shared-cpus")
		}
		controlCPUs = append(controlCPUs, hostCPUs[len(hostCPUs)-1])
		err = startLocalHost(ctx, o, &hosts, nodeIndex, hostCPUs, arguments)
	}
	if err == nil {
		// The manager and the clients stay off the ranks' CPUs.
		err = nodes.RunCommands(fmt.Sprintf("taskset --all-tasks --pid --cpu-list %s %d", config.CPUList(slices.Compact(controlCPUs)), os.Getpid()))
	}
	if err == nil {
		err = runNode(ctx, o)
	}
	if err != nil {
		cancel()
	}
	return errors.Join(err, hosts.Wait())
}

func createBridge(o options) error {
	// Without an address of its own, a bridge takes the lowest of its ports, and the hosts keep the old one.
	err := nodes.RunCommands("ip link set lo up", "ip link add name bridge0 address 02:00:00:00:00:01 type bridge", "ip address add "+getLocalAddress(0)+"/24 dev bridge0", "ip link set bridge0 up")
	if err != nil || !isLimited(o.sharedLinkRate) {
		return err
	}
	return nodes.RunCommands("ip link add name shared0 txqueuelen 10000 type ifb", "ip link set shared0 up",
		fmt.Sprintf("tc qdisc add dev shared0 root tbf rate %s %s", o.sharedLinkRate, queueSettings))
}

func startLocalHost(ctx context.Context, o options, hosts *errgroup.Group, nodeIndex int, cpus []int, arguments []string) error {
	command, err := newNodeCommand(ctx, cpus, arguments...)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	hosts.Go(command.Wait)
	port, inHost := fmt.Sprint("port", nodeIndex), fmt.Sprintf("nsenter --net --target %d ", command.Process.Pid)
	lines := []string{
		fmt.Sprintf("ip link add name %s type veth peer name eth0 netns %d", port, command.Process.Pid),
		"ip link set " + port + " master bridge0 up",
	}
	if isLimited(o.sharedLinkRate) {
		lines = append(lines, "tc qdisc add dev "+port+" ingress", "tc filter add dev "+port+" ingress u32 match u32 0 0 action mirred egress redirect dev shared0")
	}
	if isLimited(o.linkRate) {
		limit := fmt.Sprintf(" root tbf rate %s %s", o.linkRate, queueSettings)
		lines = append(lines, "tc qdisc add dev "+port+limit, inHost+"tc qdisc add dev eth0"+limit)
	}
	if isLimited(o.slowLinkRate) && nodeIndex == o.countNodes()-1 {
		lines = append(lines, fmt.Sprintf("tc qdisc replace dev %s root tbf rate %s %s", port, o.slowLinkRate, queueSettings))
	}
	return nodes.RunCommands(append(lines, inHost+"ip link set lo up", inHost+"ip address add "+getLocalAddress(nodeIndex)+"/24 dev eth0", inHost+"ip link set eth0 up")...)
}
