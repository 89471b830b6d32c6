package sequencer

import (
	"testing"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestReturningIncarnationRejectsDelayedCommands(t *testing.T) {
	delayed := &workerpb.Command{Operation: 31, Sequence: 1}
	for incarnation, isAdmissionExpected := range map[uint64]bool{3: false, 4: true} {
		var history FenceHistory
		closed, created := New("host", 3), New("host", incarnation)
		if err := closed.fence.Admit(&workerpb.Command{Operation: 32, Sequence: 2}); err != nil {
			t.Fatal(err)
		}
		history.RecordClosed("job", closed)
		history.RestoreFence("job", created)
		if err := created.fence.Admit(delayed); (err == nil) != isAdmissionExpected {
			t.Errorf("incarnation %d answers a command of operation 31 with %v, expected admission: %t", incarnation, err, isAdmissionExpected)
		}
	}
}
