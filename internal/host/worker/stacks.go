package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// stackTimeout bounds the wait for a host's ranks that are paused or cannot be stopped, and for their symbols.
const stackTimeout = 20 * time.Second

// StackReader is a Rank whose call stacks can be read at any time.
type StackReader interface {
	// ReadStacks returns an entry for each MPI rank of the VM.
	ReadStacks(ctx context.Context) []*gangpb.RankStacks
}

// GetStacks returns the stacks of this host's ranks of job, or only of rank if that is not nil.
func (h *Host) GetStacks(ctx context.Context, job *gangpb.Job, rank *uint32) (*gangpb.Stacks, error) {
	j, _ := h.findShared(job.Id)
	if j == nil || j.incarnation != job.Incarnation {
		return nil, status.Errorf(codes.Unavailable, "host %s does not run job %s now", h.config.Name, job.Id)
	}
	ctx, cancel := context.WithTimeout(ctx, stackTimeout)
	defer cancel()
	members := j.listMembers()
	results := make([][]*gangpb.RankStacks, len(members))
	var readers sync.WaitGroup
	for index, m := range members {
		if reader, isReader := m.Rank.(StackReader); isReader && (rank == nil || int(*rank)/job.Spec.GetVMSize() == m.index) {
			readers.Go(func() { results[index] = reader.ReadStacks(ctx) })
		}
	}
	readers.Wait()
	isOther := func(stacks *gangpb.RankStacks) bool { return rank != nil && stacks.Rank != *rank }
	return &gangpb.Stacks{Ranks: slices.DeleteFunc(slices.Concat(results...), isOther)}, nil
}
