package guard

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestFenceRejectsStaleAndRepeatedSteps(t *testing.T) {
	var fence Fence
	for index, test := range []struct {
		operation, sequence, newest uint64
		open                        []uint64
		finish, admitted            bool
		// remaining are the operations from 1 to 7 that are not over afterwards.
		remaining []uint64
	}{
		{operation: 2, sequence: 5, admitted: true, remaining: []uint64{2, 3, 4, 5, 6, 7}},
		{operation: 2, sequence: 5, remaining: []uint64{2, 3, 4, 5, 6, 7}},
		{operation: 1, sequence: 6, remaining: []uint64{2, 3, 4, 5, 6, 7}},
		{operation: 1, sequence: 2, finish: true, admitted: true, remaining: []uint64{2, 3, 4, 5, 6, 7}},
		{operation: 2, sequence: 7, admitted: true, remaining: []uint64{2, 3, 4, 5, 6, 7}},
		{operation: 3, sequence: 10, finish: true, admitted: true, remaining: []uint64{4, 5, 6, 7}},
		{operation: 3, sequence: 9, remaining: []uint64{4, 5, 6, 7}},
		// A step of operation 5 overtakes one of operation 4.
		{operation: 5, sequence: 12, open: []uint64{4}, admitted: true, remaining: []uint64{4, 5, 6, 7}},
		{operation: 4, sequence: 11, admitted: true, remaining: []uint64{4, 5, 6, 7}},
		// The older operation tells that newer ones are over, and their late steps do not reopen them.
		{operation: 4, sequence: 20, newest: 6, admitted: true, remaining: []uint64{4, 7}},
		{operation: 6, sequence: 15, open: []uint64{4}, remaining: []uint64{4, 7}},
	} {
		command := &workerpb.Command{Operation: test.operation, Sequence: test.sequence, NewestOperation: test.newest, OpenOperations: test.open}
		if test.finish {
			command.Step = &workerpb.Command_Finish{Finish: &workerpb.Finish{}}
		}
		err := fence.Admit(command)
		remaining := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7}, fence.IsOver)
		if (err == nil) != test.admitted || !slices.Equal(remaining, test.remaining) {
			t.Errorf("command %d: Admit = %v and operations %v remain; expected %+v", index, err, remaining, test)
		}
	}
}

func TestArrivingRanksKeepTheirWorkAtRiskAcrossTheCommit(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(1000+seconds, 0) }
	source := NewHoldClock(time.Minute, 0)
	source.Start(getTime(0))
	source.RecordCut(getTime(20), 7)
	arriving := source.DescribeWorkAtRisk(getTime(25))
	for savedOperation, expected := range map[uint64]time.Duration{3: 25 * time.Second, 7: 5 * time.Second} {
		destination := NewHoldClock(time.Minute, arriving.PendingOperation)
		destination.RaiseWorkAtRisk(getTime(26), arriving, savedOperation)
		onArrival := destination.GetWorkAtRisk(getTime(26))
		destination.RecordSaved(7)
		if afterCommit := destination.GetWorkAtRisk(getTime(26)); onArrival != expected || afterCommit != 5*time.Second {
			t.Errorf("saved operation %d: work at risk is %v and then %v, expected %v and 5s", savedOperation, onArrival, afterCommit, expected)
		}
	}
}

func TestHoldClockCountsFromTheCutNotTheCommit(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(1000+seconds, 0) }
	clock := NewHoldClock(10*time.Second, 0)
	clock.Start(getTime(0))
	clock.Stop(getTime(4))
	clock.RecordCut(getTime(4), 7)
	clock.Start(getTime(5))
	clock.RecordSaved(6)
	if actual := clock.GetWorkAtRisk(getTime(8)); actual != 7*time.Second {
		t.Errorf("work at risk before the commit is %v, expected 7s", actual)
	}
	clock.RecordSaved(7)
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
