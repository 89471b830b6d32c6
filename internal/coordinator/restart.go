package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// requestRestart ends the incarnation. Empty names in suspectHosts are ignored.
func (c *Coordinator) requestRestart(reason string, suspectHosts ...string) {
	suspectHosts = slices.DeleteFunc(suspectHosts, func(host string) bool { return host == "" })
	c.endIncarnation(&gangpb.RequestRestartRequest{Reason: reason, SuspectHosts: suspectHosts})
}

// restartAfter ends the incarnation, and passes on whom cause blames.
func (c *Coordinator) restartAfter(cause error) {
	failure := workerpb.ClassifyError(cause, workerpb.Transient)
	if failure.Reporter == "" {
		c.requestRestart(failure.Message, failure.Host)
		return
	}
	peers := []string{failure.Host}
	for _, replica := range c.schedule.failedReplicas {
		if replica.reporter == failure.Reporter && !slices.Contains(peers, replica.host) {
			peers = append(peers, replica.host)
		}
	}
	c.reportBrokenLinks(failure.Message, failure.Reporter, peers)
}

// reportBrokenLinks ends the incarnation because reporter cannot reach peers.
func (c *Coordinator) reportBrokenLinks(reason, reporter string, peers []string) {
	c.endIncarnation(&gangpb.RequestRestartRequest{Reason: reason, SuspectHosts: peers, Reporter: reporter})
}

func (c *Coordinator) endIncarnation(request *gangpb.RequestRestartRequest) {
	if !c.done {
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
	if failure := workerpb.ClassifyError(cause, workerpb.Transient); failure.Kind != workerpb.Fatal {
		c.restartAfter(failure)
	}
}
