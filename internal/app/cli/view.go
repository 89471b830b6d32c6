package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/gang-cluster/gang/api/client"
)

const watchInterval = time.Second

// view is the result of a read command. Its JSON encoding is what --json prints.
type view interface {
	writeText(output io.Writer, hasHeader bool) error
}

type viewOptions struct {
	json, watch, noHeader bool
}

type fetchFunc func(ctx context.Context, cluster *client.Client, arguments []string) (view, error)

// completeViewCommand makes command print what fetch returns, with --json, --watch and --no-header.
func (a *application) completeViewCommand(command *cobra.Command, options *viewOptions, fetch fetchFunc) *cobra.Command {
	command.Flags().BoolVar(&options.json, "json", false, "print JSON")
	command.Flags().BoolVarP(&options.watch, "watch", "w", false, "print again every second")
	command.Flags().BoolVar(&options.noHeader, "no-header", false, "omit the headers of tables")
	command.RunE = a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
		quit := make(chan struct{})
		if options.watch && isTerminal(a.stdout) {
			defer watchQuitKey(a.stdin, func() { close(quit) })()
		}
		for {
			result, err := fetch(ctx, cluster, arguments)
			if err == nil {
				err = a.printView(result, *options)
			}
			if err != nil || !options.watch {
				return err
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-quit:
				return nil
			case <-time.After(watchInterval):
			}
		}
	})
	return command
}

func (a *application) printView(result view, options viewOptions) error {
	if options.json {
		return writeJSON(a.stdout, result, "  ")
	}
	if !options.watch || !isTerminal(a.stdout) {
		return result.writeText(a.stdout, !options.noHeader)
	}
	var text bytes.Buffer
	if err := result.writeText(&text, !options.noHeader); err != nil {
		return err
	}
	lines := bytes.SplitAfter(text.Bytes(), []byte("\n"))
	if _, height, err := term.GetSize(int(os.Stdout.Fd())); err == nil && height > 1 {
		lines = lines[:min(len(lines), height-1)]
	}
	_, err := a.stdout.Write(append([]byte(eraseScreen), bytes.Join(lines, nil)...))
	return err
}
