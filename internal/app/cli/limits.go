package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/user"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

func (a *application) newLimitsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limits",
		Short: "List, set and remove the limits of users and groups",
		Long: "List the limits in force, with what is in use. A group's counts are totals over its members.\n" +
			"WAITING counts the jobs that wait for a limit.",
		Example: "  gang limits\n  gang limits set ada --max-reserved-cpus 512",
		Args:    expectArguments(),
	}
	command.AddCommand(a.newSetLimitsCommand(), a.newRemoveLimitsCommand())
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, _ []string) (view, error) {
		return fetchLimits(ctx, cluster)
	})
}

func (a *application) newSetLimitsCommand() *cobra.Command {
	request := &gangpb.Limits{}
	command := a.newLimitChangeCommand("set", func(ctx context.Context, cluster *client.Client, subject *gangpb.LimitSubject) error {
		request.Subject = subject
		_, err := cluster.SetLimits(ctx, request)
		return err
	})
	command.Short = "Set limits for a user, a group or every user"
	command.Long = "Set limits. Each is a number or `unlimited`, and those that are not named stay as they are.\n\n" +
		"A job waits in the queue while it would exceed a limit of its owner or its group. Running jobs continue."
	command.Example = "  gang limits set ada --max-reserved-cpus 512 --max-priority 10\n  gang limits set --group analytics --max-batch-jobs 200\n" +
		"  gang limits set --default --max-reserved-cpus 256"
	command.Flags().Var(limitValue{&request.MaxReservedCpus, true}, "max-reserved-cpus", "CPUs that MPI jobs may hold at once")
	command.Flags().Var(limitValue{&request.MaxBatchJobs, true}, "max-batch-jobs", "batch jobs that may run at once")
	command.Flags().Var(limitValue{&request.MaxPriority, false}, "max-priority", "a higher priority counts as this one against other users' jobs")
	command.Args = cobra.MatchAll(command.Args, func(*cobra.Command, []string) error {
		if request.MaxReservedCpus == nil && request.MaxBatchJobs == nil && request.MaxPriority == nil {
			return errors.New("nothing to set: expected --max-reserved-cpus, --max-batch-jobs or --max-priority")
		}
		return nil
	})
	return command
}

func (a *application) newRemoveLimitsCommand() *cobra.Command {
	command := a.newLimitChangeCommand("remove", func(ctx context.Context, cluster *client.Client, subject *gangpb.LimitSubject) error {
		_, err := cluster.RemoveLimits(ctx, subject)
		return err
	})
	command.Short = "Remove all limits that were set for a user, a group or every user"
	command.Example = "  gang limits remove ada\n  gang limits remove --group analytics"
	return command
}

// newLimitChangeCommand returns a command that applies change to one subject, and then lists the limits.
func (a *application) newLimitChangeCommand(name string, change func(context.Context, *client.Client, *gangpb.LimitSubject) error) *cobra.Command {
	var group string
	var isDefault bool
	var subjects []*gangpb.LimitSubject
	command := &cobra.Command{Use: name + " {USER | --group GROUP | --default}"}
	command.Flags().StringVar(&group, "group", "", "all users whose credentials have this `group`, a name or an ID, together")
	command.Flags().BoolVar(&isDefault, "default", false, "each user, where the user's own limits set nothing")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		for _, userName := range arguments {
			subjects = append(subjects, gangpb.NewUserSubject(userName))
		}
		if command.Flags().Changed("group") {
			gid, err := lookUpGroup(group)
			if err != nil {
				return fmt.Errorf("--group: %w; give its ID", err)
			}
			subjects = append(subjects, gangpb.NewGroupSubject(gid))
		}
		if isDefault {
			subjects = append(subjects, gangpb.NewDefaultSubject())
		}
		if len(subjects) != 1 {
			return fmt.Errorf("expected exactly one of USER, --group and --default, got %d", len(subjects))
		}
		return nil
	}
	command.RunE = a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
		if err := change(ctx, cluster, subjects[0]); err != nil {
			return err
		}
		limits, err := fetchLimits(ctx, cluster)
		if err != nil {
			return err
		}
		return limits.writeText(a.stdout, true)
	})
	return command
}

