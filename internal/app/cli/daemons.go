package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/pki"
)

func (a *application) newManagerCommand() *cobra.Command {
	manager := daemon.Manager{CertificateLifetime: config.Duration(pki.DefaultNodeLifetime)}
	command := &cobra.Command{
		Use:   "manager",
		Short: "Run a manager",
		Long: "Run a manager in the foreground. A cluster has 1, 3 or 5.\n\n" +
			"The first manager creates the cluster's certificate authority in DATA-DIR/authority, and an\n" +
			"administrator's configuration in DATA-DIR/client.yaml. With several managers, start the first\n" +
			"with --init, and copy its authority directory to the others.",
		Example: "  gang manager\n  gang manager --name a --init --peers a=10.0.0.1:7401,b=10.0.0.2:7401,c=10.0.0.3:7401",
	}
	flags := command.Flags()
	flags.StringVar(&manager.ListenAddress, "listen", ":7400", "`address` for clients and agents")
	flags.StringVar(&manager.AdvertiseHost, "advertise-host", "", "this manager's `host` for clients and agents (default: that of --listen, or the machine's name)")
	flags.StringVar(&manager.PeerListenAddress, "peer-listen", ":7401", "`address` for the other managers")
	flags.StringSliceVar(&manager.Peers, "peers", nil, "`NAME=HOST:PORT` of every manager's --peer-listen, this one's included")
	flags.StringSliceVar(&manager.EtcdEndpoints, "etcd-endpoints", nil, "`URLs` of an external etcd to use instead of the embedded one")
	flags.StringVar(&manager.AuthorityDirectory, "authority-dir", "", "`directory` of the certificate authority (default DATA-DIR/authority)")
	flags.Var(&manager.CertificateLifetime, "certificate-lifetime", "lifetime of nodes' certificates, which they renew halfway")
	manager.FailureTimeout = config.Duration(liveness.DefaultTimeout)
	flags.Var(&manager.FailureTimeout, "failure-timeout", "silence after which a host is suspected; raise it on every manager for a slow or congested network")
	manager.EvictionTimeout = config.Duration(liveness.DefaultEvictionTimeout)
	flags.Var(&manager.EvictionTimeout, "eviction-timeout", "longest wait for a suspected host before its jobs restart without it")
	flags.StringSliceVar(&manager.OutboundNetworks, "outbound-networks", nil, "`destinations` to which every job may connect, each as ADDRESS[/BITS][:PORT]")
	flags.StringSliceVar(&manager.SharedPaths, "shared-paths", nil, "`directories` that all hosts share, and that every job may write")
	flags.StringSliceVar(&manager.PreemptingUsers, "preempting-users", nil, "`users` whose --priority also preempts the jobs of other users, as an administrator's does")
	flags.BoolVar(&manager.CreatesAuthority, "init", false, "create the authority if it does not exist (implied for a single manager)")
	return a.completeDaemonCommand(command, &manager.Process, func(ctx context.Context, _ string) error { return manager.Run(ctx) })
}

func (a *application) newAgentCommand() *cobra.Command {
	var agent daemon.Agent
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run a host's agent",
		Long: "Run a host's agent in the foreground, as root. Its VMs die with it. On SIGTERM it first has its\n" +
			"jobs moved or saved; SIGINT stops it at once.\n\n" +
			"At its first start it exchanges a token from `gang token` for its own credentials.",
		Example: "  gang agent --managers 10.0.0.1:7400 --join-token-file token\n  gang agent --config /etc/gang/agent.yaml",
	}
	flags := command.Flags()
	flags.StringSliceVar(&agent.Managers, "managers", nil, "`addresses` of the managers")
	flags.StringVar(&agent.JoinTokenFile, "join-token-file", "", "`file` with a token from 'gang token'")
	flags.StringVar(&agent.JoinToken, "join-token", "", "the `token` itself, which other users can read on a command line")
	flags.StringVar(&agent.ListenAddress, "listen", ":7410", "`address` for control and checkpoint traffic")
	flags.StringVar(&agent.StreamListenAddress, "stream-listen", ":7411", "`address` for streams between ranks")
	flags.StringVar(&agent.AdvertiseHost, "advertise-host", "", "`host` at which others reach this agent (default: the address that routes to the managers)")
	flags.StringVar(&agent.Rack, "rack", "", "failure domain; copies of a checkpoint go to different racks")
	flags.StringSliceVar(&agent.Labels, "labels", nil, "`labels` by which a job's --constraint selects this host, such as nvme,cpu=genoa")
	flags.Var(&agent.CPUs, "cpus", "CPUs of this host, such as 0-15 (default: all that the agent may run on)")
	flags.Var(&agent.ReservedCPUCount, "reserved-cpus", "CPUs of the reserved zone (default: three quarters)")
	flags.Var(&agent.ReservedMemory, "reserved-memory", "memory for ranks (default: half of the machine's)")
	addAgentStorageFlags(flags, &agent.StagingMemory, &agent.StorageBandwidth)
	flags.BoolVar(&agent.SharedCPUs, "shared-cpus", false, "other agents use the same CPUs, so none is exclusive")
	flags.StringArrayVar(&agent.HiddenPaths, "hide", nil, "`path` that jobs must not read, besides the configuration, the token and the nodes' data directories (repeatable)")
	addNeighborCgroupsFlag(flags, &agent.NeighborCgroups)
	addHealthCheckFlags(flags, &agent.HealthCheck, &agent.HealthCheckInterval)
	agent.StopTimeout = config.Duration(daemon.DefaultStopTimeout)
	flags.Var(&agent.StopTimeout, "stop-timeout", "longest time for which SIGTERM waits until the host's jobs are moved or saved")
	flags.BoolVar(&agent.CleanUp, "clean-up", false, "remove the zones of an agent that has died, and exit")
	return a.completeDaemonCommand(command, &agent.Process, func(ctx context.Context, configPath string) error {
		secretPaths := append(agent.HiddenPaths, configPath, agent.JoinTokenFile)
		agent.HiddenPaths = nil
		for _, path := range secretPaths {
			absolute, err := filepath.Abs(path)
			if err != nil {
				return fmt.Errorf("hide %s: %w", path, err)
			}
			if path != "" {
				agent.HiddenPaths = append(agent.HiddenPaths, absolute)
			}
		}
		agent.IsStopImmediate = func() bool { return errors.Is(context.Cause(ctx), interruption{syscall.SIGINT}) }
		return agent.Run(ctx)
	})
}

func addNeighborCgroupsFlag(flags *pflag.FlagSet, paths *[]string) {
	flags.StringSliceVar(paths, "neighbor-cgroups", nil, "`paths` of other schedulers' cgroups, as in /proc/PID/cgroup, that the agent may throttle when they slow a rank")
}

func addHealthCheckFlags(flags *pflag.FlagSet, command *string, interval *config.Duration) {
	flags.StringVar(command, "health-check", "", "shell `command` that runs periodically, with the host's name in GANG_HOST; its failure quarantines the host")
	flags.Var(interval, "health-check-interval", "period of --health-check (default 10s)")
}

func addAgentStorageFlags(flags *pflag.FlagSet, stagingMemory, storageBandwidth *config.Size) {
	flags.Var(stagingMemory, "staging-memory", "further memory that holds changed pages during a checkpoint (default: half of --reserved-memory, or less to leave an eighth of the machine's memory)")
	flags.Var(storageBandwidth, "storage-bandwidth", "bytes per second that a host's disk and link sustain for checkpoints (default: automatic)")
}
