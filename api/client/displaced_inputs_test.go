package client

import (
	"bytes"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestDisplacedInputsAreKnownInAnotherHomeDirectory(t *testing.T) {
	stopped := &gangpb.Job{Id: "j1", State: gangpb.JobState_JOB_STATE_FAILED, IsResumable: true}
	succeeded := &gangpb.Job{Id: "j1", State: gangpb.JobState_JOB_STATE_SUCCEEDED}
	recordAndChangeHome := func(paths ...[]byte) string {
		directory := t.TempDir()
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		if warnings := loadDisplacedInputs(stopped, directory).update(stopped, paths, true); len(warnings) > 0 {
			t.Fatalf("warnings %q, expected none", warnings)
		}
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		return directory
	}

	expected := [][]byte{[]byte("forcing/rain"), []byte("restart.\xf8")}
	directory := recordAndChangeHome(expected...)
	displaced := loadDisplacedInputs(succeeded, directory)
	if diff := cmp.Diff(expected, displaced.paths); diff != "" {
		t.Error(diff)
	}
	displaced.update(succeeded, nil, true)
	if paths := loadDisplacedInputs(succeeded, directory).paths; len(paths) > 0 {
		t.Errorf("paths after the final download are %q, expected none", paths)
	}

	directory = recordAndChangeHome(bytes.Repeat([]byte("x"), maxAttributeBytes))
	if warnings := loadDisplacedInputs(succeeded, directory).update(succeeded, nil, true); len(warnings) != 1 || !strings.Contains(warnings[0], "not restored") {
		t.Errorf("warnings for a list that exceeds the attribute are %q, expected one about inputs that were not restored", warnings)
	}
}
