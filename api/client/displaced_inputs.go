package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/atomicfile"
	"github.com/gang-cluster/gang/internal/config"
)

const (
	// maxAttributeBytes is Linux's limit for an extended attribute. Most file systems have a lower one.
	maxAttributeBytes = 64 << 10
	// overflowMarker is the attribute's value if the paths do not fit. No path in a job directory is absolute.
	overflowMarker = "/"
)

// displacedInputs records which inputs the output of a stopped job has overwritten or removed in one
// directory. A resume rolls those changes back, so the next download must bring the inputs back.
// The record, in which a NUL ends each path, is kept in the user's state directory, and for other
// machines and home directories in an extended attribute of the output directory.
type displacedInputs struct {
	directory, attributeName string
	// recordPath is empty if the user has no state directory.
	recordPath string
	paths      [][]byte
	// isIncomplete means that only another state directory has some of the paths.
	isIncomplete bool
}

func loadDisplacedInputs(job *gangpb.Job, directory string) *displacedInputs {
	jobKey := fmt.Append(nil, job.GetId(), " ", job.GetSubmitTime().AsTime().UnixNano())
	jobDigest := sha256.Sum256(jobKey)
	d := &displacedInputs{directory: directory, attributeName: fmt.Sprintf("user.gang.displaced.%x", jobDigest[:12])}
	var record []byte
	stateDirectory, stateErr := config.GetStateDirectory()
	if absolute, err := filepath.Abs(directory); stateErr == nil && err == nil {
		key := sha256.Sum256(fmt.Append(jobKey, " ", absolute))
		d.recordPath = filepath.Join(stateDirectory, "displaced", fmt.Sprintf("%x", key[:12]))
		record, _ = os.ReadFile(d.recordPath) // Most jobs have none.
	}
	attribute := make([]byte, maxAttributeBytes)
	if size, err := unix.Getxattr(directory, d.attributeName, attribute); err == nil && string(attribute[:size]) == overflowMarker {
		d.isIncomplete = len(record) == 0
	} else if err == nil {
		record = append(record, attribute[:size]...)
	}
	d.paths = sortUniquePaths(bytes.FieldsFunc(record, func(character rune) bool { return character == 0 }))
	return d
}

func sortUniquePaths(paths [][]byte) [][]byte {
	slices.SortFunc(paths, bytes.Compare)
	return slices.CompactFunc(paths, bytes.Equal)
}

// add records further paths. Earlier ones stay, because a repeated download displaces nothing again.
func (d *displacedInputs) add(paths [][]byte) error {
	if len(paths) == 0 {
		return nil
	}
	record := append(bytes.Join(sortUniquePaths(slices.Concat(d.paths, paths)), []byte{0}), 0)
	isInAttribute := !d.isIncomplete && unix.Setxattr(d.directory, d.attributeName, record, 0) == nil
	if !isInAttribute {
		_ = unix.Setxattr(d.directory, d.attributeName, []byte(overflowMarker), 0) // The file system may have no attributes.
	}
	switch {
	case d.recordPath != "":
		return atomicfile.Write(d.recordPath, record)
	case !isInAttribute:
		return errors.New("neither XDG_STATE_HOME nor HOME is set")
	}
	return nil
}

// update follows a download of job's output, which isComplete if it had no error. It returns warnings.
func (d *displacedInputs) update(job *gangpb.Job, displaced [][]byte, isComplete bool) (warnings []string) {
	if d.isIncomplete {
		warnings = append(warnings, "inputs that the job's earlier output overwrote or removed were not restored: their list is in the state directory of the client that wrote it; run `gang fetch` there")
	}
	switch {
	case job.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED && isComplete && len(d.paths) > 0 && !d.isIncomplete:
		// A record that stays only enlarges later downloads.
		_, _ = os.Remove(d.recordPath), unix.Removexattr(d.directory, d.attributeName)
	case job.GetIsResumable():
		if err := d.add(displaced); err != nil {
			warnings = append(warnings, fmt.Sprintf("a resume will not restore the inputs that this output changed: %v", err))
		}
	}
	return warnings
}
