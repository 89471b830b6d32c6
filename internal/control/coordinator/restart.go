package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// requestRestart ends the incarnation because a step does not succeed on suspectHosts, which is not empty.
func (c *Coordinator) requestRestart(reason string, suspectHosts ...string) {
	cause := &gangpb.Cause{Kind: gangpb.CauseHostError, Host: suspectHosts[0]}
	c.endIncarnation(&gangpb.RequestRestartRequest{Reason: reason, Cause: cause, SuspectHosts: suspectHosts})
}

// restartAfter ends the incarnation, and passes on the host to which cause is attributed.
func (c *Coordinator) restartAfter(cause error) {
	failure := stepfailure.Classify(cause, workerpb.Transient)
	if failure.Reporter == "" {
		request := &gangpb.RequestRestartRequest{Reason: failure.Message, Cause: stepfailure.BuildCause(failure)}
		if failure.Host != "" {
			request.SuspectHosts = []string{failure.Host}
		}
		if errors.Is(cause, ErrRefused) {
			request.Cause.Kind = gangpb.CauseRefused
		}
		if request.Cause.Image != "" {
			request.Cause.EarlierImages = c.job.Cause.ListLostImages(request.Cause.CheckpointId)
		}
		c.endIncarnation(request)
		return
	}
	peers := []string{failure.Host}
	for _, replica := range c.schedule.failedReplicas {
		if replica.reporter == failure.Reporter && !slices.Contains(peers, replica.host) {
			peers = append(peers, replica.host)
		}
	}
	c.reportBrokenLinks(failure.Message, failure.Host, failure.Reporter, peers)
}

// reportBrokenLinks ends the incarnation because reporter cannot reach peers, which include host.
func (c *Coordinator) reportBrokenLinks(reason, host, reporter string, peers []string) {
	cause := &gangpb.Cause{Kind: gangpb.CauseHostUnreachable, Host: host}
	c.endIncarnation(&gangpb.RequestRestartRequest{Reason: reason, Cause: cause, SuspectHosts: peers, Reporter: reporter})
}

func (c *Coordinator) endIncarnation(request *gangpb.RequestRestartRequest) {
	if !c.isOver() {
		request.Job = c.getIncarnation()
		c.finish(fmt.Errorf("%w: %s", ErrStale, request.Reason))
		c.callLeader(request, func(Reply) {})
	}
}

// restartUnlessFatal restarts the job after the failure of an operation that cannot be undone,
// unless the job is about to end anyway.
func (c *Coordinator) restartUnlessFatal(cause error) {
	if cause == nil || errors.Is(cause, ErrEnding) {
		return
	}
	if failure := stepfailure.Classify(cause, workerpb.Transient); failure.Kind != workerpb.Fatal {
		c.restartAfter(failure)
	}
}
