package joblog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func TestArchiveKeepsALogUntilItsCommitOrRemoval(t *testing.T) {
	for name, release := range map[string]func(Archive, *Log) error{
		"commit":  func(_ Archive, log *Log) error { log.MarkCommitted(); return nil },
		"removal": func(archive Archive, log *Log) error { return errors.Join(log.Close(), archive.Remove("j1")) },
	} {
		archive, log := Archive{Directory: t.TempDir()}, openEmptyLog(t)
		var stdout, stderr strings.Builder
		printer := NewPrinter(PrinterConfig{Stdout: &stdout, Stderr: &stderr})
		err := errors.Join(archive.Add("j1", log),
			log.Append(&gangpb.LogRecord{Data: []byte("result\n")}, true),
			log.Append(&gangpb.LogRecord{Stream: gangpb.LogStream_LOG_STREAM_STDERR, Data: []byte("warning")}, true),
			archive.Read("j1", printTo(printer)), printer.Flush())
		if ids := archive.ListJobs(); err != nil || stdout.String() != "result\n" || stderr.String() != "warning" || !slices.Equal(ids, []string{"j1"}) {
			t.Fatalf("jobs are %v, stdout %q and stderr %q (error: %v), expected j1 with the line result and the unfinished line warning", ids, &stdout, &stderr, err)
		}
		if err := release(archive, log); err != nil {
			t.Fatal(err)
		}
		if ids, err := archive.ListJobs(), archive.Read("j1", printTo(printer)); len(ids) > 0 || !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("after the %s, jobs are %v and Read returned %v, expected none and fs.ErrNotExist", name, ids, err)
		}
	}
}

func TestImageOfAnArchivedLogOmitsAnIncompleteRecord(t *testing.T) {
	archive, log, writer := Archive{Directory: t.TempDir()}, openEmptyLog(t), sparsetest.NewWriter(nil)
	expected := strings.Repeat("result\n", copyChunkSize/4)
	err := errors.Join(archive.Add("j1", log), log.Append(&gangpb.LogRecord{Data: []byte(expected)}, true))
	wholeSize := log.records.size
	var stdout strings.Builder
	printer := NewPrinter(PrinterConfig{Stdout: &stdout, Stderr: &stdout})
	err = errors.Join(err, log.Append(&gangpb.LogRecord{Offset: uint64(len(expected)), Data: []byte("torn\n")}, true), os.Truncate(log.records.file.Name(), int64(wholeSize+3)),
		archive.WriteImage(t.Context(), "j1", writer), ReadImage(t.Context(), writer.Finish(), printTo(printer)), printer.Flush())
	if err != nil || stdout.String() != expected {
		t.Errorf("the image has %d bytes of output (error: %v), expected %d", stdout.Len(), err, len(expected))
	}
}

func TestRemoveAcceptsOnlyAJobsOwnDirectory(t *testing.T) {
	archive := Archive{Directory: filepath.Join(t.TempDir(), "batch")}
	for _, id := range []string{"", ".", "..", "j1/..", "j1/log"} {
		if archive.Remove(id) == nil {
			t.Errorf("Remove accepted job ID %q", id)
		}
	}
}
