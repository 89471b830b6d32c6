package rank

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDirectMoveSuspendsCollapsesForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var control collapseControl
		running := control.getContext(t.Context())
		control.suspend()
		if running.Err() == nil || control.getContext(t.Context()).Err() == nil {
			t.Error("a collapse may go on, expected a suspension")
		}
		time.Sleep(collapseSuspension)
		if err := control.getContext(t.Context()).Err(); err != nil {
			t.Errorf("the error after the suspension is %v, expected none", err)
		}
	})
}
