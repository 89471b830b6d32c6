// Package slurm implements Slurm's client commands on a gang cluster: their options, states and output formats.
package slurm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lestrrat-go/strftime"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/jobspec"
	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

const (
	// compatibleVersion is the release of Slurm that --version names, because clients compare it to select features.
	compatibleVersion = "24.05.0"
	clusterName       = "gang"
	defaultPartition  = "gang"
)

// ExitCode ends a command that has printed its own messages.
type ExitCode int

func (c ExitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

// Cluster is the part of client.Client that the commands use.
type Cluster interface {
	gangpb.ClusterClient
	GetUserName() string
	SubmitJob(ctx context.Context, spec *gangpb.JobSpec, options client.SubmitOptions) (*gangpb.Job, error)
	RequeueJob(ctx context.Context, jobID string) error
	FollowJob(ctx context.Context, idOrName string, onChange func(*gangpb.Job)) (*gangpb.Job, error)
	WaitForDelivery(ctx context.Context, job *gangpb.Job) (*gangpb.Job, error)
}

// Session is the context of one command.
type Session struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	Submitter      jobspec.Submitter
	// Now also selects the time zone of all times that are read and printed.
	Now time.Time
	// Connect is called at most once, and only by a command that needs the cluster.
	Connect func() (Cluster, error)
	// RunAttached submits a job, passes its streams through and waits for it, as `gang run` does.
	RunAttached func(context.Context, *gangpb.JobSpec) error
	// FormatError returns the text of an error from the cluster.
	FormatError func(error) string

	userNames  map[uint32]string
	timeFormat *strftime.Strftime
}

// Command is one of Slurm's programs.
type Command struct {
	Name, Summary string
	// IsPlaceholder is set for a program that exists only because clients call it.
	IsPlaceholder bool
	operands      string
	printsTimes   bool
	// variables maps environment variables to the options for which they are defaults.
	variables map[string]string
	options   optionTable
	// endsAtOperand passes the words after the first operand on as operands.
	endsAtOperand bool
	run           func(s *Session, ctx context.Context, line commandLine) error
}

// Commands lists the programs that Run implements.
var Commands = []*Command{sbatchCommand, srunCommand, squeueCommand, sacctCommand, scancelCommand, scontrolCommand, sinfoCommand, sacctmgrCommand, sshareCommand}

var commonOptions = newOptionTable(optionApplied, "help usage V|version")

// Run runs the command. Its error is an ExitCode, or one for the caller to print.
func (c *Command) Run(ctx context.Context, s *Session, arguments []string) error {
	line, err := c.options.join(commonOptions).parse(arguments, c.endsAtOperand)
	switch {
	case err != nil:
		return err
	case line.has("help") || line.has("usage"):
		_, err = fmt.Fprintf(s.Stdout, "%s\n\nUsage: %s [OPTION...] %s\n\nOptions, as in Slurm:\n%s\nAccepted without effect:\n%s",
			c.Summary, c.Name, c.operands, c.options.formatList(optionApplied), c.options.join(commonOptions).formatList(optionIgnored))
		return err
	case line.has("version"):
		_, err = fmt.Fprintln(s.Stdout, "slurm", compatibleVersion)
		return err
	case c.operands == "" && len(line.operands) > 0:
		return fmt.Errorf("unexpected argument %q", line.operands[0])
	}
	defaults, err := s.parseOptionVariables(c.options, c.variables)
	if err != nil {
		return err
	}
	if c.printsTimes {
		if s.timeFormat, err = parseTimeFormat(parseVariables(s.Submitter.Environment)[timeFormatVariable]); err != nil {
			return err
		}
	}
	// An option that takes a list replaces its default, like any other.
	defaults.settings = slices.DeleteFunc(defaults.settings, func(entry setting) bool { return line.has(entry.name) })
	return c.run(s, ctx, line.prepend(defaults))
}

// getVariable returns a variable of the caller's environment.
func (s *Session) getVariable(name string) (value string, isSet bool) {
	value, isSet = parseVariables(s.Submitter.Environment)[name]
	return value, isSet
}

// parseOptionVariables returns the options that the environment sets. names maps each variable to its option.
func (s *Session) parseOptionVariables(table optionTable, names map[string]string) (line commandLine, err error) {
	for _, entry := range s.Submitter.Environment {
		variable, value, _ := strings.Cut(entry, "=")
		name, isKnown := names[variable]
		if !isKnown {
			continue
		}
		word := "--" + name + "=" + value
		if option, _ := table.findLong(name); option.argument != argumentRequired {
			if word = "--" + name; !launcher.IsEnabled(value) {
				continue
			}
		}
		parsed, err := table.parse([]string{word}, false)
		if err != nil {
			return line, fmt.Errorf("%s: %w", variable, err)
		}
		line.settings = append(line.settings, parsed.settings...)
	}
	return line, nil
}

// The programs sacctmgr and sshare list nothing, which clients take to mean that any account is valid.
var (
	sacctmgrCommand = &Command{
		Name: "sacctmgr", IsPlaceholder: true, Summary: "List no accounts: jobs may name any", operands: "list|show ...",
		options: newOptionTable(optionIgnored, "n|noheader p|parsable P|parsable2 s|associations Q|quiet r|readonly i|immediate"),
		run: func(_ *Session, _ context.Context, line commandLine) error {
			if len(line.operands) == 0 || line.operands[0] != "list" && line.operands[0] != "show" {
				return errors.New("gang has no accounts, so only list and show are supported; `gang limits` limits users")
			}
			return nil
		},
	}
	sshareCommand = &Command{
		Name: "sshare", IsPlaceholder: true, Summary: "List no shares: the queue is ordered by priority and time",
		options: newOptionTable(optionIgnored, "A|accounts= a|all M|clusters= o|format= l|long n|noheader m|partition p|parsable P|parsable2 u|users= U|Users"),
		run:     func(*Session, context.Context, commandLine) error { return nil },
	}
)
