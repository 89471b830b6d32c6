// Command demo shows an MPI model surviving a noisy neighbor and a host crash on a local cluster.
// `make demo` builds and runs it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

// demoTimeout is a backstop for a machine that is too loaded to make progress.
const demoTimeout = 15 * time.Minute

func main() {
	var settings settings
	flag.StringVar(&settings.gang, "gang", "bin/gang", "the gang `binary`")
	flag.StringVar(&settings.model, "model", "build/examples/shallow_water", "the shallow_water `binary`")
	flag.StringVar(&settings.mpirun, "mpirun", "mpirun.mpich", "MPICH's `launcher`")
	flag.IntVar(&settings.stepCount, "steps", 400, "`number` of 50 ms steps")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	err := runInTemporaryDirectory(ctx, settings)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "\ndemo:", err)
		os.Exit(1)
	}
}

// runInTemporaryDirectory leaves no process behind, and no file unless the demo fails by itself.
func runInTemporaryDirectory(ctx context.Context, settings settings) error {
	var gangErr, modelErr error
	settings.gang, gangErr = filepath.Abs(settings.gang)
	settings.model, modelErr = filepath.Abs(settings.model)
	if err := errors.Join(gangErr, modelErr); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "gang-demo-")
	if err != nil {
		return err
	}
	limitedCtx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	d := &demo{settings: settings, directory: directory, narrator: newNarrator(os.Stdout)}
	err = d.run(limitedCtx)
	cancel()
	cleanupErr := d.stop()
	switch {
	case ctx.Err() != nil:
		return errors.Join(errors.New("interrupted"), cleanupErr, os.RemoveAll(directory))
	case err != nil:
		return errors.Join(err, cleanupErr, fmt.Errorf("the output and the nodes' logs are in %s", directory))
	}
	return errors.Join(cleanupErr, os.RemoveAll(directory))
}
