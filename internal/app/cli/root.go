// Package cli implements the gang command.
//
// Results go to standard output and gang's own messages to standard error. The exit code is 0 for
// success, 1 for an error, 2 for wrong usage and 3 for a refusal; commands that wait for a job
// exit with the job's code.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/internal/app/localcluster"
	"github.com/gang-cluster/gang/internal/base/config"
)

const (
	exitError      = 1
	exitUsage      = 2
	exitRefused    = 3
	exitSignalBase = 128
)

// clientGCPercent spares a client, whose live heap is small, most collections while it decodes a long list.
const clientGCPercent = 800

// exitCode ends a command whose outcome needs no further message. It may be 0.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

type usageError struct{ error }

// interruption is the cause with which a signal cancels a command's context.
type interruption struct{ signal syscall.Signal }

func (i interruption) Error() string { return i.signal.String() }

// application is the state that all commands share.
type application struct {
	stdin          *os.File
	stdout, stderr io.Writer
	configPath     string
	timeout        config.Duration
	// hasValidUsage is set once cobra has accepted the command, its flags and its arguments.
	hasValidUsage bool
	outputs       outputLog
}

// Main runs the command that arguments name, and returns its exit code. The first SIGINT or
// SIGTERM cancels the command, and the second ends the process.
func Main(arguments []string) int {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		received := <-signals
		signal.Stop(signals)
		cancel(interruption{received.(syscall.Signal)})
	}()

	a := &application{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	root := a.newRootCommand()
	if command, _, err := root.Find(arguments); err == nil && command.Name() == "run" {
		command.Flags().AddFlagSet(root.PersistentFlags())
		if arguments, err = translateLauncherFlags(command.Flags(), arguments, 1); err != nil {
			return a.reportError(ctx, command, err)
		}
	}
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	return a.reportError(ctx, command, err)
}

func (a *application) newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "gang",
		Short: "Run MPI programs through noisy neighbors and host failures",
		Long: "gang runs unmodified MPI programs in sandboxed-process VMs. It checkpoints each job,\n" +
			"restarts it when a host fails, and moves ranks away from noisy hosts.",
		Example:          "  gang up\n  gang run -n 8 ./model\n  gang down",
		Version:          getVersion(),
		SilenceErrors:    true,
		SilenceUsage:     true,
		PersistentPreRun: func(*cobra.Command, []string) { a.hasValidUsage = true },
	}
	root.PersistentFlags().StringVar(&a.configPath, "config", "", "client configuration `file` (default $"+config.ClientPathVariable+", or that of the default local cluster)")
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID, command.SuggestFor = title, slurmCommands[command.Name()]
			command.Flags().SortFlags = false
			root.AddCommand(command)
		}
	}
	addGroup("Run jobs:", a.newRunCommand(), a.newSubmitCommand(), a.newBatchCommand(), a.newWaitCommand(), a.newLogsCommand(), a.newFetchCommand(), a.newPutCommand())
	addGroup("Inspect:", a.newJobsCommand(), a.newStatusCommand(), a.newStackCommand(), a.newHostsCommand(), a.newTopCommand(), a.newDashboardCommand(), a.newEventsCommand(), a.newUsageCommand())
	addGroup("Control jobs:", a.newJobControlCommands()...)
	addGroup("Slurm's commands:", a.newSlurmCommands()...)
	addGroup("Local cluster:", a.newUpCommand(), a.newDownCommand(), a.newNoiseCommand())
	addGroup("Operate a cluster:", append(a.newHostControlCommands(),
		a.newManagerCommand(), a.newManagersCommand(), a.newAgentCommand(), a.newTokenCommand(), a.newCredentialsCommand(), a.newLimitsCommand(), a.newBackupCommand(), a.newRestoreCommand(), a.newDoctorCommand())...)
	root.AddCommand(a.newVersionCommand(), newNamespaceCommand())
	return root
}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func (a *application) newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  expectArguments(),
		RunE: func(*cobra.Command, []string) error {
			if isJSON {
				return writeJSON(a.stdout, map[string]string{"version": getVersion()}, "")
			}
			_, err := fmt.Fprintln(a.stdout, "gang version", getVersion())
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func (a *application) reportError(ctx context.Context, command *cobra.Command, err error) int {
	var code exitCode
	var interrupted interruption
	switch {
	case err == nil:
		return 0
	case errors.As(err, &code):
		return int(code)
	case errors.As(context.Cause(ctx), &interrupted):
		return exitSignalBase + int(interrupted.signal)
	}
	a.printMessage("%s", formatError(err))
	switch {
	case !a.hasValidUsage || errors.As(err, &usageError{}):
		fmt.Fprintf(a.stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	case status.Code(err) == codes.ResourceExhausted:
		return exitRefused
	}
	return exitError
}

var (
	grpcErrorPrefix = regexp.MustCompile(`rpc error: code = \w+ desc = `)
	grpcDialError   = regexp.MustCompile(`connection error: desc = "transport: Error while dialing: (.*)"`)
)

func formatError(err error) string {
	message := grpcDialError.ReplaceAllString(grpcErrorPrefix.ReplaceAllString(err.Error(), ""), "$1")
	switch {
	case status.Code(err) != codes.Unavailable:
		return message
	case strings.Contains(message, "certificate signed by unknown authority"):
		return "the cluster has an unknown authority: your credentials are for another cluster, or its authority was replaced"
	}
	return "the cluster is unavailable: " + message
}

// printMessage writes one of gang's own messages.
func (a *application) printMessage(format string, values ...any) {
	fmt.Fprintf(a.stderr, "gang: "+format+"\n", values...)
}

// expectArguments accepts exactly one positional argument for each name.
func expectArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) < len(names) {
			return fmt.Errorf("missing argument %s", names[len(arguments)])
		}
		if len(arguments) > len(names) {
			return fmt.Errorf("unexpected argument %q", arguments[len(names)])
		}
		return nil
	}
}

// expectSomeArguments accepts one or more positional arguments.
func expectSomeArguments(name string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		return expectArguments(name)(command, arguments[:min(1, len(arguments))])
	}
}

func (a *application) addTimeoutFlag(command *cobra.Command) {
	command.Flags().Var(&a.timeout, "timeout", "stop waiting after this long, and exit with 1")
}

func (a *application) openClient() (*client.Client, error) {
	debug.SetGCPercent(clientGCPercent)
	cluster, err := client.Open(a.configPath)
	if err != nil {
		return nil, err
	}
	if directory := cluster.GetDataDirectory(); directory != "" && localcluster.IsStopped(directory) {
		cluster.Close()
		return nil, fmt.Errorf("the local cluster is not running; start it with `gang up --data-dir %s`", directory)
	}
	return cluster, nil
}

type clientFunc func(ctx context.Context, cluster *client.Client, arguments []string) error

// withClient adapts run to cobra, and applies --timeout.
func (a *application) withClient(run clientFunc) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := a.openClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		if a.timeout == 0 {
			return run(ctx, cluster, arguments)
		}
		timer := time.AfterFunc(time.Duration(a.timeout), cancel)
		err = run(ctx, cluster, arguments)
		if !timer.Stop() && err != nil && !errors.Is(err, exitCode(0)) {
			return fmt.Errorf("timed out after %v", a.timeout)
		}
		return err
	}
}
