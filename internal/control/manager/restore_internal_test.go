package manager

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

func TestStagedBackupBesideRecordsIsDiscardedOnlyOnceImported(t *testing.T) {
	earlier, later := timestamppb.New(time.Unix(100, 0)), timestamppb.New(time.Unix(200, 0))
	for name, test := range map[string]struct {
		stageTime, restoreTime *timestamppb.Timestamp
		expected               error
	}{
		"never restored":      {stageTime: later, expected: errBackupConflict},
		"restored before":     {stageTime: later, restoreTime: earlier, expected: errBackupConflict},
		"imported by another": {stageTime: earlier, restoreTime: later},
		"earlier release":     {},
	} {
		path := filepath.Join(t.TempDir(), stagedBackupName)
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		err := discardImportedBackup(path, &statepb.Backup{StageTime: test.stageTime}, &statepb.Snapshot{RestoreTime: test.restoreTime})
		if _, statErr := os.Stat(path); !errors.Is(err, test.expected) || (statErr == nil) != (test.expected != nil) {
			t.Errorf("%s: the error is %v and that of the file %v, expected %v and a file only with it", name, err, statErr, test.expected)
		}
	}
}
