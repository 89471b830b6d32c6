package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/jobspec"
	"github.com/gang-cluster/gang/internal/base/config"
)

// launchOptions are the settings of `gang run` and `gang batch` that are not part of the job.
type launchOptions struct {
	detach, dryRun, label bool
	// savedOutput is the flag's value, or empty. heldStreams follows from it.
	savedOutput string
	heldStreams []gangpb.LogStream
	// outputOnly is config.Job.OutputOnly.
	outputOnly []string
	// onWarning is client.SubmitOptions.OnWarning.
	onWarning func(message string)
	// completeInput is the standard input if it is uploaded with the job, and otherwise nil.
	completeInput *io.SectionReader
}

func (o *launchOptions) addFlags(flags *pflag.FlagSet) {
	flags.BoolVarP(&o.detach, "detach", "d", false, "print only the job ID, and do not wait")
	flags.BoolVar(&o.dryRun, "dry-run", false, "check the job and print it without submitting it")
	flags.SetInterspersed(false)
}

var expectProgram = expectSomeArguments("PROGRAM")

func (a *application) newRunCommand() *cobra.Command {
	job := config.NewJob()
	var options launchOptions
	command := &cobra.Command{
		Use:   "run [flags] [--] PROGRAM [ARGUMENT...] [: -n RANKS PROGRAM [ARGUMENT...]]...",
		Short: "Run an MPI job, like mpirun",
		Long: "Run an MPI job, pass its output through, and exit with its code.\n\n" +
			"The input directory is uploaded and becomes the ranks' working directory. When the job ends,\n" +
			"the files that it changed are written to the output directory. Rank 0 reads standard input.\n" +
			"SIGINT and SIGTERM cancel the job; SIGUSR1 and SIGUSR2 go to its ranks.",
		Example: "  gang run -n 8 ./model --steps 1000\n" +
			"  gang run -n 256 --memory-per-rank 8GiB --name atlantic --detach ./model\n" +
			"  gang run -n 192 ./ocean : -n 64 ./waves",
		DisableFlagsInUseLine: true,
		Args: func(_ *cobra.Command, arguments []string) (err error) {
			if job.Programs, err = splitPrograms(arguments); err == nil {
				// As with mpirun, the first -wdir is no default for the later programs.
				job.Programs[0].WorkingDirectory, job.WorkingDirectory = job.WorkingDirectory, ""
			}
			return err
		},
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			submitter, err := jobspec.GetCurrentSubmitter()
			if err != nil {
				return err
			}
			spec, err := submitter.BuildMPISpec(job)
			if err != nil {
				return err
			}
			if err := checkNoDirectives(spec); err != nil {
				return usageError{err}
			}
			if options.completeInput, err = openCompleteInput(a.stdin, !options.detach && !options.dryRun); err != nil {
				return err
			}
			spec.ForwardStdin = options.completeInput != nil || !options.detach && !isNullDevice(a.stdin)
			if options.detach && isPipeWithData(a.stdin) {
				a.printMessage("warning: a detached job does not read a pipe; redirect its standard input from a file")
			}
			options.outputOnly = job.OutputOnly
			return a.launchJob(ctx, cluster, spec, options)
		}),
	}
	job.AddFlags(command.Flags())
	command.Flags().BoolVarP(&options.label, "label", "l", false, "prefix each line of output with its rank")
	command.Flags().StringVar(&options.savedOutput, savedOutputFlag, "", "print a line only once no restart can change it: `true` or false (default: $GANG_SAVED_OUTPUT for pipes)")
	command.Flags().Lookup(savedOutputFlag).NoOptDefVal = "true"
	options.addFlags(command.Flags())
	return command
}

// splitPrograms parses the positional arguments of `gang run`. The first program's flags have
// already been consumed; each later one has its own -n, --wdir and --memory-per-rank.
func splitPrograms(arguments []string) ([]config.Program, error) {
	var programs []config.Program
	for {
		end := slices.Index(arguments, ":")
		if end < 0 {
			end = len(arguments)
		}
		program := config.Program{Command: arguments[:end]}
		if len(programs) > 0 {
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			flags.SetInterspersed(false)
			flags.SetOutput(io.Discard)
			program.AddFlags(flags)
			words, err := translateLauncherFlags(flags, program.Command, 0)
			if err == nil {
				err = flags.Parse(words)
			}
			if err != nil {
				return nil, fmt.Errorf("program %d: %w (only -n, --wdir and --memory-per-rank may follow ':')", len(programs)+1, err)
			}
			if program.Command = flags.Args(); program.RankCount == 0 {
				return nil, fmt.Errorf("program %d: -n RANKS must follow ':'", len(programs)+1)
			}
		}
		if err := expectProgram(nil, program.Command); err != nil {
			return nil, err
		}
		if programs = append(programs, program); end == len(arguments) {
			return programs, nil
		}
		arguments = arguments[end+1:]
	}
}

