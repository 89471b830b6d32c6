package streamcheck

import (
	"testing"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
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
		err := VerifyCounters(test.change(counters{
			{End: &vnetpb.StreamEnd{StreamId: 1, IsInitiator: true}, HasByteCounts: true, WrittenBytes: 10, ConsumedBytes: 1, CapturedBytes: 2},
			{End: &vnetpb.StreamEnd{StreamId: 1}, Rank: 1, HasByteCounts: true, WrittenBytes: 3, ConsumedBytes: 4, CapturedBytes: 6},
		}))
		if (err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected valid=%t", name, err, test.isValid)
		}
	}
}
