package agent

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// notifyLeader repeats call until the leader accepts or rejects it, or ctx ends, and logs a rejection.
func (a *agent) notifyLeader(ctx context.Context, subject string, call func() error) {
	if err := callUntilAnswered(ctx, call); err != nil && ctx.Err() == nil {
		a.config.Logger.Info("the leader rejected a report", "subject", subject, "error", err)
	}
}

func callUntilAnswered(ctx context.Context, call func() error) error {
	return retry.Until(ctx, reconnectDelay, func() (bool, error) {
		err := call()
		code := status.Code(err)
		return code != codes.Unavailable && code != codes.Unknown && code != codes.Internal, err
	})
}

func (a *agent) reportDamage(jobID string, reference store.Reference, generation store.Generation) {
	request := &gangpb.ReportDamagedCopyRequest{
		JobId: jobID, Reference: reference, Host: a.config.Name,
		Generation: &gangpb.Generation{Incarnation: generation.Incarnation, Operation: generation.Operation},
	}
	go a.notifyLeader(a.ctx, "damaged copy of job "+jobID, func() error {
		_, err := a.control.ReportDamagedCopy(a.ctx, request)
		return err
	})
}

// requestRestart ends an incarnation that other managers have stopped, before their restore was undone.
func (a *agent) requestRestart(job *gangpb.Job) {
	a.notifyLeader(a.ctx, "restart of job "+job.Id, func() error {
		_, err := a.control.RequestRestart(a.ctx, &gangpb.RequestRestartRequest{
			Job: getIncarnation(job), Reason: "managers with other records had stopped its ranks", Cause: &gangpb.Cause{Kind: gangpb.CauseRequested},
		})
		return err
	})
}
