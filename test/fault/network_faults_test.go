package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// formatDropRule returns an nftables rule that drops the packets from senders to receivers that
// also match condition.
func formatDropRule(senders, receivers []*node, condition string) string {
	formatSet := func(nodes []*node) string {
		var addresses []string
		for _, n := range nodes {
			addresses = append(addresses, n.address)
		}
		return "{" + strings.Join(addresses, ",") + "}"
	}
	return fmt.Sprintf("ip saddr %s ip daddr %s %s drop;", formatSet(senders), formatSet(receivers), condition)
}

func formatPartition(first, second []*node, condition string) string {
	return formatDropRule(first, second, condition) + formatDropRule(second, first, condition)
}

// dropPackets applies rules to the traffic between nodes. Clients still reach every node.
func (c *cluster) dropPackets(rules string) (heal func()) {
	requireSuccess(c.t, runCommand("nft", fmt.Sprintf("table bridge %s { chain forward { type filter hook forward priority 0; %s }; }", c.name, rules)))
	return func() { requireSuccess(c.t, runCommand("nft", "delete table bridge "+c.name)) }
}

func (c *cluster) isolateNode(victim *node) (heal func()) {
	return c.dropPackets(formatPartition([]*node{victim}, excludeNodes(c.listNodes(), victim), ""))
}

func (i *injection) isolateHost() {
	victim := i.pickVictim()
	defer i.isolateNode(victim)()
	i.waitForReplacement(victim)
}

func (i *injection) isolateHostOneWay() {
	victim := i.pickVictim()
	senders, receivers := []*node{victim}, excludeNodes(i.listNodes(), victim)
	if i.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	defer i.dropPackets(formatDropRule(senders, receivers, ""))()
	i.waitForReplacement(victim)
}

// separateHostFromManagers restarts only the jobs that the host coordinates or is starting. The others keep it.
func (i *injection) separateHostFromManagers() {
	victim := i.pickVictim()
	defer i.dropPackets(formatPartition([]*node{victim}, i.managers, ""))()
	i.waitForSuspicion(victim)
	i.waitForJobs(i.history.GetTime() + 200*time.Millisecond)
}

// waitForSuspicion returns once the leader shows the host as suspected or down.
func (c *cluster) waitForSuspicion(victim *node) {
	requireSuccess(c.t, waitUntil("the suspicion of "+victim.name, func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		response, _ := c.workload.Client.ListHosts(ctx, &emptypb.Empty{})
		return slices.ContainsFunc(response.GetHosts(), func(host *gangpb.Host) bool {
			return host.Description.Name == victim.name && (host.State == gangpb.HostState_HOST_STATE_SUSPECTED || host.State == gangpb.HostState_HOST_STATE_DOWN)
		})
	}))
}

// separateHosts leaves every heartbeat to the managers intact.
func (i *injection) separateHosts(conditions ...string) {
	first, second := i.pickCommunicatingHosts()
	var rules string
	for _, condition := range conditions {
		rules += formatPartition([]*node{first}, []*node{second}, condition)
	}
	defer i.dropPackets(rules)()
	i.waitForJobs(i.history.GetTime() + time.Second)
}

// separateStreams leaves the heartbeats to coordinators intact too.
func (i *injection) separateStreams() {
	i.separateHosts(fmt.Sprintf("th dport %d", streamPort), fmt.Sprintf("th sport %d", streamPort))
}

func (i *injection) resetStreams() {
	first, second := i.pickCommunicatingHosts()
	first.runInside("ss", "--kill", "--tcp", fmt.Sprintf("dst %s and ( sport = %d or dport = %[2]d )", second.address, streamPort))
	time.Sleep(500 * time.Millisecond)
}

// limitLinks gives each host's link a rate that no agent is told, and one FIFO queue in each direction.
func (c *cluster) limitLinks() {
	formatCommand := func(device string) []string {
		return strings.Fields(fmt.Sprintf("tc qdisc add dev %s root tbf rate %dmbit burst 128kb latency 100ms", device, *linkRateFlag))
	}
	for _, host := range c.hosts {
		host.runInside(formatCommand("eth0")...)
		requireSuccess(c.t, runCommand(formatCommand(host.getBridgePort())...))
	}
}

// countDelayedPackets returns how often the limit of a link has delayed a packet from a host.
func (c *cluster) countDelayedPackets() (count int) {
	for _, host := range c.hosts {
		var queues []struct{ Overlimits int }
		words := host.formatCommand("tc", "-json", "-statistics", "qdisc", "show", "dev", "eth0")
		output, err := exec.Command(words[0], words[1:]...).Output()
		requireSuccess(c.t, errors.Join(err, json.Unmarshal(output, &queues)))
		count += queues[0].Overlimits
	}
	return count
}
