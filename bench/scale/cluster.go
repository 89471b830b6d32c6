package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	managerCount     = 3
	hostPollInterval = 500 * time.Millisecond
)

func (s *settings) formatManagerAddress(index, basePort int) string {
	return net.JoinHostPort(s.managerHost, strconv.Itoa(basePort+2*index))
}

func (s *settings) listManagerAddresses() (addresses []string) {
	for index := range managerCount {
		addresses = append(addresses, s.formatManagerAddress(index, 7400))
	}
	return addresses
}

// cluster is three `gang manager` processes, and one process of agents for each rack.
type cluster struct {
	*settings
	client          *client.Client
	managers, racks []*exec.Cmd
}

func (c *cluster) getConfigPath() string {
	return filepath.Join(c.directory, config.ClientFileName)
}

// start returns when all hosts are ready. The caller must call stop, also after an error.
func (c *cluster) start(ctx context.Context) error {
	authority, err := pki.LoadAuthority(c.authorityDirectory)
	if errors.Is(err, os.ErrNotExist) {
		authority, err = pki.CreateAuthority(c.authorityDirectory)
	}
	if err != nil {
		return err
	}
	if err := daemon.WriteAdminConfig(authority, c.directory, c.listManagerAddresses(), 0, 0); err != nil {
		return err
	}
	if c.client, err = client.Open(c.getConfigPath()); err != nil {
		return err
	}
	var peers []string
	for index := range managerCount {
		peers = append(peers, fmt.Sprintf("manager-%d=%s", index, c.formatManagerAddress(index, 7401)))
	}
	for index, address := range c.listManagerAddresses() {
		name := fmt.Sprintf("manager-%d", index)
		if err := c.startProcess(&c.managers, name, c.gangPath, "manager", "--name", name, "--data-dir", filepath.Join(c.directory, name),
			"--authority-dir", c.authorityDirectory, "--peers", strings.Join(peers, ","), "--listen", address,
			"--peer-listen", c.formatManagerAddress(index, 7401)); err != nil {
			return err
		}
	}
	for index := range cmp.Or(c.localRackCount, c.hostCount/c.rackSize) {
		if err := c.startProcess(&c.racks, formatRackName(index), "/proc/self/exe", "--rack-index", strconv.Itoa(index), "--directory", c.directory,
			"--rack-size", strconv.Itoa(c.rackSize), "--slots", strconv.Itoa(c.slotCount), "--authority-dir", c.authorityDirectory,
			"--manager-host", c.managerHost, "--agent-host", c.agentHost, "--agent-base-port", strconv.Itoa(c.agentBasePort)); err != nil {
			return err
		}
	}
	return c.waitForHosts(ctx, c.hostCount)
}

func (c *cluster) startProcess(processes *[]*exec.Cmd, name, path string, arguments ...string) error {
	log, err := os.Create(filepath.Join(c.directory, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(path, arguments...)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if processes == &c.racks {
		command.Env = append(os.Environ(), "GOMAXPROCS=2")
	}
	if err := command.Start(); err != nil {
		return err
	}
	*processes = append(*processes, command)
	return nil
}

func (c *cluster) stop() {
	for _, process := range append(c.managers, c.racks...) {
		// It may have been killed as a fault.
		_, _ = process.Process.Kill(), process.Wait()
	}
}

func (c *cluster) waitForHosts(ctx context.Context, expectedCount int) error {
	return c.waitForHostCount(ctx, gangpb.HostState_HOST_STATE_READY, expectedCount)
}

func (c *cluster) waitForHostCount(ctx context.Context, state gangpb.HostState, minCount int) error {
	var count int
	err := testcluster.WaitUntil(ctx, fmt.Sprint(minCount, " hosts are in ", state), func() (bool, error) {
		reply, err := c.client.ListHosts(ctx, &emptypb.Empty{})
		hosts := slices.DeleteFunc(reply.GetHosts(), func(host *gangpb.Host) bool { return host.State != state })
		if count = max(count, len(hosts)); len(hosts) < minCount {
			// Faster polling would load the leader.
			time.Sleep(hostPollInterval)
		}
		return len(hosts) >= minCount, err
	})
	if err != nil {
		return fmt.Errorf("%w; at most %d were", err, count)
	}
	return nil
}

// listEvents returns the retained events by type, from startTime on.
func (c *cluster) listEvents(ctx context.Context, startTime time.Time) (map[string][]*gangpb.Event, error) {
	events := map[string][]*gangpb.Event{}
	return events, c.client.ReadEvents(ctx, "", false, func(event *gangpb.Event) error {
		if !event.Time.AsTime().Before(startTime) {
			events[event.Type] = append(events[event.Type], event)
		}
		return nil
	})
}

func (c *cluster) findLeader(ctx context.Context) (*exec.Cmd, error) {
	events, err := c.listEvents(ctx, time.Time{})
	if elections := events[gangpb.EventLeaderElected]; len(elections) > 0 {
		var index int
		_, err = fmt.Sscanf(elections[len(elections)-1].Labels["manager"], "manager-%d", &index)
		return c.managers[index], err
	}
	return nil, errors.Join(errors.New("no event names the leader"), err)
}

// processUsage holds a process's cumulative counters.
type processUsage struct {
	cpuTime                                        time.Duration
	peakKibibytes, anonymousKibibytes, diskWritten int64
	descriptorCount                                int
}

func readUsage(process *exec.Cmd) (usage processUsage, err error) {
	scan := func(name, separator, format string, values ...any) {
		contents, readErr := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.Process.Pid, name))
		_, rest, _ := strings.Cut(string(contents), separator)
		_, scanErr := fmt.Sscanf(rest, format, values...)
		err = errors.Join(err, readErr, scanErr)
	}
	var userTicks, systemTicks time.Duration
	var skipped string
	scan("stat", ") ", strings.Repeat("%s ", 11)+"%d %d", append(slices.Repeat([]any{&skipped}, 11), &userTicks, &systemTicks)...)
	scan("status", "VmHWM:", "%d", &usage.peakKibibytes)
	scan("status", "RssAnon:", "%d", &usage.anonymousKibibytes)
	descriptors, listErr := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.Process.Pid))
	usage.descriptorCount, err = len(descriptors), errors.Join(err, listErr)
	scan("io", "\nwrite_bytes:", "%d", &usage.diskWritten)
	usage.cpuTime = (userTicks + systemTicks) * 10 * time.Millisecond
	return usage, err
}
