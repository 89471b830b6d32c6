package delivery

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newJob returns a job with a marked output directory. As root, its owner is another user.
func newJob(t *testing.T) *gangpb.Job {
	t.Helper()
	parent := t.TempDir()
	check(t, os.Chmod(filepath.Dir(parent), 0o755))
	check(t, os.Chmod(parent, 0o755))
	owner := &gangpb.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}
	if owner.Uid == 0 {
		owner.Uid, owner.Gid = 54321, 54321
	}
	spec := &gangpb.JobSpec{OutputDirectory: filepath.Join(parent, "results")}
	var err error
	spec.OutputIdentities, err = MarkOutputDirectory(spec)
	check(t, err)
	check(t, os.Chown(spec.OutputDirectory, int(owner.Uid), int(owner.Gid)))
	return &gangpb.Job{Owner: owner, Spec: spec}
}

// writeResult delivers one file. An input stream is an output stream in which every file is new.
func writeResult(t *testing.T, job *gangpb.Job) error {
	t.Helper()
	source := t.TempDir()
	check(t, os.WriteFile(filepath.Join(source, "result"), bytes.Repeat([]byte("x"), 1<<20), 0o644))
	_, err := WriteOutput(t.Context(), &gangpb.DeliverOutputRequest{Job: job}, func(_ context.Context, w io.Writer, _ *gangpb.DownloadOutputRequest) error {
		return transfer.PackInput(t.Context(), source, w, transfer.PackOptions{})
	})
	return err
}

func expectRefusal(t *testing.T, job *gangpb.Job, expected string) {
	t.Helper()
	if err := writeResult(t, job); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
	if _, err := os.Stat(filepath.Join(job.Spec.OutputDirectory, "result")); err == nil {
		t.Error("the output was written")
	}
}

func TestOutputBelongsToTheOwnerAndCanBeRepeated(t *testing.T) {
	job := newJob(t)
	check(t, writeResult(t, job))
	check(t, writeResult(t, job))
	paths, err := filepath.Glob(filepath.Join(job.Spec.OutputDirectory, "result*"))
	check(t, err)
	info, err := os.Stat(filepath.Join(job.Spec.OutputDirectory, "result"))
	check(t, err)
	if uid := info.Sys().(*syscall.Stat_t).Uid; len(paths) != 1 || uid != job.Owner.Uid || info.Size() != 1<<20 {
		t.Errorf("the output is %v with user ID %d and %d bytes, expected one file of user ID %d with 1 MiB", paths, uid, info.Size(), job.Owner.Uid)
	}
}

func TestOutputNeedsTheOwnersPermission(t *testing.T) {
	job := newJob(t)
	check(t, os.Chmod(job.Spec.OutputDirectory, 0o555))
	expectRefusal(t, job, "permission denied")
	if os.Geteuid() == 0 {
		job.Owner = &gangpb.Owner{}
		expectRefusal(t, job, "belongs to user ID 54321")
	}
}

func TestAnotherDirectoryAtThePathIsRefused(t *testing.T) {
	job := newJob(t)
	directory := job.Spec.OutputDirectory
	check(t, os.Rename(directory, directory+".old"))
	expectRefusal(t, job, "no such file")
	check(t, os.Mkdir(directory, 0o777))
	expectRefusal(t, job, "is not the directory")
	_, err := MarkOutputDirectory(job.Spec)
	check(t, err)
	expectRefusal(t, job, "is not the directory")
}

func TestPutFileStaysWithinTheDirectory(t *testing.T) {
	directory, outside := t.TempDir(), t.TempDir()
	check(t, os.Symlink(outside, filepath.Join(directory, "link")))
	for name, sizeBytes := range map[string]uint64{"link/file": 4, "../file": 4, "truncated": 5} {
		if err := PutFile(t.Context(), directory, &gangpb.JobSpec{WorkingDirectory: directory}, &gangpb.PutFileRequest{Path: []byte(name), SizeBytes: sizeBytes}, strings.NewReader("text"), func() error { return nil }); err == nil {
			t.Errorf("%s was written", name)
		}
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("the directory has %v, expected only the link", entries)
	}
}

func TestPutFileAppearsOnlyIfItsCommitIsAdmitted(t *testing.T) {
	for refusal, expectedCount := range map[error]int{nil: 1, os.ErrClosed: 0} {
		directory := t.TempDir()
		err := PutFile(t.Context(), directory, &gangpb.JobSpec{WorkingDirectory: directory}, &gangpb.PutFileRequest{Path: []byte("empty")}, strings.NewReader(""), func() error { return refusal })
		if entries, _ := os.ReadDir(directory); !errors.Is(err, refusal) || len(entries) != expectedCount {
			t.Errorf("error is %v and the directory has %v, expected %v and %d entries", err, entries, refusal, expectedCount)
		}
	}
}

func TestOutputBypassesAnotherUsersDirectoryUnlessAGroupCanWriteIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a directory of another user needs root")
	}
	job, source := newJob(t), t.TempDir()
	directory := job.Spec.OutputDirectory
	check(t, errors.Join(os.MkdirAll(filepath.Join(source, "lib", "inner", "cache"), 0o755), os.MkdirAll(filepath.Join(directory, "lib", "inner"), 0o755)))
	check(t, errors.Join(os.Chmod(filepath.Join(directory, "lib"), 0o755), os.Chmod(filepath.Join(directory, "lib", "inner"), 0o775)))
	write := func() error {
		_, err := WriteOutput(t.Context(), &gangpb.DeliverOutputRequest{Job: job}, func(ctx context.Context, w io.Writer, _ *gangpb.DownloadOutputRequest) error {
			return transfer.PackInput(ctx, source, w, transfer.PackOptions{})
		})
		return err
	}
	if err := write(); err == nil || !strings.Contains(err.Error(), "permission denied") {
		t.Errorf("error is %v, expected a refusal that leaves the output to a client", err)
	}
	check(t, os.Chmod(filepath.Join(directory, "lib", "inner"), 0o755))
	check(t, write())
	_, err := os.Stat(filepath.Join(directory, "lib.job-output", "inner", "cache"))
	check(t, err)
}
