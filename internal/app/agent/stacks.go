package agent

import (
	"context"

	"github.com/gang-cluster/gang/api/gangpb"
)

// GetStacks implements gangpb.JobDataServer.
func (s *jobDataService) GetStacks(ctx context.Context, request *gangpb.GetStacksRequest) (*gangpb.Stacks, error) {
	job, err := s.getOwnJob(ctx, request.JobId)
	if err != nil {
		return nil, err
	}
	return s.worker.GetStacks(ctx, job, request.Rank)
}
