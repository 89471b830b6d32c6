package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/atomicfile"
	"github.com/gang-cluster/gang/internal/config"
)

// displacedInputs records which inputs the output of a stopped job has overwritten or removed in one
// directory. A resume rolls those changes back, so the next download must bring the inputs back.
type displacedInputs struct {
	// recordPath is a file in which a NUL ends each path. It is empty if the user has no state directory.
	recordPath string
	paths      [][]byte
}

func loadDisplacedInputs(job *gangpb.Job, directory string) *displacedInputs {
	stateDirectory, stateErr := config.GetStateDirectory()
	directory, err := filepath.Abs(directory)
	if stateErr != nil || err != nil {
		return &displacedInputs{}
	}
	key := sha256.Sum256(fmt.Append(nil, job.GetId(), " ", job.GetSubmitTime().AsTime().UnixNano(), " ", directory))
	recordPath := filepath.Join(stateDirectory, "displaced", fmt.Sprintf("%x", key[:12]))
	record, _ := os.ReadFile(recordPath) // Most jobs have none.
	return &displacedInputs{recordPath, bytes.FieldsFunc(record, func(character rune) bool { return character == 0 })}
}

// add records further paths. Earlier ones stay, because a repeated download displaces nothing again.
func (d *displacedInputs) add(paths [][]byte) error {
	if len(paths) == 0 {
		return nil
	}
	if d.recordPath == "" {
		return errors.New("neither XDG_STATE_HOME nor HOME is set")
	}
	all := slices.Concat(d.paths, paths)
	slices.SortFunc(all, bytes.Compare)
	return atomicfile.Write(d.recordPath, append(bytes.Join(slices.CompactFunc(all, bytes.Equal), []byte{0}), 0))
}

// update follows a download of job's output, which isComplete if it had no error.
func (d *displacedInputs) update(job *gangpb.Job, displaced [][]byte, isComplete bool) error {
	switch {
	case job.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED && isComplete && len(d.paths) > 0:
		_ = os.Remove(d.recordPath) // A record that stays only enlarges later downloads.
	case job.GetIsResumable():
		return d.add(displaced)
	}
	return nil
}
