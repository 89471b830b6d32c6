package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// stackTimeout bounds the wait for a silent host.
const stackTimeout = time.Minute

// GetStacks returns the call stacks of a running MPI job's ranks in their order, or only of rank if that is not nil.
// A rank whose host does not answer has an error in its entry.
func (c *Client) GetStacks(ctx context.Context, idOrName string, rank *uint32) ([]*gangpb.RankStacks, error) {
	job, err := c.GetJob(ctx, &gangpb.JobRequest{Job: idOrName})
	switch {
	case err != nil:
		return nil, err
	case job.GetState() != gangpb.JobState_JOB_STATE_RUNNING:
		return nil, status.Errorf(codes.FailedPrecondition, "job %s is not a running MPI job: its state is %s", job.GetId(), job.GetState().FormatName())
	case rank != nil && int(*rank) >= job.GetSpec().CountRanks():
		return nil, status.Errorf(codes.InvalidArgument, "rank is %d, expected 0 to %d", *rank, job.GetSpec().CountRanks()-1)
	}
	var results []*gangpb.RankStacks
	resultsByHost := map[string][]*gangpb.RankStacks{}
	for number, placement := range job.ListRankPlacements() {
		if rank == nil || int(*rank) == number {
			result := &gangpb.RankStacks{Rank: uint32(number), Error: fmt.Sprintf("it has left host %s", placement.GetHost())}
			results, resultsByHost[placement.GetHost()] = append(results, result), append(resultsByHost[placement.GetHost()], result)
		}
	}
	answersByHost := map[string]func() (*gangpb.Stacks, error){}
	for host := range resultsByHost {
		answersByHost[host] = sync.OnceValues(func() (*gangpb.Stacks, error) { return c.getHostStacks(ctx, job, host, rank) })
		go answersByHost[host]() //nolint:errcheck // The loop below gets the same error.
	}
	for host, hostResults := range resultsByHost {
		answer, err := answersByHost[host]()
		if status.Code(err) == codes.PermissionDenied {
			return nil, err
		}
		for _, result := range hostResults {
			if index := slices.IndexFunc(answer.GetRanks(), func(stacks *gangpb.RankStacks) bool { return stacks.GetRank() == result.Rank }); index >= 0 {
				result.Threads, result.Error = answer.Ranks[index].GetThreads(), answer.Ranks[index].GetError()
			} else if err != nil {
				result.Error = fmt.Sprintf("host %s: %s", host, status.Convert(err).Message())
			}
		}
	}
	return results, ctx.Err()
}

func (c *Client) getHostStacks(ctx context.Context, job *gangpb.Job, host string, rank *uint32) (*gangpb.Stacks, error) {
	agent, err := c.connectToAgent(job.GetAddresses()[host])
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stackTimeout)
	defer cancel()
	return agent.GetStacks(ctx, &gangpb.GetStacksRequest{JobId: job.GetId(), Rank: rank})
}
