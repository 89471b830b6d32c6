package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

// expandArrays replaces each reference that is the number of an array of sbatch with one for each of its tasks.
func expandArrays(ctx context.Context, cluster *client.Client, references []string) (expanded []string, err error) {
	request := &gangpb.ListJobSummariesRequest{}
	for _, reference := range references {
		if number, err := strconv.ParseUint(reference, 10, 64); err == nil {
			request.Numbers = append(request.Numbers, number)
		}
	}
	if len(request.Numbers) == 0 {
		return references, nil
	}
	response, err := cluster.ListJobSummaries(ctx, request)
	if err != nil {
		return nil, err
	}
	tasks := map[string][]string{}
	for _, job := range response.GetJobs() {
		if task := job.GetSlurm().GetArray(); task != nil {
			number := strconv.FormatUint(task.GetJobNumber(), 10)
			tasks[number] = append(tasks[number], fmt.Sprintf("%s_%d", number, task.GetIndex()))
		}
	}
	for _, reference := range references {
		if len(tasks[reference]) > 0 && !isJobName(ctx, cluster, reference) {
			expanded = append(expanded, tasks[reference]...)
		} else {
			expanded = append(expanded, reference)
		}
	}
	return expanded, nil
}

// isJobName reports whether reference selects one of the caller's jobs by its name, which takes precedence over a number.
func isJobName(ctx context.Context, cluster *client.Client, reference string) bool {
	job, _ := cluster.GetJob(ctx, &gangpb.JobRequest{Job: reference}) // The command's own call reports an error.
	return job.GetSpec().GetName() == reference && job.GetOwner().GetName() == cluster.GetUserName()
}
