package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// gangNode is a node's part of a cluster of the binary under test: the manager, or an agent.
type gangNode struct {
	*node
	run       runSpec
	directory string
	client    harness.Cluster
	token     string
	daemon    daemon
}

// credentials let a host join, and submit the batch jobs of its episodes.
type credentials struct {
	Token, ClientConfig string
}

// startCluster returns when all hosts are ready. After an error too, call stop.
func (g *gangNode) startCluster(ctx context.Context) (err error) {
	var shared credentials
	if g.isControl() {
		if shared, err = g.startManager(ctx); err != nil {
			return err
		}
	}
	if shared, err = broadcastValue(g.peers, shared); err != nil {
		return err
	}
	if g.isControl() {
		return retryUntilSuccess(ctx, func() error { return g.checkHostsReady(ctx) })
	}
	g.token = shared.Token
	return errors.Join(os.MkdirAll(g.client.Directory, 0o700), os.WriteFile(g.getClientConfigPath(), []byte(shared.ClientConfig), 0o600), g.startAgent())
}

func (g *gangNode) getClientConfigPath() string {
	return filepath.Join(g.client.Directory, "client.yaml")
}

func (g *gangNode) startManager(ctx context.Context) (shared credentials, err error) {
	if err := os.MkdirAll(g.directory, 0o700); err != nil {
		return shared, err
	}
	command := newChildCommand(context.Background(), g.run.binary, "manager", "--name", "manager", "--data-dir", g.client.Directory,
		"--listen", joinAddress(g.addresses[0], managerPort), "--peer-listen", joinAddress(g.addresses[0], peerPort))
	if g.daemon, err = startDaemon(command, g.getResultPath(g.run, "manager.log")); err != nil {
		return shared, err
	}
	err = retryUntilSuccess(ctx, func() error {
		token, tokenError := g.client.Run(ctx, "token")
		config, configError := os.ReadFile(g.getClientConfigPath())
		shared = credentials{strings.TrimSpace(string(token)), string(config)}
		return errors.Join(tokenError, configError)
	})
	return shared, err
}

func (g *gangNode) startAgent() (err error) {
	name, address := getHostName(g.nodeIndex), g.addresses[g.nodeIndex]
	command := newChildCommand(context.Background(), g.run.binary, "agent", "--name", name, "--data-dir", filepath.Join(g.directory, "agent"),
		"--managers", joinAddress(g.addresses[0], managerPort), "--join-token", g.token,
		"--listen", joinAddress(address, agentPort), "--stream-listen", joinAddress(address, streamPort))
	if g.reservedMemory != "" {
		command.Args = append(command.Args, "--reserved-memory", g.reservedMemory)
	}
	if g.sharesCPUs {
		command.Args = append(command.Args, "--shared-cpus", "--reserved-cpus", strconv.Itoa(g.countRanksPerHost()))
	}
	command.Args = append(command.Args, g.agentFlags...)
	g.daemon, err = startDaemon(command, g.getResultPath(g.run, name+".log"))
	return err
}

func (g *gangNode) checkHostsReady(ctx context.Context) error {
	hosts, err := g.client.ListHosts(ctx)
	for nodeIndex := 1; err == nil && nodeIndex < g.countNodes(); nodeIndex++ {
		if state := hosts[getHostName(nodeIndex)].State; state != "ready" {
			err = fmt.Errorf("%s has state %q, expected ready", getHostName(nodeIndex), state)
		}
	}
	return err
}

func (g *gangNode) stop() error {
	g.daemon.stop(syscall.SIGTERM)
	return errors.Join(os.RemoveAll(g.client.Directory), os.RemoveAll(g.directory))
}
