package coordinator

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

var errNothingToThrottle = errors.New("the neighbor has ended")

// TraceStragglers passes every further input of the straggler detector to record.
func (c *Coordinator) TraceStragglers(record func(*stragglerpb.TraceRecord)) {
	c.mitigator.SetTrace(record)
}

// calibrateCosts takes a duration of 0 if the time of the save is unknown. presavedBytes is the part of the checkpoint that had stopped changing.
func (c *Coordinator) calibrateCosts(checkpoint *gangpb.Checkpoint, presavedBytes uint64, duration time.Duration) {
	var sizes []uint64
	for _, image := range checkpoint.GetRanks() {
		sizes = append(sizes, image.GetSizeBytes())
	}
	c.mitigator.RecordCheckpoint(sizes, checkpoint.GetStoredBytes(), duration)
	c.mitigator.RecordPresave(presavedBytes)
}

func (c *Coordinator) restartAsRemedy(action straggler.Action) {
	c.requestRestart(action.Reason, append([]string{action.Host}, action.AvoidHosts...)...)
}

// mitigate carries out the remedies that the mitigator chooses.
func (c *Coordinator) mitigate() {
	c.probeLink()
	c.mitigator.SetTransferring(c.isSaving() || c.isPrecopying())
	actions, events := c.mitigator.Decide(c.now, c.getWorkAtRisk())
	for _, event := range events {
		c.emit(event)
	}
	for _, action := range actions {
		switch action.Kind {
		case straggler.Repin:
			c.repinRanks(action)
		case straggler.Throttle:
			c.throttleNeighbor(action)
		case straggler.Migrate, straggler.Restart:
			// A restart first reserves a destination, unless a migration shows that there is one.
			if action.Kind == straggler.Restart && c.migration != nil {
				c.restartAsRemedy(action)
			} else {
				c.queueMigration(Task{Migrate: &gangpb.MigrateRequest{Ranks: listRankNumbers(action)}, remedy: &action})
			}
		}
	}
}

func (c *Coordinator) throttleNeighbor(action straggler.Action) {
	step := &workerpb.Throttle{Duration: durationpb.New(action.Duration), Restraint: action.Restraint}
	c.broadcast([]string{action.Host}, 0, &workerpb.Command{Step: &workerpb.Command_Throttle{Throttle: step}}, func(answers results, failure *workerpb.Failure) {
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

func (c *Coordinator) repinRanks(action straggler.Action) {
	step := &workerpb.Repin{Ranks: listRankNumbers(action)}
	c.broadcast([]string{action.Host}, 0, &workerpb.Command{Step: &workerpb.Command_Repin{Repin: step}}, func(answers results, failure *workerpb.Failure) {
		var outcome straggler.Outcome
		switch {
		case failure != nil:
			outcome.Err = failure
		case len(answers[0].Repinned) == 0:
			outcome.Err = straggler.ErrNoQuietCore
		default:
			for _, repinned := range answers[0].Repinned {
				c.reportRepin(action, repinned)
			}
		}
		c.mitigator.ReportOutcome(c.now, action, outcome)
	})
}

func (c *Coordinator) reportRepin(action straggler.Action, repinned *workerpb.RepinnedRank) {
	from, to := formatCPUs(repinned.FromCpus), formatCPUs(repinned.ToCpus)
	c.emit(&gangpb.Event{
		Type: gangpb.EventRankRepinned, Rank: &repinned.Rank, Host: action.Host,
		Message: fmt.Sprintf("rank %d changed from CPU %s to CPU %s of %s, because %s", repinned.Rank, from, to, action.Host, action.Reason),
		Labels:  map[string]string{"from_cpus": from, "to_cpus": to},
	})
}

func formatCPUs(cpus []int32) string {
	numbers := make([]string, len(cpus))
	for index, cpu := range cpus {
		numbers[index] = strconv.Itoa(int(cpu))
	}
	return strings.Join(numbers, ",")
}

func listRankNumbers(action straggler.Action) []uint32 {
	ranks := make([]uint32, len(action.Ranks))
	for index, rank := range action.Ranks {
		ranks[index] = uint32(rank)
	}
	return ranks
}
