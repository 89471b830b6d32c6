package cli

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

// parallelSubmissionCount submissions hide each other's round trips and disk syncs.
const parallelSubmissionCount = 32

// submission is the result of one job's submission or dry run.
type submission struct {
	job      *gangpb.Job
	warnings []string
	err      error
}

// submitInParallel yields the results of submit for the indexes below count, in that order. After an error it makes no further call.
func submitInParallel(count int, submit func(index int) submission) iter.Seq2[int, submission] {
	return func(yield func(int, submission) bool) {
		var workers sync.WaitGroup
		var isOver atomic.Bool
		defer workers.Wait()
		defer isOver.Store(true)
		permits, results := make(chan struct{}, parallelSubmissionCount), make(chan chan submission, count)
		workers.Go(func() {
			defer close(results)
			for index := range count {
				if permits <- struct{}{}; isOver.Load() {
					return
				}
				result := make(chan submission, 1)
				results <- result
				workers.Go(func() {
					completed := submit(index)
					if completed.err != nil {
						isOver.Store(true)
					}
					result <- completed
					<-permits
				})
			}
		})
		index := 0
		for result := range results {
			if !yield(index, <-result) {
				return
			}
			index++
		}
	}
}

// creationOrder keeps the file's order in the queue. Each channel is closed at the end of one job's turn.
type creationOrder []chan struct{}

func newCreationOrder(count int) creationOrder {
	order := make(creationOrder, count)
	for index := range order {
		order[index] = make(chan struct{})
	}
	return order
}

func (o creationOrder) waitForTurn(index int) (endTurn func()) {
	if index > 0 {
		<-o[index-1]
	}
	return sync.OnceFunc(func() { close(o[index]) })
}

// countIndependentBatchJobs returns how many of the first jobs may complete their uploads in any order. That of MPI jobs decides which
// gets the slots, and a job with dependencies needs their IDs.
func countIndependentBatchJobs(jobs []fileJob) int {
	if count := slices.IndexFunc(jobs, func(job fileJob) bool { return !job.spec.IsBatch() || len(job.spec.GetAfter()) > 0 }); count >= 0 {
		return count
	}
	return len(jobs)
}

func (a *application) submitGroup(ctx context.Context, cluster *client.Client, group []fileJob) iter.Seq2[int, submission] {
	order := newCreationOrder(len(group))
	return submitInParallel(len(group), func(index int) (result submission) {
		waitForTurn := sync.OnceValue(func() func() { return order.waitForTurn(index) })
		defer func() { waitForTurn()() }() // The submission may fail before its turn.
		spec, outputOnly := group[index].spec, group[index].settings.OutputOnly
		if len(group) == 1 { // Only then is there room for a progress line.
			result.job, result.err = a.submitJob(ctx, cluster, spec, launchOptions{detach: true, outputOnly: outputOnly})
		} else {
			result.job, result.err = cluster.SubmitJob(ctx, spec, client.SubmitOptions{IsUnattended: true, IsInSeries: true, WaitForTurn: waitForTurn, OutputOnly: outputOnly})
		}
		return result
	})
}
