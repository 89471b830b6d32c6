package agent

import (
	"context"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
)

// A job commits checkpoints while only its coordinator's host reaches the leader. Its other hosts then learn
// from that host which pins the leader has released, because their disks would otherwise keep every checkpoint.

const retentionFetchTimeout = 5 * time.Second

func (s *agentService) GetRetention(_ context.Context, target *gangpb.JobIncarnation) (*gangpb.Retention, error) {
	retention := &gangpb.Retention{JobId: target.GetJobId()}
	for _, entry := range s.directive.Load().GetRetention() {
		if entry.JobId == target.GetJobId() {
			retention.Floor, retention.Abandoned = entry.Floor, entry.Abandoned
		}
	}
	return retention, nil
}

// fetchRetentionFromCoordinators runs until the agent stops, and sends nothing while it hears the leader.
func (a *agent) fetchRetentionFromCoordinators() error {
	for {
		select {
		case <-a.ctx.Done():
			return nil
		case <-cadence.After(inventoryInterval):
		}
		if time.Since(a.getLeaderContactTime()) < 2*inventoryInterval {
			continue
		}
		var fetches sync.WaitGroup
		directive := a.directive.Load()
		for _, target := range directive.GetIncarnations() {
			if address := directive.CoordinatorAddresses[target.JobId]; address != "" {
				fetches.Go(func() {
					if err := a.fetchRetention(target, address); err != nil {
						a.config.Logger.Debug("cannot apply a job's retention from its coordinator", "job", target.JobId, "error", err)
					}
				})
			}
		}
		fetches.Wait()
	}
}

func (a *agent) fetchRetention(target *gangpb.JobIncarnation, coordinatorAddress string) error {
	conn, err := a.peers.Get(coordinatorAddress)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.ctx, retentionFetchTimeout)
	defer cancel()
	answer, err := gangpb.NewAgentClient(conn).GetRetention(ctx, target)
	if err != nil {
		return err
	}
	// A host that runs one job decides nothing about another, and removes none.
	return a.retention.releaseStorage(&gangpb.Retention{JobId: target.JobId, Floor: answer.Floor, Abandoned: answer.Abandoned})
}
