package jobfs

import (
	"fmt"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

func TestRecordThatOutgrowsItsAttributeRestoresInputs(t *testing.T) {
	files := map[string]string{"restart.\xf8": "input"}
	for index := range 400 {
		files[fmt.Sprintf("forcing/%0200d", index)] = "input"
	}
	directory := CreateFiles(t.TempDir(), files)
	expected := describeTree(directory)
	job := StartJob(t, directory)
	mount, final := job.Mount(0, 0), job.Image
	for _, script := range []string{"rm restart.*", "rm -r forcing"} {
		job.RunScript(t, mount, script)
		Must(ApplyWithLease(job.MergeImages(), directory, transfer.ApplyOptions{}, nil))
	}
	ExpectEqual(t, "file count, which is that of the record", len(describeTree(directory)), 1)
	Must(ApplyWithLease(final, directory, transfer.ApplyOptions{IsFinal: true}, nil))
	ExpectTree(t, directory, expected)
}
