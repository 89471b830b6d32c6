package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func (a *application) newTopCommand() *cobra.Command {
	options := &viewOptions{}
	command := &cobra.Command{
		Use:   "top [JOB]",
		Short: "Show active jobs and the noisiest hosts, or one job's ranks, live",
		Long: "Show active jobs and the noisiest hosts, or one job's heat map, step time and lost time.\n" +
			"On a terminal it refreshes every second until you press q; otherwise it prints once.",
		Example:           "  gang top\n  gang top atlantic",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeInOrder(a.completeJob),
		PreRun: func(command *cobra.Command, _ []string) {
			if !command.Flags().Changed("watch") {
				options.watch = isTerminal(a.stdout) && !options.json
			}
		},
	}
	return a.completeViewCommand(command, options, func(ctx context.Context, cluster *client.Client, arguments []string) (view, error) {
		if len(arguments) > 0 {
			return fetchJobTop(ctx, cluster, arguments[0])
		}
		jobs, err := fetchJobs(ctx, cluster, &gangpb.ListJobsRequest{ActiveOnly: true})
		if err != nil {
			return nil, err
		}
		hosts, err := fetchHosts(ctx, cluster)
		return topView{Jobs: jobs, Hosts: hosts}, err
	})
}

type topView struct {
	Jobs  jobListView  `json:"jobs"`
	Hosts hostListView `json:"hosts"`
}

func (v topView) writeText(output io.Writer, hasHeader bool) error {
	var total reservedView
	var up, down hostListView
	for _, host := range v.Hosts {
		if host.isUnheard() {
			down = append(down, host)
			continue
		}
		up = append(up, host)
		total.CPUsUsed += host.Reserved.CPUsUsed
		total.CPUsTotal += host.Reserved.CPUsTotal
		total.MemoryBytesUsed += host.Reserved.MemoryBytesUsed
		total.MemoryBytesTotal += host.Reserved.MemoryBytesTotal
	}
	fmt.Fprintf(output, "%d of %s up, %s, reserved CPUs %s, reserved memory %s\n\n",
		len(up), countNoun(len(v.Hosts), "host"), countNoun(len(v.Jobs), "active job"), total.formatCPUs(), total.formatMemory())

	rows := newTable(output)
	if hasHeader {
		rows.addRow("ID", "NAME", "STATE", "RANKS", "ELAPSED", "STEP", "AT RISK", "GOODPUT", "NOTE")
	}
	for _, job := range v.Jobs {
		note := cmp.Or(job.formatReason(), job.job.GetProgress().GetMitigation())
		rows.addRow(job.ID, job.Name, job.State, strconv.Itoa(job.RankCount), job.formatElapsed(), job.formatStepTime(), job.formatWorkAtRisk(), job.formatGoodput(), note)
	}
	if err := rows.flush(); err != nil {
		return err
	}
	fmt.Fprintln(output)
	slices.SortStableFunc(up, func(a, b hostView) int { return int(100*b.Noise) - int(100*a.Noise) })
	return slices.Concat(down, up).writeText(output, hasHeader)
}
