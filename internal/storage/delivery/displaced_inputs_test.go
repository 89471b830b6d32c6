package delivery

import (
	"bytes"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestDisplacedInputsAreKeptUntilTheFinalOutput(t *testing.T) {
	running := &gangpb.Job{Id: "j1", State: gangpb.JobState_JOB_STATE_RUNNING}
	stopped := &gangpb.Job{Id: "j1", State: gangpb.JobState_JOB_STATE_FAILED, IsResumable: true}
	succeeded := &gangpb.Job{Id: "j1", State: gangpb.JobState_JOB_STATE_SUCCEEDED}
	for name, expected := range map[string][][]byte{
		"attribute": {[]byte("forcing/rain"), []byte("restart.\xf8")},
		"file":      {[]byte("forcing/rain"), bytes.Repeat([]byte("x"), maxAttributeBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			loadRecord := func(job *gangpb.Job) *DisplacedInputs {
				record, err := LoadDisplacedInputs(job, directory)
				check(t, err)
				return record
			}
			for index, job := range []*gangpb.Job{running, stopped} {
				if warnings := loadRecord(job).Update(expected[index:index+1], true); len(warnings) > 0 {
					t.Fatalf("warnings are %q, expected none", warnings)
				}
			}
			loadRecord(succeeded).Update(nil, false)
			if diff := cmp.Diff(expected, loadRecord(succeeded).Paths); diff != "" {
				t.Error(diff)
			}
			if paths := loadRecord(&gangpb.Job{Id: "j2"}).Paths; len(paths) > 0 {
				t.Errorf("another job has %d paths, expected none", len(paths))
			}
			loadRecord(succeeded).Update(nil, true)
			entries, err := os.ReadDir(directory)
			check(t, err)
			if paths := loadRecord(succeeded).Paths; len(paths)+len(entries) > 0 {
				t.Errorf("the final output left %d paths and the files %v, expected none", len(paths), entries)
			}
		})
	}
}
