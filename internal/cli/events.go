package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func (a *application) newEventsCommand() *cobra.Command {
	var job string
	var follow, asJSON bool
	command := &cobra.Command{
		Use:     "events",
		Short:   "Print checkpoints, stragglers, migrations, failures and restarts",
		Example: "  gang events --job atlantic -f\n  gang events --json | jq 'select(.type == \"host_failed\")'",
		Args:    expectArguments(),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			return cluster.ReadEvents(ctx, job, follow, func(event *gangpb.Event) error {
				if asJSON {
					return writeJSON(a.stdout, flattenEvent(event), "")
				}
				return writeEventText(a.stdout, event)
			})
		}),
	}
	command.Flags().StringVar(&job, "job", "", "only the events of this `job`")
	command.Flags().BoolVarP(&follow, "follow", "f", false, "continue until interrupted")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object per line")
	registerFlagCompletion(command, "job", a.completeJob)
	return command
}

// flattenEvent puts an event's numbers and labels beside its fixed fields, which take precedence.
func flattenEvent(event *gangpb.Event) map[string]any {
	fields := map[string]any{}
	for key, label := range event.GetLabels() {
		fields[key] = label
	}
	for key, number := range event.GetNumbers() {
		if fields[key] = number; math.IsNaN(number) || math.IsInf(number, 0) {
			fields[key] = nil
		}
	}
	fields["time"] = formatTime(event.GetTime())
	fields["type"] = event.GetType()
	fields["job"] = event.GetJob()
	fields["rank"] = event.Rank
	fields["host"] = event.GetHost()
	fields["message"] = event.GetMessage()
	fields["sequence"] = event.GetSequence()
	return fields
}

func writeEventText(output io.Writer, event *gangpb.Event) error {
	var subjects []string
	if event.GetJob() != "" {
		subjects = append(subjects, "job="+event.GetJob())
	}
	if event.Rank != nil {
		subjects = append(subjects, fmt.Sprint("rank=", event.GetRank()))
	}
	if event.GetHost() != "" {
		subjects = append(subjects, "host="+event.GetHost())
	}
	line := fmt.Sprintf("%s  %-20s  %s", event.GetTime().AsTime().Local().Format(timeLayout), event.GetType(), strings.Join(append(subjects, event.GetMessage()), " "))
	_, err := fmt.Fprintln(output, replaceControlCharacters(line))
	return err
}
