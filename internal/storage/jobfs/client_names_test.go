package jobfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOwnFileReopensWithoutTheServerWhileOthersChangeItsDirectory(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"output/input": ""}))
	owner, other := job.mount(0, 0), job.mount(1, 1)
	owner.writeText("output/log", "a")
	other.writeText("output/other", "")
	other.writeText("other", "")
	check(inspectServer(job, func(*Server) error { // The server answers nothing meanwhile.
		descriptor := owner.open("output/log", unix.O_WRONLY|unix.O_APPEND)
		must(unix.Write(descriptor, []byte("b")))
		return unix.Close(descriptor)
	}))
	expectEqual(t, "contents", other.readText("output/log"), "ab")
}

func TestCachedNamesEndWithEachChange(t *testing.T) {
	for script, expected := range map[string]error{
		"mv a b": unix.ENOENT, "mv a/b a/c": unix.ENOENT, "mv a/b/file a/b/other": unix.ENOENT, "rm a/b/file": unix.ENOENT,
		"rm -r a/b; touch a/b": unix.ENOTDIR, "chmod 600 a": unix.EACCES, "chmod 600 a/b": unix.EACCES,
		"rm -r a; mkdir -p a/b; touch a/b/file": nil,
	} {
		for changingHost := range 2 {
			job := startJob(t, createFiles(t.TempDir(), map[string]string{"a/b/file": "old"}))
			reader := job.mount(0, 0)
			expectEqual(t, "contents", reader.readText("a/b/file"), "old")
			check(job.mount(changingHost, 1).runShell(script).Run())
			contents, err := readPath(reader.getPath("a/b/file"))
			expectEqual(t, "error after "+script, err, expected)
			expectEqual(t, "contents after "+script, string(contents), "")
		}
	}
}