func (a *application) newBatchCommand() *cobra.Command {
	job := config.NewJob()
	var options launchOptions
	var host, startHost string
	command := &cobra.Command{
		Use:   "batch [flags] [--] PROGRAM [ARGUMENT...]",
		Short: "Run a command in a host's commodity zone",
		Long: "Run analytics work in the commodity zone, pass its output through, and exit with its code.\n\n" +
			"It is throttled or moved when it delays an MPI job, and takes no periodic checkpoints. As with `gang run`, the\n" +
			"input directory is its working directory, and the files that it changes are written back.",
		Example:               "  gang batch -- ./report --day 17\n  gang batch --host host-2 --detach -- gang noise cpu --duration 1m",
		DisableFlagsInUseLine: true,
		Args:                  expectProgram,
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			submitter, err := jobspec.GetCurrentSubmitter()
			if err != nil {
				return err
			}
			job.Programs = []config.Program{{Command: arguments}}
			spec, err := submitter.BuildBatchSpec(job, cmp.Or(host, startHost))
			if err != nil {
				return err
			}
			spec.MayLeaveHost = startHost != ""
			if options.completeInput, err = openCompleteInput(a.stdin, false); err != nil {
				return err
			}
			if info, err := a.stdin.Stat(); err == nil && info.Mode().Type() == os.ModeNamedPipe && (isPipeWithData(a.stdin) || !waitForHangup(a.stdin)) {
				a.printMessage("warning: a batch job does not read a pipe; redirect its standard input from a file")
			}
			options.outputOnly = job.OutputOnly
			return a.launchJob(ctx, cluster, spec, options)
		}),
	}
	command.Flags().StringVar(&host, "host", "", "the only host to run on (default: where it disturbs the fewest ranks)")
	command.Flags().StringVar(&startHost, "start-host", "", "host to start on; the job may be moved later")
	command.MarkFlagsMutuallyExclusive("host", "start-host")
	registerFlagCompletion(command, "start-host", a.completeHost)
	job.AddBatchFlags(command.Flags())
	job.AddCommonFlags(command.Flags())
	options.addFlags(command.Flags())
	registerFlagCompletion(command, "host", a.completeHost)
	return command
}

func (a *application) launchJob(ctx context.Context, cluster *client.Client, spec *gangpb.JobSpec, options launchOptions) error {
	options.onWarning = func(message string) { a.printMessage("warning: %s", message) }
	if !options.detach && !options.dryRun {
		spec.IsPublishedByClient = spec.GetOutputDirectory() != ""
		spec.LogFiles = listLogFiles(spec.GetWorkingDirectory(), a.stdout, a.stderr)
		spec.Roots = append(spec.Roots, listPipelineFiles(spec.GetWorkingDirectory(), a.stdout, a.stderr)...)
	}
	var err error
	if options.heldStreams, err = a.listHeldStreams(options.savedOutput); err != nil {
		return err
	}
	job, err := a.submitJob(ctx, cluster, spec, options)
	switch {
	case err != nil:
		return err
	case options.dryRun:
		return writeSpecs(a.stdout, spec)
	case options.detach:
		return a.printJobID(job)
	}
	return a.attachToJob(ctx, cluster, job, options)
}

func (a *application) submitJob(ctx context.Context, cluster *client.Client, spec *gangpb.JobSpec, options launchOptions) (*gangpb.Job, error) {
	progress := a.startProgress("uploading " + spec.GetWorkingDirectory())
	defer progress.stop()
	return cluster.SubmitJob(ctx, spec, client.SubmitOptions{
		OnProgress: progress.setByteCount, DryRun: options.dryRun, Stdin: options.completeInput, OutputOnly: options.outputOnly, IsUnattended: options.detach,
		OnWarning: options.onWarning,
	})
}

// printJobID reports a submitted job. One that was refused after its upload is an error.
func (a *application) printJobID(job *gangpb.Job) error {
	// Such a job can still run, once its dependency is resumed.
	isStopped := job.GetCause().GetKind() == gangpb.CauseDependencyFailed
	if job.GetState().IsFinal() && job.GetIncarnation() == 0 && !isStopped {
		return a.reportResult(job)
	}
	if isStopped || job.GetState() == gangpb.JobState_JOB_STATE_QUEUED && job.GetReason() != "" && isTerminal(a.stderr) {
		a.printMessage("%s", describeJob(job))
	}
	_, err := fmt.Fprintln(a.stdout, job.GetId())
	return err
}

// hideInheritedValues reduces the entries that come from this process to their names. They may be
// secrets, and the output of a dry run often goes to a log.
func hideInheritedValues(entries []string) []string {
	entries, inherited := slices.Clone(entries), os.Environ()
	for index, entry := range entries {
		if slices.Contains(inherited, entry) {
			entries[index], _, _ = strings.Cut(entry, "=")
		}
	}
	return entries
}
