package coordinator

import (
	"errors"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/straggler"
	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

var errNothingToThrottle = errors.New("the commodity zone was idle")

// TraceStragglers passes every further input of the straggler detector to record.
func (c *Coordinator) TraceStragglers(record func(*stragglerpb.TraceRecord)) {
	c.mitigator.SetTrace(record)
}

// mitigate carries out the remedies that the mitigator chooses.
func (c *Coordinator) mitigate() {
	actions, events := c.mitigator.Decide(c.now, c.getWorkAtRisk())
	for _, event := range events {
		c.emit(event)
	}
	for _, action := range actions {
		switch action.Kind {
		case straggler.Throttle:
			c.throttleHost(action)
		case straggler.Migrate:
			request := &gangpb.MigrateRequest{}
			for _, rank := range action.Ranks {
				request.Ranks = append(request.Ranks, uint32(rank))
			}
			c.queueMigration(Task{Migrate: request, remedy: &action})
		case straggler.Restart:
			c.requestRestart(action.Reason, append([]string{action.Host}, action.AvoidHosts...)...)
		}
	}
}

func (c *Coordinator) throttleHost(action straggler.Action) {
	command := &workerpb.Command{Step: &workerpb.Command_Throttle{Throttle: &workerpb.Throttle{Duration: durationpb.New(action.Duration)}}}
	c.broadcast([]string{action.Host}, 0, command, func(answers results, failure *workerpb.Failure) {
		var outcome straggler.Outcome
		switch {
		case failure != nil:
			outcome.Err = failure
		case !answers[0].ThrottledWork:
			outcome.Err = errNothingToThrottle
		}
		c.mitigator.ReportOutcome(c.now, action, outcome)
	})
}
