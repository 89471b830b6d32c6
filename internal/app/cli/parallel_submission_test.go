package cli

import (
	"errors"
	"sync/atomic"
	"testing"
)

func TestParallelSubmissionsAreAllReportedInOrder(t *testing.T) {
	const count = 10 * parallelSubmissionCount
	for _, failingIndex := range []int{count, 0} {
		var callCount atomic.Int64
		resultCount, secondStarted := 0, make(chan struct{})
		for index, result := range submitInParallel(count, func(index int) (result submission) {
			callCount.Add(1)
			switch index {
			case 0:
				<-secondStarted
			case 1:
				close(secondStarted)
			}
			if index >= failingIndex {
				result.err = errors.New("refused")
			}
			return result
		}) {
			if index != resultCount || (result.err != nil) != (index >= failingIndex) {
				t.Fatalf("result %d has index %d and error %v", resultCount, index, result.err)
			}
			resultCount++
		}
		if int64(resultCount) != callCount.Load() || failingIndex == count && resultCount != count || failingIndex == 0 && resultCount > parallelSubmissionCount {
			t.Errorf("with errors from index %d on, there are %d results of %d calls", failingIndex, resultCount, callCount.Load())
		}
	}
}
