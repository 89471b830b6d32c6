package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// runFileJob runs examples/file_speed, and prints its figures, the time to fetch the files that it
// leaves, and the pauses of its cuts.
func (g *gangNode) runFileJob(ctx context.Context) error {
	if !g.isControl() {
		return nil
	}
	const name = "files"
	program, sizes := filepath.Join(filepath.Dir(g.model), "file_speed"), harness.SplitList(g.fileSizes)
	command := g.Client.NewCommand(ctx, slices.Concat(
		[]string{"run", "-n", strconv.Itoa(g.rankCount), "--name", name, "--memory-per-rank", g.getMemoryLimit()}, g.runFlags, []string{"--", program}, sizes)...)
	var inputError, outputError error
	command.Dir, inputError = os.MkdirTemp(g.Directory, name)
	outputDirectory, outputError := os.MkdirTemp(g.Directory, name)
	if err := errors.Join(inputError, outputError); err != nil {
		return err
	}
	stderr := newJobOutput()
	command.Stdout, command.Stderr = os.Stdout, stderr
	fmt.Printf("\n%s\n", g.run.name)
	if err := command.Run(); err != nil {
		return fmt.Errorf("job %s: %w: %s", name, err, harness.GetTail([]byte(stderr.String())))
	}
	startTime := time.Now()
	if _, err := g.Client.Run(ctx, "fetch", name, outputDirectory); err != nil {
		return err
	}
	fmt.Printf("fetch of %d files of %s MiB: %.2f s\n", g.rankCount, sizes[0], time.Since(startTime).Seconds())
	events, err := g.Client.SaveEvents(ctx, g.getResultPath(g.run, "events.json"))
	for _, event := range events {
		if event.Type == "checkpoint_committed" {
			fmt.Printf("checkpoint of %.0f MiB: pause %.3f s\n", event.StoredBytes/mebibyte, event.PauseSeconds)
		}
	}
	return err
}
