package vfs

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"
)

func TestReadsEqualTheWritesWhateverThePageCacheHolds(t *testing.T) {
	const size = 1 << 20
	file, err := OS{}.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	source := rand.NewChaCha8([32]byte{})
	random, model, buffer := rand.New(source), make([]byte, size), make([]byte, size)
	_, err = file.WriteAt(model, 0)
	for step := 0; step < 200 && err == nil; step++ {
		offset := random.IntN(size/directAlignment) * directAlignment
		length := (1 + random.IntN(size/directAlignment)) * directAlignment
		switch random.IntN(8) {
		case 0:
			err = errors.Join(file.WaitForWriteback(0, size), file.DropCache())
		case 1: // An unaligned write also shows that a read has left O_DIRECT set.
			data := model[offset+1 : offset+directAlignment]
			_, _ = source.Read(data)
			_, err = file.WriteAt(data, int64(offset+1))
		default:
			count, readError := file.ReadAt(buffer[:length], int64(offset))
			if expected := model[offset:min(offset+length, size)]; !bytes.Equal(buffer[:count], expected) || errors.Is(readError, io.EOF) != (count < length) {
				t.Fatalf("step %d read %d bytes at offset %d with the error %v, expected the %d that were written", step, count, offset, readError, len(expected))
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
