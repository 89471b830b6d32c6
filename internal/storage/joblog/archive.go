package joblog

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/joblog/joblogpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const archivedLogName = "log"

// Archive keeps the logs that no checkpoint includes beyond their jobs and the agent. It has one subdirectory for each job.
type Archive struct{ Directory string }

// Add replaces the job's entry by a link to log, which must be new and on the same file system. The first commit of log removes it.
func (a Archive) Add(jobID string, log *Log) error {
	if err := a.Remove(jobID); err != nil {
		return err
	}
	directory := filepath.Join(a.Directory, jobID, archivedLogName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	removeEntry := func() error { return a.Remove(jobID) }
	log.onCommit.Store(new(func() { _ = log.disk.RunCleanup(removeEntry) })) // The job's removal tries again.
	return os.Link(log.records.file.Name(), filepath.Join(directory, recordsFileName))
}

// Read sends a job's log, or returns fs.ErrNotExist.
func (a Archive) Read(jobID string, send SendFunc) error {
	return ReadDirectory(filepath.Join(a.Directory, jobID, archivedLogName), send)
}

// WriteImage writes a job's log in the format of ReadImage, or returns fs.ErrNotExist. It omits a last record that a crash has left incomplete.
func (a Archive) WriteImage(ctx context.Context, jobID string, writer sparse.Writer) error {
	file, err := os.Open(filepath.Join(a.Directory, jobID, archivedLogName, recordsFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	var size uint64
	for reader, record := bufio.NewReader(file), new(gangpb.LogRecord); err == nil; {
		if err = protodelim.UnmarshalFrom(reader, record); err == nil {
			size += uint64(protowire.SizeBytes(proto.Size(record)))
		}
	}
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return err
	}
	buffer := make([]byte, copyChunkSize)
	for offset := uint64(0); offset < size; offset += copyChunkSize {
		chunk := buffer[:min(copyChunkSize, size-offset)]
		if _, err := file.ReadAt(chunk, int64(offset)); err != nil {
			return err
		}
		if err := writer.WriteAt(ctx, sparse.PadToPage(chunk), recordsRegion.Offset+offset); err != nil {
			return err
		}
	}
	return sparse.WriteMessage(ctx, writer, stateRegion, formatVersion, &joblogpb.State{RecordsSize: size})
}

// ListJobs returns the IDs of the jobs that have an entry.
func (a Archive) ListJobs() []string {
	entries, _ := os.ReadDir(a.Directory) // It does not exist before the first entry.
	ids := make([]string, len(entries))
	for index, entry := range entries {
		ids[index] = entry.Name()
	}
	return ids
}

// Remove deletes a job's entry, if it has one.
func (a Archive) Remove(jobID string) error {
	if !filepath.IsLocal(jobID) || jobID == "." || jobID != filepath.Base(jobID) {
		return fmt.Errorf("job ID %q is not a file name", jobID)
	}
	return os.RemoveAll(filepath.Join(a.Directory, jobID))
}
