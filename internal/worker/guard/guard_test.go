package guard

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

func TestFenceRejectsStaleAndRepeatedSteps(t *testing.T) {
	var fence Fence
	for index, test := range []struct {
		operation, sequence uint64
		settle, admitted    bool
		settledOperation    uint64
	}{
		{operation: 2, sequence: 5, admitted: true, settledOperation: 1},
		{operation: 2, sequence: 5},
		{operation: 1, sequence: 6},
		{operation: 1, sequence: 2, settle: true, admitted: true, settledOperation: 1},
		{operation: 2, sequence: 7, admitted: true, settledOperation: 1},
		{operation: 3, sequence: 10, settle: true, admitted: true, settledOperation: 3},
		{operation: 3, sequence: 9},
		{operation: 4, sequence: 11, admitted: true, settledOperation: 3},
	} {
		command := &workerpb.Command{Operation: test.operation, Sequence: test.sequence}
		if test.settle {
			command.Step = &workerpb.Command_Settle{Settle: &workerpb.Settle{}}
		}
		settledOperation, err := fence.Admit(command)
		if (err == nil) != test.admitted || settledOperation != test.settledOperation {
			t.Errorf("command %d: Admit = %d, %v; expected %+v", index, settledOperation, err, test)
		}
	}
}

func TestHoldClockCountsFromTheCutNotTheCommit(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(1000+seconds, 0) }
	clock := NewHoldClock(10*time.Second, 0)
	clock.Start(getTime(0))
	clock.Stop(getTime(4))
	clock.NoteCut(getTime(4), 7)
	clock.Start(getTime(5))
	clock.NoteSaved(6)
	if actual := clock.GetWorkAtRisk(getTime(8)); actual != 7*time.Second {
		t.Errorf("work at risk before the commit is %v, expected 7s", actual)
	}
	clock.NoteSaved(7)
	if actual := clock.GetWorkAtRisk(getTime(8)); actual != 3*time.Second {
		t.Errorf("work at risk after the commit is %v, expected 3s", actual)
	}
	for range 100 {
		clock.GrantSlack()
	}
	if remaining := clock.GetRemaining(getTime(15)); remaining >= 0 {
		t.Errorf("%v remain one interval after the cut, expected a hold", remaining)
	}
}

func TestHoldLeavesRoomForALateAgent(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 10 * time.Second, 10 * time.Minute} {
		clock := NewHoldClock(interval, 0)
		for range 100 {
			clock.GrantSlack()
		}
		if margin := interval - clock.GetRemaining(time.Time{}); margin < 125*time.Millisecond {
			t.Errorf("an interval of %v is held %v before its end, expected at least 125ms", interval, margin)
		}
	}
}
