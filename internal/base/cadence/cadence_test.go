package cadence

import (
	"testing"
	"time"
)

func TestAlignedDelayIsPositiveAndNeverLonger(t *testing.T) {
	for _, test := range []struct{ offset, delay, expected time.Duration }{
		{0, Quantum, Quantum},
		{time.Nanosecond, Quantum, Quantum - time.Nanosecond},
		{-time.Nanosecond, Quantum, time.Nanosecond},
		{70 * time.Millisecond, Quantum / 2, 30 * time.Millisecond},
		{30 * time.Millisecond, 500 * time.Millisecond, 470 * time.Millisecond},
	} {
		if actual := alignDelay(time.Unix(1e9, 0).Add(test.offset), test.delay); actual != test.expected {
			t.Errorf("delay %v at offset %v became %v, expected %v", test.delay, test.offset, actual, test.expected)
		}
	}
}
