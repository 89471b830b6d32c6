package cli

import (
	"bytes"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func (a *application) newLogsCommand() *cobra.Command {
	var follow, label, isJSON, isSavedOnly bool
	command := &cobra.Command{
		Use:               "logs JOB",
		Short:             "Print a job's standard output and error",
		Example:           "  gang logs atlantic\n  gang logs -f --label atlantic\n  gang logs --json atlantic | jq -j 'select(.rank == 3) | .text'",
		Args:              expectArguments("JOB"),
		ValidArgsFunction: completeInOrder(a.completeJob),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			if job, err := cluster.GetJob(ctx, &gangpb.JobRequest{Job: arguments[0]}); err == nil && len(job.GetSpec().GetPublishedLogs()) > 0 {
				a.printMessage("the output of this job's script is in %s", strings.Join(job.GetSpec().GetPublishedLogs(), " and "))
			}
			printer := a.newJobLogPrinter(label, nil)
			if isSavedOnly {
				printer.heldStreams = allStreams
			}
			if isJSON {
				printer.options.OnOutput, printer.stdoutLog, printer.stderrLog = a.printOutputAsJSON, nil, nil
			}
			if !follow && !isSavedOnly {
				return cluster.ReadLogs(ctx, arguments[0], printer.options)
			}
			_, err := printer.followLogs(ctx, cluster, arguments[0])
			return err
		}),
	}
	command.Flags().BoolVarP(&follow, "follow", "f", false, "continue until the job ends")
	command.Flags().BoolVarP(&label, "label", "l", false, "prefix each line with its rank")
	command.Flags().BoolVar(&isJSON, "json", false, "print each line as a JSON object with its rank and stream")
	command.Flags().BoolVar(&isSavedOnly, savedOutputFlag, false, "follow the output, but print a line only once no restart can change it")
	command.MarkFlagsMutuallyExclusive("label", "json")
	return command
}

type logLineView struct {
	Rank   int    `json:"rank"`
	Stream string `json:"stream"`
	Text   string `json:"text"`
}

func (a *application) printOutputAsJSON(rank int, isStderr bool, data []byte) error {
	view := logLineView{Rank: rank, Stream: "stdout"}
	if isStderr {
		view.Stream = "stderr"
	}
	var objects bytes.Buffer
	for line := range bytes.Lines(data) {
		view.Text = string(line)
		if err := writeJSON(&objects, view, ""); err != nil {
			return err
		}
	}
	_, err := objects.WriteTo(a.stdout)
	return err
}
