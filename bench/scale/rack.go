package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/agent"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

func formatRackName(index int) string { return fmt.Sprintf("rack-%d", index) }

// quietZones implements worker.Zones for a host without neighbors.
type quietZones struct{ startTime time.Time }

func (quietZones) Throttle(string, *stragglerpb.Restraint, time.Duration) bool { return false }

func (z quietZones) GetSignals() *stragglerpb.HostSignals {
	return &stragglerpb.HostSignals{ElapsedNanoseconds: int64(time.Since(z.startTime))}
}

func (s *settings) formatAgentAddress(portOffset int) string {
	if s.agentBasePort == 0 {
		return net.JoinHostPort(s.agentHost, "0")
	}
	return net.JoinHostPort(s.agentHost, strconv.Itoa(s.agentBasePort+portOffset))
}

// runRack runs the agents of one rack in this process, in a private mount namespace.
func runRack(ctx context.Context, s *settings, rackIndex int) error {
	if err := sandbox.EnterPrivateMountNamespace(); err != nil {
		return err
	}
	// Without cgroups the agents leave nothing behind when they are killed.
	if err := unix.Mount("tmpfs", "/sys/fs/cgroup", "tmpfs", unix.MS_RDONLY, ""); err != nil {
		return fmt.Errorf("hide the cgroups: %w", err)
	}
	// One disk cannot take the syncs of a whole cluster.
	rackDirectory := filepath.Join(s.directory, formatRackName(rackIndex))
	if err := errors.Join(os.MkdirAll(rackDirectory, 0o700), unix.Mount("tmpfs", rackDirectory, "tmpfs", 0, "")); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", rackDirectory, err)
	}
	authority, err := pki.LoadAuthority(s.authorityDirectory)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	agents, ctx := errgroup.WithContext(ctx)
	for index := rackIndex * s.rackSize; index < (rackIndex+1)*s.rackSize; index++ {
		name := fmt.Sprintf("host-%d", index)
		credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleAgent, Name: name}, 24*time.Hour)
		if err != nil {
			return err
		}
		agents.Go(func() error {
			return agent.Run(ctx, agent.Config{
				Name: name, Rack: formatRackName(rackIndex), DataDirectory: filepath.Join(rackDirectory, name), Credentials: credentials,
				Managers: s.listManagerAddresses(), ListenAddress: s.formatAgentAddress(2 * index), StreamListenAddress: s.formatAgentAddress(2*index + 1),
				CPUs: []int{0}, SharedCPUs: true, ReservedCPUCount: s.slotCount, ReservedMemoryBytes: uint64(s.slotCount) * rankMemoryBytes,
				Logger: logger.With("host", name), OpenGroup: openModelledGroup, Zones: quietZones{time.Now()},
			})
		})
	}
	return agents.Wait()
}
