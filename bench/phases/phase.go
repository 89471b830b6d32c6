package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// span is one host's part of a phase.
type span struct {
	host       string
	start, end time.Time
	hasFailed  bool
}

// phase is one command of a coordinator, on all hosts that got it.
type phase struct {
	name  string
	start time.Time
	// spans are in the order of their ends.
	spans []span
}

// getEnd returns the time at which that fraction of the hosts had finished.
func (p phase) getEnd(fraction float64) time.Time {
	return p.spans[min(int(fraction*float64(len(p.spans))), len(p.spans)-1)].end
}

// stepRecord is the line that an agent logs at the end of a command.
type stepRecord struct {
	Time                   time.Time
	Msg, Job, Step, Error  string
	Incarnation, Operation uint64
	Duration               time.Duration
}

// listPhases returns the phases of the agents' logs, which are by host, in the order of their starts.
func listPhases(logs map[string][]byte) []phase {
	phases := map[string]phase{}
	for host, log := range logs {
		repeatCounts := map[string]int{}
		for line := range bytes.Lines(log) {
			var r stepRecord
			if json.Unmarshal(line, &r) != nil || r.Msg != "step" {
				continue
			}
			name := fmt.Sprintf("%s %d.%d %s", r.Job, r.Incarnation, r.Operation, strings.TrimPrefix(r.Step, "*workerpb.Command_"))
			if repeatCounts[name]++; repeatCounts[name] > 1 {
				name = fmt.Sprint(name, " ", repeatCounts[name])
			}
			phases[name] = phase{name: name, spans: append(phases[name].spans, span{host, r.Time.Add(-r.Duration), r.Time, r.Error != ""})}
		}
	}
	list := slices.Collect(maps.Values(phases))
	for index, p := range list {
		list[index].start = slices.MinFunc(p.spans, func(a, b span) int { return a.start.Compare(b.start) }).start
		slices.SortFunc(p.spans, func(a, b span) int { return a.end.Compare(b.end) })
	}
	slices.SortFunc(list, func(a, b phase) int { return a.start.Compare(b.start) })
	return list
}
