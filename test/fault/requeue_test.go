package fault

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gang-cluster/gang/api/gangpb"
)

// startRequeueingJobs runs testdata/requeue.sh again and again, until stop is called.
func (c *cluster) startRequeueingJobs() (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	c.tasks.Go(func() {
		defer close(stopped)
		count := 0
		for ; sleepUnlessStopped(c.ctx, stopping, retryDelay); count++ {
			if err := c.runRequeueingJob(fmt.Sprintf("requeue-%d", count)); err != nil {
				c.t.Error(err)
				return
			}
		}
		c.t.Logf("%d jobs requeued themselves twice, and submitted a job in each run", count)
	})
	return func() {
		close(stopping)
		<-stopped
	}
}

// runRequeueingJob requires that each run and each submission takes place once, and that a run sees the files of the previous one.
func (c *cluster) runRequeueingJob(name string) error {
	directory, heldName := filepath.Join(c.workload.Directory, name), name+"-held"
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	err := c.runGang("sbatch", "--wait", "--job-name", name, "--chdir", directory, "--output", sbatchLogName, "--open-mode", "append",
		"--mem", "128M", "--checkpoint-interval", "2s", "testdata/requeue.sh", heldName)
	if err != nil {
		return err
	}
	for file, expected := range map[string]string{"runs.log": "run 0\nrun 1\nrun 2\n", sbatchLogName: "run 0\nrun 0\nrun 1\nrun 0\nrun 1\nrun 2\n"} {
		if actual, err := os.ReadFile(filepath.Join(directory, file)); string(actual) != expected {
			return fmt.Errorf("%s of %s has %q (error: %w), expected %q", file, name, actual, err, expected)
		}
	}
	var list *gangpb.ListJobsResponse
	if !pollUntil(waitTimeout, func() bool {
		list, err = c.workload.Client.ListJobs(c.ctx, &gangpb.ListJobsRequest{})
		return err == nil
	}) {
		return err
	}
	counts := map[string]int{}
	for _, job := range list.Jobs {
		if counts[job.Spec.Name]++; job.Spec.Name == name || job.Spec.Name == heldName {
			// The end of the round removes what a fault leaves here.
			_, _ = c.workload.Client.CancelJob(c.ctx, &gangpb.JobRequest{Job: job.Id})
			_, _ = c.workload.Client.RemoveJob(c.ctx, &gangpb.JobRequest{Job: job.Id})
		}
	}
	if counts[name] != 3 || counts[heldName] != 3 {
		return fmt.Errorf("%s had %d runs and submitted %d jobs, expected 3 of each", name, counts[name], counts[heldName])
	}
	return nil
}
