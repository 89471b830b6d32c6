package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// traceDirectorySuffix follows a recording's path in that of its GANG_TRACE_DIRECTORY.
const traceDirectorySuffix = "-traces"

// A detector returns its events for a trace, which starts with a placement.
type detector func(trace []*stragglerpb.TraceRecord) []harness.Event

var detectors = map[string]detector{
	"product": detectAsProduct,
	"peers":   func(trace []*stragglerpb.TraceRecord) []harness.Event { return detectByTiming(trace, false) },
	"history": func(trace []*stragglerpb.TraceRecord) []harness.Event { return detectByTiming(trace, true) },
}

// replay replaces the recording's detections with those of the named detector in the job's trace.
func (r *recording) replay(traceDirectory, name string) error {
	detect := detectors[name]
	if detect == nil {
		return fmt.Errorf("--detector is %q, expected one of %v", name, slices.Sorted(maps.Keys(detectors)))
	}
	trace, err := readTrace(filepath.Join(traceDirectory, r.JobID+"-1.trace"))
	if err != nil {
		return err
	}
	isDetection := func(event harness.Event) bool {
		return event.Type == gangpb.EventStragglerDetected || event.Type == gangpb.EventStragglerEnded
	}
	r.Events = append(slices.DeleteFunc(r.Events, isDetection), detect(trace)...)
	slices.SortStableFunc(r.Events, func(a, b harness.Event) int { return a.Time.Compare(b.Time) })
	return nil
}

func readTrace(path string) (trace []*stragglerpb.TraceRecord, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if trace, err = decodeTrace(file); err != nil {
		return nil, fmt.Errorf("read trace %s: %w", path, err)
	}
	return trace, nil
}

func decodeTrace(source io.Reader) (trace []*stragglerpb.TraceRecord, err error) {
	for reader := bufio.NewReader(source); ; {
		record := &stragglerpb.TraceRecord{}
		if err := protodelim.UnmarshalFrom(reader, record); errors.Is(err, io.EOF) && len(trace) > 0 {
			return trace, nil
		} else if err != nil {
			return nil, fmt.Errorf("record %d: %w", len(trace), err)
		}
		trace = append(trace, record)
	}
}

// replayTrace passes trace to mitigator, and each of its decisions to handle.
func replayTrace(trace []*stragglerpb.TraceRecord, mitigator *straggler.Mitigator, handle func(time.Time, []straggler.Action, []*gangpb.Event)) {
	var tickTime time.Time
	for _, record := range trace {
		if record.Placement != nil {
			mitigator.SetPlacement(record.Placement)
			continue
		}
		now := time.Unix(0, record.UnixNanoseconds)
		if tickTime.IsZero() {
			tickTime = now
		}
		for ; tickTime.Before(now); tickTime = tickTime.Add(coordinator.TickInterval) {
			actions, events := mitigator.Decide(tickTime, 0)
			handle(tickTime, actions, events)
		}
		if record.Host == "" {
			mitigator.RecordPause(now.Add(-time.Duration(record.PauseNanoseconds)), now)
		} else {
			mitigator.SetTransferring(record.IsTransferring)
			mitigator.Observe(now, record.Host, record.Samples, record.Signals)
		}
	}
}

func detectAsProduct(trace []*stragglerpb.TraceRecord) (events []harness.Event) {
	mitigator := straggler.NewMitigator(straggler.Config{RankCount: len(trace[0].Placement)})
	replayTrace(trace, mitigator, func(now time.Time, _ []straggler.Action, decided []*gangpb.Event) {
		for _, event := range decided {
			events = append(events, harness.Event{Time: now, Type: event.Type, Rank: int(event.GetRank()), Host: event.Host, Message: event.Message})
		}
	})
	return events
}

// decision is the first request for one kind of remedy in an episode.
type decision struct {
	offset time.Duration
	straggler.Action
}

// listDecisions returns the remedies that the product would start on trace, if a move were as cheap as
// possible. A trace cannot react, so each is refused.
func listDecisions(trace []*stragglerpb.TraceRecord) (decisions []decision) {
	mitigator := straggler.NewMitigator(straggler.Config{RankCount: len(trace[0].Placement), Enabled: true})
	kindsByHost := map[string][]straggler.ActionKind{}
	var start time.Time
	replayTrace(trace, mitigator, func(now time.Time, actions []straggler.Action, events []*gangpb.Event) {
		if start.IsZero() {
			start = now
		}
		for _, event := range events {
			if event.Type == gangpb.EventStragglerEnded {
				delete(kindsByHost, event.Host)
			}
		}
		for _, action := range actions {
			mitigator.ReportOutcome(now, action, straggler.Outcome{Err: straggler.ErrNoDestination})
			if !slices.Contains(kindsByHost[action.Host], action.Kind) {
				kindsByHost[action.Host] = append(kindsByHost[action.Host], action.Kind)
				decisions = append(decisions, decision{now.Sub(start), action})
			}
		}
	})
	return decisions
}

func printDecisions(tracePath string) error {
	trace, err := readTrace(tracePath)
	if err != nil {
		return err
	}
	for _, d := range listDecisions(trace) {
		fmt.Printf("%.1f s: %s: %s\n", d.offset.Seconds(), d.Kind, d.Reason)
	}
	return nil
}

// detectByTiming uses no evidence from hosts. It names a rank whose time outside MPI, in its last
// windowSampleCount samples, is minRatio times the median rank's. With usesHistory, each rank's time
// is first divided by its own moving average.
func detectByTiming(trace []*stragglerpb.TraceRecord, usesHistory bool) (events []harness.Event) {
	const windowSampleCount, minRatio, historyWeight, episodeTimeout = 6, 1.1, 0.02, time.Second
	rankCount := len(trace[0].Placement)
	samples, slowTimes := make([][]*stragglerpb.RankSample, rankCount), make([]time.Time, rankCount)
	values, averages := make([]float64, rankCount), slices.Repeat([]float64{1}, rankCount)
	for _, record := range trace {
		now := time.Unix(0, record.UnixNanoseconds)
		for _, last := range record.Samples {
			rank := int(last.Rank)
			samples[rank] = append(samples[rank][max(0, len(samples[rank])-windowSampleCount):], last)
			first := samples[rank][0]
			if len(samples[rank]) <= windowSampleCount || first.Epoch != last.Epoch || last.Epoch == 0 {
				continue
			}
			outside := 1 - float64(last.MpiNanoseconds-first.MpiNanoseconds)/float64(last.ElapsedNanoseconds-first.ElapsedNanoseconds)
			if values[rank] = outside / averages[rank]; usesHistory {
				averages[rank] += historyWeight * (outside - averages[rank])
			}
			if values[rank] < minRatio*harness.GetQuantile(values, 0.5) {
				continue
			}
			if now.Sub(slowTimes[rank]) > episodeTimeout {
				events = append(events, harness.Event{Time: now, Type: gangpb.EventStragglerDetected, Rank: rank},
					harness.Event{Time: now, Type: gangpb.EventStragglerEnded, Rank: rank})
			}
			slowTimes[rank] = now
		}
	}
	return events
}
