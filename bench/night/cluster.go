package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/config"
)

const (
	firstPort      = 12000
	startupTimeout = time.Minute
	pollInterval   = 100 * time.Millisecond
)

// cluster is a manager and one agent for each host of a layout. It does not use `gang up`, whose
// hosts cannot share only their unreserved CPUs.
type cluster struct {
	harness.Cluster
	layout layout
	// Logs go to logPrefix-NODE.log, and outlast the data directory.
	dataDirectory, logPrefix string
	// address is, on one machine, a loopback address of this cluster alone.
	address         string
	managers, token string
	agentFlags      []string
	manager         daemon
	agents          []daemon
}

func newCluster(binary, pathPrefix string, l layout) *cluster {
	dataDirectory := pathPrefix + "-cluster"
	return &cluster{
		Cluster: harness.Cluster{Binary: binary, Directory: filepath.Join(dataDirectory, "manager")},
		layout:  l, dataDirectory: dataDirectory, logPrefix: pathPrefix,
		address: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)),
		agents:  make([]daemon, l.hostCount),
	}
}

func getHostName(hostIndex int) string { return fmt.Sprintf("host-%02d", hostIndex) }

// getAddress returns one of a node's two addresses. The manager has index -1.
func (c *cluster) getAddress(hostIndex, portOffset int) string {
	return c.address + ":" + strconv.Itoa(firstPort+2*(hostIndex+1)+portOffset)
}

// start returns when all hosts are ready. After an error, call stop.
func (c *cluster) start(ctx context.Context) (err error) {
	if err := os.RemoveAll(c.dataDirectory); err != nil {
		return err
	}
	c.managers = c.getAddress(-1, 0)
	command := newCommand(context.Background(), c.layout.poolCPUs, c.Binary, "manager", "--data-dir", c.Directory,
		"--listen", c.managers, "--peer-listen", c.getAddress(-1, 1))
	if c.manager, err = startDaemon(command, c.logPrefix+"-manager.log"); err != nil {
		return err
	}
	err = retryUntilSuccess(ctx, func() error {
		token, err := c.Run(ctx, "token")
		c.token = string(bytes.TrimSpace(token))
		return err
	})
	for index := 0; err == nil && index < len(c.agents); index++ {
		err = c.startAgent(index)
	}
	if err != nil {
		return err
	}
	return retryUntilSuccess(ctx, func() error { return c.checkHostsReady(ctx) })
}

func (c *cluster) startAgent(hostIndex int) (err error) {
	name, cpus := getHostName(hostIndex), c.layout.listHostCPUs(hostIndex)
	command := newCommand(context.Background(), cpus, c.Binary, "agent", "--name", name, "--data-dir", filepath.Join(c.dataDirectory, name),
		"--managers", c.managers, "--join-token", c.token, "--advertise-host", c.address,
		"--listen", c.getAddress(hostIndex, 0), "--stream-listen", c.getAddress(hostIndex, 1),
		"--cpus", config.CPUList(cpus).String(), "--reserved-cpus", "1", "--reserved-memory", "1GiB")
	command.Args = append(command.Args, c.agentFlags...)
	c.agents[hostIndex], err = startDaemon(command, c.logPrefix+"-"+name+".log")
	return err
}

func (c *cluster) checkHostsReady(ctx context.Context) error {
	hosts, err := c.ListHosts(ctx)
	for index := 0; err == nil && index < len(c.agents); index++ {
		if state := hosts[getHostName(index)].State; state != "ready" {
			err = fmt.Errorf("%s has state %q, expected ready", getHostName(index), state)
		}
	}
	return err
}

func (c *cluster) stop() error {
	for _, agent := range c.agents {
		agent.stop(syscall.SIGTERM)
	}
	c.manager.stop(syscall.SIGTERM)
	return os.RemoveAll(c.dataDirectory)
}

func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if !harness.SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return errors.Join(err, ctx.Err())
		}
	}
}
