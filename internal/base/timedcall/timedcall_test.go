package timedcall

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRunTimesOutAndJoinsTheRunningFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var call Call[int]
		if value, ok := call.Run(time.Second, func() int { time.Sleep(time.Minute); return 1 }); ok {
			t.Errorf("value is %d, expected a timeout", value)
		}
		for expected := 1; expected <= 2; expected++ {
			if value, ok := call.Run(time.Hour, func() int { return 2 }); !ok || value != expected {
				t.Errorf("value is %d and ok is %t, expected %d", value, ok, expected)
			}
		}
	})
}
