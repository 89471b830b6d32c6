package jobfs

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func createSeedDirectory(f *testing.F) string {
	return CreateFiles(f.TempDir(), map[string]string{"a/b": "text", "a/c": "-> b", "d": ""})
}

func addSeedStream(f *testing.F) {
	var stream bytes.Buffer
	Check(transfer.PackInput(context.Background(), createSeedDirectory(f), &stream, transfer.PackOptions{}))
	f.Add(stream.Bytes())
}

func FuzzImportInput(f *testing.F) {
	addSeedStream(f)
	f.Fuzz(func(t *testing.T, stream []byte) {
		writer := sparsetest.NewWriter(nil)
		if ImportInput(context.Background(), bytes.NewReader(stream), writer, 0) != nil {
			return
		}
		if err := ExportChanges(context.Background(), writer.Finish(), io.Discard); err != nil {
			t.Fatalf("an accepted input cannot be loaded: %v", err)
		}
	})
}

func FuzzApplyChanges(f *testing.F) {
	addSeedStream(f)
	f.Fuzz(func(t *testing.T, stream []byte) {
		parent := CreateFiles(t.TempDir(), map[string]string{"outside/b": "kept", "output/a": "-> ../outside"})
		_, _ = transfer.ApplyChanges(context.Background(), bytes.NewReader(stream), filepath.Join(parent, "output"))
		ExpectEqual(t, "entries beside the output directory", len(Must(os.ReadDir(parent))), 2)
		ExpectTree(t, filepath.Join(parent, "outside"), map[string]string{"b": `644 "kept"`})
	})
}

func FuzzDecodeTree(f *testing.F) {
	_, saved, err := ReadTree(context.Background(), PackAndImport(createSeedDirectory(f), transfer.PackOptions{}))
	Check(err)
	f.Add(Must(proto.Marshal(saved)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		saved := &jobfspb.Tree{}
		if proto.Unmarshal(encoded, saved) != nil {
			return
		}
		if decoded, err := decodeTree(saved); err == nil {
			FindChanges(decoded, &jobfspb.InputManifest{}, ChangeOptions{})
			ExpectEqual(t, "inode count after encoding", len(Must(decodeTree(decoded.Encode())).Inodes), len(saved.Inodes))
		}
	})
}
