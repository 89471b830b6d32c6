package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

func (a *application) newUsageCommand() *cobra.Command {
	request := &gangpb.GetUsageRequest{}
	command := &cobra.Command{
		Use:   "usage",
		Short: "Print the CPU time and lost time of each user's jobs",
		Long: "Print the CPU-hours that each user's jobs have held, including running and removed jobs. RESERVED is that of MPI jobs,\n" +
			"and LOST the part of it that went to checkpoints, noise and failures. A batch job counts with its --cpus, or one CPU.\n" +
			"Usage is recorded by day, in UTC.",
		Example: "  gang usage\n  gang usage --since 7d\n  gang usage --since 2027-01-01 --json",
		Args:    expectArguments(),
	}
	command.Flags().Func("since", "omit the days before this date, or before the day of this `time` or age", func(text string) error {
		startTime, err := parseStartTime(text, time.Now())
		request.StartTime = timestamppb.New(startTime)
		return err
	})
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, _ []string) (view, error) {
		response, err := cluster.GetUsage(ctx, request)
		return newUsageView(response), err
	})
}

// parseStartTime accepts an age or a time. One without a zone is in UTC, so that a date selects exactly that day.
func parseStartTime(text string, now time.Time) (time.Time, error) {
	var age config.Duration
	if age.Set(text) == nil {
		return now.Add(-time.Duration(age)), nil
	}
	startTime, err := config.ParseTime(text, now.UTC(), false)
	if err != nil {
		return startTime, errors.New("expected an age such as 7d, or a date such as 2027-01-31")
	}
	return startTime, nil
}

type usageView struct {
	StartTime *string          `json:"start_time"`
	Owners    []ownerUsageView `json:"owners"`
}

type ownerUsageView struct {
	Owner              string  `json:"owner"`
	JobCount           int64   `json:"job_count"`
	ReservedCPUSeconds float64 `json:"reserved_cpu_seconds"`
	LostCPUSeconds     float64 `json:"lost_cpu_seconds"`
	BatchCPUSeconds    float64 `json:"batch_cpu_seconds"`
}

func newUsageView(response *gangpb.GetUsageResponse) usageView {
	v := usageView{StartTime: formatTime(response.GetStartTime()), Owners: []ownerUsageView{}}
	for _, owner := range response.GetOwners() {
		usage := owner.GetUsage()
		v.Owners = append(v.Owners, ownerUsageView{owner.GetOwner(), usage.GetJobCount(), usage.GetReservedCpuSeconds(), usage.GetLostCpuSeconds(), usage.GetBatchCpuSeconds()})
	}
	return v
}

func (v usageView) writeText(output io.Writer, hasHeader bool) error {
	formatHours := func(seconds float64) string { return fmt.Sprintf("%.3f", seconds/time.Hour.Seconds()) }
	rows := newTable(output)
	if hasHeader {
		rows.addRow("OWNER", "JOBS", "RESERVED-CPU-HOURS", "LOST-CPU-HOURS", "LOST", "BATCH-CPU-HOURS")
	}
	for _, owner := range v.Owners {
		lostShare := ""
		if owner.ReservedCPUSeconds > 0 {
			lostShare = fmt.Sprintf("%.1f%%", 100*owner.LostCPUSeconds/owner.ReservedCPUSeconds)
		}
		rows.addRow(owner.Owner, strconv.FormatInt(owner.JobCount, 10), formatHours(owner.ReservedCPUSeconds), formatHours(owner.LostCPUSeconds), lostShare, formatHours(owner.BatchCPUSeconds))
	}
	if err := rows.flush(); err != nil || v.StartTime == nil || !hasHeader {
		return err
	}
	_, err := fmt.Fprintln(output, "\nSince", *v.StartTime)
	return err
}
