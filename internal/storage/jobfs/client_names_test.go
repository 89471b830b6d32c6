package jobfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOwnFileReopensWithoutTheServerWhileOthersChangeItsDirectory(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"output/input": ""}))
	owner, other := job.Mount(0, 0), job.Mount(1, 1)
	owner.WriteText("output/log", "a")
	other.WriteText("output/other", "")
	other.WriteText("other", "")
	Check(inspectServer(job, func(*Server) error { // The server answers nothing meanwhile.
		descriptor := owner.open("output/log", unix.O_WRONLY|unix.O_APPEND)
		Must(unix.Write(descriptor, []byte("b")))
		return unix.Close(descriptor)
	}))
	ExpectEqual(t, "contents", other.ReadText("output/log"), "ab")
}

func TestCachedNamesEndWithEachChange(t *testing.T) {
	for script, expected := range map[string]error{
		"mv a b": unix.ENOENT, "mv a/b a/c": unix.ENOENT, "mv a/b/file a/b/other": unix.ENOENT, "rm a/b/file": unix.ENOENT,
		"rm -r a/b; touch a/b": unix.ENOTDIR, "chmod 600 a": unix.EACCES, "chmod 600 a/b": unix.EACCES,
		"rm -r a; mkdir -p a/b; touch a/b/file": nil,
	} {
		for changingHost := range 2 {
			job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"a/b/file": "old"}))
			reader := job.Mount(0, 0)
			ExpectEqual(t, "contents", reader.ReadText("a/b/file"), "old")
			Check(job.Mount(changingHost, 1).RunShell(script).Run())
			contents, err := ReadPath(reader.GetPath("a/b/file"))
			ExpectEqual(t, "error after "+script, err, expected)
			ExpectEqual(t, "contents after "+script, string(contents), "")
		}
	}
}
