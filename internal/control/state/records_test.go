package state

import (
	"errors"
	"testing"

	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

func FuzzDecodeRecord(f *testing.F) {
	writes, err := encodeChange(newJobChange("job", 10))
	check(f, err)
	f.Add(string(writes[0].KeyBytes()), writes[0].ValueBytes())
	f.Add(versionKey, []byte("0"))
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if err := decodeRecord(&statepb.Snapshot{}, key, value); err != nil && !errors.Is(err, ErrUnreadable) {
			t.Errorf("decodeRecord returned %v, expected ErrUnreadable", err)
		}
	})
}
