package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

var example = &statepb.Backup{FormatVersion: FormatVersion, AuthorityKey: []byte("key"), Records: &statepb.Snapshot{ClusterId: "cluster"}}

func encodeExample(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "backup")
	if err := WriteFile(path, example); err != nil {
		t.Fatal(err)
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func TestDamageNeverChangesTheContents(t *testing.T) {
	contents := encodeExample(t)
	if actual, err := decodeBackup(bytes.NewReader(contents)); !proto.Equal(actual, example) {
		t.Fatalf("read %v with error %v, expected %v", actual, err, example)
	}
	for index := range contents {
		if _, err := decodeBackup(bytes.NewReader(contents[:index])); err == nil {
			t.Errorf("the first %d bytes were accepted", index)
		}
		damaged := bytes.Clone(contents)
		damaged[index] ^= 1
		if actual, err := decodeBackup(bytes.NewReader(damaged)); err == nil && !proto.Equal(actual, example) {
			t.Errorf("damage to byte %d gave %v", index, actual)
		}
	}
}

func FuzzDecodeBackup(f *testing.F) {
	f.Add(encodeExample(f))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if backup, err := decodeBackup(bytes.NewReader(contents)); err == nil && backup.GetRecords().GetClusterId() == "" {
			t.Errorf("accepted %v", backup)
		}
	})
}
