package leader

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/label"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

func (h *host) getLabels() []string { return h.record.GetDescription().GetLabels() }

func getConstraint(spec *gangpb.JobSpec) label.Constraint {
	return label.Constraint(spec.GetConstraint())
}

// getInitialHostNeeds is getHostNeeds for a job that has not run.
func getInitialHostNeeds(spec *gangpb.JobSpec) scheduler.HostNeeds {
	return scheduler.HostNeeds{Constraint: getConstraint(spec), RunTime: spec.GetTimeLimit().AsDuration()}
}

// getHostNeeds returns what each placement of the job must consider.
func (c *Core) getHostNeeds(j *job) scheduler.HostNeeds {
	needs := scheduler.HostNeeds{Constraint: getConstraint(j.GetSpec())}
	if remaining, isLimited := c.getRemainingTime(j); isLimited {
		needs.RunTime = max(remaining, 1)
	}
	return needs
}

// resolveConstraint refuses a new job whose constraint is malformed, or is met by no host that the job may use. A cluster
// without labels drops the constraint of a Slurm job, so that scripts from other sites run unchanged.
func (c *Core) resolveConstraint(spec *gangpb.JobSpec) error {
	constraint := getConstraint(spec)
	if constraint == "" {
		return nil
	}
	if spec.GetSlurm() != nil && len(c.listLabels()) == 0 {
		spec.Constraint = ""
		return nil
	}
	if err := constraint.Validate(); err != nil {
		return convertSpecError(err)
	}
	if h := c.hostsByName[spec.GetHost()]; h != nil && !constraint.IsMetBy(h.getLabels()) {
		return status.Errorf(codes.ResourceExhausted, "the job can never fit: %v", newConstraintError(h, constraint))
	}
	if !slices.ContainsFunc(c.hosts, func(h *host) bool { return constraint.IsMetBy(h.getLabels()) }) {
		return status.Errorf(codes.ResourceExhausted, "the job can never fit: no host meets the constraint %q; the hosts' labels: %s", constraint, formatLabels(c.listLabels()))
	}
	return nil
}

func (s *hostSet) listLabels() (labels []string) {
	for _, h := range s.hosts {
		labels = append(labels, h.getLabels()...)
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

func formatLabels(labels []string) string {
	const maxListedCount = 20
	if len(labels) == 0 {
		return "none"
	}
	if len(labels) > maxListedCount {
		labels = append(slices.Clip(labels[:maxListedCount]), "...")
	}
	return strings.Join(labels, ", ")
}

func newConstraintError(h *host, constraint label.Constraint) error {
	return fmt.Errorf("host %s does not meet the constraint %q; its labels: %s", h.name, constraint, formatLabels(h.getLabels()))
}

// mentionConstraint adds to a message about a lack of hosts that only some were considered.
func mentionConstraint(message string, constraint label.Constraint) string {
	if constraint == "" {
		return message
	}
	return fmt.Sprintf("%s; only hosts that meet the constraint %q count", message, constraint)
}
