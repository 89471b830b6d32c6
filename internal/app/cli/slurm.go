package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/jobspec"
	"github.com/gang-cluster/gang/internal/app/slurm"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/step"
)

// maxScriptHeaderBytes is how much of a program is searched for #SBATCH lines.
const maxScriptHeaderBytes = 64 << 10

// AddLinkCommand returns the arguments for Main of a process with this argument vector. A link with the name of one
// of Slurm's programs selects that command.
func AddLinkCommand(argumentVector []string) []string {
	name := filepath.Base(argumentVector[0])
	if slices.ContainsFunc(slurm.Commands, func(command *slurm.Command) bool { return command.Name == name }) {
		return append([]string{name}, argumentVector[1:]...)
	}
	return argumentVector[1:]
}

func (a *application) newSlurmCommands() (commands []*cobra.Command) {
	for _, program := range slurm.Commands {
		commands = append(commands, &cobra.Command{
			Use: program.Name, Short: program.Summary, DisableFlagParsing: true, Hidden: program.IsPlaceholder,
			RunE: func(command *cobra.Command, arguments []string) error {
				return a.runSlurmCommand(command, program, arguments)
			},
		})
	}
	return append(commands, a.newSlurmLinksCommand())
}

// runSlurmCommand reports errors as Slurm does, with the exit code 1.
func (a *application) runSlurmCommand(command *cobra.Command, program *slurm.Command, arguments []string) error {
	if len(arguments) > 0 && strings.HasPrefix(arguments[0], "--config=") {
		a.configPath, arguments = strings.TrimPrefix(arguments[0], "--config="), arguments[1:]
	} else if len(arguments) > 1 && arguments[0] == "--config" {
		a.configPath, arguments = arguments[1], arguments[2:]
	}
	var cluster *client.Client
	session := &slurm.Session{Stdin: a.stdin, Stdout: a.stdout, Stderr: a.stderr, Now: time.Now(), FormatError: formatError}
	session.Connect = func() (_ slurm.Cluster, err error) {
		if isInsideJob() && a.configPath == "" && os.Getenv(config.ClientPathVariable) == "" {
			return slurm.NewJobCluster(), nil
		}
		cluster, err = a.openClient()
		return cluster, err
	}
	session.RunAttached = func(ctx context.Context, spec *gangpb.JobSpec) (err error) {
		if cluster, err = a.openClient(); err != nil {
			return err
		}
		var options launchOptions
		if options.completeInput, err = openCompleteInput(a.stdin, true); err != nil {
			return err
		}
		spec.ForwardStdin = options.completeInput != nil || !isNullDevice(a.stdin)
		return a.launchJob(ctx, cluster, spec, options)
	}
	var err error
	// Only a submission needs a current directory that exists.
	if session.Submitter, err = jobspec.GetCurrentSubmitter(); program.Name != "sbatch" && program.Name != "srun" {
		session.Submitter.Environment, err = os.Environ(), nil
	}
	if err == nil {
		err = program.Run(command.Context(), session, arguments)
	}
	if cluster != nil {
		cluster.Close()
	}
	if code, isCode := errors.AsType[slurm.ExitCode](err); isCode {
		return exitCode(code)
	}
	if err == nil || errors.As(err, new(exitCode)) || command.Context().Err() != nil {
		return err
	}
	fmt.Fprintf(a.stderr, "%s: error: %s\n", program.Name, formatError(err))
	return exitCode(exitError)
}

func isInsideJob() bool {
	_, err := os.Stat(step.AllocationPath)
	return err == nil
}

func (a *application) newSlurmLinksCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "slurm-links DIRECTORY",
		Short:             "Create links to gang with the names of Slurm's commands",
		Long:              "Create the links sbatch, srun, squeue and so on in DIRECTORY. With it first in PATH, scripts and\nworkflow tools for Slurm use this cluster. Any other file with one of those names is an error.",
		Example:           "  gang slurm-links ~/gang-slurm\n  export PATH=~/gang-slurm:$PATH",
		Args:              expectArguments("DIRECTORY"),
		ValidArgsFunction: completeInOrder(cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)),
		RunE:              func(_ *cobra.Command, arguments []string) error { return createSlurmLinks(arguments[0]) },
	}
}

func createSlurmLinks(directory string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var missing []string
	for _, program := range slurm.Commands {
		path := filepath.Join(directory, program.Name)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			missing = append(missing, path)
		} else if target, _ := filepath.EvalSymlinks(path); target != executable {
			return fmt.Errorf("%s exists, and is not a link to %s", path, executable)
		}
	}
	err = os.MkdirAll(directory, 0o777)
	for _, path := range missing {
		if err == nil {
			err = os.Symlink(executable, path)
		}
	}
	return err
}

// checkNoDirectives refuses a script whose #SBATCH lines would have no effect, unless it runs with --once.
func checkNoDirectives(spec *gangpb.JobSpec) error {
	program := spec.GetPrograms()[0]
	path := program.GetPath()
	if !filepath.IsAbs(path) {
		path = filepath.Join(spec.GetWorkingDirectory(), path)
	}
	if spec.GetRunsOnce() || !hasDirectives(path) {
		return nil
	}
	return fmt.Errorf("%s has #SBATCH lines, which `gang run` does not read; submit it with `gang sbatch %[1]s`, or give its resources as flags of `gang run --once`", program.GetArguments()[0])
}

// hasDirectives reports whether path is a readable script with #SBATCH lines.
func hasDirectives(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, maxScriptHeaderBytes))
	return err == nil && strings.HasPrefix(string(header), "#!") && slurm.HasDirectives(string(header))
}
