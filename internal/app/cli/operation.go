package cli

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/client"
)

// operation describes a command that acts on each of its jobs or hosts, and prints each result.
type operation struct {
	// use is the command's name, followed by JOB or HOST.
	use, summary string
	isConcurrent bool
	// listArguments replaces the arguments of a command that has none.
	listArguments func(ctx context.Context, cluster *client.Client) ([]string, error)
	perform       func(ctx context.Context, cluster *client.Client, argument string) (result string, err error)
}

func (a *application) newOperationCommand(o operation) *cobra.Command {
	name, argumentName, _ := strings.Cut(o.use, " ")
	example, complete := "atlantic", a.completeJob
	if argumentName == "HOST" {
		example, complete = "host-2", a.completeHost
	}
	command := &cobra.Command{
		Use:               o.use + "...",
		Short:             o.summary,
		Example:           "  gang " + name + " " + example,
		Args:              expectSomeArguments(argumentName),
		ValidArgsFunction: complete,
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
			if len(arguments) == 0 {
				if arguments, err = o.listArguments(ctx, cluster); err != nil {
					return err
				}
			}
			if argumentName != "HOST" {
				if arguments, err = expandArrays(ctx, cluster, arguments); err != nil {
					return err
				}
			}
			return a.runOperation(ctx, name, arguments, o.start(ctx, cluster, arguments))
		}),
	}
	a.addTimeoutFlag(command)
	return command
}

// start returns a function for each argument that waits for its result. Unless the operation is
// concurrent, the work begins with that call.
func (o operation) start(ctx context.Context, cluster *client.Client, arguments []string) (waits []func() (string, error)) {
	for _, argument := range arguments {
		wait := sync.OnceValues(func() (string, error) { return o.perform(ctx, cluster, argument) })
		if o.isConcurrent {
			go wait() //nolint:errcheck // The caller's own call returns the error.
		}
		waits = append(waits, wait)
	}
	return waits
}

// runOperation continues after an error that concerns only one argument.
func (a *application) runOperation(ctx context.Context, name string, arguments []string, waits []func() (string, error)) (failure error) {
	for index, wait := range waits {
		progress := a.startProgress(name + " " + replaceControlCharacters(arguments[index]))
		result, err := wait()
		progress.stop()
		switch {
		case err == nil:
			fmt.Fprintln(a.stdout, result)
		case len(waits) == 1 || ctx.Err() != nil || status.Code(err) == codes.Unavailable:
			return err
		default:
			a.printMessage("%s", formatError(err))
			failure = exitCode(exitError)
		}
	}
	return failure
}
