package jobspec

import (
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

// addStartConditions sets the dependencies, the begin time and the deadline of spec.
func addStartConditions(spec *gangpb.JobSpec, job *config.Job) {
	for _, reference := range job.After {
		spec.After = append(spec.After, &gangpb.Dependency{Job: strings.TrimSpace(reference)})
	}
	for _, reference := range job.AfterAny {
		spec.After = append(spec.After, &gangpb.Dependency{Job: strings.TrimSpace(reference), Condition: gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED})
	}
	spec.BeginTime, spec.Deadline = convertTime(job.BeginTime), convertTime(job.Deadline)
}

func convertTime(value config.Time) *timestamppb.Timestamp {
	if time.Time(value).IsZero() {
		return nil
	}
	return timestamppb.New(time.Time(value))
}
