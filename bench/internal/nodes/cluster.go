package nodes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// Member is a node's part of a cluster of the binary under test: the manager, or an agent.
type Member struct {
	Peers Group
	// Client.Directory is the manager's data directory on node 0.
	Client harness.Cluster
	// Directory holds the agent's data directory.
	Directory string
	// LogPrefix starts the path of the daemon's log.
	LogPrefix  string
	AgentFlags []string

	token  string
	daemon Daemon
}

// credentials let a host join, and submit jobs.
type credentials struct {
	Token, ClientConfig string
}

// Start returns on node 0 when all hosts are ready. After an error too, call Stop.
func (m *Member) Start(ctx context.Context) (err error) {
	var shared credentials
	if m.Peers.Index == 0 {
		if shared, err = m.startManager(ctx); err != nil {
			return err
		}
	}
	if shared, err = BroadcastValue(m.Peers, shared); err != nil {
		return err
	}
	if m.Peers.Index == 0 {
		return m.WaitUntilHostsReady(ctx)
	}
	m.token = shared.Token
	return errors.Join(os.MkdirAll(m.Client.Directory, 0o700), os.WriteFile(m.getClientConfigPath(), []byte(shared.ClientConfig), 0o600), m.startAgent())
}

func (m *Member) getClientConfigPath() string {
	return filepath.Join(m.Client.Directory, "client.yaml")
}

func (m *Member) startManager(ctx context.Context) (shared credentials, err error) {
	if err := os.MkdirAll(m.Directory, 0o700); err != nil {
		return shared, err
	}
	address := m.Peers.Addresses[0]
	command := NewChildCommand(context.Background(), m.Client.Binary, "manager", "--name", "manager", "--data-dir", m.Client.Directory,
		"--listen", JoinAddress(address, managerPort), "--peer-listen", JoinAddress(address, peerPort))
	if m.daemon, err = StartDaemon(command, m.LogPrefix+"manager.log"); err != nil {
		return shared, err
	}
	err = retryUntilSuccess(ctx, func() error {
		token, tokenError := m.Client.Run(ctx, "token")
		config, configError := os.ReadFile(m.getClientConfigPath())
		shared = credentials{strings.TrimSpace(string(token)), string(config)}
		return errors.Join(tokenError, configError)
	})
	return shared, err
}

func (m *Member) startAgent() (err error) {
	name, address := GetHostName(m.Peers.Index), m.Peers.Addresses[m.Peers.Index]
	command := NewChildCommand(context.Background(), m.Client.Binary, "agent", "--name", name, "--data-dir", filepath.Join(m.Directory, "agent"),
		"--managers", JoinAddress(m.Peers.Addresses[0], managerPort), "--join-token", m.token,
		"--listen", JoinAddress(address, agentPort), "--stream-listen", JoinAddress(address, streamPort))
	command.Args = append(command.Args, m.AgentFlags...)
	m.daemon, err = StartDaemon(command, m.LogPrefix+name+".log")
	return err
}

// WaitUntilHostsReady is for node 0.
func (m *Member) WaitUntilHostsReady(ctx context.Context) error {
	return retryUntilSuccess(ctx, func() error { return m.checkHostsReady(ctx) })
}

func (m *Member) checkHostsReady(ctx context.Context) error {
	hosts, err := m.Client.ListHosts(ctx)
	for nodeIndex := 1; err == nil && nodeIndex < len(m.Peers.Addresses); nodeIndex++ {
		if state := hosts[GetHostName(nodeIndex)].State; state != "ready" {
			err = fmt.Errorf("%s has state %q, expected ready", GetHostName(nodeIndex), state)
		}
	}
	return err
}

// LosePower kills the agent. The peers get no reset for its connections, because the host can send nothing until Reboot.
func (m *Member) LosePower() error {
	defer m.daemon.Stop(syscall.SIGKILL)
	return m.Disconnect()
}

// Reboot must follow LosePower, because the new agent removes its predecessor's cgroups.
func (m *Member) Reboot() error { return errors.Join(m.Reconnect(), m.startAgent()) }

// Disconnect discards what the host sends, until Reconnect.
func (m *Member) Disconnect() error { return m.changeBlackhole("add") }

// Reconnect ends Disconnect.
func (m *Member) Reconnect() error { return m.changeBlackhole("delete") }

// changeBlackhole adds or deletes rules that discard all packets to the other nodes.
func (m *Member) changeBlackhole(verb string) error {
	var lines strings.Builder
	for nodeIndex, address := range m.Peers.Addresses {
		if nodeIndex != m.Peers.Index {
			fmt.Fprintln(&lines, "rule", verb, "blackhole to", address)
		}
	}
	// A process for each of hundreds of rules would spread the fault over seconds.
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(lines.String())
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip rule %s: %w: %s", verb, err, output)
	}
	return nil
}

// Stop ends the daemon and removes its data.
func (m *Member) Stop() error {
	m.daemon.Stop(syscall.SIGTERM)
	return errors.Join(os.RemoveAll(m.Client.Directory), os.RemoveAll(m.Directory))
}
