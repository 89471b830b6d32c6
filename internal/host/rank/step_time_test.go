package rank

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

func TestStepTimeIgnoresOneLongStepAndGrowsWithAnOverdueOne(t *testing.T) {
	var timer stepTimer
	for _, test := range []struct {
		epoch                                         uint64
		milliseconds, stepCount, expectedMilliseconds int64
		isKnown                                       bool
	}{
		{1, 0, 0, 0, false},
		{1, 30_000, 1, 0, false},
		{1, 30_800, 2, 800, true},
		{1, 32_400, 4, 800, true},
		{1, 34_400, 4, 2000, true},
		{1, 36_400, 4, 800, false},
		{1, 36_500, 5, 800, true},
		{2, 100, 1, 0, false},
	} {
		timer.recordSample(&stragglerpb.RankSample{Epoch: test.epoch, ElapsedNanoseconds: test.milliseconds * int64(time.Millisecond), StepCount: test.stepCount})
		if stepTime, isKnown := timer.estimateStepTime(); stepTime.Milliseconds() != test.expectedMilliseconds || isKnown != test.isKnown {
			t.Errorf("the step time is %v, known: %t; expected %+v", stepTime, isKnown, test)
		}
	}
}
