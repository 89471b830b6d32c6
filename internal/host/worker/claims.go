package worker

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
)

const claimRetryDelay = 200 * time.Millisecond

// leaderArbiter implements jobfs.Arbiter.
type leaderArbiter struct{ job *job }

// callLeader repeats call until the leader accepts or rejects it.
func (a leaderArbiter) callLeader(ctx context.Context, call *gangpb.JobCall) (result *gangpb.ClaimResult, err error) {
	err = retry.Until(ctx, claimRetryDelay, func() (bool, error) {
		response, err := a.job.config.CallForJob(ctx, &gangpb.JobIncarnation{JobId: a.job.id, Incarnation: a.job.incarnation}, call)
		result = response.GetClaim()
		code := status.Code(err)
		return code == codes.OK || code == codes.FailedPrecondition || code == codes.PermissionDenied, err
	})
	return result, err
}

func (a leaderArbiter) RequestClaim(ctx context.Context, claim jobfs.Claim) (jobfs.ClaimResult, error) {
	request := &gangpb.Claim{Key: claim.Key, Sequence: claim.Sequence, IsLock: claim.IsLock, IsRename: claim.IsRename, FollowsRemoval: claim.FollowsRemoval}
	result, err := a.callLeader(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_Claim{Claim: request}})
	return jobfs.ClaimResult{IsDenied: len(result.GetDeniedKeys()) > 0, IsEnding: result.GetIsEnding(), IsContended: result.GetIsContended()}, err
}

func (a leaderArbiter) ListClaimedKeys(ctx context.Context, keys []uint64) ([]uint64, error) {
	result, err := a.callLeader(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_QueryClaims{QueryClaims: &gangpb.ClaimQuery{Keys: keys}}})
	return result.GetDeniedKeys(), err
}

func (a leaderArbiter) DescribeOwnClaims(ctx context.Context, restartSequence *uint64) (own jobfs.OwnClaims, err error) {
	result, err := a.callLeader(ctx, &gangpb.JobCall{Kind: &gangpb.JobCall_QueryClaims{QueryClaims: &gangpb.ClaimQuery{RestartSequence: restartSequence}}})
	for _, claim := range result.GetOwnClaims() {
		own.Names = append(own.Names, jobfs.Claim{Key: claim.GetKey(), Sequence: claim.GetSequence(), FollowsRemoval: claim.GetFollowsRemoval()})
	}
	own.IsLockAwaited = result.GetIsContended()
	return own, err
}

func (a leaderArbiter) RequestCut() { wake(a.job.reportDue) }

// newArbiter returns nil on a host without a leader.
func (j *job) newArbiter() jobfs.Arbiter {
	if j.config.CallForJob == nil {
		return nil
	}
	return leaderArbiter{j}
}
