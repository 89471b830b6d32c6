package joblog

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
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

func TestRemoveAcceptsOnlyAJobsOwnDirectory(t *testing.T) {
	archive := Archive{Directory: filepath.Join(t.TempDir(), "batch")}
	for _, id := range []string{"", ".", "..", "j1/..", "j1/log"} {
		if archive.Remove(id) == nil {
			t.Errorf("Remove accepted job ID %q", id)
		}
	}
}
