package zone

import (
	"slices"
	"testing"
	"time"
)

func TestWeightIsRaisedForLongerWhileCompetitionReturns(t *testing.T) {
	var control weightControl
	var raisedSeconds []int
	for second := range 40 {
		if control.update(time.Unix(int64(1000+second), 0), slices.Contains([]int{2, 7, 30}, second)) {
			raisedSeconds = append(raisedSeconds, second)
		}
	}
	if expected := []int{2, 3, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 30, 31, 32, 33}; !slices.Equal(raisedSeconds, expected) {
		t.Errorf("the weight is raised in seconds %v, expected %v", raisedSeconds, expected)
	}
}
