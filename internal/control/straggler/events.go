package straggler

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

// Values of the label "result" of a mitigation_assessed event.
const (
	resultEffective   = "effective"
	resultIneffective = "ineffective"
	resultFailed      = "failed"
	resultStarted     = "started"
	resultSkipped     = "skipped"
)

func formatRanks(ranks []int) string {
	numbers := make([]string, len(ranks))
	for index, rank := range ranks {
		numbers[index] = strconv.Itoa(rank)
	}
	if len(ranks) == 1 {
		return "rank " + numbers[0]
	}
	return "ranks " + strings.Join(numbers, ", ")
}

// emit queues event for the next result of Decide, and makes its message the job's summary.
func (m *Mitigator) emit(now time.Time, rank int, event *gangpb.Event) {
	event.Time, event.Rank = timestamppb.New(now), proto.Uint32(uint32(rank))
	m.events, m.summary = append(m.events, event), event.Message
}

func (m *Mitigator) reportStraggler(now time.Time, f detection.Finding) {
	m.emit(now, f.Rank, &gangpb.Event{
		Type: gangpb.EventStragglerDetected, Host: f.Host, Message: f.String(),
		Numbers: f.GetEvidence(), Labels: map[string]string{"cause": string(f.Cause)},
	})
}

func (m *Mitigator) reportEnd(now time.Time, host *hostState) {
	e := host.episode
	for _, rank := range e.namedRanks {
		m.emit(now, rank, &gangpb.Event{
			Type: gangpb.EventStragglerEnded, Host: host.name,
			Message: fmt.Sprintf("rank %d on %s no longer slows the job; the noise cost %.2f s", rank, host.name, e.stall.Seconds()),
			Numbers: map[string]float64{"stall_seconds": e.stall.Seconds(), "duration_seconds": e.lossTime.Sub(e.start).Seconds()},
		})
	}
}

func (m *Mitigator) reportThrottle(now time.Time, action Action, f detection.Finding) {
	numbers := f.GetEvidence()
	numbers["duration_seconds"] = action.Duration.Seconds()
	numbers["predicted_cost_seconds"] = action.PredictedCost.Seconds()
	m.emit(now, f.Rank, &gangpb.Event{
		Type: gangpb.EventZoneThrottled, Host: f.Host, Message: action.Reason,
		Numbers: numbers, Labels: map[string]string{"cause": string(f.Cause), "neighbor": action.Restraint.Neighbor},
	})
}

func (m *Mitigator) reportAssessment(now time.Time, a *attempt, result, message string) {
	numbers := a.worst.GetEvidence()
	maps.Copy(numbers, map[string]float64{
		"predicted_cost_seconds": a.action.PredictedCost.Seconds(),
		"actual_cost_seconds":    a.actualCost.Seconds(),
		"stall_seconds":          a.stall.Seconds(),
		"stall_ratio_before":     a.worst.StallShare,
		"stall_ratio_after":      m.stallShare,
	})
	m.emit(now, a.action.Ranks[0], &gangpb.Event{
		Type: gangpb.EventMitigationAssessed, Host: a.action.Host, Message: message,
		Numbers: numbers, Labels: map[string]string{"action": a.action.Kind.String(), "result": result},
	})
}

// reportEffect reports the assessment of a remedy, in a sentence from subject to suffix.
func (m *Mitigator) reportEffect(now time.Time, a *attempt, isEffective bool, subject, suffix string) {
	if isEffective {
		m.reportAssessment(now, a, resultEffective, subject+" restored the step time"+suffix)
	} else {
		m.reportAssessment(now, a, resultIneffective, subject+" did not make the job faster"+suffix)
	}
}

// reportRefusal reports why the named ranks of an episode stay, once for each reason. Its details follow a colon.
func (m *Mitigator) reportRefusal(now time.Time, e *episode, a *attempt, reason string) {
	if kind, _, _ := strings.Cut(reason, ":"); !slices.Contains(e.refusals, kind) && len(e.namedRanks) > 0 {
		e.refusals = append(e.refusals, kind)
		m.reportAssessment(now, a, resultSkipped, describeRefusal(a.action, reason))
	}
}

func describeRefusal(action Action, reason string) string {
	return fmt.Sprintf("not moving %s from %s: %s", formatRanks(action.Ranks), action.Host, reason)
}
