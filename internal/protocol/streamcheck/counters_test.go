package streamcheck

import (
	"testing"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestVerifyCounters(t *testing.T) {
	type counters = []*vnetpb.StreamCounters
	for name, test := range map[string]struct {
		change  func(counters) counters
		isValid bool
	}{
		"consistent":       {func(c counters) counters { return c }, true},
		"finished alone":   {func(c counters) counters { c[0].Finished = true; return c[:1] }, true},
		"lost byte":        {func(c counters) counters { c[1].CapturedBytes--; return c }, false},
		"duplicated byte":  {func(c counters) counters { c[0].CapturedBytes++; return c }, false},
		"missing end":      {func(c counters) counters { return c[:1] }, false},
		"repeated end":     {func(c counters) counters { return append(c, c[0]) }, false},
		"one end finished": {func(c counters) counters { c[0].Finished = true; return c }, false},
	} {
		changed := test.change(counters{
			{End: &vnetpb.StreamEnd{StreamId: 1, IsInitiator: true}, HasByteCounts: true, WrittenBytes: 10, ConsumedBytes: 1, CapturedBytes: 2},
			{End: &vnetpb.StreamEnd{StreamId: 1}, Rank: 1, HasByteCounts: true, WrittenBytes: 3, ConsumedBytes: 4, CapturedBytes: 6},
		})
		// The first host has so many other streams, to the second, that it sends a digest.
		results := []*workerpb.Result{{Counters: changed[:1:1]}, {Counters: changed[1:]}}
		for index := range uint64(2 * MaxSentCounterCount) {
			end := &vnetpb.StreamEnd{StreamId: 2 + index/2, IsInitiator: index%2 == 0}
			results[index%2].Counters = append(results[index%2].Counters, &vnetpb.StreamCounters{End: end, HasByteCounts: true, WrittenBytes: index, ConsumedBytes: index ^ 1})
		}
		if Summarize(results[0]); len(results[0].Counters) > 0 {
			t.Fatalf("%d counters remain, expected only a digest", len(results[0].Counters))
		}
		for _, err := range []error{VerifyCounters(changed), VerifyResults(results)} {
			if (err == nil) != test.isValid {
				t.Errorf("%s: error is %v, expected valid=%t", name, err, test.isValid)
			}
		}
	}
}
