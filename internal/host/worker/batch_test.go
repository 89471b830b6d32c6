package worker

import (
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

type countingPacer struct{ byteCount int }

func (p *countingPacer) AdmitIO(byteCount int) { p.byteCount += byteCount }

func TestOnlyABatchJobIsChargedWithItsWrites(t *testing.T) {
	for kind, expected := range map[gangpb.JobKind]int{gangpb.JobKind_JOB_KIND_BATCH: 4096, gangpb.JobKind_JOB_KIND_MPI: 0} {
		pacer, j := &countingPacer{}, &job{directory: t.TempDir()}
		j.ioPacer.Store(new(IOPacer(pacer)))
		if err := j.newDiskGuard(&gangpb.JobSpec{Kind: kind})(4096, func() uint64 { return 0 }); err != nil || pacer.byteCount != expected {
			t.Errorf("a write of a %v job was charged with %d bytes and gave the error %v, expected %d bytes", kind, pacer.byteCount, err, expected)
		}
	}
}
