package straggler

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Values of the label "result" of a mitigation_assessed event.
const (
	resultEffective   = "effective"
	resultIneffective = "ineffective"
	resultFailed      = "failed"
	resultStarted     = "started"
	resultSkipped     = "skipped"
)

// getSlowdown returns the increase in step time, where 0.2 is 20% longer.
func (f finding) getSlowdown() float64 { return f.stallShare / max(1-f.stallShare, 0.001) }

func (f finding) describe() string {
	return fmt.Sprintf("rank %d on %s slows the job by %.0f%%: %s", f.rank, f.host, 100*f.getSlowdown(), f.cause.describe())
}

func (f finding) getEvidence() map[string]float64 {
	return map[string]float64{
		"slowdown_ratio":     1 + f.getSlowdown(),
		"lost_time_ratio":    f.lostShare,
		"mpi_time_ratio":     f.rates[insideMPI],
		"run_delay_ratio":    f.rates[runDelay],
		"steal_ratio":        f.rates[steal],
		"disk_queue_length":  f.rates[diskQueue],
		"commodity_cpus":     f.rates[commodityCPU],
		"neighbor_cpus":      max(0, f.rates[neighborCPU]),
		"memory_probe_ratio": f.probeRatio,
	}
}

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

func (m *Mitigator) reportStraggler(now time.Time, f finding) {
	m.emit(now, f.rank, &gangpb.Event{
		Type: gangpb.EventStragglerDetected, Host: f.host, Message: f.describe(),
		Numbers: f.getEvidence(), Labels: map[string]string{"cause": string(f.cause)},
	})
}

func (m *Mitigator) reportEnd(now time.Time, host *hostState) {
	e := host.episode
	for _, rank := range e.namedRanks {
		m.emit(now, rank, &gangpb.Event{
			Type: gangpb.EventStragglerEnded, Host: host.name,
			Message: fmt.Sprintf("rank %d on %s no longer slows the job; the noise cost %.2f s", rank, host.name, e.stall.Seconds()),
			Numbers: map[string]float64{"stall_seconds": e.stall.Seconds(), "duration_seconds": host.stragglerTime.Sub(e.start).Seconds()},
		})
	}
}

func (m *Mitigator) reportThrottle(now time.Time, action Action, f finding) {
	numbers := f.getEvidence()
	numbers["duration_seconds"] = action.Duration.Seconds()
	numbers["predicted_cost_seconds"] = action.PredictedCost.Seconds()
	m.emit(now, f.rank, &gangpb.Event{
		Type: gangpb.EventZoneThrottled, Host: f.host, Message: action.Reason,
		Numbers: numbers, Labels: map[string]string{"cause": string(f.cause)},
	})
}

// reportAssessment reports the result of action. attempt is nil for a throttle.
func (m *Mitigator) reportAssessment(now time.Time, action Action, result, message string, attempt *move) {
	numbers := map[string]float64{
		"predicted_cost_seconds": action.PredictedCost.Seconds(),
		"actual_cost_seconds":    0,
		"stall_ratio_after":      m.stallShare,
	}
	if attempt != nil {
		numbers["actual_cost_seconds"] = attempt.actualCost.Seconds()
		numbers["stall_seconds"] = attempt.stall.Seconds()
		numbers["stall_ratio_before"] = attempt.worst.stallShare
		maps.Copy(numbers, attempt.worst.getEvidence())
	}
	m.emit(now, action.Ranks[0], &gangpb.Event{
		Type: gangpb.EventMitigationAssessed, Host: action.Host, Message: message,
		Numbers: numbers, Labels: map[string]string{"action": action.Kind.String(), "result": result},
	})
}

// reportRefusal reports why the named ranks of an episode stay, once for each reason.
func (m *Mitigator) reportRefusal(now time.Time, e *episode, action Action, reason string) {
	if e.refusal != reason && len(e.namedRanks) > 0 {
		e.refusal = reason
		m.reportAssessment(now, action, resultSkipped, describeRefusal(action, reason), &move{stall: e.stall, worst: e.worst})
	}
}

func describeRefusal(action Action, reason string) string {
	return fmt.Sprintf("not moving %s from %s: %s", formatRanks(action.Ranks), action.Host, reason)
}
