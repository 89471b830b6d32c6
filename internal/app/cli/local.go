package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"
	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/internal/app/localcluster"
	"github.com/gang-cluster/gang/internal/app/noise"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/machine"
)

func addDataDirectoryFlag(command *cobra.Command, directory *string) {
	defaultDirectory, defaultErr := config.GetDefaultDataDirectory()
	command.Flags().StringVar(directory, "data-dir", defaultDirectory, "`directory` for the cluster's state, checkpoints and logs")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			return usageError{errors.New("--data-dir is empty")}
		}
		if defaultErr != nil && !command.Flags().Changed("data-dir") {
			return usageError{fmt.Errorf("--data-dir is required: %w", defaultErr)}
		}
		return nil
	}
}

func (a *application) newUpCommand() *cobra.Command {
	var settings localcluster.Config
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine",
		Long: "Start a cluster on this machine, with one process for each manager and host, and return when it\n" +
			"is ready. On an existing data directory, start the nodes that are not running; jobs resume\n" +
			"from their checkpoints. The hosts divide the CPUs that this command may run on, or share them.",
		Example: "  gang up\n  gang up --hosts 8 --reserved-cpus 40 --data-dir /tmp/large",
		Args:    cobra.MatchAll(expectArguments(), func(*cobra.Command, []string) error { return settings.Options.Validate() }),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if settings.Executable, err = os.Executable(); err != nil {
				return err
			}
			settings.UsesNamespace = settings.UsesNamespace || !machine.IsPrivileged()
			result, err := localcluster.Up(command.Context(), settings)
			if err == nil {
				a.reportCluster(result)
			}
			return err
		},
	}
	addDataDirectoryFlag(command, &settings.Directory)
	flags, options := command.Flags(), &settings.Options
	flags.Var(&options.HostCount, "hosts", "number of hosts (default 4)")
	flags.Var(&options.ManagerCount, "managers", "number of managers: 1, 3 or 5 (default 1)")
	flags.Var(&options.HostCPUCount, "host-cpus", "CPUs of each host, which may exceed the machine's (default: an equal share, or 6 shared)")
	flags.Var(&options.ReservedCPUCount, "reserved-cpus", "CPUs of each host's reserved zone (default: three quarters, or 4 shared)")
	flags.Var(&options.ReservedMemory, "reserved-memory", "memory for the ranks of each host (default: at least 1 GiB per reserved CPU)")
	addAgentStorageFlags(flags, &options.StagingMemory, &options.StorageBandwidth)
	flags.StringSliceVar(&options.Labels, "labels", nil, "`labels` for --constraint: LABEL for all hosts, or HOST:LABEL for one")
	flags.Var(&options.RackCount, "racks", "number of racks, named from rack-0, to which the hosts belong in turn (default: none)")
	addNeighborCgroupsFlag(flags, &options.NeighborCgroups)
	addHealthCheckFlags(flags, &options.HealthCheck, &options.HealthCheckInterval)
	flags.Var(&options.FailureTimeout, "failure-timeout", "silence after which a host is suspected (default 3s)")
	flags.Var(&options.EvictionTimeout, "eviction-timeout", "longest wait for a suspected host (default 1m)")
	flags.StringSliceVar(&options.OutboundNetworks, "outbound-networks", nil, "`destinations` to which every job may connect, each as ADDRESS[/BITS][:PORT]")
	flags.StringSliceVar(&options.SharedPaths, "shared-paths", nil, "`directories` that every job may write")
	flags.BoolVar(&settings.UsesNamespace, "user-namespace", false, "run a new cluster in a user and network namespace (always, without root)")
	return command
}

func (a *application) reportCluster(result *localcluster.Result) {
	options, resources := result.Layout.Options, result.Layout.Resources
	hostCount, managerCount := int(options.HostCount), int(options.ManagerCount)
	switch startedCount := len(result.StartedNodes); {
	case startedCount == 0:
		a.printMessage("the cluster is already running")
	case startedCount < hostCount+managerCount:
		a.printMessage("started %s", strings.Join(result.StartedNodes, ", "))
	}
	a.printMessage("%s and %s are ready; each host has %s, and reserves %d and %v for MPI jobs", countNoun(hostCount, "host"),
		countNoun(managerCount, "manager"), countNoun(resources.HostCPUCount, "CPU"), resources.ReservedCPUCount, resources.ReservedMemory)
	if resources.SharesCPUs {
		a.printMessage("the hosts share this machine's %s (%v), so ranks run slower and load on one host disturbs the others",
			countNoun(len(resources.MachineCPUs), "CPU"), config.CPUList(resources.MachineCPUs))
	}
	if hostCount == 1 {
		a.printMessage("warning: MPI jobs need two hosts, because everything that is saved has two copies")
	}
	if current, _ := config.FindClientPath(); current != result.ClientPath {
		fmt.Fprintf(a.stdout, "export %s=%s\n", config.ClientPathVariable, shellquote.Join(result.ClientPath))
	}
}

func (a *application) newDownCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop the cluster on this machine",
		Long: "Stop all processes of a local cluster, and remove their mounts and cgroups. The data directory\n" +
			"stays, and a later `gang up` resumes the jobs from their newest saved checkpoints.",
		Example: "  gang down\n  gang down --data-dir /tmp/large",
		Args:    expectArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			err := localcluster.Down(command.Context(), directory)
			if errors.Is(err, localcluster.ErrNoCluster) {
				a.printMessage("%v", err)
				return nil
			}
			return err
		},
	}
	addDataDirectoryFlag(command, &directory)
	return command
}

func newNamespaceCommand() *cobra.Command {
	return &cobra.Command{
		Use:    localcluster.NamespaceCommand,
		Hidden: true,
		Args:   expectArguments("DIRECTORY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return localcluster.ServeNamespace(command.Context(), arguments[0])
		},
	}
}

func (a *application) newNoiseCommand() *cobra.Command {
	duration := config.Duration(30 * time.Second)
	var threadCount config.Count
	var directory string
	var realtimeCPUs config.CPUList
	var asJSON bool
	command := &cobra.Command{
		Use:       "noise cpu|cache|io",
		Short:     "Generate load, and print the work that it completed",
		Example:   "  gang batch --host host-1 -- gang noise cache --duration 1m\n  taskset -c 3 gang noise cpu",
		ValidArgs: []string{noise.KindCPU, noise.KindCache, noise.KindIO},
		Args:      cobra.MatchAll(expectArguments("cpu|cache|io"), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := noise.Run(command.Context(), noise.Config{
				Kind: arguments[0], Duration: time.Duration(duration), Threads: int(threadCount), Directory: directory, RealtimeCPUs: realtimeCPUs,
			})
			if err != nil {
				return err
			}
			if asJSON {
				return writeJSON(a.stdout, result, "")
			}
			_, err = fmt.Fprintln(a.stdout, result)
			return err
		},
	}
	command.Flags().Var(&duration, "duration", "how long to run; 0 runs until interrupted")
	command.Flags().Var(&threadCount, "threads", "number of threads (default: one for each available CPU)")
	command.Flags().Var(&realtimeCPUs, "realtime-cpus", "for cpu: take half of each of these CPUs at real-time priority, which outranks the reserved zone")
	command.Flags().StringVar(&directory, "directory", ".", "`directory` on the disk that io loads; its files are unlinked at once")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
