package delivery

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

const (
	// maxAttributeBytes is Linux's limit for an extended attribute. Most file systems have a lower one.
	maxAttributeBytes = 64 << 10
	maxRecordBytes    = 64 << 20
)

// DisplacedInputs records which inputs the output of an unfinished job has overwritten or removed in
// one directory. The job may undo those changes, as a resume does, so the next transfer must bring the
// inputs back. The record, in which a NUL ends each path, is an extended attribute of the directory or,
// if it cannot be that, a file in it. Clients and hosts thus share it.
type DisplacedInputs struct {
	// Paths is the value for the parameter restoredInputs of jobfs.ExportChanges.
	Paths                              [][]byte
	job                                *gangpb.Job
	directory, attributeName, filePath string
}

// LoadDisplacedInputs returns the record of job in directory, which need not exist.
func LoadDisplacedInputs(job *gangpb.Job, directory string) (*DisplacedInputs, error) {
	digest := sha256.Sum256(fmt.Append(nil, job.GetId(), " ", job.GetSubmitTime().AsTime().UnixNano()))
	d := &DisplacedInputs{
		job: job, directory: directory, attributeName: fmt.Sprintf("user.gang.displaced.%x", digest[:12]),
		filePath: filepath.Join(directory, fmt.Sprintf(".gang-displaced-%x", digest[:12])),
	}
	record, err := readRecordFile(d.filePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENOTDIR) {
		return nil, fmt.Errorf("read the list of inputs that earlier output replaced: %w", err)
	}
	attribute := make([]byte, maxAttributeBytes)
	if size, err := unix.Getxattr(directory, d.attributeName, attribute); err == nil {
		record = append(record, attribute[:size]...)
	}
	d.Paths = decodePaths(record)
	return d, nil
}

func readRecordFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record, err := io.ReadAll(io.LimitReader(file, maxRecordBytes+1))
	if len(record) > maxRecordBytes {
		return nil, fmt.Errorf("%s exceeds %d bytes", path, maxRecordBytes)
	}
	return record, err
}

func encodePaths(paths [][]byte) []byte { return append(bytes.Join(paths, []byte{0}), 0) }

// decodePaths returns the paths in order and without duplicates.
func decodePaths(record []byte) [][]byte {
	paths := bytes.FieldsFunc(record, func(character rune) bool { return character == 0 })
	slices.SortFunc(paths, bytes.Compare)
	return slices.CompactFunc(paths, bytes.Equal)
}

// Update follows a transfer of the job's output, which isComplete if it had no error. Earlier paths
// stay until the final output, because a repeated transfer displaces nothing again. It returns warnings.
func (d *DisplacedInputs) Update(displaced [][]byte, isComplete bool) []string {
	switch state := d.job.GetState(); {
	case state == gangpb.JobState_JOB_STATE_SUCCEEDED && isComplete && len(d.Paths) > 0:
		// A record that stays only enlarges later transfers.
		_, _ = os.Remove(d.filePath), unix.Removexattr(d.directory, d.attributeName)
	case len(displaced) > 0 && (d.job.GetIsResumable() || !state.IsFinal()):
		record := encodePaths(decodePaths(encodePaths(slices.Concat(d.Paths, displaced))))
		if unix.Setxattr(d.directory, d.attributeName, record, 0) == nil {
			return nil
		}
		if err := atomicfile.Write(d.filePath, record); err != nil {
			return []string{fmt.Sprintf("a resume will not restore the inputs that this output changed: %v", err)}
		}
	}
	return nil
}
