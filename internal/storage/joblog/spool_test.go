package joblog

import (
	"errors"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func TestDamagedSpoolIsNotSaved(t *testing.T) {
	log, err := Open(t.Context(), nil, t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	var reported error
	log.SetDamageHandler(func(err error) { reported = err })
	appendErr := log.Append(&gangpb.LogRecord{Data: make([]byte, 10_000)}, true)
	_, damageErr := log.records.file.WriteAt([]byte{1}, 100)
	saveErr := log.Snapshot().WriteTo(t.Context(), sparsetest.NewWriter(nil))
	if err := errors.Join(appendErr, damageErr, log.Close()); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(saveErr, blockmap.ErrDamaged) || reported == nil {
		t.Errorf("the save returned %v and reported %v, expected %v", saveErr, reported, blockmap.ErrDamaged)
	}
}
