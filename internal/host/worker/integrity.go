package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// A crash makes the surviving ranks fail too, and a script may then report that to a server. The restart
// undoes the failure but not the report, so nothing leaves a job until all its hosts have confirmed that they are intact.

// RecordPlacements takes the records of the jobs that this host coordinates.
func (h *Host) RecordPlacements(records []*gangpb.Job) {
	for _, record := range records {
		if j, shared := h.findShared(record.Id); shared != nil && j.incarnation == record.Incarnation {
			shared.placedJob.Store(record)
		}
	}
}

// CheckIntegrity implements workerpb.WorkerServer.
func (h *Host) CheckIntegrity(_ context.Context, target *gangpb.JobIncarnation) (*emptypb.Empty, error) {
	j, _ := h.findShared(target.GetJobId())
	if j == nil || j.incarnation != target.GetIncarnation() {
		return nil, fmt.Errorf("host %s does not run incarnation %d of job %s", h.config.Name, target.GetIncarnation(), target.GetJobId())
	}
	j.mu.Lock()
	group, failure := j.group, j.failure
	j.mu.Unlock()
	switch {
	case j.stop.hasBegun.Load():
		return &emptypb.Empty{}, nil
	case failure != nil:
		return nil, failure
	case slices.ContainsFunc(j.listMembers(), func(m *member) bool { return m.GetExit().GetUnexplainedKill() }):
		return nil, errors.New("a rank was killed from outside")
	case group == nil:
		return &emptypb.Empty{}, nil
	default:
		return &emptypb.Empty{}, group.CheckStreams()
	}
}

// waitUntilIntact returns once each host with ranks has passed CheckIntegrity since the call, while this one is a member of the cluster.
func (j *job) waitUntilIntact(ctx context.Context, shared *sharedState) error {
	if err := retry.UntilSuccess(ctx, peerPingInterval, func() error { return j.checkHosts(ctx, shared.placedJob.Load()) }); err != nil {
		return err
	}
	return j.config.WaitUntilMember(ctx)
}

func (j *job) checkHosts(ctx context.Context, record *gangpb.Job) error {
	ctx, cancel := context.WithTimeout(ctx, j.config.FailureTimeout.Get())
	defer cancel()
	var checks errgroup.Group
	isChecked := map[string]bool{}
	for _, placement := range record.Ranks {
		if isChecked[placement.Host] {
			continue
		}
		isChecked[placement.Host] = true
		checks.Go(func() error {
			client, err := j.config.ConnectWorker(record.Addresses[placement.Host].GetControl())
			if err == nil {
				_, err = client.CheckIntegrity(ctx, &gangpb.JobIncarnation{JobId: j.id, Incarnation: j.incarnation})
			}
			return err
		})
	}
	return checks.Wait()
}
