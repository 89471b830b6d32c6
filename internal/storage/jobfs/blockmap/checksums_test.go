package blockmap

import (
	"bytes"
	"errors"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func TestEveryUseOfADamagedPageFails(t *testing.T) {
	scratch, err := NewScratch(nil, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer scratch.file.Close()
	file, backing := &File{Extent: sparse.GetRegion(0)}, &Backing{Scratch: scratch}
	writeErr := file.WriteAt(t.Context(), backing, make([]byte, 2*sparse.PageSize), 0)
	_, damageErr := scratch.file.WriteAt([]byte{1}, sparse.PageSize+100)
	if err := errors.Join(writeErr, damageErr, file.readAt(t.Context(), backing, make([]byte, 10), 5)); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"read":          file.readAt(t.Context(), backing, make([]byte, 10), sparse.PageSize-5),
		"partial write": file.WriteAt(t.Context(), backing, []byte{2}, sparse.PageSize+7),
		"save":          file.WriteChanges(t.Context(), scratch, sparsetest.NewWriter(nil), new(CopyBuffer)),
	} {
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("error of the %s: %v, expected %v", name, err, ErrDamaged)
		}
	}
}

func TestUnalignedReadsOfAnyLengthAreVerified(t *testing.T) {
	file, err := CreateUnlinkedFile(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	contents := bytes.Repeat([]byte("abc"), 1<<20)
	if _, err := file.Write(contents); err != nil {
		t.Fatal(err)
	}
	getChecksum := func(offset uint64) uint32 { return ComputeChecksum(contents[offset:][:sparse.PageSize]) }
	for _, length := range []int{1, 1 << 20, 2<<20 + 5} {
		buffer := make([]byte, length)
		if err := ReadVerified(file, buffer, 100, getChecksum); err != nil || !bytes.Equal(buffer, contents[100:][:length]) {
			t.Errorf("a read of %d bytes has wrong contents or the error %v", length, err)
		}
	}
}
