package store

import (
	"testing"

	"github.com/gang-cluster/gang/internal/storage/pacing"
)

func TestOnlyRepairLetsOthersRepeatItsDownload(t *testing.T) {
	l := startHost(t).writeDense(t, pageSize).lineage
	absent := block{address: address{segmentID: 1, page: 1}}
	for class, expected := range map[pacing.Class]bool{pacing.Repair: false, pacing.Precopy: true, pacing.Urgent: true} {
		finish, err := l.beginDownload(pacing.WithClass(t.Context(), class), []block{absent})
		checkNoError(t, err)
		if isAwaited := l.downloads[absent.address] != nil; isAwaited != expected {
			t.Errorf("other reads wait for a download of class %v: %t, expected %t", class, isAwaited, expected)
		}
		finish()
	}
}
