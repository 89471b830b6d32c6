// Command machines measures real MPI jobs on a cluster of separate machines, whose faults and noise
// come from outside. It uses the history format and the checker of package fault.
// journal/scale.md describes its use.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/test/fault"
)

func main() {
	var shape fault.Shape
	var stepperPath, gangPath string
	var jobCount, roundCount int
	var disturbances schedule
	var duration time.Duration
	root := &cobra.Command{Use: "machines", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringVar(&stepperPath, "stepper", "", "absolute `path` of the compiled test/fault/testdata/stepper.c")
	flags.StringVar(&gangPath, "gang", "gang", "`path` of the gang binary")
	flags.IntVar(&jobCount, "jobs", 3, "number of simultaneous jobs")
	flags.IntVar(&roundCount, "rounds", 1, "number of times that the jobs run")
	flags.DurationVar(&disturbances.period, "period", 10*time.Second, "time between two disturbances")
	flags.StringSliceVar(&disturbances.kinds, "kinds", []string{"crash", "pause", "partition"}, "kinds of disturbances")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to inject disturbances")
	flags.IntVar(&shape.Seed, "seed", 1, "seed of the reference; the jobs of a round have the seeds from 1 to their number")
	flags.IntVar(&shape.RankCount, "ranks", 256, "ranks of each job")
	flags.IntVar(&shape.StepCount, "steps", 3000, "steps of each job")
	flags.DurationVar(&shape.StepDuration, "step", 50*time.Millisecond, "work in each step")
	flags.DurationVar(&shape.Interval, "interval", 15*time.Second, "checkpoint interval")
	flags.BoolVar(&shape.IsComputing, "compute", true, "spend CPU time in each step; otherwise sleep")
	root.AddCommand(&cobra.Command{
		Use: "reference MPIRUN DIRECTORY", Short: "Store the digests of a job's output under mpirun", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			output, err := fault.RunReference(command.Context(), arguments[0], stepperPath, shape)
			if err != nil {
				return err
			}
			contents, err := json.Marshal(output)
			return cmp.Or(err, os.WriteFile(getReferencePath(arguments[1], shape), contents, 0o644))
		},
	}, &cobra.Command{
		Use: "run HISTORY", Short: "Run the jobs on the cluster in $GANG_CONFIG", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			workload := &fault.Workload{GangPath: gangPath, StepperPath: stepperPath}
			return runJobs(command.Context(), workload, arguments[0], shape, jobCount, roundCount)
		},
	}, &cobra.Command{
		Use: "inject HOST SCRIPT HISTORY", Short: "Run `SCRIPT KIND` whenever this host has the schedule's next victim", Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			disturbances.jobCount, disturbances.rankCount = jobCount, shape.RankCount
			return injectDisturbances(ctx, disturbances, arguments[0], arguments[1], arguments[2])
		},
	}, &cobra.Command{
		Use: "thin HISTORY", Short: "Print a host's history without most of its regular steps", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return printThinnedHistory(arguments[0]) },
	}, &cobra.Command{
		Use: "report REFERENCE_DIRECTORY EVENTS CLIENT_HISTORY HISTORY...", Short: "Check the merged histories, and print the measurements", Args: cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return printReport(arguments[0], arguments[1], arguments[2:])
		},
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// runJobs gives each of a round's jobs another seed, so that no two exchange the same messages.
func runJobs(ctx context.Context, workload *fault.Workload, historyPath string, shape fault.Shape, jobCount, roundCount int) (err error) {
	workload.Directory = strings.TrimSuffix(historyPath, ".jsonl") + "-jobs"
	if workload.Client, err = client.Open(""); err != nil {
		return err
	}
	defer workload.Client.Close()
	if workload.History, err = openHistory(historyPath); err != nil {
		return err
	}
	for round := 0; round < roundCount && err == nil; round++ {
		var jobs errgroup.Group
		for index := range jobCount {
			jobShape := shape
			jobShape.Seed = index + 1
			jobs.Go(func() error {
				_, err := workload.RunJob(ctx, jobShape)
				return err
			})
		}
		err = jobs.Wait()
	}
	return errors.Join(err, workload.History.Close())
}