func lookUpGroup(nameOrID string) (gid uint32, err error) {
	value := config.NewDecimalValue(&gid)
	if value.Set(nameOrID) == nil {
		return gid, nil
	}
	group, err := user.LookupGroup(nameOrID)
	if err == nil {
		err = value.Set(group.Gid)
	}
	return gid, err
}

// limitValue is a flag for a field of gangpb.Limits.
type limitValue struct {
	target  **int32
	isCount bool
}

func (v limitValue) Set(text string) error {
	limit := int32(gangpb.Unlimited)
	if !strings.EqualFold(strings.TrimSpace(text), gangpb.FormatLimit(limit)) {
		if err := config.NewDecimalValue(&limit).Set(text); err != nil {
			return fmt.Errorf("%w, or `unlimited`", err)
		}
	}
	if v.isCount && limit < 0 {
		return fmt.Errorf("%d is negative; `unlimited` lifts the limit", limit)
	}
	*v.target = &limit
	return nil
}

func (v limitValue) String() string {
	if *v.target == nil {
		return ""
	}
	return gangpb.FormatLimit(**v.target)
}

func (limitValue) Type() string { return "limit" }

// limitView has nil for a limit that bounds nothing, and for a group's priority that is not set.
type limitView struct {
	Subject         string `json:"subject"`
	ReservedCPUs    int64  `json:"reserved_cpus"`
	MaxReservedCPUs *int32 `json:"max_reserved_cpus"`
	BatchJobs       int64  `json:"batch_jobs"`
	MaxBatchJobs    *int32 `json:"max_batch_jobs"`
	MaxPriority     *int32 `json:"max_priority"`
	WaitingJobs     int64  `json:"waiting_jobs"`

	limits *gangpb.Limits
}

type limitsView []limitView

func fetchLimits(ctx context.Context, cluster *client.Client) (limitsView, error) {
	response, err := cluster.ListLimits(ctx, &emptypb.Empty{})
	omitUnlimited := func(limit *int32) *int32 {
		if limit != nil && *limit == gangpb.Unlimited {
			return nil
		}
		return limit
	}
	var views limitsView
	for _, status := range response.GetStatuses() {
		limits := status.GetLimits()
		views = append(views, limitView{
			Subject: limits.GetSubject().Format(), ReservedCPUs: status.GetReservedCpus(), BatchJobs: status.GetBatchJobs(), WaitingJobs: status.GetWaitingJobs(),
			MaxReservedCPUs: omitUnlimited(limits.MaxReservedCpus), MaxBatchJobs: omitUnlimited(limits.MaxBatchJobs), MaxPriority: omitUnlimited(limits.MaxPriority),
			limits: limits,
		})
	}
	return views, err
}

func (views limitsView) writeText(output io.Writer, hasHeader bool) error {
	rows := newTable(output)
	if hasHeader {
		rows.addRow("SUBJECT", "RESERVED-CPUS", "MAX-RESERVED-CPUS", "BATCH-JOBS", "MAX-BATCH-JOBS", "MAX-PRIORITY", "WAITING")
	}
	for _, v := range views {
		formatCount := func(count int64) string {
			if v.limits.GetSubject().GetIsDefault() {
				return ""
			}
			return strconv.FormatInt(count, 10)
		}
		rows.addRow(v.Subject, formatCount(v.ReservedCPUs), gangpb.FormatLimit(v.limits.GetMaxReservedCpus()), formatCount(v.BatchJobs),
			gangpb.FormatLimit(v.limits.GetMaxBatchJobs()), limitValue{target: &v.limits.MaxPriority}.String(), formatCount(v.WaitingJobs))
	}
	return rows.flush()
}

// describePriorityLimit returns "" unless the owner's limit lowers the job's priority.
func describePriorityLimit(job *gangpb.Job) string {
	if job.GetEffectivePriority() == job.GetSpec().GetPriority() {
		return ""
	}
	return fmt.Sprintf("it counts as %d against other users' jobs", job.GetEffectivePriority())
}
